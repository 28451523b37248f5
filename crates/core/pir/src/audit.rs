//! Comparison of the operators' answers to one and the same share, which must not be a reader's.
//!
//! Operator `j` answers share `s` with `<s, a> + x_j <s, b>`, so correct answers lie on a line. Answers are linear in
//! the share, so a disagreement can be narrowed to one group, whose rows the manifest authenticates.

use std::ops::Range;

use crate::field::{Block, Element};
use crate::group::get_symbol;
use crate::{BLOCK_BYTES, OperatorId, SPAN_BYTES, SPAN_GROUP_COUNT};

/// An operator with its answer to a share. The answers to one share have the same whole number of blocks.
pub type OperatorAnswer<'a> = (OperatorId, &'a [u8]);

/// Returns the share whose answer has the answer to `mask` as its first plane.
pub fn convert_mask_to_share(mask: &[u8]) -> Vec<u8> {
    let mut share = mask.to_vec();
    // The dual basis is 1, z^2, z, and the trace of an element is its coefficient of 1.
    for span in share.as_chunks_mut::<SPAN_BYTES>().0 {
        span[SPAN_BYTES / 3..].rotate_left(SPAN_BYTES / 3);
    }
    share
}

/// Returns `share` with zero symbols outside `groups`.
pub fn restrict_share(share: &[u8], groups: Range<u32>) -> Vec<u8> {
    let mut restricted = vec![0; share.len()];
    for group_index in groups.map(|index| index as usize) {
        let (span_index, bit_index) = (group_index / SPAN_GROUP_COUNT, group_index % SPAN_GROUP_COUNT);
        for plane_offset in (0..SPAN_BYTES).step_by(SPAN_BYTES / 3) {
            let offset = span_index * SPAN_BYTES + plane_offset + bit_index / 8;
            restricted[offset] |= share[offset] & 1 << (bit_index % 8);
        }
    }
    restricted
}

/// Returns whether the `answers` of distinct operators lie on one line. Two or fewer always do.
pub fn are_answers_collinear(answers: &[OperatorAnswer]) -> bool {
    let [first, second, others @ ..] = answers else { return true };
    let line = interpolate_line([*first, *second], Element::ONE);
    others.iter().all(|&other| interpolate_line([*first, other], Element::ONE) == line)
}

/// Returns the blocks of both halves of a group, from two operators' answers to `share` restricted to that group. The
/// result is unverified. It is `None` if the group's symbol is zero, in which case every correct answer is zero.
pub fn decode_group(share: &[u8], group_index: u32, answers: [OperatorAnswer; 2]) -> Option<[Vec<u8>; 2]> {
    let symbol = get_symbol(share, group_index as usize);
    (symbol.0 != 0).then(|| interpolate_line(answers, symbol.invert()))
}

/// Returns `scale` times the intercept and the slope of the line through `answers`.
fn interpolate_line(answers: [OperatorAnswer; 2], scale: Element) -> [Vec<u8>; 2] {
    let [(first_point, first), (second_point, second)] = answers.map(|(id, answer)| (id.to_point(), answer));
    let slope_factor = (first_point + second_point).invert();
    let [mut intercept, mut slope] = [vec![0; first.len()], vec![0; first.len()]];
    for offset in (0..first.len()).step_by(BLOCK_BYTES) {
        let first_block = Block::load(&first[offset..]);
        let slope_block = (first_block + Block::load(&second[offset..])) * slope_factor;
        ((first_block + slope_block * first_point) * scale).store(&mut intercept[offset..]);
        (slope_block * scale).store(&mut slope[offset..]);
    }
    [intercept, slope]
}

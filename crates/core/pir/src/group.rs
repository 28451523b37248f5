//! An operator's view of a matrix: its combination of each group's rows, and the answers that those define.

use std::array;

use crate::field::{Block, Element, Span};
use crate::{BLOCK_BYTES, OperatorId, PLANE_BYTES, PLANE_COUNT, SPAN_BYTES, SPAN_GROUP_COUNT};

/// Adds the row at `position` of a group to `blocks`, the operator's combination of that group. A short `row` counts
/// as zero-extended.
///
/// # Panics
///
/// If `position` exceeds 5, or `row` is longer than one plane of `blocks`.
pub fn add_row(operator: OperatorId, position: usize, row: &[u8], blocks: &mut [u8]) {
    let block_count = blocks.len() / BLOCK_BYTES;
    assert!(row.len() <= block_count * PLANE_BYTES, "a row of {} bytes exceeds block_count {block_count}", row.len());
    let factor = [Element::ONE, operator.to_point()][position / PLANE_COUNT] * Element(1 << (position % PLANE_COUNT));
    let (pieces, remainder) = row.as_chunks::<PLANE_BYTES>();
    let mut last_piece = [0; PLANE_BYTES];
    last_piece[..remainder.len()].copy_from_slice(remainder);
    for plane_index in (0..PLANE_COUNT).filter(|plane_index| factor.0 >> plane_index & 1 == 1) {
        let planes = blocks.as_chunks_mut::<PLANE_BYTES>().0.iter_mut().skip(plane_index).step_by(PLANE_COUNT);
        for (plane, piece) in planes.zip(pieces.iter().chain([&last_piece])) {
            *plane = array::from_fn(|index| plane[index] ^ piece[index]);
        }
    }
}

/// Returns the three planes of `blocks`, each as one row.
pub fn split_planes(blocks: &[u8]) -> [Vec<u8>; PLANE_COUNT] {
    let pieces = blocks.as_chunks::<PLANE_BYTES>().0;
    array::from_fn(|plane_index| {
        Vec::from_iter(pieces.iter().skip(plane_index).step_by(PLANE_COUNT).copied()).into_flattened()
    })
}

/// Computes the sum over `i` of `share[i] * groups[i]`, one group at a time. This is the specification of an answer,
/// for tests and simulations. Servers use the batched kernel.
///
/// # Panics
///
/// If `group_bytes` is not a positive multiple of [`BLOCK_BYTES`], or `share` has too few symbols.
pub fn compute_reference_answer(share: &[u8], groups: &[u8], group_bytes: usize) -> Vec<u8> {
    let mut answer = vec![0; group_bytes];
    for (group_index, group) in groups.chunks_exact(group_bytes).enumerate() {
        let symbol = get_symbol(share, group_index);
        for (source, target) in group.chunks(BLOCK_BYTES).zip(answer.chunks_mut(BLOCK_BYTES)) {
            (Block::load(target) + Block::load(source) * symbol).store(target);
        }
    }
    answer
}

/// Computes the XOR of the planes of `groups` that `mask` names: [`PLANE_BYTES`] bytes for each block of a group. This
/// is the specification of an answer to a quorum query, for tests and simulations.
///
/// # Panics
///
/// As [`compute_reference_answer`].
pub fn compute_reference_mask_answer(mask: &[u8], groups: &[u8], group_bytes: usize) -> Vec<u8> {
    let mut answer = vec![0; group_bytes / PLANE_COUNT];
    for (group_index, group) in groups.chunks_exact(group_bytes).enumerate() {
        let Element(bits) = get_symbol(mask, group_index);
        for (_, plane) in split_planes(group).iter().enumerate().filter(|(index, _)| bits >> index & 1 == 1) {
            xor_bytes(&mut answer, plane);
        }
    }
    answer
}

/// Adds `source` to `target`, up to the length of the shorter one.
#[inline]
pub fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

pub(crate) fn get_symbol(share: &[u8], group_index: usize) -> Element {
    let span = Span::load(&share[group_index / SPAN_GROUP_COUNT * SPAN_BYTES..]);
    let [low, middle, high] = span.0.map(|[plane]| (plane >> (group_index % SPAN_GROUP_COUNT) & 1) as u8);
    Element(low | middle << 1 | high << 2)
}

//! Recovery of the selected row from five answers.

use crate::field::{Block, Element};
use crate::share::select_by_half;
use crate::{BLOCK_BYTES, QUORUM_SIZE, Quorum};

/// Recovers the selected row from the answers to the five masks of one sharing. The result is unverified.
///
/// It does not depend on which row was selected, so neither does the effect of errors in the answers.
///
/// # Panics
///
/// If the answers differ in length.
pub fn combine_mask_answers(answers: [&[u8]; QUORUM_SIZE]) -> Vec<u8> {
    assert!(answers.iter().all(|answer| answer.len() == answers[0].len()), "answers must have the same length");
    let [first, second, third, fourth, fifth] = answers;
    let columns = first.iter().zip(second).zip(third).zip(fourth).zip(fifth);
    columns.map(|((((a, b), c), d), e)| a ^ b ^ c ^ d ^ e).collect()
}

/// Recovers the blocks of the half that contains `row_index` from `answers`, given in the order of
/// [`Quorum::members`]. The result is unverified.
///
/// Both halves use the `x^4` coefficient of the interpolating polynomial and differ only by a non-zero
/// factor. Errors in the answers therefore cancel for both halves or for neither, and the work is the same.
///
/// # Panics
///
/// If the answers differ in length or are not a whole number of blocks.
pub fn decode_answers(quorum: Quorum, answers: [&[u8]; QUORUM_SIZE], row_index: u32) -> Vec<u8> {
    let answer_bytes = answers[0].len();
    assert!(
        answer_bytes.is_multiple_of(BLOCK_BYTES) && answers.iter().all(|answer| answer.len() == answer_bytes),
        "answers must have the same whole block count"
    );
    let scale = select_by_half(row_index, [quorum.multiply_points(), Element::ONE]);
    let weights = quorum.members().map(|member| quorum.compute_weight(member));

    let mut decoded = vec![0; answer_bytes];
    for (block_index, target) in decoded.chunks_exact_mut(BLOCK_BYTES).enumerate() {
        // Horner's rule over the bits of the weights. They depend only on the quorum, so branching is safe.
        let mut coefficient = Block::ZERO;
        for bit in (0..3).rev() {
            coefficient = coefficient * Element::Z;
            for (answer, _) in answers.iter().zip(weights).filter(|(_, weight)| weight.0 >> bit & 1 == 1) {
                coefficient = coefficient + Block::load(&answer[block_index * BLOCK_BYTES..]);
            }
        }
        (coefficient * scale).store(target);
    }
    decoded
}

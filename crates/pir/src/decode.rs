//! Recovery of the selected row from five answers.

use std::array;

use subtle::{Choice, ConditionallySelectable};

use crate::field::{Block, Element};
use crate::{BLOCK_BYTES, OPERATOR_COUNT, OperatorId, PLANE_COUNT, QUORUM_SIZE};

/// Five distinct operators, in increasing order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorum([OperatorId; QUORUM_SIZE]);

impl Quorum {
    /// Iterates over the 21 quorums in a fixed order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0u8..1 << OPERATOR_COUNT).filter(|mask| mask.count_ones() as usize == QUORUM_SIZE).map(|mask| {
            let mut members = OperatorId::all().filter(|operator| mask >> operator.index() & 1 == 1);
            Self(array::from_fn(|_| members.next().expect("mask has QUORUM_SIZE set bits")))
        })
    }

    /// Returns the five operators.
    pub fn members(self) -> [OperatorId; QUORUM_SIZE] {
        self.0
    }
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
    let points_product = multiply_all(quorum.0.iter().map(|member| member.to_point()));
    let half = Choice::from((row_index / PLANE_COUNT as u32) as u8 & 1);
    let scale = Element(u8::conditional_select(&points_product.0, &Element::ONE.0, half));
    let weights = quorum.0.map(|member| {
        let others = quorum.0.iter().filter(|&&other| other != member);
        multiply_all(others.map(|other| other.to_point() + member.to_point())).invert()
    });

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

fn multiply_all(factors: impl Iterator<Item = Element>) -> Element {
    factors.fold(Element::ONE, |product, factor| product * factor)
}

//! An operator's view of the table: paired rows and the answer that they define.

use crate::field::{Block, Element, Group};
use crate::{BLOCK_BYTES, GROUP_BYTES, GROUP_PAIR_COUNT, OperatorId};

/// Adds one half of a row pair to the operator's paired row: `target += source` for half 0, and
/// `target += x_j * source` for half 1. A `source` shorter than `target` counts as zero-extended.
///
/// # Panics
///
/// If `half` exceeds 1, or `source` is not a whole number of blocks or is longer than `target`.
pub fn add_half(operator: OperatorId, half: usize, source: &[u8], target: &mut [u8]) {
    add_scaled([Element::ONE, operator.to_point()][half], source, target);
}

/// Computes the sum over `i` of `share[i] * paired_rows[i]`, one row at a time. This is the
/// specification of an answer, for tests and simulations. Servers use the batched kernel.
///
/// # Panics
///
/// If `row_bytes` is not a positive multiple of [`BLOCK_BYTES`], or `share` has too few symbols.
pub fn compute_reference_answer(share: &[u8], paired_rows: &[u8], row_bytes: usize) -> Vec<u8> {
    let mut answer = vec![0; row_bytes];
    for (pair_index, row) in paired_rows.chunks_exact(row_bytes).enumerate() {
        let group = Group::load(&share[pair_index / GROUP_PAIR_COUNT * GROUP_BYTES..]);
        let [low, middle, high] = group.0.map(|[plane]| (plane >> (pair_index % GROUP_PAIR_COUNT) & 1) as u8);
        add_scaled(Element(low | middle << 1 | high << 2), row, &mut answer);
    }
    answer
}

/// The running time depends on `scalar`.
fn add_scaled(scalar: Element, source: &[u8], target: &mut [u8]) {
    assert!(
        source.len().is_multiple_of(BLOCK_BYTES) && source.len() <= target.len(),
        "source length {} must be a whole block count and at most target length {}",
        source.len(),
        target.len()
    );
    let functions = [
        add_multiple::<0>,
        add_multiple::<1>,
        add_multiple::<2>,
        add_multiple::<3>,
        add_multiple::<4>,
        add_multiple::<5>,
        add_multiple::<6>,
        add_multiple::<7>,
    ];
    functions[usize::from(scalar.0)](source, target);
}

/// A constant factor reduces the product to a few XORs.
fn add_multiple<const FACTOR: u8>(source: &[u8], target: &mut [u8]) {
    for (source, target) in source.chunks_exact(BLOCK_BYTES).zip(target.chunks_exact_mut(BLOCK_BYTES)) {
        (Block::load(target) + Block::load(source) * Element(FACTOR)).store(target);
    }
}

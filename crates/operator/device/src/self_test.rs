//! Compares a device with the CPU kernel on random content, edits and batches.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use tpir_pir::{PLANE_BYTES, PLANE_COUNT};

use crate::emulator::Emulator;
use crate::interface::{BAND_ROW_COUNT, BandId, Device, DeviceError, PassPlan, PieceUpdate, WORD_ROW_COUNT};

const EDIT_COUNT: usize = 100;

/// The dimensions and the batches of one comparison.
#[derive(Clone, Copy, Debug)]
pub struct TestCase<'a> {
    /// Determines the content, the edits and the shares.
    pub seed: u64,
    /// At least 1.
    pub band_count: usize,
    /// At least 1.
    pub block_count: usize,
    /// The full query count and the mask count of each pass.
    pub batch_sizes: &'a [(usize, usize)],
}

/// Fills a matrix on `device` and one on the CPU, widens and edits both, and compares every byte of every answer.
pub fn compare_with_cpu_kernel(device: &dyn Device, case: TestCase) -> Result<(), DeviceError> {
    let (actual, expected) = (compute_answers(device, case)?, compute_answers(&Emulator, case)?);
    for ((actual, expected), batch_size) in actual.iter().zip(&expected).zip(case.batch_sizes) {
        if actual != expected {
            let offset = actual.iter().zip(expected).take_while(|(actual, expected)| actual == expected).count();
            let TestCase { seed, band_count, block_count, .. } = case;
            return Err(DeviceError::SelfTest(format!(
                "answer byte {offset} differs from the CPU kernel's with seed {seed}, band_count {band_count}, \
                 block_count {block_count} and batch {batch_size:?}"
            )));
        }
    }
    Ok(())
}

fn compute_answers(device: &dyn Device, case: TestCase) -> Result<Vec<Vec<u8>>, DeviceError> {
    let (mut rng, mut matrix) = (StdRng::seed_from_u64(case.seed), device.create_matrix());
    let initial_block_count = rng.random_range(case.block_count.div_ceil(2)..=case.block_count);
    matrix.widen_rows(initial_block_count)?;
    let mut bands = Vec::new();
    let mut bytes = vec![0; BAND_ROW_COUNT * PLANE_COUNT * case.block_count * PLANE_BYTES];
    for _ in 0..=case.band_count {
        let band = matrix.add_band()?;
        rng.fill_bytes(&mut bytes);
        let planes = bytes.chunks_exact(initial_block_count * PLANE_BYTES).take(BAND_ROW_COUNT * PLANE_COUNT);
        matrix.xor_pieces(&Vec::from_iter(planes.enumerate().map(|(index, pieces)| {
            let (row_index, plane_mask) = (index / PLANE_COUNT, 1 << (index % PLANE_COUNT));
            PieceUpdate { band, row_indices: row_index..row_index + 1, plane_mask, first_block_index: 0, pieces }
        })))?;
        bands.push(band);
    }
    matrix.remove_band(bands.remove(0));
    matrix.widen_rows(case.block_count)?;
    let mut answers = Vec::new();
    for &(full_query_count, mask_count) in case.batch_sizes {
        let edits = bytes.chunks_exact(case.block_count * PLANE_BYTES).take(EDIT_COUNT);
        matrix.xor_pieces(&Vec::from_iter(edits.map(|row| generate_edit(&mut rng, &bands, row))))?;
        bands.shuffle(&mut rng);
        let plan = PassPlan { bands: &bands, full_query_count, mask_count };
        let products = matrix.start_pass(plan, &mut |shares| rng.fill_bytes(shares))?.wait_for_answers()?;
        answers.push((*products).as_ref().to_vec());
    }
    Ok(answers)
}

/// Returns an update with some of the pieces of `row`.
fn generate_edit<'a>(rng: &mut StdRng, bands: &[BandId], row: &'a [u8]) -> PieceUpdate<'a> {
    let (block_count, row_count) = (row.len() / PLANE_BYTES, 1 << rng.random_range(0..=WORD_ROW_COUNT.ilog2()));
    let first_row_index = rng.random_range(0..BAND_ROW_COUNT / row_count) * row_count;
    let first_block_index = rng.random_range(0..block_count);
    PieceUpdate {
        band: bands[rng.random_range(0..bands.len())],
        row_indices: first_row_index..first_row_index + row_count,
        plane_mask: rng.random_range(1..1 << PLANE_COUNT),
        first_block_index,
        pieces: &row[..rng.random_range(0..=block_count - first_block_index) * PLANE_BYTES],
    }
}

//! A short measurement of a device's scan rate.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use serde::Serialize;
use tpir_device::{BAND_ROW_COUNT, Device, MAX_BLOCK_COUNT, PassPlan, PieceUpdate};
use tpir_pir::{BLOCK_BYTES, PLANE_BYTES, PLANE_COUNT};
use tpir_table::Geometry;

/// Several times the cache of any GPU.
const MAX_TEST_MATRIX_BYTES: usize = 1 << 30;
const TEST_DURATION: Duration = Duration::from_millis(300);
/// The engine's largest batches.
const MASK_COUNT: usize = 512;
const FULL_QUERY_COUNT: usize = 256;
const MAX_TEST_BLOCK_COUNT: usize = MAX_BLOCK_COUNT / 16;

/// What one scan host's device can do.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct DeviceCapacity {
    /// Matrix bytes times masks.
    pub mask_bytes_per_second: f64,
    /// Matrix bytes times full queries.
    pub full_query_bytes_per_second: f64,
    pub memory_bytes: f64,
}

/// Times passes over the first bands of a matrix of `geometry`. The transfers count, and do not overlap.
pub fn measure_device(device: &dyn Device, geometry: Geometry) -> Result<DeviceCapacity> {
    let (memory_bytes, mut matrix) = (device.get_free_bytes()? as f64, device.create_matrix());
    let block_count = (geometry.row_block_count as usize).min(MAX_TEST_BLOCK_COUNT);
    let band_bytes = BAND_ROW_COUNT * block_count * BLOCK_BYTES;
    let band_count = (geometry.group_count as usize).div_ceil(BAND_ROW_COUNT).min(MAX_TEST_MATRIX_BYTES / band_bytes);
    matrix.widen_rows(block_count)?;
    // A GPU multiplies zeros faster than real data, because they draw less power.
    let (mut bands, mut bytes) = (Vec::new(), vec![0; band_bytes]);
    rand::rng().fill_bytes(&mut bytes);
    for _ in 0..band_count {
        let band = matrix.add_band()?;
        matrix.xor_pieces(&Vec::from_iter(bytes.chunks(block_count * PLANE_BYTES).enumerate().map(
            |(index, pieces)| {
                let (row_index, plane_mask) = (index / PLANE_COUNT, 1 << (index % PLANE_COUNT));
                PieceUpdate { band, row_indices: row_index..row_index + 1, plane_mask, first_block_index: 0, pieces }
            },
        )))?;
        bands.push(band);
    }
    let measure_rate = |full_query_count, mask_count| {
        let plan = PassPlan { bands: &bands, full_query_count, mask_count };
        let mut write_shares = |shares: &mut [u8]| {
            shares.chunks_mut(bytes.len()).for_each(|part| part.copy_from_slice(&bytes[..part.len()]))
        };
        let mut run_pass = || matrix.start_pass(plan, &mut write_shares)?.wait_for_answers().map(drop);
        run_pass()?;
        let (started_at, mut query_count) = (Instant::now(), 0);
        while query_count == 0 || started_at.elapsed() < TEST_DURATION {
            run_pass()?;
            query_count += full_query_count + mask_count;
        }
        anyhow::Ok((query_count * band_count * band_bytes) as f64 / started_at.elapsed().as_secs_f64())
    };
    Ok(DeviceCapacity {
        mask_bytes_per_second: measure_rate(0, MASK_COUNT)?,
        full_query_bytes_per_second: measure_rate(FULL_QUERY_COUNT, 0)?,
        memory_bytes,
    })
}

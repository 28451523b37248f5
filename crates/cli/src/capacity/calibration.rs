//! A short measurement of this machine's scan rate.

use std::time::Duration;

use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use tpir_kernel::{BAND_ROW_COUNT, Kernel, Matrix, Scratch};
use tpir_pir::{BLOCK_BYTES, PLANE_BYTES, SPAN_BYTES, SPAN_GROUP_COUNT};

/// Each thread's test matrix must exceed its part of the last-level cache.
const TEST_MATRIX_BYTES: usize = 64 << 20;
const TEST_DURATION: Duration = Duration::from_millis(300);
const MAX_TEST_BLOCK_COUNT: usize = 128;

/// Returns matrix bytes times binary queries per second of CPU time, for a thread that holds `block_count` columns
/// while every core of this machine scans.
pub fn measure_scan_rate(kernel: Kernel, block_count: usize, batch_size: usize) -> f64 {
    let measure = || measure_thread(kernel, block_count.min(MAX_TEST_BLOCK_COUNT), batch_size);
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(measure)).collect();
        let rates = threads.into_iter().map(|thread| thread.join().expect("the measurement does not panic"));
        rates.sum::<f64>() / thread_count as f64
    })
}

fn measure_thread(kernel: Kernel, block_count: usize, batch_size: usize) -> f64 {
    let (row_bytes, mask_bytes) = (block_count * BLOCK_BYTES, BAND_ROW_COUNT / SPAN_GROUP_COUNT * SPAN_BYTES);
    let rows = generate_bytes(SPAN_GROUP_COUNT * row_bytes);
    let create_band = |_| {
        let mut band = Matrix::new(kernel, BAND_ROW_COUNT, block_count);
        (0..BAND_ROW_COUNT).step_by(SPAN_GROUP_COUNT).for_each(|row_index| band.xor_rows(row_index, &rows));
        band
    };
    let bands: Vec<_> = (0..TEST_MATRIX_BYTES.div_ceil(BAND_ROW_COUNT * row_bytes)).map(create_band).collect();
    let (masks, mut answers) =
        (generate_bytes(batch_size * mask_bytes), vec![0; batch_size * block_count * PLANE_BYTES]);
    let masks: Vec<_> = masks.chunks(mask_bytes).collect();
    let mut answers: Vec<_> = answers.chunks_mut(block_count * PLANE_BYTES).collect();
    let mut scratch = Scratch::default();
    let mut run_pass = || bands.iter().for_each(|band| band.accumulate_masks(&masks, &mut answers, &mut scratch));

    run_pass();
    let started_at = read_thread_cpu_time();
    let mut scanned_bytes = 0;
    loop {
        run_pass();
        scanned_bytes += bands.len() * BAND_ROW_COUNT * row_bytes * batch_size;
        let elapsed = read_thread_cpu_time() - started_at;
        if elapsed >= TEST_DURATION {
            return scanned_bytes as f64 / elapsed.as_secs_f64();
        }
    }
}

fn generate_bytes(byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

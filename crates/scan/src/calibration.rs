//! A short measurement of this CPU's scan rate.

use std::time::Duration;

use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use tpir_kernel::{BAND_ROW_COUNT, Kernel, Matrix, Scratch};
use tpir_pir::{BLOCK_BYTES, SPAN_BYTES, SPAN_GROUP_COUNT};

/// The matrix and batch of one measurement.
#[derive(Clone, Copy, Debug)]
pub struct ScanShape {
    pub band_count: usize,
    pub block_count: usize,
    pub batch_size: usize,
}

/// Returns matrix bytes times queries per second of the calling thread's CPU time, over at least `duration`.
pub fn measure_scan_rate(kernel: Kernel, shape: ScanShape, duration: Duration) -> f64 {
    let generate_bytes = |length| {
        let mut bytes = vec![0; length];
        rand::rng().fill_bytes(&mut bytes);
        bytes
    };
    let (row_bytes, share_bytes) = (shape.block_count * BLOCK_BYTES, BAND_ROW_COUNT / SPAN_GROUP_COUNT * SPAN_BYTES);
    let rows = generate_bytes(SPAN_GROUP_COUNT * row_bytes);
    let create_band = |_| {
        let mut band = Matrix::new(kernel, BAND_ROW_COUNT, shape.block_count);
        (0..BAND_ROW_COUNT).step_by(SPAN_GROUP_COUNT).for_each(|row_index| band.xor_rows(row_index, &rows));
        band
    };
    let bands: Vec<_> = (0..shape.band_count).map(create_band).collect();
    let (shares, mut answers) = (generate_bytes(shape.batch_size * share_bytes), vec![0; shape.batch_size * row_bytes]);
    let shares: Vec<_> = shares.chunks(share_bytes).collect();
    let mut answers: Vec<_> = answers.chunks_mut(row_bytes).collect();
    let mut scratch = Scratch::default();
    let mut run_pass = || bands.iter().for_each(|band| band.accumulate(&shares, &mut answers, &mut scratch));

    run_pass();
    let started_at = read_thread_cpu_time();
    let mut scanned_bytes = 0;
    loop {
        run_pass();
        scanned_bytes += shape.band_count * BAND_ROW_COUNT * row_bytes * shape.batch_size;
        let elapsed = read_thread_cpu_time() - started_at;
        if elapsed >= duration {
            return scanned_bytes as f64 / elapsed.as_secs_f64();
        }
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

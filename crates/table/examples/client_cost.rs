//! Prints the geometry, and the client's CPU time in this crate, at reference and production size.

use std::hint::black_box;
use std::time::{Duration, Instant};

use tpir_table::{Directory, Geometry, TableError, TableId, TableSize, TableState, verify_answer};

fn main() -> Result<(), TableError> {
    for (record_count, value_bytes) in [(1_000_000, 1024), (2_000_000, 4096)] {
        let size = TableSize::from_uniform_records(record_count, 10, value_bytes);
        let geometry = Geometry::choose(size, None)?;
        let directory = Directory::new([1; 32], vec![200; geometry.row_count()])?;
        let state = TableState::create_genesis(TableId([0; 16]), geometry, size, directory, &[])?;
        let answer = vec![0; geometry.answer_bytes()];
        let locate_time = measure_mean(|| state.directory().locate(black_box(b"key-123456")));
        let verify_time = measure_mean(|| verify_answer(state.manifest(), 5, black_box(&answer)).is_some());
        println!(
            "{record_count} x {value_bytes}: {geometry:?}, share {} B, answer {} B",
            geometry.share_bytes(),
            answer.len()
        );
        println!("  locate {locate_time:?}, verify {verify_time:?}");
    }
    Ok(())
}

fn measure_mean<T>(operation: impl Fn() -> T) -> Duration {
    const ITERATION_COUNT: u32 = 5000;
    let start = Instant::now();
    (0..ITERATION_COUNT).for_each(|_| drop(black_box(operation())));
    start.elapsed() / ITERATION_COUNT
}

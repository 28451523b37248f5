//! Prints the geometry, and the client's CPU time in this crate, at reference and production size.

use std::hint::black_box;
use std::time::{Duration, Instant};

use tpir_table::{Directory, Geometry, MatrixSize, OPEN_SEPARATOR, TableError, hash_row};

fn main() -> Result<(), TableError> {
    for (record_count, value_bytes) in [(1_000_000, 400), (1_000_000, 1024), (2_000_000, 1250), (2_000_000, 4096)] {
        let geometry = Geometry::choose(MatrixSize::from_uniform_records(record_count, 10, value_bytes), None)?;
        let directory = Directory::new([1; 32], vec![OPEN_SEPARATOR; geometry.row_count()])?;
        let row = vec![1; geometry.row_bytes()];
        let locate_time = measure_mean(|| directory.locate(black_box(b"key-123456")));
        let hash_time = measure_mean(|| hash_row(black_box(&row)));
        println!("{record_count} x {value_bytes}: {geometry:?}, {} B a lookup", geometry.lookup_bytes());
        println!("  locate {locate_time:?}, hash {hash_time:?}");
    }
    Ok(())
}

fn measure_mean<T>(operation: impl Fn() -> T) -> Duration {
    const ITERATION_COUNT: u32 = 5000;
    let start = Instant::now();
    (0..ITERATION_COUNT).for_each(|_| drop(black_box(operation())));
    start.elapsed() / ITERATION_COUNT
}

//! One operator's scan cost with row pairs and without, on the reference table. See `journal/scheme.md`.

use std::hint::black_box;
use std::time::Instant;

use tpir_kernel::{BAND_ROW_COUNT, Kernel, Matrix, Scratch};
use tpir_table::BLOCK_BYTES;
use tpir_table::synthetic::generate_value;

/// Name, band count and blocks per row. The unpaired matrices hold twice the bytes of the paired one.
const LAYOUTS: [(&str, usize, usize); 3] = [("paired", 12, 112), ("unpaired", 24, 112), ("unpaired, wider", 17, 158)];

fn measure_answers_per_second(bands: &[Matrix], batch_size: usize, scratch: &mut Scratch) -> f64 {
    let shares: Vec<_> = (0..batch_size).map(|index| generate_value(index as u64, BAND_ROW_COUNT * 3 / 8)).collect();
    let shares: Vec<_> = shares.iter().map(Vec::as_slice).collect();
    let mut answers = vec![vec![1; bands[0].block_count() * BLOCK_BYTES]; batch_size];
    let mut answers: Vec<_> = answers.iter_mut().map(Vec::as_mut_slice).collect();
    let started_at = Instant::now();
    for band in bands {
        band.accumulate(&shares, black_box(&mut answers), scratch);
    }
    batch_size as f64 / started_at.elapsed().as_secs_f64()
}

fn main() {
    let kernel = Kernel::detect();
    println!("kernel {}", kernel.name());
    let matrices = LAYOUTS.map(|(_, band_count, block_count)| {
        let create_band = |band_index| {
            let mut band = Matrix::new(kernel, BAND_ROW_COUNT, block_count);
            band.xor_rows(0, &generate_value(band_index as u64, BAND_ROW_COUNT * block_count * BLOCK_BYTES));
            band
        };
        (0..band_count).map(create_band).collect::<Vec<_>>()
    });
    let mut scratch = Scratch::default();
    for batch_size in [1, 64, 256] {
        let runs = [(); 7]
            .map(|()| matrices.each_ref().map(|bands| measure_answers_per_second(bands, batch_size, &mut scratch)));
        for (index, (name, ..)) in LAYOUTS.iter().enumerate() {
            let mut rates = runs.map(|run| run[index]);
            rates.sort_by(f64::total_cmp);
            println!("batch {batch_size}, {name}: {:.0} answers/s ({:.0} to {:.0})", rates[3], rates[0], rates[6]);
        }
    }
}

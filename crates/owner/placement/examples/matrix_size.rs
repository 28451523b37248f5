//! Prints the geometry, the fill and a lookup's bytes for the stored record sizes of the benchmark tables.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, LogNormal};
use rayon::prelude::*;
use tpir_placement::{Item, plan_matrix};
use tpir_table::MatrixId;

/// The name, the record count, the mean stored size and the deviation of its logarithm.
const TABLES: [(&str, u64, f64, f64); 6] = [
    ("text 2,000 x 1.6 KB", 2000, 600.0, 0.7),
    ("text 250k x 4 KB", 250_000, 1120.0, 0.45),
    ("text 1M x 1 KB", 1_000_000, 330.0, 0.42),
    ("text 2M x 4 KB", 2_000_000, 1120.0, 0.45),
    ("random 1M x 1 KB", 1_000_000, 1041.0, 0.0),
    ("random 2M x 4 KB", 2_000_000, 4114.0, 0.0),
];

fn main() -> anyhow::Result<()> {
    let lines: Vec<String> = TABLES.par_iter().map(describe_table).collect::<Result<_, _>>()?;
    println!("{}", lines.join("\n"));
    Ok(())
}

fn describe_table(&(name, record_count, mean_bytes, sigma): &(&str, u64, f64, f64)) -> anyhow::Result<String> {
    let (seed, mut rng) = ([1; 32], StdRng::seed_from_u64(1));
    let sizes = LogNormal::new(mean_bytes.ln() - sigma * sigma / 2.0, sigma)?;
    let items = Vec::from_iter((0..record_count).map(|index| {
        Item::new(&seed, &index.to_le_bytes(), sizes.sample(&mut rng).min(4.5 * mean_bytes).round() as usize)
    }));
    let layout = plan_matrix(MatrixId::Records, seed, &items, None)?;
    let (geometry, directory_bytes) = (layout.geometry, layout.directory.pack().byte_count());
    Ok(format!(
        "{name}: {} rows of {} B, fill {:.3}, lookup {} B, directory {directory_bytes} B, both {} B",
        geometry.row_count(),
        geometry.row_bytes(),
        layout.size.record_bytes as f64 / geometry.matrix_bytes() as f64,
        geometry.lookup_bytes(),
        geometry.lookup_bytes() + directory_bytes,
    ))
}

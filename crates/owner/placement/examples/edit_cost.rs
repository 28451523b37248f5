//! Prints the fill and the rows rewritten per edit for several distributions of value sizes.
//!
//! Usage: `cargo run --release -p tpir-placement --example edit_cost -- RECORD_COUNT [--grow]`
//!
//! `--grow` starts from an empty table and inserts the records without reserving capacity.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Instant;

use anyhow::Context;
use common::{MemoryTable, Sizes};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_placement::Edit;
use tpir_table::synthetic;

const SAMPLE_COUNT: u64 = 1000;
const RECORDS_PER_REQUEST: usize = 500;

fn main() -> anyhow::Result<()> {
    let record_count: u64 = std::env::args().nth(1).context("expected RECORD_COUNT")?.parse()?;
    let is_growing = std::env::args().any(|argument| argument == "--grow");
    for sizes in [Sizes::Equal(1024), Sizes::Equal(32), Sizes::Uniform(2048), Sizes::LogNormal, Sizes::Bimodal] {
        let mut rng = StdRng::seed_from_u64(1);
        let records = sizes.generate_records(0..record_count, &mut rng);
        let start = Instant::now();
        let (initial_records, added_records) = records.split_at(if is_growing { 0 } else { records.len() });
        let mut table = MemoryTable::create(initial_records, None);
        let requests = added_records.chunks(RECORDS_PER_REQUEST);
        let row_count: usize = requests.map(|chunk| table.commit_edits(chunk.iter().cloned().map(Edit::Put))).sum();
        println!("{sizes:?}: built in {:.1?} with {row_count} row rewrites", start.elapsed());
        measure_edits(table, sizes, &mut rng);
    }
    Ok(())
}

fn measure_edits(mut table: MemoryTable, sizes: Sizes, rng: &mut StdRng) {
    let manifest = table.state.manifest().clone();
    let (row_count, row_bytes) = (manifest.geometry.row_count(), manifest.geometry.row_bytes());
    let (fill, mean_separator) = (table.compute_fill(), table.compute_mean_separator());
    println!("  {row_count} rows of {row_bytes} bytes, fill {fill:.3}, mean separator {mean_separator:.0}");
    let mut print_cost = |name: &str, create_edit: &mut dyn FnMut(u64) -> Edit| {
        let mut counts: Vec<_> = (0..SAMPLE_COUNT).map(|index| table.commit_edits([create_edit(index)])).collect();
        counts.sort_unstable();
        let mean = counts.iter().sum::<usize>() as f64 / counts.len() as f64;
        println!(
            "  {name}: mean {mean:.1} rows, p99 {}, max {}",
            counts[counts.len() * 99 / 100],
            counts[counts.len() - 1]
        );
    };
    print_cost("update", &mut |index| Edit::Put(sizes.generate_record(index, rng)));
    print_cost("insert", &mut |index| Edit::Put(sizes.generate_record(manifest.record_count + index, rng)));
    print_cost("delete", &mut |index| Edit::Delete(synthetic::generate_key(index).into_bytes()));
}

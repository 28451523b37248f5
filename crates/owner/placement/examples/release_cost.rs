//! Prints the rows that a release rewrites in a scale model of a table of texts, for several reservations.
//!
//! Usage: `cargo run --release -p tpir-placement --example release_cost -- RECORD_COUNT [RESERVED_PERCENT...]`

#[expect(dead_code, reason = "the tests share this module")]
#[path = "../tests/common/mod.rs"]
mod common;

use anyhow::Context;
use common::{MemoryTable, create_record};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_placement::{Compaction, Edit, Reservation};
use tpir_table::StoredRecord;

const RECORDS_PER_VERSION: usize = 60;

fn main() -> anyhow::Result<()> {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|argument| argument.parse()).collect::<Result<_, _>>()?;
    let (&record_count, reserved_percents) = numbers.split_first().context("expected RECORD_COUNT")?;
    let rng = &mut StdRng::seed_from_u64(1);
    let table = MemoryTable::create(&Vec::from_iter((0..record_count).map(|index| generate_record(index, rng))), None);
    println!("{:?}, fill {:.3}", table.state.manifest().geometry, table.compute_fill());
    for (name, indices) in [("release", 0..record_count / 5), ("growth", record_count..record_count * 11 / 10)] {
        let records = Vec::from_iter(indices.map(|index| generate_record(index, rng)));
        for &percent in reserved_percents {
            for compaction in [Compaction::Immediate, Compaction::Deferred] {
                print!("{name}, {percent}% reserved, {compaction:?}: ");
                measure_import(table.clone(), records.clone(), percent, compaction);
            }
        }
    }
    Ok(())
}

/// The sizes are a tenth of those of compressed texts of 4 KB. A row of 200,000 records then holds as many as one of 2M such texts.
fn generate_record(index: u64, rng: &mut StdRng) -> StoredRecord {
    let normal_sample = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
    create_record(index, vec![rng.random(); (95.0 * (0.52 * normal_sample).exp()).clamp(14.0, 550.0) as usize - 14])
}

fn measure_import(mut table: MemoryTable, mut records: Vec<StoredRecord>, percent: u64, compaction: Compaction) {
    let manifest = table.state.manifest().clone();
    let [record_count, content_bytes] = [manifest.record_count, manifest.record_bytes].map(|size| size * percent / 100);
    let reservation = Reservation { record_count, content_bytes, largest_record_bytes: 0 };
    let (mut is_reserved, mut reserved_row_count) = (false, 0);
    while !is_reserved {
        reserved_row_count += table.commit_plan(|plan| is_reserved = plan.reserve(reservation).unwrap());
    }
    let reserved_ratio =
        table.state.manifest().geometry.matrix_bytes() as f64 / manifest.geometry.matrix_bytes() as f64;
    records.sort_by_cached_key(|record| table.state.metadata().directory.locate_variable_time(&record.key));
    let write_records = |records: &[StoredRecord]| {
        table.commit_plan(|plan| {
            plan.commit_request(plan.prepare_request(records.iter().cloned().map(Edit::Put), compaction).unwrap());
        })
    };
    let row_count: usize = records.chunks(RECORDS_PER_VERSION).map(write_records).sum();
    let count_matrices = |row_count: usize| row_count as f64 / manifest.geometry.row_count() as f64;
    println!(
        "rewrites {:.2} + {:.2} times the rows; the matrix grows {reserved_ratio:.3} and {:.3} times; mean separator {:.0}",
        count_matrices(reserved_row_count),
        count_matrices(row_count),
        table.state.manifest().geometry.matrix_bytes() as f64 / manifest.geometry.matrix_bytes() as f64,
        table.compute_mean_separator(),
    );
}

//! Times the arithmetic of one lookup: `cargo run --release -p tpir-client --example arithmetic_cost`.

use std::hint::black_box;
use std::time::Instant;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_pir::{QUORUM_SIZE, Quorum, combine_mask_answers, decode_answers, generate_masks, generate_shares};
use tpir_table::synthetic::generate_value;
use tpir_table::{MatrixId, SigningKey, TableError, verify_half, verify_row};

use crate::empty_table::create_empty_table;

#[path = "common/empty_table.rs"]
mod empty_table;

const SAMPLE_COUNT: usize = 1001;

fn print_median_time<T>(name: &str, mut run_step: impl FnMut() -> T) {
    let mut durations = [(); SAMPLE_COUNT].map(|()| {
        let started_at = Instant::now();
        black_box(run_step());
        started_at.elapsed()
    });
    durations.sort();
    println!("  {name:<20} {:.1?}", durations[SAMPLE_COUNT / 2]);
}

fn main() -> Result<(), TableError> {
    for (record_count, value_bytes) in [(1_000_000, 1024), (2_000_000, 4096)] {
        let (manifest, metadata) = create_empty_table(&SigningKey::from_bytes(&[2; 32]), record_count, value_bytes)?;
        let geometry = manifest.matrices.records.geometry;
        let answers = [(); QUORUM_SIZE].map(|()| generate_value(0, geometry.full_answer_bytes()));
        let quorums: Vec<_> = Quorum::all().collect();
        let mut quorums = quorums.into_iter().cycle();
        let mut rng = StdRng::seed_from_u64(0);

        println!("{record_count} x {value_bytes} B, {geometry:?}");
        print_median_time("locate", || metadata.directory.locate(black_box(b"key-1")));
        let quorum = quorums.next().expect("the cycle is endless");
        print_median_time("masks", || generate_masks(quorum, geometry.group_count, black_box(1), &mut rng));
        let rows = answers.each_ref().map(|answer| &answer[..geometry.answer_bytes()]);
        print_median_time("combine and verify", || {
            verify_row(&manifest, MatrixId::Records, black_box(1), combine_mask_answers(rows)).is_some()
        });
        print_median_time("full: share", || generate_shares(geometry.group_count, black_box(1), &mut rng));
        let answers = answers.each_ref().map(Vec::as_slice);
        print_median_time("full: decode", || {
            quorums.next().map(|quorum| decode_answers(quorum, answers, black_box(1)))
        });
        print_median_time("full: verify", || {
            verify_half(&manifest, MatrixId::Records, black_box(1), answers[0]).is_some()
        });
    }
    Ok(())
}

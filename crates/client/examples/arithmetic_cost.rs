//! Times the arithmetic of one lookup: `cargo run --release -p tpir-client --example arithmetic_cost`.

use std::hint::black_box;
use std::time::Instant;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_pir::{QUORUM_SIZE, Quorum, decode_answers, generate_shares};
use tpir_table::synthetic::generate_value;
use tpir_table::{Directory, Geometry, OPEN_SEPARATOR, TableError, TableId, TableSize, TableState, verify_answer};

const SAMPLE_COUNT: usize = 1001;

fn print_median_time<T>(name: &str, mut run_step: impl FnMut() -> T) {
    let mut durations = [(); SAMPLE_COUNT].map(|()| {
        let started_at = Instant::now();
        black_box(run_step());
        started_at.elapsed()
    });
    durations.sort();
    println!("  {name:<8} {:.1?}", durations[SAMPLE_COUNT / 2]);
}

fn main() -> Result<(), TableError> {
    for (record_count, value_bytes) in [(1_000_000, 1024), (2_000_000, 4096)] {
        let size = TableSize::from_uniform_records(record_count, 10, value_bytes);
        let geometry = Geometry::choose(size, None)?;
        let directory = Directory::new([0; 32], vec![OPEN_SEPARATOR; geometry.row_count()])?;
        let state = TableState::create_genesis(TableId([0; 16]), geometry, size, directory, &[])?;
        let answers = [(); QUORUM_SIZE].map(|()| generate_value(0, geometry.answer_bytes()));
        let quorums: Vec<_> = Quorum::all().collect();
        let mut quorums = quorums.into_iter().cycle();
        let mut rng = StdRng::seed_from_u64(0);

        println!("{record_count} x {value_bytes} B, {geometry:?}");
        print_median_time("locate", || state.directory().locate(black_box(b"key-1")));
        print_median_time("share", || generate_shares(geometry.pair_count, black_box(1), &mut rng));
        let answers = answers.each_ref().map(Vec::as_slice);
        print_median_time("decode", || quorums.next().map(|quorum| decode_answers(quorum, answers, black_box(1))));
        print_median_time("verify", || verify_answer(state.manifest(), black_box(1), answers[0]).is_some());
    }
    Ok(())
}

//! Measures the scan kernels, the GFNI issue limit and ISA-L in one run. See `docs/architecture.md`.

#[allow(unsafe_code)]
mod isal;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod issue_limit;
mod shard;
mod timing;

use std::{collections::HashMap, path::PathBuf};

use clap::Parser;
use rand::{Rng, rngs::SmallRng};
use tpir_kernel::Kernel;

use crate::{isal::Isal, shard::Shard, timing::Timer};

/// Every thread scans its own shard. The defaults are the table of 1M records of 1 KB.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Groups of six rows in the table.
    #[arg(long, default_value_t = 11_072)]
    groups: usize,
    /// Blocks in a row.
    #[arg(long, default_value_t = 261)]
    blocks: usize,
    /// Changed rows that every query scans in addition to the base matrix.
    #[arg(long, default_value_t = 128)]
    delta_rows: usize,
    #[arg(long, value_delimiter = ',', default_value = "8,32,64,128,256,512,1024")]
    batch_sizes: Vec<usize>,
    #[arg(long, value_delimiter = ',', default_values_t = Kernel::supported())]
    kernels: Vec<Kernel>,
    #[arg(long, value_delimiter = ',', default_value = "quorum,full")]
    kinds: Vec<QueryKind>,
    /// Minimum duration of each measurement.
    #[arg(long, default_value_t = 1.0)]
    seconds: f64,
    /// Path of libisal.so. Without it, ISA-L is not measured.
    #[arg(long)]
    isal: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum QueryKind {
    Quorum,
    Full,
}

impl QueryKind {
    /// Returns the size of a group of the matrix divided by that of an answer.
    fn get_answer_divisor(self) -> usize {
        match self {
            Self::Quorum => 3,
            Self::Full => 1,
        }
    }

    /// Returns the binary products for each stored bit.
    fn get_product_count(self) -> f64 {
        match self {
            Self::Quorum => 1.0,
            Self::Full => 2.0,
        }
    }
}

/// Table bytes per byte of an operator's matrix: it stores half of each group, and records fill 90% of a row.
const TABLE_TO_MATRIX_RATIO: f64 = 2.0 * 0.9;
/// ISA-L scans the table in rows of this width.
const ISAL_ROW_BYTES: usize = 115 * BLOCK_BYTES;
const BLOCK_BYTES: usize = 192;

struct Benchmark {
    arguments: Arguments,
    libraries: Vec<Isal>,
    /// ISA-L's input. Each thread starts at a random offset, so that threads do not share cache lines.
    table: Vec<u8>,
    /// The kernels' input. Each thread loads its own copy.
    shard: Shard,
    /// Excludes proofs and deltas.
    matrix_bytes: f64,
    timer: Timer,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        return Ok(());
    }
    let libraries = arguments.isal.as_deref().map(Isal::load_variants).transpose()?.unwrap_or_default();
    let matrix_bytes = (arguments.groups * arguments.blocks * BLOCK_BYTES) as f64;
    println!("{} threads; rates are per thread and per second of its CPU time", arguments.threads);
    println!("{:19} {:>6} {:>8} {:>10} {:>9} {:>8}", "kernel", "batch", "GB/s", "answers/s", "of limit", "vs ISA-L");
    let benchmark = Benchmark {
        table: generate_bytes(if libraries.is_empty() { 0 } else { (matrix_bytes * TABLE_TO_MATRIX_RATIO) as usize }),
        shard: Shard::generate(arguments.groups, arguments.blocks, arguments.delta_rows),
        timer: Timer::new(arguments.threads),
        arguments,
        libraries,
        matrix_bytes,
    };
    std::thread::scope(|scope| {
        for _ in 1..benchmark.arguments.threads {
            scope.spawn(|| run_measurements(&benchmark, |_| {}));
        }
        run_measurements(&benchmark, |line| println!("{line}"));
    });
    Ok(())
}

/// Runs on every thread. The timer keeps the threads in step and gives all of them the same results.
fn run_measurements(benchmark: &Benchmark, print_line: fn(String)) {
    let Benchmark { arguments, libraries, table, shard, matrix_bytes, timer } = benchmark;
    let mut isal_rates = HashMap::new();
    for isal in libraries.iter().filter(|isal| arguments.kernels.iter().any(|kernel| kernel.name() == isal.peer_name)) {
        let (blocking, rate) = isal.measure_best_rate(table, ISAL_ROW_BYTES, timer, arguments.seconds);
        let answer_rate = rate / table.len() as f64;
        let tile = format!("tile of {} rows x {} bytes", blocking.row_count, blocking.width);
        print_line(format!("{:19} {:6} {:8.0} {answer_rate:10.0}  {tile}", isal.name, blocking.batch_size, rate / 1e9));
        let best_rate = isal_rates.entry(isal.peer_name).or_insert(answer_rate);
        *best_rate = answer_rate.max(*best_rate);
    }
    for &kernel in &arguments.kernels {
        let matrices = shard.load_matrices(kernel);
        let cases =
            arguments.batch_sizes.iter().flat_map(|&size| arguments.kinds.iter().map(move |&kind| (size, kind)));
        for (batch_size, kind) in cases {
            #[cfg(target_arch = "x86_64")]
            let limit = issue_limit::measure_issue_limit(kernel, timer, arguments.seconds / 4.0);
            #[cfg(not(target_arch = "x86_64"))]
            let limit: Option<f64> = None;
            let answer_rate = shard.measure_answer_rate(&matrices, kind, batch_size, timer, arguments.seconds);
            let rate = answer_rate * matrix_bytes;
            let of_limit =
                limit.map_or(String::new(), |limit| format!("{:.0}%", 100.0 * rate * kind.get_product_count() / limit));
            let speedup =
                isal_rates.get(kernel.name()).map_or(String::new(), |rate| format!("{:.1}x", answer_rate / rate));
            print_line(format!(
                "{kernel:12} {:6} {batch_size:6} {:8.0} {answer_rate:10.0} {of_limit:>9} {speedup:>8}",
                format!("{kind:?}"),
                rate / 1e9
            ));
        }
    }
}

fn generate_bytes(byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    rand::make_rng::<SmallRng>().fill_bytes(&mut bytes);
    bytes
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// Exits instead of panicking, which would leave the other threads waiting at the timer's barrier.
fn check_result(is_correct: bool, implementation: &str) {
    if !is_correct {
        eprintln!("{implementation} returned an answer that differs from the reference");
        std::process::exit(1);
    }
}

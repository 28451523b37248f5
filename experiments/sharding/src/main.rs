//! Compares row, column and grid shards with replicas on an equal number of servers. See `journal/sharding.md`.

mod cluster;
mod layout;
mod server;

use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use rayon::prelude::*;
use tpir_kernel::Kernel;
use tpir_pir::GROUP_PAIR_COUNT;

use crate::cluster::{Cluster, Query};
use crate::layout::{Region, Shard};
use crate::server::read_thread_cpu_time;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The number of distinct random shares, and the batch size at which the kernel rate is measured.
const SHARE_COUNT: usize = 128;
const KERNEL_DURATION: Duration = Duration::from_millis(200);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 25_024)]
    pair_count: usize,
    #[arg(long, default_value_t = 114)]
    block_count: usize,
    /// Servers with one scan thread each. Those beyond a layout's shard count are replicas.
    #[arg(long, default_value_t = 16)]
    server_count: usize,
    /// Layouts as ROWSxCOLUMNS.
    #[arg(long, value_delimiter = ',', value_parser = parse_layout, default_value = "1x1,4x1,1x4,2x2")]
    layouts: Vec<(usize, usize)>,
    /// Queries per second.
    #[arg(long, value_delimiter = ',', required = true)]
    rates: Vec<f64>,
    /// Length of each stage. The first quarter is excluded from the latency percentiles.
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
}

fn parse_layout(text: &str) -> Result<(usize, usize), &'static str> {
    let parse_counts = |(rows, columns): (&str, &str)| rows.parse().ok().zip(columns.parse().ok());
    text.split_once('x').and_then(parse_counts).ok_or("expected ROWSxCOLUMNS")
}

fn main() {
    let Arguments { pair_count, block_count, server_count, layouts, rates, seconds } = Arguments::parse();
    let matrix = Region { groups: 0..pair_count.div_ceil(GROUP_PAIR_COUNT), blocks: 0..block_count };
    let generate_share = |_| matrix.get_share_range().map(|_| rand::random()).collect();
    let shares: Vec<Vec<u8>> = (0..SHARE_COUNT).map(generate_share).collect();
    let queries = create_queries(&matrix, &shares);
    println!("{}: layout, kernel GB/s | rate, p50/p99 ms, scan+I/O CPU us, internal kB", Kernel::detect().name());
    for (row_part_count, column_part_count) in layouts {
        let regions = matrix.split_grid(row_part_count, column_part_count);
        let shards: Vec<_> = regions.into_par_iter().map(|region| Arc::new(Shard::new(region))).collect();
        print!("{row_part_count}x{column_part_count} {:.0}", measure_kernel_rate(&shards[0], &shares) / 1e9);
        let cluster = Cluster::start(&shards, server_count);
        cluster.open_connections(&queries[0]);
        for &rate in &rates {
            print!(" | {}", measure_stage(&cluster, &queries, rate, Duration::from_secs_f64(seconds)));
        }
        println!();
    }
}

fn create_queries(matrix: &Region, shares: &[Vec<u8>]) -> Vec<Query> {
    let answers = Shard::new(matrix.clone()).compute_answers(shares);
    let pairs = shares.iter().cloned().zip(answers);
    pairs.map(|(share, answer)| Query { share: share.into(), expected_answer: answer.into() }).collect()
}

/// Returns matrix bytes times queries per second of one thread's CPU time.
fn measure_kernel_rate(shard: &Shard, shares: &[Vec<u8>]) -> f64 {
    let (started_at, mut answer_count) = (read_thread_cpu_time(), 0);
    while read_thread_cpu_time() - started_at < KERNEL_DURATION {
        answer_count += shard.compute_answers(shares).len();
    }
    (answer_count * shard.region.byte_count()) as f64 / (read_thread_cpu_time() - started_at).as_secs_f64()
}

fn measure_stage(cluster: &Cluster, queries: &[Query], rate: f64, duration: Duration) -> String {
    let before = cluster.read_usage();
    let mut latencies = cluster.run_load(queries, rate, duration);
    let (after, query_count) = (cluster.read_usage(), latencies.len());
    let latencies = &mut latencies[query_count / 4..];
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[(latencies.len() * percent).div_ceil(100) - 1].as_millis());
    let scan_us = ((after.scan_cpu_time - before.scan_cpu_time) / query_count as u32).as_micros();
    let io_us = ((after.io_cpu_time - before.io_cpu_time) / query_count as u32).as_micros();
    let kilobytes = (after.internal_bytes - before.internal_bytes) as f64 / query_count as f64 / 1e3;
    format!("{rate} {p50}/{p99} {scan_us}+{io_us} {kilobytes:.0}")
}

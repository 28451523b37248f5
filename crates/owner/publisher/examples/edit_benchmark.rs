//! Times the edit API of a running cluster. It overwrites records of a synthetic table.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use tokio::time::{Instant, sleep_until};
use tpir_editor::ApiClient;
use tpir_protocol::edit::{EditRequest, Operation};
use tpir_table::synthetic;

/// Sends requests open loop, and times each from its scheduled start.
#[derive(Parser)]
struct Arguments {
    editor_config: PathBuf,
    /// Requests per second.
    #[arg(long)]
    rate: f64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    /// Puts in each request, on uniformly random keys. 0 sends reads instead.
    #[arg(long, default_value_t = 1)]
    put_count: usize,
    #[arg(long, default_value_t = 1024)]
    value_bytes: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { editor_config, rate, seconds, put_count, value_bytes } = Arguments::parse();
    let client = ApiClient::new(&tpir_files::load_config(&editor_config)?)?;
    let key_count = client.get_table_info().await?.record_count as usize;
    ensure!(rate * seconds >= 1.0 && rate > 0.0 && put_count < key_count, "rate, seconds or put_count is out of range");
    let (started_at, mut tasks) = (Instant::now(), Vec::new());
    for request_index in 0..(rate * seconds) as u32 {
        let scheduled_at = started_at + Duration::from_secs_f64(f64::from(request_index) / rate);
        sleep_until(scheduled_at).await;
        let indices = rand::seq::index::sample(&mut rand::rng(), key_count, put_count.max(1));
        let keys: Vec<_> = indices.iter().map(|index| synthetic::generate_key(index as u64)).collect();
        let client = client.clone();
        tasks.push(tokio::spawn(async move {
            if put_count == 0 {
                client.read_record(&keys[0]).await?;
            } else {
                let create_put =
                    |key| Operation::put(key, None, synthetic::generate_value(rand::random(), value_bytes));
                client
                    .apply_edits(&EditRequest { operations: keys.into_iter().map(create_put).collect() }, None)
                    .await?;
            }
            anyhow::Ok(scheduled_at.elapsed())
        }));
    }
    let mut latencies = Vec::new();
    for task in tasks {
        latencies.push(task.await??);
    }
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() * percent).div_ceil(100) - 1]);
    println!(
        "{} requests of {put_count} puts at {rate}/s: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}",
        latencies.len()
    );
    Ok(())
}

//! Flips a bit in the matrix of a scan server that is the harness's child, through `/proc/<pid>/mem`.
//!
//! The server has no test hook, so the matrix is found by its contents: synthetic values are pseudorandom, and most
//! other memory is not.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::RngExt;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::SeededRng;
use crate::cluster::{NodeProcess, TestCluster};

const CHUNK_BYTES: usize = 1024;
/// A chunk of uniformly random bytes has about 251 distinct values.
const MIN_DISTINCT_BYTE_COUNT: usize = 240;
const ROUND_COUNT: usize = 30;
const DETECTION_DELAY: Duration = Duration::from_millis(200);
const FAILURE_METRIC: &str = "tpir_scan_check_failures_total";

/// Flips twice as many bits in each round until the server's known-answer check fails. Fails if it never does.
pub async fn flip_matrix_bit(
    cluster: &TestCluster,
    node: &NodeProcess,
    duration: Duration,
    mut rng: SeededRng,
) -> Result<()> {
    let pid = node.get_pid()?.as_raw_pid();
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem"));
    let memory = memory.context("cannot open the scan server's memory")?;
    let initial_failure_count = fetch_failure_count(node)?;
    let mut addresses = block_in_place(|| find_random_chunks(pid, &memory))?;
    addresses.shuffle(&mut rng);
    let mut addresses = addresses.into_iter();
    for round_index in 0..ROUND_COUNT {
        for address in addresses.by_ref().take(1 << round_index) {
            flip_bit(&memory, address, &mut rng)?;
        }
        sleep(DETECTION_DELAY).await;
        if fetch_failure_count(node)? > initial_failure_count {
            cluster.log.write_line("harness", format_args!("{} detected a flip in round {round_index}", node.name()));
            sleep(duration).await;
            if round_index > 0 {
                // Some flips damaged other memory, which must not affect later episodes.
                node.stop(Signal::KILL).await?;
                node.start()?;
            }
            return Ok(());
        }
    }
    bail!("{} detected no bit flip", node.name())
}

/// Does nothing if the chunk has been reused, or if the chosen byte could belong to an allocator's free list.
fn flip_bit(memory: &File, chunk_address: u64, rng: &mut SeededRng) -> Result<()> {
    let offset = rng.random_range(..CHUNK_BYTES);
    // A pointer's high byte is zero.
    if let Some(chunk) =
        read_random_chunk(memory, chunk_address).filter(|chunk| offset % 64 >= 16 && chunk[offset | 7] != 0)
    {
        memory.write_all_at(&[chunk[offset] ^ 1 << rng.random_range(0..8)], chunk_address + offset as u64)?;
    }
    Ok(())
}

/// Returns the addresses of the chunks of resident anonymous memory that look random.
fn find_random_chunks(pid: i32, memory: &File) -> Result<Vec<u64>> {
    let (page_map, page_bytes) = (File::open(format!("/proc/{pid}/pagemap"))?, rustix::param::page_size() as u64);
    let mut addresses = Vec::new();
    for line in fs::read_to_string(format!("/proc/{pid}/maps"))?.lines() {
        let [range, "rw-p", _, _, "0", ..] = line.split_whitespace().collect::<Vec<_>>()[..] else { continue };
        let (start, end) = range.split_once('-').context("malformed memory map")?;
        let (start, end) = (u64::from_str_radix(start, 16)?, u64::from_str_radix(end, 16)?);
        let mut entries = vec![[0; 8]; ((end - start) / page_bytes) as usize];
        page_map.read_exact_at(entries.as_flattened_mut(), start / page_bytes * 8)?;
        let is_resident =
            |address: &u64| u64::from_ne_bytes(entries[((address - start) / page_bytes) as usize]) >> 63 == 1;
        let chunks = (start..end).step_by(CHUNK_BYTES).filter(is_resident);
        addresses.extend(chunks.filter(|&address| read_random_chunk(memory, address).is_some()));
    }
    Ok(addresses)
}

fn read_random_chunk(memory: &File, address: u64) -> Option<[u8; CHUNK_BYTES]> {
    let (mut chunk, mut is_present) = ([0; CHUNK_BYTES], [false; 256]);
    memory.read_exact_at(&mut chunk, address).ok()?;
    chunk.iter().for_each(|&byte| is_present[usize::from(byte)] = true);
    (is_present.iter().filter(|&&is_present| is_present).count() >= MIN_DISTINCT_BYTE_COUNT).then_some(chunk)
}

fn fetch_failure_count(node: &NodeProcess) -> Result<f64> {
    let address = node.config.get_node_config().metrics_listen.context("the node has no metrics listener")?;
    block_in_place(|| tpir_testing::fetch_metric(address, FAILURE_METRIC))
        .context("cannot read the scan server's metrics")
}

//! Corrupts single bytes in the matrix of a scan server that is the harness's child, through `/proc/<pid>/mem`.
//!
//! The server has no test hook, so the matrix is found by its contents: synthetic values are pseudorandom, and most
//! other memory is not. Equal queries before and after each corruption show whether it has reached the answers.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};
use tpir_protocol::lookup::{MAX_ENVELOPE_BYTES, QUERY_PATH, QueryKind, QueryOutcome, QueryReply, QueryRequest};
use tpir_protocol::{decode, encode};
use tpir_table::{MatrixId, VerifiedManifest};
use tpir_transport::HttpClient;

use crate::cluster::{NodeProcess, TestCluster, fetch_served_manifest};
use crate::random::SeededRng;

const CHUNK_BYTES: usize = 1024;
/// A chunk of uniformly random bytes has about 251 distinct values.
const MIN_DISTINCT_BYTE_COUNT: usize = 240;
const REQUIRED_DETECTION_COUNT: usize = 8;
/// The matrix may move when the table grows, so it is located again after this many corruptions.
const CORRUPTIONS_PER_SEARCH: usize = 64;
const INJECTION_TIMEOUT: Duration = Duration::from_secs(90);
const RELOAD_POLL_INTERVAL: Duration = Duration::from_millis(50);
const FAILURE_METRIC: &str = "tpir_scan_check_failures_total";

/// Queries at one version. Those without a zero bit have an answer that every single-bit error changes.
struct Probe<'a> {
    client: &'a HttpClient,
    manifest: VerifiedManifest,
    queries: [(QueryKind, Vec<u8>); 3],
}

/// Corrupts one byte at a time, alternately in one bit and in several, until the server has detected
/// [`REQUIRED_DETECTION_COUNT`] errors. Fails as soon as one error changes an answer.
pub async fn corrupt_matrix(
    cluster: &TestCluster,
    node: &NodeProcess,
    duration: Duration,
    mut rng: SeededRng,
) -> Result<()> {
    let pid = node.get_pid()?.as_raw_pid();
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem"));
    let memory = memory.context("cannot open the scan server's memory")?;
    let (client, deadline) = (cluster.create_lookup_client(node)?, Instant::now() + INJECTION_TIMEOUT);
    let (mut detection_count, mut corruption_count, mut addresses) = (0, 0_usize, Vec::new());
    while detection_count < REQUIRED_DETECTION_COUNT {
        ensure!(Instant::now() < deadline, "{} detected {detection_count} of {corruption_count} errors", node.name());
        let failure_count = fetch_failure_count(node)?;
        let Some((probe, expected_answers)) = Probe::prepare(cluster, &client, &mut rng).await? else {
            sleep(RELOAD_POLL_INTERVAL).await;
            continue;
        };
        if addresses.is_empty() || corruption_count.is_multiple_of(CORRUPTIONS_PER_SEARCH) {
            addresses = block_in_place(|| find_random_chunks(pid, &memory))?;
        }
        let chunk_address = *addresses.choose(&mut rng).context("the scan server holds no random data")?;
        let error = if detection_count % 2 == 0 { 1 << rng.random_range(0..8) } else { rng.random_range(1..=u8::MAX) };
        let Some(corruption) = Corruption::apply(&memory, chunk_address, rng.random_range(..CHUNK_BYTES), error)?
        else {
            continue;
        };
        corruption_count += 1;
        let is_withheld_or_correct = expected_answers.starts_with(&probe.fetch_answers().await?);
        ensure!(is_withheld_or_correct, "the undetected error {error:#04x} changed an answer of {}", node.name());
        if fetch_failure_count(node)? > failure_count {
            detection_count += 1;
            // The server loads a new matrix.
            addresses.clear();
        } else {
            corruption.revert(&memory)?;
        }
    }
    let harmless_count = corruption_count - detection_count;
    cluster.log.write_line(
        "harness",
        format_args!("{} detected {detection_count} errors, and {harmless_count} changed no answer", node.name()),
    );
    sleep(duration).await;
    // An error outside the matrix may have been copied before it was reverted, which must not affect later episodes.
    node.stop(Signal::KILL).await?;
    node.start()
}

impl<'a> Probe<'a> {
    /// Returns a probe and its answers, or `None` if the server does not answer.
    async fn prepare(
        cluster: &TestCluster,
        client: &'a HttpClient,
        rng: &mut SeededRng,
    ) -> Result<Option<(Self, Vec<Vec<u8>>)>> {
        let Some(manifest) = fetch_served_manifest(client).await? else { return Ok(None) };
        let manifest = cluster.client_config.create_verifier().verify(&manifest)?;
        let share_bytes = manifest.matrices.records.geometry.share_bytes();
        let (ones, random) = (vec![u8::MAX; share_bytes], rng.random_iter().take(share_bytes).collect::<Vec<_>>());
        let (mask, full) = (QueryKind::Quorum { is_resend: false }, QueryKind::Full { is_fallback: false });
        let probe = Self { client, manifest, queries: [(mask, ones.clone()), (full, ones), (full, random)] };
        let answers = probe.fetch_answers().await?;
        Ok((answers.len() == probe.queries.len()).then_some((probe, answers)))
    }

    /// Returns the answers up to the first refusal.
    async fn fetch_answers(&self) -> Result<Vec<Vec<u8>>> {
        let (version, manifest_hash, matrix) = (self.manifest.version, self.manifest.hash(), MatrixId::Records);
        let max_reply_bytes = self.manifest.matrices[matrix].geometry.full_answer_bytes() + MAX_ENVELOPE_BYTES;
        let mut answers = Vec::new();
        for &(kind, ref share) in &self.queries {
            let request = QueryRequest { priority: u8::MAX, version, manifest_hash, matrix, kind, share };
            let reply = self.client.post(QUERY_PATH, encode(&request).into(), max_reply_bytes).await?;
            let QueryOutcome::Answer(answer) = decode::<QueryReply>(&reply)?.outcome else { break };
            answers.push(answer.to_vec());
        }
        Ok(answers)
    }
}

/// One altered byte.
struct Corruption {
    chunk_address: u64,
    corrupt_chunk: [u8; CHUNK_BYTES],
    offset: usize,
    original_byte: u8,
}

impl Corruption {
    /// Returns `None` if the chunk has been reused, or if the byte could belong to an allocator's free list.
    fn apply(memory: &File, chunk_address: u64, offset: usize, error: u8) -> Result<Option<Self>> {
        // A pointer's high byte is zero.
        let chunk =
            read_random_chunk(memory, chunk_address).filter(|chunk| offset % 64 >= 16 && chunk[offset | 7] != 0);
        let Some(mut corrupt_chunk) = chunk else { return Ok(None) };
        let original_byte = corrupt_chunk[offset];
        corrupt_chunk[offset] ^= error;
        memory.write_all_at(&corrupt_chunk[offset..=offset], chunk_address + offset as u64)?;
        Ok(Some(Self { chunk_address, corrupt_chunk, offset, original_byte }))
    }

    /// Does nothing if the server has written to the chunk meanwhile.
    fn revert(self, memory: &File) -> Result<()> {
        if read_random_chunk(memory, self.chunk_address) == Some(self.corrupt_chunk) {
            memory.write_all_at(&[self.original_byte], self.chunk_address + self.offset as u64)?;
        }
        Ok(())
    }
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
    block_in_place(|| tpir_fixtures::fetch_metric(address, FAILURE_METRIC))
        .context("cannot read the scan server's metrics")
}

//! Measures one engine on a device, with proofs, edits and known answers. Every answer is compared with the CPU's.
//!
//!     cargo bench -p tpir-scan-engine --bench device -- --device cuda:0

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;
use tpir_device::{CudaKernel, Device, DeviceName, open_cuda_device};
use tpir_kernel::Kernel;
use tpir_mirror::feed_encoding::{compute_delta, encode_chunk};
use tpir_pir::OperatorId;
use tpir_protocol::feed::{CHUNK_GROUP_COUNT, MatrixDelta, Shard};
use tpir_scan_engine::{Engine, EngineSettings, MatrixVersion, MatrixWriter, Product, ScanMatrix};
use tpir_table::synthetic::generate_value;
use tpir_table::{Directory, Geometry, MerkleForest, MetadataDiff, RowChange, hash_row};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARE_COUNT: usize = 16;
const PRODUCTION_EDIT_RATE: f64 = 30_000.0 / 3600.0;
/// The publisher groups the edits beyond this many versions a second.
const MAX_VERSION_RATE: f64 = 20.0;
/// A query names a uniformly random version of the last second.
const MAX_VERSION_AGE_SECONDS: f64 = 1.0;
const WARMUP: Duration = Duration::from_secs(1);
const CLIENT_THREAD_COUNT: usize = 4;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "cuda:0")]
    device: DeviceName,
    /// The defaults are the geometry of the text table of 2M records of 4 KB.
    #[arg(long, default_value_t = 17_152)]
    group_count: u32,
    #[arg(long, default_value_t = 389)]
    block_count: u32,
    /// Measured seconds of each stage.
    #[arg(long, default_value_t = 3)]
    duration: u64,
    /// Queries per second of the open-loop stages.
    #[arg(long, default_value_t = 15_000.0)]
    rate: f64,
    /// Queries that the closed-loop stages keep in progress.
    #[arg(long, default_value_t = 8192)]
    query_count: usize,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Stage {
    product: Product,
    edit_rate_factor: f64,
    /// `None` is a closed loop.
    query_rate: Option<f64>,
    /// Its versions in [`Workload::versions`], of which the first is already applied.
    version_indices: Range<usize>,
}

impl Stage {
    fn get_version_rate(&self) -> f64 {
        (PRODUCTION_EDIT_RATE * self.edit_rate_factor).min(MAX_VERSION_RATE)
    }
}

struct Workload {
    chunks: Vec<Bytes>,
    shares: Vec<Bytes>,
    stages: Vec<Stage>,
    versions: Vec<MatrixVersion>,
    /// The delta that leads to each version after the first.
    deltas: Vec<MatrixDelta>,
    /// By stage, version of the stage and share.
    expected_answers: Vec<Vec<Vec<Vec<u8>>>>,
}

fn get_operator() -> OperatorId {
    OperatorId::new(6).expect("6 is an operator")
}

/// Each edit replaces a whole row, which is the largest delta that an edit of one record can cause.
fn generate_workload(arguments: &Arguments) -> Result<Workload> {
    let geometry = Geometry { group_count: arguments.group_count, row_block_count: arguments.block_count };
    let generate_row = |seed: u64| generate_value(seed, geometry.row_bytes());
    let mut row_seeds = Vec::from_iter(0..geometry.row_count() as u64);
    let chunks = (0..geometry.group_count as usize / CHUNK_GROUP_COUNT).into_par_iter().map(|index| {
        let read_row = |row_index: u32| Ok::<_, Infallible>(generate_row(row_index.into()));
        let Ok(chunk) = encode_chunk(get_operator(), Shard::WHOLE, geometry, index, read_row);
        Bytes::from(chunk)
    });
    let leaves: Vec<_> = row_seeds.par_iter().map(|&seed| hash_row(&generate_row(seed))).collect();
    let (mut forest, mut rng) = (MerkleForest::from_leaves(&leaves), StdRng::seed_from_u64(0));
    let mut versions = vec![MatrixVersion { version: 1, geometry, roots: forest.get_roots() }];
    let (mut stages, mut deltas, directory) = (Vec::new(), Vec::new(), Directory::new([0; 32], vec![0])?);
    let (binary, rate) = (Product::Binary, Some(arguments.rate));
    for (product, edit_rate_factor, query_rate) in [
        (binary, 1.0, None),
        (Product::Full, 1.0, None),
        (binary, 1.0, rate),
        (binary, 100.0, None),
        (binary, 100.0, rate),
    ] {
        let mut stage = Stage { product, edit_rate_factor, query_rate, version_indices: versions.len() - 1..0 };
        let edit_count = (PRODUCTION_EDIT_RATE * edit_rate_factor / stage.get_version_rate()).round() as usize;
        for _ in 0..(stage.get_version_rate() * (arguments.duration + WARMUP.as_secs()) as f64) as usize {
            let mut row_indices = rand::seq::index::sample(&mut rng, row_seeds.len(), edit_count).into_vec();
            row_indices.sort();
            let changes = Vec::from_iter(row_indices.into_iter().map(|index| {
                let old_row = generate_row(std::mem::replace(&mut row_seeds[index], rng.random()));
                let new_row = generate_row(row_seeds[index]);
                RowChange { row_index: index as u32, old_row, new_leaf: hash_row(&new_row), new_row }
            }));
            let (roots, nodes) = forest.prepare_update(changes.iter().map(|row| (row.row_index, row.new_leaf)));
            forest.apply_changes(&nodes);
            versions.push(MatrixVersion { version: versions.len() as u64 + 1, geometry, roots });
            deltas.push(compute_delta(
                MetadataDiff { directory_diff: directory.diff(&directory), public_page: None },
                changes,
            ));
        }
        stage.version_indices.end = versions.len();
        stages.push(stage);
    }
    let shares = Vec::from_iter((0..SHARE_COUNT).map(|_| generate_value(rng.random(), geometry.share_bytes()).into()));
    let mut workload =
        Workload { chunks: chunks.collect(), shares, stages, versions, deltas, expected_answers: Vec::new() };
    workload.expected_answers = compute_expected_answers(&workload)?;
    Ok(workload)
}

fn load_matrix(workload: &Workload, device: Option<Arc<dyn Device>>) -> Result<(Engine, MatrixWriter)> {
    let (thread_count, has_device) = (std::thread::available_parallelism()?.get() as u32, device.is_some());
    let settings = EngineSettings {
        kernel: Kernel::detect(),
        shard: Shard::WHOLE,
        thread_count,
        core_count: thread_count.into(),
        max_cpu_fraction: 1.0,
        target_pass_duration: Duration::from_millis(1),
    };
    let engine = Engine::start_with_device(settings, device)?;
    let mut loader = engine.create_matrix(get_operator(), workload.versions[0]);
    workload.chunks.iter().try_for_each(|chunk| block_on(loader.load_chunk(chunk.clone())))?;
    let writer = block_on(loader.finish())?;
    ensure!(writer.matrix().get_device_name().is_some() == has_device, "the matrix does not fit on the device");
    Ok((engine, writer))
}

fn compute_expected_answers(workload: &Workload) -> Result<Vec<Vec<Vec<Vec<u8>>>>> {
    let (_engine, mut writer) = load_matrix(workload, None)?;
    let mut answers = Vec::new();
    for Stage { product, version_indices, .. } in &workload.stages {
        for index in version_indices.clone().skip(1) {
            block_on(writer.apply_version(workload.versions[index], workload.deltas[index - 1].clone()))?;
        }
        let replies = Vec::from_iter(workload.versions[version_indices.clone()].iter().map(|&version| {
            let submit_query = |share: &Bytes| writer.matrix().submit_query(version, *product, share.clone());
            futures::future::try_join_all(workload.shares.iter().map(submit_query))
        }));
        answers.push(block_on(futures::future::try_join_all(replies))?);
    }
    Ok(answers)
}

/// A stage in progress.
struct Run<'a> {
    workload: &'a Workload,
    stage_index: usize,
    matrix: Arc<ScanMatrix>,
    /// The number of the stage's versions that the matrix has.
    version_count: AtomicUsize,
    measured_interval: Range<Instant>,
}

struct PendingQuery<'a> {
    scheduled_at: Instant,
    reply: oneshot::Receiver<Vec<u8>>,
    expected_answer: &'a [u8],
}

impl Run<'_> {
    fn submit_query(&self, scheduled_at: Instant) -> PendingQuery<'_> {
        let Workload { stages, versions, shares, expected_answers, .. } = self.workload;
        let (stage, version_count) = (&stages[self.stage_index], self.version_count.load(Relaxed));
        let max_age = (stage.get_version_rate() * MAX_VERSION_AGE_SECONDS) as usize;
        let index = rand::random_range(version_count.saturating_sub(max_age + 1)..version_count);
        let (version, share_index) =
            (versions[stage.version_indices.start + index], rand::random_range(0..SHARE_COUNT));
        let reply = self.matrix.submit_query(version, stage.product, shares[share_index].clone());
        PendingQuery { scheduled_at, reply, expected_answer: &expected_answers[self.stage_index][index][share_index] }
    }

    /// Checks the answers, and returns the latencies of those that arrive in the measured interval.
    fn check_answers<'a>(&self, queries: impl Iterator<Item = PendingQuery<'a>>) -> Vec<Duration> {
        let latencies = queries.filter_map(|PendingQuery { scheduled_at, reply, expected_answer }| {
            let (answer, now) = (reply.blocking_recv().expect("the answer is withheld"), Instant::now());
            assert!(answer == expected_answer, "the answer differs from the CPU's");
            self.measured_interval.contains(&now).then(|| now - scheduled_at)
        });
        latencies.collect()
    }

    fn run_closed_loop(&self, query_count: usize) -> Vec<Duration> {
        let mut queries = VecDeque::new();
        self.check_answers(std::iter::from_fn(|| {
            while queries.len() < query_count && Instant::now() < self.measured_interval.end {
                queries.push_back(self.submit_query(Instant::now()));
            }
            queries.pop_front()
        }))
    }

    /// Arrivals are a Poisson process, and a latency counts from the scheduled start.
    fn run_open_loop(&self, rate: f64) -> Vec<Duration> {
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let mut scheduled_at = Instant::now();
                while scheduled_at < self.measured_interval.end {
                    std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
                    sender.send(self.submit_query(scheduled_at)).expect("the receiver outlives the sender");
                    scheduled_at += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
                }
            });
            self.check_answers(receiver.into_iter())
        })
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive")
}

fn measure_stage(
    workload: &Workload,
    stage_index: usize,
    writer: &mut MatrixWriter,
    arguments: &Arguments,
) -> Result<()> {
    let (duration, query_count) =
        (Duration::from_secs(arguments.duration), arguments.query_count.div_ceil(CLIENT_THREAD_COUNT));
    let (stage, started_at, initial_cpu_time) = (&workload.stages[stage_index], Instant::now(), read_cpu_time());
    let measured_interval = started_at + WARMUP..started_at + WARMUP + duration;
    let run =
        Run { workload, stage_index, matrix: writer.matrix().clone(), version_count: 1.into(), measured_interval };
    let mut latencies = std::thread::scope(|scope| {
        let threads = match stage.query_rate {
            Some(rate) => vec![scope.spawn({
                let run = &run;
                move || run.run_open_loop(rate)
            })],
            None => Vec::from_iter((0..CLIENT_THREAD_COUNT).map(|_| scope.spawn(|| run.run_closed_loop(query_count)))),
        };
        for (offset, index) in stage.version_indices.clone().enumerate().skip(1) {
            let due_at = started_at + Duration::from_secs_f64(offset as f64 / stage.get_version_rate());
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            block_on(writer.apply_version(workload.versions[index], workload.deltas[index - 1].clone()))?;
            run.version_count.store(offset + 1, Relaxed);
        }
        anyhow::Ok(Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().expect("a client failed"))))
    })?;
    latencies.sort();
    let get_percentile = |fraction: f64| latencies.get((latencies.len() as f64 * fraction) as usize).copied();
    let [p50, p99] = [0.5, 0.99].map(|fraction| get_percentile(fraction).unwrap_or_default());
    println!(
        "{:?}, {}x edits, {}: {:.0} queries/s, p50 {p50:.2?}, p99 {p99:.2?}, {:.2} cores with the clients",
        stage.product,
        stage.edit_rate_factor,
        if stage.query_rate.is_some() { "open loop" } else { "closed loop" },
        latencies.len() as f64 / duration.as_secs_f64(),
        (read_cpu_time() - initial_cpu_time).div_duration_f64(started_at.elapsed()),
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut devices = vec![arguments.device.open()?];
    if let DeviceName::Cuda(ordinal) = arguments.device {
        devices.push(Some(open_cuda_device(ordinal, Some(CudaKernel::Mma))?));
    }
    let workload = generate_workload(&arguments)?;
    for device in devices {
        let started_at = Instant::now();
        let (_engine, mut writer) = load_matrix(&workload, device.clone())?;
        println!(
            "{}: loaded in {:.1?}",
            device.as_ref().map_or("CPU", |device| device.description()),
            started_at.elapsed()
        );
        for stage_index in 0..workload.stages.len() {
            measure_stage(&workload, stage_index, &mut writer, &arguments)?;
        }
    }
    Ok(())
}

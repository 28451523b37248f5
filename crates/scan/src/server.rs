//! Assembles a scan server from its configuration.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::calibration::{ScanShape, measure_scan_rate};
use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tpir_engine::{Engine, EngineSettings};
use tpir_kernel::Kernel;
use tpir_node::Node;
use tpir_protocol::deployment::split_address;
use tpir_protocol::peer::{Backlog, Heartbeat};
use tpir_table::ManifestVerifier;

use crate::admission::AdmissionPolicy;
use crate::config::{Config, ScanSettings};
use crate::dispatch::Dispatcher;
use crate::fallback_monitor::FallbackMonitor;
use crate::feed::Feed;
use crate::io_runtime::create_io_runtime;
use crate::layout::LayoutLoader;
use crate::local::LocalShard;
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::rate::RateMeter;
use crate::resend_budget::ResendBudget;
use crate::routes::{create_router, get_status};

const CALIBRATION_SHAPE: ScanShape = ScanShape { band_count: 1, block_count: 16, batch_size: 256 };
const CALIBRATION_DURATION: Duration = Duration::from_millis(40);
const CORE_SHARE_RANGE: std::ops::RangeInclusive<f64> = 0.01..=4096.0;

/// Runs a scan server until it is told to shut down.
pub fn run(config: Config) -> Result<()> {
    let scan = &config.scan;
    let single_addresses = [&scan.mirror_address, &scan.public_address, &scan.peer_address].into_iter().flatten();
    for address in single_addresses.chain(scan.seed_addresses.iter().flatten()) {
        split_address(address)?;
    }
    let settings = create_engine_settings(scan)?;
    let max_memory_bytes = (scan.max_query_memory_mib.get() as usize) << 20;
    let policy = AdmissionPolicy { max_backlog: settings.max_backlog, max_memory_bytes };
    let local = Arc::new(LocalShard {
        table: watch::Sender::new(None),
        policy,
        query_rate: Mutex::new(RateMeter::new(Instant::now())),
    });
    create_io_runtime(settings.thread_count, local.clone())?.block_on(serve(config, settings, local))
}

async fn serve(config: Config, settings: EngineSettings, local: Arc<LocalShard>) -> Result<()> {
    let scan = config.scan;
    let node = Node::start("scan", &config.node).await?;
    let (operator, deployment) = (node.get_operator_id()?, node.deployment());
    let descriptor = deployment.get_operator(operator);
    let gigabytes_per_thread_second = (settings.scan_bytes_per_second / 1e9) as u64;
    tracing::info!(
        kernel = settings.kernel.name(),
        thread_count = settings.thread_count,
        gigabytes_per_thread_second,
        "kernel calibrated"
    );

    let metrics = Metrics::register(&node);
    let loader = LayoutLoader {
        mirror: node
            .create_operator_client(operator, scan.mirror_address.as_ref().unwrap_or(&descriptor.mirror_address)),
        operator,
        shard: scan.shard,
        verifier: ManifestVerifier { table_id: deployment.table_id, publisher_key: deployment.publisher_key },
        engine: Engine::start(settings).context("cannot start the scan threads")?,
    };
    let instance_id = rand::random();
    let feed = Feed { loader: Arc::new(loader), instance_id, local: local.clone(), metrics: metrics.clone() };
    tokio::spawn(node.shutdown_token().run_until_cancelled_owned(feed.run()));

    let identity = Heartbeat {
        instance_id,
        peer_address: scan.peer_address.or_else(|| scan.public_address.clone()),
        public_address: scan.public_address,
        shard: scan.shard,
        weight: 0,
        newest_version: None,
        is_draining: false,
        backlog: Backlog::default(),
        known_addresses: Vec::new(),
    };
    let (drain_token, peers) = (node.drain_token(), RwLock::default());
    let membership =
        Arc::new(Membership { node: node.clone(), operator, local: local.clone(), drain_token, identity, peers });
    for address in scan.seed_addresses.as_ref().unwrap_or(&descriptor.endpoints) {
        membership.add_peer(address, true);
    }

    let paced_pass_duration = settings.get_paced_pass_duration();
    let dispatcher = Arc::new(Dispatcher {
        shard: scan.shard,
        paced_pass_duration,
        local,
        membership,
        metrics,
        resend_budget: Mutex::new(ResendBudget::new(Instant::now())),
        fallback_monitor: Mutex::new(FallbackMonitor::new(Instant::now())),
        request_count: Arc::default(),
    });
    let router = create_router(dispatcher.clone());
    node.set_readiness_check(move || {
        update_gauges(&dispatcher);
        get_status(&dispatcher, None).range.is_some()
    });
    node.serve(router).await
}

fn create_engine_settings(scan: &ScanSettings) -> Result<EngineSettings> {
    let shard = scan.shard;
    ensure!(shard.is_valid(), "shard.index {} must be less than shard.count {}", shard.index, shard.count);
    if let Some(core_share) = scan.core_share {
        ensure!(CORE_SHARE_RANGE.contains(&core_share), "core_share {core_share} must be in {CORE_SHARE_RANGE:?}");
    }
    let kernel = scan.kernel.as_deref().map_or_else(|| Ok(Kernel::detect()), str::parse)?;
    Ok(EngineSettings {
        kernel,
        shard,
        thread_count: scan.thread_count.map_or_else(std::thread::available_parallelism, Ok)?.get().try_into()?,
        core_share: scan.core_share,
        scan_bytes_per_second: measure_scan_rate(kernel, CALIBRATION_SHAPE, CALIBRATION_DURATION),
        max_backlog: Duration::from_millis(scan.max_backlog_ms.get().into()),
    })
}

fn update_gauges(Dispatcher { local, metrics, .. }: &Dispatcher) {
    local.read_table(|table| {
        metrics.version.set(table.window.newest().manifest.version as i64);
        metrics
            .queries_in_progress
            .set(table.iterate_matrices().map(|matrix| i64::from(matrix.get_backlog().query_count)).sum());
        metrics.matrix_bytes.set(table.iterate_matrices().map(|matrix| matrix.get_matrix_bytes() as i64).sum());
        metrics.delta_bytes.set(table.iterate_matrices().map(|matrix| matrix.get_delta_bytes() as i64).sum());
    });
}

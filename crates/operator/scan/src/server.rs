//! Assembles a scan server from its configuration.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tpir_kernel::Kernel;
use tpir_protocol::peer::{Heartbeat, ReplicaLoad};
use tpir_scan_engine::{Engine, EngineSettings};
use tpir_server_runtime::{LinkHandler, LoadController, Node};

use crate::admission::Admission;
use crate::balance::Balancer;
use crate::bulk_throttle::BulkThrottle;
use crate::config::{Config, ScanSettings};
use crate::device::DeviceSelection;
use crate::dispatch::Dispatcher;
use crate::fallback_monitor::FallbackMonitor;
use crate::feed::Feed;
use crate::layout::LayoutLoader;
use crate::local::{LoadedTable, LocalShard};
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::mirror_link::MirrorLink;
use crate::relayed::{RelayService, SealingKeys};
use crate::root_offers::offer_roots;
use crate::routes::{create_router, get_status};
use crate::state_files::StateFiles;

/// Under load, a wake-up for every message costs more than the message, and it evicts a scan thread's cache. On a
/// shared host, an I/O thread that runs out of work therefore waits this long before it polls again. Only direct queries count as
/// load, since a relay's arrive in batches already.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(8);
/// A pass on a device takes about this long, and no scan thread needs the cache.
const DEVICE_BUSY_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MIN_BUSY_QUERY_COUNT: usize = 32;
/// The rest of `core_share` is for connections, and for the host's other processes.
const SHARED_HOST_CPU_FRACTION: f64 = 0.6;
/// The target pass is `max_backlog_ms` divided by this. Idle cores are spent on short passes, but still shorter ones
/// take the cores that connections need.
const PASS_DIVISOR: u32 = 10;

/// Runs a scan server until it is told to shut down.
pub fn run(config: Config) -> Result<()> {
    let scan = &config.scan;
    scan.check_settings()?;
    let max_delay = Duration::from_millis(scan.max_backlog_ms.get().into());
    let settings = create_engine_settings(scan, max_delay)?;
    let direct_query_count = Arc::<AtomicUsize>::default();
    let selection = DeviceSelection::open(scan.device.unwrap_or_default())?;
    let (io_core_count, poll_interval) = match (&selection.device, scan.core_share) {
        (Some(_), _) => (settings.core_count, Some(DEVICE_BUSY_POLL_INTERVAL)),
        (None, Some(_)) => (settings.core_count, Some(BUSY_POLL_INTERVAL)),
        // The scan prefers the other half. A delay would be paid in each of a new reader's four round trips.
        (None, None) => (settings.core_count.min(std::thread::available_parallelism()?.get().div_ceil(2) as f64), None),
    };
    let runtime = create_runtime(io_core_count, poll_interval, direct_query_count.clone())?;
    let result = runtime.block_on(serve(config, settings, selection, max_delay, direct_query_count));
    // Dropping the runtime would wait for blocking tasks, such as the resolution of a name.
    runtime.shutdown_background();
    result
}

/// With new readers, handshakes can need as much CPU time as the scan.
fn create_runtime(
    core_count: f64,
    poll_interval: Option<Duration>,
    direct_query_count: Arc<AtomicUsize>,
) -> Result<Runtime> {
    let thread_count = (core_count as usize).max(1);
    let mut builder = if thread_count == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    builder.on_thread_park(move || {
        if let Some(poll_interval) = poll_interval
            && direct_query_count.load(Relaxed) >= MIN_BUSY_QUERY_COUNT
        {
            std::thread::sleep(poll_interval);
        }
    });
    builder.worker_threads(thread_count).enable_all().build().context("cannot start the async runtime")
}

async fn serve(
    config: Config,
    settings: EngineSettings,
    selection: DeviceSelection,
    max_delay: Duration,
    direct_query_count: Arc<AtomicUsize>,
) -> Result<()> {
    let scan = config.scan;
    let node = Node::start("scan", &config.node).await?;
    *node.load_controller().lock() = LoadController::new(max_delay, Instant::now());
    let max_memory_bytes = (scan.max_query_memory_mib.get() as usize) << 20;
    let admission = Admission::new(node.load_controller().clone(), max_memory_bytes, Instant::now());
    let balance = Balancer::new(settings.target_pass_duration, Instant::now());
    let bulk_throttle = Mutex::new(BulkThrottle::new(settings.target_pass_duration, Instant::now()));
    let local = Arc::new(LocalShard { table: watch::Sender::new(None), admission, balance, bulk_throttle });
    let (operator, state_files) = (node.get_operator_id()?, StateFiles::locate(&config.node.deployment_file));
    node.get_root_state().attach_cache_file(state_files.root_file.clone())?;
    tracing::info!(kernel = settings.kernel.name(), thread_count = settings.thread_count, "kernel selected");
    selection.log_selection();

    let metrics = Metrics::register(&node);
    let mirror = Arc::new(MirrorLink::new(node.clone(), operator, scan.mirror_address));
    let loader = LayoutLoader {
        mirror: mirror.clone(),
        local: local.clone(),
        operator,
        shard: scan.shard,
        verifier: node.verifier().clone(),
        engine: Engine::start_with_device(settings, selection.device).context("cannot start the scan threads")?,
    };
    let sealing_keys = Arc::<SealingKeys>::default();
    if node.deployment().relay_ca_certificate_pem.is_some() {
        tokio::spawn(
            node.shutdown_token().run_until_cancelled_owned(sealing_keys.clone().follow_mirror(mirror.clone())),
        );
        let root_offers = offer_roots(node.clone(), mirror.clone(), sealing_keys.clone());
        tokio::spawn(node.shutdown_token().run_until_cancelled_owned(root_offers));
    }
    node.follow_root_of_mirror(move || mirror.get_client())?;
    let instance_id = rand::random();
    let feed = Feed { loader: Arc::new(loader), instance_id, local: local.clone(), metrics: metrics.clone() };
    let feed_task = tokio::spawn(node.shutdown_token().run_until_cancelled_owned(feed.run()));

    let identity = Heartbeat {
        instance_id,
        peer_address: scan.peer_address.or_else(|| scan.public_address.clone()),
        public_address: scan.public_address,
        shard: scan.shard,
        newest_version: None,
        is_draining: false,
        load: ReplicaLoad::default(),
        known_addresses: Vec::new(),
    };
    let (drain_token, peers) = (node.drain_token(), RwLock::default());
    let membership = Arc::new(Membership {
        node: node.clone(),
        operator,
        local: local.clone(),
        drain_token,
        identity,
        peers,
        peer_names: Default::default(),
    });
    // A key may have been revoked while this server was down.
    node.get_root_state().refresh().await;
    tokio::spawn(node.shutdown_token().run_until_cancelled_owned(membership.clone().follow_seeds(scan.seed_addresses)));

    let mut fallback_monitor = FallbackMonitor::new(Instant::now());
    match state_files.load_suspension(SystemTime::now()) {
        Ok(suspension) => suspension.iter().for_each(|stored| fallback_monitor.set_suspension(stored, Instant::now())),
        Err(error) => tracing::warn!(error = format!("{error:#}"), "ignoring the stored suspension"),
    }
    let dispatcher = Arc::new(Dispatcher {
        shard: scan.shard,
        local,
        membership,
        metrics,
        fallback_monitor: Mutex::new(fallback_monitor),
        state_files,
        direct_query_count,
    });
    let router = create_router(dispatcher.clone());
    let relay_service = RelayService::new(dispatcher.clone(), sealing_keys, max_delay);
    let link_handler: LinkHandler = Box::new(move |stream| Box::pin(relay_service.clone().serve_link(stream)));
    node.set_readiness_check(move || {
        update_gauges(&dispatcher);
        get_status(&dispatcher, None, None).range.is_some()
    });
    tokio::select! {
        result = node.serve_with_links(router, Some(link_handler)) => result,
        Ok(Some(error)) = feed_task => Err(error),
    }
}

fn create_engine_settings(scan: &ScanSettings, max_delay: Duration) -> Result<EngineSettings> {
    let shard = scan.shard;
    let kernel = scan.kernel.as_deref().map_or_else(|| Ok(Kernel::detect()), str::parse)?;
    let thread_count: u32 = scan.thread_count.map_or_else(std::thread::available_parallelism, Ok)?.get().try_into()?;
    let core_count = scan.core_share.unwrap_or(f64::INFINITY).min(thread_count.into());
    let max_cpu_fraction = scan.core_share.map_or(1.0, |_| SHARED_HOST_CPU_FRACTION);
    let target_pass_duration = max_delay / PASS_DIVISOR;
    Ok(EngineSettings { kernel, shard, thread_count, core_count, max_cpu_fraction, target_pass_duration })
}

fn update_gauges(Dispatcher { local, metrics, .. }: &Dispatcher) {
    metrics.bulk_share_percent.set(local.get_bulk_share().get_percent().into());
    metrics.set_device(local.read_table(LoadedTable::get_device_name));
    let loaded = local.read_table(|table| {
        metrics.version.set(table.window.newest().manifest.version as i64);
        metrics.matrix_bytes.set(table.iterate_matrices().map(|matrix| matrix.get_matrix_bytes() as i64).sum());
        metrics.delta_bytes.set(table.iterate_matrices().map(|matrix| matrix.get_delta_bytes() as i64).sum());
    });
    metrics.query_cost.set(local.measure_scan().0.as_secs_f64());
    if loaded.is_none() {
        metrics.matrix_bytes.set(0);
        metrics.delta_bytes.set(0);
    }
}

//! The metrics registry and the `/metrics`, `/healthz` and `/readyz` endpoints.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use tokio_util::sync::CancellationToken;
use tpir_transport::Egress;

use crate::{LoadController, PeerIdentity, get_build_commit};

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type ReadinessCheck = Box<dyn Fn() -> bool + Send + Sync>;

pub(crate) struct Monitoring {
    pub registry: RwLock<Registry>,
    pub readiness_check: RwLock<Option<ReadinessCheck>>,
    pub connection_metrics: ConnectionMetrics,
    pub load_controller: Arc<Mutex<LoadController>>,
    pub egress: Arc<Egress>,
    pub certificate_revoked: Gauge,
    admitted_fraction: Gauge<f64, AtomicU64>,
    queue_delay: Gauge<f64, AtomicU64>,
    cpu_time: Counter<f64, AtomicU64>,
    ready: Gauge,
    drain_token: CancellationToken,
}

#[derive(Clone, Default)]
pub(crate) struct ConnectionMetrics {
    pub open: Gauge,
    pub accepted: Counter,
    pub rejected: Counter,
    pub evicted: Counter,
    pub slow_evictions: Counter,
    pub write_timeouts: Counter,
    pub handshake_failures: Counter,
}

impl Monitoring {
    pub fn new(role: &'static str, own_identity: PeerIdentity, drain_token: CancellationToken) -> Self {
        let mut labels = vec![("role".into(), role.into())];
        if let PeerIdentity::Operator(id) = own_identity {
            labels.push(("operator".into(), id.get().to_string().into()));
        }
        let mut registry = Registry::with_prefix_and_labels("tpir", labels.into_iter());
        let ready = Gauge::default();
        let connection_metrics = ConnectionMetrics::default();
        let ConnectionMetrics { open, accepted, rejected, evicted, slow_evictions, write_timeouts, handshake_failures } =
            connection_metrics.clone();
        let build_labels = [("version", env!("CARGO_PKG_VERSION")), ("commit", get_build_commit())];
        registry.register("build", "The running release and its commit", Info::new(build_labels));
        registry.register("ready", "1 if /readyz succeeds, otherwise 0", ready.clone());
        registry.register("connections_open", "Open incoming connections", open);
        registry.register("connections_accepted", "Incoming TCP connections", accepted);
        registry.register(
            "connections_rejected",
            "Connections closed because of overload or a connection limit",
            rejected,
        );
        registry.register("connections_evicted", "Idle connections closed to admit new ones", evicted);
        registry.register("slow_clients_evicted", "Slow connections closed to free buffers or slots", slow_evictions);
        registry.register(
            "write_timeouts",
            "Connections closed because the client did not read a reply",
            write_timeouts,
        );
        registry.register("tls_handshake_failures", "TLS handshakes that failed or timed out", handshake_failures);
        let certificate_revoked = Gauge::default();
        registry.register(
            "certificate_revoked",
            "1 if the root document revokes this node's key",
            certificate_revoked.clone(),
        );
        let admitted_fraction = Gauge::default();
        registry.register("admitted_ratio", "Share of new lookups and connections admitted", admitted_fraction.clone());
        let (queue_delay, cpu_time, core_count) = (Gauge::default(), Counter::default(), <Gauge>::default());
        registry.register("queue_delay_seconds", "The recent sum of the delays in all queues", queue_delay.clone());
        registry.register("cpu_seconds", "CPU time of the process", cpu_time.clone());
        core_count.set(std::thread::available_parallelism().map_or(1, usize::from) as i64);
        registry.register("cpu_cores", "Cores that the process may use", core_count);
        let load_controller =
            Arc::new(Mutex::new(LoadController::new(LoadController::DEFAULT_MAX_DELAY, Instant::now())));
        Self {
            registry: registry.into(),
            readiness_check: None.into(),
            connection_metrics,
            load_controller,
            egress: Arc::default(),
            certificate_revoked,
            admitted_fraction,
            queue_delay,
            cpu_time,
            ready,
            drain_token,
        }
    }

    pub fn create_router(self: Arc<Self>) -> Router {
        Router::new()
            .route("/healthz", get(async || "ok\n"))
            .route("/readyz", get(get_readiness))
            .route("/metrics", get(get_metrics))
            .with_state(self)
    }

    fn is_ready(&self) -> bool {
        !self.drain_token.is_cancelled() && self.readiness_check.read().as_ref().is_some_and(|check| check())
    }
}

async fn get_readiness(State(monitoring): State<Arc<Monitoring>>) -> impl IntoResponse {
    if monitoring.is_ready() { (StatusCode::OK, "ready\n") } else { (StatusCode::SERVICE_UNAVAILABLE, "not ready\n") }
}

async fn get_metrics(State(monitoring): State<Arc<Monitoring>>) -> Result<impl IntoResponse, StatusCode> {
    monitoring.ready.set(monitoring.is_ready().into());
    let refused_fraction = monitoring.load_controller.lock().get_refused_fraction();
    let admitted_fraction = monitoring.load_controller.lock().get_admitted_fraction(Instant::now());
    monitoring.admitted_fraction.set(admitted_fraction * (1.0 - refused_fraction));
    monitoring.queue_delay.set(monitoring.load_controller.lock().get_delay(Instant::now()).as_secs_f64());
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    // The counter stores the bits of its value, and those of non-negative floats have the same order.
    monitoring.cpu_time.inner().fetch_max(cpu_time.as_secs_f64().to_bits(), Ordering::Relaxed);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &monitoring.registry.read())
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text))
}

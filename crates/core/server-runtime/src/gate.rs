//! Admission of new connections, and what the load controller learns from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tpir_transport::{ClientId, Egress, SocketDriver, TcpInfo};

use crate::link_limiter::{LinkLimiter, SAMPLE_INTERVAL};
use crate::load_controller::{GateFraction, LoadController};

/// The handshakes that a thread may start between two polls for I/O.
const MAX_STARTING_COUNT: usize = 8;
/// A public certificate chain, a hybrid key exchange and a head.
const HANDSHAKE_BYTES: usize = 6000;
/// Admitting a connection also admits one visit on it, since shedding that would waste the handshake.
const VISIT_DURATION: Duration = Duration::from_secs(10);
const MAX_VISIT_REQUEST_COUNT: u32 = 12;

pub(crate) struct Gate {
    controller: Arc<Mutex<LoadController>>,
    start_permits: Semaphore,
    /// Paces the replies to anonymous clients.
    pub egress: Arc<Egress>,
}

/// An admitted connection.
pub(crate) struct GatePass {
    pub client: ClientId,
    controller: Arc<Mutex<LoadController>>,
    fraction: f64,
    accepted_at: Instant,
    request_count: AtomicU32,
    has_query: AtomicBool,
}

impl Gate {
    pub fn new(controller: Arc<Mutex<LoadController>>, egress: Arc<Egress>) -> Self {
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        Self { controller, start_permits: Semaphore::new(MAX_STARTING_COUNT * thread_count), egress }
    }

    /// Runs until dropped.
    pub async fn monitor_link(&self) {
        let (mut limiter, mut sampled_at) = (LinkLimiter::default(), Instant::now());
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let now = Instant::now();
            let sample = self.egress.collect_sample(now);
            let limit = limiter.update_limit(sample, now - std::mem::replace(&mut sampled_at, now));
            self.egress.set_rate_limit(limit, now);
            self.controller.lock().record_egress_delay(self.egress.get_delay(now), now);
        }
    }

    pub fn admit_connection(&self, client: ClientId, tcp_info: TcpInfo, now: Instant) -> Option<GatePass> {
        // Operators at different distances, or with different accept queues, agree on when the client began to connect.
        let started_at = SystemTime::now() - tcp_info.idle_time - tcp_info.round_trip * 3 / 2;
        let fraction = self.controller.lock().admit_connection(started_at, now)?;
        Some(GatePass {
            client,
            controller: self.controller.clone(),
            fraction,
            accepted_at: now,
            request_count: AtomicU32::new(0),
            has_query: AtomicBool::new(false),
        })
    }

    /// Excess handshakes queue here, so that they delay neither established connections nor the accept loop. Returns
    /// `false` if this one has waited for too long.
    pub async fn wait_for_turn(&self, pass: &GatePass) -> bool {
        // The link's queue delays the replies instead, so that a new reader waits in it no more often than necessary.
        self.egress.reserve_bytes(HANDSHAKE_BYTES, pass.accepted_at);
        let _permit = self.start_permits.acquire().await;
        let now = Instant::now();
        let is_admitted = self.controller.lock().admit_handshake(now - pass.accepted_at, now);
        if is_admitted {
            tokio::task::yield_now().await;
        }
        is_admitted
    }
}

impl GatePass {
    pub fn record_request(&self, is_query: bool, socket: &SocketDriver) -> GateFraction {
        let now = Instant::now();
        let is_first_visit = now < self.accepted_at + VISIT_DURATION
            && self.request_count.fetch_add(1, Relaxed) < MAX_VISIT_REQUEST_COUNT;
        if let Some(info) = socket.read_tcp_info() {
            let own_min = (!is_first_visit).then_some(info.min_round_trip);
            self.controller.lock().record_round_trip(self.client, info.round_trip, own_min, now);
        }
        if is_first_visit && is_query && self.has_query.swap(true, Relaxed) {
            self.controller.lock().record_further_query(self.fraction, now);
        }
        GateFraction(is_first_visit.then_some(self.fraction))
    }
}

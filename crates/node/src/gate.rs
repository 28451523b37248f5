//! Admission of new connections, and what the load controller learns from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tpir_net::SocketDriver;

use crate::load_controller::{GateFraction, LoadController};

/// The handshakes that may start between two polls for I/O.
const MAX_STARTING_COUNT: usize = 32;
/// Admitting a connection also admits one visit on it, since shedding that would waste the handshake.
const VISIT_DURATION: Duration = Duration::from_secs(10);
const MAX_VISIT_REQUEST_COUNT: u32 = 12;

pub(crate) struct Gate {
    controller: Arc<Mutex<LoadController>>,
    start_permits: Semaphore,
}

/// An admitted connection.
pub(crate) struct GatePass {
    controller: Arc<Mutex<LoadController>>,
    fraction: f64,
    accepted_at: Instant,
    request_count: AtomicU32,
}

impl Gate {
    pub fn new(controller: Arc<Mutex<LoadController>>) -> Self {
        Self { controller, start_permits: Semaphore::new(MAX_STARTING_COUNT) }
    }

    pub fn admit_connection(&self, now: Instant) -> Option<GatePass> {
        let fraction = self.controller.lock().admit_connection(SystemTime::now(), now)?;
        Some(GatePass {
            controller: self.controller.clone(),
            fraction,
            accepted_at: now,
            request_count: AtomicU32::new(0),
        })
    }

    /// Excess handshakes queue here, so that they delay neither established connections nor the accept loop. Returns
    /// `false` if this one has waited for too long.
    pub async fn wait_for_turn(&self, pass: &GatePass) -> bool {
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
    pub fn record_request(&self, socket: &SocketDriver) -> GateFraction {
        let now = Instant::now();
        let is_first_visit = now < self.accepted_at + VISIT_DURATION
            && self.request_count.fetch_add(1, Relaxed) < MAX_VISIT_REQUEST_COUNT;
        if let Some(round_trip) = socket.read_round_trip() {
            let own_min = (!is_first_visit).then_some(round_trip.min);
            self.controller.lock().record_round_trip(round_trip.smoothed, own_min, now);
        }
        GateFraction(is_first_visit.then_some(self.fraction))
    }
}

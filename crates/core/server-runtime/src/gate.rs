//! Admission of new connections, and what the load controller learns from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Semaphore;
use tpir_transport::{ClientId, Egress, SocketDriver, TcpInfo};

use crate::cpu_meter::CpuMeter;
use crate::delay_meter::DelayMeter;
use crate::link_limiter::{LinkLimiter, SAMPLE_INTERVAL};
use crate::load_controller::{GateFraction, LoadController};
use crate::run_queue_meter::measure_run_queue_delay;

/// The handshakes that a thread may start between two polls for I/O.
const MAX_STARTING_COUNT: usize = 8;
/// A public certificate chain, a hybrid key exchange and a head.
const HANDSHAKE_BYTES: usize = 6000;
/// Admitting a connection also admits one visit on it, since shedding that would waste the handshake.
const VISIT_DURATION: Duration = Duration::from_secs(10);
const MAX_VISIT_REQUEST_COUNT: u32 = 12;
/// The requests on a shed connection are refused for this long, which is the `Retry-After` of the refusal.
const REFUSAL_DURATION: Duration = Duration::from_secs(1);

/// How a server sheds new connections.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SheddingMode {
    /// Resets those that every operator resets, before the handshake.
    Reset,
    /// Refuses the requests of random ones, and resets them only if it cannot afford their handshakes. A browser cannot tell
    /// a reset from a dead relay, and would take its lookup to the operators, where it costs several times as much.
    Refuse,
}

pub(crate) struct Gate {
    controller: Arc<Mutex<LoadController>>,
    mode: SheddingMode,
    start_permits: Semaphore,
    is_cpu_saturated: AtomicBool,
    /// Paces the replies to anonymous clients.
    pub egress: Arc<Egress>,
}

/// An admitted connection.
pub(crate) struct GatePass {
    pub client: ClientId,
    controller: Arc<Mutex<LoadController>>,
    /// `None` if the connection is shed.
    fraction: Option<f64>,
    accepted_at: Instant,
    request_count: AtomicU32,
    has_query: AtomicBool,
}

impl Gate {
    pub fn new(controller: Arc<Mutex<LoadController>>, egress: Arc<Egress>, mode: SheddingMode) -> Self {
        let start_permits = Semaphore::new(MAX_STARTING_COUNT * get_thread_count());
        Self { controller, mode, start_permits, is_cpu_saturated: false.into(), egress }
    }

    /// Runs until dropped.
    pub async fn monitor_link(&self) {
        let (mut limiter, mut sampled_at) = (LinkLimiter::default(), Instant::now());
        let mut queue_meter = DelayMeter::new(sampled_at);
        let mut cpu_meter = CpuMeter::new(get_thread_count(), read_cpu_time());
        loop {
            let run_queue_delay = measure_run_queue_delay(SAMPLE_INTERVAL).await;
            let now = Instant::now();
            let (sample, round_trips) = self.egress.collect_sample(now);
            let duration = now - std::mem::replace(&mut sampled_at, now);
            self.is_cpu_saturated.store(cpu_meter.record_sample(read_cpu_time(), duration), Relaxed);
            // Only the growth of each connection's own round trip proves a queue. Clients may merely be distant.
            for sample in round_trips {
                queue_meter.record_sample(sample.client, sample.round_trip.saturating_sub(sample.min_round_trip), now);
            }
            let has_long_queue = queue_meter.get_min_sample(now) > Some(self.controller.lock().get_start_delay());
            let limit = limiter.update_limit(sample, has_long_queue, duration);
            self.egress.set_rate_limit(limit, now);
            let mut controller = self.controller.lock();
            controller.record_run_queue_delay(run_queue_delay, now);
            controller.record_egress_delay(self.egress.get_delay(now), now);
            controller.record_delivery(sample.delivered_bytes, duration);
        }
    }

    pub fn admit_connection(&self, client: ClientId, tcp_info: TcpInfo, now: Instant) -> Option<GatePass> {
        let mut controller = self.controller.lock();
        let started_at = match self.mode {
            SheddingMode::Reset => SystemTime::now() - estimate_connection_age(tcp_info, controller.get_link_delay()),
            // Relays need not agree, and bursts at the same phase would only queue at the operators.
            SheddingMode::Refuse => SystemTime::UNIX_EPOCH + Duration::from_micros(rand::random::<u32>().into()),
        };
        // The TCP handshake has crossed the link's queue. Connections that are shed thus keep measuring it.
        if !tcp_info.round_trip.is_zero() {
            controller.record_round_trip(client, tcp_info.round_trip, None, now);
        }
        let fraction = controller.admit_connection(started_at, now);
        let fraction = fraction.filter(|_| !rand::random_bool(controller.get_refused_fraction()));
        let spare_fraction = controller.compute_spare_fraction(self.is_cpu_saturated.load(Relaxed));
        let is_refused = || self.mode == SheddingMode::Refuse && rand::random_bool(spare_fraction);
        (fraction.is_some() || is_refused()).then(|| GatePass {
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

fn get_thread_count() -> usize {
    tokio::runtime::Handle::current().metrics().num_workers()
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Returns the time since the client began to connect, on which operators at different distances or with different queues
/// agree. Of the three packets of a handshake, only the server's waits for `link_delay`.
fn estimate_connection_age(tcp_info: TcpInfo, link_delay: Duration) -> Duration {
    tcp_info.idle_time + tcp_info.round_trip + tcp_info.round_trip.saturating_sub(link_delay) / 2
}

impl GatePass {
    /// Returns whether the connection has been shed so recently that its requests must be refused.
    pub fn refuses_requests(&self) -> bool {
        self.fraction.is_none() && self.accepted_at.elapsed() < REFUSAL_DURATION
    }

    pub fn record_request(&self, is_query: bool, socket: &SocketDriver) -> GateFraction {
        let now = Instant::now();
        let is_first_visit = self.fraction.is_some()
            && now < self.accepted_at + VISIT_DURATION
            && self.request_count.fetch_add(1, Relaxed) < MAX_VISIT_REQUEST_COUNT;
        // A new connection's smoothed round trip is still near that of its handshake, and would hide a queue that has grown.
        if !is_first_visit && let Some(info) = socket.read_tcp_info() {
            self.controller.lock().record_round_trip(self.client, info.round_trip, Some(info.min_round_trip), now);
        }
        let fraction = self.fraction.filter(|_| is_first_visit);
        if let Some(fraction) = fraction.filter(|_| is_query && self.has_query.swap(true, Relaxed)) {
            self.controller.lock().record_further_query(fraction, now);
        }
        GateFraction(fraction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn create_tcp_info(round_trip: Duration) -> TcpInfo {
        let mut tcp_info = TcpInfo::default();
        tcp_info.round_trip = round_trip;
        tcp_info
    }

    /// Offers 40 connections a second, none of which sends a request. Their round trip grows by 1 s after the first second.
    /// Returns the link's delay after ten seconds.
    fn measure_link_delay(delivered_bytes_per_second: impl Fn(u32) -> u64) -> Duration {
        let (start, interval) = (Instant::now(), 25 * MILLISECOND);
        let controller = Arc::new(Mutex::new(LoadController::new(LoadController::DEFAULT_MAX_DELAY, start)));
        let gate = Gate::new(controller.clone(), Arc::default(), SheddingMode::Reset);
        for index in 0..400 {
            let tcp_info = create_tcp_info(if index < 40 { 50 } else { 1050 } * MILLISECOND);
            gate.admit_connection(ClientId::from_name(index), tcp_info, start + index * interval);
            controller.lock().record_delivery(delivered_bytes_per_second(index / 40) / 40, interval);
        }
        controller.lock().get_link_delay()
    }

    #[tokio::test]
    async fn handshakes_show_a_queue_for_as_long_as_the_link_stays_busy() {
        assert!(measure_link_delay(|_| 1_000_000) > 900 * MILLISECOND);
        // Shedding has emptied the link, so these clients are merely farther away.
        assert_eq!(measure_link_delay(|second| if second < 2 { 1_000_000 } else { 10_000 }), Duration::ZERO);
    }

    #[tokio::test]
    async fn a_relay_refuses_the_connections_that_it_sheds_and_resets_them_only_if_its_own_work_makes_its_threads_late()
    {
        for (mode, run_queue_delay_ms, is_cpu_saturated, expects_reset) in [
            (SheddingMode::Refuse, 0, true, false),
            (SheddingMode::Refuse, 100, false, false),
            (SheddingMode::Refuse, 100, true, true),
            (SheddingMode::Reset, 0, false, true),
        ] {
            let start = Instant::now();
            let controller = Arc::new(Mutex::new(LoadController::new(LoadController::DEFAULT_MAX_DELAY, start)));
            let gate = Gate::new(controller.clone(), Arc::default(), mode);
            gate.is_cpu_saturated.store(is_cpu_saturated, Relaxed);
            let passes = Vec::from_iter((0..3000).map(|index| {
                let now = start + index * MILLISECOND;
                controller.lock().record_query(0, GateFraction(Some(1.0)), 1000 * MILLISECOND, now);
                controller.lock().record_run_queue_delay(run_queue_delay_ms * MILLISECOND, now);
                gate.admit_connection(ClientId::from_name(index), TcpInfo::default(), now)
            }));
            let refused_count = passes[2000..].iter().flatten().filter(|pass| pass.refuses_requests()).count();
            assert!(if expects_reset { refused_count == 0 } else { refused_count > 900 }, "{refused_count}");
        }
    }

    #[test]
    fn the_queue_of_the_link_counts_once_in_the_age_of_a_connection() {
        for delay in [Duration::ZERO, 300 * MILLISECOND] {
            let age = estimate_connection_age(create_tcp_info(100 * MILLISECOND + delay), delay);
            assert_eq!(age, 150 * MILLISECOND + delay);
        }
    }
}

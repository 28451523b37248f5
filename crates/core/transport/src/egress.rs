//! The link that a server's sockets share: what it delivers and loses, and a queue that paces replies.

use std::collections::HashSet;
use std::sync::Weak;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::ClientId;
use crate::round_trip::RoundTripSample;
use crate::tcp_info::TcpInfo;

/// Bounds the effect of requests that are cancelled after their reservation.
const MAX_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Egress {
    pacer: Mutex<Option<Pacer>>,
    /// The sockets that have sent bytes since their last sample, or had unacknowledged ones then.
    active_sockets: Mutex<Vec<Weak<Mutex<dyn SampledSocket>>>>,
}

pub(crate) trait SampledSocket: Send {
    /// Returns whether the socket stays active.
    fn add_to_sample(&mut self, sample: &mut EgressSample, clients: &mut ClientSamples) -> bool;
}

#[derive(Default)]
pub(crate) struct ClientSamples {
    /// Those with a socket that has retransmitted.
    pub lossy_clients: HashSet<ClientId>,
    pub round_trips: Vec<RoundTripSample>,
}

struct Pacer {
    bytes_per_second: f64,
    /// The time at which the link has sent every reserved byte.
    idle_at: Instant,
}

/// The sums over all sockets since the previous sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct EgressSample {
    /// Includes `retransmitted_bytes`.
    pub sent_bytes: u64,
    pub retransmitted_bytes: u64,
    pub delivered_bytes: u64,
    pub sending_socket_count: u64,
    pub retransmitting_socket_count: u64,
    pub retransmitting_client_count: u64,
}

impl Egress {
    /// Without a limit no reply waits.
    pub fn set_rate_limit(&self, bytes_per_second: Option<f64>, now: Instant) {
        let mut pacer = self.pacer.lock();
        let queued_bytes =
            pacer.as_ref().map_or(0.0, |pacer| pacer.get_delay(now).as_secs_f64() * pacer.bytes_per_second);
        *pacer = bytes_per_second.map(|bytes_per_second| Pacer {
            bytes_per_second,
            idle_at: now + Duration::from_secs_f64(queued_bytes / bytes_per_second),
        });
    }

    /// Returns how long a reply would wait.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.reserve_bytes(0, now)
    }

    /// Makes a system call for each active socket. Retransmissions use the link too, so they delay later replies.
    pub fn collect_sample(&self, now: Instant) -> (EgressSample, Vec<RoundTripSample>) {
        let (mut sockets, mut sample) = (std::mem::take(&mut *self.active_sockets.lock()), EgressSample::default());
        let mut clients = ClientSamples::default();
        sockets.retain(|socket| {
            socket.upgrade().is_some_and(|socket| socket.lock().add_to_sample(&mut sample, &mut clients))
        });
        sample.retransmitting_client_count = clients.lossy_clients.len() as u64;
        self.active_sockets.lock().append(&mut sockets);
        self.reserve_bytes(sample.retransmitted_bytes.min(sample.delivered_bytes) as usize, now);
        (sample, clients.round_trips)
    }

    /// Waits until the link has room for `byte_count` bytes.
    pub async fn wait_for_turn(&self, byte_count: usize) {
        let delay = self.reserve_bytes(byte_count, Instant::now());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns how long the bytes must wait.
    pub fn reserve_bytes(&self, byte_count: usize, now: Instant) -> Duration {
        let Some(pacer) = &mut *self.pacer.lock() else { return Duration::ZERO };
        let delay = pacer.get_delay(now);
        pacer.idle_at = now + delay + Duration::from_secs_f64(byte_count as f64 / pacer.bytes_per_second);
        delay
    }

    pub(crate) fn add_active_socket(&self, socket: Weak<Mutex<dyn SampledSocket>>) {
        let sockets = &mut *self.active_sockets.lock();
        // A server that collects no samples would otherwise keep every socket that it has ever had.
        if sockets.len() == sockets.capacity() {
            sockets.retain(|socket| socket.strong_count() > 0);
            sockets.reserve(sockets.len());
        }
        sockets.push(socket);
    }
}

impl Pacer {
    fn get_delay(&self, now: Instant) -> Duration {
        self.idle_at.saturating_duration_since(now).min(MAX_DELAY)
    }
}

impl EgressSample {
    pub(crate) fn add_socket(&mut self, previous: &TcpInfo, current: &TcpInfo) {
        self.sent_bytes += current.sent_bytes.saturating_sub(previous.sent_bytes);
        self.retransmitted_bytes += current.retransmitted_bytes.saturating_sub(previous.retransmitted_bytes);
        self.delivered_bytes += current.delivered_bytes.saturating_sub(previous.delivered_bytes);
        self.sending_socket_count += u64::from(current.sent_bytes > previous.sent_bytes);
        self.retransmitting_socket_count += u64::from(current.retransmitted_bytes > previous.retransmitted_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_wait_for_the_bytes_reserved_before_them_at_the_current_limit() {
        let (egress, now) = (Egress::default(), Instant::now());
        assert_eq!([egress.reserve_bytes(500, now), egress.get_delay(now)], [Duration::ZERO; 2]);
        egress.set_rate_limit(Some(1000.0), now);
        assert_eq!([250, 250].map(|byte_count| egress.reserve_bytes(byte_count, now).as_millis()), [0, 250]);
        for (limit, expected_ms) in [(Some(500.0), 1000), (Some(2000.0), 250), (Some(10.0), 2000), (None, 0)] {
            egress.set_rate_limit(limit, now);
            assert_eq!(egress.get_delay(now).as_millis(), expected_ms);
        }
    }

    #[test]
    fn closed_sockets_are_freed_without_a_sample() {
        struct IdleSocket;
        impl SampledSocket for IdleSocket {
            fn add_to_sample(&mut self, _: &mut EgressSample, _: &mut ClientSamples) -> bool {
                false
            }
        }
        let egress = Egress::default();
        for _ in 0..1000 {
            let socket: std::sync::Arc<Mutex<dyn SampledSocket>> = std::sync::Arc::new(Mutex::new(IdleSocket));
            egress.add_active_socket(std::sync::Arc::downgrade(&socket));
        }
        assert!(egress.active_sockets.lock().len() < 10);
    }
}

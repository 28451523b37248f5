//! Measures a queue that all clients share, as the least delay that any of them saw. It reads no clock.

use std::time::{Duration, Instant};

use tpir_transport::ClientId;

const WINDOW_DURATION: Duration = Duration::from_millis(125);
/// A window lasts up to this long if it has too few clients, as on a link that a few dozen readers a second saturate.
const MAX_WINDOW_DURATION: Duration = Duration::from_millis(500);
/// A delay or a loss that fewer clients than this see at once is that of their own links, however many samples they give.
pub(crate) const MIN_CLIENT_COUNT: usize = 10;

/// A slow or hostile client cannot raise a minimum, so it cannot cause the refusal of a client that is being served.
pub struct DelayMeter {
    window_started_at: Instant,
    /// The first [`MIN_CLIENT_COUNT`] clients of the window.
    clients: Vec<ClientId>,
    /// When the window ends if it has enough clients.
    ends_at: Instant,
    min_sample: Duration,
    /// The result of the last window that had enough clients, and when that expires.
    previous: Option<(Duration, Instant)>,
}

impl DelayMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            window_started_at: now,
            clients: Vec::new(),
            ends_at: now + WINDOW_DURATION,
            min_sample: Duration::MAX,
            previous: None,
        }
    }

    pub fn record_sample(&mut self, client: ClientId, sample: Duration, now: Instant) {
        self.advance_window(now);
        if self.clients.len() < MIN_CLIENT_COUNT && !self.clients.contains(&client) {
            self.clients.push(client);
            self.ends_at = self.ends_at.max(now);
        }
        self.min_sample = self.min_sample.min(sample);
    }

    /// Returns `None` if no recent window had enough clients. One empty window may lie between two bursts.
    pub fn get_min_sample(&mut self, now: Instant) -> Option<Duration> {
        self.advance_window(now);
        let (sample, _) = self.previous.filter(|&(_, expires_at)| now < expires_at)?;
        Some(sample.min(self.min_sample))
    }

    fn advance_window(&mut self, now: Instant) {
        if self.clients.len() == MIN_CLIENT_COUNT && now >= self.ends_at {
            let expires_at = self.ends_at + 2 * (self.ends_at - self.window_started_at);
            *self = Self { previous: Some((self.min_sample, expires_at)), ..Self::new(now) };
        } else if now >= self.window_started_at + MAX_WINDOW_DURATION {
            *self = Self { previous: self.previous, ..Self::new(now) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the delay after one window with `samples`, each from another client, and then `idle_time`.
    fn measure_delay(samples: &[Duration], idle_time: Duration) -> Option<Duration> {
        let start = Instant::now();
        let mut meter = DelayMeter::new(start);
        (0..).zip(samples).for_each(|(index, &sample)| meter.record_sample(ClientId::from_name(index), sample, start));
        meter.get_min_sample(start + WINDOW_DURATION + idle_time)
    }

    #[test]
    fn only_a_recent_delay_that_many_clients_share_counts() {
        assert_eq!(measure_delay(&[SECOND; 100], Duration::ZERO), Some(SECOND));
        assert_eq!(measure_delay(&[SECOND; 100], 2 * WINDOW_DURATION), None);
        assert_eq!(measure_delay(&[SECOND; 9], Duration::ZERO), None);
        assert_eq!(measure_delay(&[&[SECOND; 100][..], &[SECOND / 100]].concat(), Duration::ZERO), Some(SECOND / 100));
    }

    #[test]
    fn many_samples_of_a_few_clients_show_no_queue() {
        let start = Instant::now();
        let mut meter = DelayMeter::new(start);
        (0..1000).for_each(|index| meter.record_sample(ClientId::from_name(index % 9), SECOND, start));
        assert_eq!(meter.get_min_sample(start + WINDOW_DURATION), None);
    }
}

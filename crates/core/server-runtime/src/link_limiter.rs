//! Finds the rate of a link that drops packets instead of queueing them. It reads no clock.
//!
//! Thousands of new connections ignore each other's losses, and retransmit until no lookup completes. The server
//! therefore paces its writes just below the rate that the link delivered. The excess then waits in the server, where
//! the load controller sees it. See `journal/admission.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tpir_transport::EgressSample;

use crate::delay_meter::MIN_CLIENT_COUNT;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const WINDOW_SAMPLE_COUNT: usize = 5;
/// The link is congested while this share of the bytes, beyond the usual one, are retransmissions.
const MIN_EXCESS_LOSS: f64 = 0.05;
/// Loss at a smaller share of the sockets is that of the clients' own links.
const MIN_LOSSY_SOCKET_SHARE: f64 = 0.05;
const USUAL_LOSS_MEMORY: Duration = Duration::from_secs(30);
/// During congestion the limit is this share of the link's rate.
const CONGESTED_RATE_SHARE: f64 = 0.9;
/// During congestion the estimate falls with this time constant, but not below what the link delivers.
const RATE_MEMORY: Duration = Duration::from_secs(10);
/// Loss that continues at this share of the highest rate does not come from this server's load, and becomes usual.
const MIN_RATE_SHARE: f64 = 0.6;
/// The limit regains the link's rate after twice the time that the link was congested, or after this time. A brief
/// outage therefore limits nothing for long.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(3);
const LIMIT_RETENTION: Duration = Duration::from_secs(30);
/// 10 Mbit/s.
const MIN_BYTES_PER_SECOND: f64 = 1.25e6;

#[derive(Default)]
pub(crate) struct LinkLimiter {
    samples: VecDeque<(EgressSample, Duration)>,
    usual_loss: f64,
    estimate: Option<Estimate>,
}

#[derive(Default)]
struct Estimate {
    bytes_per_second: f64,
    /// Since the link was last free of congestion.
    max_bytes_per_second: f64,
    congested_time: Duration,
    time_since_congestion: Duration,
}

impl LinkLimiter {
    /// Records a sample that covers `duration`, and returns the limit in bytes per second. A link that
    /// `has_long_queue` counts as congested before it drops a packet, since refusals and advice wait in that queue too.
    pub fn update_limit(&mut self, sample: EgressSample, has_long_queue: bool, duration: Duration) -> Option<f64> {
        self.samples.push_front((sample, duration));
        self.samples.truncate(WINDOW_SAMPLE_COUNT);
        let sum_field = |get_field: fn(&EgressSample) -> u64| {
            self.samples.iter().map(|(sample, _)| get_field(sample)).sum::<u64>() as f64
        };
        let window: Duration = self.samples.iter().map(|&(_, duration)| duration).sum();
        let delivered_rate = sum_field(|sample| sample.delivered_bytes) / window.as_secs_f64();
        let loss = sum_field(|sample| sample.retransmitted_bytes) / sum_field(|sample| sample.sent_bytes).max(1.0);
        let min_lossy_count = MIN_LOSSY_SOCKET_SHARE * sum_field(|sample| sample.sending_socket_count);
        // A sum over the samples would count one client once in each.
        let is_shared = sum_field(|sample| sample.retransmitting_socket_count) >= min_lossy_count
            && self.samples.iter().any(|(sample, _)| sample.retransmitting_client_count >= MIN_CLIENT_COUNT as u64);

        if has_long_queue || is_shared && loss > self.usual_loss + MIN_EXCESS_LOSS {
            let estimate = self.estimate.get_or_insert_default();
            estimate.record_congestion(delivered_rate, duration);
            if estimate.bytes_per_second < MIN_RATE_SHARE * estimate.max_bytes_per_second {
                (self.usual_loss, self.estimate) = (loss, None);
            }
        } else {
            self.usual_loss += (loss - self.usual_loss) * duration.div_duration_f64(USUAL_LOSS_MEMORY).min(1.0);
            self.estimate.take_if(|estimate| {
                estimate.time_since_congestion += duration;
                estimate.time_since_congestion > LIMIT_RETENTION
            });
        }
        self.estimate.as_ref().map(Estimate::compute_limit)
    }
}

impl Estimate {
    fn record_congestion(&mut self, delivered_rate: f64, duration: Duration) {
        self.bytes_per_second =
            delivered_rate.max(self.bytes_per_second / duration.div_duration_f64(RATE_MEMORY).exp());
        let is_continued = std::mem::take(&mut self.time_since_congestion).is_zero();
        self.max_bytes_per_second =
            self.bytes_per_second.max(if is_continued { self.max_bytes_per_second } else { 0.0 });
        self.congested_time += duration;
    }

    fn compute_limit(&self) -> f64 {
        let recovery = self.time_since_congestion.div_duration_f64(MAX_RECOVERY_TIME.min(2 * self.congested_time));
        let share = CONGESTED_RATE_SHARE + (1.0 - CONGESTED_RATE_SHARE) * recovery.powi(2);
        MIN_BYTES_PER_SECOND.max(share * self.bytes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK_RATE: f64 = 1e7;

    /// Sends as much of `demand` as the limit allows through a link that drops the excess, and `random_loss` of the rest.
    /// Returns the mean delivered rate, the share of the bytes that were lost, and the last limit.
    fn run_link(
        limiter: &mut LinkLimiter,
        demand: f64,
        link_rate: f64,
        random_loss: f64,
        socket_count: u64,
        seconds: f64,
    ) -> (f64, f64, Option<f64>) {
        let (interval, mut limit) =
            (SAMPLE_INTERVAL.as_secs_f64(), limiter.estimate.as_ref().map(Estimate::compute_limit));
        let (mut sent_sum, mut delivered_sum) = (0.0, 0.0);
        for _ in 0..(seconds / interval) as usize {
            let sent = demand.min(limit.unwrap_or(demand)) * interval;
            let delivered = sent.min(link_rate * interval) * (1.0 - random_loss);
            let sample = EgressSample {
                sent_bytes: sent as u64,
                retransmitted_bytes: (sent - delivered) as u64,
                delivered_bytes: delivered as u64,
                sending_socket_count: 1000,
                retransmitting_socket_count: socket_count * u64::from(sent > delivered),
                retransmitting_client_count: socket_count * u64::from(sent > delivered),
            };
            limit = limiter.update_limit(sample, false, SAMPLE_INTERVAL);
            (sent_sum, delivered_sum) = (sent_sum + sent, delivered_sum + delivered);
        }
        (delivered_sum / seconds, 1.0 - delivered_sum / sent_sum, limit)
    }

    #[test]
    fn limit_keeps_a_congested_link_full_with_little_loss_and_follows_its_rate() {
        let mut limiter = LinkLimiter::default();
        for link_rate in [LINK_RATE, 0.7 * LINK_RATE, 2.0 * LINK_RATE] {
            run_link(&mut limiter, 5.0 * LINK_RATE, link_rate, 0.0, 500, 20.0);
            let (rate, loss, _) = run_link(&mut limiter, 5.0 * LINK_RATE, link_rate, 0.0, 500, 60.0);
            assert!(rate > 0.9 * link_rate && loss < 0.03, "link {link_rate}: rate {rate}, loss {loss}");
        }
    }

    #[test]
    fn long_queue_sets_a_limit_before_any_loss() {
        let delivered_bytes = (LINK_RATE * SAMPLE_INTERVAL.as_secs_f64()) as u64;
        let sample = EgressSample { sent_bytes: 3 * delivered_bytes, delivered_bytes, ..EgressSample::default() };
        let limit = LinkLimiter::default().update_limit(sample, true, SAMPLE_INTERVAL).unwrap();
        assert!((0.8 * LINK_RATE..LINK_RATE).contains(&limit), "{limit}");
    }

    #[test]
    fn loss_at_a_few_clients_sets_no_limit() {
        assert_eq!(run_link(&mut LinkLimiter::default(), LINK_RATE, LINK_RATE, 0.5, 20, 10.0).2, None);
    }

    #[test]
    fn loss_that_does_not_depend_on_the_load_stops_limiting() {
        let mut limiter = LinkLimiter::default();
        let mut run = |seconds| run_link(&mut limiter, LINK_RATE, 10.0 * LINK_RATE, 0.1, 500, seconds);
        assert!(run(1.0).2.is_some());
        assert!(run(9.0).0 > 0.5 * LINK_RATE);
        assert!(run(60.0).0 > 0.899 * LINK_RATE);
    }

    #[test]
    fn brief_outage_limits_nothing_two_seconds_later() {
        let mut limiter = LinkLimiter::default();
        for (link_rate, seconds) in [(2.0 * LINK_RATE, 5.0), (0.0, 0.3), (2.0 * LINK_RATE, 2.0)] {
            run_link(&mut limiter, LINK_RATE, link_rate, 0.0, 500, seconds);
        }
        assert!(run_link(&mut limiter, LINK_RATE, 2.0 * LINK_RATE, 0.0, 500, 1.0).0 > 0.999 * LINK_RATE);
    }

    #[test]
    fn two_clients_that_withhold_acknowledgments_set_no_limit_on_a_quiet_server() {
        let mut limiter = LinkLimiter::default();
        let sample = EgressSample {
            sent_bytes: 100_000,
            retransmitted_bytes: 90_000,
            delivered_bytes: 10_000,
            sending_socket_count: 21,
            retransmitting_socket_count: 20,
            retransmitting_client_count: 2,
        };
        assert!((0..100).all(|_| limiter.update_limit(sample, false, SAMPLE_INTERVAL).is_none()));
    }
}

//! The current round trip of a socket that sends a reply now and then.
//!
//! The kernel's smoothed value describes the previous reply until many segments of this one have been acknowledged.

use std::time::{Duration, Instant};

use crate::ClientId;

/// After this many acknowledged segments, the smoothed round trip is current.
const SMOOTHING_SEGMENT_COUNT: u32 = 32;

pub struct RoundTripSample {
    pub client: ClientId,
    pub round_trip: Duration,
    pub min_round_trip: Duration,
}

/// A period in which a socket always has unacknowledged bytes.
pub(crate) struct Burst {
    started_at: Instant,
    sampled_at: Instant,
    delivered_segment_count: u32,
}

impl Burst {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, sampled_at: now, delivered_segment_count: 0 }
    }

    /// `segment_count` segments have been acknowledged since the previous call. Returns `None` if the round trip is unknown.
    pub fn measure_round_trip(&mut self, smoothed: Duration, segment_count: u32, now: Instant) -> Option<Duration> {
        let (previous_count, previous_time) = (self.delivered_segment_count, self.sampled_at);
        self.delivered_segment_count = previous_count.saturating_add(segment_count);
        self.sampled_at = previous_time.max(now);
        match (previous_count, segment_count) {
            (_, 0) => None,
            // The first acknowledgment has arrived between the two calls.
            (0, _) => Some(smoothed.clamp(previous_time - self.started_at, self.sampled_at - self.started_at)),
            _ => (self.delivered_segment_count >= SMOOTHING_SEGMENT_COUNT).then_some(smoothed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_of_the_first_acknowledgment_corrects_an_outdated_round_trip() {
        for (smoothed_ms, expected_ms) in [(50, 950), (980, 980), (2000, 1000)] {
            let start = Instant::now();
            let mut burst = Burst::new(start);
            let samples = [(950, 0), (1000, 2), (1050, 15), (1100, 15)].map(|(elapsed_ms, segment_count)| {
                let [smoothed, elapsed] = [smoothed_ms, elapsed_ms].map(Duration::from_millis);
                burst.measure_round_trip(smoothed, segment_count, start + elapsed).map(|time| time.as_millis() as u64)
            });
            assert_eq!(samples, [None, Some(expected_ms), None, Some(smoothed_ms)]);
        }
    }
}

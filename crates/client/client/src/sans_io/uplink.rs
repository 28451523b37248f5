//! An upper estimate of the queries that still wait in the client's own uplink.
//!
//! No driver can observe an upload, and a server replies to nothing that waits behind one. The session therefore counts the
//! bytes that it sends, and drains them at a rate that its link has proved. Only sizes and times enter, and none depends on a key.

use std::time::Duration;

use super::request::MIN_UPLOAD_BYTES_PER_SECOND;

/// TCP delivers at least one segment in each round trip.
const MIN_BYTES_PER_ROUND_TRIP: f64 = 1024.0;
/// A sample of the rate ends once it has lasted this long, and this many times the latency of a query.
const MIN_SAMPLE_DURATION: Duration = Duration::from_secs(1);
const SAMPLE_LATENCY_FACTOR: u32 = 4;
/// An older rate yields to the next reply's, since the device may have changed its network.
const MAX_RATE_AGE: Duration = Duration::from_secs(10);

pub(super) struct Uplink {
    /// The highest of the recent lower bounds.
    bytes_per_second: f64,
    measured_at: Duration,
    /// The total size of all queries so far.
    sent_bytes: u64,
    idle_at: Duration,
    /// The start of the current sample, and the size of the queries that have since been both sent and answered.
    sample: (Duration, u64),
}

impl Default for Uplink {
    fn default() -> Self {
        let (measured_at, sent_bytes, idle_at, sample) = Default::default();
        Self { bytes_per_second: MIN_UPLOAD_BYTES_PER_SECOND as f64, measured_at, sent_bytes, idle_at, sample }
    }
}

impl Uplink {
    /// Returns when every query so far will have been uploaded at the latest.
    pub fn get_idle_time(&self) -> Duration {
        self.idle_at
    }

    pub fn compute_upload_duration(&self, byte_count: u64) -> Duration {
        Duration::from_micros((byte_count as f64 * 1e6 / self.bytes_per_second) as u64)
    }

    /// Returns the `end_offset` for [`Self::record_end`].
    pub fn record_query(&mut self, byte_count: u64, now: Duration) -> u64 {
        self.idle_at = self.idle_at.max(now) + self.compute_upload_duration(byte_count);
        self.sent_bytes += byte_count;
        self.sent_bytes
    }

    /// Records that a query has a reply or has failed. Only later ones can still wait.
    pub fn record_end(&mut self, end_offset: u64, now: Duration) {
        self.idle_at = self.idle_at.min(now + self.compute_upload_duration(self.sent_bytes - end_offset));
    }

    /// Records the well-formed reply to a request whose body had `byte_count` bytes.
    pub fn record_reply(&mut self, byte_count: u64, sent_at: Duration, now: Duration) {
        let latency = now.saturating_sub(sent_at);
        if now > self.sample.0 + MIN_SAMPLE_DURATION.max(latency * SAMPLE_LATENCY_FACTOR) || self.sample.1 == 0 {
            self.sample = (sent_at, 0);
        }
        // Interleaved uploads may be answered in any order.
        self.sample = (self.sample.0.min(sent_at), self.sample.1 + byte_count);
        let bytes_per_second = compute_rate(self.sample.1 as f64, now.saturating_sub(self.sample.0))
            .max(compute_rate(MIN_BYTES_PER_ROUND_TRIP, latency))
            .max(MIN_UPLOAD_BYTES_PER_SECOND as f64);
        if bytes_per_second >= self.bytes_per_second || now >= self.measured_at + MAX_RATE_AGE {
            (self.bytes_per_second, self.measured_at) = (bytes_per_second, now);
        }
    }
}

/// Returns 0 if the clock is too coarse to show `duration`.
fn compute_rate(byte_count: f64, duration: Duration) -> f64 {
    if duration.is_zero() { 0.0 } else { byte_count / duration.as_secs_f64() }
}

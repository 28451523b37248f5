//! An upper estimate of the queries that still wait in the client's own uplink.
//!
//! No driver can observe an upload, and a server replies to nothing that waits behind one. The session therefore counts the
//! bytes that it sends, and drains them at a rate that its link has proved. Only sizes and times enter, and none depends on a key.

use std::time::Duration;

use super::request::MIN_UPLOAD_BYTES_PER_SECOND;

/// Only a local network has a round trip this short, and it carries at least one segment in each. A slow line may not.
const MAX_LOCAL_ROUND_TRIP: Duration = Duration::from_millis(5);
const SEGMENT_BYTES: f64 = 1024.0;
/// A sample of the rate ends once it has lasted this long, and this many times the latency of a query.
const MIN_SAMPLE_DURATION: Duration = Duration::from_secs(1);
const SAMPLE_LATENCY_FACTOR: u32 = 4;
/// A probe that takes no longer than this and twice the lowest latency has met no queue.
const MAX_PROBE_JITTER: Duration = Duration::from_millis(100);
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
    /// A recent time, and `sent_bytes` then. A probe measures the rate from there.
    probe_origin: (Duration, u64),
    min_latency: Duration,
    is_full: bool,
}

impl Default for Uplink {
    fn default() -> Self {
        let (measured_at, sent_bytes, idle_at, sample, probe_origin) = Default::default();
        Self {
            bytes_per_second: MIN_UPLOAD_BYTES_PER_SECOND as f64,
            measured_at,
            sent_bytes,
            idle_at,
            sample,
            probe_origin,
            min_latency: Duration::MAX,
            is_full: false,
        }
    }
}

impl Uplink {
    /// Returns when every query so far will have been uploaded at the latest.
    pub fn get_idle_time(&self) -> Duration {
        self.idle_at
    }

    /// Returns whether the queue has exceeded `max_duration` since it was last empty. Queries that were added while it drains
    /// would delay the earlier ones beyond their estimates.
    pub fn check_fullness(&mut self, max_duration: Duration, now: Duration) -> bool {
        self.is_full = self.idle_at > now + if self.is_full { Duration::ZERO } else { max_duration };
        self.is_full
    }

    pub fn compute_upload_duration(&self, byte_count: u64) -> Duration {
        Duration::from_micros((byte_count as f64 * 1e6 / self.bytes_per_second) as u64)
    }

    /// Returns the `end_offset` for [`Self::record_end`].
    pub fn record_query(&mut self, byte_count: u64, now: Duration) -> u64 {
        if self.idle_at <= now {
            (self.probe_origin, self.is_full) = ((now, self.sent_bytes), false);
        }
        self.idle_at = self.idle_at.max(now) + self.compute_upload_duration(byte_count);
        self.sent_bytes += byte_count;
        self.sent_bytes
    }

    /// Records that a query has a reply or has failed. Only later ones can still wait.
    pub fn record_end(&mut self, end_offset: u64, now: Duration) {
        self.idle_at = self.idle_at.min(now + self.compute_upload_duration(self.sent_bytes - end_offset));
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// Records the reply to a request without a body, which has followed the first `offset` bytes on their connection. Unlike
    /// the answers to those, it does not wait for slow operators. A late one proves nothing, since it may have passed some uploads.
    pub fn record_probe(&mut self, offset: u64, sent_at: Duration, now: Duration) {
        let (origin_time, origin_offset) = self.probe_origin;
        let is_prompt = now.saturating_sub(sent_at + MAX_PROBE_JITTER) / 2 <= self.min_latency;
        if is_prompt && offset > origin_offset && now < origin_time + MAX_RATE_AGE {
            self.record_rate(compute_rate((offset - origin_offset) as f64, now.saturating_sub(origin_time)), now);
            self.record_end(offset, now);
            self.probe_origin = (sent_at, offset);
        }
    }

    /// Records the well-formed reply to a request whose body had `byte_count` bytes.
    pub fn record_reply(&mut self, byte_count: u64, sent_at: Duration, now: Duration) {
        let latency = now.saturating_sub(sent_at);
        if now > self.sample.0 + MIN_SAMPLE_DURATION.max(latency * SAMPLE_LATENCY_FACTOR) || self.sample.1 == 0 {
            self.sample = (sent_at, 0);
        }
        // Interleaved uploads may be answered in any order.
        self.sample = (self.sample.0.min(sent_at), self.sample.1 + byte_count);
        self.min_latency = self.min_latency.min(latency);
        let bytes_per_second = compute_rate(self.sample.1 as f64, now.saturating_sub(self.sample.0));
        let local_rate = if latency <= MAX_LOCAL_ROUND_TRIP { compute_rate(SEGMENT_BYTES, latency) } else { 0.0 };
        self.record_rate(bytes_per_second.max(local_rate), now);
    }

    fn record_rate(&mut self, bytes_per_second: f64, now: Duration) {
        let bytes_per_second = bytes_per_second.max(MIN_UPLOAD_BYTES_PER_SECOND as f64);
        if bytes_per_second >= self.bytes_per_second || now >= self.measured_at + MAX_RATE_AGE {
            (self.bytes_per_second, self.measured_at) = (bytes_per_second, now);
        }
    }
}

/// Returns 0 if the clock is too coarse to show `duration`.
fn compute_rate(byte_count: f64, duration: Duration) -> f64 {
    if duration.is_zero() { 0.0 } else { byte_count / duration.as_secs_f64() }
}

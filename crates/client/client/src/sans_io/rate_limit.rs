//! The interval in which a client sends nothing to a server that has replied with HTTP status 429.

use std::ops::Range;
use std::time::Duration;

/// Also applies without a `Retry-After` header, which a browser can read only if the server exposes it.
const MIN_RETRY_AFTER: Duration = Duration::from_secs(1);
/// Bounds the time for which one false reply keeps a client from a server that has recovered.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct RateLimit {
    interval: Range<Duration>,
}

impl RateLimit {
    /// Records a reply with status 429 that arrived at `now`. `retry_after` is its `Retry-After` header.
    pub(super) fn record_reply(&mut self, retry_after: Option<&str>, now: Duration) {
        let start = if self.is_active(now) { self.interval.start } else { now };
        self.interval = start..self.interval.end.max(now + parse_retry_after(retry_after));
    }

    /// Returns whether no request may start at `time`.
    pub(super) fn is_active(&self, time: Duration) -> bool {
        self.interval.contains(&time)
    }

    pub(super) fn get_end_time(&self) -> Duration {
        self.interval.end
    }
}

/// Any value but a number of seconds counts as the maximum. That includes a date, since the device's clock may be wrong.
pub(super) fn parse_retry_after(header: Option<&str>) -> Duration {
    let delay = header.map_or(Ok(0), |header| header.trim().parse()).map_or(MAX_RETRY_AFTER, Duration::from_secs);
    delay.clamp(MIN_RETRY_AFTER, MAX_RETRY_AFTER)
}

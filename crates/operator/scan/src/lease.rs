//! The freshness lease: a version is served only while a recent head request showed a head at or below it.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

const LEASE_DURATION: Duration = Duration::from_secs(30);

/// A clock that cannot be set and that advances while the system is suspended.
#[cfg(target_os = "linux")]
const BOOT_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const BOOT_CLOCK: ClockId = ClockId::Monotonic;

/// A reading of both clocks. The wall clock covers a paused virtual machine, whose boot clock may stop.
#[derive(Clone, Copy, Debug)]
pub struct Timestamp {
    pub since_boot: Duration,
    pub wall: SystemTime,
}

impl Timestamp {
    pub fn now() -> Self {
        Self { since_boot: read_clock(BOOT_CLOCK), wall: SystemTime::now() }
    }

    /// Returns the larger of the two clocks' differences.
    pub(crate) fn duration_since(self, earlier: Self) -> Duration {
        let wall_duration = self.wall.duration_since(earlier.wall).unwrap_or_default();
        self.since_boot.saturating_sub(earlier.since_boot).max(wall_duration)
    }
}

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[derive(Default)]
pub struct Lease {
    /// When each head request was sent and the head that it showed, in ascending order of both.
    grants: VecDeque<(Timestamp, u64)>,
}

impl Lease {
    /// `sent_at` must precede the request, so that a delayed reply cannot extend the lease.
    pub fn record_head(&mut self, sent_at: Timestamp, head_version: u64) {
        self.grants.retain(|&(time, version)| version < head_version && sent_at.duration_since(time) < LEASE_DURATION);
        self.grants.push_back((sent_at, head_version));
    }

    /// Returns the oldest version that may be served at `now`, or `None` if the lease has expired.
    pub fn get_oldest_version(&self, now: Timestamp) -> Option<u64> {
        let grant = self.grants.iter().find(|&&(sent_at, _)| now.duration_since(sent_at) < LEASE_DURATION);
        grant.map(|&(_, head_version)| head_version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_timestamp(boot_seconds: u64, wall_seconds: u64) -> Timestamp {
        let wall = SystemTime::UNIX_EPOCH + Duration::from_secs(wall_seconds);
        Timestamp { since_boot: Duration::from_secs(boot_seconds), wall }
    }

    #[test]
    fn a_version_expires_30_seconds_after_it_was_last_the_head() {
        let mut lease = Lease::default();
        assert_eq!(lease.get_oldest_version(create_timestamp(0, 0)), None);
        for (seconds, version) in [(0, 5), (4, 5), (10, 8)] {
            lease.record_head(create_timestamp(seconds, seconds), version);
        }
        for (seconds, expected) in [(33, Some(5)), (34, Some(8)), (39, Some(8)), (40, None)] {
            assert_eq!(lease.get_oldest_version(create_timestamp(seconds, seconds)), expected);
        }
    }

    #[test]
    fn the_lease_expires_on_whichever_clock_is_first() {
        let mut lease = Lease::default();
        lease.record_head(create_timestamp(100, 1000), 1);
        assert_eq!(lease.get_oldest_version(create_timestamp(101, 1030)), None);
        assert_eq!(lease.get_oldest_version(create_timestamp(130, 500)), None);
        assert_eq!(lease.get_oldest_version(create_timestamp(129, 500)), Some(1));
    }
}

//! How fast an operator can take releases and relayouts without delaying its lookups.
//!
//! Each scan server states a share to its mirror, and each mirror the lowest of those to the publishers.

use std::time::Duration;

/// Carries a [`BulkShare`] in decimal percent, in a feed's poll and in a mirror's head request. Absent means full.
pub const BULK_SHARE_HEADER: &str = "tpir-bulk-share";

/// A throttled transfer of a draft gets its share of this rate.
const DRAFT_BYTES_PER_SECOND: f64 = 200e6;

/// A fraction of the full rate of bulk work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BulkShare(u8);

impl BulkShare {
    /// Bulk work continues under any load, and within the timeouts of imports and relayouts.
    pub const MIN: Self = Self(10);
    pub const FULL: Self = Self(100);

    /// Returns the nearest valid share.
    pub fn from_percent(percent: u8) -> Self {
        Self(percent).clamp(Self::MIN, Self::FULL)
    }

    /// The share is only advice, so a missing or malformed header is no error.
    pub fn parse_header(value: Option<&[u8]>) -> Self {
        value.and_then(|value| str::from_utf8(value).ok()?.parse().ok()).map_or(Self::FULL, Self::from_percent)
    }

    pub fn get_percent(self) -> u8 {
        self.0
    }

    pub fn get_fraction(self) -> f64 {
        f64::from(self.0) / 100.0
    }

    /// Returns the time for which the receiver of a draft waits after `byte_count` bytes. It is zero at the full share.
    pub fn compute_draft_pause(self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / DRAFT_BYTES_PER_SECOND * (1.0 / self.get_fraction() - 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_header_stops_bulk_work_or_exceeds_the_full_rate() {
        for (header, expected_percent) in [("40", 40), ("0", 10), ("255", 100), ("-1", 100), ("", 100)] {
            assert_eq!(BulkShare::parse_header(Some(header.as_bytes())).get_percent(), expected_percent, "{header}");
        }
        assert_eq!(BulkShare::parse_header(None), BulkShare::FULL);
    }

    #[test]
    fn only_a_reduced_share_pauses_a_draft() {
        let pauses = [100, 50, 10].map(|percent| BulkShare::from_percent(percent).compute_draft_pause(2_000_000));
        assert_eq!(pauses.map(|pause| (pause.as_secs_f64() * 1e3).round()), [0.0, 10.0, 90.0]);
    }
}

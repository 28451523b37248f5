//! Decides whether readers may send three masks early, which makes operators scan for lookups that may never follow.

use std::time::Duration;

use tokio::time::Instant;

/// Half of the backlog from which the relay sheds lookups.
const MAX_BACKLOG_PERCENT: u8 = 30;
/// The backlog falls as soon as the early masks stop, which must not bring them back at once.
const PAUSE_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct LoadAdvice {
    paused_until: Option<Instant>,
}

impl LoadAdvice {
    /// Returns whether early masks are welcome. Two operators cannot raise `quorum_backlog_percent`.
    pub fn update_advice(&mut self, quorum_backlog_percent: u8, is_shedding: bool, now: Instant) -> bool {
        if is_shedding || quorum_backlog_percent >= MAX_BACKLOG_PERCENT {
            self.paused_until = Some(now + PAUSE_DURATION);
        }
        self.paused_until.is_none_or(|time| now >= time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_or_shedding_stops_early_masks_until_thirty_seconds_after_it() {
        let (mut advice, start) = (LoadAdvice::default(), Instant::now());
        for (seconds, backlog_percent, is_shedding, expected) in [
            (0, 29, false, true),
            (1, 30, false, false),
            (30, 0, false, false),
            (31, 0, false, true),
            (32, 0, true, false),
            (62, 0, false, true),
        ] {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(advice.update_advice(backlog_percent, is_shedding, now), expected, "after {seconds} s");
        }
    }
}

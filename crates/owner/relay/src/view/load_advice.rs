//! Classifies the operators' load. Readers decide by it whether to send three masks early, and how long to wait for a query.

use std::time::Duration;

use tokio::time::Instant;
use tpir_protocol::relay::OperatorLoad;

/// Half of the backlog from which the relay sheds lookups.
const MAX_BACKLOG_PERCENT: u8 = 30;
/// Well below the 2.5 s after which a reader would repeat its query elsewhere.
const MAX_QUORUM_DELAY: Duration = Duration::from_secs(1);
/// The backlog falls as soon as the early masks stop, which must not bring them back at once.
const ADVICE_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct LoadAdvice {
    heavy_until: Option<Instant>,
    slow_until: Option<Instant>,
}

impl LoadAdvice {
    /// Two operators cannot raise `quorum_backlog_percent` or `quorum_delay`.
    pub fn update_advice(
        &mut self,
        quorum_backlog_percent: u8,
        quorum_delay: Duration,
        is_shedding: bool,
        now: Instant,
    ) -> OperatorLoad {
        if is_shedding || quorum_backlog_percent >= MAX_BACKLOG_PERCENT {
            self.heavy_until = Some(now + ADVICE_DURATION);
        }
        if quorum_delay >= MAX_QUORUM_DELAY {
            self.slow_until = Some(now + ADVICE_DURATION);
        }
        if self.slow_until > Some(now) {
            OperatorLoad::Slow
        } else if self.heavy_until > Some(now) {
            OperatorLoad::Heavy
        } else {
            OperatorLoad::Light
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_shedding_or_a_delay_changes_the_advice_until_thirty_seconds_after_it() {
        use OperatorLoad::*;
        let (mut advice, start) = (LoadAdvice::default(), Instant::now());
        for (seconds, backlog_percent, delay_ms, is_shedding, expected) in [
            (0, 29, 999, false, Light),
            (1, 30, 0, false, Heavy),
            (30, 0, 0, false, Heavy),
            (31, 0, 0, false, Light),
            (32, 0, 0, true, Heavy),
            (62, 0, 0, false, Light),
            (63, 0, 1000, false, Slow),
            (92, 30, 0, false, Slow),
            (93, 0, 0, false, Heavy),
        ] {
            let (delay, now) = (Duration::from_millis(delay_ms), start + Duration::from_secs(seconds));
            assert_eq!(advice.update_advice(backlog_percent, delay, is_shedding, now), expected, "after {seconds} s");
        }
    }
}

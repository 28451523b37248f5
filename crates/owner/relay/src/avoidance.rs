//! A period during which readers should prefer other servers, which doubles when its cause recurs.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

/// Holds the end and the duration of the latest period.
#[derive(Default)]
pub(crate) struct Avoidance(Option<(Instant, Duration)>);

impl Avoidance {
    pub fn is_active(&self, now: Instant) -> bool {
        self.0.is_some_and(|(until, _)| now < until)
    }

    /// Returns false if a period is already active. The duration doubles if the previous period ended less than its own
    /// duration ago.
    pub fn start_period(&mut self, durations: RangeInclusive<Duration>, now: Instant) -> bool {
        if self.is_active(now) {
            return false;
        }
        let recent = self.0.filter(|&(until, duration)| now < until + duration);
        let duration = recent.map_or(*durations.start(), |(_, duration)| (2 * duration).min(*durations.end()));
        self.0 = Some((now + duration, duration));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_doubles_up_to_the_limit_and_resets_after_a_quiet_one() {
        let (mut avoidance, origin) = (Avoidance::default(), Instant::now());
        let convert_seconds = |seconds| origin + Duration::from_secs(seconds);
        for (start, end) in [(0, 2), (2, 6), (7, 12), (12, 17), (22, 24)] {
            assert!(avoidance.start_period(Duration::from_secs(2)..=Duration::from_secs(5), convert_seconds(start)));
            assert!(!avoidance.start_period(Duration::ZERO..=Duration::MAX, convert_seconds(end - 1)));
            assert!(avoidance.is_active(convert_seconds(end - 1)) && !avoidance.is_active(convert_seconds(end)));
        }
    }
}

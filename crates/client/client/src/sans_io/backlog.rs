//! The lookups of one session that wait for five operators to serve a version, or for its metadata.
//!
//! A gateway collects thousands of them in a few seconds. They share their polling, and then query a few at a time,
//! since together they would overload the operators that have just caught up.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::operators::Operators;

/// The least wait before a lookup repeats a round.
pub(super) const MIN_BACKOFF: Duration = Duration::from_millis(25);

/// A lookup that has run for this long without a query joins the backlog. Its time in the driver's queue does not count:
/// the backlog would slow that queue, and so never end.
pub(super) const MIN_BACKLOG_AGE: Duration = Duration::from_millis(500);

/// A scan answers about this many queries in the time of one.
const MAX_PERMIT_COUNT: usize = 128;
/// The limit starts at this count, and returns to it while the operators are congested.
const MIN_PERMIT_COUNT: usize = 16;
/// The limit grows by one for this many released lookups, so slowly that the operators' advice follows it.
const RELEASES_PER_PERMIT: usize = 4;
/// Operators that advise a longer delay are congested. By default they shed from twice this delay.
const MAX_UNCONGESTED_DELAY: Duration = Duration::from_millis(120);
/// The limit applies to each such part of the round trip, since a query in transit loads no operator.
const ROUND_TRIP_UNIT: Duration = Duration::from_millis(75);
const MAX_ROUND_TRIP_UNIT_COUNT: usize = 8;
/// More lookups slow each other on the device, so that another process would overtake all of them again.
const MAX_OVERTAKEN_PERMIT_COUNT: usize = 16;
/// All overtaken lookups together poll once in this time.
const OVERTAKEN_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Backlog {
    next_poll_at: Duration,
    permit: Arc<()>,
    /// The lookups released since the operators were last congested.
    release_count: usize,
    released_at: Duration,
    /// When a lookup in the backlog last lacked its metadata.
    pub(super) blocked_at: Option<Duration>,
    /// Has one further reference for each overtaken lookup that waits.
    overtaken_counter: Arc<()>,
}

/// A lookup's part in the backlog.
pub(super) enum BacklogState {
    Outside,
    Waiting,
    /// Waiting after another process has overtaken a repeated attempt.
    Overtaken {
        counter: Arc<()>,
    },
    /// Released from `Overtaken`. It keeps its permit while it decodes.
    Repeating {
        _permit: Arc<()>,
    },
    Released {
        _permit: Arc<()>,
    },
}

impl BacklogState {
    /// Returns a delay for an overtaken lookup. It is random, because a whole batch is overtaken at one moment.
    pub(super) fn draw_recheck_delay(&self, rng: &mut StdRng) -> Option<Duration> {
        let Self::Overtaken { counter } = self else { return None };
        Some(OVERTAKEN_POLL_INTERVAL * rng.random_range(1..2 * Arc::strong_count(counter) as u32))
    }
}

impl Backlog {
    pub(super) fn add_overtaken_lookup(&self) -> BacklogState {
        BacklogState::Overtaken { counter: self.overtaken_counter.clone() }
    }

    /// Returns `false` if another lookup has just sent the heads that a lookup in `state` would.
    pub(super) fn try_poll(&mut self, state: &BacklogState, now: Duration) -> bool {
        if matches!(state, BacklogState::Waiting) && now < self.next_poll_at {
            return false;
        }
        self.next_poll_at = now + MIN_BACKOFF;
        true
    }

    /// Returns whether a lookup in `state` may query now. It `is_urgent` once it has used half of its timeout.
    pub(super) fn try_release(
        &mut self,
        state: &mut BacklogState,
        operators: &Operators,
        is_urgent: bool,
        now: Duration,
    ) -> bool {
        let is_new_backlog = Arc::strong_count(&self.permit) == 1 && now >= self.released_at + MIN_BACKLOG_AGE;
        if operators.get_advised_delay(now) > MAX_UNCONGESTED_DELAY || is_new_backlog {
            self.release_count = 0;
        }
        let limit = (MIN_PERMIT_COUNT + self.release_count / RELEASES_PER_PERMIT).min(MAX_PERMIT_COUNT);
        let unit_count = (operators.estimate_round_trip().div_duration_f32(ROUND_TRIP_UNIT) as usize)
            .clamp(1, MAX_ROUND_TRIP_UNIT_COUNT);
        let _permit = self.permit.clone();
        let (max_permit_count, released_state) = match state {
            BacklogState::Waiting => {
                (unit_count * if is_urgent { MAX_PERMIT_COUNT } else { limit }, BacklogState::Released { _permit })
            }
            BacklogState::Overtaken { .. } => (MAX_OVERTAKEN_PERMIT_COUNT, BacklogState::Repeating { _permit }),
            _ => return true,
        };
        let has_permit = Arc::strong_count(&self.permit) - 1 <= max_permit_count;
        if has_permit {
            *state = released_state;
            (self.release_count, self.released_at) = (self.release_count.saturating_add(1), now);
        }
        has_permit
    }
}

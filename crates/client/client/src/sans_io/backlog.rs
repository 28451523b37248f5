//! The lookups of one session that wait for five operators to serve a version, or for its metadata.
//!
//! A gateway collects thousands of them in a few seconds. They share their polling, and then query a few at a time,
//! since together they would overload the operators that have just caught up.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

/// The least wait before a lookup repeats a round.
pub(super) const MIN_BACKOFF: Duration = Duration::from_millis(25);

/// A lookup that has run for this long without a query joins the backlog. Its time in the driver's queue does not count:
/// the backlog would slow that queue, and so never end.
pub(super) const MIN_BACKLOG_AGE: Duration = Duration::from_millis(500);

/// A scan answers about this many queries in the time of one.
const MAX_PERMIT_COUNT: usize = 128;
/// More lookups slow each other on the device, so that another process would overtake all of them again.
const MAX_OVERTAKEN_PERMIT_COUNT: usize = 16;
/// All overtaken lookups together poll once in this time.
const OVERTAKEN_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Backlog {
    next_poll_at: Duration,
    permit: Arc<()>,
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

    /// Returns whether a lookup in `state` may query now.
    pub(super) fn try_release(&self, state: &mut BacklogState) -> bool {
        let _permit = self.permit.clone();
        let (max_permit_count, released_state) = match state {
            BacklogState::Waiting => (MAX_PERMIT_COUNT, BacklogState::Released { _permit }),
            BacklogState::Overtaken { .. } => (MAX_OVERTAKEN_PERMIT_COUNT, BacklogState::Repeating { _permit }),
            _ => return true,
        };
        let has_permit = Arc::strong_count(&self.permit) - 1 <= max_permit_count;
        if has_permit {
            *state = released_state;
        }
        has_permit
    }
}

//! Whether and when a lookup continues after a failed round. The inputs are reply kinds and time only.

use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT};

use super::round::Round;
use super::session::SessionState;
use crate::RefusalReason;

const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
const BACKOFF_FACTOR: u32 = 3;
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// With the backoff above, a lookup tolerates three unreachable operators for about 1.2 s.
const MAX_UNAVAILABLE_ROUND_COUNT: u32 = 6;
/// One retry distinguishes an operator that is down from one that only closed its connection.
const MAX_OVERLOADED_ROUND_COUNT: u32 = 2;

pub(super) struct RetryPolicy {
    backoff: Duration,
    unavailable_round_count: u32,
    overloaded_round_count: u32,
}

impl RetryPolicy {
    pub(super) fn new() -> Self {
        Self { backoff: INITIAL_BACKOFF, unavailable_round_count: 0, overloaded_round_count: 0 }
    }

    /// Returns the refusal that ends the lookup at once, given a query round in which no quorum has verified.
    pub(super) fn check_final_refusal(round: &Round) -> Result<(), RefusalReason> {
        if round.count_overloaded() > MAX_FAULT_COUNT {
            return Err(RefusalReason::Overloaded);
        }
        // A retry after seven answers would tell the operators nothing but the result of verification.
        if round.count_successes() == OPERATOR_COUNT {
            return Err(RefusalReason::Unverifiable);
        }
        Ok(())
    }

    /// Accounts for a failed round and returns an error if the lookup must end.
    pub(super) fn record_failure(&mut self, round: &Round, session: &SessionState) -> Result<(), RefusalReason> {
        let failed_operators = round.list_failed();
        if failed_operators.len() > MAX_FAULT_COUNT {
            self.unavailable_round_count += 1;
            if self.unavailable_round_count == MAX_UNAVAILABLE_ROUND_COUNT {
                return Err(RefusalReason::Unavailable(failed_operators));
            }
        }
        // Two liars may claim overload, so an operator that has another replica to try does not count.
        let down_count = failed_operators.iter().filter(|&&operator| !session.has_live_endpoint(operator)).count();
        if round.count_overloaded() > 0 && round.count_overloaded() + down_count > MAX_FAULT_COUNT {
            self.overloaded_round_count += 1;
            if self.overloaded_round_count == MAX_OVERLOADED_ROUND_COUNT {
                return Err(RefusalReason::Overloaded);
            }
        }
        Ok(())
    }

    /// Returns the delay before the next round and increases the following one.
    pub(super) fn take_backoff(&mut self) -> Duration {
        let next_backoff = (self.backoff * BACKOFF_FACTOR).min(MAX_BACKOFF);
        std::mem::replace(&mut self.backoff, next_backoff)
    }
}

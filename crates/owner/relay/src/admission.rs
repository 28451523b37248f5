//! Admits or sheds whole lookups, by the operators' backlog and by the relay's own load.
//!
//! The node's load controller sees the backlog as the delay of each query. It sheds a new reader at its connection, before
//! that has downloaded or sealed anything, and a connected one here.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet};
use tpir_protocol::relay_link::HEARTBEAT_INTERVAL;
use tpir_server_runtime::{GateFraction, LoadController};

use crate::operator_balance::{Backlogs, OperatorBalance};
use crate::operators::Operators;

/// An operator counts as overloaded from this backlog, at which its own controller starts to shed direct lookups.
const OVERLOAD_PERCENT: u8 = 60;
/// Outlasts the backlog after a failover, or after a pause of a host. The operators' credit bounds the queues meanwhile.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// After this time without a reply, a reader has repeated its query elsewhere.
const MIN_ABANDONING_PAUSE: Duration = Duration::from_millis(2500);
/// The time in which the relay reads the requests of such a pause.
const RESUMPTION_DURATION: Duration = Duration::from_millis(300);

pub(crate) struct Admission {
    operators: Arc<Operators>,
    controller: Arc<Mutex<LoadController>>,
    backlog_percent: AtomicU8,
    pub balance: Mutex<OperatorBalance>,
}

impl Admission {
    pub fn new(operators: Arc<Operators>, controller: Arc<Mutex<LoadController>>) -> Arc<Self> {
        controller.lock().set_grace_period(GRACE_PERIOD);
        Arc::new(Self { operators, controller, backlog_percent: 0.into(), balance: Mutex::default() })
    }

    /// Never returns.
    pub async fn monitor_backlog(self: Arc<Self>) {
        loop {
            let backlogs = self.list_backlogs();
            self.backlog_percent.store(compute_quorum_backlog(backlogs), Relaxed);
            self.balance.lock().record_backlogs(backlogs);
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Records the arrival of a query, and returns whether to forward it.
    pub fn admit_query(&self, gate_fraction: GateFraction, now: Instant) -> bool {
        let delay = LoadController::DEFAULT_MAX_DELAY * self.backlog_percent.load(Relaxed).into() / 100;
        let (priority, mut controller) = (rand::random(), self.controller.lock());
        controller.record_query(priority, gate_fraction, delay, now);
        gate_fraction.0.is_some() || priority >= controller.get_min_priority(gate_fraction, now)
    }

    /// Returns the largest backlog in the best quorum, and whether the relay sheds any lookups.
    pub fn describe_load(&self, now: Instant) -> (u8, bool) {
        (self.backlog_percent.load(Relaxed), self.is_shedding(now))
    }

    /// Returns the age of the oldest query in the best quorum.
    pub fn measure_quorum_delay(&self, now: tokio::time::Instant) -> Duration {
        let mut ages = [None; OPERATOR_COUNT];
        OperatorId::all().for_each(|id| ages[id.index()] = self.operators.get_operator(id).measure_queue_age(now));
        compute_quorum_backlog(ages)
    }

    pub fn is_shedding(&self, now: Instant) -> bool {
        self.controller.lock().get_admitted_fraction(now) < 1.0
    }

    /// Returns `Some` if a query that is read at `now` may have waited through a long pause of the relay, and holds the time
    /// from which no query has. Most of those queries have no reader any more, and would displace the others at the operators.
    pub fn find_resumption_end(&self, now: Instant) -> Option<Instant> {
        compute_resumption_end(self.controller.lock().find_pause(now), now)
    }

    /// Returns until when a query that arrives at `now` may wait for credit.
    pub fn compute_credit_deadline(&self, now: Instant) -> Instant {
        self.controller.lock().compute_grace_deadline(now)
    }

    pub fn record_answer(&self, now: Instant) {
        self.controller.lock().record_answer(now);
    }

    /// Returns whether three operators are overloaded or down, given that `full_operators` have refused a query. Two cannot
    /// make the relay shed a lookup: the reader then tries a quorum without them.
    pub fn lacks_quorum(&self, full_operators: OperatorSet) -> bool {
        let backlogs = self.list_backlogs();
        let is_overloaded = |id: OperatorId| backlogs[id.index()].is_none_or(|percent| percent >= OVERLOAD_PERCENT);
        (full_operators | OperatorSet::ALL.filter(is_overloaded)).len() > MAX_FAULT_COUNT
    }

    fn list_backlogs(&self) -> Backlogs {
        let (mut backlogs, now) = (Backlogs::default(), tokio::time::Instant::now());
        OperatorId::all()
            .for_each(|id| backlogs[id.index()] = self.operators.get_operator(id).find_backlog_percent(now));
        backlogs
    }
}

fn compute_resumption_end(pause: Range<Instant>, now: Instant) -> Option<Instant> {
    Some(pause.end + RESUMPTION_DURATION).filter(|&end| now < end && pause.end - pause.start >= MIN_ABANDONING_PAUSE)
}

/// Returns the largest backlog in the best quorum. Without a quorum it is zero, since readers should then go direct.
fn compute_quorum_backlog<T: Copy + Default + Ord>(mut backlogs: [Option<T>; OPERATOR_COUNT]) -> T {
    backlogs.sort_unstable_by_key(|backlog| backlog.map(std::cmp::Reverse));
    backlogs[MAX_FAULT_COUNT].unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_queries_just_after_a_long_pause_may_be_abandoned() {
        for (pause_ms, later_ms, expected) in [(2500, 0, true), (2500, 299, true), (2500, 300, false), (2400, 0, false)]
        {
            let start = Instant::now();
            let (mut controller, resumed_at) = (
                LoadController::new(LoadController::DEFAULT_MAX_DELAY, start),
                start + Duration::from_millis(pause_ms),
            );
            controller.get_delay(resumed_at);
            let now = resumed_at + Duration::from_millis(later_ms);
            let expected_end = expected.then(|| resumed_at + RESUMPTION_DURATION);
            assert_eq!(compute_resumption_end(controller.find_pause(now), now), expected_end, "{pause_ms}, {later_ms}");
        }
    }

    #[test]
    fn two_operators_that_are_down_or_claim_a_backlog_cause_no_shedding() {
        for (faulty, expected_percent) in [
            ([Some(255), Some(255), Some(10)], 20),
            ([None, Some(255), Some(10)], 20),
            ([None, None, Some(90)], 90),
            ([Some(80), Some(255), Some(70)], 70),
            ([None, None, None], 0),
        ] {
            let [first, second, third] = faulty;
            let backlogs = [Some(5), first, Some(20), second, Some(0), third, Some(15)];
            assert_eq!(compute_quorum_backlog(backlogs), expected_percent, "{faulty:?}");
        }
    }
}

//! The choice of five operators. Wrong answers never affect it.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{OperatorId, OperatorSet, QUORUM_SIZE, Quorum};

use super::endpoints::{EndpointPool, STALL_MARGIN};
use super::statuses::Statuses;

/// An operator that spoils an attempt is avoided for this long. The time doubles until it answers a query again.
const MIN_AVOIDANCE_DURATION: Duration = Duration::from_millis(250);
const MAX_AVOIDANCE_DURATION: Duration = Duration::from_secs(16);
/// An operator that sends nothing at all seems paused once others have answered requests sent this much later.
const PAUSE_MARGIN: Duration = Duration::from_millis(20);

pub(super) struct Operators {
    /// Indexed by [`OperatorId::index`].
    operators: Vec<Operator>,
    /// Those that have been sent a request.
    pub(super) contacted: OperatorSet,
    /// Those that the newest root document has removed or may have removed. They count as down.
    pub(super) excluded: OperatorSet,
}

struct Operator {
    endpoints: EndpointPool,
    avoided_until: Duration,
    avoidance_duration: Duration,
}

impl Operator {
    fn new(endpoints: EndpointPool) -> Self {
        Self { endpoints, avoided_until: Duration::ZERO, avoidance_duration: MIN_AVOIDANCE_DURATION }
    }
}

impl Operators {
    pub(super) fn new(pools: Vec<EndpointPool>) -> Self {
        Self {
            operators: pools.into_iter().map(Operator::new).collect(),
            contacted: OperatorSet::default(),
            excluded: OperatorSet::default(),
        }
    }

    /// Gives `operator` new endpoints, and forgets the failures of the old ones.
    pub(super) fn reset_operator(&mut self, operator: OperatorId, endpoints: EndpointPool) {
        self.operators[operator.index()] = Operator::new(endpoints);
    }

    pub(super) fn get_endpoints(&mut self, operator: OperatorId) -> &mut EndpointPool {
        &mut self.operators[operator.index()].endpoints
    }

    /// Returns the operators whose every endpoint has failed.
    pub(super) fn list_down(&self) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| !self.operators[operator.index()].endpoints.has_live_endpoint())
            | self.excluded
    }

    /// Records that `operator` refused, failed or was late in a quorum query sent at `sent_at`.
    pub(super) fn record_spoiled_attempt(&mut self, operator: OperatorId, sent_at: Duration, now: Duration) {
        let operator = &mut self.operators[operator.index()];
        if sent_at >= operator.avoided_until {
            operator.avoided_until = now + operator.avoidance_duration;
            operator.avoidance_duration = MAX_AVOIDANCE_DURATION.min(2 * operator.avoidance_duration);
        }
    }

    pub(super) fn record_answer(&mut self, operator: OperatorId, sent_at: Duration) {
        let operator = &mut self.operators[operator.index()];
        if sent_at >= operator.avoided_until {
            operator.avoidance_duration = MIN_AVOIDANCE_DURATION;
        }
    }

    /// A busy server, unlike a paused one, keeps answering earlier requests.
    pub(super) fn seems_paused(&self, operator: OperatorId, statuses: &Statuses, now: Duration) -> bool {
        let waiting_limit = statuses.get_progress_time().saturating_sub(PAUSE_MARGIN);
        !self.operators[operator.index()].endpoints.is_available(now, waiting_limit)
    }

    /// Returns the operators that are not known to be down or silent.
    pub(super) fn list_usable(&self, statuses: &Statuses, now: Duration) -> OperatorSet {
        let progress_time = statuses.get_progress_time();
        (OperatorSet::ALL - self.excluded).filter(|operator| {
            let margin = if statuses.has_replied(operator) { STALL_MARGIN } else { Duration::ZERO };
            self.operators[operator.index()].endpoints.is_available(now, progress_time.saturating_sub(margin))
        })
    }

    /// Returns five random `candidates`, or `None` if there are fewer. It prefers operators that it has used before,
    /// whose connections are open. It never prefers the fastest, which would put a fast liar in every quorum.
    pub(super) fn choose_quorum(
        &self,
        candidates: OperatorSet,
        statuses: &Statuses,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<Quorum> {
        let mut ranked: Vec<_> = (candidates.iter())
            .map(|operator| {
                let is_avoided =
                    now < self.operators[operator.index()].avoided_until || self.seems_paused(operator, statuses, now);
                let is_stale = statuses.get_range(operator, now).is_none();
                (
                    (
                        !statuses.has_replied(operator),
                        !self.contacted.contains(operator),
                        is_avoided,
                        is_stale,
                        rng.random::<u32>(),
                    ),
                    operator,
                )
            })
            .collect();
        ranked.sort_unstable();
        Quorum::new(ranked.into_iter().take(QUORUM_SIZE).map(|(_, operator)| operator).collect())
    }
}

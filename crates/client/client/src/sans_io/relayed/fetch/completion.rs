//! An operation's first attempt, if three of its masks have left early. After any failure, ordinary attempts with new
//! masks follow as if there had been none.

use std::time::Duration;

use tpir_pir::OperatorSet;

use super::{Interruption, RelayedFetch};
use crate::sans_io::deferred::run_deferred_code;
use crate::sans_io::lookup::{Lookup, RowRequirements};
use crate::sans_io::relayed::early_masks::{CompletedQuery, EarlyMasks, PreparedQuery, QueryState};

/// A relay cannot tell that one of only two or three members is late, so the reader does not wait as long as for a query.
const MIN_COMPLETION_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) enum EarlyQuery {
    Prepared(EarlyMasks),
    Completed(CompletedQuery),
}

impl RelayedFetch {
    pub fn use_prepared_query(&mut self, query: PreparedQuery) {
        (self.early_query, self.is_prepared) = (query.masks.map(EarlyQuery::Prepared), true);
    }

    /// Returns `None` if there is no early query, or if it has been discarded.
    pub(super) fn advance_early_query(
        &mut self,
        lookups: &mut [&mut Lookup],
        requirements: &RowRequirements,
        now: Duration,
    ) -> Option<Result<(), Interruption>> {
        let query = self.early_query.take()?;
        run_deferred_code(|| self.advance_taken_query(query, lookups, requirements, now))
    }

    fn advance_taken_query(
        &mut self,
        query: EarlyQuery,
        lookups: &mut [&mut Lookup],
        requirements: &RowRequirements,
        now: Duration,
    ) -> Option<Result<(), Interruption>> {
        let masks = match query {
            EarlyQuery::Completed(query) => return self.await_completed_query(query, lookups, requirements, now),
            EarlyQuery::Prepared(masks) => {
                Some(masks).filter(|masks| masks.is_usable(&self.session, requirements, now))?
            }
        };
        self.use_relay(masks.target.relay_index, now);
        if requirements.is_public_page && self.is_search {
            // This pins the search to the version of the masks.
            lookups[0].accept_relayed_row(&masks.target.snapshot, OperatorSet::default(), Duration::ZERO, now);
            self.early_query = Some(EarlyQuery::Prepared(masks));
        } else {
            let (query, exchange) = masks.complete_query(lookups, &mut self.rng, now)?;
            self.outbox.push_back(exchange);
            self.early_query = Some(EarlyQuery::Completed(query));
        }
        Some(Ok(()))
    }

    fn await_completed_query(
        &mut self,
        query: CompletedQuery,
        lookups: &mut [&mut Lookup],
        requirements: &RowRequirements,
        now: Duration,
    ) -> Option<Result<(), Interruption>> {
        let target = &query.target;
        if target.trust_revision != self.session.get_trust_revision() {
            return None;
        }
        if target.snapshot.manifest.version < requirements.min_version {
            lookups.iter_mut().for_each(|lookup| lookup.record_relayed_overtaking(now));
            return None;
        }
        let state = query.verify_replies(lookups);
        let session = self.session.clone();
        match state {
            QueryState::Failed => None,
            QueryState::Overloaded => Some(Err(Interruption::Overloaded)),
            QueryState::Verified => {
                self.record_verified_row(session.lock().get_relays(), target.relay_index, now);
                let (members, latency) = (target.members.into_iter().collect(), now.saturating_sub(query.completed_at));
                lookups
                    .iter_mut()
                    .for_each(|lookup| lookup.accept_relayed_row(&target.snapshot, members, latency, now));
                Some(Ok(()))
            }
            QueryState::Pending => {
                let (mut session, requests) = (session.lock(), query.list_requests());
                match self.await_requests(session.get_relays(), &requests, MIN_COMPLETION_TIMEOUT, requirements, now) {
                    Interruption::WaitUntil(time) => {
                        let time = if query.awaits_early_reply() { time.min(requirements.recheck_time) } else { time };
                        self.early_query = Some(EarlyQuery::Completed(query));
                        Some(Err(Interruption::WaitUntil(time)))
                    }
                    Interruption::RequestLost { .. } => None,
                    interruption => Some(Err(interruption)),
                }
            }
        }
    }
}

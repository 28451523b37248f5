//! An operation's first attempt, if three of its masks have left early. After any failure, ordinary attempts with new
//! masks follow as if there had been none.

use std::time::Duration;

use tpir_pir::OperatorSet;

use super::{Interruption, RelayedFetch};
use crate::sans_io::deferred::run_deferred_code;
use crate::sans_io::lookup::{Lookup, RowRequirements};
use crate::sans_io::relayed::early_masks::{CompletedQuery, EarlyMasks, PreparedQuery, QueryState};

/// A relay cannot tell that one of only two or three members is late, so the reader gives up after this long without a byte.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// On a slow link, the timeout is this multiple of the view's latency instead, since the upload shows no progress.
const SILENCE_LATENCY_FACTOR: u32 = 8;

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
        let mut session = self.session.lock();
        let relay = &mut session.get_relays().relays[target.relay_index];
        match state {
            QueryState::Failed => None,
            QueryState::Overloaded => Some(Err(Interruption::Overloaded(target.relay_index))),
            QueryState::Verified => {
                relay.record_verified_row();
                drop(session);
                let (members, latency) = (target.members.into_iter().collect(), now.saturating_sub(query.completed_at));
                lookups
                    .iter_mut()
                    .for_each(|lookup| lookup.accept_relayed_row(&target.snapshot, members, latency, now));
                Some(Ok(()))
            }
            QueryState::Pending => {
                let timeout = MIN_SILENCE_TIMEOUT.max(relay.latency * SILENCE_LATENCY_FACTOR);
                let silent_at = Some(query.completed_at.max(relay.progress_at) + timeout).filter(|&time| now < time)?;
                let wake_time = if query.awaits_early_reply() { requirements.recheck_time } else { silent_at };
                self.early_query = Some(EarlyQuery::Completed(query));
                Some(Err(Interruption::WaitUntil(wake_time)))
            }
        }
    }
}

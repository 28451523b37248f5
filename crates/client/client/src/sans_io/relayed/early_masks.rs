//! Three masks early: a query whose first three masks leave before its key is known, so that only two follow the key.
//!
//! The five masks are one sharing, and a second completion would reveal both rows. A [`PreparedQuery`] therefore belongs to
//! the driver and never to the session, which clones and forked processes share. Moving it into a planner is its only use.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tpir_pir::{EARLY_MASK_COUNT, MaskCompletion, OperatorId, QUORUM_SIZE, Share, generate_early_masks, xor_bytes};
use tpir_protocol::relay::{OperatorLoad, RelayedQuery};
use tpir_protocol::sealing::{QueryContext, SealedQuery};
use tpir_sealing::{AnnouncementVerifier, PadSecret, VerifiedKey};
use tpir_table::MatrixId;

use super::exchange::{QueryResult, RelayExchange, ReplySlot};
use super::request_status::RequestStatus;
use super::retries::Retries;
use crate::sans_io::LookupOptions;
use crate::sans_io::lookup::{Lookup, RowRequirements};
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::secret_query::Sharing;
use crate::sans_io::session::{Session, SessionState};
use crate::sans_io::title_search::count_page_lookups;

/// Three of the answers are this much older than the lookup. With the lease of 30 s, that keeps the promise of 60 s.
const MAX_AGE: Duration = Duration::from_secs(20);

/// What one lookup or search can have done before its key is known. It has no `Clone`, `Debug` or encoding.
///
/// ```compile_fail,E0382
/// use tpir_client::sans_io::{Planner, PreparedQuery};
/// fn complete_twice(query: PreparedQuery, first: Planner, second: Planner) {
///     first.with_prepared_query(query);
///     second.with_prepared_query(query);
/// }
/// ```
///
/// ```compile_fail,E0599
/// fn copy_query(query: tpir_client::sans_io::PreparedQuery) {
///     query.clone();
/// }
/// ```
pub struct PreparedQuery {
    /// `None` if the relay has advised against them. The operation then only saves the download of a view.
    pub(super) masks: Option<EarlyMasks>,
}

pub(super) struct EarlyMasks {
    pub target: QueryTarget,
    /// The monotonic and the wall clock before the sealing. Either may stop while a phone sleeps or its clock is set.
    started_at: [Duration; 2],
    /// One for each lookup.
    completions: Vec<MaskCompletion>,
    late_keys: Vec<Key>,
    early_request: PartialRequest,
}

/// A query of which both requests have been sent.
pub(super) struct CompletedQuery {
    pub target: QueryTarget,
    pub completed_at: Duration,
    sharings: Vec<Sharing>,
    requests: [PartialRequest; 2],
}

pub(super) struct QueryTarget {
    session: Session,
    pub relay_index: usize,
    pub trust_revision: u32,
    pub snapshot: Snapshot,
    pub members: [OperatorId; QUORUM_SIZE],
}

pub(super) enum QueryState {
    Pending,
    Verified,
    Overloaded,
    Failed,
}

type Key = (OperatorId, Arc<VerifiedKey>);

/// The request to the early or to the late members.
struct PartialRequest {
    /// In ascending order of the members.
    pad_secrets: Vec<PadSecret>,
    reply: ReplySlot,
    status: RequestStatus,
}

impl Session {
    /// Starts the query of the next lookup in `matrix`, or of the next search. Call it once [`Self::prepare_relayed`] has
    /// ended, and run the exchange. Returns `None` if the session lacks a recent view or the metadata.
    ///
    /// The relay and three operators see the time of this call, so it must not depend on a key, a term or a result. Operators
    /// scan in vain unless the operation follows within 20 s. `seed` is as in [`Lookup::new`].
    pub fn prepare_query(
        &self,
        matrix: MatrixId,
        seed: [u8; 32],
        now: Duration,
    ) -> Option<(PreparedQuery, Option<RelayExchange>)> {
        let (mut state, rng) = (self.lock(), &mut StdRng::from_seed(seed));
        let relays = state.relays.as_mut()?;
        let started_at = [now, (relays.clock)()];
        let relay_index = relays.choose_relay(&|_| true, rng, now)?;
        if relays.has_outage(now) || now < relays.relays[relay_index].blocked_until {
            return None;
        }
        let (offer, snapshot, keys_part) = state.load_first_offer(relay_index, matrix, now).ok()?;
        if offer.view.operator_load != OperatorLoad::Light {
            return Some((PreparedQuery { masks: None }, None));
        }
        let mut keys = Retries::default().choose_members(&mut state, (&offer.view, &keys_part), &offer, rng)?;
        state.get_relays().remember_offer(&offer);
        let trust_revision = state.trust_revision;
        drop(state);

        // A fixed choice would give the scans in vain to the same operators.
        keys.shuffle(rng);
        let members = std::array::from_fn(|index| keys[index].0);
        let late_keys = keys.split_off(EARLY_MASK_COUNT);
        let lookup_count =
            if matrix == MatrixId::Index { count_page_lookups(&snapshot.metadata.public_page) } else { 1 };
        let group_count = snapshot.geometry().group_count;
        let (masks, completions): (Vec<_>, _) =
            (0..lookup_count).map(|_| generate_early_masks(members, group_count, rng)).unzip();
        let target = QueryTarget { session: self.clone(), relay_index, trust_revision, snapshot, members };
        let get_shares =
            |index: usize| masks.iter().map(|masks| &masks[index]).flat_map(Share::as_bytes).copied().collect();
        let (early_request, exchange) = target.seal_request(&keys, lookup_count, &get_shares, false, rng, now)?;
        let masks = EarlyMasks { target, started_at, completions, late_keys, early_request };
        Some((PreparedQuery { masks: Some(masks) }, Some(exchange.into_preparatory())))
    }
}

impl EarlyMasks {
    /// Returns whether a lookup with `requirements` in `session` may read this query's version through it.
    pub fn is_usable(&self, session: &Session, requirements: &RowRequirements, now: Duration) -> bool {
        let (QueryTarget { relay_index, snapshot, .. }, mut state) = (&self.target, session.lock());
        let is_relay_usable = (state.get_relays().relays.get(*relay_index))
            .is_some_and(|relay| now >= relay.blocked_until && !relay.has_failed_since(self.started_at[0]));
        self.target.session.is_same_session(session)
            && self.target.trust_revision == state.trust_revision
            && is_relay_usable
            && self.is_current(&mut state, now)
            && snapshot.matrix == requirements.matrix
            && snapshot.manifest.version >= requirements.min_version
            && requirements.pinned_manifest.as_ref().is_none_or(|pinned| pinned.hash() == snapshot.manifest.hash())
            && matches!(*self.early_request.reply.lock(), None | Some(QueryResult::Answer { .. }))
    }

    fn is_current(&self, state: &mut SessionState, now: Duration) -> bool {
        let (root, unix_time) = (state.verifier.get_root(), (state.get_relays().clock)());
        let verifier = AnnouncementVerifier::new(&root, unix_time);
        let age = now.saturating_sub(self.started_at[0]).max(unix_time.saturating_sub(self.started_at[1]));
        age <= MAX_AGE && self.late_keys.iter().all(|(_, key)| verifier.is_key_current(key))
    }

    /// Seals the last two masks of each of `lookups`. Call it only if [`Self::is_usable`].
    pub fn complete_query(
        self,
        lookups: &mut [&mut Lookup],
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<(CompletedQuery, RelayExchange)> {
        let Self { target, completions, late_keys, early_request, .. } = self;
        if lookups.len() != completions.len() {
            return None;
        }
        let late_members = [late_keys[0].0, late_keys[1].0];
        let sharings = Vec::from_iter(lookups.iter_mut().zip(completions).map(|(lookup, completion)| {
            lookup.record_relayed_attempt(&target.snapshot);
            lookup.get_query().complete_sharing(&target.snapshot, completion, late_members)
        }));
        let get_shares = |index: usize| {
            sharings.iter().flat_map(|sharing| sharing.get_share(late_members[index])).copied().collect()
        };
        // A lookup of a record follows a search.
        let needs_view = target.snapshot.matrix == MatrixId::Index;
        let (late_request, exchange) =
            target.seal_request(&late_keys, sharings.len(), &get_shares, needs_view, rng, now)?;
        Some((
            CompletedQuery { target, completed_at: now, sharings, requests: [early_request, late_request] },
            exchange,
        ))
    }
}

impl QueryTarget {
    /// `get_shares` returns the concatenated shares for the key at an index of `keys`.
    fn seal_request(
        &self,
        keys: &[Key],
        share_count: usize,
        get_shares: &dyn Fn(usize) -> Vec<u8>,
        needs_view: bool,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<(PartialRequest, RelayExchange)> {
        let Snapshot { manifest, matrix, .. } = &self.snapshot;
        let context = QueryContext {
            version: manifest.version,
            manifest_hash: manifest.hash(),
            matrix: *matrix,
            is_full: false,
            share_count: share_count.try_into().ok()?,
        };
        let (mut ciphertexts, mut pad_secrets) = (Vec::new(), Vec::new());
        for index in OperatorId::all().filter_map(|operator| keys.iter().position(|(id, _)| *id == operator)) {
            let (operator, key) = &keys[index];
            let (ciphertext, pad_secret) = key.seal_shares(&context, &get_shares(index), rng).ok()?;
            ciphertexts.push((*operator, key.get_id(), ciphertext));
            pad_secrets.push(pad_secret);
        }
        let members =
            ciphertexts.iter().map(|(id, key_id, ciphertext)| (*id, SealedQuery { key_id: *key_id, ciphertext }));
        let answer_bytes = (share_count * self.snapshot.geometry().answer_bytes()).try_into().ok()?;
        let query = RelayedQuery { context, answer_bytes, needs_view, members: members.collect() };
        let (id, timeout) = (self.session.lock().allocate_round_id(), LookupOptions::default().timeout);
        let exchange =
            RelayExchange::for_query(&self.session, self.relay_index, (id, self.trust_revision), &query, timeout, now);
        let reply = ReplySlot::default();
        let request = PartialRequest { pad_secrets, reply: reply.clone(), status: exchange.get_status() };
        Some((request, exchange.with_reply_slot(reply)))
    }
}

impl CompletedQuery {
    /// Verifies the rows once both replies have arrived. The result depends only on the errors in the answers.
    pub fn verify_replies(&self, lookups: &mut [&mut Lookup]) -> QueryState {
        let (snapshot, answer_bytes) = (&self.target.snapshot, self.target.snapshot.geometry().answer_bytes());
        let replies = self.requests.each_ref().map(|request| request.reply.lock());
        let mut answers = Vec::new();
        for (request, reply) in self.requests.iter().zip(&replies) {
            match &**reply {
                Some(QueryResult::Answer { nonces, sum }) => answers.push((&request.pad_secrets, nonces, sum)),
                Some(QueryResult::Overloaded) => return QueryState::Overloaded,
                Some(QueryResult::Failed { .. } | QueryResult::NoReply) => return QueryState::Failed,
                None => {}
            }
        }
        if answers.len() < self.requests.len() {
            return QueryState::Pending;
        }
        let mut rows = vec![0; self.sharings.len() * answer_bytes];
        for (pad_secrets, nonces, sum) in answers {
            xor_bytes(&mut rows, sum);
            for (secret, nonce) in pad_secrets.iter().zip(nonces) {
                (0..).zip(rows.chunks_mut(answer_bytes)).for_each(|(index, row)| secret.remove_pad(nonce, index, row));
            }
        }
        let is_verified = lookups.len() == self.sharings.len()
            && (lookups.iter_mut().zip(&self.sharings).zip(rows.chunks(answer_bytes)))
                .all(|((lookup, sharing), row)| lookup.get_query().verify_sum(sharing, snapshot, row.into()));
        if is_verified { QueryState::Verified } else { QueryState::Failed }
    }

    /// Returns the early and the late request. Both count as sent at the completion.
    pub fn list_requests(&self) -> [RequestStatus; 2] {
        let [mut early, late] = self.requests.each_ref().map(|request| request.status.clone());
        (early.sent_at, early.upload_bytes) = (late.sent_at, if early.is_pending() { early.upload_bytes } else { 0 });
        [early, late]
    }

    /// Returns whether the reply that a preparation awaits, and that therefore wakes no planner, is outstanding.
    pub fn awaits_early_reply(&self) -> bool {
        self.requests[0].reply.lock().is_none()
    }
}

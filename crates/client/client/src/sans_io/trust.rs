//! How a session follows root documents. None of it depends on a key.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, OperatorId};
use tpir_protocol::deployment::{ClientConfig, OperatorDescriptor};
use tpir_protocol::encode;
use tpir_protocol::root::{RootRequest, RootUpdate, hash_node_key};
use tpir_table::{MatrixId, RootChain, RootDocument, VerifiedChain};

use super::config::InvalidConfig;
use super::manifests::ManifestCache;
use super::operator_list::Changes;
use super::request::{Request, RequestContext, RequestKind};
use super::session::{Session, SessionState};
use crate::RefusalReason;

/// What a driver needs to authenticate servers.
#[derive(Clone, Debug)]
pub struct Trust {
    /// The newest document that the client knows.
    pub root: Arc<RootDocument>,
    /// The operators in use, in order of id.
    pub operators: Arc<[OperatorDescriptor]>,
    /// The serial of the document from which `operators` come.
    pub operators_serial: u64,
}

impl Trust {
    pub fn from_config(config: &ClientConfig) -> Result<Self, InvalidConfig> {
        let root = ManifestCache::new(config)?.get_root();
        Ok(Self { operators_serial: root.serial, root, operators: config.operators.as_slice().into() })
    }

    /// `public_key` is the DER-encoded `SubjectPublicKeyInfo` of a server's certificate.
    pub fn is_key_revoked(&self, public_key: &[u8]) -> bool {
        self.root.revoked_node_keys.contains(&hash_node_key(public_key))
    }
}

impl Session {
    /// Starts at zero, and rises at least whenever [`Self::get_trust`] and [`Self::export_root_record`] change.
    pub fn get_trust_revision(&self) -> u32 {
        self.lock().trust_revision
    }

    pub fn get_trust(&self) -> Trust {
        let SessionState { verifier, operator_list, .. } = &*self.lock();
        let (operators, operators_serial) = (operator_list.get_operators().clone(), operator_list.get_serial());
        Trust { root: verifier.get_root(), operators, operators_serial }
    }

    /// Returns whether the operators have changed in a way that this session does not follow by itself.
    pub fn is_config_outdated(&self) -> bool {
        self.lock().operator_list.has_rejected_proposal()
    }

    /// Returns `false` for a request to an operator that a root document has removed, and for a share to one that it may
    /// have removed. A driver cancels such a request, even a queued one, and reports it as failed. For a share, the
    /// result turns `false` only when [`Self::get_trust_revision`] rises. It is also `false` for a request that was created
    /// during its operator's [rate limit](Self::handle_rate_limit), and for a browser's request to an operator without a URL.
    pub fn is_request_permitted(&self, context: &RequestContext) -> bool {
        let state = self.lock();
        let is_share = matches!(context.kind, RequestKind::Query { .. });
        let is_blocked = state.operators.is_rate_limited(context.operator, context.sent_at)
            || state.operators.get_endpoint_pool(context.operator).is_closed();
        context.trust_revision >= state.operator_revisions[context.operator.index()]
            && !is_blocked
            && !(is_share && state.operators.excluded.contains(context.operator))
            && (state.operator_list.lacks_descriptors()
                || !state.operator_list.list_excluded().contains(context.operator))
    }
}

impl SessionState {
    /// Moves to the newest document of `chain` if that is a valid successor, and forgets what it rejects.
    pub(super) fn adopt_chain(&mut self, chain: &VerifiedChain) {
        if chain.get_document().serial > self.verifier.get_root().serial && self.verifier.may_replace_chain(chain) {
            self.replace_chain(chain);
        }
    }

    /// Adopts the `chain` that `operator` holds if it continues the session's, or if it may replace that and most operators
    /// hold its root key.
    pub(super) fn process_chain(&mut self, operator: OperatorId, chain: &RootChain) {
        let Some(chain) = self.verifier.verify_chain(chain) else { return };
        self.adopt_chain(&chain);
        if !self.operator_chains.record_chain(operator, chain, &self.verifier) {
            return;
        }
        let previous_conflicts = self.operator_chains.conflicting;
        self.operator_chains.update_conflicts(&self.verifier);
        let majority_chain = self.operator_chains.find_majority_chain();
        if let Some(chain) = majority_chain.filter(|chain| self.verifier.may_replace_chain(chain)).cloned() {
            self.replace_chain(&chain);
        } else if self.operator_chains.conflicting != previous_conflicts {
            self.trust_revision += 1;
            self.update_exclusions();
        }
    }

    fn update_exclusions(&mut self) {
        self.operators.excluded = self.operator_list.list_excluded() | self.operator_chains.conflicting;
    }

    pub(super) fn replace_chain(&mut self, chain: &VerifiedChain) {
        self.verifier.replace_chain(chain);
        self.trust_revision += 1;
        self.operator_chains.update_conflicts(&self.verifier);
        self.reset_proposal();
        for matrix in [MatrixId::Records, MatrixId::Index] {
            self.matrices[matrix].previous_choice = None;
            self.matrices[matrix].cache.retain(|snapshot| self.verifier.is_trusted(&snapshot.manifest));
        }
    }

    pub(super) fn reset_proposal(&mut self) {
        self.operator_list.reset_proposal(&self.verifier.get_root());
        self.update_exclusions();
    }

    /// Returns whether no quorum can be queried until some operator has sent the newest document's descriptors.
    pub(super) fn awaits_descriptors(&self) -> bool {
        self.operator_list.lacks_descriptors() && self.operators.excluded.len() > MAX_FAULT_COUNT
    }

    /// Returns the requests for confirmation of a new list of operators, if any are due.
    pub(super) fn create_root_requests(&mut self, rng: &mut StdRng, now: Duration) -> Vec<Request> {
        let operators = self.operator_list.take_due_operators(now);
        let create_request = |operator| {
            let body = encode(&RootRequest { serial: self.operator_list.get_serial(), update: None });
            let round_id = self.allocate_round_id();
            Request::new(self.create_context(operator, &[], round_id, RequestKind::Root, rng, now), body.into())
        };
        operators.iter().map(create_request).collect()
    }

    /// Counts `update` as a confirmation by `operator` if it ends in the newest document.
    pub(super) fn process_root_update(&mut self, operator: OperatorId, update: RootUpdate) {
        self.process_chain(operator, &update.chain);
        let root = self.verifier.get_root();
        if self.operator_list.has_proposal()
            && self.verifier.verify_chain(&update.chain).is_some_and(|chain| *chain.get_document() == *root)
            && let Some(changes) = self.operator_list.record_confirmation(operator, &root, update.operators)
        {
            self.apply_operator_changes(changes);
        }
        self.update_exclusions();
    }

    pub(super) fn apply_operator_changes(&mut self, changes: Changes) {
        self.trust_revision += 1;
        for (operator, endpoints) in changes {
            self.operator_revisions[operator.index()] = self.trust_revision;
            self.operators.reset_operator(operator, endpoints);
            self.operator_chains.forget_chain(operator);
        }
        if let Some(relays) = &mut self.relays {
            relays.set_direct_quorum(self.operators.has_direct_quorum());
        }
    }

    /// Returns `reason`, or the outdated configuration if that can have caused it.
    pub(super) fn explain_refusal(&mut self, reason: RefusalReason) -> RefusalReason {
        use RefusalReason::{NoCommonVersion, OutdatedConfig, RelaysFailed, TimedOut, Unavailable};
        let lacks_operators = matches!(reason, Unavailable(_) | RelaysFailed(_) | TimedOut | NoCommonVersion { .. });
        let has_conflict = !self.operator_chains.conflicting.is_empty();
        let is_outdated =
            lacks_operators && (has_conflict || self.operator_list.has_proposal() || self.has_unknown_signing_key());
        if is_outdated { OutdatedConfig(reason.into()) } else { reason }
    }

    /// One of three operators is honest, and its head would have carried any chain that this session can follow.
    fn has_unknown_signing_key(&mut self) -> bool {
        let manifests = self.statuses.list_claimed_manifests();
        manifests.filter(|signed| self.verifier.has_unknown_signer(signed)).count() > MAX_FAULT_COUNT
    }
}

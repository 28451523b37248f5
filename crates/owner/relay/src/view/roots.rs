//! Chooses the root document that the view offers.
//!
//! A reader needs five announcements of one document, and the mirrors learn a new document one after another, or not at all
//! before the owner publishes it. The view therefore keeps an earlier document until five operators can serve under the
//! newest. The newest one's revocations, retirements and replacements apply at once. See `journal/offered-root-document.md`.

use std::sync::Arc;

use tpir_pir::{MAX_FAULT_COUNT, OperatorId, QUORUM_SIZE};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_server_runtime::RootState;
use tpir_table::ManifestVerifier;

use super::claims::{Claims, Replicas};
use super::keys::{KeySelector, SelectedKeys};
use crate::known_root::KnownRoot;
use crate::operators::Operators;

pub(super) struct RootSelector {
    /// The relay's own document.
    pub newest: Arc<KnownRoot>,
    /// The operators under `newest`.
    pub descriptors: Vec<OperatorDescriptor>,
    /// The earlier documents that an honest operator announces.
    earlier_roots: Vec<Arc<KnownRoot>>,
}

impl RootSelector {
    pub fn new(root_state: &RootState, verifier: &ManifestVerifier) -> Self {
        let newest = KnownRoot::read_newest(root_state, verifier).into();
        Self { newest, descriptors: root_state.get_newest_deployment().operators, earlier_roots: Vec::new() }
    }

    /// Returns whether the relay has adopted another document since the previous call.
    pub fn update_newest(&mut self, root_state: &RootState, verifier: &ManifestVerifier) -> bool {
        let is_outdated = verifier.get_root().serial != self.newest.document.serial;
        if is_outdated {
            let previous = std::mem::replace(self, Self::new(root_state, verifier));
            self.earlier_roots = [previous.earlier_roots, vec![previous.newest]].concat();
        }
        is_outdated
    }

    /// Returns the newest document under which five operators serve, or else the one under which the most do.
    pub fn select_root(
        &mut self,
        operators: &Operators,
        keys: &KeySelector,
        replicas: &Replicas,
    ) -> (Arc<KnownRoot>, SelectedKeys, Claims) {
        // A relay that has started with a newer deployment file than the operators' knows their document only from its links.
        for id in OperatorId::all() {
            let links = operators.get_operator(id).links.load();
            for root in links.iter().filter_map(|link| link.lock_state()?.root.clone()) {
                let is_earlier = root.document.serial < self.newest.document.serial;
                if is_earlier && self.earlier_roots.iter().all(|other| other.hash != root.hash) {
                    self.earlier_roots.push(root);
                }
            }
        }
        self.earlier_roots.retain(|root| keys.list_announcers(&root.hash).len() > MAX_FAULT_COUNT);
        let offers = self.earlier_roots.iter().chain([&self.newest]).map(|root| {
            let selected_keys = keys.select_keys(&root.hash, replicas);
            let claims = replicas.select_claims(|id| Some(selected_keys[id.index()].as_ref()?.1.get_id()));
            (root.clone(), selected_keys, claims)
        });
        let best_offer =
            offers.max_by_key(|(root, _, claims)| (claims.list_serving().len().min(QUORUM_SIZE), root.document.serial));
        best_offer.expect("the newest document is always an offer")
    }
}

//! The root chain that each operator has shown, from which a session detects a rival chain of a former root key.
//!
//! Both chains are validly signed, so only the operators can decide between them. See `journal/bugs/K13-rival-root-chain.md`.

use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet};
use tpir_table::{RootDocument, VerifiedChain};

use super::manifests::ManifestCache;

/// Three colluders cannot move a client to their chain.
const MIN_HOLDER_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct OperatorChains {
    /// Each chain starts at the configuration's document.
    chains: [Option<VerifiedChain>; OPERATOR_COUNT],
    /// The operators whose chain conflicts with the session's. One of the two chains may hide their removal.
    pub(super) conflicting: OperatorSet,
}

impl OperatorChains {
    /// The serial of the session's own document would hide a rival chain with a lower one.
    pub(super) fn get_known_serial(&self, operator: OperatorId, verifier: &ManifestCache) -> u64 {
        self.get_document(operator).map_or(verifier.get_configured_serial(), |document| document.serial)
    }

    pub(super) fn forget_chain(&mut self, operator: OperatorId) {
        self.chains[operator.index()] = None;
        self.conflicting = self.conflicting.filter(|id| id != operator);
    }

    /// Returns whether `chain` is newer than the previous one of `operator`.
    pub(super) fn record_chain(
        &mut self,
        operator: OperatorId,
        chain: VerifiedChain,
        verifier: &ManifestCache,
    ) -> bool {
        let is_newer = chain.get_document().serial > self.get_known_serial(operator, verifier);
        if is_newer {
            self.chains[operator.index()] = Some(chain);
        }
        is_newer
    }

    /// Call this after the session has adopted every chain that continues its own.
    pub(super) fn update_conflicts(&mut self, verifier: &ManifestCache) {
        let root = verifier.get_root();
        let is_conflicting = |document: &RootDocument| {
            document.root_key != root.root_key
                && !verifier.get_chain().is_some_and(|chain| chain.has_rotation_after(document))
        };
        self.conflicting = OperatorSet::ALL.filter(|id| self.get_document(id).is_some_and(is_conflicting));
    }

    /// Returns the newest conflicting chain whose root key [`MIN_HOLDER_COUNT`] operators hold.
    pub(super) fn find_majority_chain(&self) -> Option<&VerifiedChain> {
        let list_chains = || self.conflicting.iter().filter_map(|id| self.chains[id.index()].as_ref());
        let count_holders = |key| list_chains().filter(|other| other.get_document().root_key == key).count();
        let candidates = list_chains().filter(|chain| count_holders(chain.get_document().root_key) >= MIN_HOLDER_COUNT);
        candidates.max_by_key(|chain| chain.get_document().serial)
    }

    fn get_document(&self, operator: OperatorId) -> Option<&RootDocument> {
        self.chains[operator.index()].as_ref().map(VerifiedChain::get_document)
    }
}

//! The root chain that each operator has shown, from which a session detects a rival chain of a former root key.
//!
//! Both chains are validly signed, so only the operators can decide between them. See `journal/bugs/K13-rival-root-chain.md`.

use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet};
use tpir_table::{RootChain, RootDocument};

use super::manifests::ManifestCache;

/// Three colluders cannot move a client to their chain.
const MIN_HOLDER_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct OperatorChains {
    /// Each chain leads from the configuration's document to the one beside it.
    chains: [Option<(RootDocument, RootChain)>; OPERATOR_COUNT],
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

    /// Returns whether `chain` is valid, and newer than the previous one of `operator`.
    pub(super) fn record_chain(&mut self, operator: OperatorId, chain: &RootChain, verifier: &ManifestCache) -> bool {
        if chain.get_claimed_serial() <= self.get_known_serial(operator, verifier) {
            return false;
        }
        let Some(document) = verifier.verify_chain(chain) else { return false };
        self.chains[operator.index()] = Some((document, chain.clone()));
        true
    }

    /// Call this after the session has adopted every chain that continues its own.
    pub(super) fn update_conflicts(&mut self, verifier: &ManifestCache) {
        let root = verifier.get_root();
        let is_conflicting = |document: &RootDocument| {
            document.root_key != root.root_key
                && !matches!(document.verify_successor(verifier.get_chain()), Ok(Some(_)))
        };
        self.conflicting = OperatorSet::ALL.filter(|id| self.get_document(id).is_some_and(is_conflicting));
    }

    /// Returns the newest conflicting chain whose root key [`MIN_HOLDER_COUNT`] operators hold.
    pub(super) fn find_majority_chain(&self) -> Option<&RootChain> {
        let list_chains = || self.conflicting.iter().filter_map(|id| self.chains[id.index()].as_ref());
        let count_holders = |key| list_chains().filter(|(other, _)| other.root_key == key).count();
        let candidates = list_chains().filter(|(document, _)| count_holders(document.root_key) >= MIN_HOLDER_COUNT);
        candidates.max_by_key(|(document, _)| document.serial).map(|(_, chain)| chain)
    }

    fn get_document(&self, operator: OperatorId) -> Option<&RootDocument> {
        self.chains[operator.index()].as_ref().map(|(document, _)| document)
    }
}

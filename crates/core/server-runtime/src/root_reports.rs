//! Whether the root key with which a node starts is still the owner's.
//!
//! The node may have missed a rotation. The holder of the former key can then sign a successor that verifies as well as the
//! owner's, so only the other nodes can decide between them. See `journal/root-key-confirmation.md`.

use std::collections::HashMap;

use tpir_pir::{MAX_FAULT_COUNT, QUORUM_SIZE};
use tpir_protocol::root::RootUpdate;
use tpir_table::{PublisherKey, RootDocument, VerifiedChain};

use crate::PeerIdentity;

/// So many operators include an honest one.
pub(crate) const MIN_OPERATOR_COUNT: usize = MAX_FAULT_COUNT + 1;

/// The newest update that each organisation has sent, or `None` if it has replied that it knows no newer document.
#[derive(Default)]
pub(crate) struct RootReports(HashMap<PeerIdentity, Option<RootUpdate>>);

/// The valid reports, verified from the node's current document.
pub(crate) struct Tally {
    current_key: PublisherKey,
    /// The organisations that know no successor.
    current_parties: Vec<PeerIdentity>,
    successors: Vec<(PeerIdentity, RootUpdate, VerifiedChain)>,
}

impl RootReports {
    pub fn record_report(&mut self, party: PeerIdentity, update: Option<RootUpdate>) {
        let get_serial = |update: &Option<RootUpdate>| update.as_ref().map(|update| update.chain.get_claimed_serial());
        let entry = self.0.entry(party).or_default();
        // An organisation has several nodes, of which one may lag.
        if get_serial(&update) >= get_serial(entry) {
            *entry = update;
        }
    }

    pub fn into_updates(self) -> impl Iterator<Item = RootUpdate> {
        self.0.into_values().flatten()
    }

    /// `offer` is an update from an anonymous sender. It can cause a conflict, but counts for no operator.
    pub fn create_tally(&self, current: &RootDocument, offer: Option<&RootUpdate>) -> Tally {
        let mut tally = Tally { current_key: current.root_key, current_parties: Vec::new(), successors: Vec::new() };
        let reports = self.0.iter().map(|(&party, update)| (party, update.as_ref()));
        for (party, update) in reports.chain(offer.map(|offer| (PeerIdentity::Anonymous, Some(offer)))) {
            match update.map(|update| (update, update.verify_chain(current))) {
                None | Some((_, Ok(None))) => tally.current_parties.push(party),
                Some((update, Ok(Some(chain)))) => tally.successors.push((party, update.clone(), chain)),
                Some((_, Err(_))) => {}
            }
        }
        tally
    }
}

impl Tally {
    /// Returns the organisations with a valid report.
    pub fn iterate_parties(&self) -> impl Iterator<Item = PeerIdentity> {
        let parties = self.current_parties.iter().copied().chain(self.successors.iter().map(|&(party, ..)| party));
        parties.filter(|&party| party != PeerIdentity::Anonymous)
    }

    pub fn has_successor(&self) -> bool {
        !self.successors.is_empty()
    }

    /// Returns the root key that [`QUORUM_SIZE`] operators hold. The others are too few to establish a rival one.
    pub fn find_confirmed_key(&self) -> Option<PublisherKey> {
        let count_current =
            |key| if key == self.current_key { count_operators(self.current_parties.iter().copied()) } else { 0 };
        let mut keys = self.iterate_successor_keys().chain([self.current_key]);
        keys.find(|&key| count_current(key) + self.count_successor_holders(key) >= QUORUM_SIZE)
    }

    /// Returns the newest root key if all successors lie on one chain. Otherwise returns the one that more operators hold
    /// than any other, if they are at least [`MIN_OPERATOR_COUNT`].
    pub fn choose_root_key(&self) -> Option<PublisherKey> {
        let iterate_chains = || self.successors.iter().map(|(.., chain)| chain);
        let continues_all_chains = |chain: &&VerifiedChain| {
            let mut documents = iterate_chains().map(VerifiedChain::get_document);
            documents.all(|other| other.root_key == chain.get_document().root_key || chain.has_rotation_after(other))
        };
        let has_most_holders = |&key: &PublisherKey| {
            let holder_count = self.count_successor_holders(key);
            let mut other_keys = self.iterate_successor_keys().filter(|&other| other != key);
            holder_count >= MIN_OPERATOR_COUNT
                && other_keys.all(|other| self.count_successor_holders(other) < holder_count)
        };
        let newest_key = iterate_chains().find(continues_all_chains).map(|chain| chain.get_document().root_key);
        newest_key.or_else(|| self.iterate_successor_keys().find(has_most_holders))
    }

    /// Returns the successors that end in `root_key`, newest first.
    pub fn into_updates(mut self, root_key: PublisherKey) -> Vec<RootUpdate> {
        self.successors.retain(|(.., chain)| chain.get_document().root_key == root_key);
        self.successors.sort_by_key(|(.., chain)| std::cmp::Reverse(chain.get_document().serial));
        self.successors.into_iter().map(|(_, update, _)| update).collect()
    }

    fn iterate_successor_keys(&self) -> impl Iterator<Item = PublisherKey> {
        self.successors.iter().map(|(.., chain)| chain.get_document().root_key)
    }

    fn count_successor_holders(&self, key: PublisherKey) -> usize {
        let holders = self.successors.iter().filter(|(.., chain)| chain.get_document().root_key == key);
        count_operators(holders.map(|&(party, ..)| party))
    }
}

pub(crate) fn count_operators(parties: impl Iterator<Item = PeerIdentity>) -> usize {
    parties.filter(|party| matches!(party, PeerIdentity::Operator(_))).count()
}

#[cfg(test)]
mod tests {
    use tpir_fixtures::deployment::TestDeployment;
    use tpir_fixtures::table::get_signing_key;
    use tpir_pir::OperatorId;
    use tpir_protocol::deployment::OperatorDescriptor;
    use tpir_table::{RootChain, SigningKey};

    use super::*;
    use crate::RootState;

    /// Passes one update for each character of `senders` to a new relay, from operators 1 and up. `o` is the owner's rotation,
    /// and `c` the configured document. Returns the serial that the relay ends with.
    fn receive_updates(senders: &str) -> u64 {
        let (deployment, former_key) = (TestDeployment::generate().deployment.clone(), get_signing_key());
        let operator_hashes = deployment.operators.iter().map(OperatorDescriptor::compute_hash).collect();
        let template = RootDocument { operator_hashes, ..deployment.verify_root().unwrap() };
        let sign_document = |serial, root_key: SigningKey, revoked_node_keys| {
            let document = RootDocument { serial, root_key: (&root_key).into(), revoked_node_keys, ..template.clone() };
            RootChain::default().append(&document, &former_key, &root_key)
        };
        let state = RootState::new(&deployment).unwrap();
        for (operator, sender) in OperatorId::all().zip(senders.chars()) {
            let chain = match sender {
                'c' => RootChain::default(),
                'o' => sign_document(2, SigningKey::from_bytes(&[102; 32]), Vec::new()),
                // A rotation and a revocation that the former key has signed.
                'r' => sign_document(50, SigningKey::from_bytes(&[103; 32]), Vec::new()),
                _ => sign_document(60, former_key.clone(), vec![[1; 32]]),
            };
            _ = state.record_link_update(operator, RootUpdate { chain, operators: deployment.operators.clone() });
        }
        let serial = state.verifier.get_root().serial;
        assert_eq!(state.revocations.contains(&[1; 32]), serial == 60, "{senders}");
        serial
    }

    #[test]
    fn two_operators_establish_no_document_of_a_former_key_in_any_order() {
        for senders in ["rrooo", "xxooo", "rxooo", "oroxo", "oorro", "ooorr", "xxoccoo", "xoocco"] {
            assert_eq!(receive_updates(senders), 2, "{senders}");
        }
        for senders in ["r", "xx", "rro", "xxoo", "oxc"] {
            assert_eq!(receive_updates(senders), 0, "{senders}");
        }
    }

    #[test]
    fn one_operators_document_is_adopted_once_the_others_have_shown_no_rival() {
        for (senders, expected_serial) in [("xcc", 60), ("cco", 2), ("cccccx", 60), ("ccccco", 2)] {
            assert_eq!(receive_updates(senders), expected_serial, "{senders}");
        }
    }
}

//! Decides to which operators a reader may seal, and follows the root documents that a relay shows.

use std::sync::Arc;

use bytes::Bytes;
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet};
use tpir_protocol::decode;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::relay::{KeyList, View};
use tpir_protocol::root::RootUpdate;
use tpir_protocol::sealing::Announcement;
use tpir_sealing::{AnnouncementVerifier, VerifiedKey};
use tpir_table::Hash;

use crate::sans_io::session::SessionState;

/// The result of each operator's latest announcement.
#[derive(Default)]
pub(super) struct KeyCache([Option<CachedKey>; OPERATOR_COUNT]);

struct CachedKey {
    /// The key list, the announcement and the session's trust revision.
    inputs: (Hash, Announcement, u32),
    key: Arc<VerifiedKey>,
}

impl SessionState {
    /// Returns the key of `operator` only if its announcement verifies, is unexpired and unrevoked, and names exactly the
    /// session's root document, and that document does not remove the operator. `keys_part` is the view's key list.
    pub(super) fn find_sealing_key(
        &mut self,
        view: &View,
        keys_part: &Bytes,
        operator: OperatorId,
    ) -> Option<Arc<VerifiedKey>> {
        let announcement =
            view.announcements[operator.index()].clone().filter(|_| !self.operators.excluded.contains(operator))?;
        let (root, descriptors) = (self.verifier.get_root(), self.operator_list.get_operators().clone());
        let (inputs, relays) = ((view.keys_part, announcement, self.trust_revision), self.get_relays());
        let (verifier, cached) =
            (AnnouncementVerifier::new(&root, (relays.clock)()), &mut relays.keys.0[operator.index()]);
        if cached.as_ref().is_none_or(|cached| cached.inputs != inputs) {
            let key = verify_key(&verifier, view, &decode(keys_part).ok()?, &descriptors[operator.index()])?;
            *cached = Some(CachedKey { inputs, key: key.into() });
        }
        cached.as_ref().map(|cached| cached.key.clone()).filter(|key| verifier.is_key_current(key))
    }

    /// Returns whether `view` has a newer root document or a rival one, or may confirm the operators of the session's own.
    pub(super) fn needs_root_part(&self, view: &View) -> bool {
        let (root, list) = (self.verifier.get_root(), &self.operator_list);
        let root_hash = root.compute_hash();
        view.root_serial > root.serial
            || view.announcements.iter().flatten().any(|announcement| announcement.root_hash != root_hash)
            || view.root_serial == root.serial && list.has_proposal() && !list.has_rejected_proposal()
    }

    /// Counts each valid announcement of the document in `root_part` as if its operator had sent that document. The relay's
    /// own word counts for nothing, so it can neither confirm a new operator nor move the session to a rival chain.
    pub(super) fn process_root_part(&mut self, view: &View, root_part: &Bytes, keys_part: &Bytes) -> Option<()> {
        let (update, keys) = (decode::<RootUpdate>(root_part).ok()?, decode(keys_part).ok()?);
        let chain = self.verifier.verify_chain(&update.chain)?;
        // The announcements are checked against this document's revocations, which must include the session's.
        let document =
            Some(chain.get_document()).filter(|document| document.keeps_restrictions_of(&self.verifier.get_root()))?;
        let verifier = AnnouncementVerifier::new(document, (self.get_relays().clock)());
        let descriptors = self.operator_list.get_operators().clone();
        let announcers =
            OperatorSet::ALL.filter(|id| verify_key(&verifier, view, &keys, &descriptors[id.index()]).is_some());
        announcers.iter().for_each(|operator| self.process_root_update(operator, update.clone()));
        Some(())
    }
}

fn verify_key(
    verifier: &AnnouncementVerifier,
    view: &View,
    keys: &KeyList,
    operator: &OperatorDescriptor,
) -> Option<VerifiedKey> {
    let index = operator.id.index();
    verifier.verify_announcement(operator, keys[index].as_ref()?, view.announcements[index].as_ref()?).ok()
}

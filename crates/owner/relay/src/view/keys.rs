//! Chooses the sealing key that the view offers for each operator.

use std::sync::Arc;

use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::sealing::AnnouncedKey;
use tpir_sealing::{AnnouncementError, AnnouncementVerifier, VerifiedKey};

use crate::operators::Operators;

/// Verifies each announcement once. It must be replaced when the root document changes.
#[derive(Default)]
pub(super) struct KeySelector {
    /// The announcements that the links had at the previous call.
    results: Vec<(OperatorId, AnnouncedKey, Result<Arc<VerifiedKey>, AnnouncementError>)>,
}

impl KeySelector {
    /// Returns each operator's valid announcement whose key the most responsive replicas hold, and the latest of those.
    pub fn select_keys(
        &mut self,
        operators: &Operators,
        descriptors: &[OperatorDescriptor],
        verifier: &AnnouncementVerifier,
    ) -> [Option<(AnnouncedKey, Arc<VerifiedKey>)>; OPERATOR_COUNT] {
        let mut previous_results = std::mem::take(&mut self.results);
        std::array::from_fn(|index| {
            let descriptor = &descriptors[index];
            let links = operators.get_operator(descriptor.id).links.load();
            for announced in Vec::from_iter(links.iter().filter_map(|link| link.lock_state()?.announced_key.clone())) {
                let is_same =
                    |(id, other, _): &(OperatorId, AnnouncedKey, _)| *id == descriptor.id && *other == announced;
                if let Some(position) = previous_results.iter().position(is_same) {
                    self.results.push(previous_results.swap_remove(position));
                } else if !self.results.iter().any(is_same) {
                    let result = verify_key(descriptor, &announced, verifier).map(Arc::new);
                    self.results.push((descriptor.id, announced, result));
                }
            }
            let offers =
                self.results.iter().filter(|(id, ..)| *id == descriptor.id).filter_map(|(_, announced, result)| {
                    let key = result.as_ref().ok().filter(|key| verifier.is_key_current(key))?;
                    let key_id = key.get_id();
                    let states = links.iter().filter_map(|link| link.lock_state());
                    let holder_count =
                        states.filter(|state| !state.is_silent() && state.status.key_ids.contains(&key_id)).count();
                    Some(((holder_count, announced.announcement.expires_at_unix_seconds, key_id), announced, key))
                });
            offers.max_by_key(|&(rank, ..)| rank).map(|(_, announced, key)| (announced.clone(), key.clone()))
        })
    }
}

fn verify_key(
    operator: &OperatorDescriptor,
    AnnouncedKey { key, announcement }: &AnnouncedKey,
    verifier: &AnnouncementVerifier,
) -> Result<VerifiedKey, AnnouncementError> {
    verifier.verify_announcement(operator, key, announcement).inspect_err(|error| {
        // The mirrors learn of a new root document one after another.
        if *error != AnnouncementError::OtherRoot {
            tracing::warn!(operator = %operator.id, %error, "not offering an operator's sealing key");
        }
    })
}

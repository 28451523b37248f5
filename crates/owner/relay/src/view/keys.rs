//! Verifies the operators' announcements, and chooses the sealing key that the view offers for each operator.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::relay_link::MAX_HELD_KEY_COUNT;
use tpir_protocol::sealing::{AnnouncedKey, Announcement};
use tpir_sealing::{AnnouncementVerifier, VerifiedKey};
use tpir_table::{Hash, RootDocument};

use super::claims::Replicas;
use crate::operators::Operators;

/// In order of operator id.
pub(super) type SelectedKeys = [Option<(AnnouncedKey, Arc<VerifiedKey>)>; OPERATOR_COUNT];

/// Each operator's announcements, of any root document. Each is verified once for each newest document.
#[derive(Default)]
pub(super) struct KeySelector {
    /// That of the document whose revocations and operators the entries were verified against.
    root_serial: u64,
    entries: [Vec<KeyEntry>; OPERATOR_COUNT],
}

struct KeyEntry {
    announced: AnnouncedKey,
    /// `None` if the announcement is invalid or has expired.
    key: Option<Arc<VerifiedKey>>,
    /// Whether no link has this announcement any more, because its mirror has moved to another root document.
    is_superseded: bool,
}

impl KeySelector {
    /// Reads the links' announcements. One that a link has replaced with that of another root document stays until it
    /// expires, since scan servers keep its secret. `newest_root` may revoke it, and `descriptors` may replace its operator.
    pub fn update_keys(
        &mut self,
        operators: &Operators,
        newest_root: &RootDocument,
        descriptors: &[OperatorDescriptor],
    ) {
        let verifier = AnnouncementVerifier::new(newest_root, UNIX_EPOCH.elapsed().unwrap_or_default());
        let is_root_new = std::mem::replace(&mut self.root_serial, newest_root.serial) != newest_root.serial;
        for (descriptor, entries) in descriptors.iter().zip(&mut self.entries) {
            let links = operators.get_operator(descriptor.id).links.load();
            let current = Vec::from_iter(links.iter().filter_map(|link| link.lock_state()?.announced_key.clone()));
            let mut superseded_count = 0;
            entries.retain_mut(|entry| {
                let Announcement { root_hash, expires_at_unix_seconds, .. } = entry.announced.announcement;
                let is_renewal = |AnnouncedKey { announcement: other, .. }: &AnnouncedKey| {
                    other.root_hash == root_hash && other.expires_at_unix_seconds >= expires_at_unix_seconds
                };
                if is_root_new {
                    entry.key = verify_key(descriptor, &entry.announced, &verifier);
                }
                entry.key.take_if(|key| !verifier.with_root_hash(root_hash).is_key_current(key));
                entry.is_superseded = !current.contains(&entry.announced);
                let is_kept = entry.is_superseded
                    && entry.key.is_some()
                    && !current.iter().any(is_renewal)
                    && superseded_count < MAX_HELD_KEY_COUNT;
                superseded_count += usize::from(is_kept);
                is_kept || !entry.is_superseded
            });
            for announced in current {
                if entries.iter().all(|entry| entry.announced != announced) {
                    let key = verify_key(descriptor, &announced, &verifier);
                    entries.push(KeyEntry { announced, key, is_superseded: false });
                }
            }
        }
    }

    /// Returns the operators that have a valid announcement of the document with `root_hash`.
    pub fn list_announcers(&self, root_hash: &Hash) -> OperatorSet {
        OperatorSet::ALL.filter(|id| self.iterate_valid_keys(id, root_hash).next().is_some())
    }

    /// Returns each operator's announcement of the document with `root_hash` whose key ranks highest by
    /// [`Replicas::rank_key`], and the latest of those.
    pub fn select_keys(&self, root_hash: &Hash, replicas: &Replicas) -> SelectedKeys {
        let mut selected_keys = SelectedKeys::default();
        for id in OperatorId::all() {
            let offers = self.iterate_valid_keys(id, root_hash).filter_map(|(entry, key)| {
                let (holder_rank, announced) = (replicas.rank_key(id, &key.get_id()), &entry.announced);
                let rank = (holder_rank, announced.announcement.expires_at_unix_seconds, key.get_id());
                (holder_rank.is_some() || !entry.is_superseded).then_some((rank, announced, key))
            });
            let best_offer = offers.max_by_key(|&(rank, ..)| rank);
            selected_keys[id.index()] = best_offer.map(|(_, announced, key)| (announced.clone(), key.clone()));
        }
        selected_keys
    }

    fn iterate_valid_keys(
        &self,
        id: OperatorId,
        root_hash: &Hash,
    ) -> impl Iterator<Item = (&KeyEntry, &Arc<VerifiedKey>)> {
        let entries = self.entries[id.index()].iter();
        let entries = entries.filter(move |entry| entry.announced.announcement.root_hash == *root_hash);
        entries.filter_map(|entry| Some((entry, entry.key.as_ref()?)))
    }
}

fn verify_key(
    operator: &OperatorDescriptor,
    AnnouncedKey { key, announcement }: &AnnouncedKey,
    verifier: &AnnouncementVerifier,
) -> Option<Arc<VerifiedKey>> {
    let result = verifier.with_root_hash(announcement.root_hash).verify_announcement(operator, key, announcement);
    let log_error =
        |error: &_| tracing::warn!(operator = %operator.id, %error, "not offering an operator's sealing key");
    result.inspect_err(log_error).ok().map(Arc::new)
}

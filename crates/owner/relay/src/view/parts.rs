//! The parts that recent views have named.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use tpir_protocol::relay::hash_part;
use tpir_table::Hash;

/// A reader may need a part for as long as operators serve the version of its view, and then for a slow download.
const RETENTION: Duration = Duration::from_secs(60);
/// A bulk import can bring a new checkpoint with every version.
const MAX_BYTES: usize = 128 << 20;

/// Each part is stored with the time of the last view that named it.
#[derive(Default)]
pub(super) struct PartStore(HashMap<Hash, (Bytes, Instant)>);

impl PartStore {
    /// Returns the part's name.
    pub fn insert_part(&mut self, part: Bytes, now: Instant) -> Hash {
        let hash = hash_part(&part);
        self.0.insert(hash, (part, now));
        hash
    }

    pub fn find_part(&self, hash: &Hash) -> Option<Bytes> {
        self.0.get(hash).map(|(part, _)| part.clone())
    }

    /// Keeps every part that was inserted at `now`.
    pub fn evict_unused_parts(&mut self, now: Instant) {
        self.0.retain(|_, (_, used_at)| now < *used_at + RETENTION);
        while self.0.values().map(|(part, _)| part.len()).sum::<usize>() > MAX_BYTES
            && let Some(oldest_time) = self.0.values().map(|&(_, used_at)| used_at).min().filter(|&time| time < now)
        {
            self.0.retain(|_, (_, used_at)| *used_at > oldest_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_evicted_by_age_and_oldest_first_by_size() {
        let (mut store, start) = (PartStore::default(), Instant::now());
        let get_time = |seconds: u8| start + Duration::from_secs(seconds.into());
        let hashes = [0, 1, 2].map(|index| store.insert_part(vec![index; MAX_BYTES / 2].into(), get_time(index)));
        for (seconds, expected) in [(2, [false, true, true]), (61, [false, false, true])] {
            store.evict_unused_parts(get_time(seconds));
            assert_eq!(hashes.map(|hash| store.find_part(&hash).is_some()), expected, "after {seconds} s");
        }
    }
}

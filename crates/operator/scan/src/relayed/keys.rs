//! The secrets with which this server opens sealed queries. They come from the mirror, and exist only in memory.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use parking_lot::RwLock;
use tokio::time::{sleep, timeout};
use tpir_protocol::decode;
use tpir_protocol::relay_link::MAX_HELD_KEY_COUNT;
use tpir_protocol::sealing::{AnnouncedKey, KeyId, MAX_ANNOUNCED_KEY_BYTES, SEALING_KEY_PATH, SealingKeyReply};
use tpir_sealing::{ANNOUNCEMENT_LIFETIME, OpeningKey};

use crate::feed::WarningLog;
use crate::lease::Timestamp;
use crate::mirror_link::MirrorLink;

/// Readers who have a new root document cannot use this operator until the next poll, so the interval is short.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// A key is erased this long after its last announcement has expired. A query may be under way until then.
const ERASURE_DELAY: Duration = Duration::from_secs(30);

/// The most recently announced key comes first.
#[derive(Default)]
pub(crate) struct SealingKeys(RwLock<Vec<HeldKey>>);

struct HeldKey {
    id: KeyId,
    opening_key: Arc<OpeningKey>,
    announced_key: AnnouncedKey,
    announced_at: Timestamp,
}

impl SealingKeys {
    /// Fetches each new key and announcement from `mirror`, and erases old keys. Never returns.
    pub(crate) async fn follow_mirror(self: Arc<Self>, mirror: Arc<MirrorLink>) {
        let mut warnings = WarningLog::default();
        loop {
            match self.fetch_key(&mirror).await {
                Ok(()) => warnings = WarningLog::default(),
                Err(error) => warnings.log_error("cannot fetch the sealing key, which relayed lookups need", &error),
            }
            self.erase_old_keys(Timestamp::now());
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) fn find_key(&self, id: &KeyId) -> Option<Arc<OpeningKey>> {
        self.0.read().iter().find(|key| key.id == *id).map(|key| key.opening_key.clone())
    }

    pub(super) fn list_key_ids(&self) -> Vec<KeyId> {
        self.0.read().iter().map(|key| key.id).collect()
    }

    pub(crate) fn get_announced_key(&self) -> Option<AnnouncedKey> {
        self.0.read().first().map(|key| key.announced_key.clone())
    }

    async fn fetch_key(&self, mirror: &MirrorLink) -> Result<()> {
        let client = mirror.get_client();
        let reply =
            timeout(POLL_TIMEOUT, client.post(SEALING_KEY_PATH, Bytes::new(), MAX_ANNOUNCED_KEY_BYTES)).await??;
        self.insert_key(decode(&reply)?, Timestamp::now())
    }

    fn insert_key(
        &self,
        SealingKeyReply { secret_seed, announced_key }: SealingKeyReply,
        now: Timestamp,
    ) -> Result<()> {
        let id = announced_key.key.compute_id();
        let opening_key = self.find_key(&id).unwrap_or_else(|| Arc::new(OpeningKey::from_seed(&secret_seed)));
        ensure!(
            announced_key.key.public_key == opening_key.get_public_key(),
            "the mirror's secret does not match its key"
        );
        let mut keys = self.0.write();
        keys.retain(|key| key.id != id);
        keys.insert(0, HeldKey { id, opening_key, announced_key, announced_at: now });
        keys.truncate(MAX_HELD_KEY_COUNT);
        Ok(())
    }

    fn erase_old_keys(&self, now: Timestamp) {
        self.0.write().retain(|key| now.duration_since(key.announced_at) < ANNOUNCEMENT_LIFETIME + ERASURE_DELAY);
    }
}

#[cfg(test)]
mod tests {
    use tpir_protocol::sealing::{Announcement, CertifiedKey};

    use super::*;

    fn create_reply(seed_byte: u8) -> SealingKeyReply {
        let public_key = OpeningKey::from_seed(&[seed_byte; 32]).get_public_key().to_vec().into();
        let announcement = Announcement { root_hash: [0; 32], expires_at_unix_seconds: 0, signature: Bytes::new() };
        let key = CertifiedKey { public_key, certificate: Bytes::new() };
        SealingKeyReply { secret_seed: [seed_byte; 32], announced_key: AnnouncedKey { key, announcement } }
    }

    #[test]
    fn a_replaced_key_outlasts_its_last_announcement_and_is_then_erased() {
        let (keys, start) = (SealingKeys::default(), Timestamp::now());
        let get_time = |seconds| Timestamp { since_boot: start.since_boot + Duration::from_secs(seconds), ..start };
        for (seed_byte, seconds) in [(1, 0), (1, 600), (2, 601), (2, 740)] {
            keys.insert_key(create_reply(seed_byte), get_time(seconds)).unwrap();
        }
        let [old_id, new_id] = [1, 2].map(|seed_byte| create_reply(seed_byte).announced_key.key.compute_id());
        for (seconds, expected_ids) in [(749, vec![new_id, old_id]), (750, vec![new_id]), (890, vec![])] {
            keys.erase_old_keys(get_time(seconds));
            assert_eq!(keys.list_key_ids(), expected_ids, "after {seconds} s");
        }
    }
}

//! Generates, rotates and announces the key to which readers seal this operator's queries.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use tokio::time::Instant;
use tpir_pir::OperatorId;
use tpir_protocol::encode;
use tpir_protocol::sealing::{AnnouncedKey, Announcement, CertifiedKey, SealingKeyReply};
use tpir_replication::http::RouteError;
use tpir_sealing::{ANNOUNCEMENT_LIFETIME, OpeningKey, encode_announcement};
use tpir_server_runtime::{PeerIdentity, PeerKey};
use tpir_table::{Hash, ManifestVerifier, RootDocument};
use tpir_transport::Identity;
use zeroize::Zeroizing;

/// A key is replaced at each multiple of this on the wall clock. All operators therefore replace theirs together, and a
/// reader downloads the list of keys once for all of them.
const ROTATION_PERIOD: Duration = Duration::from_secs(600);
/// An announcement's expiry is a multiple of this, so that all scan servers receive the same one.
const RENEWAL_PERIOD: Duration = Duration::from_secs(10);

pub(crate) struct KeyAnnouncer {
    operator: OperatorId,
    identity: Identity,
    verifier: ManifestVerifier,
    /// It exists only in memory, and only from a scan server's request until the end of its period.
    current_key: Mutex<Option<CurrentKey>>,
}

struct CurrentKey {
    secret_seed: Zeroizing<[u8; 32]>,
    public_key: Vec<u8>,
    root_hash: Hash,
    replaced_at: Instant,
}

impl KeyAnnouncer {
    pub(crate) fn new(operator: OperatorId, identity: Identity, verifier: ManifestVerifier) -> Arc<Self> {
        Arc::new(Self { operator, identity, verifier, current_key: Mutex::default() })
    }

    /// Returns the key of `root`, with a new announcement. Returns `None` if this node's key is not an Ed25519 key.
    fn announce_key(
        self: &Arc<Self>,
        root: &RootDocument,
        current_key: &mut Option<CurrentKey>,
    ) -> Option<SealingKeyReply> {
        let (root_hash, unix_seconds) = (root.compute_hash(), UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        current_key.take_if(|key| key.root_hash != root_hash);
        let key = current_key.get_or_insert_with(|| self.generate_key(root_hash, unix_seconds));
        let expires_at_unix_seconds =
            unix_seconds - unix_seconds % RENEWAL_PERIOD.as_secs() + ANNOUNCEMENT_LIFETIME.as_secs();
        let message =
            encode_announcement(root.table_id, self.operator, &key.public_key, &root_hash, expires_at_unix_seconds);
        let (certificate, signature) = self.identity.sign_message(&message)?;
        let announced_key = AnnouncedKey {
            key: CertifiedKey { public_key: key.public_key.clone().into(), certificate: certificate.to_vec().into() },
            announcement: Announcement { root_hash, expires_at_unix_seconds, signature: signature.into() },
        };
        Some(SealingKeyReply { secret_seed: *key.secret_seed, announced_key })
    }

    /// Also schedules the key's erasure.
    fn generate_key(self: &Arc<Self>, root_hash: Hash, unix_seconds: u64) -> CurrentKey {
        let mut secret_seed = Zeroizing::new([0; 32]);
        getrandom::fill(&mut *secret_seed).expect("the operating system's random generator is available");
        let replaced_at =
            Instant::now() + ROTATION_PERIOD - Duration::from_secs(unix_seconds % ROTATION_PERIOD.as_secs());
        let announcer = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep_until(replaced_at).await;
            announcer.current_key.lock().take_if(|key| key.replaced_at <= replaced_at);
        });
        let public_key = OpeningKey::from_seed(&secret_seed).get_public_key().into();
        CurrentKey { secret_seed, public_key, root_hash, replaced_at }
    }
}

pub(super) async fn serve_sealing_key(
    State(announcer): State<Arc<KeyAnnouncer>>,
    Extension(identity): Extension<PeerIdentity>,
    peer_key: Option<Extension<PeerKey>>,
) -> Result<Response, RouteError> {
    let mut current_key = announcer.current_key.lock();
    let root = announcer.verifier.get_root();
    // The connection of a revoked node closes a moment after `root` applies, and it must not receive the key of `root`.
    let is_revoked = peer_key.is_none_or(|Extension(PeerKey(key))| root.revoked_node_keys.contains(&key));
    if identity != PeerIdentity::Operator(announcer.operator) || is_revoked {
        return Err(RouteError::Forbidden);
    }
    Ok(match announcer.announce_key(&root, &mut current_key) {
        Some(reply) => encode(&reply).into_response(),
        None => (StatusCode::NOT_IMPLEMENTED, "announcing a sealing key needs an Ed25519 node key").into_response(),
    })
}

//! Verification of manifests, with one signature check per version.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_table::{Hash, Manifest, PublisherKey, SignedManifest, TableId};

const CACHE_CAPACITY: usize = 32;

/// A manifest of the configured table with a valid signature.
pub(super) struct VerifiedManifest {
    signed: SignedManifest,
    hash: Hash,
}

impl VerifiedManifest {
    pub(super) fn get(&self) -> &Manifest {
        self.signed.get_unverified()
    }

    pub(super) fn signed(&self) -> &SignedManifest {
        &self.signed
    }

    pub(super) fn hash(&self) -> Hash {
        self.hash
    }

    pub(super) fn version(&self) -> u64 {
        self.get().version
    }
}

pub(super) struct ManifestVerifier {
    table_id: TableId,
    publisher_key: PublisherKey,
    /// Most recently verified first.
    cache: VecDeque<Arc<VerifiedManifest>>,
}

impl ManifestVerifier {
    pub(super) fn new(table_id: TableId, publisher_key: PublisherKey) -> Self {
        Self { table_id, publisher_key, cache: VecDeque::new() }
    }

    pub(super) fn verify(&mut self, signed: &SignedManifest) -> Option<Arc<VerifiedManifest>> {
        if let Some(cached) = self.cache.iter().find(|cached| cached.get() == signed.get_unverified()) {
            return Some(cached.clone());
        }
        let manifest = signed.verify(&self.publisher_key).ok().filter(|manifest| manifest.table_id == self.table_id)?;
        let verified = Arc::new(VerifiedManifest { signed: signed.clone(), hash: manifest.compute_hash() });
        self.cache.truncate(CACHE_CAPACITY - 1);
        self.cache.push_front(verified.clone());
        Some(verified)
    }
}

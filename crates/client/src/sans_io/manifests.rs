//! Verification of manifests, with one signature check per version.

use std::collections::VecDeque;

use tpir_table::{ManifestVerifier, SignedManifest, VerifiedManifest};

const CACHE_CAPACITY: usize = 32;

pub(super) struct ManifestCache {
    verifier: ManifestVerifier,
    /// Most recently verified first.
    manifests: VecDeque<VerifiedManifest>,
}

impl ManifestCache {
    pub(super) fn new(verifier: ManifestVerifier) -> Self {
        Self { verifier, manifests: VecDeque::new() }
    }

    pub(super) fn verify(&mut self, signed: &SignedManifest) -> Option<VerifiedManifest> {
        if let Some(cached) = self.manifests.iter().find(|cached| cached.signed() == signed) {
            return Some(cached.clone());
        }
        let manifest = self.verifier.verify(signed).ok()?;
        self.manifests.truncate(CACHE_CAPACITY - 1);
        self.manifests.push_front(manifest.clone());
        Some(manifest)
    }
}

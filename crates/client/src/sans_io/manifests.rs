//! Verification of manifests, with one signature check per version.

use std::collections::VecDeque;

use tpir_table::{ManifestVerifier, RootChain, SignedManifest, VerifiedManifest};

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

    pub(super) fn get_root_serial(&self) -> u64 {
        self.verifier.get_root().serial
    }

    /// Adopts a newer root document, and forgets the manifests that the old one admitted. Returns `None` if `chain` is
    /// invalid.
    pub(super) fn update_root(&mut self, chain: &RootChain) -> Option<bool> {
        let is_newer = self.verifier.update_root(chain).ok()?;
        if is_newer {
            self.manifests.clear();
        }
        Some(is_newer)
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

//! Verification of manifests under the newest root document, with one signature check per version.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_protocol::deployment::ClientConfig;
use tpir_table::{ManifestVerifier, RootChain, RootDocument, SignedManifest, TableError, VerifiedManifest};

use super::config::InvalidConfig;

const CACHE_CAPACITY: usize = 32;

pub(super) struct ManifestCache {
    verifier: ManifestVerifier,
    configured_root: Arc<RootDocument>,
    configured_chain: RootChain,
    /// Leads from `configured_root` to the verifier's document. Empty while they are the same.
    chain: RootChain,
    /// Most recently verified first.
    manifests: VecDeque<VerifiedManifest>,
}

impl ManifestCache {
    pub(super) fn new(config: &ClientConfig) -> Result<Self, InvalidConfig> {
        let verifier = ManifestVerifier::new(config.table_id, config.publisher_key);
        verifier.update_root(&config.root_chain).map_err(|error| InvalidConfig::RootChain(error.to_string()))?;
        Ok(Self {
            configured_root: verifier.get_root(),
            configured_chain: config.root_chain.clone(),
            verifier,
            chain: RootChain::default(),
            manifests: VecDeque::new(),
        })
    }

    pub(super) fn get_root(&self) -> Arc<RootDocument> {
        self.verifier.get_root()
    }

    pub(super) fn get_chain(&self) -> &RootChain {
        &self.chain
    }

    /// Returns the newest document of `chain`, if the chain leads there from the configuration's document.
    pub(super) fn verify_chain(&self, chain: &RootChain) -> Option<RootDocument> {
        if !chain.is_empty() && *chain == self.chain {
            return Some((*self.get_root()).clone());
        }
        self.configured_root
            .verify_successor(chain)
            .ok()?
            .filter(|root| root.keeps_restrictions_of(&self.configured_root))
    }

    pub(super) fn get_configured_serial(&self) -> u64 {
        self.configured_root.serial
    }

    /// Abandons the current chain if `chain` shows that its root key has been rotated, and returns whether it did. It undoes
    /// no rotation, retirement or revocation, so a key that this session knows as former can cause no replacement.
    pub(super) fn replace_chain(&mut self, chain: &RootChain) -> bool {
        let (current, serial) = (self.get_root(), self.configured_root.serial);
        let is_rotated = |root: RootDocument| root.root_key != current.root_key && root.keeps_restrictions_of(&current);
        if !self.verify_chain(chain).is_some_and(is_rotated)
            || !chain.skip_through(serial).keeps_rotations_of(&self.chain.skip_through(serial))
        {
            return false;
        }
        self.reset_chain();
        self.update_root(chain)
    }

    /// Returns to the configuration's document.
    pub(super) fn reset_chain(&mut self) {
        self.verifier = ManifestVerifier::new(self.configured_root.table_id, self.verifier.get_first_root_key());
        self.verifier.update_root(&self.configured_chain).expect("`new` has verified this chain");
        self.chain = RootChain::default();
        self.manifests.clear();
    }

    /// Moves to the newest document of `chain` if that is a valid successor, and returns whether it did.
    pub(super) fn update_root(&mut self, chain: &RootChain) -> bool {
        let current = self.get_root();
        let successor = current.verify_successor(chain).ok().flatten();
        let Some(document) = successor.filter(|document| document.keeps_restrictions_of(&current)) else {
            return false;
        };
        // A liar could omit the changes of root key that this session knows. After a restart it would need them.
        if self.verify_chain(chain) != Some(document) || self.verifier.update_root(chain).is_err() {
            return false;
        }
        self.chain = chain.clone();
        self.manifests.clear();
        true
    }

    pub(super) fn verify(&mut self, signed: &SignedManifest) -> Option<VerifiedManifest> {
        self.verify_or_explain(signed).ok()
    }

    /// Returns whether the newest root document admits `manifest`, which an older one may have verified.
    pub(super) fn is_trusted(&mut self, manifest: &VerifiedManifest) -> bool {
        self.verify(manifest.signed()).is_some()
    }

    pub(super) fn has_unknown_signer(&mut self, signed: &SignedManifest) -> bool {
        matches!(self.verify_or_explain(signed), Err(TableError::UnknownSigningKey { .. }))
    }

    fn verify_or_explain(&mut self, signed: &SignedManifest) -> Result<VerifiedManifest, TableError> {
        if let Some(cached) = self.manifests.iter().find(|cached| cached.signed() == signed) {
            return Ok(cached.clone());
        }
        let manifest = self.verifier.verify(signed)?;
        self.manifests.truncate(CACHE_CAPACITY - 1);
        self.manifests.push_front(manifest.clone());
        Ok(manifest)
    }
}

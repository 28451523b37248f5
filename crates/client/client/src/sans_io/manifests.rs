//! Verification of manifests under the newest root document, with one signature check per version.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_protocol::deployment::ClientConfig;
use tpir_table::{
    ManifestVerifier, RootChain, RootDocument, SignedManifest, TableError, VerifiedChain, VerifiedManifest,
};

use super::config::InvalidConfig;

const CACHE_CAPACITY: usize = 32;

pub(super) struct ManifestCache {
    verifier: ManifestVerifier,
    configured_root: Arc<RootDocument>,
    configured_chain: RootChain,
    /// Leads from `configured_root` to the verifier's document. `None` while they are the same.
    chain: Option<VerifiedChain>,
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
            chain: None,
            manifests: VecDeque::new(),
        })
    }

    pub(super) fn get_root(&self) -> Arc<RootDocument> {
        self.verifier.get_root()
    }

    pub(super) fn get_chain(&self) -> Option<&VerifiedChain> {
        self.chain.as_ref()
    }

    /// Includes the configuration's changes of root key, for a process that shares the store with an older configuration.
    pub(super) fn export_chain(&self) -> RootChain {
        self.get_chain().map(|chain| self.configured_chain.append_chain(chain)).unwrap_or_default()
    }

    /// Returns the steps from the configuration's document to the newest one of `chain`. Every received or stored chain
    /// passes through here.
    pub(super) fn verify_chain(&self, chain: &RootChain) -> Option<VerifiedChain> {
        if chain.is_empty() {
            return None;
        }
        if *chain == self.export_chain() {
            return self.chain.clone();
        }
        let verified = self.configured_root.verify_chain(chain).ok()?;
        verified.filter(|verified| verified.get_document().keeps_restrictions_of(&self.configured_root))
    }

    pub(super) fn get_configured_serial(&self) -> u64 {
        self.configured_root.serial
    }

    /// Returns whether the current root key has authorized `chain`, and `chain` undoes no retirement or revocation.
    /// A key that this session knows as former can therefore replace nothing.
    pub(super) fn may_replace_chain(&self, chain: &VerifiedChain) -> bool {
        let (current, document) = (self.get_root(), chain.get_document());
        (document.root_key == current.root_key || chain.is_key_rotated(current.root_key))
            && document.keeps_restrictions_of(&current)
    }

    pub(super) fn replace_chain(&mut self, chain: &VerifiedChain) {
        self.verifier = self.verifier.with_root(chain);
        self.chain = Some(chain.clone());
        self.manifests.clear();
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

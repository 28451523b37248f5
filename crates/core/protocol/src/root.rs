//! How root documents spread. Every node serves this route to anybody, since a chain authenticates itself.

use serde::{Deserialize, Serialize};
use tpir_table::{Hash, RootChain, RootDocument, TableError, VerifiedChain};

use crate::deployment::OperatorDescriptor;

/// `POST` [`RootRequest`], answered with [`RootReply`].
pub const ROOT_PATH: &str = "/v1/root";
/// Upper bound on an encoded request or reply.
pub const MAX_ROOT_MESSAGE_BYTES: usize = 2 * RootChain::MAX_BYTES;

/// A chain, with the operators whose hashes its newest document lists.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootUpdate {
    pub chain: RootChain,
    pub operators: Vec<OperatorDescriptor>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RootRequest {
    /// The serial of the sender's newest document.
    pub serial: u64,
    /// The receiver adopts it if it is newer than its own.
    pub update: Option<RootUpdate>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RootReply {
    pub serial: u64,
    /// Two copies of the owner's key directory can sign different documents with one serial.
    pub document_hash: Hash,
    /// Present if `serial` exceeds the request's.
    pub update: Option<RootUpdate>,
}

impl RootUpdate {
    /// Like [`RootDocument::verify_successor`], and checks that the result lists exactly `self.operators`.
    pub fn verify(&self, current: &RootDocument) -> Result<Option<RootDocument>, TableError> {
        Ok(self.verify_chain(current)?.map(|verified| verified.get_document().clone()))
    }

    /// Like [`Self::verify`], with the steps from `current` to the result.
    pub fn verify_chain(&self, current: &RootDocument) -> Result<Option<VerifiedChain>, TableError> {
        let Some(verified) = current.verify_chain(&self.chain)? else { return Ok(None) };
        let hashes = Vec::from_iter(self.operators.iter().map(OperatorDescriptor::compute_hash));
        if verified.get_document().operator_hashes != hashes {
            return Err(TableError::InvalidRootChain("its newest document lists other operators"));
        }
        if !verified.get_document().keeps_restrictions_of(current) {
            return Err(TableError::InvalidRootChain(
                "it undoes a revocation or a retirement, so it was signed from an outdated deployment file",
            ));
        }
        Ok(Some(verified))
    }
}

/// Returns the hash by which a root document revokes the DER-encoded `SubjectPublicKeyInfo` in `public_key`.
pub fn hash_node_key(public_key: &[u8]) -> Hash {
    blake3::hash(public_key).into()
}

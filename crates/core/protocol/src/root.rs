//! How root documents spread. Every node serves this route to anybody, since a chain authenticates itself.

use serde::{Deserialize, Serialize};
use tpir_table::{Hash, RootChain, RootDocument, TableError};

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
        let document = current.verify_successor(&self.chain)?;
        let hashes = Vec::from_iter(self.operators.iter().map(OperatorDescriptor::compute_hash));
        if document.as_ref().is_some_and(|document| document.operator_hashes != hashes) {
            return Err(TableError::InvalidRootChain("its newest document lists other operators"));
        }
        if document.as_ref().is_some_and(|document| !document.keeps_restrictions_of(current)) {
            return Err(TableError::InvalidRootChain(
                "it undoes a revocation or a retirement, so it was signed from an outdated deployment file",
            ));
        }
        Ok(document)
    }
}

/// Returns the hash by which a root document revokes the DER-encoded `SubjectPublicKeyInfo` in `public_key`.
pub fn hash_node_key(public_key: &[u8]) -> Hash {
    blake3::hash(public_key).into()
}

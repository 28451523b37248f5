//! A verified root document in the form in which a view offers it.

use std::sync::Arc;

use bytes::Bytes;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::encode;
use tpir_protocol::root::RootUpdate;
use tpir_server_runtime::RootState;
use tpir_table::{Hash, ManifestVerifier, RootChain, RootDocument};

pub(crate) struct KnownRoot {
    pub document: Arc<RootDocument>,
    pub hash: Hash,
    /// The encoded [`RootUpdate`].
    pub part: Bytes,
}

impl KnownRoot {
    /// Returns the relay's own document. `verifier` is that of `root_state`.
    pub fn read_newest(root_state: &RootState, verifier: &ManifestVerifier) -> Self {
        loop {
            let (document, update) = (verifier.get_root(), root_state.get_update());
            // Otherwise a link has brought a document between the two reads.
            if verifier.get_root().serial == document.serial {
                return Self::new(document, &update);
            }
        }
    }

    /// Returns the document of a scan server's `update`, which may be older than the relay's. Returns `None` unless the
    /// owner has signed it and its operators.
    pub fn verify_update(RootUpdate { chain, operators }: &RootUpdate, root_state: &RootState) -> Option<Self> {
        let verified = root_state.verify_whole_chain(chain)?;
        let document = verified.get_document();
        let has_signed_operators =
            operators.iter().map(OperatorDescriptor::compute_hash).eq(document.operator_hashes.iter().copied());
        // The new chain lacks any unsigned bytes that the sender has added.
        let update = RootUpdate { chain: RootChain::default().append_chain(&verified), operators: operators.clone() };
        has_signed_operators.then(|| Self::new(document.clone().into(), &update))
    }

    fn new(document: Arc<RootDocument>, update: &RootUpdate) -> Self {
        Self { hash: document.compute_hash(), document, part: encode(update).into() }
    }
}

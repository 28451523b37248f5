//! A version that a relay offers.

use std::sync::Arc;

use tpir_pir::OperatorSet;
use tpir_protocol::relay::View;
use tpir_table::VerifiedManifest;

/// A candidate of a view whose manifest has verified.
#[derive(Clone)]
pub(super) struct Offer {
    pub manifest: VerifiedManifest,
    pub view: Arc<View>,
    pub candidate_index: usize,
}

impl Offer {
    /// Returns the operators that claimed to serve the version.
    pub fn list_operators(&self) -> OperatorSet {
        self.view.candidates[self.candidate_index].operators
    }
}

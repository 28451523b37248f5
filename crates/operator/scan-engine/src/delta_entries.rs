//! The positions and versions of consecutive deltas, from which a query's correction is selected.

use crate::known_answer::CheckFailure;
use crate::update::Target;

#[derive(Default)]
pub(crate) struct DeltaEntries {
    /// For each delta, the version that introduced it and the planes that it changed.
    pub items: Vec<(u64, Target)>,
    /// The known answers cover only the deltas' bytes, so `items` needs a check of its own.
    parity: u64,
}

impl DeltaEntries {
    pub fn get_newest_version(&self) -> u64 {
        self.items.last().map_or(0, |&(version, _)| version)
    }

    /// `checksum_target` is the target that came with the delta's checksums.
    pub fn push_entry(&mut self, version: u64, target: Target, checksum_target: Target) {
        self.parity = extend_parity(self.parity, &(version, checksum_target));
        self.items.push((version, target));
    }

    pub fn verify_parity(&self) -> Result<(), CheckFailure> {
        if self.items.iter().fold(0, extend_parity) == self.parity { Ok(()) } else { Err(CheckFailure) }
    }
}

/// Returns `parity` with one more entry. An error in any one field of any entry changes the result.
fn extend_parity(parity: u64, &(version, target): &(u64, Target)) -> u64 {
    parity.rotate_left(1) ^ version ^ u64::from(target.span_index) ^ target.row_mask ^ u64::from(target.plane_mask)
}

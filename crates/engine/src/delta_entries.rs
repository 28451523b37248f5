//! The positions and versions of consecutive deltas, from which a query's correction is selected.

use std::array;

use tpir_pir::{PLANE_COUNT, SPAN_BYTES, fold_spans};

use crate::delta_chunk::Query;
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

/// Returns three planes of symbols: for each entry that `query` must add, the sum of its symbols for the entry's rows.
pub(crate) fn sum_symbols(entries: &[(u64, Target)], query: &Query, previous_version: u64) -> [u64; PLANE_COUNT] {
    let spans = query.share.as_chunks::<SPAN_BYTES>().0;
    let symbols = fold_spans(entries.iter().map(|&(version, target)| {
        let is_scanned = version <= previous_version || target.span_index < query.first_span_index;
        let is_requested = version <= query.version;
        let row_mask = if is_scanned == is_requested { 0 } else { target.row_mask };
        (spans.get(target.span_index as usize).unwrap_or(&[0; SPAN_BYTES]), row_mask)
    }));
    array::from_fn(|plane| u64::from_le_bytes(symbols.as_chunks().0[plane]))
}

/// Returns `parity` with one more entry. An error in any one field of any entry changes the result.
fn extend_parity(parity: u64, &(version, target): &(u64, Target)) -> u64 {
    parity.rotate_left(1) ^ version ^ u64::from(target.span_index) ^ target.row_mask ^ u64::from(target.plane_mask)
}

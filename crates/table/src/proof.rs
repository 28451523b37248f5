//! Verification of a decoded answer against a manifest.

use subtle::{Choice, ConstantTimeEq};

use crate::merkle::{hash_parent, select_hash};
use crate::{Manifest, PROOF_BYTES, RecordRef, TableError, find_record, hash_row};

/// A row that matches a manifest. Only [`verify_answer`] constructs one.
pub struct VerifiedRow<'a>(&'a [u8]);

impl<'a> VerifiedRow<'a> {
    /// Returns the record with `key`. `None` proves absence if the directory maps `key` to this row.
    pub fn find_record(&self, key: &[u8]) -> Result<Option<RecordRef<'a>>, TableError> {
        find_record(self.0, key)
    }
}

/// Checks that `answer` is exactly the Merkle path and the padded content of row `row_index` under `manifest`.
///
/// Every bit of `answer` is covered. The running time depends on neither `row_index` nor the content of `answer`.
pub fn verify_answer<'a>(manifest: &Manifest, row_index: u32, answer: &'a [u8]) -> Option<VerifiedRow<'a>> {
    if answer.len() != manifest.geometry.answer_bytes() {
        return None;
    }
    let get_index_bit = |bit: usize| Choice::from((row_index >> bit & 1) as u8);
    let (path, row) = answer.split_at(PROOF_BYTES);
    let mut node = hash_row(row);
    for (level, sibling) in path.as_chunks().0.iter().enumerate() {
        let is_right_child = get_index_bit(level + 1);
        node = hash_parent(&select_hash(&node, sibling, is_right_child), &select_hash(sibling, &node, is_right_child));
    }
    let root = select_hash(&manifest.roots[0], &manifest.roots[1], get_index_bit(0));
    bool::from(node.ct_eq(&root)).then_some(VerifiedRow(row))
}

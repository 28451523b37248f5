//! Verification of a decoded answer against a manifest.

use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};
use tpir_pir::{PLANE_COUNT, split_planes};

use crate::constant_time::select_hash;
use crate::merkle::hash_parent;
use crate::{
    Dictionary, GROUP_ROW_COUNT, MatrixId, MatrixManifest, PROOF_BYTES, Record, TableError, VerifiedManifest,
    ZERO_HASH, find_record, hash_row,
};

/// A row that matches a signed manifest. Only [`verify_row`] and [`verify_half`] accept one from the network.
#[derive(Clone)]
pub struct VerifiedRow {
    /// The Merkle path, then the row.
    answer: Vec<u8>,
}

impl VerifiedRow {
    /// Returns the Merkle path, then the padded row.
    pub fn as_bytes(&self) -> &[u8] {
        &self.answer
    }

    /// Restores a row that another thread of this program has verified, from [`Self::as_bytes`].
    pub fn from_trusted_bytes(bytes: &[u8]) -> Option<Self> {
        (bytes.len() >= PROOF_BYTES).then(|| Self { answer: bytes.to_vec() })
    }

    /// Returns the record with `key`. `None` proves absence if the directory maps `key` to this row.
    ///
    /// `dictionary` is the one that the manifest commits to. The running time depends on the row and on `key`.
    pub fn find_record(&self, key: &[u8], dictionary: &Dictionary) -> Result<Option<Record>, TableError> {
        // This takes longer than decoding a record, and can fail, so it must not depend on whether `key` is present.
        dictionary.prepare_decoder()?;
        find_record(&self.answer[PROOF_BYTES..], key)?.map(|record| dictionary.decode_record(record)).transpose()
    }
}

/// Checks that `answer` is exactly the Merkle path and the padded content of row `row_index` of `matrix`.
///
/// Every bit of `answer` is covered. The running time depends on neither `row_index` nor the content of `answer`.
pub fn verify_row(
    manifest: &VerifiedManifest,
    matrix: MatrixId,
    row_index: u32,
    answer: Vec<u8>,
) -> Option<VerifiedRow> {
    let is_valid = check_answer(&manifest.matrices[matrix], row_index, &answer);
    bool::from(is_valid).then_some(VerifiedRow { answer })
}

/// Like [`verify_row`], for the `blocks` whose planes are the three rows of the half that contains `row_index`.
///
/// All three are checked, since a result that depended on one would show a liar which row was selected.
pub fn verify_half(
    manifest: &VerifiedManifest,
    matrix: MatrixId,
    row_index: u32,
    blocks: &[u8],
) -> Option<VerifiedRow> {
    let manifest = &manifest.matrices[matrix];
    if blocks.len() != manifest.geometry.full_answer_bytes() {
        return None;
    }
    let first_row_index = row_index - row_index % PLANE_COUNT as u32;
    let answers = split_planes(blocks);
    let checks = (first_row_index..).zip(&answers).map(|(index, answer)| check_answer(manifest, index, answer));
    if !bool::from(checks.fold(Choice::from(1), |is_valid, check| is_valid & check)) {
        return None;
    }
    let mut selected = vec![0; manifest.geometry.answer_bytes()];
    for (plane_row_index, answer) in (first_row_index..).zip(answers) {
        let is_selected = plane_row_index.ct_eq(&row_index);
        selected.iter_mut().zip(answer).for_each(|(target, byte)| target.conditional_assign(&byte, is_selected));
    }
    Some(VerifiedRow { answer: selected })
}

fn check_answer(manifest: &MatrixManifest, row_index: u32, answer: &[u8]) -> Choice {
    if answer.len() != manifest.geometry.answer_bytes() {
        return Choice::from(0);
    }
    let (group_index, position) = (row_index / GROUP_ROW_COUNT as u32, row_index % GROUP_ROW_COUNT as u32);
    let (path, row) = answer.split_at(PROOF_BYTES);
    let mut node = hash_row(row);
    for (level, sibling) in path.as_chunks().0.iter().enumerate() {
        let is_right_child = Choice::from((group_index >> level & 1) as u8);
        node = hash_parent(&select_hash(&node, sibling, is_right_child), &select_hash(sibling, &node, is_right_child));
    }
    let roots = (0_u32..).zip(&manifest.roots);
    node.ct_eq(&roots.fold(ZERO_HASH, |selected, (index, root)| select_hash(&selected, root, index.ct_eq(&position))))
}

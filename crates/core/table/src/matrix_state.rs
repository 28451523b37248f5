//! The step of one matrix from one version to the next.

use crate::parallel::map_in_parallel;
use crate::{
    GROUP_ROW_COUNT, Geometry, Hash, MatrixChange, MatrixManifest, MatrixMetadata, MerkleForest, NodeChange, RowPatch,
    StoredRecordRef, TableError, decode_row, hash_row,
};

/// Everything about one version of a matrix except its rows.
#[derive(Clone, Debug)]
pub struct MatrixState {
    manifest: MatrixManifest,
    metadata: MatrixMetadata,
    forest: MerkleForest,
}

/// One matrix's part of a [`crate::Transition`].
#[derive(Clone, Debug)]
pub struct MatrixTransition {
    pub old_manifest: MatrixManifest,
    pub manifest: MatrixManifest,
    pub metadata: MatrixMetadata,
    /// In ascending row order.
    pub rows: Vec<RowChange>,
    node_changes: [Vec<NodeChange>; GROUP_ROW_COUNT],
}

#[derive(Clone, Debug)]
pub struct RowChange {
    pub row_index: u32,
    pub old_row: Vec<u8>,
    /// Without padding.
    pub new_row: Vec<u8>,
    pub new_leaf: Hash,
}

/// Each pair has the figure of the old row, then that of the new one.
struct PatchedRow {
    change: RowChange,
    record_counts: [usize; 2],
    byte_counts: [usize; 2],
}

impl MatrixState {
    /// Builds the state of an existing matrix from its `leaves` in row order, and checks it against `manifest`.
    pub fn new(manifest: &MatrixManifest, metadata: MatrixMetadata, leaves: &[Hash]) -> Result<Self, TableError> {
        let state = Self::create(manifest.geometry, manifest.record_count, manifest.record_bytes, metadata, leaves)?;
        state.metadata.verify(manifest)?;
        if state.manifest != *manifest {
            return Err(TableError::MatrixMismatch("Merkle root"));
        }
        Ok(state)
    }

    /// Builds the state and the manifest of a new matrix from its `leaves` in row order.
    pub fn create(
        geometry: Geometry,
        record_count: u64,
        record_bytes: u64,
        metadata: MatrixMetadata,
        leaves: &[Hash],
    ) -> Result<Self, TableError> {
        geometry.validate()?;
        if leaves.len() > geometry.row_count() {
            return Err(TableError::MatrixMismatch("number of rows"));
        }
        let forest = MerkleForest::from_leaves(leaves);
        let manifest = MatrixManifest {
            geometry,
            record_count,
            record_bytes,
            directory_hash: metadata.directory.compute_hash(),
            dictionary_hash: metadata.dictionary.as_blob().compute_hash(),
            public_page_hash: metadata.public_page.compute_hash(),
            roots: forest.get_roots(),
        };
        manifest.verify_directory(&metadata.directory)?;
        Ok(Self { manifest, metadata, forest })
    }

    pub fn manifest(&self) -> &MatrixManifest {
        &self.manifest
    }

    pub fn metadata(&self) -> &MatrixMetadata {
        &self.metadata
    }

    pub fn forest(&self) -> &MerkleForest {
        &self.forest
    }

    /// Returns the leaf of every row of the geometry, in row order.
    pub fn list_leaves(&self) -> Vec<Hash> {
        (0..self.manifest.geometry.row_count() as u32).map(|row_index| self.forest.get_leaf(row_index)).collect()
    }

    /// Checks a row read from storage against its leaf.
    pub fn verify_stored_row(&self, row_index: u32, row: &[u8]) -> Result<(), TableError> {
        (hash_row(row) == self.forest.get_leaf(row_index)).then_some(()).ok_or(TableError::CorruptRow { row_index })
    }

    /// Checks a row from another node: its leaf, its format, its records' placement, and that they decode.
    pub fn verify_received_row(&self, row_index: u32, row: &[u8], max_value_bytes: u32) -> Result<(), TableError> {
        if self.verify_stored_row(row_index, row).is_err() {
            return Err(TableError::MatrixMismatch("hash of a row"));
        }
        let records = validate_row(self.manifest.geometry, &self.metadata, row_index, row)?;
        // The leaf does not cover padding.
        if records.iter().map(StoredRecordRef::encoded_bytes).sum::<usize>() != row.len() {
            return Err(TableError::MalformedRow("a stored row is padded"));
        }
        records.into_iter().try_for_each(|record| self.validate_content(record, max_value_bytes))
    }

    /// Validates `change`. `read_row` returns a row of the current version.
    ///
    /// The rows of a large change are processed in parallel, since every later version waits for it on every node.
    pub fn prepare_change<E: From<TableError> + Send>(
        &self,
        change: &MatrixChange,
        max_value_bytes: u32,
        read_row: impl Fn(u32) -> Result<Vec<u8>, E> + Sync,
    ) -> Result<MatrixTransition, E> {
        change.geometry.validate()?;
        let (mut manifest, mut metadata) = (self.manifest.clone(), self.metadata.clone());
        metadata.apply(&change.metadata_diff)?;
        if let Some(public_page) = &change.metadata_diff.public_page {
            public_page.unpack()?;
            manifest.public_page_hash = public_page.compute_hash();
        }
        manifest.geometry = change.geometry;
        manifest.directory_hash = metadata.directory.compute_hash();
        manifest.verify_directory(&metadata.directory)?;

        let mut min_row_index = 0;
        for &RowPatch { row_index, .. } in &change.row_patches {
            if !(min_row_index..metadata.directory.row_count()).contains(&row_index) {
                return Err(TableError::InvalidPatch { row_index, reason: "row_index is out of range or order" }.into());
            }
            min_row_index = row_index + 1;
        }
        let patched_rows = map_in_parallel(&change.row_patches, |patch| {
            for record in &patch.inserted_records {
                self.validate_content(record.to_ref(), max_value_bytes)?;
            }
            Ok::<_, E>(self.patch_row(change.geometry, &metadata, patch, read_row(patch.row_index)?)?)
        })?;
        let adjust = |total: u64, [old, new]: [usize; 2]| total.saturating_add(new as u64).saturating_sub(old as u64);
        for row in &patched_rows {
            manifest.record_count = adjust(manifest.record_count, row.record_counts);
            manifest.record_bytes = adjust(manifest.record_bytes, row.byte_counts);
        }
        let rows = Vec::from_iter(patched_rows.into_iter().map(|row| row.change));
        let (roots, node_changes) = self.forest.prepare_update(rows.iter().map(|row| (row.row_index, row.new_leaf)));
        manifest.roots = roots;
        Ok(MatrixTransition { old_manifest: self.manifest.clone(), manifest, metadata, rows, node_changes })
    }

    /// Advances to the version of `transition`.
    ///
    /// # Panics
    /// If `transition` was not computed from the current version.
    pub fn commit(&mut self, transition: &MatrixTransition) {
        assert_eq!(transition.old_manifest, self.manifest, "transition has another base version");
        self.manifest.clone_from(&transition.manifest);
        self.metadata.clone_from(&transition.metadata);
        self.forest.apply_changes(&transition.node_changes);
    }

    /// Decodes `record` as a client would, so that no signed row fails only for its own readers.
    fn validate_content(&self, record: StoredRecordRef, max_value_bytes: u32) -> Result<(), TableError> {
        let is_index_record = record.key.first() == Some(&crate::INDEX_KEY_PREFIX);
        let limit = if is_index_record { crate::MAX_INDEX_VALUE_BYTES as u32 } else { max_value_bytes };
        self.metadata.dictionary.decode_record(record)?.validate(limit)
    }

    /// Applies `patch` to `old_row`. `geometry` and `metadata` are those of the new version.
    fn patch_row(
        &self,
        geometry: Geometry,
        metadata: &MatrixMetadata,
        patch: &RowPatch,
        old_row: Vec<u8>,
    ) -> Result<PatchedRow, TableError> {
        let row_index = patch.row_index;
        // Without this check, a publisher would sign whatever a damaged disk returns.
        self.verify_stored_row(row_index, &old_row)?;
        let old_records = decode_row(&old_row)?;
        let old_bytes: usize = old_records.iter().map(StoredRecordRef::encoded_bytes).sum();
        let new_row = patch.apply(&old_row)?;
        let new_count = validate_row(geometry, metadata, row_index, &new_row)?.len();
        Ok(PatchedRow {
            record_counts: [old_records.len(), new_count],
            byte_counts: [old_bytes, new_row.len()],
            change: RowChange { row_index, new_leaf: hash_row(&new_row), old_row, new_row },
        })
    }
}

/// Returns the records of `row` after checking its format and width, and that the directory maps each to `row_index`.
fn validate_row<'a>(
    geometry: Geometry,
    metadata: &MatrixMetadata,
    row_index: u32,
    row: &'a [u8],
) -> Result<Vec<StoredRecordRef<'a>>, TableError> {
    geometry.validate_row_length(row.len())?;
    let records = decode_row(row)?;
    if records.iter().any(|record| metadata.directory.locate_variable_time(record.key) != row_index) {
        return Err(TableError::MisplacedRecord { row_index });
    }
    Ok(records)
}

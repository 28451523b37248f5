//! The step from one version to the next. The publisher builds manifests with it, and mirrors check them with it.

use crate::version::{encode_changes, hash_changes};
use crate::{
    Directory, DirectoryDiff, FORMAT_VERSION, GENESIS_VERSION, Geometry, Hash, Manifest, MerkleTree, NodeChange,
    RecordRef, RequestRecord, RowPatch, TableChange, TableError, TableId, TableSize, VersionRecord, ZERO_HASH,
    chain_requests, decode_row, hash_row,
};

/// Everything about one version except its rows: the manifest, the directory and both Merkle trees.
#[derive(Clone, Debug)]
pub struct TableState {
    manifest: Manifest,
    directory: Directory,
    trees: [MerkleTree; 2],
}

/// A validated step to the next version, which [`TableState::commit`] makes current.
#[derive(Clone, Debug)]
pub struct Transition {
    pub manifest: Manifest,
    pub directory: Directory,
    /// In ascending row order.
    pub rows: Vec<RowChange>,
    /// The changed nodes of each half's tree.
    pub node_changes: [Vec<NodeChange>; 2],
}

#[derive(Clone, Debug)]
pub struct RowChange {
    pub row_index: u32,
    pub old_row: Vec<u8>,
    /// Without padding.
    pub new_row: Vec<u8>,
    pub new_leaf: Hash,
}

/// The leaf and the totals of a valid row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowSummary {
    pub leaf: Hash,
    pub record_count: u64,
    pub record_bytes: u64,
}

/// Checks the format and width of `row`, its records' limits, and that `directory` maps each record to `row_index`.
pub fn summarize_row(
    manifest: &Manifest,
    directory: &Directory,
    row_index: u32,
    row: &[u8],
) -> Result<RowSummary, TableError> {
    manifest.geometry.validate_row_length(row.len())?;
    let records = decode_row(row)?;
    for record in &records {
        record.validate(manifest.max_value_bytes)?;
        if directory.locate_variable_time(record.key) != row_index {
            return Err(TableError::MisplacedRecord { row_index });
        }
    }
    Ok(RowSummary { leaf: hash_row(row), record_count: records.len() as u64, record_bytes: sum_record_bytes(&records) })
}

impl TableState {
    /// Builds the state of an existing version from its `leaves` in row order, and checks it against `manifest`.
    pub fn new(manifest: Manifest, directory: Directory, leaves: &[Hash]) -> Result<Self, TableError> {
        manifest.validate()?;
        manifest.verify_directory(&directory)?;
        let trees = MerkleTree::from_row_leaves(leaves);
        if leaves.len() > manifest.geometry.row_count() || trees.each_ref().map(MerkleTree::root) != manifest.roots {
            return Err(TableError::ManifestMismatch { version: manifest.version });
        }
        Ok(Self { manifest, directory, trees })
    }

    /// Builds the state and the manifest of a new table from its `leaves` in row order.
    pub fn create_genesis(
        table_id: TableId,
        geometry: Geometry,
        size: TableSize,
        directory: Directory,
        leaves: &[Hash],
    ) -> Result<Self, TableError> {
        let manifest = Manifest {
            format_version: FORMAT_VERSION,
            table_id,
            version: GENESIS_VERSION,
            previous_hash: ZERO_HASH,
            geometry,
            max_value_bytes: size.max_value_bytes,
            record_count: size.record_count,
            record_bytes: size.record_bytes,
            directory_hash: directory.compute_hash(),
            roots: MerkleTree::from_row_leaves(leaves).map(|tree| tree.root()),
            request_count: 0,
            requests_hash: ZERO_HASH,
            changes_hash: ZERO_HASH,
        };
        Self::new(manifest, directory, leaves)
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn trees(&self) -> &[MerkleTree; 2] {
        &self.trees
    }

    pub fn get_leaf(&self, row_index: u32) -> Hash {
        self.trees[row_index as usize % 2].get_node(0, row_index / 2)
    }

    /// Checks a row read from storage against its leaf.
    pub fn verify_stored_row(&self, row_index: u32, row: &[u8]) -> Result<(), TableError> {
        if hash_row(row) == self.get_leaf(row_index) { Ok(()) } else { Err(TableError::CorruptRow { row_index }) }
    }

    /// Validates `change` and computes the manifest of `version`. `read_row` returns a row of the current version.
    pub fn prepare_version<E: From<TableError>>(
        &self,
        version: u64,
        change: &TableChange,
        requests: &[RequestRecord],
        read_row: impl FnMut(u32) -> Result<Vec<u8>, E>,
    ) -> Result<Transition, E> {
        let manifest = self.start_manifest(version, change.geometry, change.max_value_bytes)?;
        self.build_transition(manifest, &change.directory_diff, &change.row_patches, requests, read_row)
    }

    /// Checks that `record` follows the current version and produces exactly its manifest.
    ///
    /// The caller verifies the signature. `read_row` returns a row of the current version.
    pub fn verify_version<E: From<TableError>>(
        &self,
        record: &VersionRecord,
        read_row: impl FnMut(u32) -> Result<Vec<u8>, E>,
    ) -> Result<Transition, E> {
        let expected = record.manifest.get_unverified();
        let manifest = self.start_manifest(expected.version, expected.geometry, expected.max_value_bytes)?;
        if manifest.previous_hash != expected.previous_hash {
            return Err(self.reject_successor(expected.version, "previous_hash differs").into());
        }
        let transition =
            self.build_transition(manifest, &record.directory_diff, &record.row_patches, &record.requests, read_row)?;
        if transition.manifest != *expected {
            return Err(TableError::ManifestMismatch { version: expected.version }.into());
        }
        Ok(transition)
    }

    /// Advances to the version of `transition`.
    ///
    /// # Panics
    /// If `transition` was not computed from the current version.
    pub fn commit(&mut self, transition: &Transition) {
        assert_eq!(
            transition.manifest.previous_hash,
            self.manifest.compute_hash(),
            "transition has another base version"
        );
        self.manifest.clone_from(&transition.manifest);
        self.directory.clone_from(&transition.directory);
        for (tree, changes) in self.trees.iter_mut().zip(&transition.node_changes) {
            tree.apply_changes(changes);
        }
    }

    /// Returns the next manifest, with the totals and content hashes of the current one.
    fn start_manifest(&self, version: u64, geometry: Geometry, max_value_bytes: u32) -> Result<Manifest, TableError> {
        if version <= self.manifest.version {
            return Err(self.reject_successor(version, "the version number does not increase"));
        }
        if !geometry.contains(self.manifest.geometry) || max_value_bytes < self.manifest.max_value_bytes {
            return Err(self.reject_successor(version, "the geometry or max_value_bytes decreases"));
        }
        let previous_hash = self.manifest.compute_hash();
        let manifest = Manifest { version, previous_hash, geometry, max_value_bytes, ..self.manifest };
        manifest.validate()?;
        Ok(manifest)
    }

    fn build_transition<E: From<TableError>>(
        &self,
        mut manifest: Manifest,
        directory_diff: &DirectoryDiff,
        row_patches: &[RowPatch],
        requests: &[RequestRecord],
        mut read_row: impl FnMut(u32) -> Result<Vec<u8>, E>,
    ) -> Result<Transition, E> {
        manifest.request_count += requests.len() as u64;
        manifest.requests_hash = chain_requests(manifest.requests_hash, manifest.version, requests);
        manifest.changes_hash = hash_changes(&encode_changes(directory_diff, row_patches, requests));

        let mut directory = self.directory.clone();
        directory.apply(directory_diff)?;
        manifest.directory_hash = directory.compute_hash();
        manifest.verify_directory(&directory)?;

        let mut rows: Vec<RowChange> = Vec::new();
        for patch in row_patches {
            let row_index = patch.row_index;
            if row_index >= directory.row_count() || rows.last().is_some_and(|last| last.row_index >= row_index) {
                return Err(TableError::InvalidPatch { row_index, reason: "row_index is out of range or order" }.into());
            }
            rows.push(self.patch_row(&mut manifest, &directory, patch, read_row(row_index)?)?);
        }

        let node_changes = [0, 1].map(|half| {
            let half_rows = rows.iter().filter(|row| row.row_index as usize % 2 == half);
            let (root, changes) =
                self.trees[half].prepare_update(half_rows.map(|row| (row.row_index / 2, row.new_leaf)));
            manifest.roots[half] = root;
            changes
        });
        Ok(Transition { manifest, directory, rows, node_changes })
    }

    /// Applies `patch` to `old_row` and updates the totals of `manifest`.
    fn patch_row(
        &self,
        manifest: &mut Manifest,
        directory: &Directory,
        patch: &RowPatch,
        old_row: Vec<u8>,
    ) -> Result<RowChange, TableError> {
        let row_index = patch.row_index;
        // Without this check, a publisher would sign whatever a damaged disk returns.
        self.verify_stored_row(row_index, &old_row)?;
        let old_records = decode_row(&old_row)?;
        let new_row = patch.apply(&old_row)?;
        let summary = summarize_row(manifest, directory, row_index, &new_row)?;
        manifest.record_count =
            manifest.record_count.saturating_add(summary.record_count).saturating_sub(old_records.len() as u64);
        manifest.record_bytes =
            manifest.record_bytes.saturating_add(summary.record_bytes).saturating_sub(sum_record_bytes(&old_records));
        Ok(RowChange { row_index, old_row, new_row, new_leaf: summary.leaf })
    }

    fn reject_successor(&self, version: u64, reason: &'static str) -> TableError {
        TableError::InvalidSuccessor { version, previous_version: self.manifest.version, reason }
    }
}

fn sum_record_bytes(records: &[RecordRef]) -> u64 {
    records.iter().map(|record| record.encoded_bytes() as u64).sum()
}

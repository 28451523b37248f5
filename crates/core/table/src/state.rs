//! The step from one version to the next. The publisher builds manifests with it, and mirrors check them with it.

use crate::version::hash_change;
use crate::{
    Hash, Manifest, MatrixId, MatrixMetadata, MatrixState, MatrixTransition, PerMatrix, TableChange, TableError,
    VersionRecord, chain_requests,
};

/// Everything about one version or draft except its rows.
#[derive(Clone, Debug)]
pub struct TableState {
    manifest: Manifest,
    matrices: PerMatrix<MatrixState>,
}

/// A validated step to the next version, which [`TableState::commit`] makes current.
#[derive(Clone, Debug)]
pub struct Transition {
    pub manifest: Manifest,
    pub matrices: PerMatrix<MatrixTransition>,
}

impl TableState {
    /// Builds the state from each matrix's `leaves` in row order, and checks it against `manifest`.
    pub fn new(
        manifest: &Manifest,
        metadata: PerMatrix<MatrixMetadata>,
        leaves: &PerMatrix<Vec<Hash>>,
    ) -> Result<Self, TableError> {
        manifest.validate()?;
        let matrices = metadata
            .try_map(|matrix, metadata| MatrixState::new(&manifest.matrices[matrix], metadata, &leaves[matrix]))?;
        Ok(Self { manifest: manifest.clone(), matrices })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn matrices(&self) -> &PerMatrix<MatrixState> {
        &self.matrices
    }

    /// Validates `change` and computes the manifest of `version`. `read_row` returns a row of this state.
    pub fn prepare_version<E: From<TableError> + Send>(
        &self,
        version: u64,
        change: &TableChange,
        read_row: impl Fn(MatrixId, u32) -> Result<Vec<u8>, E> + Sync,
    ) -> Result<Transition, E> {
        self.prepare_successor(&self.manifest, version, change, read_row)
    }

    /// Like [`Self::prepare_version`], for the successor of `predecessor`. That is this state's own version unless the
    /// state is a draft, in which case the result is the first version of the draft's layout.
    pub fn prepare_successor<E: From<TableError> + Send>(
        &self,
        predecessor: &Manifest,
        version: u64,
        change: &TableChange,
        read_row: impl Fn(MatrixId, u32) -> Result<Vec<u8>, E> + Sync,
    ) -> Result<Transition, E> {
        self.validate_successor(predecessor, version, change)?;
        let matrices = PerMatrix::try_from_fn(|matrix| {
            let read_row = |row_index| read_row(matrix, row_index);
            self.matrices[matrix].prepare_change(&change.matrices[matrix], change.max_value_bytes, read_row)
        })?;
        let manifest = Manifest {
            table_id: predecessor.table_id,
            version,
            previous_hash: predecessor.compute_hash(),
            layout_id: self.manifest.layout_id,
            is_draft: false,
            max_value_bytes: change.max_value_bytes,
            matrices: matrices.each_ref().map(|transition| transition.manifest.clone()),
            request_count: predecessor.request_count + change.requests.len() as u64,
            requests_hash: chain_requests(predecessor.requests_hash, version, &change.requests),
            changes_hash: hash_change(&change.encode()),
        };
        manifest.validate()?;
        Ok(Transition { manifest, matrices })
    }

    /// Checks that `record` follows `predecessor`, as in [`Self::prepare_successor`], and produces exactly its manifest.
    pub fn verify_version<E: From<TableError> + Send>(
        &self,
        predecessor: &Manifest,
        record: &VersionRecord,
        read_row: impl Fn(MatrixId, u32) -> Result<Vec<u8>, E> + Sync,
    ) -> Result<Transition, E> {
        let expected = &*record.manifest;
        if expected.previous_hash != predecessor.compute_hash() {
            return Err(reject_successor(predecessor, expected.version, "previous_hash differs").into());
        }
        if expected.layout_id != self.manifest.layout_id {
            return Err(TableError::LayoutRequired { version: expected.version }.into());
        }
        let transition = self.prepare_successor(predecessor, expected.version, &record.change, read_row)?;
        if transition.manifest != *expected {
            return Err(TableError::ManifestMismatch { version: expected.version }.into());
        }
        Ok(transition)
    }

    /// Advances to the version of `transition`.
    ///
    /// # Panics
    /// If `transition` was not computed from this state.
    pub fn commit(&mut self, transition: &Transition) {
        for (matrix, matrix_transition) in transition.matrices.iter() {
            self.matrices[matrix].commit(matrix_transition);
        }
        self.manifest.clone_from(&transition.manifest);
    }

    fn validate_successor(&self, predecessor: &Manifest, version: u64, change: &TableChange) -> Result<(), TableError> {
        let is_base = if self.manifest.is_draft {
            predecessor.version >= self.manifest.version
        } else {
            *predecessor == self.manifest
        };
        let has_shrunk = |matrix| !change.matrices[matrix].geometry.contains(self.manifest.matrices[matrix].geometry);
        let reason = if !is_base || predecessor.is_draft {
            "the predecessor is neither the current version nor a successor of the draft's source"
        } else if version <= predecessor.version {
            "the version number does not increase"
        } else if MatrixId::ALL.into_iter().any(has_shrunk) || change.max_value_bytes < self.manifest.max_value_bytes {
            "a geometry or max_value_bytes decreases"
        } else {
            return Ok(());
        };
        Err(reject_successor(predecessor, version, reason))
    }
}

fn reject_successor(predecessor: &Manifest, version: u64, reason: &'static str) -> TableError {
    TableError::InvalidSuccessor { version, previous_version: predecessor.version, reason }
}

//! Verified metadata of recent versions.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_protocol::lookup::MetadataUpdate;
use tpir_table::{Geometry, MatrixId, MatrixMetadata, VerifiedManifest};

const CACHE_CAPACITY: usize = 8;

/// Everything needed to query one matrix of one version: the manifest, and the metadata that it commits to.
#[derive(Clone)]
pub(super) struct Snapshot {
    pub(super) manifest: VerifiedManifest,
    pub(super) matrix: MatrixId,
    pub(super) metadata: Arc<MatrixMetadata>,
}

impl Snapshot {
    /// Returns `None` unless `update`, with the parts that it omits taken from `base`, matches `manifest`.
    pub(super) fn verify(
        manifest: VerifiedManifest,
        matrix: MatrixId,
        update: MetadataUpdate,
        base: Option<&MatrixMetadata>,
    ) -> Option<Self> {
        let metadata = update.verify_metadata(&manifest.matrices[matrix], base)?;
        Some(Self { manifest, matrix, metadata: Arc::new(metadata) })
    }

    pub(super) fn geometry(&self) -> Geometry {
        self.manifest.matrices[self.matrix].geometry
    }
}

/// The snapshots of one matrix, most recently inserted first.
#[derive(Default)]
pub(super) struct MetadataCache(VecDeque<Snapshot>);

impl MetadataCache {
    /// Versions whose edits moved no record share their metadata, so the search is by its hashes.
    pub(super) fn find_snapshot(&self, manifest: &VerifiedManifest) -> Option<Snapshot> {
        let is_match = |cached: &&Snapshot| {
            cached.manifest.matrices[cached.matrix].has_same_metadata(&manifest.matrices[cached.matrix])
        };
        self.0.iter().find(is_match).map(|cached| Snapshot { manifest: manifest.clone(), ..cached.clone() })
    }

    pub(super) fn get_latest(&self) -> Option<&Snapshot> {
        self.0.front()
    }

    pub(super) fn list_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.0.iter()
    }

    pub(super) fn retain(&mut self, is_kept: impl FnMut(&Snapshot) -> bool) {
        self.0.retain(is_kept);
    }

    pub(super) fn insert(&mut self, snapshot: Snapshot) {
        if self.find_snapshot(&snapshot.manifest).is_none() {
            self.0.truncate(CACHE_CAPACITY - 1);
            self.0.push_front(snapshot);
        }
    }
}

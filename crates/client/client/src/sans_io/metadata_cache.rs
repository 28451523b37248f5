//! Verified metadata of recent versions.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_protocol::lookup::{DirectoryContent, MetadataUpdate};
use tpir_table::{Directory, DirectoryDiff, Geometry, MAX_ROW_COUNT, MatrixId, MatrixMetadata, VerifiedManifest};

const CACHE_CAPACITY: usize = 8;
/// Bounds the rows that one chain of diffs adds in total. A diff of a few bytes can resize the directory, so a
/// chain that grows and shrinks it repeatedly would let a liar consume seconds of CPU time.
const MAX_ADDED_ROW_COUNT: u32 = 4 * MAX_ROW_COUNT;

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
        let directory = match update.directory {
            DirectoryContent::Whole(packed) => packed.unpack().ok()?,
            DirectoryContent::Diffs(diffs) => apply_diffs(base?.directory.clone(), &diffs)?,
        };
        let dictionary = update.dictionary.or_else(|| Some(base?.dictionary.clone())).unwrap_or_default();
        let public_page = update.public_page.or_else(|| Some(base?.public_page.clone())).unwrap_or_default();
        let metadata = MatrixMetadata { directory, dictionary, public_page };
        metadata.verify(&manifest.matrices[matrix]).ok()?;
        Some(Self { manifest, matrix, metadata: Arc::new(metadata) })
    }

    pub(super) fn geometry(&self) -> Geometry {
        self.manifest.matrices[self.matrix].geometry
    }
}

fn apply_diffs(mut directory: Directory, diffs: &[DirectoryDiff]) -> Option<Directory> {
    let mut remaining_row_count = MAX_ADDED_ROW_COUNT;
    for diff in diffs {
        let previous_row_count = directory.row_count();
        directory.apply(diff).ok()?;
        remaining_row_count =
            remaining_row_count.checked_sub(directory.row_count().saturating_sub(previous_row_count))?;
    }
    Some(directory)
}

/// The snapshots of one matrix, most recently inserted first.
#[derive(Default)]
pub(super) struct MetadataCache(VecDeque<Snapshot>);

impl MetadataCache {
    /// Versions whose edits moved no record share their metadata, so the search is by its hashes.
    pub(super) fn find_snapshot(&self, manifest: &VerifiedManifest) -> Option<Snapshot> {
        let get_hashes = |manifest: &VerifiedManifest, matrix: MatrixId| {
            let matrix = &manifest.matrices[matrix];
            (matrix.directory_hash, matrix.dictionary_hash, matrix.public_page_hash)
        };
        let is_match =
            |cached: &&Snapshot| get_hashes(&cached.manifest, cached.matrix) == get_hashes(manifest, cached.matrix);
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

#[cfg(test)]
mod tests {
    use tpir_table::OPEN_SEPARATOR;

    use super::*;

    #[test]
    fn long_chain_is_accepted_unless_it_resizes_repeatedly() {
        let create_directory = |separators| Directory::new([0; 32], separators).unwrap();
        let base = create_directory(vec![1]);
        let large_separators = vec![OPEN_SEPARATOR; MAX_ROW_COUNT as usize];
        for (separators, expected) in [(vec![2], Some(base.clone())), (large_separators, None)] {
            let other = create_directory(separators);
            let diffs = vec![[base.diff(&other), other.diff(&base)]; 20_000];
            assert_eq!(apply_diffs(base.clone(), diffs.as_flattened()), expected);
        }
    }
}

//! Verified directories of recent versions.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_protocol::lookup::DirectoryContent;
use tpir_table::{Directory, DirectoryDiff, MAX_ROW_COUNT};

use super::manifests::VerifiedManifest;

const CACHE_CAPACITY: usize = 8;
/// Bounds the rows that one chain of diffs adds in total. A diff of a few bytes can resize the directory, so a
/// chain that grows and shrinks it repeatedly would let a liar consume seconds of CPU time.
const MAX_ADDED_ROW_COUNT: u32 = 4 * MAX_ROW_COUNT;

/// Everything needed to query one version: its manifest and the directory that the manifest commits to.
#[derive(Clone)]
pub(super) struct Snapshot {
    pub(super) manifest: Arc<VerifiedManifest>,
    pub(super) directory: Arc<Directory>,
}

impl Snapshot {
    /// Returns `None` unless `content`, applied to `base` if it is a chain of diffs, matches `manifest`.
    pub(super) fn verify(
        manifest: Arc<VerifiedManifest>,
        content: DirectoryContent,
        base: Option<&Directory>,
    ) -> Option<Self> {
        let directory = match content {
            DirectoryContent::Whole(directory) => directory,
            DirectoryContent::Diffs(diffs) => apply_diffs(base?.clone(), &diffs)?,
        };
        manifest.get().verify_directory(&directory).ok()?;
        Some(Self { manifest, directory: Arc::new(directory) })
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

/// Most recently inserted first.
#[derive(Default)]
pub(super) struct DirectoryCache(VecDeque<Snapshot>);

impl DirectoryCache {
    /// Versions whose edits moved no record share a directory, so the search is by directory hash.
    pub(super) fn find_snapshot(&self, manifest: &Arc<VerifiedManifest>) -> Option<Snapshot> {
        let directory_hash = manifest.get().directory_hash;
        let cached = self.0.iter().find(|cached| cached.manifest.get().directory_hash == directory_hash)?;
        Some(Snapshot { manifest: manifest.clone(), directory: cached.directory.clone() })
    }

    pub(super) fn get_latest(&self) -> Option<&Snapshot> {
        self.0.front()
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

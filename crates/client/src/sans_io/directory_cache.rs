//! Verified directories of recent versions.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_protocol::lookup::DirectoryContent;
use tpir_table::Directory;

use super::manifests::VerifiedManifest;

const CACHE_CAPACITY: usize = 8;
/// Several times the number of versions that a server retains. A diff of a few bytes can resize the directory, so
/// an unbounded chain would let a liar consume seconds of CPU time.
const MAX_DIFF_COUNT: usize = 1024;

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
            DirectoryContent::Diffs(diffs) => {
                let mut directory = base.filter(|_| diffs.len() <= MAX_DIFF_COUNT)?.clone();
                diffs.iter().try_for_each(|diff| directory.apply(diff)).ok()?;
                directory
            }
        };
        manifest.get().verify_directory(&directory).ok()?;
        Some(Self { manifest, directory: Arc::new(directory) })
    }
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

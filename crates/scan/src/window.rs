//! The versions that a scan server holds, with their directories.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tpir_protocol::lookup::{DirectoryContent, DirectoryUpdate, Refusal, ServedRange};
use tpir_table::{Directory, DirectoryDiff, Hash, Manifest, PublisherKey, SignedManifest};

use crate::lease::{Lease, Timestamp};

/// A version whose signature and directory have been verified.
pub(crate) struct Version {
    signed_manifest: SignedManifest,
    pub manifest_hash: Hash,
    directory: Arc<Directory>,
}

impl Version {
    pub fn verify(signed_manifest: SignedManifest, directory: Arc<Directory>, key: &PublisherKey) -> Result<Self> {
        signed_manifest.verify(key)?.verify_directory(&directory)?;
        Ok(Self { manifest_hash: signed_manifest.compute_hash(), signed_manifest, directory })
    }

    pub fn verify_successor(&self, signed: SignedManifest, diff: &DirectoryDiff, key: &PublisherKey) -> Result<Self> {
        let (current, next) = (self.manifest(), signed.get_unverified());
        ensure!(
            next.previous_hash == self.manifest_hash
                && next.version > current.version
                && next.geometry.contains(current.geometry),
            "version {} is not a successor of version {}",
            next.version,
            current.version
        );
        let mut directory = self.directory.clone();
        if next.directory_hash != current.directory_hash {
            Arc::make_mut(&mut directory).apply(diff)?;
        }
        Self::verify(signed, directory, key)
    }

    pub fn manifest(&self) -> &Manifest {
        self.signed_manifest.get_unverified()
    }
}

/// The diff that turned the directory with `base_hash` into that of `version`.
struct DirectoryStep {
    base_hash: Hash,
    version: u64,
    diff: DirectoryDiff,
    byte_count: usize,
}

pub(crate) struct VersionWindow {
    /// In ascending order.
    older_versions: VecDeque<Arc<Version>>,
    newest: Arc<Version>,
    lease: Lease,
    /// Reaches further back than the versions, as long as the diffs are smaller than one directory.
    directory_steps: VecDeque<DirectoryStep>,
    directory_step_bytes: usize,
}

impl VersionWindow {
    pub fn new(version: Version) -> Self {
        Self {
            older_versions: VecDeque::new(),
            newest: Arc::new(version),
            lease: Lease::default(),
            directory_steps: VecDeque::new(),
            directory_step_bytes: 0,
        }
    }

    pub fn newest(&self) -> &Arc<Version> {
        &self.newest
    }

    pub fn push_version(&mut self, version: Version, diff: DirectoryDiff) {
        let base_hash = self.newest.manifest().directory_hash;
        if base_hash != version.manifest().directory_hash {
            let byte_count = tpir_protocol::encode(&diff).len();
            let step = DirectoryStep { base_hash, version: version.manifest().version, diff, byte_count };
            self.directory_steps.push_back(step);
            self.directory_step_bytes += byte_count;
        }
        while self.directory_step_bytes > version.directory.separators().len()
            && let Some(step) = self.directory_steps.pop_front()
        {
            self.directory_step_bytes -= step.byte_count;
        }
        self.older_versions.push_back(std::mem::replace(&mut self.newest, Arc::new(version)));
    }

    /// Renews the lease if the mirror reported a head, drops the expired versions and returns the number of the
    /// oldest remaining one.
    pub fn record_poll(&mut self, sent_at: Timestamp, head_version: Option<u64>) -> u64 {
        if let Some(head_version) = head_version {
            self.lease.record_head(sent_at, head_version);
        }
        let oldest_version = self.lease.get_oldest_version(sent_at).unwrap_or(u64::MAX);
        while self.older_versions.pop_front_if(|version| version.manifest().version < oldest_version).is_some() {}
        self.get_oldest_held_version()
    }

    pub fn revoke_lease(&mut self) {
        self.lease = Lease::default();
    }

    /// Returns the oldest version that is held and leased, or `None` if there is none.
    pub fn get_oldest_served_version(&self) -> Option<u64> {
        let oldest_version = self.lease.get_oldest_version(Timestamp::now())?.max(self.get_oldest_held_version());
        (oldest_version <= self.newest.manifest().version).then_some(oldest_version)
    }

    pub fn get_range(&self) -> Option<ServedRange> {
        let oldest_version = self.get_oldest_served_version()?;
        Some(ServedRange { oldest_version, newest: self.newest.signed_manifest.clone() })
    }

    /// Returns the held version with `manifest_hash`, whether or not it is leased.
    pub fn find_version(&self, manifest_hash: &Hash) -> Option<&Arc<Version>> {
        self.iterate_versions().rfind(|version| version.manifest_hash == *manifest_hash)
    }

    /// Returns the version with `manifest_hash` if queries may be answered at it now. `claimed_number` is untrusted
    /// and only selects the refusal.
    pub fn find_served_version(&self, manifest_hash: &Hash, claimed_number: u64) -> Result<&Arc<Version>, Refusal> {
        let oldest_version = self.get_oldest_served_version().ok_or(Refusal::Unavailable)?;
        match self.find_version(manifest_hash) {
            Some(version) if version.manifest().version >= oldest_version => Ok(version),
            None if claimed_number >= oldest_version => Err(Refusal::VersionUnknown),
            _ => Err(Refusal::VersionExpired),
        }
    }

    pub fn create_directory_update(&self, target: &Version, base_hash: Option<Hash>) -> DirectoryUpdate {
        let content = match base_hash.and_then(|base_hash| self.find_diffs(base_hash, target)) {
            Some(diffs) => DirectoryContent::Diffs(diffs),
            None => DirectoryContent::Whole(Directory::clone(&target.directory)),
        };
        DirectoryUpdate { manifest: target.signed_manifest.clone(), content }
    }

    /// Returns diffs from the directory with `base_hash` to that of `target`, if they are smaller than the latter.
    fn find_diffs(&self, base_hash: Hash, target: &Version) -> Option<Vec<DirectoryDiff>> {
        if base_hash == target.manifest().directory_hash {
            return Some(Vec::new());
        }
        let end_index = self.directory_steps.partition_point(|step| step.version <= target.manifest().version);
        if let Some(index) = self.directory_steps.range(..end_index).rposition(|step| step.base_hash == base_hash) {
            return Some(self.directory_steps.range(index..end_index).map(|step| step.diff.clone()).collect());
        }
        // A cold client fetches the newest directory before it knows which version five operators serve.
        let base = self.iterate_versions().rfind(|version| version.manifest().directory_hash == base_hash)?;
        let diff = base.directory.diff(&target.directory);
        (tpir_protocol::encode(&diff).len() <= target.directory.separators().len()).then(|| vec![diff])
    }

    fn iterate_versions(&self) -> impl DoubleEndedIterator<Item = &Arc<Version>> {
        self.older_versions.iter().chain([&self.newest])
    }

    fn get_oldest_held_version(&self) -> u64 {
        self.older_versions.front().unwrap_or(&self.newest).manifest().version
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tpir_testing::table::TestTable;

    use super::*;

    #[test]
    fn versions_expire_while_the_mirror_reports_no_head() {
        let mut table = TestTable::new(10);
        let directory = Arc::new(Directory::new([0; 32], vec![0]).unwrap());
        let mut create_version = || {
            let signed_manifest = table.apply_random_edits(1).manifest;
            Version { manifest_hash: signed_manifest.compute_hash(), signed_manifest, directory: directory.clone() }
        };
        let mut window = VersionWindow::new(create_version());
        let (first_version, started_at) = (window.newest().manifest().version, Timestamp::now());
        window.record_poll(started_at, Some(first_version));
        window.push_version(create_version(), directory.diff(&directory));

        for (elapsed_seconds, expected_version) in [(29, first_version), (30, first_version + 1)] {
            let since_boot = started_at.since_boot + Duration::from_secs(elapsed_seconds);
            assert_eq!(window.record_poll(Timestamp { since_boot, ..started_at }, None), expected_version);
        }
    }
}

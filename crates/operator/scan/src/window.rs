//! The versions that a scan server holds.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use tpir_protocol::lookup::{DirectoryContent, MetadataRequest, MetadataUpdate, Refusal, ServedRange};
use tpir_table::{DirectoryDiff, Hash, MatrixId, PerMatrix};

use crate::directory_log::DirectoryLog;
use crate::lease::{Lease, Timestamp};
use crate::served_versions::ServedVersions;
use crate::version::Version;

pub(crate) struct VersionWindow {
    /// In ascending order.
    older_versions: VecDeque<Arc<Version>>,
    newest: Arc<Version>,
    lease: Lease,
    /// When the feed counts as stalled unless the mirror replies again. `None` if it is stalled already.
    pub feed_deadline: Option<Instant>,
    directory_logs: PerMatrix<DirectoryLog>,
}

impl VersionWindow {
    pub fn new(newest: Arc<Version>) -> Self {
        Self {
            older_versions: VecDeque::new(),
            newest,
            lease: Lease::default(),
            feed_deadline: None,
            directory_logs: PerMatrix::default(),
        }
    }

    pub fn newest(&self) -> &Arc<Version> {
        &self.newest
    }

    /// Appends a later version. Within a layout, `diffs` lead to its directories from those of the newest version.
    pub fn push_version(&mut self, version: Arc<Version>, diffs: PerMatrix<DirectoryDiff>) {
        let previous = std::mem::replace(&mut self.newest, version);
        let Version { manifest, metadata } = &*self.newest;
        for (matrix, diff) in MatrixId::ALL.into_iter().zip([diffs.records, diffs.index]) {
            let (log, base_hash) =
                (&mut self.directory_logs[matrix], previous.manifest.matrices[matrix].directory_hash);
            if manifest.layout_id != previous.manifest.layout_id {
                *log = DirectoryLog::default();
            } else if base_hash != manifest.matrices[matrix].directory_hash {
                log.push_step(base_hash, manifest.version, diff, metadata[matrix].content.directory.separators().len());
            }
        }
        // A server that lags at a relayout skips to the new layout, and a served range has no gaps.
        if manifest.previous_hash == previous.manifest.hash() {
            self.older_versions.push_back(previous);
        } else {
            self.older_versions.clear();
        }
    }

    /// Renews the lease if the mirror reported a head, and drops the expired versions.
    pub fn record_poll(&mut self, sent_at: Timestamp, head_version: Option<u64>) {
        if let Some(head_version) = head_version {
            self.lease.record_head(sent_at, head_version);
        }
        let oldest_version = self.lease.get_oldest_version(sent_at).unwrap_or(u64::MAX);
        while self.older_versions.pop_front_if(|version| version.manifest.version < oldest_version).is_some() {}
    }

    pub fn revoke_lease(&mut self) {
        self.lease = Lease::default();
    }

    /// Returns the oldest version that is held and leased, or `None` if there is none.
    pub fn get_oldest_served_version(&self) -> Option<u64> {
        let oldest_version = self.lease.get_oldest_version(Timestamp::now())?.max(self.oldest().manifest.version);
        (oldest_version <= self.newest.manifest.version).then_some(oldest_version)
    }

    pub fn get_served_versions(&self) -> Option<ServedVersions> {
        let is_feed_stalled = self.feed_deadline.is_none_or(|deadline| deadline < Instant::now());
        Some(ServedVersions {
            oldest: self.get_oldest_served_version()?,
            newest: self.newest.manifest.version,
            is_feed_stalled,
        })
    }

    /// Returns the versions that `other_shards` serve too. Omits the newest one's manifest if it has `known_hash`.
    pub fn get_range(&self, other_shards: &[ServedVersions], known_hash: Option<&Hash>) -> Option<ServedRange> {
        let served = other_shards.iter().copied().fold(self.get_served_versions()?, ServedVersions::intersect);
        let manifest = &self.iterate_versions().rfind(|version| version.manifest.version <= served.newest)?.manifest;
        let newest = (known_hash != Some(&manifest.hash())).then(|| manifest.signed().clone());
        let range = ServedRange { oldest_version: served.oldest, newest, is_feed_stalled: served.is_feed_stalled };
        (served.oldest <= manifest.version).then_some(range)
    }

    /// Returns the held version with `manifest_hash`, whether or not it is leased.
    pub fn find_version(&self, manifest_hash: &Hash) -> Option<&Arc<Version>> {
        self.iterate_versions().rfind(|version| version.manifest.hash() == *manifest_hash)
    }

    /// Returns the version with `manifest_hash` if queries may be answered at it now. `claimed_number` is untrusted
    /// and only selects the refusal.
    pub fn find_served_version(&self, manifest_hash: &Hash, claimed_number: u64) -> Result<&Arc<Version>, Refusal> {
        let oldest_version = self.get_oldest_served_version().ok_or(Refusal::Unavailable)?;
        match self.find_version(manifest_hash) {
            Some(version) if version.manifest.version >= oldest_version => Ok(version),
            None if claimed_number >= oldest_version => Err(Refusal::VersionUnknown),
            _ => Err(Refusal::VersionExpired),
        }
    }

    pub fn create_metadata_update(&self, target: &Version, request: &MetadataRequest) -> MetadataUpdate {
        let (manifest, metadata) = (&target.manifest.matrices[request.matrix], &target.metadata[request.matrix]);
        let directory = match request.directory_hash.and_then(|hash| self.find_diffs(request.matrix, hash, target)) {
            Some(diffs) => DirectoryContent::Diffs(diffs),
            None => DirectoryContent::Whole(metadata.get_packed_directory().clone()),
        };
        let content = &metadata.content;
        MetadataUpdate {
            manifest: target.manifest.signed().clone(),
            directory,
            dictionary: (manifest.dictionary_hash != request.dictionary_hash).then(|| content.dictionary.clone()),
            public_page: (manifest.public_page_hash != request.public_page_hash).then(|| content.public_page.clone()),
        }
    }

    /// Returns diffs from the directory with `base_hash` to that of `target`, if they are smaller than the latter.
    fn find_diffs(&self, matrix: MatrixId, base_hash: Hash, target: &Version) -> Option<Vec<DirectoryDiff>> {
        if base_hash == target.manifest.matrices[matrix].directory_hash {
            return Some(Vec::new());
        }
        let max_bytes = target.metadata[matrix].get_packed_directory().byte_count();
        self.directory_logs[matrix].find_diffs(base_hash, target.manifest.version, max_bytes).or_else(|| {
            // A cold client fetches the newest directory before it knows which version five operators serve.
            let base = self.iterate_versions().rfind(|version| {
                let manifest = &version.manifest;
                manifest.layout_id == target.manifest.layout_id && manifest.matrices[matrix].directory_hash == base_hash
            })?;
            let diff = base.metadata[matrix].content.directory.diff(&target.metadata[matrix].content.directory);
            (tpir_protocol::encode(&diff).len() <= max_bytes).then(|| vec![diff])
        })
    }

    pub fn oldest(&self) -> &Arc<Version> {
        self.older_versions.front().unwrap_or(&self.newest)
    }

    fn iterate_versions(&self) -> impl DoubleEndedIterator<Item = &Arc<Version>> {
        self.older_versions.iter().chain([&self.newest])
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tpir_fixtures::table::TestTable;

    use super::*;

    #[test]
    fn versions_expire_while_the_mirror_reports_no_head() {
        let mut table = TestTable::new(10);
        let mut create_version = || {
            let manifest = table.apply_random_edits(1).manifest;
            Arc::new(
                Version::new(manifest, table.state.matrices().each_ref().map(|state| state.metadata().clone()))
                    .unwrap(),
            )
        };
        let mut window = VersionWindow::new(create_version());
        let (first_version, started_at) = (window.newest().manifest.version, Timestamp::now());
        window.record_poll(started_at, Some(first_version));
        let version = create_version();
        let get_directory = |version: &Version, matrix| version.metadata[matrix].content.directory.clone();
        let diffs = PerMatrix::from_fn(|id| get_directory(window.newest(), id).diff(&get_directory(&version, id)));
        window.push_version(version, diffs);

        for (elapsed_seconds, expected_version) in [(29, first_version), (30, first_version + 1)] {
            let since_boot = started_at.since_boot + Duration::from_secs(elapsed_seconds);
            window.record_poll(Timestamp { since_boot, ..started_at }, None);
            assert_eq!(window.oldest().manifest.version, expected_version);
        }
    }
}

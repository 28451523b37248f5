//! The types that the Raft group replicates.

use std::fmt;

use bytes::Bytes;
use openraft::alias::{EntryOf, LeaderIdOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::{EmptyNode, Membership};
use serde::{Deserialize, Serialize};
use tpir_protocol::replication::{MAX_VERSIONS_REPLY_BYTES, Position};
use tpir_table::{Manifest, TableChange};

use crate::history::HistoryBatch;

openraft::declare_raft_types!(
    /// A node id is a replica index. Addresses come from each replica's own deployment file.
    pub TypeConfig: D = Proposal, R = (), Node = EmptyNode
);

pub type Entry = EntryOf<TypeConfig>;
pub type LogId = LogIdOf<TypeConfig>;
pub type Vote = VoteOf<TypeConfig>;
pub type LeaderId = LeaderIdOf<TypeConfig>;
pub type SnapshotMeta = SnapshotMetaOf<TypeConfig>;
pub type Snapshot = SnapshotOf<TypeConfig, Checkpoint>;

const MAX_CHANGE_BYTES: usize = MAX_VERSIONS_REPLY_BYTES / 4 * 3;

/// Has the size of the version's changes.
#[derive(Debug, thiserror::Error)]
#[error("the version has {0} bytes; the limit is {MAX_CHANGE_BYTES}")]
pub struct OversizedVersion(pub usize);

/// An unsigned version. It fixes the manifest's bytes, so every replica signs the same manifest once it is committed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub manifest: Box<Manifest>,
    /// The output of `TableChange::encode`.
    pub changes: Bytes,
    /// Present if the version applies a request. It is no part of the signed version.
    pub history: Option<Box<HistoryBatch>>,
}

/// The whole Raft state machine. It names a version of the table and holds none of its rows: signed versions need no
/// consensus, so a replica that lacks them copies them through the replication routes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub last_applied: Option<LogId>,
    pub membership: StoredMembershipOf<TypeConfig>,
    /// `None` until the group commits its first version.
    pub committed_position: Option<Position>,
}

pub fn create_membership(replica_count: usize) -> Membership<u64, EmptyNode> {
    Membership::new_with_defaults(vec![(0..replica_count as u64).collect()], [])
}

impl Checkpoint {
    pub fn into_snapshot(self) -> Snapshot {
        let meta = SnapshotMeta { last_log_id: self.last_applied, last_membership: self.membership.clone() };
        Snapshot { meta, snapshot: self }
    }
}

impl Proposal {
    /// Fails with [`OversizedVersion`] if the version is too large to replicate, which would stop the table for good once it is committed.
    pub fn new(manifest: Manifest, change: &TableChange) -> anyhow::Result<Self> {
        let changes = change.encode();
        anyhow::ensure!(changes.len() <= MAX_CHANGE_BYTES, OversizedVersion(changes.len()));
        Ok(Self { manifest: manifest.into(), changes: changes.into(), history: None })
    }

    pub fn count_bytes(&self) -> usize {
        self.changes.len() + self.history.as_ref().map_or(0, |batch| batch.count_bytes())
    }
}

/// Omits the changes, so that no record reaches a log message.
impl fmt::Debug for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "version {} ({} bytes)", self.manifest.version, self.changes.len())
    }
}

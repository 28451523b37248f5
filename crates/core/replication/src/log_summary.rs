//! The rules by which publisher replicas recognise a Raft log of another timeline. No I/O.
//!
//! Terms and indices recur after the group has lost its logs or was restored, so they order only the logs of one
//! timeline. Table versions order all logs, because every leader's epoch exceeds every acknowledged version.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::Position;

/// A Raft log id, with Raft's order. The default is that of the first entry of every log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    /// The term and the replica index of the leader that wrote the entry.
    pub leader: (u64, u64),
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSummary {
    pub last_entry: EntryId,
    /// The newest version in the log, committed or not. 0 if there is none.
    pub logged_version: u64,
    /// The newest entry that the replica knows to be committed.
    pub committed_entry: EntryId,
    /// The newest version at or before `committed_entry`.
    pub committed_position: Option<Position>,
}

impl EntryId {
    /// Returns whether one log can hold both entries.
    fn is_compatible(self, other: Self) -> bool {
        match self.index.cmp(&other.index) {
            Ordering::Less => self.leader <= other.leader,
            Ordering::Equal => self == other,
            Ordering::Greater => self.leader >= other.leader,
        }
    }
}

impl LogSummary {
    pub fn get_committed_version(&self) -> u64 {
        self.committed_position.map_or(0, |position| position.version)
    }

    /// Returns whether this log ends below a version that `other` has committed.
    ///
    /// Such a log may neither lead `other` nor bound a vote. Its replica can always replace it with the checkpoint of
    /// `other`: a majority without this log has stored that version.
    pub fn is_obsolete(&self, other: &Self) -> bool {
        self.logged_version < other.get_committed_version()
    }

    /// Returns whether this log is obsolete, although Raft would not rank it below that of `candidate`.
    pub fn blocks_candidate(&self, candidate: &Self) -> bool {
        self.is_obsolete(candidate) && self.last_entry > candidate.last_entry
    }

    /// Returns whether the log of `leader`, which includes `leader_entries`, cannot continue what this log has
    /// committed. Within one timeline that never holds for a leader whose vote is at least this replica's.
    pub fn conflicts_with_leader(&self, leader: &Self, leader_entries: impl IntoIterator<Item = EntryId>) -> bool {
        let (own_version, leader_version) = (self.get_committed_version(), leader.get_committed_version());
        let do_versions_agree = match self.committed_entry.index.cmp(&leader.committed_entry.index) {
            Ordering::Less => own_version <= leader_version,
            Ordering::Equal => self.committed_position == leader.committed_position,
            Ordering::Greater => own_version >= leader_version,
        };
        let mut entries = leader_entries.into_iter().chain([leader.committed_entry, leader.last_entry]);
        !do_versions_agree
            || leader.last_entry.index < self.committed_entry.index
            || entries.any(|entry| !entry.is_compatible(self.committed_entry))
    }
}

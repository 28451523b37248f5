//! The rule by which a new publisher leader decides that it has every acknowledged version. No I/O.

use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};
use tpir_table::GENESIS_VERSION;

use crate::evidence::is_reached;
use crate::{Evidence, HeadReply, Position};

/// Of any three mirrors, one has sent a receipt for every acknowledged version.
const MIN_INTACT_COUNT: usize = OPERATOR_COUNT - QUORUM_SIZE + 1;

/// What the publishers' own disks show about the leader's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PublisherLog {
    /// The head is the Raft group's newest version, and complete high-water marks in every majority confirm that.
    Complete,
    /// The head is the Raft group's newest version, but a majority may have lost its disks.
    Unverified,
    /// The Raft group has lost versions.
    Lost,
}

/// The replies of the replicas and mirrors, relative to the leader's head.
#[derive(Clone, Debug)]
pub struct MirrorTally {
    head: Position,
    /// `None` until the Raft group commits its first version.
    committed_position: Option<Position>,
    replica_count: usize,
    is_cold_start: bool,
    is_head_a_high_water_mark: bool,
    /// Whether a replica has held a newer version than the head.
    has_newer_replica: bool,
    complete_mark_count: usize,
    incomplete_mark_count: usize,
    newest_signed_version: u64,
    acknowledged_version: u64,
    /// The indices of the mirrors that hold nothing that the leader lacks.
    agreeing_indices: Vec<usize>,
    /// The agreeing mirrors with an intact disk.
    intact_count: usize,
    /// The agreeing mirrors that have held a newer version and lost it.
    rolled_back_count: usize,
    newer_indices: Vec<usize>,
}

impl MirrorTally {
    /// `newest_signed_version` is the result of [`Self::get_newest_signed_version`] in an earlier round, or 0.
    /// `is_cold_start` means that the leader's process has seen no confirmed leader, itself included.
    pub fn new(
        head: Position,
        committed_position: Option<Position>,
        newest_signed_version: u64,
        replica_count: usize,
        is_cold_start: bool,
    ) -> Self {
        Self {
            head,
            committed_position,
            replica_count,
            is_cold_start,
            is_head_a_high_water_mark: false,
            has_newer_replica: false,
            complete_mark_count: 0,
            incomplete_mark_count: 0,
            newest_signed_version: newest_signed_version.max(head.version),
            acknowledged_version: 0,
            agreeing_indices: Vec::new(),
            intact_count: 0,
            rolled_back_count: 0,
            newer_indices: Vec::new(),
        }
    }

    /// Adds a publisher replica, which may be the leader itself. `is_mark_complete` is `None` if it has not said.
    pub fn add_replica(&mut self, evidence: Evidence, is_mark_complete: Option<bool>) {
        self.is_head_a_high_water_mark |= is_mark_complete == Some(true) && evidence.high_water_mark == Some(self.head);
        self.has_newer_replica |= evidence.get_newest_version() > self.head.version;
        self.complete_mark_count += usize::from(is_mark_complete == Some(true));
        self.incomplete_mark_count += usize::from(is_mark_complete == Some(false));
        self.newest_signed_version = self.newest_signed_version.max(evidence.get_newest_version());
    }

    /// Records that no edit has followed the owner's retirement of the signing keys. As for a new table, no mirror may be
    /// intact yet, since a forgery invalidates its mark, so a cold start needs no more than a failover.
    pub fn record_retirement(&mut self) {
        self.is_cold_start = false;
    }

    /// `version` is that of a verified acknowledgment.
    pub fn record_acknowledged_version(&mut self, version: u64) {
        self.acknowledged_version = self.acknowledged_version.max(version);
        self.newest_signed_version = self.newest_signed_version.max(version);
    }

    pub fn add_mirror(&mut self, mirror_index: usize, reply: &HeadReply, evidence: Evidence) {
        self.newest_signed_version = self.newest_signed_version.max(evidence.get_newest_version());
        match reply.position {
            Some(position) if position.version > self.head.version => self.newer_indices.push(mirror_index),
            Some(position) if !is_reached(position, self.head) => {}
            _ => {
                self.agreeing_indices.push(mirror_index);
                self.intact_count += usize::from(reply.status.is_disk_intact);
                self.rolled_back_count += usize::from(evidence.get_newest_version() > self.head.version);
            }
        }
    }

    /// A version is signed only after Raft has committed it, so a signed version above the head proves a loss or a
    /// forgery.
    pub fn get_publisher_log(&self) -> PublisherLog {
        if !self.is_head_committed() || self.newest_signed_version > self.head.version {
            PublisherLog::Lost
        } else if self.is_head_a_high_water_mark && (self.committed_position.is_none() || !self.may_majority_be_lost())
        {
            PublisherLog::Complete
        } else {
            PublisherLog::Unverified
        }
    }

    /// Returns whether the replicas' own files show a loss, so that a newer version of a mirror may be genuine.
    ///
    /// Otherwise it is a forgery, or every replica was rolled back block by block. Only the owner knows which.
    ///
    /// A leader that lacks the committed version adopts nothing: it copies the version that its log names.
    pub fn may_adopt_newer_version(&self) -> bool {
        !self.is_behind_commit()
            && (!self.is_head_committed() || self.has_newer_replica || self.are_most_marks_incomplete())
    }

    /// Returns whether a newer version is signed although most replicas report that they have lost nothing.
    pub fn has_unexplained_version(&self) -> bool {
        self.newest_signed_version > self.head.version
            && !self.may_adopt_newer_version()
            && !self.is_behind_commit()
            && 2 * self.complete_mark_count > self.replica_count
    }

    /// Returns whether the leader may sign.
    pub fn has_quorum(&self) -> bool {
        let do_all_agree = self.agreeing_indices.len() == OPERATOR_COUNT;
        match self.get_publisher_log() {
            // The marks may have been rolled back with their volumes. A new table has no intact mirror yet.
            PublisherLog::Complete if self.is_cold_start && self.committed_position.is_some() => {
                do_all_agree || self.has_enough_mirrors_for_receipts() && self.intact_count >= MIN_INTACT_COUNT
            }
            // Mirrors with lost disks need this leader in order to become intact.
            PublisherLog::Complete => self.has_enough_mirrors_for_receipts(),
            PublisherLog::Unverified => self.intact_count >= QUORUM_SIZE || do_all_agree,
            PublisherLog::Lost => do_all_agree && !self.may_have_lost_every_copy(),
        }
    }

    /// Returns whether the leader may export its head before it has a quorum. Its own mark is not enough: it may have been
    /// left behind by replicas that have since lost their disks.
    pub fn may_export_head(&self) -> bool {
        self.get_publisher_log() == PublisherLog::Complete
            && !self.are_most_marks_incomplete()
            && self.intact_count >= MIN_INTACT_COUNT
    }

    /// Returns whether so many mirrors hold a newer signed version that the head cannot get `ack_quorum` receipts.
    pub fn is_head_superseded(&self, ack_quorum: usize) -> bool {
        self.newest_signed_version > self.head.version
            && !self.newer_indices.is_empty()
            && self.agreeing_indices.len() < ack_quorum
    }

    pub fn has_enough_mirrors_for_receipts(&self) -> bool {
        self.agreeing_indices.len() >= QUORUM_SIZE
    }

    /// Only a table's first leader begins no epoch. An intact mirror shows that there was an earlier one; a mirror
    /// that claims so falsely costs one empty version.
    pub fn requires_epoch(&self) -> bool {
        self.committed_position.is_some() || self.get_publisher_log() != PublisherLog::Complete || self.intact_count > 0
    }

    pub fn get_newest_signed_version(&self) -> u64 {
        self.newest_signed_version
    }

    /// Returns the indices of the mirrors that claim a newer version.
    pub fn get_newer_indices(&self) -> &[usize] {
        &self.newer_indices
    }

    /// Returns the indices of the mirrors that have not replied, or hold something that the leader lacks.
    pub fn list_missing_indices(&self) -> impl Iterator<Item = usize> {
        (0..OPERATOR_COUNT).filter(|index| !self.agreeing_indices.contains(index))
    }

    fn is_head_committed(&self) -> bool {
        match self.committed_position {
            Some(position) => position == self.head,
            // Any mirror can supply version 1, but it becomes a high-water mark only on the replica that created it,
            // and on the followers of a confirmed leader.
            None => self.head.version == GENESIS_VERSION && self.is_head_a_high_water_mark,
        }
    }

    fn is_behind_commit(&self) -> bool {
        self.committed_position.is_some_and(|position| position.version > self.head.version)
    }

    /// A replica that has not replied may have lost its disk too.
    fn may_majority_be_lost(&self) -> bool {
        2 * self.complete_mark_count < self.replica_count
    }

    /// The group loses a committed version only if a majority loses it.
    fn are_most_marks_incomplete(&self) -> bool {
        2 * self.incomplete_mark_count > self.replica_count
    }

    /// Five receipts include three from honest mirrors.
    fn may_have_lost_every_copy(&self) -> bool {
        self.rolled_back_count > OPERATOR_COUNT - QUORUM_SIZE || self.acknowledged_version > self.head.version
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_behind_the_commit_needs_all_mirrors_and_adopts_nothing() {
        let [head, committed, forged] = [9, 10, 500].map(|version| Position { version, manifest_hash: [1; 32] });
        let create_evidence = |position| Evidence { head: Some(position), high_water_mark: Some(position) };
        let create_tally = |mirror_heads: &[Position]| {
            let mut tally = MirrorTally::new(head, Some(committed), 0, 1, false);
            tally.add_replica(create_evidence(head), Some(true));
            for (index, &position) in mirror_heads.iter().enumerate() {
                let mut reply = HeadReply { position: Some(position), ..HeadReply::default() };
                reply.status.is_disk_intact = true;
                tally.add_mirror(index, &reply, create_evidence(position));
            }
            tally
        };
        assert!(create_tally(&[head; 7]).has_quorum());
        assert!(!create_tally(&[head; 6]).has_quorum());
        for newer in [committed, forged] {
            let tally = create_tally(&[head, head, head, head, head, head, newer]);
            assert!(!tally.has_quorum() && !tally.may_adopt_newer_version());
        }
    }

    #[test]
    fn one_complete_mark_of_three_needs_five_intact_mirrors() {
        let head = Position { version: 9, manifest_hash: [1; 32] };
        let evidence = Evidence { head: Some(head), high_water_mark: Some(head) };
        for is_cold_start in [false, true] {
            let has_quorum = |marks: [Option<bool>; 3], intact_count| {
                let mut tally = MirrorTally::new(head, Some(head), 0, marks.len(), is_cold_start);
                marks.into_iter().for_each(|is_complete| tally.add_replica(evidence, is_complete));
                for index in 0..OPERATOR_COUNT - 1 {
                    let mut reply = HeadReply { position: Some(head), ..HeadReply::default() };
                    reply.status.is_disk_intact = index < intact_count;
                    tally.add_mirror(index, &reply, evidence);
                }
                tally.has_quorum()
            };
            for third_mark in [None, Some(false)] {
                assert!(!has_quorum([Some(true), Some(false), third_mark], 4));
                assert!(has_quorum([Some(true), Some(false), third_mark], 5));
                assert!(has_quorum([Some(true), Some(true), third_mark], if is_cold_start { 3 } else { 0 }));
            }
        }
    }
}

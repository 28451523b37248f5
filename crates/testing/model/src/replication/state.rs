use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tpir_replication::HeadClaims;

use super::Faults;

/// An index into [`State::versions`]. It stands for a manifest hash.
pub type VersionIndex = u8;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    /// Every version that was ever signed.
    pub versions: Vec<Version>,
    pub publisher: Publisher,
    /// The honest ones.
    pub mirrors: Vec<Mirror>,
    /// The version for which an acknowledgment has been signed. Liars can show it to anybody.
    pub signed_acknowledgment: Option<VersionIndex>,
    /// The version with which an editor has been answered.
    pub acknowledged: Option<VersionIndex>,
    pub(super) remaining_faults: Faults,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Version {
    pub number: u64,
    pub parent: Option<VersionIndex>,
    /// The first version of an epoch has no edits.
    pub is_empty: bool,
}

/// The Raft group, as one node.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Publisher {
    pub head: Option<VersionIndex>,
    /// The newest version in the Raft log.
    pub committed: Option<VersionIndex>,
    /// The high-water mark.
    pub mark: Option<VersionIndex>,
    pub is_mark_complete: bool,
    /// Whether no leader has been confirmed since every replica started.
    pub is_cold_start: bool,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Phase {
    Comparing,
    BeginningEpoch,
    AwaitingEpochReceipts,
    Serving { unacknowledged_count: u8 },
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Mirror {
    /// The publisher may hold a receipt for it at any time.
    pub stored: Option<VersionIndex>,
    pub is_intact: bool,
    /// The high-water mark, while it is above `stored`.
    pub lost_mark: Option<VersionIndex>,
    /// `None` once the mirror has caught up.
    pub claims: Option<Box<HeadClaims>>,
    /// An unexpired receipt for a version that the mirror's disk has lost.
    pub lost_receipt: Option<VersionIndex>,
    /// Whether it stores [`State::signed_acknowledgment`].
    pub has_acknowledgment: bool,
    /// Whether it has lost the acknowledgment, and its receipt for that has not expired.
    pub has_lost_acknowledgment_receipt: bool,
    /// Whether it has reported a head that leases a stale version, after the acknowledgment.
    pub has_reported_stale_head: bool,
}

impl State {
    /// Returns zero for an empty disk.
    pub fn get_number(&self, version: Option<VersionIndex>) -> u64 {
        version.map_or(0, |index| self.versions[usize::from(index)].number)
    }

    pub fn list_versions(&self) -> std::ops::Range<VersionIndex> {
        0..self.versions.len() as VersionIndex
    }

    pub fn find_highest_version(&self) -> VersionIndex {
        self.list_versions().max_by_key(|&version| self.get_number(Some(version))).unwrap()
    }

    pub fn select_higher(&self, first: Option<VersionIndex>, second: Option<VersionIndex>) -> Option<VersionIndex> {
        if self.get_number(second) > self.get_number(first) { second } else { first }
    }

    pub fn get_parent(&self, version: Option<VersionIndex>) -> Option<VersionIndex> {
        self.list_chain(version).nth(1)
    }

    /// Lists `head` and its predecessors.
    pub fn list_chain(&self, head: Option<VersionIndex>) -> impl Iterator<Item = VersionIndex> {
        std::iter::successors(head, |&index| self.versions[usize::from(index)].parent)
    }

    pub fn contains_version(&self, head: Option<VersionIndex>, version: VersionIndex) -> bool {
        self.list_chain(head).any(|index| index == version)
    }

    /// An empty version that is signed again has the same bytes, and so the same index.
    pub fn add_version(&mut self, version: Version) -> VersionIndex {
        let index =
            self.versions.iter().position(|&signed| signed.is_empty && signed == version).unwrap_or_else(|| {
                self.versions.push(version);
                self.versions.len() - 1
            });
        index as VersionIndex
    }

    pub fn is_stale(&self, head: Option<VersionIndex>) -> bool {
        head.is_some() && self.acknowledged.is_some_and(|version| !self.contains_version(head, version))
    }

    pub fn count_stale_mirrors(&self) -> usize {
        self.mirrors.iter().filter(|mirror| mirror.has_reported_stale_head).count()
    }

    /// Counts the honest mirrors with a receipt for `version`, or for a successor on the publisher's chain.
    pub fn count_receipts(&self, version: VersionIndex, needs_acknowledgment: bool) -> usize {
        let is_valid = |receipt| {
            self.contains_version(self.publisher.head, receipt) && self.contains_version(Some(receipt), version)
        };
        self.mirrors
            .iter()
            .filter(|mirror| {
                !needs_acknowledgment || mirror.has_acknowledgment || mirror.has_lost_acknowledgment_receipt
            })
            .filter(|mirror| [mirror.stored, mirror.lost_receipt].into_iter().flatten().any(is_valid))
            .count()
    }

    pub fn restart_publisher(
        &mut self,
        head: Option<VersionIndex>,
        mark: Option<VersionIndex>,
        is_mark_complete: bool,
    ) {
        let committed = head.filter(|&version| version > 0);
        self.publisher =
            Publisher { head, committed, mark, is_mark_complete, is_cold_start: true, phase: Phase::Comparing };
        self.mirrors.iter_mut().for_each(Mirror::expire_receipts);
    }

    /// Reporting can only harm freshness, so every mirror that may report its head does so at once. A head
    /// leases every version with that number or a higher one.
    pub fn report_heads(&mut self, ignores_catch_up: bool) {
        let stale_versions = self.list_versions().map(Some).filter(|&version| self.is_stale(version));
        let Some(stale_number) = stale_versions.map(|version| self.get_number(version)).max() else { return };
        for index in 0..self.mirrors.len() {
            let is_stale = (1..=stale_number).contains(&self.get_number(self.mirrors[index].stored));
            let mirror = &mut self.mirrors[index];
            mirror.has_reported_stale_head |= is_stale && (mirror.claims.is_none() || ignores_catch_up);
        }
    }

    /// Mirrors are interchangeable, so states that differ only in their order are one state.
    pub fn sort_mirrors(&mut self) {
        self.mirrors.sort_by_cached_key(|mirror| BuildHasherDefault::<DefaultHasher>::new().hash_one(mirror));
    }
}

impl Publisher {
    pub fn is_confirmed(&self) -> bool {
        self.phase != Phase::Comparing
    }
}

impl Phase {
    pub const IDLE: Self = Self::Serving { unacknowledged_count: 0 };
}

impl Mirror {
    pub fn has_lost_receipt(&self) -> bool {
        self.lost_receipt.is_some() || self.has_lost_acknowledgment_receipt
    }

    pub fn expire_receipts(&mut self) {
        (self.lost_receipt, self.has_lost_acknowledgment_receipt) = (None, false);
    }

    /// The mark's file also holds the acknowledgment.
    pub fn lose_mark(&mut self) {
        self.lost_mark = None;
        self.has_lost_acknowledgment_receipt |= std::mem::take(&mut self.has_acknowledgment);
    }

    pub fn restart(&mut self, stored: Option<VersionIndex>, is_intact: bool) {
        if stored != self.stored {
            self.lost_receipt = self.lost_receipt.max(self.stored);
        }
        (self.stored, self.is_intact) = (stored, is_intact);
    }
}

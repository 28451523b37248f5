//! Messages with which a node pulls the table from a source: a publisher replica or a mirror.
//!
//! Both ends authenticate with mutual TLS. The receiver trusts no data that a signed manifest does not commit to.

use std::fmt;

use serde::{Deserialize, Serialize};
use tpir_table::{
    Acknowledgment, Hash, MAX_ROW_COUNT, Manifest, MatrixId, MatrixMetadata, PerMatrix, PublisherKey, RequestRecord,
    SignedManifest, VerifiedManifest,
};

use crate::codec::deserialize_bounded;

/// `POST` [`HeadRequest`], answered with [`HeadReply`].
pub const HEAD_PATH: &str = "/v1/replication/head";
/// `POST` [`VersionsRequest`], answered with [`VersionsReply`].
pub const VERSIONS_PATH: &str = "/v1/replication/versions";
/// `POST` an empty body, answered with length-delimited frames from one consistent view: one [`SnapshotHeader`],
/// [`SnapshotRows`] until every row of each matrix in turn is covered, then vectors of [`RequestBatch`], newest first, until they hold
/// [`RETAINED_REQUEST_COUNT`] requests or all of them.
pub const SNAPSHOT_PATH: &str = "/v1/replication/snapshot";
/// `POST` [`DraftRequest`], answered like [`SNAPSHOT_PATH`] without the requests. Status 503 without that draft.
pub const DRAFT_PATH: &str = "/v1/replication/draft";
/// `POST` an empty body, answered with [`EvidenceReply`].
pub const EVIDENCE_PATH: &str = "/v1/replication/evidence";
/// `POST` [`RecoveryRequest`] from the owner to a publisher, answered with an optional [`StalledRecovery`].
pub const RECOVERY_PATH: &str = "/v1/replication/recovery";
/// `GET` from anybody to a publisher, answered with [`SignerReply`].
pub const SIGNER_PATH: &str = "/v1/replication/signer";

/// Carries [`HeadRequest::acknowledged_version`] in decimal.
pub const ACKNOWLEDGED_VERSION_HEADER: &str = "tpir-acknowledged-version";
/// Carries [`HeadReply::acknowledgment`], encoded like a message, in hexadecimal.
pub const ACKNOWLEDGMENT_HEADER: &str = "tpir-acknowledgment";
/// In every [`HeadReply`]. Without it, a mirror of release 0.3.1 that has lost its disk sends no receipt.
pub const DETECTS_COPIES_HEADER: &str = "tpir-detects-copies";
/// Carries [`HeadReply::group`], encoded like a message, in hexadecimal.
pub const GROUP_HEADER: &str = "tpir-publisher-group";
/// Carries [`HeadReply::group_members`] in the same way.
pub const GROUP_MEMBERS_HEADER: &str = "tpir-publisher-group-members";

/// The limit on a [`VersionsReply`], and therefore on one encoded version.
pub const MAX_VERSIONS_REPLY_BYTES: usize = 128 << 20;
pub const MAX_SNAPSHOT_FRAME_BYTES: usize = 112 << 20;
/// A source ends a reply at about 4 MiB, which holds far fewer signed manifests than this.
const MAX_REPLY_VERSION_COUNT: usize = 1 << 17;
const MAX_TABLE_ROW_COUNT: usize = MatrixId::ALL.len() * MAX_ROW_COUNT as usize;
/// Every copy of the table remembers at least this many of the newest request ids.
pub const RETAINED_REQUEST_COUNT: u64 = 1 << 20;

/// Identifies one version and, through the manifests' hash chain, all its predecessors.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub version: u64,
    pub manifest_hash: Hash,
}

impl From<&Manifest> for Position {
    fn from(manifest: &Manifest) -> Self {
        Self { version: manifest.version, manifest_hash: manifest.compute_hash() }
    }
}

impl From<&VerifiedManifest> for Position {
    fn from(manifest: &VerifiedManifest) -> Self {
        Self { version: manifest.version, manifest_hash: manifest.hash() }
    }
}

/// The source replies when its head is newer than `position`, its acknowledgment is newer than
/// `acknowledged_version`, or after `wait_ms`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HeadRequest {
    /// The sender's newest fsynced version. With a recent `token`, it is the sending operator's receipt.
    pub position: Option<Position>,
    /// From the source's previous reply. If it is absent or old, the source replies at once.
    pub token: Option<u64>,
    pub wait_ms: u32,
    /// Confirming leadership costs a publisher a round trip, so it happens only on request.
    pub needs_status: bool,
    /// The version of the sender's newest fsynced acknowledgment, or 0. Without it, `position` is no receipt.
    #[serde(skip)]
    pub acknowledged_version: Option<u64>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HeadReply {
    /// An unverified claim. `None` if the source has no table.
    pub position: Option<Position>,
    /// Determined after the request arrived and before `position` was read. All false unless requested.
    pub status: SourceStatus,
    /// `None` unless the source is a publisher that accepts edits. Determined before `position` was read.
    pub draft_order: Option<DraftOrder>,
    /// A reading of the source's clock, which bounds the age of the next receipt.
    pub token: u64,
    /// The source's newest one. Unverified.
    #[serde(skip)]
    pub acknowledgment: Option<Acknowledgment>,
    /// A publisher's Raft group. Mirrors send none.
    #[serde(skip)]
    pub group: Option<GroupDescription>,
    /// The replicas of `group`, by index. Empty for a mirror, and for a publisher of release 0.4.0.
    #[serde(skip)]
    pub group_members: Vec<GroupMember>,
}

/// What the owner must know of every replica before a retirement.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SignerReply {
    pub replica_index: usize,
    /// The key with which this process signs.
    pub key: PublisherKey,
    /// The highest version that the replica has logged or knows to be acknowledged.
    pub newest_version: u64,
}

/// A replica as another one sees it. A mirror may not reach its address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMember {
    pub address: String,
    /// The replica at `address` has stated the same [`GroupDescription`] as the sender.
    pub has_joined: bool,
}

/// Summarises the `publishers` in a replica's deployment file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupDescription {
    pub replica_count: usize,
    pub addresses_hash: Hash,
}

impl GroupDescription {
    pub fn new(addresses: &[String]) -> Self {
        // Mirrors store the hash, so its input must not follow the wire format.
        let bytes = crate::StorageFormat(2).encode(addresses);
        Self { replica_count: addresses.len(), addresses_hash: blake3::hash(&bytes).into() }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceStatus {
    /// The source leads the publisher group, and its head includes every acknowledged version.
    pub is_confirmed_leader: bool,
    /// The source has caught up since its disk was last empty, damaged, copied or found to be old. For a publisher,
    /// this refers only to its high-water mark.
    pub is_disk_intact: bool,
    /// The draft that the source holds. A mirror names it only once its scan servers have loaded it.
    pub ready_draft_hash: Option<Hash>,
}

/// What the leader asks of the other nodes' drafts, once they have reached its head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DraftOrder {
    Discard,
    /// Download the draft with this manifest hash from the leader.
    Load(Hash),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DraftRequest {
    pub draft_hash: Hash,
}

/// Proves that versions exist, though not that they were acknowledged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct EvidenceReply {
    pub head: Option<SignedManifest>,
    /// The newest manifest that the source has ever stored.
    pub high_water_mark: Option<SignedManifest>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecoveryRequest {
    /// A leader that waits at exactly this version continues without the missing mirrors.
    pub accepted_version: Option<u64>,
}

/// What the owner does if mirrors hold a signed version that the leader does not adopt.
pub const UNEXPLAINED_VERSION_ADVICE: &str = "The leader adopts a mirror's newer version only if the replicas' files show \
    a loss. If their volumes were rolled back, stop every replica, delete its high-water mark and start it again. \
    Otherwise the signing key was stolen: follow \"If versions were forged\" in the runbook";

/// Why a new leader accepts no edits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StalledRecovery {
    /// The leader's head.
    pub version: u64,
    /// The newest version for which any node has shown a signed manifest.
    pub newest_signed_version: u64,
    /// The operators whose mirrors do not reply, or claim a version that the leader lacks.
    pub missing_operators: Vec<u8>,
}

impl fmt::Display for StalledRecovery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the leader has version {}", self.version)?;
        if self.newest_signed_version > self.version {
            write!(formatter, "; version {} was signed, but the leader lacks it", self.newest_signed_version)?;
        }
        if !self.missing_operators.is_empty() {
            write!(formatter, "; the mirrors of operators {:?} are unreachable or disagree", self.missing_operators)?;
        }
        Ok(())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct VersionsRequest {
    pub after: Position,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum VersionsReply {
    /// Consecutive successors of the requested version, possibly ending before the head. Empty if none is newer.
    Versions(#[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_REPLY_VERSION_COUNT>")] Vec<EncodedVersion>),
    /// The requested version is superseded, or precedes the source's log. `head` proves that a newer one exists.
    SnapshotRequired { head: SignedManifest },
}

/// The input of [`tpir_table::VersionRecord::decode`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedVersion {
    pub manifest: SignedManifest,
    #[serde(with = "serde_bytes")]
    pub changes: Vec<u8>,
}

impl From<&tpir_table::VersionRecord> for EncodedVersion {
    fn from(record: &tpir_table::VersionRecord) -> Self {
        Self { manifest: record.manifest.signed().clone(), changes: record.change.encode() }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SnapshotHeader {
    pub manifest: SignedManifest,
    pub metadata: PerMatrix<MatrixMetadata>,
    /// In row order. They let the receiver reject a wrong row on arrival.
    pub leaf_hashes: PerMatrix<Vec<Hash>>,
}

/// At least one row, without padding.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SnapshotRows<'a> {
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_TABLE_ROW_COUNT>")]
    pub row_lengths: Vec<u32>,
    #[serde(with = "serde_bytes")]
    pub rows: &'a [u8],
}

/// The requests of one version that has any: one link of [`tpir_table::chain_requests`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RequestBatch {
    pub version: u64,
    pub previous_requests_hash: Hash,
    pub requests: Vec<RequestRecord>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn replies_with_more_elements_than_any_source_sends_are_malformed() {
        for excess_count in [0, 1] {
            let version = EncodedVersion { manifest: Vec::new().into(), changes: Vec::new() };
            let versions = encode(&VersionsReply::Versions(vec![version; MAX_REPLY_VERSION_COUNT + excess_count]));
            let rows = encode(&SnapshotRows { row_lengths: vec![0; MAX_TABLE_ROW_COUNT + excess_count], rows: &[] });
            let results = [decode::<VersionsReply>(&versions).is_ok(), decode::<SnapshotRows>(&rows).is_ok()];
            assert_eq!(results, [excess_count == 0; 2]);
        }
    }
}

//! Messages between a reader and a relay. A reader trusts none of them: it verifies each, or treats it as advice.
//!
//! As with the scan servers, a well-formed request gets status 200 even if it is refused.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE, SPAN_BYTES, SPAN_GROUP_COUNT};
use tpir_table::{
    DirectoryDiff, Hash, MAX_BLOB_BYTES, MAX_GROUP_COUNT, MAX_ROW_COUNT, MatrixId, PerMatrix, SignedManifest,
};

use crate::codec::deserialize_bounded;
use crate::sealing::{Announcement, CertifiedKey, MAX_SHARE_COUNT, PadNonce, QueryContext, SealedQuery};

/// Starts every path of a lookup.
pub const RELAY_PATH_PREFIX: &str = "/v1/relay/";
/// `GET`, answered with a [`ViewReply`] without parts. See [`get_complete_view_path`] for one with parts.
pub const VIEW_PATH: &str = "/v1/relay/view";
/// `GET` of this prefix and a part's hash in hexadecimal, answered with the part or with status 410.
pub const PART_PATH_PREFIX: &str = "/v1/relay/parts/";
/// `POST` [`RelayedQuery`], answered with [`RelayedReply`].
pub const RELAYED_QUERY_PATH: &str = "/v1/relay/query";

/// A view's reply has this header, with which a page starts to download the parts before its client has loaded.
pub const PARTS_HEADER: &str = "tpir-parts";

/// Upper bound on a part. The largest is a directory, with room for packing that expands it.
pub const MAX_PART_BYTES: usize = MAX_ROW_COUNT as usize / 64 * 65;
/// Upper bound on an encoded [`View`].
pub const MAX_VIEW_BYTES: usize = 1 << 20;
/// Upper bound on an encoded [`ViewReply`].
pub const MAX_VIEW_REPLY_BYTES: usize = MAX_VIEW_BYTES + MAX_CANDIDATE_COUNT * (MAX_PART_BYTES + 2 * MAX_BLOB_BYTES);
/// Five operators serve the newest version of at most three of the seven.
pub const MAX_CANDIDATE_COUNT: usize = OPERATOR_COUNT - QUORUM_SIZE + 1;
/// The root's part, the key list, and three parts for each candidate.
pub const MAX_INCLUDED_PART_COUNT: usize = 2 + 3 * MAX_CANDIDATE_COUNT;
/// Upper bound on HPKE's encapsulated key and tag.
pub const MAX_SEALING_OVERHEAD_BYTES: usize = 2048;
/// Upper bound on [`SealedQuery::ciphertext`].
pub const MAX_CIPHERTEXT_BYTES: usize =
    MAX_SHARE_COUNT as usize * (MAX_GROUP_COUNT as usize / SPAN_GROUP_COUNT * SPAN_BYTES) + MAX_SEALING_OVERHEAD_BYTES;
/// Upper bound on an encoded [`RelayedQuery`].
pub const MAX_RELAYED_QUERY_BYTES: usize = QUORUM_SIZE * MAX_CIPHERTEXT_BYTES + 1024;
/// Upper bound on [`RelayedQuery::answer_bytes`]. It exceeds a full answer from the widest matrix.
pub const MAX_ANSWER_BYTES: usize = 13 << 20;

/// Returns the path of a [`ViewReply`] that includes the root's part, the key list and every part of `matrix` that the view names.
pub fn get_complete_view_path(matrix: MatrixId) -> &'static str {
    match matrix {
        MatrixId::Records => "/v1/relay/view/records",
        MatrixId::Index => "/v1/relay/view/index",
    }
}

/// Returns the value of [`PARTS_HEADER`]. It has a list for the records and one for the index, separated by a comma. Each
/// has the hashes of the parts that a query at the first candidate needs, in the order of need and separated by spaces.
pub fn format_parts_header(view: &View) -> String {
    let format_list = |matrix| {
        let metadata_hashes =
            view.resolve_metadata(0, matrix).into_iter().flat_map(|(parts, _)| parts.iterate_hashes());
        Vec::from_iter([view.keys_part].into_iter().chain(metadata_hashes).map(hex::encode)).join(" ")
    };
    [MatrixId::Records, MatrixId::Index].map(format_list).join(",")
}

/// Returns the name of a part, which is a message that never changes and that any cache may therefore keep.
pub fn hash_part(part: &[u8]) -> Hash {
    blake3::hash(part).into()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewReply {
    pub view: View,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_INCLUDED_PART_COUNT>")]
    pub parts: Vec<Bytes>,
}

/// What a relay knows of the deployment. It is public, and the same for every reader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The serial of the relay's newest root document.
    pub root_serial: u64,
    /// Names the [`crate::root::RootUpdate`] that ends in that document.
    pub root_part: Hash,
    /// Names a [`KeyList`].
    pub keys_part: Hash,
    /// Each operator's announcement of its key in the key list, in order of id.
    pub announcements: [Option<Announcement>; OPERATOR_COUNT],
    /// The operators from which a reader should draw its quorum.
    pub preferred_operators: OperatorSet,
    /// In order of id. The busier an operator is than the others, the higher its penalty. See [`draw_operator_ranks`].
    pub operator_penalties: [u8; OPERATOR_COUNT],
    pub operator_load: OperatorLoad,
    /// The versions that five operators claim to serve. A reader should try the first one first.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_CANDIDATE_COUNT>")]
    pub candidates: Vec<Candidate>,
}

/// Returns a random rank for each operator. Among equally usable ones, a reader chooses those with the lowest ranks. A penalty
/// of `p` raises an operator's chance of being left out by about `p` / 256.
pub fn draw_operator_ranks(
    penalties: [u8; OPERATOR_COUNT],
    mut draw_random: impl FnMut() -> u32,
) -> [u32; OPERATOR_COUNT] {
    penalties.map(|penalty| (u32::from(penalty) << 16) + (draw_random() >> 8))
}

/// The recent load of the operators, as the relay measures it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorLoad {
    /// They have no capacity for masks that readers send before they know a key.
    Heavy,
    /// They have that capacity.
    Light,
    /// They need seconds for a query, so a reader should wait up to [`RELAYED_QUERY_TIMEOUT`] instead of repeating it elsewhere.
    Slow,
}

/// A relay reports the operators that have not answered a query within this time as failed.
pub const RELAYED_QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// The operators' sealing keys, in order of id.
pub type KeyList = [Option<CertifiedKey>; OPERATOR_COUNT];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub manifest: SignedManifest,
    /// The operators that claim to serve this version.
    pub operators: OperatorSet,
    pub metadata: PerMatrix<MetadataReference>,
}

/// How a reader obtains the metadata of one matrix of a candidate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataReference {
    /// `None` stands for the metadata of the view's first candidate.
    pub base: Option<MetadataParts>,
    /// Leads from the directory of `base` to the candidate's.
    pub directory_diff: DirectoryDiff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataParts {
    /// Names the [`tpir_table::PackedDirectory`] of a recent version.
    pub checkpoint: Hash,
    /// Names a [`tpir_table::Dictionary`], unless that is empty.
    pub dictionary: Option<Hash>,
    /// Names a [`tpir_table::Blob`], unless that is empty.
    pub public_page: Option<Hash>,
}

impl View {
    /// Returns the parts of `matrix` for the candidate at `candidate_index`, and the diffs to apply to their checkpoint.
    pub fn resolve_metadata(
        &self,
        candidate_index: usize,
        matrix: MatrixId,
    ) -> Option<(MetadataParts, Vec<DirectoryDiff>)> {
        let [first, own] = [0, candidate_index].map(|index| Some(&self.candidates.get(index)?.metadata[matrix]));
        let (first, own) = (first?, own?);
        Some(match own.base {
            Some(parts) => (parts, vec![own.directory_diff.clone()]),
            None => (first.base?, vec![first.directory_diff.clone(), own.directory_diff.clone()]),
        })
    }
}

impl MetadataParts {
    pub fn iterate_hashes(self) -> impl Iterator<Item = Hash> {
        [Some(self.checkpoint), self.dictionary, self.public_page].into_iter().flatten()
    }
}

/// Asks for the XOR of some operators' padded answers. A quorum query names five operators, or three and later two. A full query is seven
/// requests that name one each, so that every answer reaches the reader as soon as it reaches the relay.
#[derive(Clone, Serialize, Deserialize)]
pub struct RelayedQuery<'a> {
    pub context: QueryContext,
    /// The length of one operator's answers to all of its shares.
    pub answer_bytes: u32,
    /// Whether the reply should include the relay's view. [`RelayedOutcome::Failed`] always comes with one.
    pub needs_view: bool,
    /// Distinct operators, in ascending order.
    #[serde(borrow, deserialize_with = "deserialize_members")]
    pub members: Vec<(OperatorId, SealedQuery<'a>)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RelayedReply<'a> {
    #[serde(borrow)]
    pub outcome: RelayedOutcome<'a>,
    /// An encoded [`ViewReply`] without parts.
    #[serde(borrow, with = "serde_bytes")]
    pub view: Option<&'a [u8]>,
}

/// The order of the variants is part of the wire format.
#[derive(Clone, Serialize, Deserialize)]
pub enum RelayedOutcome<'a> {
    Answer {
        /// One for each of [`RelayedQuery::members`].
        #[serde(deserialize_with = "deserialize_bounded::<_, _, QUORUM_SIZE>")]
        nonces: Vec<PadNonce>,
        #[serde(with = "serde_bytes")]
        sum: &'a [u8],
    },
    /// The relay, or three operators, have no capacity. The reader must not retry within `retry_after_ms`.
    Overloaded { retry_after_ms: u32 },
    /// These members did not answer. `is_version_refused` says that one of them does not serve the version.
    Failed { operators: OperatorSet, is_version_refused: bool },
}

impl RelayedQuery<'_> {
    /// Checks the limits that hold for every version. The operators check the rest.
    pub fn validate(&self) -> Result<(), &'static str> {
        if self.members.is_empty() || !self.members.is_sorted_by(|(left, _), (right, _)| left < right) {
            return Err("`members` must be 1 to 5 distinct operators in ascending order");
        }
        if self.members.iter().any(|(_, sealed)| sealed.ciphertext.len() > MAX_CIPHERTEXT_BYTES) {
            return Err("a ciphertext exceeds the limit of every table");
        }
        if !(1..=MAX_SHARE_COUNT).contains(&self.context.share_count) {
            return Err("`share_count` must be 1 to 8");
        }
        if !(1..=MAX_ANSWER_BYTES).contains(&(self.answer_bytes as usize)) {
            return Err("`answer_bytes` is zero or exceeds the limit of every table");
        }
        Ok(())
    }
}

fn deserialize_members<'de: 'a, 'a, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(OperatorId, SealedQuery<'a>)>, D::Error> {
    deserialize_bounded::<_, _, QUORUM_SIZE>(deserializer)
}

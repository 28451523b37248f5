//! Messages between a client and an operator's scan servers.
//!
//! Every request is a `POST` with no custom header, so a browser sends no CORS preflight. A well-formed
//! request gets status 200, refusals included; a malformed one gets a 4xx status and a plain-text reason.

use serde::{Deserialize, Serialize};
use tpir_pir::OperatorId;
use tpir_table::{
    Blob, Dictionary, DirectoryDiff, Hash, MatrixId, MatrixManifest, PackedDirectory, RootChain, SignedManifest,
};

/// [`HeadRequest`], or an empty body if no root chain is needed. Answered with [`HeadReply`].
pub const HEAD_PATH: &str = "/v1/head";
/// [`MetadataRequest`], answered with [`MetadataReply`].
pub const METADATA_PATH: &str = "/v1/metadata";
/// [`QueryRequest`], answered with [`QueryReply`].
pub const QUERY_PATH: &str = "/v1/query";
/// [`Report`], answered with `()`.
pub const REPORT_PATH: &str = "/v1/report";
/// An empty request returns the name of the device that scans the records, as text. Lookups do not use it.
pub const DEVICE_PATH: &str = "/v1/device";
/// Every node returns its release and commit, as text. Lookups do not use it.
pub const RELEASE_PATH: &str = "/v1/release";

/// Upper bound on the bytes of a request or reply other than its share, answer or metadata.
pub const MAX_ENVELOPE_BYTES: usize = SignedManifest::MAX_BYTES + 256;
/// Upper bound on the length of [`HeadReply::endpoints`].
pub const MAX_ENDPOINT_COUNT: usize = 64;
/// Upper bound on the length of [`Endpoint::address`]: a DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 259;
/// Upper bound on an encoded [`HeadReply`].
pub const MAX_HEAD_REPLY_BYTES: usize =
    MAX_ENVELOPE_BYTES + RootChain::MAX_BYTES + MAX_ENDPOINT_COUNT * (MAX_ADDRESS_BYTES + 8);

/// The versions that a scan server answers at: every version from `oldest_version` to `newest`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServedRange {
    pub oldest_version: u64,
    /// `None` only in a [`QueryReply`], where it stands for the manifest that the query named.
    pub newest: Option<SignedManifest>,
    /// The server receives no versions, so the client should not stay at an older version for its sake.
    pub is_feed_stalled: bool,
}

/// State that accompanies every head and query reply.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerStatus {
    /// `None` while the server is loading, has no freshness lease, or lacks a shard.
    pub range: Option<ServedRange>,
    /// The server still answers but is about to stop; the client should use another endpoint.
    pub is_draining: bool,
    /// Many recent lookups fell back to the full query.
    pub reports_fallbacks: bool,
}

/// A scan server of the replying operator that accepts queries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// `host:port`.
    pub address: String,
    /// Relative share of the operator's queries that this endpoint should receive.
    pub weight: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HeadRequest {
    /// The serial of the client's newest root document.
    pub root_serial: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HeadReply {
    pub status: ServerStatus,
    /// Empty unless the server has a newer root document than the request names.
    pub root_chain: RootChain,
    /// Ready endpoints that are not draining. May be empty; the configured endpoints remain valid.
    pub endpoints: Vec<Endpoint>,
}

/// Asks for the public part of one matrix. The other hashes name what the client holds already.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataRequest {
    pub matrix: MatrixId,
    /// The version whose metadata is requested; `None` for the server's newest.
    pub manifest_hash: Option<Hash>,
    pub directory_hash: Option<Hash>,
    pub dictionary_hash: Option<Hash>,
    pub public_page_hash: Option<Hash>,
}

impl MetadataRequest {
    /// `base` describes the metadata that the sender holds.
    pub fn new(matrix: MatrixId, manifest_hash: Option<Hash>, base: Option<&MatrixManifest>) -> Self {
        Self {
            matrix,
            manifest_hash,
            directory_hash: base.map(|base| base.directory_hash),
            dictionary_hash: base.and_then(|base| base.dictionary_hash),
            public_page_hash: base.and_then(|base| base.public_page_hash),
        }
    }
}

pub type MetadataReply = Result<MetadataUpdate, Refusal>;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MetadataUpdate {
    pub manifest: SignedManifest,
    pub directory: DirectoryContent,
    /// `None` if the manifest's hash equals the request's.
    pub dictionary: Option<Dictionary>,
    /// Likewise.
    pub public_page: Option<Blob>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum DirectoryContent {
    Whole(PackedDirectory),
    /// To be applied in order to the client's directory. Never larger than the whole directory when encoded.
    Diffs(Vec<DirectoryDiff>),
}

/// What a share asks for, and why it is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum QueryKind {
    /// The share is a mask. The answer is the XOR of the planes that it names: one row with its Merkle path.
    Quorum {
        /// The same mask has been sent to this operator before.
        is_resend: bool,
    },
    /// The share is a vector over GF(8). The answer is its product with the matrix, in blocks.
    Full {
        /// A quorum query of the same lookup did not verify.
        is_fallback: bool,
    },
}

/// One operator's share of one attempt. It has no `Debug`, so that a share cannot reach a log.
#[derive(Clone, Serialize, Deserialize)]
pub struct QueryRequest<'a> {
    /// Uniformly random, and equal in all requests of a lookup. Overloaded servers refuse
    /// the lowest priorities first, so they refuse the same lookups.
    pub priority: u8,
    /// Number of the version that `manifest_hash` names. It only decides whether to wait for an unknown hash.
    pub version: u64,
    pub manifest_hash: Hash,
    pub matrix: MatrixId,
    pub kind: QueryKind,
    #[serde(with = "serde_bytes")]
    pub share: &'a [u8],
}

#[derive(Clone, Serialize, Deserialize)]
pub struct QueryReply<'a> {
    pub status: ServerStatus,
    #[serde(borrow)]
    pub outcome: QueryOutcome<'a>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum QueryOutcome<'a> {
    /// The Merkle path, then the row; see [`QueryKind`].
    Answer(#[serde(with = "serde_bytes")] &'a [u8]),
    Refused(Refusal),
}

/// Sent after a full query has verified where a quorum query did not.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    /// The members of that quorum, at most two, whose answers to the full query were wrong or missing.
    pub suspects: Vec<OperatorId>,
}

/// Why a scan server did not answer. The order of the variants is part of the wire format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the version is older than the freshness lease allows")]
    VersionExpired,
    #[error("the version is unknown to this operator")]
    VersionUnknown,
    #[error("the operator is overloaded")]
    Overloaded,
    #[error("the operator is loading, has no freshness lease, or lacks a shard")]
    Unavailable,
}

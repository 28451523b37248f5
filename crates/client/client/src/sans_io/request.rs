//! The values that pass between a lookup and its driver.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::lookup::{
    HEAD_PATH, MAX_ENVELOPE_BYTES, MAX_HEAD_REPLY_BYTES, METADATA_PATH, QUERY_PATH, REPORT_PATH, Refusal,
};
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH};
use tpir_table::{Hash, MAX_BLOB_BYTES, MAX_ROW_COUNT, MatrixId, MatrixMetadata, VerifiedManifest};

/// A directory, a dictionary and a public page, with room for packing that expands them.
const MAX_METADATA_BYTES: usize = (MAX_ROW_COUNT as usize + 2 * MAX_BLOB_BYTES) / 64 * 65;
/// A request fails after this long without a byte of its reply, unless its upload may take longer.
pub(super) const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A driver cannot observe the progress of an upload, so a round gets the time that it needs at 100 kbit/s.
pub(super) const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 12_500;

/// One HTTP `POST`. The driver runs it to completion or to a timeout, even after the lookup has ended, and then
/// passes `context` to [`super::Session::handle_reply`]. It has no `Debug`, because `body` may hold a share.
pub struct Request {
    pub operator: OperatorId,
    /// `host:port`, or a base URL under [`super::EndpointPolicy::Browser`]. The driver must authenticate the
    /// server as `operator` before it sends `body`.
    pub endpoint: Arc<str>,
    pub path: &'static str,
    pub body: Bytes,
    /// The driver abandons a longer reply and reports a failure.
    pub max_reply_bytes: usize,
    /// The request fails after this long without progress. When bytes of the reply arrive, the driver restarts this
    /// timer and calls [`super::Session::handle_progress`].
    pub idle_timeout: Duration,
    /// The request fails after this long whatever its progress, which bounds a reply that a liar sends byte by byte.
    pub timeout: Duration,
    pub context: RequestContext,
}

/// Identifies a request when its reply arrives.
pub struct RequestContext {
    pub(super) operator: OperatorId,
    pub(super) endpoint: Arc<str>,
    pub(super) sent_at: Duration,
    pub(super) round_id: u64,
    pub(super) kind: RequestKind,
    /// The session's trust revision when `endpoint` was chosen.
    pub(super) trust_revision: u32,
    /// The offsets of a query's body in the session's uplink. Empty for other requests.
    pub(super) upload: Range<u64>,
}

/// A reply that the session has processed, for [`super::Lookup::handle_event`].
pub struct Event {
    pub(super) operator: OperatorId,
    pub(super) round_id: u64,
    pub(super) sent_at: Duration,
    pub(super) received_at: Duration,
    pub(super) reply: Reply,
}

#[derive(Clone)]
pub(super) enum RequestKind {
    Head,
    Root,
    Report,
    Metadata { matrix: MatrixId, manifest_hash: Option<Hash>, base: Option<Arc<MatrixMetadata>> },
    Query { manifest: VerifiedManifest, answer_bytes: usize },
}

pub(super) enum Reply {
    /// Holds the answer to a query, and is empty for other requests.
    Success(Bytes),
    VersionRefused,
    Overloaded,
    /// The server is unreachable, is not serving, or sent a malformed reply.
    Failed,
}

impl Request {
    pub(crate) fn compute_idle_timeout(body_bytes: usize) -> Duration {
        MIN_IDLE_TIMEOUT
            .max(Duration::from_micros((OPERATOR_COUNT * body_bytes) as u64 * 1_000_000 / MIN_UPLOAD_BYTES_PER_SECOND))
    }

    pub(super) fn new(context: RequestContext, body: Bytes) -> Self {
        let (path, max_reply_bytes) = match context.kind {
            RequestKind::Head => (HEAD_PATH, MAX_HEAD_REPLY_BYTES),
            RequestKind::Report => (REPORT_PATH, MAX_ENVELOPE_BYTES),
            RequestKind::Root => (ROOT_PATH, MAX_ROOT_MESSAGE_BYTES),
            RequestKind::Metadata { .. } => (METADATA_PATH, MAX_ENVELOPE_BYTES + MAX_METADATA_BYTES),
            RequestKind::Query { answer_bytes, .. } => (QUERY_PATH, MAX_ENVELOPE_BYTES + answer_bytes),
        };
        let (operator, endpoint) = (context.operator, context.endpoint.clone());
        let idle_timeout = Self::compute_idle_timeout(body.len());
        Self { operator, endpoint, path, body, max_reply_bytes, idle_timeout, timeout: idle_timeout, context }
    }
}

impl From<Refusal> for Reply {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::VersionExpired | Refusal::VersionUnknown => Self::VersionRefused,
            Refusal::Overloaded => Self::Overloaded,
            Refusal::Unavailable => Self::Failed,
        }
    }
}

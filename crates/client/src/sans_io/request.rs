//! The values that pass between a lookup and its driver.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tpir_pir::OperatorId;
use tpir_protocol::lookup::{DIRECTORY_PATH, HEAD_PATH, MAX_ENVELOPE_BYTES, MAX_HEAD_REPLY_BYTES, QUERY_PATH, Refusal};
use tpir_table::{Directory, Hash, MAX_ROW_COUNT};

/// Long enough for a production-size attempt on a link of 1 Mbit/s.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// One HTTP `POST`. The driver runs it to completion or to its timeout, even after the lookup has ended, and then
/// passes `ticket` to [`super::Session::handle_reply`]. It has no `Debug`, because `body` may hold a share.
pub struct Request {
    pub operator: OperatorId,
    /// `host:port`, or a base URL under [`super::EndpointPolicy::Browser`]. The driver must authenticate the
    /// server as `operator` before it sends `body`.
    pub endpoint: Arc<str>,
    pub path: &'static str,
    pub body: Bytes,
    /// The driver abandons a longer reply and reports a failure.
    pub max_reply_bytes: usize,
    pub timeout: Duration,
    pub ticket: Ticket,
}

/// Identifies a request when its reply arrives.
pub struct Ticket {
    pub(super) operator: OperatorId,
    pub(super) endpoint: Arc<str>,
    pub(super) sent_at: Duration,
    pub(super) round_id: u64,
    pub(super) kind: RequestKind,
}

/// A reply that the session has processed, for [`super::Lookup::handle_event`].
pub struct Event {
    pub(super) operator: OperatorId,
    pub(super) round_id: u64,
    pub(super) received_at: Duration,
    pub(super) reply: Reply,
}

#[derive(Clone)]
pub(super) enum RequestKind {
    Head,
    Directory { manifest_hash: Option<Hash>, base: Option<Arc<Directory>> },
    Query { answer_bytes: usize },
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
    pub(super) fn new(ticket: Ticket, body: Bytes) -> Self {
        let (path, max_reply_bytes) = match ticket.kind {
            RequestKind::Head => (HEAD_PATH, MAX_HEAD_REPLY_BYTES),
            RequestKind::Directory { .. } => (DIRECTORY_PATH, MAX_ENVELOPE_BYTES + MAX_ROW_COUNT as usize),
            RequestKind::Query { answer_bytes } => (QUERY_PATH, MAX_ENVELOPE_BYTES + answer_bytes),
        };
        let (operator, endpoint) = (ticket.operator, ticket.endpoint.clone());
        Self { operator, endpoint, path, body, max_reply_bytes, timeout: REQUEST_TIMEOUT, ticket }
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

//! Messages on a link: a long-lived mutual TLS connection from a relay to a scan server.
//!
//! A link does not carry HTTP. Each message is one frame: a big-endian `u32` length, followed by that many bytes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tpir_pir::OperatorSet;
use tpir_table::MAX_BLOB_BYTES;

use crate::codec::deserialize_bounded;
use crate::lookup::{MAX_ENDPOINT_COUNT, MAX_ENVELOPE_BYTES, MetadataReply, MetadataRequest, Refusal, ServedRange};
use crate::relay::{MAX_ANSWER_BYTES, MAX_CIPHERTEXT_BYTES, MAX_PART_BYTES};
use crate::root::{MAX_ROOT_MESSAGE_BYTES, RootUpdate};
use crate::sealing::{AnnouncedKey, KeyId, PadNonce, QueryContext, SealedQuery};
use crate::{DecodeError, decode};

/// The ALPN identifier by which a relay asks for a link.
pub const LINK_PROTOCOL: &[u8] = b"tpir-relay/1";
/// A scan server sends [`LinkReply::Heartbeat`] this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);
/// A relay sends [`LinkRequest::KeepAlive`] this often.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Upper bound on an encoded [`LinkRequest`].
pub const MAX_LINK_REQUEST_BYTES: usize = MAX_CIPHERTEXT_BYTES + 256;
/// Upper bound on an encoded [`LinkReply`].
pub const MAX_LINK_REPLY_BYTES: usize = MAX_ANSWER_BYTES + 256;
/// Upper bound on the length of [`ReplicaStatus::key_ids`].
pub const MAX_HELD_KEY_COUNT: usize = 8;

/// Chosen by the relay, in ascending order from one on each connection.
pub type RequestId = u64;

/// From the relay. The order of the variants is part of the wire format.
#[derive(Clone, Serialize, Deserialize)]
pub enum LinkRequest<'a> {
    /// Shows that the relay is running, since a scan server divides its credit among its links.
    KeepAlive,
    Query {
        id: RequestId,
        context: QueryContext,
        /// The relay has sent the same query to this operator before.
        is_resend: bool,
        #[serde(borrow)]
        sealed: SealedQuery<'a>,
    },
    Metadata {
        id: RequestId,
        request: MetadataRequest,
    },
}

/// From the scan server. The order of the variants is part of the wire format.
#[derive(Clone, Serialize, Deserialize)]
pub enum LinkReply<'a> {
    Heartbeat {
        /// The number of shares that the relay may have outstanding on this link.
        credit: u32,
        /// The time that the shares of all links need, as a percentage of the server's `max_backlog_ms`.
        backlog_percent: u8,
        /// The id of the latest request that has arrived, or zero. It shows a path that is blocked towards the server alone.
        received_id: RequestId,
    },
    /// Sent when the link opens, and after each change. So are the next two.
    Status(ReplicaStatus),
    Key(AnnouncedKey),
    Root(RootUpdate),
    /// The answers to all shares of a query, in order, each under its own pad.
    Answer {
        id: RequestId,
        nonce: PadNonce,
        #[serde(with = "serde_bytes")]
        padded_answers: &'a [u8],
    },
    Refused {
        id: RequestId,
        refusal: LinkRefusal,
    },
    Metadata {
        id: RequestId,
        reply: MetadataReply,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// See [`crate::lookup::ServerStatus::range`]. It always has the newest manifest.
    pub range: Option<ServedRange>,
    pub is_draining: bool,
    /// Whether the server holds only a shard, and gets the other parts of an answer from its peers.
    pub is_sharded: bool,
    /// See [`crate::advice::Advice::suspects`].
    pub suspects: OperatorSet,
    /// The keys with which this server can open a query.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_HELD_KEY_COUNT>")]
    pub key_ids: Vec<KeyId>,
    /// The addresses of the operator's ready scan servers.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_ENDPOINT_COUNT>")]
    pub addresses: Vec<String>,
}

/// Why a scan server did not answer a sealed query. A refusal carries no pad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkRefusal {
    Query(Refusal),
    UnknownKey,
    /// The ciphertext does not open, or its shares do not fit the version. Any reader can cause this.
    Invalid,
}

impl<'a> LinkReply<'a> {
    /// Like [`decode`], with a size limit for each kind of message, since decoding some takes far more memory than their bytes.
    pub fn decode_frame(frame: &'a [u8]) -> Result<Self, DecodeError> {
        const ANSWER_INDEX: u8 = 4;
        const METADATA_INDEX: u8 = 6;
        let max_bytes = match frame.get(1) {
            Some(&ANSWER_INDEX) => MAX_LINK_REPLY_BYTES,
            Some(&METADATA_INDEX) => MAX_ENVELOPE_BYTES + MAX_PART_BYTES + 3 * MAX_BLOB_BYTES,
            _ => MAX_ROOT_MESSAGE_BYTES,
        };
        if frame.len() > max_bytes {
            return Err(DecodeError::TrailingBytes(frame.len() - max_bytes));
        }
        decode(frame)
    }
}

impl From<Refusal> for LinkRefusal {
    fn from(refusal: Refusal) -> Self {
        Self::Query(refusal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;
    use crate::lookup::{DirectoryContent, MetadataUpdate};

    #[test]
    fn only_answers_and_metadata_may_exceed_the_size_of_a_root_message() {
        let bytes = vec![0; MAX_ROOT_MESSAGE_BYTES + 1];
        let (manifest, directory) = (bytes.clone().into(), DirectoryContent::Diffs(Vec::new()));
        let update = MetadataUpdate { manifest, directory, dictionary: None, public_page: None };
        let addresses = vec![String::from_utf8(bytes.clone()).unwrap()];
        for (reply, expects_success) in [
            (LinkReply::Answer { id: 1, nonce: [0; 16], padded_answers: &bytes }, true),
            (LinkReply::Metadata { id: 1, reply: Ok(update) }, true),
            (LinkReply::Status(ReplicaStatus { addresses, ..ReplicaStatus::default() }), false),
        ] {
            assert_eq!(LinkReply::decode_frame(&encode(&reply)).is_ok(), expects_success);
        }
    }
}

//! Messages between the scan servers of one operator, which authenticate each other with mutual TLS.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::feed::Shard;

/// `POST` [`Heartbeat`], answered with the receiver's [`Heartbeat`].
pub const HEARTBEAT_PATH: &str = "/v1/peer/heartbeat";
/// In a heartbeat reply: the oldest version that the sender answers at.
pub const OLDEST_VERSION_HEADER: &str = "tpir-oldest-version";
/// In a heartbeat reply: 1 if the sender receives no versions, otherwise 0.
pub const FEED_STALLED_HEADER: &str = "tpir-feed-stalled";
/// `POST` a list of [`crate::lookup::QueryRequest`], answered with one [`crate::lookup::QueryOutcome`] each.
/// An answer holds the receiver's shard only: the proof blocks if it is the last shard, then its row blocks.
pub const FORWARD_PATH: &str = "/v1/peer/forward";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Random for each run of a process, so that a server recognises itself under any address.
    pub instance_id: u64,
    pub peer_address: Option<String>,
    pub public_address: Option<String>,
    pub shard: Shard,
    /// `None` while the sender answers at no version.
    pub newest_version: Option<u64>,
    pub is_draining: bool,
    pub load: ReplicaLoad,
    /// The peers that currently respond to the sender.
    pub known_addresses: Vec<String>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ReplicaLoad {
    /// The time that the admitted queries need in the scan.
    pub delay: Duration,
    /// See [`crate::lookup::Endpoint::weight`].
    pub weight: u32,
}

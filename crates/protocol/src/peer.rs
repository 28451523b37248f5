//! Messages between the scan servers of one operator, which authenticate each other with mutual TLS.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::feed::Shard;

/// `POST` [`Heartbeat`], answered with the receiver's [`Heartbeat`].
pub const HEARTBEAT_PATH: &str = "/v1/peer/heartbeat";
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
    /// See [`crate::lookup::Endpoint::weight`].
    pub weight: u32,
    /// `None` while the sender answers at no version.
    pub newest_version: Option<u64>,
    pub is_draining: bool,
    pub backlog: Backlog,
    /// The peers that currently respond to the sender.
    pub known_addresses: Vec<String>,
}

/// The queries that a scan server has admitted and not yet answered.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Backlog {
    pub query_count: u32,
    /// Estimated scan time per query at full load.
    pub query_cost_ns: u64,
    /// Time by which the last pass exceeded its queries' cost, as it does when memory bandwidth limits it.
    pub pass_overhead_ns: u64,
}

impl Backlog {
    pub fn estimate_scan_time(self) -> Duration {
        Duration::from_nanos(self.query_cost_ns.saturating_mul(self.query_count.into()))
    }

    /// Estimates the time to answer one more query.
    pub fn estimate_latency(self) -> Duration {
        self.estimate_scan_time() + Duration::from_nanos(self.pass_overhead_ns)
    }
}

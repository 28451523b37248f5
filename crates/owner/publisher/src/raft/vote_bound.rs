//! Protection against an old or empty disk. See `journal/publisher-rejoin.md`.
//!
//! A replica cannot tell that it has lost votes or entries. Whatever it once helped to elect or commit is known to the
//! rest of that majority, so it asks enough other replicas to intersect every majority, and then acts in elections as
//! if it held their highest vote and last log id.
//!
//! In a group of more than three, that omits a replica, which may be a leader or candidate that still counts a reply
//! from the lost disk towards an incomplete majority. A replica whose files show a loss therefore asks all others.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tpir_protocol::decode;
use tpir_replication::LogSummary;

use super::network::{BOUND_PATH, Network, NetworkFactory};
use super::types::{LogId, Vote};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// How long the remaining replicas may take after the required ones have replied, in case the disk is an old copy.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
const ATTEMPTS_PER_WARNING: u64 = 100;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VoteBound {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    /// Unused, but part of wire format 1.
    pub reserved: bool,
}

/// The other replicas' replies.
pub struct PeerLogs(Vec<(VoteBound, LogSummary)>);

impl PeerLogs {
    /// Waits, without a timeout, until enough of the other replicas have replied, or all of them.
    pub async fn collect(network: &NetworkFactory, needs_all_replies: bool) -> Self {
        let replica_count = network.clients().len();
        let peer_indices = (0..replica_count).filter(|&index| index != network.identity.replica_index);
        let peers = peer_indices.map(|index| network.create_network(index, network.get_heartbeat_clients()));
        let mut replies: FuturesUnordered<_> = peers.map(|peer| query_peer(peer, replica_count)).collect();
        let required_count = if needs_all_replies { replies.len() } else { count_required_replies(replica_count) };
        let mut logs: Vec<_> = replies.by_ref().take(required_count).collect().await;
        logs.extend(replies.take_until(tokio::time::sleep(GRACE_PERIOD)).collect::<Vec<_>>().await);
        Self(logs)
    }

    /// Returns the one of `own` and the other logs that has committed the highest version.
    pub fn find_newest(&self, own: LogSummary) -> LogSummary {
        let summaries = self.0.iter().map(|&(_, summary)| summary);
        summaries.chain([own]).max_by_key(LogSummary::get_committed_version).unwrap_or(own)
    }

    /// Omits the last log id of an obsolete log, which may be that of another timeline.
    pub fn compute_bound(&self, own: LogSummary) -> VoteBound {
        let newest = self.find_newest(own);
        self.0.iter().fold(VoteBound::default(), |merged, (bound, summary)| {
            let is_obsolete = summary.is_obsolete(&newest);
            VoteBound {
                vote: if bound.vote > merged.vote { bound.vote } else { merged.vote },
                last_log_id: merged.last_log_id.max(bound.last_log_id.filter(|_| !is_obsolete)),
                reserved: false,
            }
        })
    }
}

/// A majority that includes this replica has `replica_count / 2` other members, of which one must reply.
fn count_required_replies(replica_count: usize) -> usize {
    replica_count.div_ceil(2).min(replica_count - 1)
}

async fn query_peer(peer: Network, replica_count: usize) -> (VoteBound, LogSummary) {
    let mut attempt_count = 0u64;
    loop {
        attempt_count += 1;
        match peer.send_request(BOUND_PATH, &replica_count).await.and_then(|reply| Ok(decode(&reply)?)) {
            Ok(reply) => return reply,
            Err(error) if attempt_count.is_multiple_of(ATTEMPTS_PER_WARNING) => {
                tracing::warn!(replica = peer.get_address(), %error, "waiting for a replica's vote and last log id");
            }
            Err(_) => {}
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn required_replies_intersect_every_majority() {
        assert_eq!([1, 2, 3, 4, 5, 7].map(count_required_replies), [0, 1, 2, 2, 3, 4]);
    }
}

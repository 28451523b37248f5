//! Protection against an old or empty disk. See `journal/publisher-rejoin.md`.
//!
//! A replica cannot tell that it has lost votes or entries. Whatever it once helped to elect or commit is known to the
//! rest of that majority, so it asks enough other replicas to intersect every majority, and then acts in elections as
//! if it held their highest vote and last log id.
//!
//! In a group of more than three, that omits a replica, which may be a leader or candidate that still counts a reply
//! from the lost disk towards an incomplete majority. A replica with an empty log therefore asks all others.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tpir_transport::HttpClient;

use super::network::{BOUND_PATH, call_peer};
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

impl VoteBound {
    fn merge(self, other: Self) -> Self {
        Self {
            vote: if other.vote > self.vote { other.vote } else { self.vote },
            last_log_id: self.last_log_id.max(other.last_log_id),
            reserved: false,
        }
    }
}

/// Waits, without a timeout, until enough of the replicas other than `own_index` have replied.
pub async fn collect_vote_bound(clients: &[HttpClient], own_index: usize, is_log_empty: bool) -> VoteBound {
    let peer_indices = (0..clients.len()).filter(|&index| index != own_index);
    let mut replies: FuturesUnordered<_> =
        peer_indices.map(|index| query_peer(&clients[index], clients.len())).collect();
    let required_count = if is_log_empty { replies.len() } else { count_required_replies(clients.len()) };
    let mut bounds: Vec<_> = replies.by_ref().take(required_count).collect().await;
    bounds.extend(replies.take_until(tokio::time::sleep(GRACE_PERIOD)).collect::<Vec<_>>().await);
    bounds.into_iter().fold(VoteBound::default(), VoteBound::merge)
}

/// A majority that includes this replica has `replica_count / 2` other members, of which one must reply.
fn count_required_replies(replica_count: usize) -> usize {
    replica_count.div_ceil(2).min(replica_count - 1)
}

async fn query_peer(client: &HttpClient, replica_count: usize) -> VoteBound {
    let mut attempt_count = 0u64;
    loop {
        attempt_count += 1;
        match call_peer(client, BOUND_PATH, &replica_count).await {
            Ok(bound) => return bound,
            Err(error) if attempt_count.is_multiple_of(ATTEMPTS_PER_WARNING) => {
                tracing::warn!(replica = client.address(), %error, "waiting for a replica's vote and last log id");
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

//! Holding the leader's draft and acknowledgment on the other replicas.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::catch_up::record_leader_reply;
use crate::replica::Replica;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Obeys only a confirmed leader, and one reply at a time: a deposed leader's order could delete the draft that a
/// committed switch needs.
pub async fn follow_draft_orders(replica: &Replica) -> Infallible {
    let poll_replicas = async {
        loop {
            sleep(POLL_INTERVAL).await;
            let sources = replica.sources.publishers.iter();
            let mut replies: FuturesUnordered<_> =
                sources.map(|source| async move { (source, source.get_head().await) }).collect();
            while replica.leadership.get_session().is_none()
                && let Some((source, reply)) = replies.next().await
            {
                if let Some(reply) = reply.ok().filter(|reply| reply.status.is_confirmed_leader)
                    && replica.leadership.get_session().is_none()
                {
                    replica.leadership.has_seen_leader.store(true, Ordering::SeqCst);
                    replica.drafts.record_reply(source, &reply);
                    record_leader_reply(&replica.table.store, &reply).await;
                    break;
                }
            }
        }
    };
    tokio::select! {
        never = poll_replicas => never,
        never = replica.drafts.run() => never,
    }
}

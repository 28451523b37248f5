//! Whether this replica's table has caught up with what the group had acknowledged when the replica joined.

use std::convert::Infallible;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::catch_up::RETRY_DELAY;
use crate::raft::Raft;
use crate::replica::Replica;

/// Sets [`Replica::catch_up_target`]. It does so once, since a target that followed steady edits might never be reached.
pub async fn set_catch_up_target(replica: &Replica, raft: &Raft) -> Infallible {
    // From then on, the log has every entry that was committed before the start.
    while !replica.member.is_electable() {
        sleep(RETRY_DELAY).await;
    }
    // An entry that is never committed gives way to one of a later leader, which has a higher id.
    let last_log_id = raft.data_metrics().borrow_watched().last_log;
    while raft.data_metrics().borrow_watched().last_applied < last_log_id {
        sleep(RETRY_DELAY).await;
    }
    let store = &replica.table.store;
    let committed_version = replica.member.get_committed_position().map_or(0, |position| position.version);
    let mark_version = store.get_high_water_mark().map_or(0, |manifest| manifest.version);
    replica.catch_up_target.get_or_init(|| committed_version.max(mark_version).max(store.get_acknowledged_version()));
    std::future::pending().await
}

//! Keeping a table that the group has committed, although a retirement of its signing key disowns it.
//!
//! The Raft log shows that such a version is no forgery, so the owner has named a manifest that is too old. The table
//! may be the only copy of acknowledged edits, and `tpir owner find-manifest` must find it for the next retirement.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep, timeout};
use tpir_store::Position;

use super::log_store::LogStore;
use crate::catch_up::{HEAD_TIMEOUT, Sources, WARNING_INTERVAL};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// If `log` names the disowned table, waits until another replica has delivered that version or a later one. A mirror is
/// not asked, since it could deliver an older one than it claims. Fails once a newer root document accepts the table.
pub async fn wait_for_successor_table(sources: &Sources, log: &LogStore) -> Result<()> {
    let store = &sources.table.store;
    let Some(manifest) = store.get_disowned_manifest().filter(|&manifest| log.contains_position(manifest.into()))
    else {
        return Ok(());
    };
    let (version, mut next_warning_at) = (manifest.version, Instant::now());
    let is_sufficient = |head: Position| head.version >= version;
    loop {
        ensure!(
            store.get_verifier().is_disowned(manifest.signed()),
            "a newer root document accepts version {version} again; restart the replica, which then opens its table"
        );
        for source in &sources.publishers {
            if let Ok(Ok(reply)) = timeout(HEAD_TIMEOUT, source.get_head()).await
                && reply.position.is_some_and(is_sufficient)
            {
                sources.pull_from(source, is_sufficient).await;
            }
            if store.get_position().is_some() {
                return Ok(());
            }
        }
        if Instant::now() >= next_warning_at {
            tracing::error!(
                version,
                "the retirement disowns a version of this replica's Raft log, so it keeps its table and does not join \
                 the group; repeat \"If versions were forged\" in the runbook, without `rotate-signing-key`"
            );
            next_warning_at = Instant::now() + WARNING_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
    }
}

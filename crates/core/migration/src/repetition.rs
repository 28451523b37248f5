//! A repeated migration builds the same records again, under the same version number and with another hash.
//!
//! The owner cannot see which of the two a mirror has prepared. Neither is served before the leader has continued it, which
//! needs the mirrors to agree with the leader. So until then a mirror takes the leader's.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};
use tpir_replication::{SourceClient, run_blocking};
use tpir_server_runtime::Node;
use tpir_store::Store;
use tpir_table::GENESIS_VERSION;
use tpir_transport::HttpClient;

use crate::succession::is_confirmed;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STATUS_BYTES: usize = 4096;

/// The tasks end once the table is no migrated version, or when the result is dropped.
pub fn follow_repeated_migration(node: &Node, store: &Store) -> JoinSet<()> {
    let clients = node.deployment().publishers.iter().map(|address| node.create_owner_client(address));
    clients.map(|client| follow_replica(client, store.clone())).collect()
}

async fn follow_replica(client: HttpClient, store: Store) {
    loop {
        match store.get_view().map(|view| view.get_manifest().clone()) {
            Ok(manifest) if manifest.version == GENESIS_VERSION || is_confirmed(&manifest) => return,
            Ok(_) => {
                if let Err(error) = copy_leaders_table(&client, &store).await {
                    tracing::debug!(replica = client.address(), %error, "cannot compare the migrated table");
                }
            }
            Err(_) => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Does nothing unless the replica leads, and has the stored version number with another hash.
async fn copy_leaders_table(client: &HttpClient, store: &Store) -> Result<()> {
    let status = timeout(STATUS_TIMEOUT, client.get(STATUS_PATH, MAX_STATUS_BYTES)).await??;
    let status: ReplicaStatus = serde_json::from_slice(&status)?;
    // `is_leader` is false until the mirrors agree.
    if status.connected_replica_count < status.get_majority_count() {
        return Ok(());
    }
    let source = SourceClient::new(client.clone());
    let head = source.fetch_evidence(store).await?.head.context("the replica has no table")?;
    if store.get_position().is_some_and(|own| own.version == head.version && own != head) {
        let (table, store) = (Box::pin(source.download_snapshot(store, head.version)).await?, store.clone());
        if run_blocking(move || store.install_rebuilt(table)).await? {
            tracing::warn!(version = head.version, "the migration was repeated; installed the leader's table");
        }
    }
    Ok(())
}

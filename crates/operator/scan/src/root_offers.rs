//! Passes this server's root document to its mirror, which alone can announce a sealing key under it.
//!
//! The mirror may be cut off from the nodes that it polls, or the document may have come with this server's deployment file.
//! Readers who learn the document here could otherwise not use this operator through a relay.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{sleep, timeout};
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootReply, RootRequest};
use tpir_protocol::{decode, encode};
use tpir_server_runtime::Node;
use tpir_table::RootDocument;
use tpir_transport::HttpClient;

use crate::mirror_link::MirrorLink;
use crate::relayed::SealingKeys;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const OFFER_TIMEOUT: Duration = Duration::from_secs(10);

/// Makes an offer whenever the mirror announces another document than this server's. Never returns.
pub(crate) async fn offer_roots(node: Node, mirror: Arc<MirrorLink>, keys: Arc<SealingKeys>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let root = node.verifier().get_root();
        if keys.get_announced_key().is_some_and(|key| key.announcement.root_hash != root.compute_hash())
            && let Ok(Err(error)) = timeout(OFFER_TIMEOUT, offer_root(&node, &root, &mirror.get_client())).await
        {
            tracing::debug!(error = format!("{error:#}"), "cannot offer the root document to the mirror");
        }
    }
}

/// Withholds a retirement or revocation that only the deployment file has. Neither can be undone, so the owner publishes it.
async fn offer_root(node: &Node, root: &RootDocument, mirror: &HttpClient) -> Result<()> {
    let exchange_root = async |serial, update| {
        let request = encode(&RootRequest { serial, update });
        anyhow::Ok(decode::<RootReply>(&mirror.post(ROOT_PATH, request.into(), MAX_ROOT_MESSAGE_BYTES).await?)?)
    };
    if root.serial == node.deployment().root_chain.get_claimed_serial() {
        let Some(update) = exchange_root(0, None).await?.update else { return Ok(()) };
        let chain = node.get_root_state().verify_whole_chain(&update.chain);
        let has_restrictions =
            |other: &RootDocument| other.keeps_restrictions_of(root) && other.retirement_hash == root.retirement_hash;
        if !chain.is_some_and(|chain| has_restrictions(chain.get_document())) {
            return Ok(());
        }
    }
    exchange_root(root.serial, Some(node.get_root_state().get_update())).await.map(drop)
}

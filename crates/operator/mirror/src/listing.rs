//! Whether this process is the mirror that its operator's descriptor lists, and that therefore feeds the scan servers.
//!
//! A publisher accepts a receipt from any certificate of the operator. One from a former mirror would let it acknowledge
//! an edit that the operator's scan servers may never get.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::anyhow;
use tokio::time::{sleep, timeout};
use tpir_pir::OperatorId;
use tpir_replication::{Source, SourceClient};
use tpir_server_runtime::Node;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The process that has last replied at the listed address.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Responder {
    /// A mirror may be unable to reach its own public address.
    Unknown,
    ThisProcess,
    OtherProcess,
}

/// Probes the `mirror_address` of the newest root document, and keeps `is_listed` current.
///
/// Returns once an unchanged address leads to another process instead of this one. The mirror must then exit, so that its
/// scan servers resolve the name again.
pub(crate) async fn follow_listing(
    node: &Node,
    operator: OperatorId,
    source: &Source,
    is_listed: &AtomicBool,
) -> anyhow::Error {
    let configured_address = &node.deployment().get_operator(operator).mirror_address;
    let record_responder = |address: &String, responder| {
        let is_listed_now =
            responder == Responder::ThisProcess || responder == Responder::Unknown && address == configured_address;
        match (is_listed.swap(is_listed_now, Ordering::SeqCst), is_listed_now) {
            (true, false) => {
                tracing::error!(address, "this mirror sends no receipts unless mirror_address leads to it")
            }
            (false, true) => tracing::info!(address, "mirror_address leads to this mirror"),
            _ => {}
        }
    };
    let (mut address, mut responder) = (configured_address.clone(), Responder::Unknown);
    loop {
        let newest_address = node.get_own_descriptor(operator).mirror_address;
        if newest_address != address {
            (address, responder) = (newest_address, Responder::Unknown);
            record_responder(&address, responder);
        }
        // A new connection resolves the name again.
        let client = SourceClient::new(node.create_operator_client(operator, &address));
        if let Ok(Ok(reply)) = timeout(PROBE_TIMEOUT, client.get_head()).await {
            responder = match (source.has_issued_token(reply.token), responder) {
                (true, _) => Responder::ThisProcess,
                (false, Responder::ThisProcess) => {
                    is_listed.store(false, Ordering::SeqCst);
                    return anyhow!("mirror_address {address} now leads to another mirror of operator {operator}");
                }
                (false, _) => Responder::OtherProcess,
            };
            record_responder(&address, responder);
        }
        drop(client);
        sleep(PROBE_INTERVAL).await;
    }
}

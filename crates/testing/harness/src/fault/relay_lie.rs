//! Puts a lying relay in front of the readers, and makes the checks that belong to its lie.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tpir_client::ClientOptions;

use crate::cluster::{LATENCY_LIMIT, RELAY_COUNT, TestCluster};
use crate::lying_relay::{LyingRelay, OVERLOAD_RETRY_AFTER, RelayLie};

const NEW_READER_COUNT: usize = 40;
/// One new reader in 32 should go direct after a refusal, so more than this many of 40 do so in under one run in 10^7.
const MAX_DIRECT_READER_COUNT: usize = 10;
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Fails if no reader met the lie. The violations that the relay observes go to the cluster's log of sealed queries.
pub async fn run_lying_relay(
    cluster: &TestCluster,
    lie: RelayLie,
    relay_count: usize,
    duration: Duration,
) -> Result<()> {
    let relay = LyingRelay::new(cluster, lie, relay_count).await?;
    cluster.client_routes.set_lying_relay(Some(relay.clone()));
    let result = match lie {
        // The refusals of fewer relays may cause no outage, which the checks of every scenario cover.
        RelayLie::Refusals if relay_count == RELAY_COUNT => {
            tokio::join!(check_refusals(cluster, duration), sleep(duration)).0
        }
        RelayLie::Replay | RelayLie::Collusion(_) => audit_pads(cluster, &relay, duration).await,
        _ => {
            sleep(duration).await;
            Ok(())
        }
    };
    cluster.client_routes.set_lying_relay(None);
    // Readers obey the last refusal for this long.
    sleep(OVERLOAD_RETRY_AFTER).await;
    let message_count = relay.count_messages();
    cluster.log.write_line("harness", format_args!("the relays lied in {message_count} messages"));
    ensure!(message_count > 0, "no message reached the lying relay");
    result
}

async fn audit_pads(cluster: &TestCluster, relay: &LyingRelay, duration: Duration) -> Result<()> {
    _ = timeout(duration, relay.pad_audit.audit_queries(cluster)).await;
    let [lookup_count, search_count] = relay.pad_audit.count_audits();
    let summary = format!("the pads of {lookup_count} lookups and {search_count} searches were recovered");
    cluster.log.write_line("harness", &summary);
    ensure!(lookup_count > 0 && search_count > 0, "only {summary}");
    Ok(())
}

/// Fails if the refusals send many new readers to the operators, or block a reader that retries for all of `duration`.
async fn check_refusals(cluster: &TestCluster, duration: Duration) -> Result<()> {
    let options = ClientOptions { lookup_timeout: LATENCY_LIMIT, ..ClientOptions::default() };
    let readers = (0..NEW_READER_COUNT).map(|_| cluster.create_reader(options.clone())).collect::<Result<Vec<_>>>()?;
    let results = join_all(readers.iter().map(|reader| reader.get("absent"))).await;
    let direct_count = results.iter().filter(|result| result.is_ok()).count();
    ensure!(
        direct_count <= MAX_DIRECT_READER_COUNT,
        "{direct_count} of {NEW_READER_COUNT} refused readers went direct"
    );
    let retry_lookup = async {
        while readers[0].get("absent").await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    };
    timeout(duration, retry_lookup).await.context("the relays' refusals blocked a reader for the whole fault")
}

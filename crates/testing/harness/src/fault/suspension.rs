//! The owner's suspension of operators, through the real command.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;
use tpir_pir::{OperatorId, OperatorSet};

use super::retry::retry_step;
use crate::cluster::TestCluster;
use crate::step::Step;

/// The time in which every warm client receives a reply with the new advice.
const ADVICE_DELAY: Duration = Duration::from_secs(1);
const MEASUREMENT_DURATION: Duration = Duration::from_secs(2);
/// The busiest other operator must receive more than this multiple of a suspended one's queries.
const MIN_QUERY_RATIO: u64 = 4;

/// Suspends `operators`, fails unless readers then avoid them, and ends the suspension `duration` after that check.
pub async fn suspend_operators(cluster: &TestCluster, operators: &[OperatorId], duration: Duration) -> Result<()> {
    send_suspension(cluster, operators).await?;
    sleep(ADVICE_DELAY).await;
    let initial_counts = cluster.client_routes.get_operator_query_counts();
    sleep(MEASUREMENT_DURATION).await;
    let final_counts = cluster.client_routes.get_operator_query_counts();

    let suspended = OperatorSet::from_iter(operators.iter().copied());
    let count_queries = |operator: OperatorId| final_counts[operator.index()] - initial_counts[operator.index()];
    let suspended_count = suspended.iter().map(count_queries).max().unwrap_or(0);
    let other_count = (OperatorSet::ALL - suspended).iter().map(count_queries).max().unwrap_or(0);
    ensure!(
        other_count > MIN_QUERY_RATIO * suspended_count,
        "a suspended operator received {suspended_count} queries, and the busiest other one {other_count}"
    );
    let pattern = Step::Suspension.get_log_pattern();
    cluster.log.write_line("harness", format_args!("{pattern}: {suspended_count} queries against {other_count}"));
    sleep(duration).await;
    retry_step(|| send_suspension(cluster, &[])).await
}

async fn send_suspension(cluster: &TestCluster, operators: &[OperatorId]) -> Result<()> {
    let ids = Vec::from_iter(operators.iter().map(OperatorId::to_string));
    let arguments = Vec::from_iter(["owner", "suspend"].into_iter().chain(ids.iter().map(String::as_str)));
    cluster.run_command(&arguments, &cluster.nodes[0].layout.get_config_file()).await.map(drop)
}

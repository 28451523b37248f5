//! Runs a migration episode. The harness's clients cannot read format 1, so the old release's `tpir bench` is the load.
//!
//! Its edits continue across the migration, and it audits and retries them at the new publishers. A current client then
//! reads the keys back, and one check covers both.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::sleep;
use tpir_bench::history::{Digest, History, Interval, Lookup, LookupOutcome};
use tpir_client::ClientOptions;
use tpir_deploy::file_names::{CLIENT_CONFIG, EDITOR_CONFIG};

use crate::cluster::{LATENCY_LIMIT, NodeProcess, TestCluster};
use crate::evaluation::{EDIT_TIMEOUT, RunResult, evaluate_history};
use crate::fault::Injector;
use crate::fault::retry::retry_step;
use crate::scenario::Episode;
use crate::schedule::Schedule;
use crate::step::Step;

const HISTORY_FILE: &str = "migration-history.jsonl";
/// The old release sends the full query to seven operators, so it gets this fraction of the schedule's rate.
const RATE_FRACTION: f64 = 0.25;
const COLD_SHARE: f64 = 0.02;
/// The time for which the old editor continues after the migration.
const FINAL_LOAD_DURATION: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_READS: usize = 32;

/// Starts the old nodes, and migrates them under the faults of `episode`.
pub async fn run_migration(
    cluster: &TestCluster,
    schedule: &Schedule,
    episode: &Episode,
    old_executable: &Path,
    rate: f64,
) -> Result<RunResult> {
    cluster.nodes.iter().try_for_each(NodeProcess::start)?;
    for node in &cluster.nodes {
        retry_step(|| node.check_readiness()).await.context("the first start failed")?;
    }
    let load = spawn_old_load(cluster, schedule, old_executable, rate * RATE_FRACTION)?;
    cluster.log.write_line("harness", format_args!("episode {:?}", episode.scenario));
    // Old readers must be answered until the scan servers restart or lose power.
    let wait_for_outage = async {
        tokio::select! {
            () = cluster.log.wait_for_line(Step::ScanRestart.get_log_pattern()) => {}
            () = cluster.log.wait_for_line("begin PowerLoss") => {}
        }
        Ok(get_unix_time_us())
    };
    let injector = Injector { cluster, leader_index: 0 };
    let faults = futures::future::try_join_all(episode.faults.iter().map(|fault| fault.run_fault(&injector)));
    let (outage_unix_us, _) = tokio::try_join!(wait_for_outage, faults)?;
    cluster.wait_until_recovered().await?;
    sleep(FINAL_LOAD_DURATION).await;

    let history_file = cluster.layout.directory.join(HISTORY_FILE);
    let mut history = stop_old_load(load, &history_file).await?;
    let outage_us = outage_unix_us.saturating_sub(history.header.start_unix_us);
    ensure!(
        history.edits.iter().any(|edit| edit.outcome.get_version().is_some() && edit.finished_us < outage_us),
        "the old release acknowledged no edit"
    );
    cluster.wait_until_recovered().await?;
    let recovered_us = get_unix_time_us() - history.header.start_unix_us;
    history.available_intervals =
        vec![Interval { start_us: 0, end_us: outage_us }, Interval { start_us: recovered_us, end_us: u64::MAX }];
    history.lookups.extend(read_used_keys(cluster, &history).await?);
    history.save(&history_file)?;
    history.remove_late_decodings()?;
    evaluate_history(&history, &[], &[])
}

fn spawn_old_load(cluster: &TestCluster, schedule: &Schedule, executable: &Path, rate: f64) -> Result<Child> {
    let child = Command::new(executable)
        .args(["bench", "--config", CLIENT_CONFIG, "--editor-config", EDITOR_CONFIG, "--history", HISTORY_FILE])
        .args(["--duration=3600", "--warmup=0", "--keep-edits", "--clients-per-thread=8"])
        .arg(format!("--rate={rate}"))
        .arg(format!("--cold-share={COLD_SHARE}"))
        .arg(format!("--edits-per-hour={}", schedule.edits_per_second * 3600.0))
        .arg(format!("--insert-share={}", schedule.insert_share))
        .arg(format!("--lookup-timeout={}", LATENCY_LIMIT.as_secs()))
        .arg(format!("--edit-timeout={}", EDIT_TIMEOUT.as_secs()))
        .arg(format!("--seed={}", schedule.seed))
        .current_dir(&cluster.layout.directory)
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn();
    Ok(child?)
}

async fn stop_old_load(load: Child, history_file: &Path) -> Result<History> {
    let pid = load.id().and_then(|id| Pid::from_raw(id as i32)).expect("the child has not been awaited");
    kill_process(pid, Signal::INT)?;
    let output = load.wait_with_output().await?;
    History::load(history_file).with_context(|| format!("tpir bench: {}", String::from_utf8_lossy(&output.stderr)))
}

/// Looks up every key that `history` edited or found. The lookups have the id of the old client with the highest floor.
async fn read_used_keys(cluster: &TestCluster, history: &History) -> Result<Vec<Lookup>> {
    let newest_lookup = history.lookups.iter().max_by_key(|lookup| lookup.get_version());
    let client = newest_lookup.context("the old release made no lookup")?.client;
    let options = ClientOptions { lookup_timeout: LATENCY_LIMIT, ..ClientOptions::default() };
    let reader = &cluster.create_reader(options)?;
    let min_version = history.edits.iter().filter_map(|edit| edit.outcome.get_version()).max().unwrap_or(0);
    let read_key = |key: String| async move {
        let get_time_us = || get_unix_time_us() - history.header.start_unix_us;
        let started_us = get_time_us();
        let (attempt_count, outcome) = match reader.get_with_min_version(&key, min_version).await {
            Ok(answer) => {
                let content = answer.record().map(|record| Digest::from_value(&record.value));
                (answer.attempt_count(), LookupOutcome::Answered { version: answer.version(), content })
            }
            Err(refusal) => {
                (refusal.attempt_count, LookupOutcome::Refused { reason: refusal.reason.get_code().into() })
            }
        };
        let (scheduled_us, finished_us) = (started_us, get_time_us());
        Lookup {
            client,
            key,
            is_cold: false,
            scheduled_us,
            started_us,
            finished_us,
            attempt_count,
            outcome,
            relayed_queries: None,
        }
    };
    let keys = history.edits.iter().map(|edit| &edit.key).chain(history.initial_contents.keys());
    let keys = BTreeSet::from_iter(keys.cloned());
    Ok(stream::iter(keys).map(read_key).buffer_unordered(MAX_CONCURRENT_READS).collect().await)
}

fn get_unix_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

//! Runs one schedule under load.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;
use tpir_bench::history::{Interval, Lookup};
use tpir_bench::load::{Clock, Generator, LoadOptions, ScheduledLookup};
use tpir_client::ClientOptions;

use crate::cluster::{LATENCY_LIMIT, TestCluster};
use crate::evaluation::{EDIT_TIMEOUT, RunResult, describe_failures, evaluate_history, list_available_intervals};
use crate::fault::import::audit_imported_records;
use crate::fault::{Fault, Injector, clock, power_loss};
use crate::history_audit::{audit_edit_history, record_history_loss};
use crate::migration_run::run_migration;
use crate::scenario::Episode;
use crate::schedule::Schedule;
use crate::search_load::run_searches;

/// Fault-free load before and after each episode.
const EPISODE_GAP: Duration = Duration::from_secs(1);
/// Leaves each generator thread the capacity for the retries that faults cause.
const LOOKUPS_PER_THREAD_SECOND: f64 = 400.0;
const COLD_SHARE: f64 = 0.02;
const RESTARTING_CLIENT_ID: u64 = u64::MAX;
const CLIENT_RESTART_DELAY: Duration = Duration::from_millis(200);

pub struct Executables<'a> {
    /// Creates the cluster, and runs each node until it is upgraded.
    pub first: &'a Path,
    pub current: &'a Path,
}

/// Leaves `events.log` in `directory`, and `history.jsonl` if the run fails or `saves_history` is set.
pub async fn run_schedule(
    schedule: &Schedule,
    executables: Executables<'_>,
    directory: &Path,
    rate: f64,
    relay_count: usize,
    saves_history: bool,
) -> Result<RunResult> {
    let mut cluster = TestCluster::create(executables.first, directory, schedule.shape, relay_count).await?;
    cluster.executable = executables.current.into();
    if schedule.iterate_faults().any(|fault| matches!(fault, Fault::StepClock { .. })) {
        cluster.nodes.iter_mut().try_for_each(clock::enable_steps)?;
    }
    if schedule.iterate_faults().any(|fault| matches!(fault, Fault::PowerLoss(_) | Fault::TornWrites { .. })) {
        tokio::task::block_in_place(|| power_loss::enable_tracking(&mut cluster.nodes, &cluster.layout.directory))?;
    }
    cluster.log.write_line("harness", format_args!("seed {}, {:?}", schedule.seed, schedule.shape));
    let (migration_result, episodes) = match &schedule.episodes[..] {
        [first, others @ ..] if first.scenario.is_migration() => {
            let result = run_migration(&cluster, schedule, first, executables.first, rate).await?;
            record_history_loss(&cluster).await?;
            (Some(result), others)
        }
        episodes => {
            cluster.start(&schedule.late_operators).await?;
            (None, episodes)
        }
    };
    let load_options = create_load_options(schedule, rate);
    let reader_options = ClientOptions { lookup_timeout: load_options.lookup_timeout, ..ClientOptions::default() };
    let generator = cluster.prepare_generator(load_options).await?;

    let mut timeline = Vec::new();
    let episodes = async {
        let _stop_load = generator.stop_token().drop_guard_ref();
        run_episodes(&cluster, episodes, generator.clock(), &mut timeline).await
    };
    let (history, restarted_lookups, searches, episodes_result) = tokio::join!(
        generator.run_stages(),
        run_restarting_client(&cluster, &generator, &reader_options),
        run_searches(&cluster, &generator, schedule, &reader_options),
        episodes
    );
    let mut history = history?;
    let late_decoding_count = history.remove_late_decodings();
    let differences = audit_edit_history(&cluster, &history).await;
    let import_audit = audit_imported_records(&cluster).await;
    cluster.stop().await?;

    history.lookups.extend(restarted_lookups?);
    let searches = searches?;
    let search_count = searches.lookups.iter().filter_map(Lookup::get_version).count();
    history.lookups.extend(searches.lookups);
    history.available_intervals = list_available_intervals(&timeline);
    let mut result = evaluate_history(&history, &timeline, &cluster.quorum_log.list_changes())?;
    result.errors.extend(episodes_result.err().into_iter().chain(import_audit.err()).map(|error| format!("{error:#}")));
    result.errors.extend(match differences {
        Ok(differences) => describe_failures("keys have a wrong edit history", differences.iter()),
        Err(error) => Some(format!("cannot read the edit history: {error:#}")),
    });
    if let Some(migration_result) = migration_result {
        result.add_migration(migration_result);
    }
    match late_decoding_count {
        Ok(count) => result.late_decoding_count = count,
        Err(error) => result.errors.push(error.to_string()),
    }
    result.search_count = search_count;
    result.errors.extend(describe_failures("searches had wrong hits", searches.errors.iter()));
    result.query_counts = cluster.client_routes.get_query_counts();
    result.errors.extend(cluster.client_routes.describe_repeated_shares());
    result.errors.extend(cluster.client_routes.sealed_log.lock().describe_violations());
    if relay_count > 0 && result.query_counts.opened == 0 {
        result.errors.push("no sealed query was sent and opened".into());
    }
    if saves_history || !result.has_passed() {
        history.save(&directory.join("history.jsonl"))?;
    }
    Ok(result)
}

fn create_load_options(schedule: &Schedule, rate: f64) -> LoadOptions {
    LoadOptions {
        rates: vec![rate],
        // The end of the last episode stops the load.
        duration: Duration::from_secs(u32::MAX.into()),
        warmup: Duration::ZERO,
        cold_share: COLD_SHARE,
        edits_per_hour: schedule.edits_per_second * 3600.0,
        insert_share: schedule.insert_share,
        keep_edits: true,
        has_decoding_deadline: true,
        lookup_timeout: LATENCY_LIMIT + schedule.episodes.iter().map(Episode::get_max_lag).max().unwrap_or_default(),
        edit_timeout: EDIT_TIMEOUT,
        threads: NonZeroUsize::new((rate / LOOKUPS_PER_THREAD_SECOND).ceil() as usize),
        // Few clients, so that each has concurrent lookups to keep in order.
        clients_per_thread: const { NonZeroUsize::new(8).unwrap() },
        seed: Some(schedule.seed),
        ..LoadOptions::default()
    }
}

async fn run_episodes<'a>(
    cluster: &TestCluster,
    episodes: &'a [Episode],
    clock: Clock,
    timeline: &mut Vec<(&'a Episode, Interval)>,
) -> Result<()> {
    sleep(EPISODE_GAP).await;
    for episode @ Episode { scenario, faults } in episodes {
        let injector = Injector { cluster, leader_index: cluster.wait_until_recovered().await? };
        cluster
            .log
            .write_line("harness", format_args!("episode {scenario:?}; publisher-{} leads", injector.leader_index));
        if episode.damages_publisher_majority() {
            *cluster.max_gap_end_version.lock() = u64::MAX;
        }
        let start_us = clock.get_time_us();
        let result = async {
            futures::future::try_join_all(faults.iter().map(|fault| fault.run_fault(&injector))).await?;
            // A fast recovery of the nodes does not shorten the time that the scenario gives to lookups.
            let outage = Some(scenario.get_lookup_outage()).filter(|&outage| outage != Duration::MAX);
            clock.sleep_until(start_us + outage.unwrap_or_default().as_micros() as u64).await;
            cluster.wait_until_recovered().await
        };
        let rolled_back =
            Vec::from_iter(faults.iter().filter_map(|timed| injector.find_rolled_back_publisher(&timed.fault)));
        // An intact majority must recover without the owner.
        let may_need_owner = episode.damages_publisher_majority() && !rolled_back.is_empty();
        let result = tokio::select! {
            result = result => result,
            Err(error) = crate::fault::owner::delete_marks_on_request(cluster, &rolled_back), if may_need_owner => Err(error),
        };
        timeline.push((episode, Interval { start_us, end_us: clock.get_time_us() }));
        result.with_context(|| format!("episode {scenario:?} at {:.1} s", start_us as f64 / 1e6))?;
        cluster.log.write_line("harness", "recovered");
        if episode.damages_publisher_majority() {
            record_history_loss(cluster).await?;
        }
        sleep(EPISODE_GAP).await;
        cluster.check_relayed_lookup().await.with_context(|| format!("after episode {scenario:?}"))?;
    }
    cluster.wait_until_recovered().await.map(drop)
}

/// One reader whose client restarts before every lookup and keeps only its floor file.
async fn run_restarting_client(
    cluster: &TestCluster,
    generator: &Generator,
    options: &ClientOptions,
) -> Result<Vec<Lookup>> {
    let options =
        ClientOptions { floor_file: Some(cluster.layout.directory.join("restarting-floor.toml")), ..options.clone() };
    let (clock, mut lookups) = (generator.clock(), Vec::new());
    while generator.stop_token().run_until_cancelled(sleep(CLIENT_RESTART_DELAY)).await.is_some() {
        let (key, scheduled_us) = ("absent".into(), clock.get_time_us());
        let lookup = ScheduledLookup { client: RESTARTING_CLIENT_ID, key, is_cold: true, scheduled_us };
        lookups.push(lookup.run_lookup(&cluster.create_reader(options.clone())?, clock).await);
    }
    Ok(lookups)
}

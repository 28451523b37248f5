//! Runs one schedule under load and checks its history.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;
use tpir_bench::check::{Verdict, check_histories};
use tpir_bench::history::{History, Interval, Lookup};
use tpir_bench::load::{Clock, Generator, LoadOptions, ScheduledLookup};
use tpir_client::ClientOptions;

use crate::cluster::TestCluster;
use crate::fault::{Fault, Injector, clock, power_loss};
use crate::scenario::Scenario;
use crate::schedule::{Episode, Schedule, TimedFault};

/// Shorter than most faults, so that a lookup cannot pass by waiting for the fault to end. While operators lag, the
/// limit grows by the largest lag, because P4 makes a client wait until five of them reach its floor.
const LATENCY_LIMIT: Duration = Duration::from_secs(5);
/// Longer than any episode, so that every edit must be acknowledged.
const EDIT_TIMEOUT: Duration = Duration::from_secs(100);
/// Fault-free load before and after each episode.
const EPISODE_GAP: Duration = Duration::from_secs(1);
/// Leaves each generator thread the capacity for the retries that faults cause.
const LOOKUPS_PER_THREAD_SECOND: f64 = 400.0;
const COLD_SHARE: f64 = 0.02;
const RESTARTING_CLIENT_ID: u64 = u64::MAX;
const CLIENT_RESTART_DELAY: Duration = Duration::from_millis(200);

pub struct RunResult {
    pub verdict: Verdict,
    /// Failures other than the verdict's violations.
    pub errors: Vec<String>,
    /// A delay of hundreds of milliseconds means that the host lacked CPU time for the run.
    pub max_start_delay_us: u64,
    pub refused_count: usize,
    pub acknowledged_count: usize,
    /// For each loss of the leader, the time until an edit submitted after it was acknowledged.
    pub failover_times_us: Vec<u64>,
}

/// What the episodes did, on the history's clock.
#[derive(Default)]
struct Timeline {
    /// From the start of each episode that is not tolerated until the recovery from it.
    outages: Vec<Interval>,
    /// Each episode's interval and largest lag.
    lags: Vec<(Interval, Duration)>,
    leader_losses_us: Vec<u64>,
}

impl RunResult {
    pub fn has_passed(&self) -> bool {
        self.errors.is_empty() && self.verdict.count_violations() == 0
    }
}

/// Leaves `events.log` in `directory`, and `history.jsonl` if the run fails or `saves_history` is set.
pub async fn run_schedule(
    schedule: &Schedule,
    executable: &Path,
    directory: &Path,
    rate: f64,
    saves_history: bool,
) -> Result<RunResult> {
    let mut cluster = TestCluster::create(executable, directory, schedule.shape).await?;
    if schedule.iterate_faults().any(|fault| matches!(fault, Fault::StepClock { .. })) {
        cluster.nodes.iter_mut().try_for_each(clock::enable_steps)?;
    }
    if schedule.iterate_faults().any(|fault| matches!(fault, Fault::PowerLoss(_))) {
        tokio::task::block_in_place(|| power_loss::enable_tracking(&mut cluster.nodes, &cluster.layout.directory))?;
    }
    cluster.log.write_line("harness", format_args!("seed {}, {:?}", schedule.seed, schedule.shape));
    cluster.start().await?;
    let generator = cluster.prepare_generator(create_load_options(schedule, rate)).await?;

    let mut timeline = Timeline::default();
    let episodes = async {
        let _stop_load = generator.stop_token().drop_guard_ref();
        run_episodes(&cluster, &schedule.episodes, generator.clock(), &mut timeline).await
    };
    let (history, restarted_lookups, episodes_result) =
        tokio::join!(generator.run_stages(), run_restarting_client(&generator, directory), episodes);
    cluster.stop().await?;

    let mut history = history?;
    history.lookups.extend(restarted_lookups?);
    history.available_intervals = timeline.list_available_intervals();
    let mut result = evaluate_history(&history, &timeline)?;
    result.errors.extend(episodes_result.err().map(|error| format!("{error:#}")));
    if let count @ 1.. = cluster.client_routes.count_repeated_shares() {
        result.errors.push(format!("{count} shares were repeated"));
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
        lookup_timeout: LATENCY_LIMIT + schedule.episodes.iter().map(Episode::get_max_lag).max().unwrap_or_default(),
        edit_timeout: EDIT_TIMEOUT,
        threads: NonZeroUsize::new((rate / LOOKUPS_PER_THREAD_SECOND).ceil() as usize),
        // Few clients, so that each has concurrent lookups to keep in order.
        clients_per_thread: const { NonZeroUsize::new(8).unwrap() },
        seed: Some(schedule.seed),
        ..LoadOptions::default()
    }
}

async fn run_episodes(
    cluster: &TestCluster,
    episodes: &[Episode],
    clock: Clock,
    timeline: &mut Timeline,
) -> Result<()> {
    sleep(EPISODE_GAP).await;
    for episode @ Episode { scenario, faults } in episodes {
        let injector = Injector { cluster, leader_index: cluster.wait_until_recovered().await? };
        cluster
            .log
            .write_line("harness", format_args!("episode {scenario:?}; publisher-{} leads", injector.leader_index));
        let start_us = clock.get_time_us();
        let result = async {
            futures::future::try_join_all(faults.iter().map(|fault| run_fault(&injector, fault))).await?;
            cluster.wait_until_recovered().await
        };
        let result = result.await;
        let interval = Interval { start_us, end_us: clock.get_time_us() };
        timeline.lags.push((interval, episode.get_max_lag()));
        if !scenario.is_tolerated() {
            timeline.outages.push(interval);
        }
        if *scenario == Scenario::LeaderLoss {
            timeline.leader_losses_us.push(start_us);
        }
        result.with_context(|| format!("episode {scenario:?} at {:.1} s", start_us as f64 / 1e6))?;
        cluster.log.write_line("harness", "recovered");
        sleep(EPISODE_GAP).await;
    }
    cluster.wait_until_recovered().await.map(drop)
}

async fn run_fault(injector: &Injector<'_>, TimedFault { delay, duration, fault }: &TimedFault) -> Result<()> {
    if !delay.is_zero() {
        sleep(*delay).await;
    }
    injector.cluster.log.write_line("harness", format_args!("begin {fault:?}"));
    injector.inject_fault(fault, *duration).await.with_context(|| format!("{fault:?}"))?;
    injector.cluster.log.write_line("harness", format_args!("end {fault:?}"));
    Ok(())
}

/// One reader whose client restarts before every lookup and keeps only its floor file.
async fn run_restarting_client(generator: &Generator, directory: &Path) -> Result<Vec<Lookup>> {
    let options =
        ClientOptions { floor_file: Some(directory.join("restarting-floor.toml")), ..ClientOptions::default() };
    let (clock, mut lookups) = (generator.clock(), Vec::new());
    while generator.stop_token().run_until_cancelled(sleep(CLIENT_RESTART_DELAY)).await.is_some() {
        let (key, scheduled_us) = ("absent".into(), clock.get_time_us());
        let lookup = ScheduledLookup { client: RESTARTING_CLIENT_ID, key, is_cold: true, scheduled_us };
        lookups.push(lookup.perform(&generator.create_cold_client(options.clone())?, clock).await);
    }
    Ok(lookups)
}

/// Checks `history`, and also fails it if any part of it escaped the checks.
fn evaluate_history(history: &History, timeline: &Timeline) -> Result<RunResult> {
    let verdict = check_histories(std::slice::from_ref(history))?;
    let acknowledged = || history.edits.iter().filter(|edit| edit.outcome.get_version().is_some());
    let mut errors = Vec::new();
    if verdict.checked == 0 || verdict.unchecked > 0 || verdict.audited == 0 {
        errors.push("some answers were not checked, or the edits were not audited".into());
    }
    let outcomes =
        history.edits.iter().map(|edit| &edit.outcome).chain(history.retries.iter().map(|retry| &retry.outcome));
    let failed: Vec<_> = outcomes.filter(|outcome| outcome.get_version().is_none()).collect();
    if let Some(outcome) = failed.first() {
        errors.push(format!("{} edits were not acknowledged; the first outcome is {outcome:?}", failed.len()));
    }
    let slow_lookups: Vec<_> = history.lookups.iter().filter(|lookup| timeline.is_too_slow(history, lookup)).collect();
    if let Some(lookup) = slow_lookups.first() {
        errors.push(format!("{} answers exceeded the latency limit; the first is {lookup:?}", slow_lookups.len()));
    }
    let measure_failover = |&loss_us: &u64| {
        acknowledged().filter(|edit| edit.scheduled_us > loss_us).map(|edit| edit.finished_us - loss_us).min()
    };
    let start_delays_us = history.lookups.iter().map(Lookup::get_start_delay_us);
    Ok(RunResult {
        verdict,
        errors,
        max_start_delay_us: start_delays_us.max().unwrap_or(0),
        refused_count: history.lookups.iter().filter(|lookup| lookup.get_version().is_none()).count(),
        acknowledged_count: acknowledged().count(),
        failover_times_us: timeline.leader_losses_us.iter().filter_map(measure_failover).collect(),
    })
}

impl Timeline {
    fn is_too_slow(&self, history: &History, lookup: &Lookup) -> bool {
        let overlaps =
            |interval: &Interval| interval.start_us < lookup.finished_us && lookup.started_us < interval.end_us;
        let lag = self.lags.iter().filter(|(interval, _)| overlaps(interval)).map(|&(_, lag)| lag).max();
        Duration::from_micros(lookup.finished_us - lookup.started_us) > LATENCY_LIMIT + lag.unwrap_or_default()
            && lookup.get_version().is_some()
            && history.is_available_during(lookup)
    }

    fn list_available_intervals(&self) -> Vec<Interval> {
        let starts = [0].into_iter().chain(self.outages.iter().map(|outage| outage.end_us));
        let ends = self.outages.iter().map(|outage| outage.start_us).chain([u64::MAX]);
        starts.zip(ends).map(|(start_us, end_us)| Interval { start_us, end_us }).collect()
    }
}

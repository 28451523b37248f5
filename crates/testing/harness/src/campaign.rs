//! `tpir-harness run`: several schedules side by side, and their totals.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tpir_bench::check::Verdict;
use tpir_bench::load::options::parse_seconds;
use tpir_bench::report::Percentiles;

use crate::cluster::{ClusterArguments, QueryCounts, RELAY_COUNT};
use crate::evaluation::{RunResult, sum_verdicts};
use crate::fault::Fault;
use crate::run::{Executables, run_schedule};
use crate::scenario::Scenario;
use crate::schedule::Schedule;

#[derive(clap::Args)]
pub struct Arguments {
    /// Seeds and inclusive ranges of seeds, such as 7 or 1-100,250
    #[arg(long, alias = "seed", required = true, value_delimiter = ',', value_parser = parse_seeds)]
    seeds: Vec<RangeInclusive<u16>>,
    /// The least total length of each schedule's faults
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    duration: Duration,
    /// Run exactly these scenarios, in order, instead of a random sequence
    #[arg(long, value_delimiter = ',', conflicts_with = "duration")]
    scenarios: Vec<Scenario>,
    /// Make the readers go through two relays. Skips the schedules that start from an earlier release
    #[arg(long)]
    relayed: bool,
    /// Lookups per second in each schedule
    #[arg(long, value_name = "N", default_value_t = 1200, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Schedules that run side by side [default: one for every eight cores]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    /// The previous release's tpir executable, from which the upgrade scenarios start
    #[arg(long, value_name = "FILE")]
    previous_tpir: Option<PathBuf>,
    /// The tpir executable of release 0.1.0, from which the migration scenarios start
    #[arg(long, value_name = "FILE")]
    format_1_tpir: Option<PathBuf>,
    /// Also keep the directories of schedules that pass
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Returns whether every schedule passed.
pub async fn run_campaign(arguments: Arguments) -> Result<bool> {
    arguments.cluster.find_executable()?;
    ensure!(
        !arguments.scenarios.iter().skip(1).any(|scenario| scenario.is_migration()),
        "a migration must be the first of --scenarios"
    );
    let job_count = arguments.jobs.map_or(std::thread::available_parallelism()?.get().div_ceil(8), NonZeroUsize::get);
    let (arguments, permits, started_at) = (Arc::new(arguments), Arc::new(Semaphore::new(job_count)), Instant::now());
    let (mut tasks, mut fault_counts) = (JoinSet::new(), BTreeMap::<_, usize>::new());
    for seed in arguments.seeds.iter().cloned().flatten() {
        let schedule = Schedule::generate(seed.into(), arguments.duration, &arguments.scenarios);
        if uses_relays(&schedule, &arguments)
            && schedule.episodes.iter().any(|episode| episode.scenario.needs_old_release())
        {
            println!("seed {seed} skipped: it starts from a release without relays");
            continue;
        }
        schedule.iterate_faults().for_each(|fault| *fault_counts.entry(fault.get_kind()).or_default() += 1);
        let (arguments, permit) = (arguments.clone(), permits.clone().acquire_owned().await?);
        tasks.spawn(async move {
            let result = run_and_report(&schedule, &arguments).await;
            drop(permit);
            (seed, result)
        });
    }
    let (mut results, mut failed_seeds) = (Vec::new(), Vec::new());
    let schedule_count = tasks.len();
    for (seed, result) in tasks.join_all().await {
        let result = result?;
        failed_seeds.extend((!result.as_ref().is_some_and(RunResult::has_passed)).then_some(seed));
        results.extend(result);
    }
    failed_seeds.sort_unstable();
    let fault_counts: Vec<_> = fault_counts.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
    println!("scheduled faults: {}", fault_counts.join(", "));
    print_totals(&results);
    println!("{schedule_count} schedules in {} s; failed seeds: {failed_seeds:?}", started_at.elapsed().as_secs());
    Ok(failed_seeds.is_empty())
}

/// Prints the schedule's outcome. Returns `None` if it ended without a history.
async fn run_and_report(schedule: &Schedule, arguments: &Arguments) -> Result<Option<RunResult>> {
    let directory = arguments.cluster.create_directory(&format!("seed-{}", schedule.seed))?;
    let executable = arguments.cluster.find_executable()?;
    let result = async {
        let first_executable = &choose_first_executable(schedule, arguments)?;
        let executables = Executables { first: first_executable, current: &executable };
        let relay_count = if uses_relays(schedule, arguments) { RELAY_COUNT } else { 0 };
        run_schedule(schedule, executables, directory.path(), arguments.rate.into(), relay_count, arguments.keep).await
    };
    let result = result.await;
    let has_passed = result.as_ref().is_ok_and(RunResult::has_passed);
    let scenarios: Vec<_> = schedule.episodes.iter().map(|episode| episode.scenario).collect();
    let mut lines =
        vec![format!("seed {} {}: {scenarios:?}", schedule.seed, if has_passed { "passed" } else { "FAILED" })];
    match &result {
        Ok(_) if has_passed => {}
        Ok(result) => {
            lines.push(result.verdict.to_string());
            lines.extend(result.errors.clone());
            lines.push(format!("the generator started lookups up to {} ms late", result.max_start_delay_us / 1000));
        }
        Err(error) => lines.push(format!("{error:#}")),
    }
    for time_us in result.iter().flat_map(|result| &result.failover_times_us) {
        lines.push(format!("edits resumed {} ms after the leader was lost", time_us / 1000));
    }
    if arguments.keep || !has_passed {
        lines.push(format!("files: {}", directory.keep().display()));
    }
    println!("{}", lines.join("\n  "));
    Ok(result.ok())
}

fn uses_relays(schedule: &Schedule, arguments: &Arguments) -> bool {
    arguments.relayed || schedule.needs_relays()
}

fn choose_first_executable(schedule: &Schedule, arguments: &Arguments) -> Result<PathBuf> {
    let path = if schedule.episodes[0].scenario.is_migration() {
        arguments.format_1_tpir.as_ref().context("a migration scenario needs --format-1-tpir")?
    } else if schedule.iterate_faults().any(|fault| *fault == Fault::Upgrade) {
        arguments.previous_tpir.as_ref().context("an upgrade scenario needs --previous-tpir")?
    } else {
        return arguments.cluster.find_executable();
    };
    path.canonicalize().with_context(|| format!("cannot find {}", path.display()))
}

fn print_totals(results: &[RunResult]) {
    let failover_times_us: Vec<_> = results.iter().flat_map(|result| result.failover_times_us.clone()).collect();
    let loss_count = failover_times_us.len();
    println!("edits resumed after {loss_count} leader losses: {}", Percentiles::from_microseconds(failover_times_us));
    println!(
        "{} edits acknowledged, {} searches answered, {} lookups refused, and {} more because they were decoded late",
        results.iter().map(|result| result.acknowledged_count).sum::<usize>(),
        results.iter().map(|result| result.search_count).sum::<usize>(),
        results.iter().map(|result| result.refused_count).sum::<usize>(),
        results.iter().map(|result| result.late_decoding_count).sum::<usize>()
    );
    let QueryCounts { quorum, resent, full, sealed, opened, repeated } =
        results.iter().fold(QueryCounts::default(), |total, result| total + result.query_counts);
    println!("{quorum} masks, {resent} resends and {full} full shares sent directly");
    println!("{sealed} sealed queries sent, and {opened} of their shares opened; {repeated} shares reused randomness");
    let total = sum_verdicts(&Vec::from_iter(results.iter().map(|result| &result.verdict)));
    println!("{}", Verdict { examples: Vec::new(), ..total });
}

fn parse_seeds(text: &str) -> Result<RangeInclusive<u16>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let seeds = first.parse()?..=last.parse()?;
    ensure!(!seeds.is_empty(), "the range is empty");
    Ok(seeds)
}

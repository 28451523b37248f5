//! Checks a schedule's history: the promises, and the limits that depend on which faults were active.

use std::time::Duration;

use anyhow::Result;
use tpir_bench::check::{Verdict, check_histories};
use tpir_bench::history::{Edit, History, Interval, Lookup};

use crate::scenario::Scenario;
use crate::schedule::Episode;

/// Shorter than most faults, so that an operation cannot pass by waiting for the fault to end. While operators lag,
/// a lookup's limit grows by the largest lag, because P4 makes a client wait until five of them reach its floor.
pub const LATENCY_LIMIT: Duration = Duration::from_secs(5);

/// Each episode that ran, with the interval from its start until the recovery from it.
type Timeline<'a> = [(&'a Episode, Interval)];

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

impl RunResult {
    pub fn has_passed(&self) -> bool {
        self.errors.is_empty() && self.verdict.count_violations() == 0
    }
}

pub fn list_available_intervals(timeline: &Timeline) -> Vec<Interval> {
    let outages = timeline.iter().filter(|(episode, _)| !episode.scenario.is_tolerated());
    let starts = [0].into_iter().chain(outages.clone().map(|(_, outage)| outage.end_us));
    let ends = outages.map(|(_, outage)| outage.start_us).chain([u64::MAX]);
    starts.zip(ends).map(|(start_us, end_us)| Interval { start_us, end_us }).collect()
}

pub fn evaluate_history(history: &History, timeline: &Timeline) -> Result<RunResult> {
    let History { lookups, edits, retries, .. } = history;
    let verdict = check_histories(std::slice::from_ref(history))?;
    let answers = || lookups.iter().filter(|lookup| lookup.get_version().is_some());
    let acknowledged = || edits.iter().filter(|edit| edit.outcome.get_version().is_some());

    let is_incomplete = verdict.checked == 0 || verdict.unchecked > 0 || verdict.audited == 0;
    let outcomes = edits.iter().map(|edit| &edit.outcome).chain(retries.iter().map(|retry| &retry.outcome));
    let slow_answers =
        answers().filter(|lookup| history.is_available_during(lookup) && is_slow_lookup(lookup, timeline));
    let errors = [
        is_incomplete.then(|| "some answers were not checked, or the edits were not audited".into()),
        describe_failures("edits were not acknowledged", outcomes.filter(|outcome| outcome.get_version().is_none())),
        describe_failures("answers exceeded the latency limit", slow_answers),
        describe_failures(
            "edits exceeded the latency limit",
            acknowledged().filter(|edit| is_slow_edit(edit, timeline)),
        ),
    ];

    let leader_losses = timeline.iter().filter(|(episode, _)| episode.scenario == Scenario::LeaderLoss);
    let failover_times_us = leader_losses.filter_map(|&(_, Interval { start_us, .. })| {
        acknowledged().filter(|edit| edit.scheduled_us > start_us).map(|edit| edit.finished_us - start_us).min()
    });
    Ok(RunResult {
        verdict,
        errors: errors.into_iter().flatten().collect(),
        max_start_delay_us: lookups.iter().map(Lookup::get_start_delay_us).max().unwrap_or(0),
        refused_count: lookups.len() - answers().count(),
        acknowledged_count: acknowledged().count(),
        failover_times_us: failover_times_us.collect(),
    })
}

fn is_slow_lookup(lookup: &Lookup, timeline: &Timeline) -> bool {
    let overlapping = timeline
        .iter()
        .filter(|(_, interval)| interval.start_us < lookup.finished_us && lookup.started_us < interval.end_us);
    let lag = overlapping.map(|(episode, _)| episode.get_max_lag()).max().unwrap_or_default();
    Duration::from_micros(lookup.finished_us - lookup.started_us) > LATENCY_LIMIT + lag
}

fn is_slow_edit(edit: &Edit, timeline: &Timeline) -> bool {
    timeline.iter().any(|(episode, interval)| {
        episode.scenario.accepts_edits()
            && interval.contains(edit.scheduled_us)
            && Duration::from_micros(edit.finished_us.min(interval.end_us) - edit.scheduled_us) > LATENCY_LIMIT
    })
}

fn describe_failures(description: &str, mut failures: impl Iterator<Item = impl std::fmt::Debug>) -> Option<String> {
    let first = failures.next()?;
    Some(format!("{} {description}; the first is {first:?}", 1 + failures.count()))
}

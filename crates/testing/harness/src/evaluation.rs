//! Checks a schedule's history: the promises, and the limits that depend on which faults were active.

use std::time::Duration;

use anyhow::Result;
use tpir_bench::check::{Verdict, check_histories};
use tpir_bench::history::{Edit, History, Interval, Lookup};

use crate::cluster::quorum_log::QuorumChange;
use crate::cluster::{LATENCY_LIMIT, QueryCounts};
use crate::scenario::Episode;
use crate::scenario::Scenario;

/// Longer than any episode, so that every edit must be acknowledged.
pub const EDIT_TIMEOUT: Duration = Duration::from_secs(100);

/// Each episode that ran, with the interval from its start until the recovery from it.
type Timeline<'a> = [(&'a Episode, Interval)];

pub struct RunResult {
    pub verdict: Verdict,
    /// Failures other than the verdict's violations.
    pub errors: Vec<String>,
    /// A delay of hundreds of milliseconds means that the host lacked CPU time for the run.
    pub max_start_delay_us: u64,
    pub query_counts: QueryCounts,
    pub refused_count: usize,
    /// The generator's lookups that [`History::remove_late_decodings`] has excused.
    pub late_decoding_count: usize,
    pub acknowledged_count: usize,
    /// The searches among the answers.
    pub search_count: usize,
    /// For each loss of the leader, the time until an edit submitted after it was acknowledged.
    pub failover_times_us: Vec<u64>,
}

impl RunResult {
    pub fn has_passed(&self) -> bool {
        self.errors.is_empty() && self.verdict.count_violations() == 0
    }

    /// Adds the result of the migration that preceded this run's load.
    pub fn add_migration(&mut self, migration: Self) {
        self.verdict = sum_verdicts(&[&migration.verdict, &self.verdict]);
        self.errors.extend(migration.errors.iter().map(|error| format!("in the migration, {error}")));
        self.refused_count += migration.refused_count;
        self.acknowledged_count += migration.acknowledged_count;
    }
}

pub fn sum_verdicts(verdicts: &[&Verdict]) -> Verdict {
    let sum_counts = |get_count: fn(&Verdict) -> u64| verdicts.iter().copied().map(get_count).sum();
    Verdict {
        checked: sum_counts(|verdict| verdict.checked),
        unchecked: sum_counts(|verdict| verdict.unchecked),
        audited: sum_counts(|verdict| verdict.audited),
        wrong: sum_counts(|verdict| verdict.wrong),
        stale: sum_counts(|verdict| verdict.stale),
        lost: sum_counts(|verdict| verdict.lost),
        backward: sum_counts(|verdict| verdict.backward),
        applied_twice: sum_counts(|verdict| verdict.applied_twice),
        refused_while_available: sum_counts(|verdict| verdict.refused_while_available),
        examples: verdicts.iter().flat_map(|verdict| verdict.examples.clone()).collect(),
    }
}

pub fn list_available_intervals(timeline: &Timeline) -> Vec<Interval> {
    let outages = timeline.iter().map(|(episode, interval)| {
        let end_us = find_outage_end_us(interval, episode.scenario.get_lookup_outage());
        Interval { end_us, ..*interval }
    });
    let outages = outages.filter(|outage| outage.start_us < outage.end_us);
    let starts = [0].into_iter().chain(outages.clone().map(|outage| outage.end_us));
    let ends = outages.map(|outage| outage.start_us).chain([u64::MAX]);
    starts.zip(ends).map(|(start_us, end_us)| Interval { start_us, end_us }).collect()
}

fn find_outage_end_us(episode: &Interval, outage: Duration) -> u64 {
    episode.start_us + outage.as_micros().min((episode.end_us - episode.start_us).into()) as u64
}

pub fn evaluate_history(history: &History, timeline: &Timeline, quorum_changes: &[QuorumChange]) -> Result<RunResult> {
    let History { lookups, edits, retries, .. } = history;
    let verdict = check_histories(std::slice::from_ref(history))?;
    let answers = || lookups.iter().filter(|lookup| lookup.get_version().is_some());
    let acknowledged = || edits.iter().filter(|edit| edit.outcome.get_version().is_some());

    let is_incomplete = verdict.checked == 0 || verdict.unchecked > 0 || verdict.audited == 0;
    let outcomes = edits.iter().map(|edit| &edit.outcome).chain(retries.iter().map(|retry| &retry.outcome));
    let slow_answers = answers()
        .filter(|lookup| history.is_available_during(lookup) && is_slow_lookup(lookup, lookups, quorum_changes));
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
        query_counts: QueryCounts::default(),
        refused_count: lookups.len() - answers().count(),
        acknowledged_count: acknowledged().count(),
        search_count: 0,
        late_decoding_count: 0,
        failover_times_us: failover_times_us.collect(),
    })
}

fn is_slow_lookup(lookup: &Lookup, lookups: &[Lookup], quorum_changes: &[QuorumChange]) -> bool {
    let excess_us = lookup.get_latency_us().saturating_sub(LATENCY_LIMIT.as_micros() as u64);
    excess_us > 0 && excess_us > compute_floor_wait_us(lookup, lookups, quorum_changes)
}

/// Returns how long, during `lookup`, its client had returned a higher version than the fifth operator's.
fn compute_floor_wait_us(lookup: &Lookup, lookups: &[Lookup], quorum_changes: &[QuorumChange]) -> u64 {
    let earlier =
        lookups.iter().filter(|other| other.client == lookup.client && other.finished_us < lookup.finished_us);
    let floors: Vec<_> = earlier.filter_map(|other| Some((other.finished_us, other.get_version()?))).collect();
    let end_times = quorum_changes.iter().skip(1).map(|change| change.time_us).chain([u64::MAX]);
    let get_wait_us = |(change, end_us): (&QuorumChange, u64)| {
        let &(raised_us, _) = floors.iter().find(|&&(_, floor)| floor > change.version)?;
        end_us.min(lookup.finished_us).checked_sub(change.time_us.max(raised_us).max(lookup.started_us))
    };
    let overlaps =
        |&(change, end_us): &(&QuorumChange, u64)| change.time_us < lookup.finished_us && end_us > lookup.started_us;
    quorum_changes.iter().zip(end_times).filter(overlaps).filter_map(get_wait_us).sum()
}

/// Returns whether `edit` was pending for too long in a part of an episode in which the cluster must accept edits.
fn is_slow_edit(edit: &Edit, timeline: &Timeline) -> bool {
    timeline.iter().any(|(episode, interval)| {
        let start_us = edit.scheduled_us.max(find_outage_end_us(interval, episode.scenario.get_edit_outage()));
        Duration::from_micros(edit.finished_us.min(interval.end_us).saturating_sub(start_us)) > LATENCY_LIMIT
    })
}

pub fn describe_failures(
    description: &str,
    mut failures: impl Iterator<Item = impl std::fmt::Debug>,
) -> Option<String> {
    let first = failures.next()?;
    Some(format!("{} {description}; the first is {first:?}", 1 + failures.count()))
}

#[cfg(test)]
mod tests {
    use tpir_bench::history::LookupOutcome;

    use super::*;

    fn create_lookup(client: u64, start_seconds: u64, end_seconds: u64, version: u64) -> Lookup {
        let [started_us, finished_us] = [start_seconds, end_seconds].map(|seconds| seconds * 1_000_000);
        let (key, outcome) = (String::new(), LookupOutcome::Answered { version, content: None });
        Lookup {
            client,
            key,
            is_cold: false,
            scheduled_us: started_us,
            started_us,
            finished_us,
            attempt_count: 1,
            relayed_queries: None,
            outcome,
        }
    }

    #[test]
    fn only_a_floor_above_the_fifth_operator_excuses_latency() {
        let changes =
            [(0, 10), (8, 20)].map(|(seconds, version)| QuorumChange { time_us: seconds * 1_000_000, version });
        let earlier = [create_lookup(1, 0, 1, 20), create_lookup(2, 0, 1, 10), create_lookup(3, 0, 7, 20)];
        let is_slow =
            |client, end_seconds| is_slow_lookup(&create_lookup(client, 2, end_seconds, 20), &earlier, &changes);
        assert_eq!([13, 14].map(|end_seconds| is_slow(1, end_seconds)), [false, true]);
        assert_eq!([7, 8].map(|end_seconds| is_slow(2, end_seconds)), [false, true]);
        assert_eq!([8, 9].map(|end_seconds| is_slow(3, end_seconds)), [false, true]);
        assert!(is_slow(4, 8), "a cold client has no floor");
    }
}

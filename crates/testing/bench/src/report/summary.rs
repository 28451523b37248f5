//! Throughput, latency and cost within a set of time intervals.

use serde::Serialize;

use super::{Percentiles, get_effective_latency_us, iterate_lookups};
use crate::history::{Edit, EditOutcome, History, Interval, Lookup, Usage};

/// A generator is late if the p99 of its start delays exceeds this.
pub(super) const MAX_START_DELAY_MS: f64 = 20.0;

/// `docs/testing.md` defines each field. Byte counts are means per lookup.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub seconds: f64,
    pub lookups: usize,
    pub refused: usize,
    pub offered_per_second: f64,
    pub lookups_per_second: f64,
    #[serde(flatten)]
    pub latency: Percentiles,
    pub bytes_up: u64,
    pub bytes_down: u64,
    pub attempts_per_lookup: f64,
    pub direct_queries_per_lookup: f64,
    pub generator_cpu_ms_per_lookup: f64,
    pub start_delay: Percentiles,
    /// The indices of the generators that were too late for the figures to describe the service.
    pub late_generators: Vec<u32>,
    pub max_generator_stolen_cores: f64,
    pub refusal_latency: Percentiles,
    pub warm: ClassSummary,
    pub cold: ClassSummary,
    pub edits: EditSummary,
}

/// The warm or the cold lookups. `latency` covers answered lookups only.
#[derive(Clone, Debug, Serialize)]
pub struct ClassSummary {
    pub lookups: usize,
    #[serde(flatten)]
    pub latency: Percentiles,
    pub bytes_up: Option<u64>,
    pub bytes_down: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct EditSummary {
    pub acknowledged: usize,
    pub rejected: usize,
    pub unknown: usize,
    /// From the scheduled start to the acknowledgment.
    pub acknowledgment: Percentiles,
    /// From the scheduled start to the return of the first cold lookup after which no cold lookup lacks the edit.
    pub visibility: Percentiles,
}

impl Summary {
    pub fn new(histories: &[History], intervals: &[Interval]) -> Self {
        let is_selected = |time_us| intervals.iter().any(|interval| interval.contains(time_us));
        let seconds = intervals.iter().map(Interval::get_seconds).sum();
        let selected: Vec<_> =
            iterate_lookups(histories).filter(|(_, lookup)| is_selected(lookup.scheduled_us)).collect();
        let lookups = || selected.iter().map(|&(_, lookup)| lookup);
        let refusals = || lookups().filter(|lookup| lookup.get_version().is_none());
        let completed_count = iterate_lookups(histories)
            .filter(|(_, lookup)| lookup.get_version().is_some() && is_selected(lookup.finished_us))
            .count();
        let average_usage = |get_field: fn(&Usage) -> u64, lookup_count: usize| {
            let samples = histories.iter().flat_map(|history| &history.usage);
            let total = samples.filter(|usage| is_selected(usage.start_us)).map(|usage| get_field(usage) as f64).sum();
            divide(total, lookup_count as f64)
        };
        let summarise_class = |is_cold: bool, get_bytes_up, get_bytes_down| {
            let members = || lookups().filter(move |lookup| lookup.is_cold == is_cold);
            let lookup_count = members().count();
            let has_bytes = lookup_count > 0 && histories.iter().all(|history| !history.header.is_trace);
            let answered = members().filter(|lookup| lookup.get_version().is_some());
            ClassSummary {
                lookups: lookup_count,
                latency: Percentiles::from_microseconds(answered.map(Lookup::get_latency_us)),
                bytes_up: has_bytes.then(|| average_usage(get_bytes_up, lookup_count) as u64),
                bytes_down: has_bytes.then(|| average_usage(get_bytes_down, lookup_count) as u64),
            }
        };
        let is_late = |history: &&History| {
            let lookups = history.lookups.iter().filter(|lookup| is_selected(lookup.scheduled_us));
            Percentiles::from_microseconds(lookups.map(Lookup::get_start_delay_us)).p99_ms > Some(MAX_START_DELAY_MS)
        };
        let compute_stolen_cores = |history: &History| {
            let samples = history.usage.iter().filter(|usage| is_selected(usage.start_us));
            divide(samples.map(|usage| usage.stolen_cpu_us as f64 / 1e6).sum(), seconds)
        };
        let lookup_count = selected.len();
        let edits = histories.iter().flat_map(|history| &history.edits);
        let edits: Vec<_> = edits.filter(|edit| !edit.is_cleanup && is_selected(edit.scheduled_us)).collect();
        Self {
            seconds,
            lookups: lookup_count,
            refused: refusals().count(),
            offered_per_second: divide(lookup_count as f64, seconds),
            lookups_per_second: divide(completed_count as f64, seconds),
            latency: Percentiles::from_microseconds(
                selected.iter().map(|(history, lookup)| get_effective_latency_us(history, lookup)),
            ),
            bytes_up: average_usage(|usage| usage.warm_bytes_up.saturating_add(usage.cold_bytes_up), lookup_count)
                as u64,
            bytes_down: average_usage(|usage| usage.warm_bytes_down.saturating_add(usage.cold_bytes_down), lookup_count)
                as u64,
            attempts_per_lookup: divide(
                lookups().map(|lookup| f64::from(lookup.attempt_count)).sum(),
                lookup_count as f64,
            ),
            direct_queries_per_lookup: average_usage(|usage| usage.direct_query_count, lookup_count),
            generator_cpu_ms_per_lookup: divide(average_usage(|usage| usage.cpu_us, lookup_count), 1e3),
            start_delay: Percentiles::from_microseconds(lookups().map(Lookup::get_start_delay_us)),
            late_generators: (histories.iter().filter(is_late).map(|history| history.header.generator.index)).collect(),
            max_generator_stolen_cores: histories.iter().map(compute_stolen_cores).fold(0.0, f64::max),
            refusal_latency: Percentiles::from_microseconds(refusals().map(Lookup::get_latency_us)),
            warm: summarise_class(false, |usage| usage.warm_bytes_up, |usage| usage.warm_bytes_down),
            cold: summarise_class(true, |usage| usage.cold_bytes_up, |usage| usage.cold_bytes_down),
            edits: EditSummary::new(histories, &edits),
        }
    }
}

impl EditSummary {
    fn new(histories: &[History], edits: &[&Edit]) -> Self {
        let acknowledged: Vec<_> = edits.iter().filter_map(|&edit| Some((edit, edit.outcome.get_version()?))).collect();
        let unknown = edits.iter().filter(|edit| matches!(edit.outcome, EditOutcome::Unknown { .. })).count();
        let visible_versions = list_visible_versions(histories);
        let visibility_us = acknowledged.iter().filter_map(|&(edit, version)| {
            let index = visible_versions.partition_point(|&(_, visible_version)| visible_version < version);
            visible_versions.get(index).map(|&(returned_us, _)| returned_us.saturating_sub(edit.scheduled_us))
        });
        Self {
            acknowledged: acknowledged.len(),
            rejected: edits.len() - acknowledged.len() - unknown,
            unknown,
            acknowledgment: Percentiles::from_microseconds(
                acknowledged.iter().map(|(edit, _)| edit.finished_us.saturating_sub(edit.scheduled_us)),
            ),
            visibility: Percentiles::from_microseconds(visibility_us),
        }
    }
}

/// Returns each cold answer's return time, in order, with the lowest version of it and all later cold answers.
fn list_visible_versions(histories: &[History]) -> Vec<(u64, u64)> {
    let mut answers: Vec<_> = iterate_lookups(histories)
        .filter(|(_, lookup)| lookup.is_cold)
        .filter_map(|(_, lookup)| Some((lookup.finished_us, lookup.get_version()?)))
        .collect();
    answers.sort_unstable();
    let mut lowest_version = u64::MAX;
    for (_, version) in answers.iter_mut().rev() {
        lowest_version = lowest_version.min(*version);
        *version = lowest_version;
    }
    answers
}

/// Returns the quotient rounded to three decimals, or 0 if `denominator` is 0.
fn divide(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { (numerator / denominator * 1e3).round() / 1e3 } else { 0.0 }
}

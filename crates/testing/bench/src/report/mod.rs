//! The checked report of one run, computed from its histories alone.

mod percentiles;
mod summary;
mod text;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

pub use self::percentiles::Percentiles;
pub use self::summary::{ClassSummary, EditSummary, Summary};
use crate::check::{Verdict, check_histories};
use crate::history::{History, Lookup, LookupOutcome, Window};

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// All stages together, without warm-up.
    #[serde(flatten)]
    pub summary: Summary,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// Refusal counts by reason, warm-up included.
    pub refusal_reasons: BTreeMap<String, u64>,
    /// The stages of a sweep, then the requested windows.
    pub windows: Vec<WindowSummary>,
    pub timeline: Vec<TimelineEntry>,
}

#[derive(Clone, Debug, Serialize)]
pub struct WindowSummary {
    pub name: String,
    #[serde(flatten)]
    pub summary: Summary,
}

/// The lookups scheduled in one timeline interval.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineEntry {
    pub start_seconds: f64,
    pub lookups: usize,
    pub refused: usize,
    #[serde(flatten)]
    pub latency: Percentiles,
}

impl Report {
    /// Checks and summarises `histories`. Fails if they are from different runs.
    pub fn new(histories: &[History], windows: &[Window], timeline_step: Option<Duration>) -> anyhow::Result<Self> {
        let verdict = check_histories(histories)?;
        let stages = &histories[0].header.stages;
        let measured_intervals: Vec<_> = stages.iter().map(|stage| stage.interval).collect();
        let summarise_window = |window: &Window| WindowSummary {
            name: window.name.clone(),
            summary: Summary::new(histories, &[window.interval]),
        };
        Ok(Self {
            summary: Summary::new(histories, &measured_intervals),
            verdict,
            refusal_reasons: count_refusal_reasons(histories),
            windows: stages.iter().filter(|_| stages.len() > 1).chain(windows).map(summarise_window).collect(),
            timeline: timeline_step.map_or_else(Vec::new, |step| build_timeline(histories, step)),
        })
    }
}

/// Returns the latency of `lookup`. A refusal is a miss, so it counts as at least the lookup timeout.
fn get_effective_latency_us(history: &History, lookup: &Lookup) -> u64 {
    let minimum_us = if lookup.get_version().is_some() { 0 } else { history.header.lookup_timeout_us };
    lookup.get_latency_us().max(minimum_us)
}

fn iterate_lookups(histories: &[History]) -> impl Iterator<Item = (&History, &Lookup)> {
    histories.iter().flat_map(|history| history.lookups.iter().map(move |lookup| (history, lookup)))
}

fn count_refusal_reasons(histories: &[History]) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    for (_, lookup) in iterate_lookups(histories) {
        if let LookupOutcome::Refused { reason } = &lookup.outcome {
            *counts.entry(reason.clone()).or_default() += 1;
        }
    }
    counts
}

fn build_timeline(histories: &[History], step: Duration) -> Vec<TimelineEntry> {
    let step_us = (step.as_micros() as u64).max(1);
    let mut buckets: BTreeMap<u64, (Vec<u64>, usize)> = BTreeMap::new();
    for (history, lookup) in iterate_lookups(histories) {
        let (latencies_us, refused) = buckets.entry(lookup.scheduled_us / step_us).or_default();
        latencies_us.push(get_effective_latency_us(history, lookup));
        *refused += usize::from(lookup.get_version().is_none());
    }
    let entries = buckets.into_iter().map(|(index, (latencies_us, refused))| TimelineEntry {
        start_seconds: (index * step_us) as f64 / 1e6,
        lookups: latencies_us.len(),
        refused,
        latency: Percentiles::from_microseconds(latencies_us),
    });
    entries.collect()
}

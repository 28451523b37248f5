//! Decides when a server reports that many lookups fall back to the full query, and whom readers blame.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorSet, QUORUM_SIZE};
use tpir_protocol::advice::Suspension;
use tpir_protocol::lookup::QueryKind;
use tpir_transport::ClientId;

use crate::rate::RateMeter;

/// One persistent liar makes five of seven quorums fail.
const REPORTED_FALLBACK_FRACTION: f64 = 0.25;
/// Fewer fallbacks per second than this cost too little to matter, and are too few to estimate a fraction.
const MIN_FALLBACK_RATE: f64 = 1.0;
/// Below the 0.55% of lookups that still try a suspect and then report it, so a liar stays listed while it lies.
const SUSPECT_REPORT_FRACTION: f64 = 0.002;
/// A second suspect needs this fraction of the first one's reports, since an honest answer that is late is reported too.
const SECOND_SUSPECT_FRACTION: f64 = 1.0 / 3.0;
/// One client's reports count only up to this fraction of the rate that names a suspect.
const MAX_CLIENT_FRACTION: f64 = 0.25;

/// Full queries that are no fallback are not counted, so the estimate holds while most clients start with one.
pub(crate) struct FallbackMonitor {
    quorum_rate: RateMeter,
    fallback_rate: RateMeter,
    report_rates: [RateMeter; OPERATOR_COUNT],
    /// When each recent reporter's next report counts.
    next_report_times: HashMap<ClientId, Instant>,
    /// The operators that the owner has suspended, and until when.
    suspension: (OperatorSet, Instant),
}

impl FallbackMonitor {
    pub fn new(now: Instant) -> Self {
        Self {
            quorum_rate: RateMeter::new(now),
            fallback_rate: RateMeter::new(now),
            report_rates: std::array::from_fn(|_| RateMeter::new(now)),
            next_report_times: HashMap::new(),
            suspension: (OperatorSet::default(), now),
        }
    }

    pub fn set_suspension(&mut self, suspension: &Suspension, now: Instant) {
        self.suspension = (suspension.operators.iter().copied().collect(), now + suspension.duration);
    }

    /// Returns the suspension with the duration that remains at `now`.
    pub fn get_suspension(&self, now: Instant) -> Suspension {
        let (operators, ends_at) = self.suspension;
        Suspension { operators: operators.iter().collect(), duration: ends_at.saturating_duration_since(now) }
    }

    pub fn record_query(&mut self, kind: QueryKind, now: Instant) {
        match kind {
            QueryKind::Quorum { is_resend: false } => self.quorum_rate.record_event(now),
            QueryKind::Full { is_fallback: true } => self.fallback_rate.record_event(now),
            _ => {}
        }
    }

    pub fn record_report(&mut self, client: ClientId, suspects: OperatorSet, now: Instant) {
        let interval = Duration::from_secs_f64((MAX_CLIENT_FRACTION * self.compute_min_report_rate(now)).recip());
        let times = &mut self.next_report_times;
        if times.get(&client).is_some_and(|&next_time| now < next_time) {
            return;
        }
        if times.len() == times.capacity() {
            times.retain(|_, next_time| now < *next_time);
            times.reserve(times.len());
        }
        times.insert(client, now + interval);
        suspects.iter().for_each(|suspect| self.report_rates[suspect.index()].record_event(now));
    }

    /// Returns at most two operators: those that are suspended, and then those that readers report most often.
    pub fn list_suspects(&self, now: Instant) -> OperatorSet {
        let rates = self.report_rates.each_ref().map(|meter| meter.get_rate(now));
        let min_rate =
            (rates.into_iter().fold(0.0, f64::max) * SECOND_SUSPECT_FRACTION).max(self.compute_min_report_rate(now));
        let suspended = self.suspension.0.filter(|_| now < self.suspension.1);
        let mut suspects =
            Vec::from_iter((OperatorSet::ALL - suspended).iter().filter(|operator| rates[operator.index()] > min_rate));
        suspects.sort_by(|left, right| rates[right.index()].total_cmp(&rates[left.index()]));
        suspended.iter().chain(suspects).take(MAX_FAULT_COUNT).collect()
    }

    fn compute_min_report_rate(&self, now: Instant) -> f64 {
        MIN_FALLBACK_RATE.max(SUSPECT_REPORT_FRACTION * self.quorum_rate.get_rate(now))
    }

    pub fn has_many_fallbacks(&self, now: Instant) -> bool {
        // An operator sees every fallback, but only five of seven quorum queries.
        let lookup_rate = self.quorum_rate.get_rate(now) * OPERATOR_COUNT as f64 / QUORUM_SIZE as f64;
        self.fallback_rate.get_rate(now) > MIN_FALLBACK_RATE.max(REPORTED_FALLBACK_FRACTION * lookup_rate)
    }
}

#[cfg(test)]
mod tests {
    use tpir_pir::OperatorId;

    use super::*;

    #[test]
    fn the_two_most_reported_operators_are_suspects_until_the_reports_end() {
        let mut now = Instant::now();
        let mut monitor = FallbackMonitor::new(now);
        for (report_counts, expected) in
            [([9, 0, 1], vec![1]), ([9, 5, 6], vec![1, 3]), ([1, 1, 0], vec![1, 2]), ([0; 3], vec![])]
        {
            for _ in 0..300 {
                now += Duration::from_millis(100);
                (0..200).for_each(|_| monitor.record_query(QueryKind::Quorum { is_resend: false }, now));
                for (operator, count) in OperatorId::all().zip(report_counts) {
                    for client in (0..count).map(|index| ClientId::from_name((now, operator.get(), index))) {
                        monitor.record_report(client, OperatorSet::from_iter([operator]), now);
                    }
                }
            }
            assert_eq!(Vec::from_iter(monitor.list_suspects(now).iter().map(OperatorId::get)), expected);
        }
    }

    #[test]
    fn the_report_follows_the_fraction_of_quorum_queries_that_fall_back() {
        let mut now = Instant::now();
        let mut monitor = FallbackMonitor::new(now);
        // Of seven lookups, five send this operator a mask.
        for (fallback_count, direct_count, expected) in [(1, 0, false), (5, 0, true), (5, 200, true), (0, 200, false)] {
            for _ in 0..100 {
                now += Duration::from_millis(100);
                (0..5).for_each(|_| monitor.record_query(QueryKind::Quorum { is_resend: false }, now));
                (0..fallback_count).for_each(|_| monitor.record_query(QueryKind::Full { is_fallback: true }, now));
                (0..direct_count).for_each(|_| monitor.record_query(QueryKind::Full { is_fallback: false }, now));
            }
            assert_eq!(monitor.has_many_fallbacks(now), expected, "fallback_count {fallback_count}");
        }
    }

    #[test]
    fn one_client_names_no_suspect_however_often_it_reports() {
        for queries_per_ms in [0, 1, 20] {
            let mut now = Instant::now();
            let mut monitor = FallbackMonitor::new(now);
            for _ in 0..20_000 {
                now += Duration::from_millis(1);
                (0..queries_per_ms).for_each(|_| monitor.record_query(QueryKind::Quorum { is_resend: false }, now));
                monitor.record_report(ClientId::from_name(0), OperatorId::all().take(2).collect(), now);
                assert_eq!(monitor.list_suspects(now), OperatorSet::default());
            }
        }
    }
}

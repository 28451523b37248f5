//! Finds the queries whose replies are late, from the order of a replica's answers. It reads no clock.
//!
//! Every query takes one pass over its matrix, so a replica answers in order however slow it is. A query that a later one has
//! overtaken is therefore stalled, whereas a timeout cannot tell that from a slow pass. TCP's RACK (RFC 8985) works alike.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;
use tpir_protocol::relay_link::RequestId;

/// The stripes of a pass end at slightly different times.
const MIN_REORDERING_WINDOW: Duration = Duration::from_millis(3);
/// Each answer shrinks the observed reordering by one part in this many.
const DECAY_DIVISOR: u32 = 512;
/// The delay of fewer queries is no backlog, because fewer lookups would not shorten it.
pub(super) const MIN_QUEUED_QUERY_COUNT: usize = 32;
/// A shorter delay does not show the rate of answers.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// Twice the delay for which a replica grants credit by default.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(800);

/// The queries for one matrix on one link.
#[derive(Default)]
pub(super) struct QueueOrder {
    /// Those that have neither had a reply nor been overtaken, oldest first, each with the time at which it was sent and the
    /// number of queries that preceded it then.
    queries: VecDeque<(RequestId, Instant, usize)>,
    /// When the latest of the answered queries was sent.
    latest_sent_at: Option<Instant>,
    /// How far answers have recently been out of order, for example because their shards came from different replicas.
    reordering: Duration,
}

impl QueueOrder {
    /// `id` exceeds every earlier one.
    pub fn add_query(&mut self, id: RequestId, sent_at: Instant) {
        self.queries.push_back((id, sent_at, self.queries.len()));
    }

    pub fn remove_query(&mut self, id: RequestId) {
        _ = self.queries.binary_search_by_key(&id, |&(id, ..)| id).map(|index| self.queries.remove(index));
    }

    /// Records an answer to a query that was sent at `sent_at`. If it is out of order by more than `mean_latency`, it has
    /// stalled, and waiting for the like would take longer than a resend.
    pub fn record_answer(&mut self, sent_at: Instant, mean_latency: Duration) {
        self.latest_sent_at = self.latest_sent_at.max(Some(sent_at));
        let reordering = self.latest_sent_at.map(|latest| latest - sent_at).filter(|&time| time <= mean_latency);
        self.reordering = (self.reordering - self.reordering / DECAY_DIVISOR).max(reordering.unwrap_or_default());
    }

    /// Removes and returns a query whose answer should have preceded those that have arrived.
    pub fn pop_overtaken_query(&mut self) -> Option<RequestId> {
        let (window, latest_sent_at) = (self.compute_window(), self.latest_sent_at?);
        self.queries.pop_front_if(|&mut (_, sent_at, _)| sent_at + window < latest_sent_at).map(|(id, ..)| id)
    }

    /// Returns whether the answer to some query would overtake the one that was sent at `sent_at`.
    pub fn has_later_query(&self, sent_at: Instant) -> bool {
        self.queries.back().is_some_and(|&(_, later_sent_at, _)| sent_at + self.compute_window() < later_sent_at)
    }

    /// Returns the age of the oldest query, and the number of queries.
    pub fn measure_queue(&self, now: Instant) -> (Duration, usize) {
        (self.queries.front().map_or(Duration::ZERO, |&(_, sent_at, _)| now - sent_at), self.queries.len())
    }

    /// Returns whether a query that is sent at `now` would wait over [`MAX_QUEUE_DELAY`] beyond `base_latency`, at the rate of the
    /// answers since the oldest query was sent. The replica's credit does not cover a queue in the network.
    /// `unsent_count` queries are about to be sent. One query at a time still probes a replica that may have dropped the others.
    pub fn is_congested(&self, base_latency: Duration, unsent_count: usize, now: Instant) -> bool {
        let Some((&(_, sent_at, answered_count), &(_, newest_sent_at, _))) =
            self.queries.front().zip(self.queries.back())
        else {
            return false;
        };
        let (delay, query_count) = ((now - sent_at).saturating_sub(base_latency), self.queries.len() + unsent_count);
        let is_probe_due = unsent_count == 0 && now >= newest_sent_at + MIN_QUEUE_DELAY;
        !is_probe_due
            && delay >= MIN_QUEUE_DELAY
            && query_count >= MIN_QUEUED_QUERY_COUNT
            && delay * query_count as u32 > MAX_QUEUE_DELAY * answered_count.max(MIN_QUEUED_QUERY_COUNT) as u32
    }

    fn compute_window(&self) -> Duration {
        MIN_REORDERING_WINDOW + self.reordering
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends query `id` at `id` ms, for each of 0 to 199. Returns the queries that `answered_ids` overtake.
    fn list_overtaken_queries(answered_ids: impl IntoIterator<Item = RequestId>) -> Vec<RequestId> {
        let (start, mut order, mut overtaken_ids) = (Instant::now(), QueueOrder::default(), Vec::new());
        (0..200).for_each(|id| order.add_query(id, start + Duration::from_millis(id)));
        for id in answered_ids {
            order.remove_query(id);
            order.record_answer(start + Duration::from_millis(id), Duration::from_millis(50));
            overtaken_ids.extend(std::iter::from_fn(|| order.pop_overtaken_query()));
        }
        overtaken_ids
    }

    #[test]
    fn a_link_is_congested_by_a_growing_queue_or_a_delay_near_a_second_but_not_by_long_passes() {
        // One query is sent each millisecond. Each case has the latency, the interval of the answers, and the expected time.
        for (latency_ms, interval_ms, expected_ms) in [(200, 1, None), (50, 4, Some(317)), (900, 1, Some(250))] {
            let (start, mut order) = (Instant::now(), QueueOrder::default());
            let congestion_time_ms = (0..3000).find(|&time_ms| {
                let now = start + Duration::from_millis(time_ms);
                order.add_query(time_ms, now);
                time_ms.checked_sub(latency_ms).inspect(|elapsed_ms| order.remove_query(elapsed_ms / interval_ms));
                order.is_congested(Duration::from_millis(50), 0, now)
            });
            assert_eq!(congestion_time_ms, expected_ms, "{latency_ms} ms");
        }
    }

    #[test]
    fn a_link_whose_queries_were_dropped_takes_one_probe_and_recovers_with_its_answer() {
        let (start, mut order, latency) = (Instant::now(), QueueOrder::default(), Duration::from_millis(50));
        (0..100).for_each(|id| order.add_query(id, start));
        let now = start + Duration::from_secs(5);
        assert_eq!([0, 1].map(|unsent_count| order.is_congested(latency, unsent_count, now)), [false, true]);
        order.add_query(100, now);
        assert!(order.is_congested(latency, 0, now));
        order.remove_query(100);
        order.record_answer(now, latency);
        while order.pop_overtaken_query().is_some() {}
        assert!(!order.is_congested(latency, 100, now));
    }

    #[test]
    fn a_query_is_overtaken_only_beyond_the_reordering_that_the_link_has_shown() {
        assert!(list_overtaken_queries([3, 2, 1, 0, 4]).is_empty());
        assert_eq!(list_overtaken_queries(1..5), [0]);
        // The first reordering by 10 ms causes a resend, and the second does not.
        assert_eq!(list_overtaken_queries((1..=10).chain([0]).chain(12..=21).chain([11])), [0]);
        // A stalled answer does not widen the window.
        assert_eq!(list_overtaken_queries((1..100).chain([0]).chain(101..105)), [0, 100]);
    }
}

//! Decides whether a replica is silent. It counts the relay's heartbeat intervals instead of time, so that a pause of the relay
//! itself counts as one interval.

use tpir_protocol::relay_link::RequestId;

/// A replica is silent after this many intervals without progress, which is 100 ms.
const MAX_MISSED_INTERVAL_COUNT: u32 = 4;
/// This many bytes of an incomplete frame are progress. It is the size of a TLS record, and gives a minimum rate of 1.3 Mbit/s.
const MIN_PROGRESS_BYTES: usize = 16 << 10;
/// The allowance for a confirmation's round trip before the first one, and its limit of 1 s.
const INITIAL_ROUND_TRIP_COUNT: u32 = 2;
const MAX_ROUND_TRIP_COUNT: u32 = 40;

pub(super) struct Liveness {
    /// The intervals since the last progress, and the bytes that have arrived in them.
    missed_count: u32,
    partial_bytes: usize,
    is_receiving_long_frame: bool,
    /// The latest request that the replica has confirmed.
    received_id: RequestId,
    /// The intervals since then with a heartbeat that has left a request unconfirmed, and whether the current one has had any.
    unconfirmed_count: u32,
    has_unconfirming_heartbeat: bool,
    /// The request whose confirmation is being timed, and the intervals since it was sent.
    timed_request: Option<(RequestId, u32)>,
    /// The intervals that the latest timed confirmation took.
    round_trip_count: u32,
}

impl Liveness {
    pub fn new() -> Self {
        Self {
            missed_count: 0,
            partial_bytes: 0,
            is_receiving_long_frame: false,
            received_id: 0,
            unconfirmed_count: 0,
            has_unconfirming_heartbeat: false,
            timed_request: None,
            round_trip_count: INITIAL_ROUND_TRIP_COUNT,
        }
    }

    /// Returns the number of intervals since the last progress.
    pub fn record_interval(&mut self) -> u32 {
        self.missed_count += 1;
        self.unconfirmed_count += u32::from(std::mem::take(&mut self.has_unconfirming_heartbeat));
        self.timed_request.iter_mut().for_each(|(_, count)| *count = MAX_ROUND_TRIP_COUNT.min(*count + 1));
        self.missed_count
    }

    pub fn record_bytes(&mut self, byte_count: usize) {
        self.partial_bytes += byte_count;
        if self.partial_bytes >= MIN_PROGRESS_BYTES {
            (self.missed_count, self.is_receiving_long_frame) = (0, true);
            self.partial_bytes %= MIN_PROGRESS_BYTES;
        }
    }

    pub fn record_frame(&mut self) {
        (self.missed_count, self.partial_bytes, self.is_receiving_long_frame) = (0, 0, false);
    }

    pub fn record_request(&mut self, id: RequestId) {
        self.timed_request.get_or_insert((id, 0));
    }

    /// Records a heartbeat that confirms `received_id`, while `last_request_id` is the latest request.
    pub fn record_heartbeat(&mut self, received_id: RequestId, last_request_id: RequestId) {
        if let Some((_, count)) = self.timed_request.take_if(|(id, _)| *id <= received_id) {
            self.round_trip_count = count;
        }
        self.has_unconfirming_heartbeat = received_id == self.received_id && received_id < last_request_id;
        if !self.has_unconfirming_heartbeat {
            (self.received_id, self.unconfirmed_count) = (received_id, 0);
        }
    }

    /// Returns the number of intervals for which the replica has been silent: the path from it has carried too little for 100 ms,
    /// or the path to it has carried nothing for 100 ms beyond a round trip.
    pub fn count_silent_intervals(&self) -> u32 {
        let unconfirmed_count = self.unconfirmed_count.saturating_sub(self.round_trip_count);
        self.missed_count.max(unconfirmed_count).saturating_sub(MAX_MISSED_INTERVAL_COUNT)
    }

    pub fn is_receiving_long_frame(&self) -> bool {
        self.is_receiving_long_frame && self.count_silent_intervals() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends request `id`, whose confirmation takes `interval_count` intervals. Returns whether the replica was silent.
    fn confirm_request(liveness: &mut Liveness, id: RequestId, interval_count: u32) -> bool {
        liveness.record_request(id);
        for _ in 0..interval_count {
            liveness.record_frame();
            liveness.record_heartbeat(id - 1, id);
            liveness.record_interval();
        }
        let was_silent = liveness.count_silent_intervals() > 0;
        liveness.record_heartbeat(id, id);
        assert_eq!(liveness.count_silent_intervals(), 0);
        was_silent
    }

    #[test]
    fn a_long_frame_is_no_silence_while_it_arrives_at_the_minimum_rate() {
        for (bytes_per_interval, expects_silence) in [(4096, false), (2048, true)] {
            let mut liveness = Liveness::new();
            liveness.record_request(1);
            liveness.record_heartbeat(0, 1);
            let was_silent = (0..400).any(|_| {
                liveness.record_interval();
                liveness.record_bytes(bytes_per_interval);
                liveness.count_silent_intervals() > 0
            });
            assert_eq!((was_silent, liveness.is_receiving_long_frame()), (expects_silence, !expects_silence));
        }
    }

    #[test]
    fn the_allowance_for_a_confirmation_follows_the_round_trip_in_both_directions() {
        let mut liveness = Liveness::new();
        let cases = [(6, false), (1, false), (13, true), (13, false), (1, false), (6, true), (200, true), (45, true)];
        for (id, (interval_count, expects_silence)) in (1..).zip(cases) {
            assert_eq!(confirm_request(&mut liveness, id, interval_count), expects_silence, "request {id}");
        }
    }

    #[test]
    fn the_heartbeats_that_a_pause_of_the_relay_has_buffered_count_once() {
        let mut liveness = Liveness::new();
        liveness.record_request(1);
        (0..200).for_each(|_| liveness.record_heartbeat(0, 1));
        liveness.record_interval();
        assert_eq!(liveness.count_silent_intervals(), 0);
    }
}

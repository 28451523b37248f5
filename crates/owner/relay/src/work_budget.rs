//! Bounds the CPU time that one operator can cause with connections, and with frames that answer no request.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tpir_protocol::relay_link::LinkReply;

/// An operator may use one part in this many of one core. Its 64 links need about half of that, if it is honest.
const TIME_DIVISOR: u32 = 10;
/// An idle operator saves the budget of this period.
const MAX_SAVED_PERIOD: Duration = Duration::from_secs(2);

// Upper estimates of CPU time.
pub(crate) const CONNECTION_COST: Duration = Duration::from_millis(1);
const FRAME_COST: Duration = Duration::from_micros(2);
const BYTE_COST: Duration = Duration::from_nanos(4);
/// Of a frame with signatures, and of each of its bytes, since a root chain has two signatures in each document.
const SIGNED_FRAME_COST: Duration = Duration::from_micros(500);
const SIGNED_BYTE_COST: Duration = Duration::from_nanos(500);

/// A token bucket, which is stored as the time at which it is full again.
#[derive(Default)]
pub(crate) struct WorkBudget(Mutex<Option<Instant>>);

impl WorkBudget {
    /// Returns the time before which the caller must do no further work, if `cost` has exceeded the budget.
    pub fn charge_cost(&self, cost: Duration, now: Instant) -> Option<Instant> {
        let mut full_at = self.0.lock();
        let time = full_at.map_or(now, |time| time.max(now)) + cost * TIME_DIVISOR;
        *full_at = Some(time);
        (time > now + MAX_SAVED_PERIOD).then(|| time - MAX_SAVED_PERIOD)
    }
}

pub(crate) fn estimate_frame_cost(reply: &LinkReply, frame_bytes: usize) -> Duration {
    match reply {
        LinkReply::Root(_) => SIGNED_FRAME_COST + SIGNED_BYTE_COST * frame_bytes as u32,
        LinkReply::Key(_) => SIGNED_FRAME_COST + BYTE_COST * frame_bytes as u32,
        _ => FRAME_COST + BYTE_COST * frame_bytes as u32,
    }
}

#[cfg(test)]
mod tests {
    use tpir_protocol::lookup::MAX_ENDPOINT_COUNT;
    use tpir_protocol::relay_link::{HEARTBEAT_INTERVAL, ReplicaStatus};

    use super::*;

    #[test]
    fn an_honest_operator_with_the_most_links_is_never_paused() {
        let (budget, start) = (WorkBudget::default(), Instant::now());
        let heartbeat = LinkReply::Heartbeat { credit: 0, backlog_percent: 0, received_id: 0 };
        let cost = estimate_frame_cost(&heartbeat, 16)
            + estimate_frame_cost(&LinkReply::Status(ReplicaStatus::default()), 3000);
        for now in (0..4000).map(|index| start + HEARTBEAT_INTERVAL * index) {
            assert_eq!(budget.charge_cost(cost * MAX_ENDPOINT_COUNT as u32, now), None);
        }
    }

    #[test]
    fn a_flood_gets_the_saved_budget_and_a_tenth_of_the_time() {
        let (budget, start) = (WorkBudget::default(), Instant::now());
        let charge_millisecond = |now, _| budget.charge_cost(Duration::from_millis(1), now).unwrap_or(now);
        assert_eq!((0..1200).fold(start, charge_millisecond), start + Duration::from_secs(10));
    }
}

//! Times a client's relayed queries, which divides a cold lookup into the phases before, during and after them.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Clock;
use crate::history::Interval;

/// Clones share the interval.
#[derive(Clone)]
pub(super) struct QueryTimer {
    clock: Clock,
    interval: Arc<Mutex<Option<Interval>>>,
}

impl QueryTimer {
    pub fn new(clock: Clock) -> Self {
        Self { clock, interval: Arc::default() }
    }

    pub async fn time_query<T>(&self, reply: impl Future<Output = T>) -> T {
        let start_us = self.clock.get_time_us();
        self.interval.lock().get_or_insert(Interval { start_us, end_us: start_us });
        let reply = reply.await;
        self.interval.lock().iter_mut().for_each(|interval| interval.end_us = self.clock.get_time_us());
        reply
    }

    /// Returns the time from the first query's start to the latest reply.
    pub fn get_interval(&self) -> Option<Interval> {
        *self.interval.lock()
    }
}

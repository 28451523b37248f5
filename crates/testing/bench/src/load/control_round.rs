//! Concurrent requests of a control run. Late ones are repeated about when a client would, so a control can have stalls.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tpir_pir::MAX_FAULT_COUNT;

pub(super) const METADATA_LATENCY_FACTOR: u32 = 4;
const MIN_LATE_MARGIN: Duration = Duration::from_millis(10);
const MAX_RESEND_COUNT: usize = 2;

pub(super) struct ControlRound {
    started_at: Instant,
    /// In order of arrival.
    success_latencies: watch::Sender<Vec<Duration>>,
}

impl ControlRound {
    pub fn start() -> Self {
        Self { started_at: Instant::now(), success_latencies: watch::Sender::default() }
    }

    /// Returns the first reply to `send`, which is expected within `latency_factor` times the round's third latency.
    pub async fn send_request<T, E, F>(&self, latency_factor: u32, send: impl Fn() -> F) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
    {
        let mut replies = FuturesUnordered::new();
        let reply = loop {
            replies.push(send());
            let can_resend = replies.len() <= MAX_RESEND_COUNT;
            tokio::select! {
                biased;
                Some(reply) = replies.next() => break reply?,
                () = self.wait_until_late(Instant::now(), latency_factor), if can_resend => {}
            }
        };
        self.success_latencies.send_modify(|latencies| latencies.push(self.started_at.elapsed()));
        Ok(reply)
    }

    async fn wait_until_late(&self, sent_at: Instant, latency_factor: u32) {
        // `self` holds the sender, so the wait cannot fail.
        _ = self.success_latencies.subscribe().wait_for(|latencies| latencies.len() > MAX_FAULT_COUNT).await;
        let latency = self.success_latencies.borrow()[MAX_FAULT_COUNT] * latency_factor;
        sleep_until(sent_at + latency + MIN_LATE_MARGIN.max(latency / 5)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_stalled_request_is_repeated() {
        let round = ControlRound::start();
        let count_sends = async |first_latency_ms| {
            let send_count = Cell::new(0);
            let send = async || {
                let latency_ms = if send_count.replace(send_count.get() + 1) == 0 { first_latency_ms } else { 100 };
                tokio::time::sleep(Duration::from_millis(latency_ms)).await;
                Ok::<_, ()>(latency_ms)
            };
            (round.send_request(1, send).await.unwrap(), send_count.get())
        };
        let results = join_all([90, 100, 100, 110, 2000].map(count_sends)).await;
        assert_eq!(results, [(90, 1), (100, 1), (100, 1), (110, 1), (100, 2)]);
    }
}

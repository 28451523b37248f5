//! Which sources may send versions at the same time.
//!
//! Parallel downloads of one version share the mirror's link and all finish late, but a single one could be a liar's. So a
//! download waits for those before it, in turn, for as long as they progress and up to a limit.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

const SLOT_COUNT: usize = 3;
/// The limits of each slot are this many times those of the one before.
const LIMIT_FACTOR: u32 = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// More than the pings and head replies on the same connection.
const MIN_PROGRESS_BYTES: u64 = 4096;

pub(crate) struct DownloadSlots {
    slots: [Slot; SLOT_COUNT],
    limits: DownloadLimits,
}

/// When the download in the first slot is overdue, and no longer delays the next one.
#[derive(Clone, Copy)]
pub(crate) struct DownloadLimits {
    pub stall_timeout: Duration,
    pub max_duration: Duration,
}

/// Holds one of the slots, or none if all were overdue.
pub(crate) struct SlotGuard<'a>(Option<(&'a Slot, MutexGuard<'a, ()>)>);

#[derive(Default)]
struct Slot {
    /// First in, first out.
    lock: Mutex<()>,
    download: parking_lot::Mutex<Option<Progress>>,
}

#[derive(Clone, Copy)]
struct Progress {
    started_at: Instant,
    advanced_at: Instant,
}

impl DownloadSlots {
    pub fn new(limits: DownloadLimits) -> Self {
        Self { slots: Default::default(), limits }
    }

    /// Takes the first slot, or a later one once the downloads in all earlier ones have been overdue.
    pub async fn acquire_slot(&self) -> SlotGuard<'_> {
        let acquire = async |slot_index: usize| {
            for earlier_index in 0..slot_index {
                self.wait_until_overdue(earlier_index).await;
            }
            let Some(slot) = self.slots.get(slot_index) else { return SlotGuard(None) };
            SlotGuard(Some((slot, slot.lock.lock().await)))
        };
        FuturesUnordered::from_iter((0..=SLOT_COUNT).map(acquire)).next().await.expect("there is a slot")
    }

    /// Completes when no download is running that is not overdue.
    pub async fn wait_until_idle(&self) {
        while (0..SLOT_COUNT).any(|slot_index| self.is_overdue(slot_index) == Some(false)) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn wait_until_overdue(&self, slot_index: usize) {
        while self.is_overdue(slot_index) != Some(true) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns `None` if the slot has no download.
    fn is_overdue(&self, slot_index: usize) -> Option<bool> {
        let Progress { started_at, advanced_at } = (*self.slots[slot_index].download.lock())?;
        let DownloadLimits { stall_timeout, max_duration } = self.limits;
        let factor = LIMIT_FACTOR.pow(slot_index as u32);
        Some(advanced_at.elapsed() > factor * stall_timeout || started_at.elapsed() > factor * max_duration)
    }
}

impl SlotGuard<'_> {
    /// Runs `download`, whose progress is the growth of `count_received_bytes`.
    pub async fn run_download<T>(
        &self,
        download: impl Future<Output = T>,
        count_received_bytes: impl Fn() -> u64,
    ) -> T {
        let Some((slot, _)) = &self.0 else { return download.await };
        let record_progress = async {
            let (started_at, mut byte_count) = (Instant::now(), count_received_bytes());
            loop {
                *slot.download.lock() = Some(Progress { started_at, advanced_at: Instant::now() });
                while count_received_bytes() < byte_count + MIN_PROGRESS_BYTES {
                    sleep(CHECK_INTERVAL).await;
                }
                byte_count = count_received_bytes();
            }
        };
        let result = tokio::select! {
            result = download => result,
            never = record_progress => never,
        };
        *slot.download.lock() = None;
        result
    }
}

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        if let Some((slot, _)) = &self.0 {
            *slot.download.lock() = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Returns when each download starts, in tenths of a second. Each takes `seconds` at its rate in `byte_rates`.
    async fn list_start_times<const N: usize>(byte_rates: [u64; N], seconds: u64) -> Vec<u128> {
        let limits = DownloadLimits { stall_timeout: Duration::from_millis(300), max_duration: Duration::from_secs(4) };
        let (slots, started_at) = (DownloadSlots::new(limits), Instant::now());
        let download = async |byte_rate: u64| {
            let guard = slots.acquire_slot().await;
            let start_time = started_at.elapsed().as_millis() / 100;
            let count_received_bytes = || byte_rate * started_at.elapsed().as_millis() as u64 / 1000;
            guard.run_download(sleep(Duration::from_secs(seconds)), count_received_bytes).await;
            start_time
        };
        join_all(byte_rates.map(download)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_waits_for_earlier_ones_only_while_they_progress_and_up_to_a_limit() {
        assert_eq!(list_start_times([1_000_000; 3], 3).await, [0, 30, 60]);
        assert_eq!(list_start_times([1_000_000; 3], 100).await, [0, 40, 201]);
        assert_eq!(list_start_times([0, 0, 1_000_000], 100).await, [0, 3, 16]);
    }
}

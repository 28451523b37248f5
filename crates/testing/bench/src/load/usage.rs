//! Samples the generator's CPU time and traffic.

use std::sync::atomic::{AtomicU64, Ordering};

use rustix::time::{ClockId, clock_gettime};
use tokio_util::sync::CancellationToken;

use super::clients::Connector;
use crate::history::Usage;

const SAMPLE_PERIOD_US: u64 = 100_000;
/// In the first line of `/proc/stat`.
const STOLEN_TICKS_FIELD_INDEX: usize = 8;

/// Samples until `finished` is cancelled. The last sample starts before `end_us` and extends until then, so it
/// includes the replies to the last lookups.
pub(super) async fn sample_usage(connector: &Connector, end_us: u64, finished: &CancellationToken) -> Vec<Usage> {
    let Connector { clock, warm_traffic, cold_traffic, resource_monitor, .. } = connector;
    let take_count = |counter: &AtomicU64| counter.swap(0, Ordering::Relaxed);
    finished.run_until_cancelled(clock.sleep_until(0)).await;
    let (mut samples, mut previous_cpu_us, mut previous_stolen_us) =
        (Vec::new(), get_process_cpu_us(), read_stolen_cpu_us());
    loop {
        let start_us = samples.len() as u64 * SAMPLE_PERIOD_US;
        if start_us + SAMPLE_PERIOD_US < end_us {
            finished.run_until_cancelled(clock.sleep_until(start_us + SAMPLE_PERIOD_US)).await;
        } else {
            finished.cancelled().await;
        }
        let (total_cpu_us, total_stolen_us) = (get_process_cpu_us(), read_stolen_cpu_us());
        samples.push(Usage {
            start_us,
            cpu_us: total_cpu_us - std::mem::replace(&mut previous_cpu_us, total_cpu_us),
            stolen_cpu_us: total_stolen_us.saturating_sub(std::mem::replace(&mut previous_stolen_us, total_stolen_us)),
            warm_bytes_up: take_count(&warm_traffic.sent),
            warm_bytes_down: take_count(&warm_traffic.received),
            cold_bytes_up: take_count(&cold_traffic.sent),
            cold_bytes_down: take_count(&cold_traffic.received),
            direct_query_count: take_count(&resource_monitor.direct_query_count),
        });
        if finished.is_cancelled() {
            return samples;
        }
    }
}

fn get_process_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// Returns 0 where the operating system does not report stolen time.
fn read_stolen_cpu_us() -> u64 {
    let statistics = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let tick_count = statistics.split_whitespace().nth(STOLEN_TICKS_FIELD_INDEX).and_then(|field| field.parse().ok());
    tick_count.unwrap_or(0u64) * 1_000_000 / rustix::param::clock_ticks_per_second()
}

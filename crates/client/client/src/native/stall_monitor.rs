//! How long the device suspends this process, as under a CPU quota.
//!
//! Only suspensions of the thread that serves connections count. Any operator can measure those with pings, so a
//! deadline that follows them reveals nothing more.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// A timer that is later than this has waited for more than another thread's time slice.
const MIN_STALL_DURATION: Duration = Duration::from_millis(20);
const MAX_STALL_AGE: Duration = Duration::from_secs(2);

/// Clones share the samples.
#[derive(Clone, Default)]
pub(super) struct StallMonitor(Arc<Mutex<MonitorState>>);

#[derive(Default)]
struct MonitorState {
    sampling: Weak<()>,
    /// The end and the duration of each recent stall.
    stalls: Vec<(Instant, Duration)>,
}

impl StallMonitor {
    /// Samples for as long as any caller keeps the returned value.
    pub(super) fn start_sampling(&self) -> Arc<()> {
        let mut state = self.0.lock();
        state.sampling.upgrade().unwrap_or_else(|| {
            let sampling = Arc::new(());
            state.sampling = Arc::downgrade(&sampling);
            tokio::spawn(self.clone().record_stalls(state.sampling.clone(), Instant::now()));
            sampling
        })
    }

    /// Returns the second longest of the recent stalls, or zero. A single stall predicts no other.
    pub(super) fn estimate_stall_duration(&self) -> Duration {
        let state = self.0.lock();
        let recent_stalls = state.stalls.iter().filter(|(ended_at, _)| ended_at.elapsed() < MAX_STALL_AGE);
        let mut durations = Vec::from_iter(recent_stalls.map(|&(_, duration)| duration));
        durations.sort_unstable();
        durations.into_iter().nth_back(1).unwrap_or_default()
    }

    async fn record_stalls(self, sampling: Weak<()>, mut sampled_at: Instant) {
        while sampling.strong_count() > 0 {
            sleep(SAMPLE_INTERVAL).await;
            let now = Instant::now();
            let duration = (now - std::mem::replace(&mut sampled_at, now)).saturating_sub(SAMPLE_INTERVAL);
            // The runtime may have been idle since the last operation ended.
            if duration >= MIN_STALL_DURATION && sampling.strong_count() > 0 {
                let stalls = &mut self.0.lock().stalls;
                stalls.retain(|&(ended_at, _)| now - ended_at < MAX_STALL_AGE);
                stalls.push((now, duration));
            }
        }
    }
}

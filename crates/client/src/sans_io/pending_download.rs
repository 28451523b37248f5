//! The outstanding metadata download of a session, and when to hedge it.

use std::time::Duration;

use tpir_pir::OperatorId;

use super::statuses::Statuses;

/// Hedge delays, in head latencies. The first covers a whole directory in TCP slow start. The second applies to
/// a source that has not answered its head request either.
const LIVE_SOURCE_HEDGE_FACTOR: u32 = 6;
const SILENT_SOURCE_HEDGE_FACTOR: u32 = 2;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(30);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// A source that is sending may be a liar that never finishes, or honest on a slow link. It gets at most this fraction
/// of the lookup's timeout, so two liars leave half of it.
const SENDING_SOURCE_TIMEOUT_DIVISOR: u32 = 4;

/// The latest metadata request of a session for one matrix, while it is outstanding.
#[derive(Clone, Copy)]
pub(super) struct PendingDownload {
    pub(super) round_id: u64,
    pub(super) source: OperatorId,
    pub(super) sent_at: Duration,
    pub(super) hedge_count: u32,
}

impl PendingDownload {
    pub(super) fn compute_hedge_delay(&self, statuses: &Statuses, lookup_timeout: Duration, now: Duration) -> Duration {
        let Some(head_latency) = statuses.estimate_head_latency() else { return MAX_HEDGE_DELAY };
        let is_sending = statuses.is_transferring(self.source, now);
        let max_delay = if is_sending {
            MAX_HEDGE_DELAY.max(lookup_timeout / SENDING_SOURCE_TIMEOUT_DIVISOR)
        } else {
            MAX_HEDGE_DELAY
        };
        let is_live = is_sending || statuses.get_range(self.source, now).is_some();
        let factor = if is_live { LIVE_SOURCE_HEDGE_FACTOR } else { SILENT_SOURCE_HEDGE_FACTOR };
        // Concurrent downloads share the link, so each hedge waits longer.
        let download_count = self.hedge_count.saturating_add(1);
        (head_latency * factor).max(MIN_HEDGE_DELAY).saturating_mul(download_count).min(max_delay)
    }
}

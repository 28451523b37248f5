//! What a session must have downloaded before it can seal a query: a view, its root document, the metadata and the keys.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_protocol::relay::View;
use tpir_table::{Hash, MatrixId};

use super::exchange::RelayExchange;
use super::offer::Offer;
use super::offers::SnapshotError;
use super::relays::{Download, FailureCause};
use crate::sans_io::LookupOptions;
use crate::sans_io::deferred::run_deferred_code;
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::session::{Session, SessionState};
use crate::sans_io::statuses::{MAX_SEARCH_STATUS_AGE, MAX_STATUS_AGE};

/// Why the current view leads to no attempt.
pub(super) enum Obstacle {
    Downloads(Vec<Download>),
    UnusableView(FailureCause),
    Invalid,
    PinExpired,
}

impl Obstacle {
    fn from_parts(hashes: impl IntoIterator<Item = Hash>) -> Self {
        Self::Downloads(hashes.into_iter().map(Download::Part).collect())
    }
}

/// Returns the earliest arrival time of a view that a lookup in `matrix` may use at `now`.
pub(super) fn compute_min_view_time(matrix: MatrixId, is_prepared: bool, now: Duration) -> Duration {
    now.saturating_sub(if matrix == MatrixId::Index || is_prepared { MAX_SEARCH_STATUS_AGE } else { MAX_STATUS_AGE })
}

impl Session {
    /// Like [`Self::prepare`], through a relay. Run the exchanges and call this again, since a view names further
    /// downloads: at most [`Self::MAX_RELAYED_PREPARATION_ROUND_COUNT`] times, or until it returns none.
    ///
    /// Returns `None` if the next lookup would be direct, and [`Self::prepare`] therefore applies.
    pub fn prepare_relayed(&self, matrices: &[MatrixId], seed: [u8; 32], now: Duration) -> Option<Vec<RelayExchange>> {
        let mut state = self.lock();
        let relays = state.relays.as_mut().filter(|relays| !relays.has_outage(now))?;
        let relay_index = relays.choose_relay(&|_| true, &mut StdRng::from_seed(seed), now)?;
        let (mut exchanges, is_paused) = (Vec::new(), now < relays.relays[relay_index].blocked_until);
        for &matrix in matrices.iter().filter(|_| !is_paused) {
            // The next lookup deals with any other obstacle.
            let Err(Obstacle::Downloads(downloads)) = state.load_first_offer(relay_index, matrix, now) else {
                continue;
            };
            let (relays, timeout) = (state.get_relays(), LookupOptions::default().timeout);
            for download in downloads {
                if relays.relays[relay_index].find_download(download).is_none() {
                    let exchange = RelayExchange::for_download(self, relays, relay_index, download, timeout, now);
                    exchanges.push(exchange.into_preparatory());
                }
            }
        }
        Some(exchanges)
    }

    /// One round each for a view, a root document and the parts, and one for a relay that fails.
    pub const MAX_RELAYED_PREPARATION_ROUND_COUNT: u32 = 4;
}

impl SessionState {
    /// Returns the relay's view if it has arrived at or after `min_time`, and its root document has been processed.
    pub(super) fn load_view(
        &mut self,
        relay_index: usize,
        matrix: MatrixId,
        min_time: Duration,
    ) -> Result<Arc<View>, Obstacle> {
        let lacks_metadata = self.matrices[matrix].cache.get_latest().is_none();
        let relays = self.get_relays();
        let prefers_complete_view = lacks_metadata && !relays.has_http_cache;
        let relay = &mut relays.relays[relay_index];
        let Some(received) = relay.view.as_ref().filter(|received| received.received_at >= min_time) else {
            let is_complete = relay.needs_complete_view || prefers_complete_view && relay.view.is_none();
            return Err(Obstacle::Downloads(vec![Download::View(is_complete.then_some(matrix))]));
        };
        let view = received.view.clone();
        self.follow_root(relay_index, &view).map(|()| view)
    }

    /// Returns the metadata of `offer` and the key list of `view`, which download together.
    pub(super) fn load_offer(
        &mut self,
        view: &View,
        offer: &Offer,
        matrix: MatrixId,
    ) -> Result<(Snapshot, Bytes), Obstacle> {
        let keys_part = self.get_relays().find_part(&view.keys_part);
        match (self.assemble_snapshot(offer, matrix), keys_part) {
            (Ok(snapshot), Some(keys_part)) => Ok((snapshot, keys_part)),
            (Err(SnapshotError::Invalid), _) => Err(Obstacle::Invalid),
            (Ok(_), None) => Err(Obstacle::from_parts([view.keys_part])),
            (Err(SnapshotError::MissingParts(hashes)), keys_part) => {
                Err(Obstacle::from_parts(hashes.into_iter().chain(keys_part.is_none().then_some(view.keys_part))))
            }
        }
    }

    /// Returns the offer that a first attempt would take, with the results of [`Self::load_offer`].
    pub(super) fn load_first_offer(
        &mut self,
        relay_index: usize,
        matrix: MatrixId,
        now: Duration,
    ) -> Result<(Offer, Snapshot, Bytes), Obstacle> {
        let view = self.load_view(relay_index, matrix, compute_min_view_time(matrix, false, now))?;
        let offer = self.iterate_offers(&view, 0).next().ok_or(Obstacle::UnusableView(FailureCause::NoQuorum))?;
        self.load_offer(&view, &offer, matrix).map(|(snapshot, keys_part)| (offer, snapshot, keys_part))
    }

    /// Processes the root document of `view`, which is the relay's current one, if it can tell the session anything.
    fn follow_root(&mut self, relay_index: usize, view: &View) -> Result<(), Obstacle> {
        let needs_root_part = self.needs_root_part(view);
        let relays = self.get_relays();
        if !needs_root_part
            || relays.relays[relay_index].view.as_ref().is_none_or(|received| received.is_root_processed)
        {
            return Ok(());
        }
        let hashes = [view.root_part, view.keys_part];
        let [Some(root_part), Some(keys_part)] = hashes.map(|hash| relays.find_part(&hash)) else {
            return Err(Obstacle::from_parts(hashes.into_iter().filter(|hash| relays.find_part(hash).is_none())));
        };
        relays.relays[relay_index].view.iter_mut().for_each(|received| received.is_root_processed = true);
        // If the part is unusable, so are the announcements that name its document.
        _ = run_deferred_code(|| self.process_root_part(view, &root_part, &keys_part));
        Ok(())
    }
}

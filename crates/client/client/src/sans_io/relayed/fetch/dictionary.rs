//! Only decoding needs the records' dictionary, so a query's upload overlaps its download.

use std::time::Duration;

use bytes::Bytes;
use tpir_protocol::relay::View;
use tpir_table::MatrixId;

use super::{Interruption, RelayedFetch};
use crate::sans_io::lookup::RowRequirements;
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::relayed::attempt::RelayedAttempt;
use crate::sans_io::relayed::downloads::Obstacle;
use crate::sans_io::relayed::offer::Offer;
use crate::sans_io::relayed::offers::SnapshotError;
use crate::sans_io::relayed::relays::{Download, FailureCause};
use crate::sans_io::session::SessionState;

impl SessionState {
    /// Replaces [`Self::load_offer`] if its `obstacle` is only the dictionary, and that is being downloaded.
    pub(super) fn load_offer_without_dictionary(
        &mut self,
        relay_index: usize,
        view: &View,
        offer: &Offer,
        matrix: MatrixId,
        obstacle: &Obstacle,
    ) -> Option<(Snapshot, Bytes)> {
        let is_only_obstacle = matches!(obstacle, Obstacle::Downloads(downloads) if downloads.len() == 1);
        self.find_dictionary_download(relay_index, offer)
            .filter(|_| is_only_obstacle && matrix == MatrixId::Records)?;
        let keys_part = self.get_relays().find_part(&view.keys_part)?;
        Some((self.assemble_directory(offer, matrix)?, keys_part))
    }

    fn find_dictionary_download(&mut self, relay_index: usize, offer: &Offer) -> Option<Download> {
        let (parts, _) = offer.view.resolve_metadata(offer.candidate_index, MatrixId::Records)?;
        let download = Download::Part(parts.dictionary?);
        self.get_relays().relays[relay_index].find_download(download).map(|_| download)
    }
}

impl RelayedFetch {
    /// Puts `attempt` back unless the download has failed. The next attempt then starts with all of its metadata.
    pub(super) fn await_dictionary(
        &mut self,
        mut attempt: RelayedAttempt,
        requirements: &RowRequirements,
        now: Duration,
    ) -> Result<(), Interruption> {
        let (session, plan) = (self.session.clone(), &mut attempt.plan);
        let (mut state, offer) = (session.lock(), plan.incomplete_offer.clone().expect("the caller has checked it"));
        if plan.trust_revision != state.trust_revision {
            return Ok(());
        }
        let result = match state.assemble_snapshot(&offer, MatrixId::Records) {
            Ok(snapshot) => {
                (plan.snapshot, plan.incomplete_offer) = (snapshot, None);
                self.progress.downloads.clear();
                Ok(())
            }
            Err(SnapshotError::Invalid) => return Err(Interruption::RelayFailed(FailureCause::Invalid)),
            Err(SnapshotError::MissingParts(_)) => {
                let Some(download) = state.find_dictionary_download(plan.relay_index, &offer) else { return Ok(()) };
                match self.await_downloads(state.get_relays(), plan.relay_index, &[download], requirements, now) {
                    wait @ Interruption::WaitUntil(_) => Err(wait),
                    failure => return Err(failure),
                }
            }
        };
        self.attempt = Some(attempt);
        result
    }
}

//! The verified versions of a view, and the assembly of their metadata from parts.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use tpir_protocol::decode;
use tpir_protocol::lookup::{DirectoryContent, MetadataUpdate};
use tpir_protocol::relay::{MetadataParts, View};
use tpir_table::{Hash, MatrixId, MatrixMetadata, PackedDirectory};

use super::offer::Offer;
use super::relays::Relays;
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::session::SessionState;
use crate::sans_io::sorting::sort_short_slice;

const RECENT_OFFER_CAPACITY: usize = 64;

pub(super) enum SnapshotError {
    MissingParts(Vec<Hash>),
    /// The parts do not match the manifest.
    Invalid,
}

impl Relays {
    pub(super) fn remember_offer(&mut self, offer: &Offer) {
        self.recent_offers.retain(|recent| recent.manifest.hash() != offer.manifest.hash());
        self.recent_offers.truncate(RECENT_OFFER_CAPACITY - 1);
        self.recent_offers.push_front(offer.clone());
    }

    /// Returns the default for a part that is absent from the manifest.
    fn decode_part<T: DeserializeOwned + Default>(&mut self, hash: Option<Hash>) -> Option<T> {
        hash.map_or_else(|| Some(T::default()), |hash| decode(&self.find_part(&hash)?).ok())
    }
}

impl SessionState {
    /// Iterates over the candidates of `view` at or above `min_version` that verify, in the relay's order.
    pub(super) fn iterate_offers(&mut self, view: &Arc<View>, min_version: u64) -> impl Iterator<Item = Offer> {
        let candidates = view.candidates.iter().enumerate();
        candidates.filter(move |(_, candidate)| candidate.manifest.get_claimed_version() >= min_version).filter_map(
            |(candidate_index, candidate)| {
                Some(Offer {
                    manifest: self.verifier.verify(&candidate.manifest)?,
                    view: view.clone(),
                    candidate_index,
                })
            },
        )
    }

    pub(super) fn list_offers_oldest_first(&mut self, view: &Arc<View>, min_version: u64) -> Vec<Offer> {
        let mut offers = Vec::from_iter(self.iterate_offers(view, min_version));
        sort_short_slice(&mut offers, |left, right| left.manifest.version < right.manifest.version);
        offers
    }

    /// Returns the verified metadata of `offer`, from the session's cache or from the parts that it has downloaded.
    pub(super) fn assemble_snapshot(&mut self, offer: &Offer, matrix: MatrixId) -> Result<Snapshot, SnapshotError> {
        let cache = &self.matrices[matrix].cache;
        if let Some(snapshot) = cache.find_snapshot(&offer.manifest) {
            return Ok(snapshot);
        }
        let (mut parts, diffs) =
            offer.view.resolve_metadata(offer.candidate_index, matrix).ok_or(SnapshotError::Invalid)?;
        // The cached dictionary has its decoder prepared.
        let (target, latest) = (&offer.manifest.matrices[matrix], cache.get_latest().cloned());
        let dictionary = (latest
            .filter(|latest| latest.manifest.matrices[matrix].dictionary_hash == target.dictionary_hash))
        .map(|latest| latest.metadata.dictionary.clone());
        parts.dictionary.take_if(|_| dictionary.is_some());
        let relays = self.get_relays();
        let missing_parts = Vec::from_iter(parts.iterate_hashes().filter(|hash| relays.find_part(hash).is_none()));
        if !missing_parts.is_empty() {
            return Err(SnapshotError::MissingParts(missing_parts));
        }
        let base = decode_metadata(relays, parts).ok_or(SnapshotError::Invalid)?;
        let (manifest, directory) = (offer.manifest.signed().clone(), DirectoryContent::Diffs(diffs));
        let update = MetadataUpdate { manifest, directory, dictionary, public_page: None };
        let snapshot =
            Snapshot::verify(offer.manifest.clone(), matrix, update, Some(&base)).ok_or(SnapshotError::Invalid)?;
        self.matrices[matrix].cache.insert(snapshot.clone());
        Ok(snapshot)
    }
}

impl SessionState {
    /// Returns metadata of `offer` that has only its verified directory. It can locate a row, and must decode none.
    pub(super) fn assemble_directory(&mut self, offer: &Offer, matrix: MatrixId) -> Option<Snapshot> {
        let (parts, diffs) = offer.view.resolve_metadata(offer.candidate_index, matrix)?;
        let mut metadata =
            decode_metadata(self.get_relays(), MetadataParts { dictionary: None, public_page: None, ..parts })?;
        diffs.iter().try_for_each(|diff| metadata.directory.apply(diff)).ok()?;
        offer.manifest.matrices[matrix].verify_directory(&metadata.directory).ok()?;
        Some(Snapshot { manifest: offer.manifest.clone(), matrix, metadata: metadata.into() })
    }
}

fn decode_metadata(relays: &mut Relays, parts: MetadataParts) -> Option<MatrixMetadata> {
    Some(MatrixMetadata {
        directory: decode::<PackedDirectory>(&relays.find_part(&parts.checkpoint)?).ok()?.unpack().ok()?,
        dictionary: relays.decode_part(parts.dictionary)?,
        public_page: relays.decode_part(parts.public_page)?,
    })
}

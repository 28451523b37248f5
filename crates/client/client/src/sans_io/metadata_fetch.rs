//! Metadata downloads. They come from one operator, since they are large and the manifest authenticates them.
//! A session runs one download at a time for each matrix, and adds another source when that one is late.

use std::cmp::Reverse;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, OperatorSet};
use tpir_protocol::encode;
use tpir_protocol::lookup::MetadataRequest;
use tpir_table::{MatrixId, VerifiedManifest};

use super::request::{Request, RequestKind};
use super::round::{Purpose, Round};
use super::session::SessionState;

/// A whole directory takes up to this many head latencies in TCP slow start.
const DOWNLOAD_LATENCY_FACTOR: u32 = 4;
/// The slowest of five honest operators often needs up to this many head latencies for its first reply.
const SILENT_LATENCY_FACTOR: u32 = 2;
/// A source that is sending may be a liar that never finishes, or honest on a slow link. It gets at most this fraction
/// of the lookup's timeout, so two liars leave half of it.
const SOURCE_TIMEOUT_DIVISOR: u32 = 4;

impl SessionState {
    /// Requests the metadata of `matrix` at `target`, or the source's newest, and adds the request to a lookup's `round`.
    /// Returns `None` until the session's download is late, while three sources are sending, and once no source
    /// is left. After every operator, the sources are the other endpoints of silent ones.
    pub(super) fn create_metadata_request(
        &mut self,
        round: &mut Option<Round>,
        matrix: MatrixId,
        target: Option<&VerifiedManifest>,
        lookup_timeout: Duration,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<Request> {
        let download = self.matrices[matrix].download.as_ref();
        if download.is_some_and(|download| now < self.compute_hedge_time(download, lookup_timeout, now)) {
            return None;
        }
        let (asked, pending) =
            round.as_ref().map(|round| (round.list_members(), round.list_pending())).unwrap_or_default();
        // One of three sources is honest, and another download would only take bandwidth from it.
        let sending = pending.filter(|source| self.operators.is_transferring(source, now));
        if sending.len() > MAX_FAULT_COUNT {
            return None;
        }
        let sources = match round {
            Some(round) if asked == OperatorSet::ALL && !round.has_overload(&self.operators, now) => {
                (pending - sending).filter(|source| round.has_other_endpoint(source, &self.operators, now))
            }
            _ => OperatorSet::ALL - asked,
        };
        let late_sources = download.map(Round::list_pending).unwrap_or_default();
        let base = self.matrices[matrix].cache.get_latest().cloned();
        let is_served_by = |operator, manifest: Option<&VerifiedManifest>| {
            manifest.is_some_and(|manifest| self.statuses.is_served_by(operator, manifest.version, now))
        };
        // An operator that also serves the base's version can send diffs.
        let base_manifest = base.as_ref().map(|base| &base.manifest);
        let (usable, contacted) = (self.operators.list_usable(now), self.operators.list_contacted());
        let source = sources.iter().max_by_key(|&operator| {
            (
                (usable - late_sources).contains(operator),
                is_served_by(operator, target),
                self.statuses.get_range(operator, now).is_some(),
                Reverse(self.operators.get_avoidance_duration(operator)),
                contacted.contains(operator),
                is_served_by(operator, base_manifest),
                rng.random::<u32>(),
            )
        })?;
        late_sources.iter().for_each(|source| self.operators.record_fault(source, now, now));

        let manifest_hash = target.map(VerifiedManifest::hash);
        let base_hashes = base_manifest.map(|manifest| &manifest.matrices[matrix]);
        let body = encode(&MetadataRequest::new(matrix, manifest_hash, base_hashes));
        let kind = RequestKind::Metadata { matrix, manifest_hash, base: base.map(|base| base.metadata) };
        let round = round.get_or_insert_with(|| Round::new(self.allocate_round_id(), Purpose::Metadata, now));
        let avoided_endpoints = round.list_avoided_endpoints(source, false);
        let request =
            Request::new(self.create_context(source, avoided_endpoints, round.id(), kind, rng, now), body.into());
        round.add_request(&request);
        self.matrices[matrix].download.insert(Round::new(round.id(), Purpose::Metadata, now)).add_request(&request);
        Some(request)
    }

    fn compute_hedge_time(&self, download: &Round, lookup_timeout: Duration, now: Duration) -> Duration {
        let max_time = download.started_at() + lookup_timeout / SOURCE_TIMEOUT_DIVISOR;
        let Some(head_latency) = self.operators.estimate_head_latency() else { return max_time };
        // A source that has not answered its head request either is probably down, but a second download is costly.
        let is_live = |source| {
            // The head may have come from another endpoint of the same operator.
            let pool = self.operators.get_endpoint_pool(source);
            let is_silent =
                download.get_member(source).is_some_and(|member| pool.awaits_first_reply(member.get_endpoint()));
            self.operators.is_transferring(source, now) || self.statuses.get_range(source, now).is_some() && !is_silent
        };
        let factor =
            if download.list_members().iter().all(is_live) { DOWNLOAD_LATENCY_FACTOR } else { SILENT_LATENCY_FACTOR };
        download.compute_late_time(&self.operators, head_latency * factor, now).min(max_time)
    }
}

//! Metadata downloads. They come from one operator, since they are large and the manifest authenticates them.
//! A session runs one download at a time for each matrix, and hedges to another operator when the source is slow.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, OperatorId};
use tpir_protocol::encode;
use tpir_protocol::lookup::MetadataRequest;
use tpir_table::{MatrixId, VerifiedManifest};

use super::pending_download::PendingDownload;
use super::request::{Event, Reply, Request, RequestKind};
use super::session::SessionState;

/// The metadata requests of one lookup for one version.
#[derive(Default)]
pub(super) struct MetadataFetch {
    requests: Vec<(u64, OperatorId)>,
    failure_count: usize,
    pub(super) has_version_refusal: bool,
}

impl MetadataFetch {
    /// Requests the metadata of `matrix` at `target`, or the source's newest. Returns `None` while the session's download is
    /// within its hedge delay, while three sources are sending, and after every operator has been asked.
    pub(super) fn create_request(
        &mut self,
        session: &mut SessionState,
        matrix: MatrixId,
        target: Option<&VerifiedManifest>,
        lookup_timeout: Duration,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<Request> {
        let pending = session.matrices[matrix].pending_download;
        if pending.is_some_and(|pending| {
            now < pending.sent_at + pending.compute_hedge_delay(&session.statuses, lookup_timeout, now)
        }) {
            return None;
        }
        // One of three sources is honest, and another download would only take bandwidth from it.
        let sending_sources =
            self.requests.iter().filter(|&&(_, source)| session.statuses.is_transferring(source, now));
        if sending_sources.count() > MAX_FAULT_COUNT + self.failure_count {
            return None;
        }
        let base = session.matrices[matrix].cache.get_latest().cloned();
        let is_served_by = |operator, manifest: Option<&VerifiedManifest>| {
            manifest.is_some_and(|manifest| session.statuses.is_served_by(operator, manifest.version, now))
        };
        // An operator that also serves the base's version can send diffs.
        let base_manifest = base.as_ref().map(|base| &base.manifest);
        let source = OperatorId::all()
            .filter(|&operator| self.requests.iter().all(|&(_, source)| source != operator))
            .max_by_key(|&operator| {
                let is_idle = pending.is_none_or(|pending| pending.source != operator);
                let is_timely = !session.slow_sources.contains(&Some(operator));
                (
                    !session.operators.excluded.contains(operator),
                    is_idle,
                    is_served_by(operator, target),
                    is_timely,
                    session.operators.contacted.contains(operator),
                    is_served_by(operator, base_manifest),
                    rng.random::<u32>(),
                )
            })?;

        if let Some(pending) = pending.filter(|pending| !session.slow_sources.contains(&Some(pending.source))) {
            session.slow_sources.rotate_right(1);
            session.slow_sources[0] = Some(pending.source);
        }
        let round_id = session.allocate_round_id();
        let hedge_count = pending.map_or(0, |pending| pending.hedge_count.saturating_add(1));
        session.matrices[matrix].pending_download =
            Some(PendingDownload { round_id, source, sent_at: now, hedge_count });
        self.requests.push((round_id, source));
        let manifest_hash = target.map(VerifiedManifest::hash);
        let base_hashes = base_manifest.map(|manifest| &manifest.matrices[matrix]);
        let body = encode(&MetadataRequest {
            matrix,
            manifest_hash,
            directory_hash: base_hashes.map(|base| base.directory_hash),
            dictionary_hash: base_hashes.and_then(|base| base.dictionary_hash),
            public_page_hash: base_hashes.and_then(|base| base.public_page_hash),
        });
        let kind = RequestKind::Metadata { matrix, manifest_hash, base: base.map(|base| base.metadata) };
        Some(Request::new(session.create_context(source, None, round_id, kind, rng, now), body.into()))
    }

    pub(super) fn handle_event(&mut self, event: &Event) {
        if self.requests.contains(&(event.round_id, event.operator)) {
            self.has_version_refusal |= matches!(event.reply, Reply::VersionRefused);
            match event.reply {
                Reply::Success(_) => *self = Self::default(),
                _ => self.failure_count += 1,
            }
        }
    }

    /// Returns whether so many operators failed that five cannot be serving the version.
    pub(super) fn has_failed(&self) -> bool {
        self.failure_count > MAX_FAULT_COUNT
    }
}

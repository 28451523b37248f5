//! What a session learns from each reply.

use std::time::Duration;

use bytes::Bytes;
use tpir_protocol::advice::Advice;
use tpir_protocol::decode;
use tpir_protocol::lookup::{HeadReply, MetadataReply, QueryOutcome, QueryReply, ServerStatus};
use tpir_protocol::root::RootReply;

use super::endpoints::Health;
use super::request::{Event, Reply, RequestContext, RequestKind};
use super::round::Round;
use super::session::{Session, SessionState};
use super::statuses::ClaimedRange;

impl Session {
    /// Processes the result of a request. `body` is `None` after a timeout, a transport error, an oversized reply
    /// or a status other than 200. The event may be dropped if the lookup has ended.
    pub fn handle_reply(&self, context: RequestContext, body: Option<Bytes>, now: Duration) -> Event {
        let mut state = self.lock();
        let is_rate_limited = body.is_none() && state.operators.is_rate_limited(context.operator, now);
        state.operators.record_connection(context.operator, body.is_some() || is_rate_limited);
        if !context.upload.is_empty() {
            if body.is_some() {
                state.uplink.record_reply(context.upload.end - context.upload.start, context.sent_at, now);
            }
            state.uplink.record_end(context.upload.end, now);
        }
        let parsed = body.and_then(|body| state.process_body(&context, &body));
        let (reply, status) = parsed.unwrap_or((Reply::Failed, None));
        let health = match (&reply, &status) {
            // A proxy may not forward these routes, which says nothing about lookups.
            _ if matches!(context.kind, RequestKind::Root | RequestKind::Report) => None,
            _ if is_rate_limited => None,
            (Reply::Failed, _) => Some(Health::Failed),
            (_, Some(status)) if status.is_draining => Some(Health::Draining),
            (_, Some(status)) if state.is_left_behind(status, &context.kind, now) => Some(Health::Lagging),
            (_, Some(_)) => Some(Health::Serving),
            (_, None) => None,
        };
        state.operators.record_reply(&context, &reply, health, now);
        let reports_fallbacks = status.as_ref().is_some_and(|status| status.reports_fallbacks);
        // No share is sent until five operators whose chains agree with the session's serve a version.
        let status = status.filter(|_| !state.operator_chains.conflicting.contains(context.operator));
        if let Some(range) = status.and_then(|status| resolve_range(status, &context.kind)) {
            state.statuses.record_status(context.operator, range, reports_fallbacks, context.sent_at, now);
        }
        if let RequestKind::Metadata { matrix, .. } = context.kind {
            let is_success = matches!(reply, Reply::Success(_));
            let is_source = |download: &Round| {
                download.id() == context.round_id && download.list_members().contains(context.operator)
            };
            state.matrices[matrix].download.take_if(|download| is_success || is_source(download));
        }
        Event {
            operator: context.operator,
            round_id: context.round_id,
            sent_at: context.sent_at,
            received_at: now,
            reply,
        }
    }

    /// Records the [`tpir_protocol::advice::ADVICE_HEADER`] of a reply. Call it before [`Self::handle_reply`].
    pub fn handle_advice(&self, context: &RequestContext, header: &str, now: Duration) {
        self.lock().operators.record_advice(context, Advice::parse_header(header), now);
    }

    /// Records that the server accepted the request's connection and reset it during the handshake, as an overloaded one
    /// does. Call it before [`Self::handle_reply`].
    pub fn handle_rejection(&self, context: &RequestContext, now: Duration) {
        self.lock().operators.record_rejection(context.operator, now);
    }

    /// Records a reply with status 429 and its `Retry-After` header. Call it before [`Self::handle_reply`]. The session then
    /// starts no request to any endpoint of that operator for 1 to 10 s.
    pub fn handle_rate_limit(&self, context: &RequestContext, retry_after: Option<&str>, now: Duration) {
        self.lock().operators.record_rate_limit(context.operator, retry_after, now);
    }

    /// Records that part of the reply to a request has arrived. A lookup then waits longer before it repeats requests.
    pub fn handle_progress(&self, context: &RequestContext, now: Duration) {
        self.lock().operators.record_transfer(context.operator, now);
    }
}

impl SessionState {
    /// Every feed stalls while the publisher is down, and then no other replica is better.
    fn is_left_behind(&self, status: &ServerStatus, kind: &RequestKind, now: Duration) -> bool {
        status.range.as_ref().is_some_and(|range| range.is_feed_stalled)
            && resolve_range(status.clone(), kind)
                .is_some_and(|range| self.statuses.is_published(range.newest_version.saturating_add(1), now))
    }

    /// Returns `None` if `body` is malformed or does not match the request.
    fn process_body(&mut self, context: &RequestContext, body: &Bytes) -> Option<(Reply, Option<ServerStatus>)> {
        match &context.kind {
            RequestKind::Head => {
                let HeadReply { status, root_chain, endpoints } = decode(body).ok()?;
                self.process_chain(context.operator, &root_chain);
                self.operators.get_endpoints(context.operator).set_advertised(&endpoints);
                status
                    .range
                    .as_ref()
                    .is_some_and(|range| range.newest.is_some())
                    .then_some((Reply::Success(Bytes::new()), Some(status)))
            }
            RequestKind::Report => Some((Reply::Success(Bytes::new()), None)),
            RequestKind::Root => {
                self.process_root_update(context.operator, decode::<RootReply>(body).ok()?.update?);
                Some((Reply::Success(Bytes::new()), None))
            }
            RequestKind::Metadata { matrix, manifest_hash, base } => match decode::<MetadataReply>(body).ok()? {
                // The chain that names a new signing key may arrive later, with a head.
                Ok(update) if self.verifier.has_unknown_signer(&update.manifest) => Some((Reply::VersionRefused, None)),
                Ok(update) => {
                    self.insert_metadata(*matrix, *manifest_hash, update, base.as_deref())?;
                    Some((Reply::Success(Bytes::new()), None))
                }
                Err(refusal) => Some((refusal.into(), None)),
            },
            RequestKind::Query { answer_bytes, .. } => {
                let QueryReply { status, outcome } = decode(body).ok()?;
                match outcome {
                    QueryOutcome::Answer(answer) if answer.len() != *answer_bytes => None,
                    QueryOutcome::Answer(answer) => Some((Reply::Success(body.slice_ref(answer)), Some(status))),
                    QueryOutcome::Refused(refusal) => Some((refusal.into(), Some(status))),
                }
            }
        }
    }
}

/// The reply to a query omits the newest manifest if it is the one that the query named.
fn resolve_range(status: ServerStatus, kind: &RequestKind) -> Option<ClaimedRange> {
    let range = status.range?;
    let newest = match (range.newest, kind) {
        (Some(newest), _) => newest,
        (None, RequestKind::Query { manifest, .. }) => manifest.signed().clone(),
        (None, _) => return None,
    };
    Some(ClaimedRange {
        oldest_version: range.oldest_version,
        newest_version: newest.get_claimed_version(),
        newest,
        is_feed_stalled: range.is_feed_stalled,
    })
}

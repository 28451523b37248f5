//! One request to a relay from its start to its reply, and what the session learns from it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tpir_pir::OperatorSet;
use tpir_protocol::relay::{
    MAX_PART_BYTES, MAX_VIEW_BYTES, MAX_VIEW_REPLY_BYTES, PART_PATH_PREFIX, RELAYED_QUERY_PATH, RelayedOutcome,
    RelayedQuery, RelayedReply, VIEW_PATH, get_complete_view_path,
};
use tpir_protocol::sealing::PadNonce;
use tpir_protocol::{decode, encode};

use super::relays::{Download, FailureCause, Relays};
use crate::sans_io::exchange::{ExchangeEvent, ExchangeEventKind, Progress};
use crate::sans_io::rate_limit::parse_retry_after;
use crate::sans_io::request::Request;
use crate::sans_io::session::Session;

/// One HTTP request. It has no `Debug`, like [`Request`].
pub struct RelayRequest {
    /// One of the configuration's `relay_urls`.
    pub base_url: Arc<str>,
    pub path: String,
    /// The body of a `POST`. Without one, the request is a `GET`, whose reply an HTTP cache may supply.
    pub body: Option<Bytes>,
    /// The driver abandons a longer reply and reports a failure.
    pub max_reply_bytes: usize,
}

/// A driver runs it exactly like an [`crate::sans_io::Exchange`].
pub struct RelayExchange {
    request: RelayRequest,
    session: Session,
    relay_index: usize,
    purpose: Purpose,
    progress: Progress,
    timeout: Duration,
    is_rate_limited: bool,
    reply_slot: Option<ReplySlot>,
}

/// Receives the result of a query instead of its event, since no planner may exist yet.
pub(super) type ReplySlot = Arc<Mutex<Option<QueryResult>>>;

enum Purpose {
    Download(Download),
    Query { attempt_id: u64, members: OperatorSet, answer_bytes: usize, trust_revision: u32 },
}

/// A reply that the session has processed.
pub(in crate::sans_io) enum RelayEvent {
    DownloadEnded,
    SlotFilled,
    Query { attempt_id: u64, members: OperatorSet, result: QueryResult },
}

pub(in crate::sans_io) enum QueryResult {
    /// There is one nonce for each member, and the sum has the expected length.
    Answer {
        nonces: Vec<PadNonce>,
        sum: Bytes,
    },
    Overloaded,
    Failed {
        operators: OperatorSet,
        is_version_refused: bool,
    },
    /// The request failed, or its reply is malformed.
    NoReply,
}

impl RelayExchange {
    /// Also records the download as outstanding.
    pub(super) fn for_download(
        session: &Session,
        relays: &mut Relays,
        relay_index: usize,
        download: Download,
        timeout: Duration,
        now: Duration,
    ) -> Self {
        let (path, max_reply_bytes) = match download {
            Download::View(matrix) => (matrix.map_or(VIEW_PATH, get_complete_view_path).into(), MAX_VIEW_REPLY_BYTES),
            Download::Part(hash) => ([PART_PATH_PREFIX, &blake3::Hash::from(hash).to_hex()].concat(), MAX_PART_BYTES),
        };
        let relay = &mut relays.relays[relay_index];
        relay.downloads.push((download, now));
        let request = RelayRequest { base_url: relay.url.clone(), path, body: None, max_reply_bytes };
        Self::new(request, session, relay_index, Purpose::Download(download), timeout, now)
    }

    /// `trust_revision` is the one at which the keys of `query` were verified.
    pub(super) fn for_query(
        session: &Session,
        relay_index: usize,
        (attempt_id, trust_revision): (u64, u32),
        query: &RelayedQuery,
        timeout: Duration,
        now: Duration,
    ) -> Self {
        let (members, answer_bytes) = (query.members.iter().map(|&(id, _)| id).collect(), query.answer_bytes as usize);
        let request = RelayRequest {
            base_url: session.lock().get_relays().relays[relay_index].url.clone(),
            path: RELAYED_QUERY_PATH.into(),
            max_reply_bytes: answer_bytes + MAX_VIEW_BYTES,
            body: Some(encode(query).into()),
        };
        let purpose = Purpose::Query { attempt_id, members, answer_bytes, trust_revision };
        Self::new(request, session, relay_index, purpose, timeout, now)
    }

    fn new(
        request: RelayRequest,
        session: &Session,
        relay_index: usize,
        purpose: Purpose,
        timeout: Duration,
        now: Duration,
    ) -> Self {
        let (session, progress) = (session.clone(), Progress::new(now));
        Self { request, session, relay_index, purpose, progress, timeout, is_rate_limited: false, reply_slot: None }
    }

    pub(super) fn with_reply_slot(self, slot: ReplySlot) -> Self {
        Self { reply_slot: Some(slot), ..self }
    }

    pub fn get_request(&self) -> &RelayRequest {
        &self.request
    }

    /// Records that `byte_count` more bytes have arrived from the relay, which may postpone the deadline.
    pub fn record_bytes(&mut self, byte_count: u64, now: Duration) {
        if self.progress.record_bytes(byte_count, now) {
            self.session.lock().get_relays().relays[self.relay_index].progress_at = now;
        }
    }

    /// Records a reply with status 429 and its `Retry-After` header. Call it before [`Self::finish`].
    pub fn record_rate_limit(&mut self, retry_after: Option<&str>, now: Duration) {
        self.is_rate_limited = true;
        self.session.lock().get_relays().record_overload(self.relay_index, parse_retry_after(retry_after), now);
    }

    pub fn get_deadline(&self) -> Duration {
        let idle_timeout =
            Request::compute_idle_timeout(self.request.body.as_ref().map_or(0, Bytes::len) / tpir_pir::QUORUM_SIZE);
        self.progress.compute_deadline(idle_timeout, self.timeout.max(idle_timeout))
    }

    /// Returns `false` for a query once the session has learned a root document, which may remove one of its operators.
    /// A driver cancels such a request, even a queued one, and reports it as failed.
    pub fn is_permitted(&self) -> bool {
        match self.purpose {
            Purpose::Download(_) => true,
            Purpose::Query { trust_revision, .. } => trust_revision == self.session.get_trust_revision(),
        }
    }

    /// `body` is `None` unless a complete reply with status 200 has arrived.
    pub fn finish(self, body: Option<Bytes>, now: Duration) -> ExchangeEvent {
        // A request that the client or a rate limit has ended says nothing about the relay's health.
        let is_failure = body.is_none() && !self.is_rate_limited && self.is_permitted();
        let mut session = self.session.lock();
        let relays = session.get_relays();
        let relay = &mut relays.relays[self.relay_index];
        if body.is_some() {
            (relay.has_replied, relay.progress_at) = (true, now);
        }
        let event = match self.purpose {
            Purpose::Download(download) => {
                relay.downloads.retain(|&entry| entry != (download, self.progress.started_at));
                match (body, download) {
                    (Some(body), _) => self.process_download(relays, download, body, now),
                    (None, Download::Part(_)) if is_failure => relay.record_missing_part(now),
                    (None, _) if is_failure => relay.record_failed_request(now),
                    (None, _) => {}
                }
                RelayEvent::DownloadEnded
            }
            Purpose::Query { attempt_id, members, answer_bytes, .. } => {
                if is_failure {
                    relay.record_failed_request(now);
                }
                let result = match body {
                    Some(body) => {
                        self.process_query_reply(relays, &body, members, answer_bytes, now).unwrap_or_else(|| {
                            relays.relays[self.relay_index].record_failure(FailureCause::Invalid, now);
                            QueryResult::NoReply
                        })
                    }
                    None if self.is_rate_limited => QueryResult::Overloaded,
                    None => QueryResult::NoReply,
                };
                match &self.reply_slot {
                    Some(slot) => {
                        *slot.lock() = Some(result);
                        RelayEvent::SlotFilled
                    }
                    None => RelayEvent::Query { attempt_id, members, result },
                }
            }
        };
        ExchangeEvent(ExchangeEventKind::Relay(event))
    }

    fn process_download(&self, relays: &mut Relays, download: Download, body: Bytes, now: Duration) {
        let (relay_index, requested_at) = (self.relay_index, self.progress.started_at);
        match download {
            Download::Part(hash) if relays.insert_part(body.clone()) == hash => {}
            Download::Part(_) => relays.relays[relay_index].record_missing_part(now),
            Download::View(_) => match decode(&body) {
                Ok(reply) => {
                    relays.insert_view(relay_index, reply, requested_at, now);
                    relays.relays[relay_index].record_view_download(requested_at, now);
                }
                Err(_) => relays.relays[relay_index].record_failure(FailureCause::Invalid, now),
            },
        }
    }

    /// Returns `None` if `body` is malformed or does not match the request.
    fn process_query_reply(
        &self,
        relays: &mut Relays,
        body: &Bytes,
        members: OperatorSet,
        answer_bytes: usize,
        now: Duration,
    ) -> Option<QueryResult> {
        let RelayedReply { outcome, view } = decode(body).ok()?;
        if let Some(view) = view {
            // The relay has attached its view at the end of the request, so it is newer than any that was requested before now.
            relays.insert_view(self.relay_index, decode(view).ok()?, now, now);
        }
        match outcome {
            RelayedOutcome::Answer { nonces, sum } => (nonces.len() == members.len() && sum.len() == answer_bytes)
                .then(|| QueryResult::Answer { nonces, sum: body.slice_ref(sum) }),
            RelayedOutcome::Overloaded { retry_after_ms } => {
                relays.record_overload(self.relay_index, Duration::from_millis(retry_after_ms.max(1).into()), now);
                Some(QueryResult::Overloaded)
            }
            RelayedOutcome::Failed { operators, is_version_refused } => {
                Some(QueryResult::Failed { operators: operators & members, is_version_refused })
            }
        }
    }
}

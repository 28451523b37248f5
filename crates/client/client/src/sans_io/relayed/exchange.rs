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
use super::request_status::{RequestOutcome, RequestStatus};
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
    /// The offset in the session's uplink at which the request ends.
    end_offset: u64,
    /// Of this request's own reply, and of the connection if the driver can observe that.
    progress: [Progress; 2],
    status: RequestStatus,
    timeout: Duration,
    is_rate_limited: bool,
    is_cancelled: bool,
    /// Whether the request only prepares a later operation.
    is_preparatory: bool,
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
    /// The result is in the session, or in a [`ReplySlot`].
    Stored,
    Query {
        attempt_id: u64,
        members: OperatorSet,
        result: QueryResult,
    },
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
    /// The request has failed, or its reply is malformed. Its [`RequestStatus`] tells which.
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
        let request = RelayRequest { base_url: relay.url.clone(), path, body: None, max_reply_bytes };
        let exchange = Self::new(request, session, relay_index, Purpose::Download(download), timeout, now);
        relay.downloads.retain(|(outstanding, _)| *outstanding != download);
        relay.downloads.push((download, exchange.get_status()));
        if let Download::View(_) = download {
            relay.latest_view_request = Some(exchange.get_status());
        }
        Self { end_offset: relays.uplink.get_sent_bytes(), ..exchange }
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
        let (body, mut state) = (encode(query), session.lock());
        let end_offset = state.get_relays().uplink.record_query(body.len() as u64, now);
        let request = RelayRequest {
            base_url: state.get_relays().relays[relay_index].url.clone(),
            path: RELAYED_QUERY_PATH.into(),
            max_reply_bytes: answer_bytes + MAX_VIEW_BYTES,
            body: Some(body.into()),
        };
        let purpose = Purpose::Query { attempt_id, members, answer_bytes, trust_revision };
        Self { end_offset, ..Self::new(request, session, relay_index, purpose, timeout, now) }
    }

    fn new(
        request: RelayRequest,
        session: &Session,
        relay_index: usize,
        purpose: Purpose,
        timeout: Duration,
        now: Duration,
    ) -> Self {
        Self {
            status: RequestStatus::new(request.body.as_ref().map_or(0, Bytes::len), now),
            request,
            session: session.clone(),
            relay_index,
            purpose,
            end_offset: 0,
            progress: [Progress::new(now), Progress::new(now)],
            timeout,
            is_rate_limited: false,
            is_cancelled: false,
            is_preparatory: false,
            reply_slot: None,
        }
    }

    pub(super) fn with_reply_slot(self, slot: ReplySlot) -> Self {
        Self { reply_slot: Some(slot), ..self }
    }

    pub(super) fn into_preparatory(self) -> Self {
        Self { is_preparatory: true, ..self }
    }

    pub(super) fn get_status(&self) -> RequestStatus {
        self.status.clone()
    }

    pub fn get_request(&self) -> &RelayRequest {
        &self.request
    }

    /// Records that `byte_count` more bytes of this request's reply have arrived, which may postpone the deadline.
    pub fn record_bytes(&mut self, byte_count: u64, now: Duration) {
        if self.progress[0].record_bytes(byte_count, now) {
            self.status.record_progress(RequestOutcome::Pending, now);
        }
        self.record_connection_bytes(byte_count, now);
    }

    /// Like [`Self::record_bytes`], for bytes that may belong to a handshake or to another request.
    pub fn record_connection_bytes(&mut self, byte_count: u64, now: Duration) {
        if byte_count == 0 {
            return;
        }
        let mut session = self.session.lock();
        let relay = &mut session.get_relays().relays[self.relay_index];
        relay.connection_active_at = now;
        if self.progress[1].record_bytes(byte_count, now) {
            relay.progress_at = now;
        }
    }

    /// Records that the TCP handshake of this request's connection has taken `duration`. A driver that never reports one makes a
    /// new client wait longer for silent relays, since its link may be slow.
    pub fn record_handshake(&self, duration: Duration) {
        self.session.lock().get_relays().handshake_duration = Some(duration);
    }

    /// Records a reply with status 429 and its `Retry-After` header. Call it before [`Self::finish`].
    pub fn record_rate_limit(&mut self, retry_after: Option<&str>, now: Duration) {
        self.is_rate_limited = true;
        self.session.lock().get_relays().record_overload(self.relay_index, parse_retry_after(retry_after), true, now);
    }

    /// Records that the driver cancels the request because its operation no longer needs it. Call it before [`Self::finish`].
    pub fn record_cancellation(&mut self) {
        self.is_cancelled = true;
        self.session.lock().get_relays().record_cancellation(self.status.sent_at);
    }

    pub fn get_deadline(&self) -> Duration {
        let idle_timeout = Request::compute_idle_timeout(self.status.upload_bytes / tpir_pir::QUORUM_SIZE);
        self.progress[1].compute_deadline(idle_timeout, self.timeout.max(idle_timeout))
    }

    /// Returns `false` for a query once the session has learned a root document, which may remove one of its operators, and
    /// for a preparation once its relay has failed. A driver cancels such a request, even a queued one, and reports it as failed.
    pub fn is_permitted(&self) -> bool {
        let mut session = self.session.lock();
        let has_relay_failed = session.get_relays().relays[self.relay_index].has_failed_since(self.status.sent_at);
        !(self.is_preparatory && has_relay_failed)
            && match self.purpose {
                Purpose::Download(_) => true,
                Purpose::Query { trust_revision, .. } => trust_revision == session.trust_revision,
            }
    }

    /// `body` is `None` unless a complete reply with status 200 has arrived.
    pub fn finish(self, body: Option<Bytes>, now: Duration) -> ExchangeEvent {
        // A request that the client or a rate limit has ended says nothing about the relay's health.
        let is_excused = body.is_none() && (self.is_rate_limited || self.is_cancelled || !self.is_permitted());
        let cause = if body.is_some() { FailureCause::Invalid } else { FailureCause::Unreachable };
        let mut session = self.session.lock();
        let relays = session.get_relays();
        if body.is_some() {
            relays.relays[self.relay_index].progress_at = now;
        }
        let (is_valid, event) = match self.purpose {
            Purpose::Download(download) => {
                (body.is_some_and(|body| self.process_download(relays, download, body, now)), RelayEvent::Stored)
            }
            Purpose::Query { attempt_id, members, answer_bytes, .. } => {
                let result = body.and_then(|body| self.process_query_reply(relays, &body, members, answer_bytes, now));
                relays.uplink.record_end(self.end_offset, now);
                let is_valid = result.is_some();
                let result =
                    result.unwrap_or(if self.is_rate_limited { QueryResult::Overloaded } else { QueryResult::NoReply });
                match &self.reply_slot {
                    Some(slot) => {
                        *slot.lock() = Some(result);
                        (is_valid, RelayEvent::Stored)
                    }
                    None => (is_valid, RelayEvent::Query { attempt_id, members, result }),
                }
            }
        };
        let (relay, is_failure) = (&mut relays.relays[self.relay_index], !is_valid && !is_excused);
        self.status
            .record_progress(if is_failure { RequestOutcome::Failed(cause) } else { RequestOutcome::Ended }, now);
        relay.downloads.retain(|(_, status)| status.is_pending());
        match self.purpose {
            // Behind a load balancer, the relay that named a part may not be the one that was asked for it. A cache may also
            // keep a damaged copy for good.
            Purpose::Download(Download::Part(_)) if is_failure => {
                (relay.view, relay.needs_complete_view) = (None, true)
            }
            // A request that fails after a later one has succeeded, or after a failure has been recorded, shows nothing new.
            Purpose::Download(Download::View(_))
                if is_failure
                    && relay.answered_request_sent_at <= self.status.sent_at
                    && !relay.has_failed_since(self.status.sent_at) =>
            {
                relay.record_failure(cause, now);
            }
            _ => {}
        }
        ExchangeEvent(ExchangeEventKind::Relay(event))
    }

    /// Returns whether `body` is well formed.
    fn process_download(&self, relays: &mut Relays, download: Download, body: Bytes, now: Duration) -> bool {
        match download {
            Download::Part(hash) => relays.insert_part(body) == hash,
            Download::View(_) => decode(&body).is_ok_and(|reply| {
                relays.insert_view(self.relay_index, reply, self.status.sent_at, now);
                relays.record_reply(self.relay_index, 0, self.status.sent_at, now);
                // Another relay's connection has its own share of the link.
                if relays.current_index == Some(self.relay_index) {
                    relays.uplink.record_probe(self.end_offset, self.status.sent_at, now);
                }
                true
            }),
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
        relays.record_reply(self.relay_index, self.status.upload_bytes, self.status.sent_at, now);
        match outcome {
            RelayedOutcome::Answer { nonces, sum } => (nonces.len() == members.len() && sum.len() == answer_bytes)
                .then(|| QueryResult::Answer { nonces, sum: body.slice_ref(sum) }),
            RelayedOutcome::Overloaded { retry_after_ms } => {
                let retry_after = Duration::from_millis(retry_after_ms.max(1).into());
                relays.record_overload(self.relay_index, retry_after, false, now);
                Some(QueryResult::Overloaded)
            }
            RelayedOutcome::Failed { operators, is_version_refused } => {
                Some(QueryResult::Failed { operators: operators & members, is_version_refused })
            }
        }
    }
}

//! One request from its start to its reply: its progress, its timeouts and its cancellation.

use std::time::Duration;

use bytes::Bytes;

use super::relayed::RelayEvent;
use super::{Event, Request, Session};

/// Fewer bytes are no progress: a server that withholds its reply still acknowledges a ping each second.
const MIN_PROGRESS_BYTES: u64 = 1024;

/// A request that a driver runs until it ends, [`Self::get_deadline`] passes or [`Self::is_permitted`] turns `false`,
/// even after its lookup has ended. The driver then calls [`Self::finish`].
pub struct Exchange {
    request: Request,
    session: Session,
    lookup_index: usize,
    progress: Progress,
}

/// When a request started, and when its reply last advanced.
pub(super) struct Progress {
    started_at: Duration,
    progress_at: Duration,
    bytes_since_progress: u64,
}

/// The result of an [`Exchange`], for [`super::Planner::handle_event`]. It may be dropped if the operation has ended.
pub struct ExchangeEvent(pub(super) ExchangeEventKind);

pub(super) enum ExchangeEventKind {
    Operator { lookup_index: usize, event: Event },
    Relay(RelayEvent),
}

impl Progress {
    pub(super) fn new(now: Duration) -> Self {
        Self { started_at: now, progress_at: now, bytes_since_progress: 0 }
    }

    /// Returns whether enough bytes have arrived to count as progress.
    pub(super) fn record_bytes(&mut self, byte_count: u64, now: Duration) -> bool {
        self.bytes_since_progress += byte_count;
        let has_progressed = self.bytes_since_progress >= MIN_PROGRESS_BYTES;
        if has_progressed {
            (self.progress_at, self.bytes_since_progress) = (now, 0);
        }
        has_progressed
    }

    pub(super) fn compute_deadline(&self, idle_timeout: Duration, timeout: Duration) -> Duration {
        (self.progress_at + idle_timeout).min(self.started_at.saturating_add(timeout))
    }
}

impl Exchange {
    /// For a request of [`Session::prepare`]. A [`super::Planner`] creates its own exchanges.
    pub fn new(session: Session, request: Request, now: Duration) -> Self {
        Self { request, session, lookup_index: 0, progress: Progress::new(now) }
    }

    pub(super) fn with_lookup_index(self, lookup_index: usize) -> Self {
        Self { lookup_index, ..self }
    }

    pub fn get_request(&self) -> &Request {
        &self.request
    }

    /// Records that `byte_count` more bytes have arrived from the endpoint, which may postpone the deadline.
    pub fn record_bytes(&mut self, byte_count: u64, now: Duration) {
        if self.progress.record_bytes(byte_count, now) {
            self.session.handle_progress(&self.request.context, now);
        }
    }

    /// See [`Session::handle_advice`].
    pub fn record_advice(&self, header: &str, now: Duration) {
        self.session.handle_advice(&self.request.context, header, now);
    }

    /// See [`Session::handle_rejection`].
    pub fn record_rejection(&self, now: Duration) {
        self.session.handle_rejection(&self.request.context, now);
    }

    /// See [`Session::handle_rate_limit`].
    pub fn record_rate_limit(&self, retry_after: Option<&str>, now: Duration) {
        self.session.handle_rate_limit(&self.request.context, retry_after, now);
    }

    pub fn get_deadline(&self) -> Duration {
        self.progress.compute_deadline(self.request.idle_timeout, self.request.timeout)
    }

    /// See [`Session::is_request_permitted`].
    pub fn is_permitted(&self) -> bool {
        self.session.is_request_permitted(&self.request.context)
    }

    /// `body` is `None` unless a complete reply with status 200 has arrived.
    pub fn finish(self, body: Option<Bytes>, now: Duration) -> ExchangeEvent {
        let event = self.session.handle_reply(self.request.context, body, now);
        ExchangeEvent(ExchangeEventKind::Operator { lookup_index: self.lookup_index, event })
    }
}

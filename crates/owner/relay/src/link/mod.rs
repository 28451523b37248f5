//! One scan server as the relay sees it: its status, its credit, and the requests that await its replies.

mod connection;
mod credit_usage;
mod liveness;
mod queue_order;

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;
use tpir_credit::compute_query_cost;
use tpir_protocol::encode;
use tpir_protocol::lookup::{MetadataReply, MetadataRequest};
use tpir_protocol::relay_link::{LinkRefusal, LinkRequest, ReplicaStatus, RequestId};
use tpir_protocol::sealing::{AnnouncedKey, PadNonce, QueryContext, SealedQuery};
use tpir_server_runtime::LoadController;
use tpir_table::{MatrixId, PerMatrix};
use tpir_transport::ClientId;

pub(crate) use self::credit_usage::CreditReservation;
use self::credit_usage::CreditUsage;
use self::liveness::Liveness;
use self::queue_order::{MIN_QUEUED_QUERY_COUNT, QueueOrder};
use crate::avoidance::Avoidance;
use crate::known_root::KnownRoot;
use crate::latency::LatencyEstimate;
use crate::replica_choice::ReplicaLoad;

/// A replica counts as down after this many silent intervals, which is 400 ms. Queries then stop waiting for it even if no
/// other quorum exists: it may be cut off from this relay alone, and all readers that waited would go direct together.
const DOWN_HEARTBEAT_COUNT: u32 = 16;
/// A replica that has left a query unanswered is avoided for this long. Each repetition doubles it.
const AVOIDANCE_DURATIONS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(32);

/// What a link tells the sender of a query, with the sender's tag.
pub(crate) type QueryEventSender = mpsc::UnboundedSender<(usize, QueryEvent)>;

pub(crate) enum QueryEvent {
    Answer {
        nonce: PadNonce,
        padded_answers: Bytes,
    },
    Refused(LinkRefusal),
    /// The link has closed, or its replica counts as down.
    Lost,
    /// The replica has missed its heartbeats, or they confirm no request. A reply may still follow.
    Silent,
    /// The replica has answered a later query. A reply may still follow.
    Overtaken,
}

/// The part of a link's credit that a query may use.
#[derive(Clone, Copy)]
pub(crate) enum CreditClaim {
    /// A public client may use only part of it.
    Ordinary(Option<ClientId>),
    /// It may exceed the credit by a quarter, since the other members' work would otherwise be lost.
    LateResend,
}

pub(crate) struct Link {
    pub address: String,
    /// Notified when anything changes that the view depends on.
    changes: Arc<Notify>,
    /// One permit for each byte that the operator's links have yet to send.
    queue_permits: Arc<Semaphore>,
    /// `None` while the link is closed.
    state: Mutex<Option<LinkState>>,
    /// That of the latest state, while the link is closed. A replica must not end its avoidance by reconnecting.
    saved_avoidance: Mutex<Avoidance>,
}

pub(crate) struct LinkState {
    pub status: ReplicaStatus,
    pub announced_key: Option<AnnouncedKey>,
    /// The replica's root document, if it has verified.
    pub root: Option<Arc<KnownRoot>>,
    pub latencies: PerMatrix<LatencyEstimate>,
    /// See [`tpir_protocol::relay_link::LinkReply::Heartbeat`].
    backlog_percent: u8,
    credit: u32,
    credit_usage: CreditUsage,
    liveness: Liveness,
    avoidance: Avoidance,
    requests: mpsc::Sender<Bytes>,
    last_request_id: RequestId,
    pending_queries: HashMap<RequestId, PendingQuery>,
    queue_orders: PerMatrix<QueueOrder>,
    pending_metadata: HashMap<RequestId, oneshot::Sender<MetadataReply>>,
}

/// A query counts against the credit until the replica replies, even if its lookup has ended.
struct PendingQuery {
    sent_at: Instant,
    context: QueryContext,
    _credit: CreditReservation,
    /// The delay of the reply, if the reader has injected a stall.
    stall: Option<Duration>,
    events: QueryEventSender,
    tag: usize,
}

/// One transmission of a sealed query.
pub(crate) struct OutgoingQuery<'a> {
    pub context: QueryContext,
    pub sealed: SealedQuery<'a>,
    pub credit: CreditReservation,
    pub is_resend: bool,
    pub stall: Option<Duration>,
    pub events: &'a QueryEventSender,
    pub tag: usize,
}

/// An encoded request, which holds its permits until the connection has taken it.
struct QueuedRequest {
    bytes: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for QueuedRequest {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Link {
    pub fn new(address: String, changes: Arc<Notify>, queue_permits: Arc<Semaphore>) -> Arc<Self> {
        Arc::new(Self { address, changes, queue_permits, state: Mutex::default(), saved_avoidance: Mutex::default() })
    }

    /// Returns `None` while the link is closed.
    pub fn lock_state(&self) -> Option<MappedMutexGuard<'_, LinkState>> {
        MutexGuard::try_map(self.state.lock(), Option::as_mut).ok()
    }

    /// A closed link is silent too.
    pub fn is_silent(&self) -> bool {
        self.lock_state().is_none_or(|state| state.is_silent())
    }

    /// Returns the time after which the query counts as late, or `None` if the link cannot take it.
    pub fn send_query(&self, query: OutgoingQuery, now: Instant) -> Option<Duration> {
        let OutgoingQuery { context, sealed, credit, is_resend, stall, events, tag } = query;
        let mut state = self.lock_state()?;
        let id = self.queue_request(&mut state, |id| LinkRequest::Query { id, context, is_resend, sealed })?;
        let pending = PendingQuery { sent_at: now, context, _credit: credit, stall, events: events.clone(), tag };
        state.pending_queries.insert(id, pending);
        state.queue_orders[context.matrix].add_query(id, now);
        // A full query takes about twice the work of a mask.
        Some(state.latencies[context.matrix].compute_resend_timeout() * (1 + u32::from(context.is_full)))
    }

    /// Returns `None` if the link closes first.
    pub async fn fetch_metadata(&self, request: MetadataRequest) -> Option<MetadataReply> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.lock_state()?;
            let id = self.queue_request(&mut state, |id| LinkRequest::Metadata { id, request })?;
            state.pending_metadata.retain(|_, sender| !sender.is_closed());
            state.pending_metadata.insert(id, sender);
        }
        receiver.await.ok()
    }

    /// Makes the relay and its readers prefer other replicas for a while, because this one has left a query unanswered.
    pub fn avoid_replica(&self, now: Instant) {
        if self.lock_state().is_some_and(|mut state| state.avoidance.start_period(AVOIDANCE_DURATIONS, now)) {
            self.changes.notify_one();
        }
    }

    fn queue_request<'a>(
        &self,
        state: &mut LinkState,
        create_request: impl FnOnce(RequestId) -> LinkRequest<'a>,
    ) -> Option<RequestId> {
        let bytes = encode(&create_request(state.last_request_id + 1));
        let permit = self.queue_permits.clone().try_acquire_many_owned(bytes.len().try_into().ok()?).ok()?;
        state.requests.try_send(Bytes::from_owner(QueuedRequest { bytes, _permit: permit })).ok()?;
        state.last_request_id += 1;
        state.liveness.record_request(state.last_request_id);
        Some(state.last_request_id)
    }
}

impl LinkState {
    fn new(requests: mpsc::Sender<Bytes>) -> Self {
        Self {
            status: ReplicaStatus::default(),
            announced_key: None,
            root: None,
            latencies: PerMatrix::default(),
            backlog_percent: 0,
            credit: 0,
            credit_usage: CreditUsage::default(),
            liveness: Liveness::new(),
            avoidance: Avoidance::default(),
            requests,
            last_request_id: 0,
            pending_queries: HashMap::new(),
            queue_orders: PerMatrix::default(),
            pending_metadata: HashMap::new(),
        }
    }

    pub fn is_silent(&self) -> bool {
        self.liveness.count_silent_intervals() > 0
    }

    pub fn is_serving(&self) -> bool {
        !self.is_silent() && self.get_newest_version().is_some()
    }

    /// Returns whether a long reply is arriving, behind which a resend's reply would only queue.
    pub fn is_receiving_long_frame(&self) -> bool {
        self.liveness.is_receiving_long_frame()
    }

    /// Returns whether the replica is draining, is avoided, or grants no credit at all.
    pub fn is_undesirable(&self, now: Instant) -> bool {
        self.status.is_draining || self.avoidance.is_active(now) || self.credit == 0
    }

    /// Any free credit admits a query, so that small ones cannot starve a large one.
    pub fn has_credit(&self, claim: CreditClaim, now: Instant) -> bool {
        let unsent_count = self.credit_usage.count_reservations().saturating_sub(self.pending_queries.len());
        let is_congested =
            |matrix| self.queue_orders[matrix].is_congested(self.latencies[matrix].get_min(), unsent_count, now);
        let (max_usage, client) = match claim {
            CreditClaim::Ordinary(client) => (self.credit, client),
            CreditClaim::LateResend => (self.credit + self.credit / 4, None),
        };
        self.credit_usage.weigh_usage(client) < max_usage && !MatrixId::ALL.into_iter().any(is_congested)
    }

    pub fn reserve_credit(&self, context: &QueryContext, client: Option<ClientId>) -> CreditReservation {
        self.credit_usage.reserve_credit(compute_query_cost(context.share_count, context.is_full), client)
    }

    /// Returns the newest version that the replica claims, which is unverified. A replica that counts as down has none.
    pub fn get_newest_version(&self) -> Option<u64> {
        let range =
            self.status.range.as_ref().filter(|_| self.liveness.count_silent_intervals() < DOWN_HEARTBEAT_COUNT)?;
        Some(range.newest.as_ref()?.get_claimed_version())
    }

    /// Returns the versions that the replica claims to serve.
    pub fn list_versions(&self) -> Option<RangeInclusive<u64>> {
        Some(self.status.range.as_ref()?.oldest_version..=self.get_newest_version()?)
    }

    pub fn describe_load<'a>(&self, host: &'a str, matrix: MatrixId) -> ReplicaLoad<'a> {
        let (latency, backlog_percent) = (self.latencies[matrix].get_mean(), self.backlog_percent);
        ReplicaLoad { host, latency, backlog_percent, is_sharded: self.status.is_sharded }
    }

    /// Returns whether an answer that is still to come will show if the query that was sent at `sent_at` has stalled.
    pub fn can_detect_stall(&self, matrix: MatrixId, sent_at: Instant) -> bool {
        self.queue_orders[matrix].has_later_query(sent_at)
    }

    /// Returns the age of the oldest query that has neither had a reply nor been overtaken.
    pub fn measure_queue_age(&self, now: Instant) -> Duration {
        let ages = MatrixId::ALL.map(|matrix| self.queue_orders[matrix].measure_queue(now).0);
        ages.into_iter().max().unwrap_or_default()
    }

    /// Returns the backlog that the replica reports or the one that its queries show, whichever is larger. Only the second
    /// includes a full network, and a server whose threads get no CPU time.
    pub fn estimate_backlog_percent(&self, now: Instant) -> u8 {
        let delays = MatrixId::ALL.map(|matrix| {
            let (age, query_count) = self.queue_orders[matrix].measure_queue(now);
            let weight = query_count.min(MIN_QUEUED_QUERY_COUNT) as f64 / MIN_QUEUED_QUERY_COUNT as f64;
            age.saturating_sub(self.latencies[matrix].get_min()).mul_f64(weight)
        });
        let fraction = delays.into_iter().max().unwrap_or_default().div_duration_f64(LoadController::DEFAULT_MAX_DELAY);
        self.backlog_percent.max((100.0 * fraction) as u8)
    }
}

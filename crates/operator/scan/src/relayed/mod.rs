//! Serves the links of relays: sealed queries, metadata, and a stream of this server's status.

mod credit;
mod keys;
mod query;
mod status;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;
use tpir_credit::{CreditPool, LinkCredit, ShareReservation};
use tpir_protocol::lookup::Refusal;
use tpir_protocol::relay_link::{HEARTBEAT_INTERVAL, LinkReply, LinkRequest, MAX_LINK_REQUEST_BYTES};
use tpir_protocol::{decode, encode};
use tpir_server_runtime::LinkStream;
use tpir_transport::{BoxError, exchange_frames};

use self::credit::compute_total_credit;
pub(crate) use self::keys::SealingKeys;
use self::status::StatusSender;
use crate::dispatch::Dispatcher;

/// A relay that lets this many replies queue has stopped reading, and its link is closed.
const MAX_QUEUED_REPLY_COUNT: usize = 1 << 16;
/// A link is closed after this many heartbeats without a request from its relay, which is 10 s.
const MAX_SILENT_HEARTBEAT_COUNT: u32 = 400;

pub(crate) struct RelayService {
    dispatcher: Arc<Dispatcher>,
    keys: Arc<SealingKeys>,
    credit_pool: Arc<CreditPool>,
    max_delay: Duration,
}

/// One relay's connection.
struct Link {
    service: Arc<RelayService>,
    credit: LinkCredit,
    replies: mpsc::Sender<Bytes>,
    silent_heartbeat_count: AtomicU32,
    received_id: AtomicU64,
    close_token: CancellationToken,
}

/// An encoded reply, which counts against its link's credit until the connection has taken it.
struct ReservedReply {
    bytes: Vec<u8>,
    _reservation: ShareReservation,
}

impl AsRef<[u8]> for ReservedReply {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl RelayService {
    /// `max_delay` is the `max_backlog_ms` setting.
    pub(crate) fn new(dispatcher: Arc<Dispatcher>, keys: Arc<SealingKeys>, max_delay: Duration) -> Arc<Self> {
        Arc::new(Self { dispatcher, keys, credit_pool: Arc::default(), max_delay })
    }

    /// Returns when the link has closed.
    pub(crate) async fn serve_link(self: Arc<Self>, stream: LinkStream) {
        let (replies, outgoing_frames) = mpsc::channel(MAX_QUEUED_REPLY_COUNT);
        let gauge = self.dispatcher.metrics.relay_links.clone();
        let _gauge_guard = scopeguard::guard(gauge.inc(), |_| _ = gauge.dec());
        let close_token = self.dispatcher.membership.node.shutdown_token().child_token();
        let credit = self.credit_pool.add_link();
        let link = &Link {
            service: self,
            credit,
            replies,
            silent_heartbeat_count: 0.into(),
            received_id: 0.into(),
            close_token,
        };
        // One task runs all of a link's requests, so the replies keep their order, from which the relay infers a stall. The
        // link's credit bounds this queue.
        let (requests, queued_requests) = futures::channel::mpsc::unbounded();
        let handle_frame = |frame| {
            link.accept_request(frame)?.into_iter().for_each(|request| _ = requests.unbounded_send(request));
            Ok(())
        };
        let frames = exchange_frames(stream, MAX_LINK_REQUEST_BYTES, outgoing_frames, handle_frame);
        tokio::select! {
            biased;
            () = link.close_token.cancelled() => {}
            () = link.send_heartbeats() => tracing::info!("closing the link of a silent relay"),
            () = queued_requests.for_each_concurrent(None, |request| request) => {}
            result = frames => tracing::debug!(error = result.err(), "a relay link has closed"),
        }
    }
}

impl Link {
    /// Returns when the relay has been silent for too long.
    async fn send_heartbeats(&self) {
        let (mut interval, mut status_sender) = (tokio::time::interval(HEARTBEAT_INTERVAL), StatusSender::default());
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.silent_heartbeat_count.fetch_add(1, Relaxed) < MAX_SILENT_HEARTBEAT_COUNT {
            interval.tick().await;
            let RelayService { dispatcher, credit_pool, max_delay, .. } = &*self.service;
            let (query_cost, _) = dispatcher.local.measure_scan();
            let total_credit = compute_total_credit(*max_delay, query_cost, dispatcher.shard.count);
            let backlog_percent = credit_pool.compute_backlog_percent(total_credit);
            let (credit, received_id) = (self.credit.update_grant(total_credit), self.received_id.load(Relaxed));
            self.send_reply(&LinkReply::Heartbeat { credit, backlog_percent, received_id });
            status_sender.send_changes(&self.service, |reply| self.send_reply(reply));
        }
    }

    /// Returns the future that replies to the request in `frame`, unless that needs no work or is refused at once.
    fn accept_request(&self, frame: Bytes) -> Result<Option<BoxFuture<'_, ()>>, BoxError> {
        self.silent_heartbeat_count.store(0, Relaxed);
        let Dispatcher { metrics, local, .. } = &*self.service.dispatcher;
        let request = decode(&frame)?;
        if let LinkRequest::Query { id, .. } | LinkRequest::Metadata { id, .. } = request {
            self.received_id.store(id, Relaxed);
        }
        match request {
            LinkRequest::KeepAlive => Ok(None),
            LinkRequest::Query { id, context, is_resend, sealed } => {
                // Nothing is spent on a query beyond the credit, not even its decryption.
                let Some(reservation) = self.credit.reserve_shares(context.share_count, context.is_full) else {
                    metrics.count_relayed_query(Some(Refusal::Overloaded.into()));
                    self.send_reply(&LinkReply::Refused { id, refusal: Refusal::Overloaded.into() });
                    return Ok(None);
                };
                let (key_id, ciphertext) = (sealed.key_id, frame.slice_ref(sealed.ciphertext));
                Ok(Some(Box::pin(async move {
                    let result = self.service.answer_query(context, is_resend, &key_id, ciphertext).await;
                    metrics.count_relayed_query(result.as_ref().err().copied());
                    let reply = match &result {
                        Ok((nonce, padded_answers)) => LinkReply::Answer { id, nonce: *nonce, padded_answers },
                        Err(refusal) => LinkReply::Refused { id, refusal: *refusal },
                    };
                    self.send_reserved_reply(&reply, reservation);
                })))
            }
            LinkRequest::Metadata { id, request } => {
                let Some(reservation) = self.credit.reserve_shares(1, false) else {
                    self.send_reply(&LinkReply::Metadata { id, reply: Err(Refusal::Overloaded) });
                    return Ok(None);
                };
                Ok(Some(Box::pin(async move {
                    let reply = local.create_metadata_reply(&request).await;
                    self.send_reserved_reply(&LinkReply::Metadata { id, reply }, reservation);
                })))
            }
        }
    }

    fn send_reply(&self, reply: &LinkReply) {
        self.queue_frame(encode(reply).into());
    }

    fn send_reserved_reply(&self, reply: &LinkReply, reservation: ShareReservation) {
        let reply = ReservedReply { bytes: encode(reply), _reservation: reservation.into_answered() };
        self.queue_frame(Bytes::from_owner(reply));
    }

    fn queue_frame(&self, frame: Bytes) {
        if self.replies.try_send(frame).is_err() {
            self.close_token.cancel();
        }
    }
}

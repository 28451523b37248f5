//! Keeps a link connected, and applies the frames that its scan server sends. The server may be a liar.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};
use tpir_pir::OperatorId;
use tpir_protocol::encode;
use tpir_protocol::lookup::Refusal;
use tpir_protocol::relay_link::{
    HEARTBEAT_INTERVAL, KEEP_ALIVE_INTERVAL, LinkRefusal, LinkReply, LinkRequest, RequestId,
};
use tpir_server_runtime::RootState;
use tpir_transport::{BoxError, ReadPause, TlsClientConfig, run_relay_link};

use super::{DOWN_HEARTBEAT_COUNT, Link, LinkState, QueryEvent};
use crate::known_root::KnownRoot;
use crate::work_budget::{CONNECTION_COST, WorkBudget, estimate_frame_cost};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// A link is closed after this many heartbeat intervals without a frame, which is 6 s. That outlasts a pause of the server.
const MAX_SILENT_HEARTBEAT_COUNT: u32 = 240;
/// A link is closed if a query has had no reply for this long, since the query would hold its credit for ever.
const MAX_QUERY_AGE: Duration = Duration::from_secs(30);
const MAX_QUEUED_REQUEST_COUNT: usize = 1 << 16;
/// Bounds the queries that a replica can make the relay remember.
const MAX_CREDIT: u32 = 1 << 14;

impl Link {
    /// Reconnects after each failure. Never returns.
    pub async fn maintain_connection(
        self: Arc<Self>,
        tls: TlsClientConfig,
        root: Arc<RootState>,
        operator: OperatorId,
        budget: Arc<WorkBudget>,
    ) {
        let (mut delay, mut previous_error) = (MIN_RECONNECT_DELAY, String::new());
        loop {
            // A link that is dropped while it waits must leave no debt, so it is charged afterwards.
            while let Some(time) = budget.charge_cost(Duration::ZERO, Instant::now()) {
                sleep_until(time).await;
            }
            let started_at = Instant::now();
            budget.charge_cost(CONNECTION_COST, started_at);
            let result = self.run_connection(&tls, &root, operator, &budget).await;
            if started_at.elapsed() > MAX_RECONNECT_DELAY {
                delay = MIN_RECONNECT_DELAY;
            }
            self.close_link();
            let error = result.map_or_else(|error| error.to_string(), |()| "the server has closed the link".into());
            if error != previous_error {
                tracing::warn!(address = self.address, error, "no link to a scan server");
                previous_error = error;
            }
            sleep(delay).await;
            delay = MAX_RECONNECT_DELAY.min(2 * delay);
        }
    }

    fn open_link(&self, requests: &mpsc::Sender<Bytes>) {
        self.state.lock().get_or_insert_with(|| LinkState {
            avoidance: std::mem::take(&mut self.saved_avoidance.lock()),
            ..LinkState::new(requests.clone())
        });
    }

    /// Fails the pending requests.
    pub fn close_link(&self) {
        let Some(state) = self.state.lock().take() else { return };
        *self.saved_avoidance.lock() = state.avoidance;
        for query in state.pending_queries.into_values() {
            _ = query.events.send((query.tag, QueryEvent::Lost));
        }
        self.changes.notify_one();
    }

    /// The link counts as open from the server's first frame, which also shows that it has accepted the relay's certificate.
    async fn run_connection(
        self: &Arc<Self>,
        tls: &TlsClientConfig,
        root: &RootState,
        operator: OperatorId,
        budget: &WorkBudget,
    ) -> Result<(), BoxError> {
        let (requests, outgoing_frames) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        let handle_frame = |frame| {
            self.open_link(&requests);
            let cost = self.handle_frame(frame, root, operator)?;
            Ok(ReadPause(cost.and_then(|cost| budget.charge_cost(cost, Instant::now()))))
        };
        let record_bytes = |byte_count| self.update_liveness(|state| state.liveness.record_bytes(byte_count));
        tokio::select! {
            biased;
            result = run_relay_link(&self.address, tls, outgoing_frames, record_bytes, handle_frame) => result,
            error = self.monitor_replica(&requests) => Err(error.into()),
        }
    }

    /// Returns the reason to close the link.
    async fn monitor_replica(&self, requests: &mpsc::Sender<Bytes>) -> &'static str {
        let (mut heartbeats, mut keep_alives) = (interval(HEARTBEAT_INTERVAL), interval(KEEP_ALIVE_INTERVAL));
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        keep_alives.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let started_at = Instant::now();
        loop {
            tokio::select! {
                _ = heartbeats.tick() => {
                    if self.record_heartbeat_interval() > MAX_SILENT_HEARTBEAT_COUNT {
                        return "the server has stopped sending heartbeats";
                    }
                }
                now = keep_alives.tick() => {
                    _ = requests.try_send(encode(&LinkRequest::KeepAlive).into());
                    let oldest_request_time = match self.lock_state() {
                        Some(state) => state.pending_queries.values().map(|query| query.sent_at).min(),
                        None => Some(started_at),
                    };
                    if oldest_request_time.is_some_and(|time| now > time + MAX_QUERY_AGE) {
                        return "the server has left a request without a reply";
                    }
                }
            }
        }
    }

    /// Returns the number of intervals since the link's last progress.
    fn record_heartbeat_interval(&self) -> u32 {
        self.update_liveness(|state| state.liveness.record_interval())
    }

    /// Applies `update`, and reports it if the replica has become silent or down, or is no longer silent.
    fn update_liveness<T: Default>(&self, update: impl FnOnce(&mut LinkState) -> T) -> T {
        let Some(mut state) = self.lock_state() else { return T::default() };
        let previous_count = state.liveness.count_silent_intervals();
        let result = update(&mut state);
        let count = state.liveness.count_silent_intervals();
        if count > previous_count && [1, DOWN_HEARTBEAT_COUNT].contains(&count) {
            for query in state.pending_queries.values() {
                _ = query.events.send((query.tag, if count == 1 { QueryEvent::Silent } else { QueryEvent::Lost }));
            }
            self.changes.notify_one();
        } else if count < previous_count {
            self.changes.notify_one();
        }
        result
    }

    /// Returns the cost of `frame`, unless it is the reply to a pending request.
    fn handle_frame(
        self: &Arc<Self>,
        frame: Bytes,
        root: &RootState,
        operator: OperatorId,
    ) -> Result<Option<Duration>, BoxError> {
        let reply = LinkReply::decode_frame(&frame)?;
        let Some(mut state) = self.lock_state() else { return Ok(None) };
        let is_requested = match &reply {
            LinkReply::Answer { id, .. } | LinkReply::Refused { id, .. } => state.pending_queries.contains_key(id),
            LinkReply::Metadata { id, .. } => state.pending_metadata.contains_key(id),
            _ => false,
        };
        let cost = (!is_requested).then(|| estimate_frame_cost(&reply, frame.len()));
        if state.is_silent() || matches!(reply, LinkReply::Status(_) | LinkReply::Key(_) | LinkReply::Root(_)) {
            self.changes.notify_one();
        }
        state.liveness.record_frame();
        match reply {
            LinkReply::Heartbeat { credit, backlog_percent, received_id } => {
                (state.credit, state.backlog_percent) = (credit.min(MAX_CREDIT), backlog_percent);
                let last_request_id = state.last_request_id;
                state.liveness.record_heartbeat(received_id, last_request_id);
            }
            LinkReply::Status(status) => state.status = status,
            LinkReply::Key(key) => state.announced_key = Some(key),
            LinkReply::Root(update) => {
                state.root = KnownRoot::verify_update(&update, root).map(Arc::new);
                // The other links and this server's next frames bring the document if this copy is unusable.
                _ = root
                    .record_link_update(operator, update)
                    .inspect_err(|error| tracing::debug!(%error, "ignoring a root document"));
            }
            LinkReply::Metadata { id, reply } => {
                _ = state.pending_metadata.remove(&id).map(|sender| sender.send(reply))
            }
            LinkReply::Refused { id, refusal } => {
                if refusal == LinkRefusal::Query(Refusal::Overloaded) {
                    state.credit = 0;
                }
                state.finish_query(id, QueryEvent::Refused(refusal));
            }
            LinkReply::Answer { id, nonce, padded_answers } => {
                let event = QueryEvent::Answer { nonce, padded_answers: frame.slice_ref(padded_answers) };
                match state.pending_queries.get(&id).and_then(|query| query.stall) {
                    None => state.finish_query(id, event),
                    Some(stall) => self.finish_query_later(id, event, stall, state.requests.clone()),
                }
            }
        }
        Ok(cost)
    }

    /// The stalled reply stays pending and counts as a slow sample, as it would if the network had delayed it.
    fn finish_query_later(
        self: &Arc<Self>,
        id: RequestId,
        event: QueryEvent,
        stall: Duration,
        requests: mpsc::Sender<Bytes>,
    ) {
        let link = self.clone();
        tokio::spawn(async move {
            sleep(stall).await;
            if let Some(mut state) = link.lock_state().filter(|state| state.requests.same_channel(&requests)) {
                state.finish_query(id, event);
            }
        });
    }
}

impl LinkState {
    fn finish_query(&mut self, id: RequestId, event: QueryEvent) {
        let Some(query) = self.pending_queries.remove(&id) else { return };
        let (order, latency) =
            (&mut self.queue_orders[query.context.matrix], &mut self.latencies[query.context.matrix]);
        order.remove_query(id);
        if matches!(event, QueryEvent::Answer { .. }) {
            order.record_answer(query.sent_at, latency.get_mean());
            while let Some(id) = order.pop_overtaken_query() {
                let overtaken = &self.pending_queries[&id];
                _ = overtaken.events.send((overtaken.tag, QueryEvent::Overtaken));
            }
            if !query.context.is_full {
                let now = Instant::now();
                latency.record_sample(now - query.sent_at, now);
            }
        }
        // The receiver is gone if another replica has answered first, or if the reader has left.
        _ = query.events.send((query.tag, event));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;
    use tpir_protocol::sealing::{QueryContext, SealedQuery};
    use tpir_table::MatrixId;
    use tpir_transport::ClientId;

    use super::*;
    use crate::link::{CreditClaim, OutgoingQuery, QueryEventSender};

    fn create_query<'a>(
        link: &Link,
        client: Option<ClientId>,
        events: &'a QueryEventSender,
        tag: usize,
    ) -> OutgoingQuery<'a> {
        let context = QueryContext {
            version: 1,
            manifest_hash: [0; 32],
            matrix: MatrixId::Records,
            is_full: false,
            share_count: 1,
        };
        let sealed = SealedQuery { key_id: [0; 32], ciphertext: &[] };
        let credit = link.lock_state().unwrap().reserve_credit(&context, client);
        OutgoingQuery { context, sealed, credit, is_resend: false, stall: None, events, tag }
    }

    /// Runs one interval, in which a heartbeat confirms `received_id`.
    fn receive_heartbeat(link: &Link, received_id: RequestId) {
        link.update_liveness(|state| {
            state.liveness.record_frame();
            state.liveness.record_heartbeat(received_id, state.last_request_id);
        });
        link.record_heartbeat_interval();
    }

    #[tokio::test(start_paused = true)]
    async fn old_queries_are_a_backlog_until_an_answer_overtakes_them() {
        let link = Link::new(String::new(), Arc::default(), Arc::new(Semaphore::new(1 << 20)));
        let ((requests, _frames), (events, mut received_events)) = (mpsc::channel(1000), mpsc::unbounded_channel());
        link.open_link(&requests);
        let get_backlog = || link.lock_state().unwrap().estimate_backlog_percent(Instant::now());
        let send_query = |tag| link.send_query(create_query(&link, None, &events, tag), Instant::now()).unwrap();
        (0..8).for_each(|tag| _ = send_query(tag));
        // The first 50 ms count as the link's own latency.
        tokio::time::advance(Duration::from_millis(450)).await;
        assert_eq!(get_backlog(), 25);
        (8..40).for_each(|tag| _ = send_query(tag));
        assert_eq!(get_backlog(), 100);

        link.lock_state().unwrap().finish_query(9, QueryEvent::Answer { nonce: [0; 16], padded_answers: Bytes::new() });
        let events = std::iter::from_fn(|| received_events.try_recv().ok());
        let overtaken_tags = events.filter_map(|(tag, event)| matches!(event, QueryEvent::Overtaken).then_some(tag));
        assert_eq!((Vec::from_iter(overtaken_tags), get_backlog()), (Vec::from_iter(0..8), 0));
    }

    #[test]
    fn a_replica_whose_heartbeats_confirm_no_request_is_silent_until_one_does() {
        let link = Link::new(String::new(), Arc::default(), Arc::new(Semaphore::new(1 << 20)));
        let ((requests, _frames), (events, mut received_events)) = (mpsc::channel(1000), mpsc::unbounded_channel());
        link.open_link(&requests);
        let is_silent_after = |heartbeat_count, received_id| {
            (0..heartbeat_count).for_each(|_| receive_heartbeat(&link, received_id));
            link.lock_state().unwrap().is_silent()
        };
        assert!(!is_silent_after(100, 0));
        (0..2).for_each(|tag| _ = link.send_query(create_query(&link, None, &events, tag), Instant::now()));
        // The initial round trip of 50 ms allows two more heartbeats.
        assert_eq!(
            [(6, 0), (1, 0), (1, 1), (100, 2)].map(|(count, id)| is_silent_after(count, id)),
            [false, true, false, false]
        );
        assert!(matches!(received_events.try_recv(), Ok((_, QueryEvent::Silent))));
    }

    #[test]
    fn a_replica_that_is_silent_for_half_a_second_fails_its_queries() {
        for has_heartbeats in [false, true] {
            let link = Link::new(String::new(), Arc::default(), Arc::new(Semaphore::new(1 << 20)));
            let ((requests, _frames), (events, mut received_events)) = (mpsc::channel(1), mpsc::unbounded_channel());
            link.open_link(&requests);
            link.send_query(create_query(&link, None, &events, 0), Instant::now()).unwrap();
            let event_times = Vec::from_iter((1..100).filter_map(|interval_count| {
                if has_heartbeats {
                    receive_heartbeat(&link, 0);
                } else {
                    link.record_heartbeat_interval();
                }
                Some((interval_count, matches!(received_events.try_recv().ok()?.1, QueryEvent::Lost)))
            }));
            assert_eq!(event_times, if has_heartbeats { [(7, false), (22, true)] } else { [(5, false), (20, true)] });
        }
    }

    #[test]
    fn a_replica_stays_avoided_after_it_reconnects() {
        let link = Link::new(String::new(), Arc::default(), Arc::new(Semaphore::new(0)));
        let (requests, now) = (mpsc::channel(1).0, Instant::now());
        link.open_link(&requests);
        assert!(!link.lock_state().unwrap().avoidance.is_active(now));
        link.avoid_replica(now);
        link.close_link();
        link.open_link(&requests);
        assert!(link.lock_state().unwrap().avoidance.is_active(now));
    }

    #[test]
    fn a_client_that_abandons_its_queries_leaves_half_of_the_credit_until_they_are_answered() {
        let link = Link::new(String::new(), Arc::default(), Arc::new(Semaphore::new(1 << 20)));
        let (requests, _frames) = mpsc::channel(1000);
        *link.state.lock() = Some(LinkState { credit: 64, ..LinkState::new(requests) });
        let fill_credit = |name: Option<&str>| {
            let (client, events) = (name.map(ClientId::from_name), &mpsc::unbounded_channel().0);
            let send_query = || {
                link.lock_state()?.has_credit(CreditClaim::Ordinary(client), Instant::now()).then_some(())?;
                let query = create_query(&link, client, events, 0);
                link.send_query(query, Instant::now())
            };
            std::iter::from_fn(send_query).count()
        };
        assert_eq!([Some("first"), Some("first"), Some("second"), None].map(fill_credit), [32, 0, 16, 16]);
        (1..=64).for_each(|id| link.lock_state().unwrap().finish_query(id, QueryEvent::Lost));
        assert_eq!(fill_credit(Some("first")), 32);
    }
}

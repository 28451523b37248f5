//! Runs one client's planners on a virtual clock, and checks P2 and P4 for every lookup.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tpir_client::sans_io::{
    Exchange, ExchangeEvent, Floor, LookupOptions, Planner, PlannerStep, PreparedQuery, Reader, RelayExchange, Session,
    TitleSearch,
};
use tpir_client::{ClientConfig, EndpointPolicy, FetchedRow, Refusal, SearchResults};
use tpir_pir::OperatorId;
use tpir_protocol::relay::RelayedQuery;
use tpir_table::MatrixId;
use tpir_table::synthetic::generate_key;

use super::model::{Model, RelayedRequest, UNIX_ORIGIN};
use super::uplink::SharedUplink;
use crate::driver::{Response, START_TIME, SentRequest};
use crate::table::get_expected_record;

thread_local!(pub static SEED: Cell<u64> = const { Cell::new(0) });

/// A server's part of a TLS handshake with one small certificate.
const HANDSHAKE_BYTES: u64 = 700;

type Responder<'a> = Box<dyn FnMut(&RelayedRequest) -> Response + 'a>;

pub struct TestClient<'a> {
    pub reader: Reader,
    pub now: Duration,
    pub relay_requests: Vec<RelayedRequest>,
    /// Each with the time at which the planner offered it.
    pub query_prefixes: Vec<(Duration, Bytes)>,
    pub direct_requests: Vec<SentRequest>,
    /// The operators on the direct path.
    pub model: Model,
    pub respond: Responder<'a>,
    /// The next lookup or search takes it.
    pub prepared_query: Option<PreparedQuery>,
    pub wall_clock_offset_ms: i64,
    /// How late the client's timers fire.
    pub wake_delay: Duration,
    /// The client does not run during this time. Its timers then fire before it reads any reply.
    pub suspension: Range<Duration>,
    /// Whether the driver cancels its requests to relays before work on a key, as in a browser.
    pub cancels_relay_requests: bool,
    /// If present, the driver reports the bytes of a handshake this long before each reply of a relay.
    pub handshake_lead_time: Option<Duration>,
    /// If present, the driver reports this duration of a TCP handshake with each request to a relay.
    pub tcp_handshake_duration: Option<Duration>,
    /// If present, it delays the requests of [`Self::run_concurrent_lookups`] to relays.
    pub uplink: Option<SharedUplink<(usize, RelayExchange, Response)>>,
    wall_clock: Arc<Mutex<Duration>>,
    /// Each exchange is with the index of the concurrent lookup that has started it.
    replies: VecDeque<(Duration, (usize, AnyExchange), Response)>,
    lookup_index: usize,
}

enum AnyExchange {
    Operator(Exchange),
    Relay(RelayExchange),
}

pub fn generate_seed() -> [u8; 32] {
    blake3::hash(&SEED.replace(SEED.get() + 1).to_le_bytes()).into()
}

impl<'a> TestClient<'a> {
    pub fn new(model: &Model, direct_fallback: bool, respond: impl FnMut(&RelayedRequest) -> Response + 'a) -> Self {
        Self::from_config(model, &model.create_config(direct_fallback), EndpointPolicy::Sticky, respond)
    }

    /// `modify_response` gets each request with the honest relay's response.
    pub fn with_relays(
        model: &Model,
        (relay_count, direct_fallback): (usize, bool),
        mut modify_response: impl FnMut(&RelayedRequest, Response) -> Response + 'a,
    ) -> Self {
        let (config, mut relay) = (model.create_config_with_relays(relay_count, direct_fallback), model.clone());
        Self::from_config(model, &config, EndpointPolicy::Sticky, move |request| {
            modify_response(request, relay.handle_request(request))
        })
    }

    pub fn with_honest_relays(model: &Model, direct_fallback: bool) -> Self {
        let mut relay = model.clone();
        Self::new(model, direct_fallback, move |request| relay.handle_request(request))
    }

    pub fn from_config(
        model: &Model,
        config: &ClientConfig,
        policy: EndpointPolicy,
        respond: impl FnMut(&RelayedRequest) -> Response + 'a,
    ) -> Self {
        let wall_clock = Arc::<Mutex<Duration>>::default();
        let session_clock = wall_clock.clone();
        let session = Session::with_relays(config, policy, Arc::new(move || *session_clock.lock())).unwrap();
        Self {
            reader: Reader {
                session,
                floor: Floor::default(),
                timeout: LookupOptions::default().timeout,
                generate_seed,
            },
            now: START_TIME,
            relay_requests: Vec::new(),
            query_prefixes: Vec::new(),
            direct_requests: Vec::new(),
            model: model.clone(),
            respond: Box::new(respond),
            prepared_query: None,
            wall_clock_offset_ms: 0,
            wake_delay: Duration::ZERO,
            wall_clock,
            suspension: Range::default(),
            cancels_relay_requests: false,
            handshake_lead_time: None,
            tcp_handshake_duration: (policy != EndpointPolicy::Browser).then_some(Duration::from_millis(1)),
            uplink: None,
            replies: VecDeque::new(),
            lookup_index: 0,
        }
    }

    /// Returns the version of the result, and the lookup's latency.
    pub fn run_lookup(&mut self, key: &str) -> Result<(u64, Duration), Refusal> {
        let (started_at, floor) = (self.now, self.reader.floor.get());
        let outcome =
            self.fetch_row(self.reader.start_lookup(key.as_bytes(), 0, None, self.now))?.find_record().unwrap();
        assert!(outcome.record() == get_expected_record(key, outcome.version()).as_ref() && outcome.version() >= floor);
        Ok((outcome.version(), self.now - started_at))
    }

    /// Starts `lookup_count` lookups at intervals of `interval`, each with its own floor. Returns their latencies or refusals.
    pub fn run_concurrent_lookups(&mut self, lookup_count: u32, interval: Duration) -> Vec<Result<Duration, Refusal>> {
        let start_times = Vec::from_iter((0..lookup_count).map(|index| self.now + interval * index));
        let mut wake_times = Vec::from_iter(start_times.iter().copied().map(Some));
        let mut planners = Vec::from_iter(start_times.iter().map(|_| None));
        let mut results = Vec::from_iter(start_times.iter().map(|_| Ok(Duration::MAX)));
        while let Some((wake_time, mut index)) =
            wake_times.iter().zip(0..).filter_map(|(time, index)| Some(((*time)?, index))).min()
        {
            self.deliver_uploads(wake_time);
            let mut event = None;
            match self.replies.pop_front_if(|(time, ..)| *time <= wake_time) {
                Some((time, exchange, response)) => {
                    index = exchange.0;
                    event = Some(self.finish_exchange(time, exchange, response));
                }
                None => self.now = self.now.max(wake_time),
            }
            if wake_times.get(index).is_none_or(Option::is_none) || event.is_some() && planners[index].is_none() {
                continue;
            }
            let key = generate_key(index as u64);
            let planner = planners[index].get_or_insert_with(|| {
                Reader { floor: Floor::default(), ..self.reader.clone() }.start_lookup(
                    key.as_bytes(),
                    0,
                    None,
                    self.now,
                )
            });
            event.into_iter().for_each(|event| planner.handle_event(event));
            self.lookup_index = index;
            wake_times[index] = loop {
                match self.poll_planner(planner) {
                    PlannerStep::WaitUntil(time) => break Some(time),
                    PlannerStep::FindRecord(_) => continue,
                    PlannerStep::Refuse(refusal) => results[index] = Err(refusal),
                    _ => results[index] = Ok(self.now - start_times[index]),
                }
                break None;
            };
        }
        results
    }

    /// Runs the rounds of a preparation.
    pub fn load_metadata(&mut self, matrix: MatrixId) {
        for _ in 0..Session::MAX_RELAYED_PREPARATION_ROUND_COUNT {
            self.update_wall_clock();
            let exchanges = self.reader.session.prepare_relayed(&[matrix], generate_seed(), self.now);
            exchanges.into_iter().flatten().for_each(|exchange| self.send_to_relay(exchange));
            while let Some((time, exchange, response)) = self.replies.pop_front() {
                self.finish_exchange(time, exchange, response);
            }
        }
    }

    /// The reply to the early masks is delivered during the next operation, with the time of its arrival.
    pub fn prepare_query(&mut self, matrix: MatrixId) -> Option<PreparedQuery> {
        self.load_metadata(matrix);
        let (query, exchange) = self.reader.session.prepare_query(matrix, generate_seed(), self.now)?;
        exchange.into_iter().for_each(|exchange| self.send_to_relay(exchange));
        Some(query)
    }

    fn add_prepared_query(&mut self, planner: Planner) -> Planner {
        let Some(query) = self.prepared_query.take() else { return planner };
        while let Some((time, exchange, response)) = self.replies.pop_front_if(|(time, ..)| *time <= self.now) {
            self.finish_exchange(time, exchange, response);
        }
        planner.with_prepared_query(query)
    }

    pub fn fetch_row(&mut self, planner: Planner) -> Result<FetchedRow, Refusal> {
        let mut planner = self.add_prepared_query(planner);
        let mut last_row = None;
        while let PlannerStep::FindRecord(row) = self.run_planner(&mut planner)? {
            last_row = Some(row);
        }
        Ok(last_row.unwrap())
    }

    pub fn run_search(&mut self, term: &str) -> Result<SearchResults, Refusal> {
        let (mut planner, mut results) = (self.add_prepared_query(self.reader.start_search(self.now)), None);
        loop {
            match self.run_planner(&mut planner)? {
                PlannerStep::ChooseKeys { public_page } => {
                    planner.handle_keys(Some(TitleSearch::new(public_page).unwrap().choose_keys(term)), self.now);
                }
                PlannerStep::RankTitles { public_page, rows } => {
                    results = Some(TitleSearch::new(public_page).unwrap().rank_titles(term, rows).unwrap());
                }
                _ => return Ok(results.unwrap()),
            }
        }
    }

    pub fn list_queries(&self) -> Vec<RelayedQuery<'_>> {
        self.relay_requests.iter().filter_map(RelayedRequest::decode_query).collect()
    }

    /// Returns the members of every relayed query so far, in order.
    pub fn list_members(&self) -> Vec<OperatorId> {
        self.list_queries().iter().flat_map(|query| &query.members).map(|&(id, _)| id).collect()
    }

    /// Returns all that a relay or the network sees besides ciphertext.
    pub fn describe_traffic(&self) -> Vec<String> {
        let relayed = self.relay_requests.iter().map(|request| {
            let query = request.decode_query().map(|query| {
                let members = Vec::from_iter(query.members.iter().map(|(id, sealed)| (*id, sealed.ciphertext.len())));
                (query.context, query.answer_bytes, query.needs_view, members)
            });
            format!("{:?} {}{} {query:?}", request.time, request.url, request.path)
        });
        let direct = self
            .direct_requests
            .iter()
            .map(|sent| format!("{:?} {}{} {}", sent.time, sent.endpoint, sent.path, sent.body.len()));
        relayed.chain(direct).collect()
    }

    /// Returns the next step that depends on a key or ends the operation.
    pub fn run_planner(&mut self, planner: &mut Planner) -> Result<PlannerStep, Refusal> {
        loop {
            match self.poll_planner(planner) {
                PlannerStep::WaitUntil(time) => {
                    self.query_prefixes
                        .extend(planner.take_query_prefix().and_then(|request| Some((self.now, request.body?))));
                    self.deliver_next_reply(planner, time + self.wake_delay);
                }
                PlannerStep::Refuse(refusal) => return Err(refusal),
                step => {
                    if self.cancels_relay_requests {
                        self.cancel_relay_requests();
                    }
                    return Ok(step);
                }
            }
        }
    }

    fn cancel_relay_requests(&mut self) {
        for (time, exchange, response) in std::mem::take(&mut self.replies) {
            if let (_, AnyExchange::Relay(mut exchange)) = exchange {
                exchange.record_cancellation();
                exchange.finish(None, self.now);
            } else {
                self.replies.push_back((time, exchange, response));
            }
        }
    }

    /// Sends the planner's requests, and returns its next other step.
    fn poll_planner(&mut self, planner: &mut Planner) -> PlannerStep {
        loop {
            self.update_wall_clock();
            match planner.poll(self.now) {
                PlannerStep::Send(exchange) => {
                    let request = exchange.get_request();
                    let (operator, endpoint, body) =
                        (request.operator, request.endpoint.to_string(), request.body.clone());
                    let sent = SentRequest {
                        time: self.now,
                        operator,
                        endpoint,
                        path: request.path.into(),
                        body,
                        new_reader_id: None,
                    };
                    let response = self.model.create_server(operator).handle_request(&sent);
                    self.direct_requests.push(sent);
                    self.schedule_reply(exchange.get_deadline(), AnyExchange::Operator(exchange), response);
                }
                PlannerStep::SendToRelay(exchange) => self.send_to_relay(exchange),
                PlannerStep::PersistFloor(_) => {}
                step => return step,
            }
        }
    }

    fn update_wall_clock(&self) {
        let (time, offset) = (*UNIX_ORIGIN + self.now, Duration::from_millis(self.wall_clock_offset_ms.unsigned_abs()));
        *self.wall_clock.lock() = if self.wall_clock_offset_ms < 0 { time - offset } else { time + offset };
    }

    fn send_to_relay(&mut self, exchange: RelayExchange) {
        let request = exchange.get_request();
        let (url, path, body) = (request.base_url.to_string(), request.path.clone(), request.body.clone());
        let sent = RelayedRequest { time: self.now, url, path, body };
        let response = (self.respond)(&sent);
        assert!(response.body.as_ref().is_none_or(|body| body.len() <= request.max_reply_bytes));
        self.tcp_handshake_duration.into_iter().for_each(|duration| exchange.record_handshake(duration));
        if let Some(uplink) = &mut self.uplink {
            let body_bytes = sent.body.as_ref().map_or(0, Bytes::len);
            uplink.add_request(&sent.url, body_bytes, (self.lookup_index, exchange, response), self.now);
        } else {
            self.schedule_reply(exchange.get_deadline(), AnyExchange::Relay(exchange), response);
        }
        self.relay_requests.push(sent);
    }

    /// Schedules the replies to the requests that leave the uplink before `wake_time` and before the next reply.
    fn deliver_uploads(&mut self, wake_time: Duration) {
        loop {
            let end_time = self.replies.front().map_or(wake_time, |(time, ..)| wake_time.min(*time));
            let Some((time, request)) = self.uplink.as_mut().and_then(|uplink| uplink.pop_request(end_time)) else {
                return;
            };
            let (lookup_index, exchange, response) = request;
            (self.now, self.lookup_index) = (self.now.max(time), lookup_index);
            self.schedule_reply(exchange.get_deadline(), AnyExchange::Relay(exchange), response);
        }
    }

    fn schedule_reply(&mut self, deadline: Duration, exchange: AnyExchange, response: Response) {
        let time = self.now.saturating_add(response.delay).min(deadline);
        let response = if time < deadline { response } else { Response::CONNECTION_REFUSED };
        let exchange = (self.lookup_index, exchange);
        self.replies.insert(self.replies.partition_point(|(other, ..)| *other <= time), (time, exchange, response));
    }

    fn deliver_next_reply(&mut self, planner: &mut Planner, wake_time: Duration) {
        let next_time = self.replies.front().map_or(wake_time, |(time, ..)| wake_time.min(*time));
        if self.now < self.suspension.end && next_time >= self.suspension.start {
            return self.now = self.suspension.end;
        }
        self.report_handshakes(next_time);
        let Some((time, exchange, response)) = self.replies.pop_front_if(|(time, ..)| *time <= wake_time) else {
            assert!(wake_time > self.now, "the planner would spin");
            return self.now = wake_time;
        };
        planner.handle_event(self.finish_exchange(time, exchange, response));
    }

    /// Reports the handshakes that end after `self.now` and no later than `end_time`.
    fn report_handshakes(&mut self, end_time: Duration) {
        let Some(lead_time) = self.handshake_lead_time else { return };
        for (reply_time, (_, exchange), response) in &mut self.replies {
            let time = reply_time.saturating_sub(lead_time);
            if let AnyExchange::Relay(exchange) = exchange
                && response.body.is_some()
                && (self.now < time && time <= end_time)
            {
                exchange.record_connection_bytes(HANDSHAKE_BYTES, time);
            }
        }
    }

    fn finish_exchange(
        &mut self,
        time: Duration,
        (_, exchange): (usize, AnyExchange),
        response: Response,
    ) -> ExchangeEvent {
        self.now = self.now.max(time);
        let body = response.body.map(Into::into);
        match exchange {
            AnyExchange::Operator(exchange) => exchange.finish(body, time),
            AnyExchange::Relay(mut exchange) => {
                response.rate_limit.inspect(|&header| exchange.record_rate_limit(header, time));
                exchange.finish(body, time)
            }
        }
    }
}

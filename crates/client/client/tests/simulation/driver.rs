//! A discrete-event driver for one client. It checks P2, P4 and the sharing rules on every run.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_client::sans_io::{Floor, Lookup, LookupOptions, Request, RequestContext, Session, Step, VersionPin};
use tpir_client::{ClientConfig, EndpointPolicy, FetchedRow, Outcome, Refusal};
use tpir_pir::{OperatorId, QUORUM_SIZE};
use tpir_protocol::advice::Advice;
use tpir_protocol::lookup::{QUERY_PATH, QueryKind, QueryRequest};
use tpir_table::synthetic::generate_key;

use crate::table::{RECORD_COUNT, create_config, get_expected_record};

/// Late enough that a lagging operator has a full lease of history.
pub const START_TIME: Duration = Duration::from_secs(60);

/// Everything that an operator learns from one request.
#[derive(Clone)]
pub struct SentRequest {
    pub time: Duration,
    pub operator: OperatorId,
    pub endpoint: String,
    pub path: String,
    pub body: Bytes,
    /// Identifies the connection of a [`Reader::Cold`].
    pub new_reader_id: Option<usize>,
}

impl SentRequest {
    pub fn is_query(&self) -> bool {
        self.path == QUERY_PATH
    }

    pub fn get_query_kind(&self) -> Option<QueryKind> {
        self.decode_query().map(|query| query.kind)
    }

    pub fn is_resend(&self) -> bool {
        self.get_query_kind() == Some(QueryKind::Quorum { is_resend: true })
    }

    pub fn is_full_query(&self) -> bool {
        matches!(self.get_query_kind(), Some(QueryKind::Full { .. }))
    }

    pub fn decode_query(&self) -> Option<QueryRequest<'_>> {
        self.is_query().then(|| tpir_protocol::decode(&self.body).unwrap())
    }
}

pub struct Response {
    pub delay: Duration,
    pub body: Option<Vec<u8>>,
    pub advice: Option<Advice>,
    /// Whether the server resets the connection during its handshake.
    pub is_rejected: bool,
    /// Present if the status is 429. Holds the `Retry-After` header.
    pub rate_limit: Option<Option<&'static str>>,
}

impl Response {
    pub const CONNECTION_REFUSED: Self =
        Self { delay: Duration::from_millis(1), body: None, advice: None, is_rejected: false, rate_limit: None };
    pub const REJECTED: Self = Self { is_rejected: true, ..Self::CONNECTION_REFUSED };
    pub const SILENCE: Self = Self { delay: Duration::MAX, ..Self::CONNECTION_REFUSED };

    pub fn with_delay(self, delay: Duration) -> Self {
        Self { delay, ..self }
    }
}

#[derive(Clone, Debug)]
pub struct Completion {
    pub started_at: Duration,
    pub latency: Duration,
    pub result: Result<Outcome, Refusal>,
}

impl Completion {
    #[track_caller]
    pub fn get_outcome(&self) -> &Outcome {
        self.result.as_ref().unwrap()
    }
}

/// Who makes a lookup.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reader {
    /// The simulation's one client.
    Same,
    /// A new reader that shares the simulation's session, as a fork does.
    Warm,
    /// A new reader with no state.
    Cold,
    /// The simulation's one client, with a new [`VersionPin`] as in a search.
    Pinned,
    /// One of this many sessions that share the simulation's floor, as processes do.
    SharedFloor(usize),
}

enum Action {
    Start { key: String, reader: Reader },
    Wake,
    Deliver(Session, RequestContext, Response),
}

struct RunningLookup {
    lookup: Lookup,
    session: Session,
    reader: Reader,
    key: String,
    started_at: Duration,
    wake_at: Option<Duration>,
    update_ends_at: Option<Duration>,
}

pub struct Simulation<'a> {
    /// That of the cold readers.
    pub config: ClientConfig,
    pub session: Session,
    pub floor: Floor,
    /// Returns the floor that another process has stored at a time.
    pub get_stored_floor: fn(Duration) -> u64,
    /// The duration of an update that raises the stored floor. Callers share an update that has not started.
    pub storage_delay: Duration,
    /// The version of each such update, by the time at which it ends.
    updates: BTreeMap<Duration, u64>,
    sharing_sessions: BTreeMap<usize, Session>,
    /// Exceeds the number of results if the floor has overtaken a verified row.
    pub verified_row_count: usize,
    pub options: LookupOptions,
    pub rng: StdRng,
    pub now: Duration,
    pub requests: Vec<SentRequest>,
    respond: Box<dyn FnMut(&SentRequest) -> Response + 'a>,
    /// Keyed by time and insertion order. Each value names a lookup by the insertion order of its start.
    queue: BTreeMap<(Duration, usize), (usize, Action)>,
    action_count: usize,
    lookups: BTreeMap<usize, RunningLookup>,
    unfinished_count: usize,
    last_returned_version: u64,
    /// The operators that have replied with status 429.
    rate_limited_operators: Vec<OperatorId>,
}

impl<'a> Simulation<'a> {
    pub fn new(seed: u64, respond: impl FnMut(&SentRequest) -> Response + 'a) -> Self {
        Self {
            config: create_config(),
            session: Session::new(&create_config(), EndpointPolicy::Sticky).unwrap(),
            floor: Floor::default(),
            get_stored_floor: |_| 0,
            storage_delay: Duration::ZERO,
            updates: BTreeMap::new(),
            sharing_sessions: BTreeMap::new(),
            verified_row_count: 0,
            options: LookupOptions::default(),
            rng: StdRng::seed_from_u64(seed),
            now: START_TIME,
            requests: Vec::new(),
            respond: Box::new(respond),
            queue: BTreeMap::new(),
            action_count: 0,
            lookups: BTreeMap::new(),
            unfinished_count: 0,
            last_returned_version: 0,
            rate_limited_operators: Vec::new(),
        }
    }

    pub fn with_policy(self, policy: EndpointPolicy) -> Self {
        Self { session: Session::new(&create_config(), policy).unwrap(), ..self }
    }

    pub fn run_lookup(&mut self, key: &str) -> Completion {
        self.schedule_lookup(self.now, key.into(), Reader::Same);
        self.run_until_complete().remove(0)
    }

    /// Runs `count` lookups of present and absent keys, one every `interval`. Returns them in order of completion.
    pub fn run_lookups(&mut self, count: u32, interval: Duration) -> Vec<Completion> {
        for index in 0..count {
            let key = generate_key(self.rng.random_range(0..RECORD_COUNT * 5 / 4));
            self.schedule_lookup(self.now + interval * index, key, Reader::Same);
        }
        let completions = self.run_until_complete();
        assert!(!self.has_repeated_share());
        completions
    }

    /// Like [`Self::run_lookups`], for one `key`.
    pub fn repeat_lookup(&mut self, key: &str, reader: Reader, count: u32, interval: Duration) -> Vec<Completion> {
        (0..count).for_each(|index| self.schedule_lookup(self.now + interval * index, key.into(), reader));
        self.run_until_complete()
    }

    /// Like [`Self::run_lookups`], with Poisson arrivals. Each of `stages` is a rate per second and its duration in seconds.
    pub fn run_poisson_lookups(&mut self, stages: &[(f64, f64)], reader: Reader) -> Vec<Completion> {
        let (mut seconds, mut end_seconds) = (0.0, 0.0);
        for &(rate, duration_seconds) in stages {
            end_seconds += duration_seconds;
            while seconds < end_seconds {
                let key = generate_key(self.rng.random_range(0..RECORD_COUNT * 5 / 4));
                self.schedule_lookup(self.now + Duration::from_secs_f64(seconds), key, reader);
                seconds -= (1.0 - self.rng.random::<f64>()).ln() / rate;
            }
        }
        let completions = self.run_until_complete();
        assert!(!self.has_repeated_share());
        completions
    }

    pub fn count_requests(&self, path: &str) -> usize {
        self.requests.iter().filter(|request| request.path == path).count()
    }

    /// Resends do not count, provided that they repeat what the same operator has received.
    pub fn has_repeated_share(&self) -> bool {
        let mut recipients = HashMap::new();
        self.requests.iter().any(|request| {
            let expected_recipient = request.is_resend().then_some(request.operator);
            request
                .decode_query()
                .is_some_and(|query| recipients.insert(query.share, request.operator) != expected_recipient)
        })
    }

    fn schedule_lookup(&mut self, time: Duration, key: String, reader: Reader) {
        self.unfinished_count += 1;
        self.schedule_action(time, self.action_count, Action::Start { key, reader });
    }

    fn schedule_action(&mut self, time: Duration, lookup_id: usize, action: Action) {
        self.queue.insert((time, self.action_count), (lookup_id, action));
        self.action_count += 1;
    }

    fn run_until_complete(&mut self) -> Vec<Completion> {
        let mut completions = Vec::new();
        while self.unfinished_count > 0 {
            let ((now, _), (lookup_id, action)) = self.queue.pop_first().expect("an unfinished lookup has a timer");
            self.now = now;
            match action {
                Action::Start { key, reader } => {
                    let (session, floor) = match reader {
                        Reader::Cold => (Session::new(&self.config, EndpointPolicy::Sticky).unwrap(), Floor::default()),
                        Reader::Warm => (self.session.clone(), Floor::default()),
                        Reader::Same | Reader::Pinned => (self.session.clone(), self.floor.clone()),
                        Reader::SharedFloor(session_count) => {
                            let create_session = || Session::new(&self.config, EndpointPolicy::Sticky).unwrap();
                            let entry = self.sharing_sessions.entry(lookup_id % session_count);
                            (entry.or_insert_with(create_session).clone(), self.floor.clone())
                        }
                    };
                    let lookup =
                        Lookup::new(session.clone(), floor, key.as_bytes(), self.options, self.rng.random(), now);
                    let lookup = if reader == Reader::Pinned { lookup.with_pin(VersionPin::default()) } else { lookup };
                    self.lookups.insert(
                        lookup_id,
                        RunningLookup {
                            lookup,
                            session,
                            reader,
                            key,
                            started_at: now,
                            wake_at: None,
                            update_ends_at: None,
                        },
                    );
                }
                Action::Deliver(session, context, Response { body, advice, is_rejected, rate_limit, .. }) => {
                    rate_limit.inspect(|&retry_after| session.handle_rate_limit(&context, retry_after, now));
                    if is_rejected {
                        session.handle_rejection(&context, now);
                    }
                    advice.inspect(|advice| session.handle_advice(&context, &advice.to_string(), now));
                    let event = session.handle_reply(context, body.map(Bytes::from), now);
                    self.lookups.entry(lookup_id).and_modify(|running| running.lookup.handle_event(event));
                }
                Action::Wake if self.lookups.get(&lookup_id).is_some_and(|running| running.wake_at == Some(now)) => {}
                Action::Wake => continue,
            }
            let first_request_index = self.requests.len();
            completions.extend(self.poll_lookup(lookup_id));
            let omitted = [self.list_removed_operators(), self.rate_limited_operators.clone()].concat();
            assert_attempts_are_complete(&self.requests[first_request_index..], &omitted);
        }
        completions
    }

    /// Returns the operators in use whose descriptors the newest root document does not list.
    fn list_removed_operators(&self) -> Vec<OperatorId> {
        if self.session.get_trust_revision() == 0 {
            return Vec::new();
        }
        let trust = self.session.get_trust();
        let removed = trust
            .operators
            .iter()
            .filter(|operator| trust.root.operator_hashes.get(operator.id.index()) != Some(&operator.compute_hash()));
        removed.map(|operator| operator.id).collect()
    }

    fn poll_lookup(&mut self, lookup_id: usize) -> Option<Completion> {
        if self.lookups.get(&lookup_id)?.update_ends_at > Some(self.now) {
            return None;
        }
        let mut running = self.lookups.remove(&lookup_id)?;
        if let Some(time) = running.update_ends_at.take() {
            self.floor.raise(self.updates[&time]);
        }
        loop {
            match running.lookup.poll(self.now) {
                Step::Send(request) => self.send_request(lookup_id, &running, request),
                Step::PersistFloor(version) if version > self.floor.get() && !self.storage_delay.is_zero() => {
                    let time = self.join_update(version);
                    (running.wake_at, running.update_ends_at) = (Some(time), Some(time));
                    self.lookups.insert(lookup_id, running);
                    self.schedule_action(time, lookup_id, Action::Wake);
                    return None;
                }
                Step::PersistFloor(_) => _ = self.floor.raise((self.get_stored_floor)(self.now)),
                Step::Verified(_) => self.verified_row_count += 1,
                Step::WaitUntil(time) => {
                    assert!(time > self.now, "the lookup would busy-loop");
                    running.wake_at = Some(time);
                    self.lookups.insert(lookup_id, running);
                    self.schedule_action(time, lookup_id, Action::Wake);
                    return None;
                }
                Step::Done(row) => {
                    let result = row.and_then(FetchedRow::find_record);
                    if let Ok(outcome) = &result {
                        assert_eq!(outcome.record(), get_expected_record(&running.key, outcome.version()).as_ref());
                        assert!(
                            running.reader != Reader::Same || outcome.version() >= self.last_returned_version,
                            "the version went backwards"
                        );
                        self.last_returned_version = outcome.version();
                    }
                    self.unfinished_count -= 1;
                    let started_at = running.started_at;
                    return Some(Completion { started_at, latency: self.now - started_at, result });
                }
            }
        }
    }

    /// Returns when the update ends.
    fn join_update(&mut self, version: u64) -> Duration {
        let last_end = self.updates.last_key_value().map_or(self.now, |(&time, _)| time.max(self.now));
        let has_started = last_end <= self.now + self.storage_delay;
        let end = if has_started { last_end + self.storage_delay } else { last_end };
        self.updates.entry(end).and_modify(|stored| *stored = version.max(*stored)).or_insert(version);
        end
    }

    fn send_request(&mut self, lookup_id: usize, running: &RunningLookup, request: Request) {
        let (session, new_reader_id) = (running.session.clone(), (running.reader == Reader::Cold).then_some(lookup_id));
        let Request { operator, endpoint, path, body, max_reply_bytes, idle_timeout: timeout, context, .. } = request;
        let sent = SentRequest {
            time: self.now,
            operator,
            endpoint: endpoint.to_string(),
            path: path.into(),
            body,
            new_reader_id,
        };
        let mut response = (self.respond)(&sent);
        let delay = response.delay;
        response.body.take_if(|body| delay > timeout || body.len() > max_reply_bytes);
        self.rate_limited_operators.extend(response.rate_limit.map(|_| operator));
        self.schedule_action(self.now + delay.min(timeout), lookup_id, Action::Deliver(session, context, response));
        self.requests.push(sent);
    }
}

/// Checks the requests of one poll: a quorum query reaches five operators, and a full query all seven but `omitted` ones.
fn assert_attempts_are_complete(requests: &[SentRequest], omitted: &[OperatorId]) {
    let queries: Vec<_> = requests.iter().filter(|request| request.is_query() && !request.is_resend()).collect();
    for attempt in queries.chunk_by(|left, right| left.operator < right.operator) {
        let is_queried = |id| attempt.iter().any(|request| request.operator == id);
        if attempt[0].is_full_query() {
            assert_eq!(OperatorId::all().find(|id| !omitted.contains(id) && !is_queried(*id)), None);
        } else {
            assert_eq!(attempt.len(), QUORUM_SIZE);
        }
        let queries = attempt.iter().filter_map(|request| request.decode_query());
        assert_eq!(
            queries.map(|query| (query.priority, query.manifest_hash, query.kind)).collect::<HashSet<_>>().len(),
            1
        );
    }
}

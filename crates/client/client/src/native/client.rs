//! The asynchronous client.

use std::future::ready;
use std::mem;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use arc_swap::ArcSwap;
use bytes::Bytes;
use http::Method;
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::TaskTracker;

use super::decoder::{Budget, Decoder, PendingOutput};
use super::exchange::await_reply;
use super::floor_file::FloorFile;
use super::lookup_queue::{LookupQueue, QueueFull};
use super::process_local::ProcessLocal;
use super::reservation_directory::ReservationDirectory;
use super::root_directory::RootDirectory;
use super::stall_monitor::StallMonitor;
use super::transport::{HandshakeObserver, ReplyByteCounter};
use super::worker::{extend_timeout, run_with_margin};
use super::{ClientError, ClientFactory, ClientOptions, Transport, TransportReply};
use crate::sans_io::{
    EndpointPolicy, Exchange, ExchangeEvent, Floor, InvalidConfig, Planner, PlannerStep, Reader, RelayExchange,
    RelayRequest, Request, RootRecord, Session,
};
use crate::{ClientConfig, FetchedRow, NetError, Outcome, Refusal, RefusalReason};

/// The time that [`Client::get`] allows for decoding a record, besides [`FetchedRow::compute_decoding_delay`]. Decoding
/// takes microseconds, but one preemption can take 10 ms.
const DECODING_TIMEOUT: Duration = Duration::from_millis(20);
/// The part of [`DECODING_TIMEOUT`] that decoding takes at most without a preemption.
const DECODING_DURATION: Duration = Duration::from_micros(250);
/// Replaces [`DECODING_TIMEOUT`] under [`ClientOptions::accepts_late_results`].
const DECODING_MARGIN: Duration = Duration::from_millis(1);
/// The floor is stored within the lookup's timeout, or within this time if less remains.
const MIN_STORAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// A lookup that the client's own queue refuses may be repeated after one to two times this.
const MIN_RETRY_AFTER: Duration = Duration::from_secs(1);

/// A reader of one table. Clones share the connections and the floor. Lookups run inside a tokio runtime.
#[derive(Clone)]
pub struct Client {
    shared: Arc<ProcessLocal<Shared>>,
    state: Arc<ProcessLocal<ClientState>>,
    decoder: Arc<ProcessLocal<Decoder>>,
    clock_origin: Instant,
    pub(super) accepts_late_results: bool,
}

/// What the clones of a client share, and its [`Client::fork`]s do not.
pub(super) struct ClientState {
    pub(super) reader: Reader,
    /// At least the version of every returned result. A child process reads it without a lock.
    floor_snapshot: AtomicU64,
    floor_file: Option<FloorFile>,
    reservation_directory: Option<ReservationDirectory>,
}

struct Shared {
    config: Arc<ClientConfig>,
    options: ClientOptions,
    /// The session's record at `transport_revision`. A child process reads it without a lock.
    root_snapshot: ArcSwap<RootRecord>,
    session: Session,
    transport: Arc<dyn Transport>,
    /// The session's trust revision that `transport` has received.
    transport_revision: watch::Sender<u32>,
    root_directory: Option<RootDirectory>,
    lookup_permits: LookupQueue,
    clock_origin: Instant,
    request_tasks: TaskTracker,
    stall_monitor: StallMonitor,
}

impl Client {
    /// How much sooner [`Self::get`] returns a record under [`ClientOptions::accepts_late_results`].
    pub const LATE_RESULT_SAVING: Duration = DECODING_TIMEOUT.saturating_sub(DECODING_MARGIN);

    /// Creates a client from a `client.toml` file.
    pub fn from_config_file(path: impl AsRef<Path>) -> Result<Self, ClientError> {
        Self::new(&tpir_files::load_config(path.as_ref())?)
    }

    /// Creates a client with default options and the configuration's floor file. See [`ClientFactory`] for others.
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        let factory = ClientFactory::new(config)?;
        let options = ClientOptions { floor_file: config.floor_file.clone(), ..ClientOptions::default() };
        factory.create_client(Arc::new(factory.create_transport(Arc::default())), options)
    }

    pub(super) fn from_parts(
        config: Arc<ClientConfig>,
        session: Session,
        transport: Arc<dyn Transport>,
        (floor, floor_file, root_directory): (u64, Option<FloorFile>, Option<RootDirectory>),
        decoder: Arc<ProcessLocal<Decoder>>,
        options: ClientOptions,
    ) -> Self {
        let (clock_origin, accepts_late_results) = (Instant::now(), options.accepts_late_results);
        let shared = Shared::new(config, options, session, transport, root_directory, clock_origin);
        let state = Arc::new(ProcessLocal::new(ClientState::new(&shared, floor, floor_file)));
        Self { shared: Arc::new(ProcessLocal::new(shared)), state, decoder, clock_origin, accepts_late_results }
    }

    fn get_shared(&self) -> Arc<Shared> {
        self.shared.get_or_recreate(Shared::recreate_in_child)
    }

    pub(super) fn get_state(&self) -> Arc<ClientState> {
        self.state.get_or_recreate(|ClientState { floor_snapshot, floor_file, .. }| {
            let floor_file = floor_file.as_ref().map(FloorFile::recreate_in_child);
            ClientState::new(&self.get_shared(), floor_snapshot.load(Ordering::SeqCst), floor_file)
        })
    }

    /// Returns a separate logical client, with its own in-memory floor of 0, that shares this one's connections
    /// and knowledge of versions.
    pub fn fork(&self) -> Self {
        Self { state: Arc::new(ProcessLocal::new(ClientState::new(&self.get_shared(), 0, None))), ..self.clone() }
    }

    /// Returns [`ClientOptions::accepts_late_results`].
    pub fn accepts_late_results(&self) -> bool {
        self.accepts_late_results
    }

    /// Returns the version below which this client returns no result.
    pub fn get_floor(&self) -> u64 {
        self.get_state().reader.floor.get()
    }

    /// Returns whether the operators have changed in a way that this client cannot follow. Lookups may still
    /// succeed, with fewer operators to spare. See [`crate::OUTDATED_CONFIG_MESSAGE`].
    pub fn is_config_outdated(&self) -> bool {
        self.get_shared().session.is_config_outdated()
    }

    /// Privately fetches the record with `key`. Requests already sent complete even if the future is dropped.
    ///
    /// It decodes the record on another thread and returns at a deadline that is the same for every key, so the time of
    /// the caller's next request or close does not show how long that took. A later record is refused with
    /// [`RefusalReason::DecodingTimedOut`], and [`Self::wait_for_record`] then returns it without another query.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Outcome, Refusal> {
        self.get_with_min_version(key, 0).await
    }

    /// Like [`Self::get`], but waits until five operators serve `min_version` or a later version.
    pub async fn get_with_min_version(&self, key: impl AsRef<[u8]>, min_version: u64) -> Result<Outcome, Refusal> {
        self.get_decoded(key.as_ref(), min_version, |outcome, _| outcome, DECODING_DURATION).await
    }

    /// Like [`Self::get_with_min_version`], and also runs `convert` on the other thread before the deadline. Its second
    /// argument is [`FetchedRow::max_value_bytes`].
    pub async fn get_converted<T: Send + 'static>(
        &self,
        key: impl AsRef<[u8]>,
        min_version: u64,
        convert: fn(Outcome, u32) -> T,
    ) -> Result<T, Refusal> {
        self.get_decoded(key.as_ref(), min_version, convert, DECODING_TIMEOUT).await
    }

    /// `work_duration` is the [`Budget::work_duration`] of decoding a small row and calling `convert`.
    async fn get_decoded<T: Send + 'static>(
        &self,
        key: &[u8],
        min_version: u64,
        convert: fn(Outcome, u32) -> T,
        work_duration: Duration,
    ) -> Result<T, Refusal> {
        let _sampling = (!self.accepts_late_results).then(|| self.start_stall_sampling());
        let mut planner = self.get_state().reader.start_lookup(key, min_version, None, self.get_time());
        self.import_root_records().await?;
        let (mut result, mut version) = (None, 0);
        while let (PlannerStep::FindRecord(row), permit) = self.run_planner_with_permit(&mut planner).await? {
            let (delay, max_value_bytes, overtaken_result) =
                (row.compute_decoding_delay(), row.max_value_bytes(), result.take());
            version = row.version();
            let decode_row = move |row: FetchedRow| {
                // Freeing a record takes a time that depends on its size.
                drop(overtaken_result);
                row.find_record().map(|outcome| convert(outcome, max_value_bytes))
            };
            result = if self.accepts_late_results {
                drop(permit);
                Some(Ok(run_with_margin(DECODING_MARGIN + delay, || decode_row(row)).await))
            } else {
                let budget = Budget { timeout: DECODING_TIMEOUT + delay, work_duration: work_duration + delay };
                Some(self.run_hidden_work(budget, permit, || row.prepare_decoder(), decode_row).await)
            };
        }
        let result = result.expect("a lookup returns only after a row has verified");
        result.map_err(|output| self.create_late_refusal(output, version, planner.get_attempt_count()))?
    }

    /// Performs the network phase of [`Self::get_with_min_version`], and leaves the parsing of the row to the caller.
    pub async fn fetch_row(&self, key: impl AsRef<[u8]>, min_version: u64) -> Result<FetchedRow, Refusal> {
        self.run_lookup(key.as_ref(), min_version, || ready(())).await
    }

    pub(super) fn get_time(&self) -> Duration {
        self.clock_origin.elapsed()
    }

    /// Awaits `delay_row` between the verification of a row and the last check of the floor.
    pub(super) async fn run_lookup<F: Future<Output = ()>>(
        &self,
        key: &[u8],
        min_version: u64,
        delay_row: impl Fn() -> F,
    ) -> Result<FetchedRow, Refusal> {
        let planner = &mut self.get_state().reader.start_lookup(key, min_version, None, self.get_time());
        self.import_root_records().await?;
        let mut last_row = None;
        while let PlannerStep::FindRecord(row) = self.run_planner(planner).await? {
            last_row = Some(row);
            delay_row().await;
        }
        Ok(last_row.expect("a lookup returns only after a row has verified"))
    }

    /// Precedes each operation, since another process may have stored a retirement or the removal of an operator.
    pub(super) async fn import_root_records(&self) -> Result<(), Refusal> {
        let shared = self.get_shared();
        let Some(directory) = &shared.root_directory else { return Ok(()) };
        let duration = shared.options.lookup_timeout.max(MIN_STORAGE_TIMEOUT);
        let result = timeout(duration, directory.import_new_records(&shared.session)).await;
        shared.update_transport();
        let result = result.unwrap_or_else(|_| Err(format!("reading the root records timed out after {duration:.1?}")));
        result.map_err(|message| Refusal::new(RefusalReason::FloorStorage(message), 0))
    }

    pub(super) fn start_stall_sampling(&self) -> Arc<()> {
        self.get_shared().stall_monitor.start_sampling()
    }

    /// Calls [`Decoder::run_before_deadline`] with a timeout that allows for this process's recent suspensions.
    ///
    /// The job keeps the lookup's `permit` until its thread has started, which bounds the decoder's queue.
    pub(super) async fn run_hidden_work<P: 'static, T: Send + 'static>(
        &self,
        budget: Budget,
        permit: Option<OwnedSemaphorePermit>,
        prepare: impl FnOnce() -> P + Send + 'static,
        work: impl FnOnce(P) -> T + Send + 'static,
    ) -> Result<T, PendingOutput<T>> {
        let is_contended = self.get_state().reader.floor.is_contended(self.get_time());
        let stall_duration =
            if is_contended { Duration::ZERO } else { self.get_shared().stall_monitor.estimate_stall_duration() };
        let budget = Budget { timeout: extend_timeout(budget.timeout, stall_duration), ..budget };
        let prepare = || {
            drop(permit);
            prepare()
        };
        self.decoder.get_or_recreate(|_| Decoder::default()).run_before_deadline(budget, prepare, work).await
    }

    /// Performs the steps of `planner` up to the next one that depends on a key or returns the result, and returns that one.
    pub(super) async fn run_planner(&self, planner: &mut Planner) -> Result<PlannerStep, Refusal> {
        Ok(self.run_planner_with_permit(planner).await?.0)
    }

    /// Like [`Self::run_planner`], and also returns the operation's permit from the [`LookupQueue`].
    pub(super) async fn run_planner_with_permit(
        &self,
        planner: &mut Planner,
    ) -> Result<(PlannerStep, Option<OwnedSemaphorePermit>), Refusal> {
        let (shared, state) = (self.get_shared(), self.get_state());
        let Shared { clock_origin, lookup_permits, request_tasks, .. } = &*shared;
        let ClientState { reader: Reader { floor, .. }, floor_snapshot, reservation_directory, .. } = &*state;
        let _exchange = reservation_directory.as_ref().map(|directory| directory.start_exchange(floor, *clock_origin));
        // Without a permit the deadline has passed, so the first poll refuses the lookup.
        // A verified result needs none, and may be waiting for an operation that does.
        let permit = match planner.get_verified_version() {
            Some(_) => Ok(None),
            None => lookup_permits.acquire_permit(planner.get_deadline().saturating_sub(self.get_time())).await,
        };
        let (permit, started_at) = (permit.map_err(|QueueFull| create_overload_refusal())?, Instant::now());
        let (event_sender, mut events) = mpsc::unbounded_channel();
        loop {
            match planner.poll(self.get_time()) {
                PlannerStep::Send(exchange) => {
                    request_tasks.spawn(shared.clone().run_exchange(exchange, event_sender.clone()));
                }
                PlannerStep::SendToRelay(exchange) => {
                    request_tasks.spawn(shared.clone().run_relay_exchange(exchange, event_sender.clone()));
                }
                PlannerStep::WaitUntil(time) => {
                    let mut next_event = timeout_at(*clock_origin + time, events.recv()).await.ok().flatten();
                    while let Some(event) = next_event {
                        planner.handle_event(event);
                        next_event = events.try_recv().ok();
                    }
                }
                PlannerStep::PersistFloor(version) => {
                    let duration = planner.get_deadline().saturating_sub(self.get_time()).max(MIN_STORAGE_TIMEOUT);
                    let result = timeout(duration, self.persist_floor(version)).await;
                    let result = result.unwrap_or_else(|_| Err(format!("the update timed out after {duration:.1?}")));
                    let attempt_count = planner.get_attempt_count();
                    result.map_err(|message| Refusal::new(RefusalReason::FloorStorage(message), attempt_count))?;
                }
                PlannerStep::Refuse(refusal) => return Err(refusal),
                step => {
                    floor_snapshot.fetch_max(floor.get(), Ordering::SeqCst);
                    permit.iter().for_each(|_| lookup_permits.record_service_time(started_at.elapsed()));
                    return Ok((step, permit));
                }
            }
        }
    }

    pub(super) async fn persist_floor(&self, version: u64) -> Result<(), String> {
        self.get_shared().save_root_record().await?;
        let state = self.get_state();
        if let Some(floor_file) = &state.floor_file {
            state.reader.floor.raise(floor_file.raise_version(version).await?);
        }
        Ok(())
    }

    /// Waits until no request is outstanding. A lookup returns on five answers and leaves any other request running.
    pub async fn wait_until_idle(&self) {
        self.get_shared().request_tasks.wait().await;
    }
}

impl ClientState {
    fn new(shared: &Shared, floor: u64, floor_file: Option<FloorFile>) -> Self {
        let (session, timeout) = (shared.session.clone(), shared.options.lookup_timeout);
        Self {
            reader: Reader { session, floor: Floor::new(floor), timeout, generate_seed },
            floor_snapshot: floor.into(),
            reservation_directory: floor_file.as_ref().map(|file| ReservationDirectory::new(file.get_path())),
            floor_file,
        }
    }
}

impl Shared {
    fn new(
        config: Arc<ClientConfig>,
        options: ClientOptions,
        session: Session,
        transport: Arc<dyn Transport>,
        root_directory: Option<RootDirectory>,
        clock_origin: Instant,
    ) -> Self {
        // A closed tracker still accepts tasks; closing only lets `wait` return when there are none.
        let request_tasks = TaskTracker::new();
        request_tasks.close();
        Self {
            lookup_permits: LookupQueue::new(options.max_concurrent_lookups.get()),
            root_snapshot: ArcSwap::from_pointee(session.export_root_record()),
            config,
            options,
            session,
            transport,
            transport_revision: watch::Sender::new(0),
            root_directory,
            clock_origin,
            request_tasks,
            stall_monitor: StallMonitor::default(),
        }
    }

    fn recreate_in_child(&self) -> Self {
        let Self { config, options, root_snapshot, transport, root_directory, clock_origin, .. } = self;
        let session = create_session(config, options.endpoint_policy).expect("the parent has validated `config`");
        let record = root_snapshot.load_full();
        session.import_root_records(std::slice::from_ref(&*record)).expect("the parent has exported this record");
        let root_directory = root_directory.as_ref().map(RootDirectory::recreate_in_child);
        Self::new(config.clone(), options.clone(), session, transport.clone(), root_directory, *clock_origin)
    }

    async fn run_exchange(self: Arc<Self>, mut exchange: Exchange, event_sender: mpsc::UnboundedSender<ExchangeEvent>) {
        self.update_transport();
        let result = self.await_operator(&mut exchange).await;
        match &result {
            Err(NetError::Rejected { .. }) => exchange.record_rejection(self.clock_origin.elapsed()),
            Err(NetError::RateLimited { retry_after }) => {
                exchange.record_rate_limit(retry_after.as_deref(), self.clock_origin.elapsed());
            }
            _ => {}
        }
        let Request { operator, endpoint, path, .. } = exchange.get_request();
        let result = result.inspect_err(|error| tracing::debug!(%operator, ?endpoint, path, %error, "request failed"));
        let event = exchange.finish(result.ok(), self.clock_origin.elapsed());
        self.update_transport();
        // The receiver is gone once the lookup has ended; the session still uses the reply's status.
        _ = event_sender.send(event);
        // A lookup that is refused stores no floor. One that succeeds retries this and reports the error.
        _ = self.save_root_record().await;
    }

    fn update_transport(&self) {
        self.transport_revision.send_if_modified(|transport_revision| {
            let revision = self.session.get_trust_revision();
            let has_changed = mem::replace(transport_revision, revision) != revision;
            if has_changed {
                self.root_snapshot.store(Arc::new(self.session.export_root_record()));
                self.transport.update_trust(&self.session.get_trust());
            }
            has_changed
        });
    }

    async fn save_root_record(&self) -> Result<(), String> {
        let Some(directory) = &self.root_directory else { return Ok(()) };
        directory.save_record(&self.session).await
    }

    async fn await_operator(&self, exchange: &mut Exchange) -> Result<Bytes, NetError> {
        let &Request { operator, ref endpoint, path, ref body, max_reply_bytes, .. } = exchange.get_request();
        let (endpoint, body, revisions) = (endpoint.clone(), body.clone(), self.transport_revision.subscribe());
        let send_request = || self.transport.post(operator, &endpoint, path, body, max_reply_bytes);
        let count_bytes = || self.transport.count_received_bytes(operator, &endpoint);
        let TransportReply { body, advice } =
            await_reply(exchange, send_request, count_bytes, revisions, self.clock_origin).await?;
        advice.inspect(|header| exchange.record_advice(header, self.clock_origin.elapsed()));
        Ok(body)
    }

    async fn run_relay_exchange(
        self: Arc<Self>,
        mut exchange: RelayExchange,
        event_sender: mpsc::UnboundedSender<ExchangeEvent>,
    ) {
        // The lookup may just have learned a root document from the relay's view.
        self.update_transport();
        let result = self.await_relay(&mut exchange).await;
        if let Err(NetError::RateLimited { retry_after }) = &result {
            exchange.record_rate_limit(retry_after.as_deref(), self.clock_origin.elapsed());
        }
        let RelayRequest { base_url, path, .. } = exchange.get_request();
        let result = result.inspect_err(|error| tracing::debug!(?base_url, path, %error, "request to a relay failed"));
        _ = event_sender.send(exchange.finish(result.ok(), self.clock_origin.elapsed()));
        _ = self.save_root_record().await;
    }

    async fn await_relay(&self, exchange: &mut RelayExchange) -> Result<Bytes, NetError> {
        let &RelayRequest { ref base_url, ref path, ref body, max_reply_bytes } = exchange.get_request();
        let builder = http::Request::builder().method(if body.is_some() { Method::POST } else { Method::GET });
        let (counter, observer) = (ReplyByteCounter::default(), HandshakeObserver::default());
        let builder = builder.uri(format!("{base_url}{path}")).extension(counter.clone()).extension(observer.clone());
        let request = builder.body(body.clone().unwrap_or_default())?;
        let (base_url, revisions) = (base_url.clone(), self.transport_revision.subscribe());
        let send_request = || self.transport.fetch_from_relay(&base_url, request, max_reply_bytes);
        let count_bytes = || self.transport.count_relay_bytes(&base_url);
        Ok(await_reply(&mut (exchange, counter, observer), send_request, count_bytes, revisions, self.clock_origin)
            .await?
            .body)
    }
}

/// Returns a session that uses the relays of `config`, with the system's wall clock.
pub(super) fn create_session(config: &ClientConfig, policy: EndpointPolicy) -> Result<Session, InvalidConfig> {
    Session::with_relays(config, policy, Arc::new(|| UNIX_EPOCH.elapsed().unwrap_or_default()))
}

fn create_overload_refusal() -> Refusal {
    let retry_after = MIN_RETRY_AFTER.mul_f64(1.0 + f64::from(generate_seed()[0]) / 256.0);
    Refusal { retry_after: Some(retry_after), ..Refusal::new(RefusalReason::ClientOverloaded, 0) }
}

fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system's random generator is available");
    seed
}

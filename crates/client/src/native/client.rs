//! The asynchronous client.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::TaskTracker;

use super::floor_file::FloorFile;
use super::root_directory::RootDirectory;
use super::worker::run_off_thread;
use super::{ClientError, ClientFactory, ClientOptions, Transport};
use crate::sans_io::{Event, Floor, Lookup, LookupOptions, Request, Session, Step};
use crate::{ClientConfig, FetchedRow, NetError, Outcome, Refusal, RefusalReason};

/// [`Client::get`] returns this long after the row has verified, plus [`FetchedRow::compute_decoding_delay`].
const FIND_RECORD_DELAY: Duration = Duration::from_millis(1);
/// Progress is first checked after this long, and then at intervals of an eighth of the request's age.
const FIRST_PROGRESS_CHECK_DELAY: Duration = Duration::from_millis(160);
const MAX_PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Fewer bytes are no progress: a server that withholds its reply still acknowledges a ping each second.
const MIN_PROGRESS_BYTES: u64 = 1024;

/// A reader of one table. Clones share the connections and the floor. Lookups run inside a tokio runtime.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    floor: Floor,
    floor_file: Option<FloorFile>,
}

struct Shared {
    session: Session,
    transport: Arc<dyn Transport>,
    /// The session's trust revision that `transport` has received.
    transport_revision: watch::Sender<u32>,
    root_directory: Option<RootDirectory>,
    lookup_timeout: Duration,
    lookup_permits: Semaphore,
    clock_origin: Instant,
    request_tasks: TaskTracker,
}

impl Client {
    /// Creates a client from a `client.toml` file.
    pub fn from_config_file(path: impl AsRef<Path>) -> Result<Self, ClientError> {
        Self::new(&tpir_net::load_config(path.as_ref())?)
    }

    /// Creates a client with default options and the configuration's floor file. See [`ClientFactory`] for others.
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        let factory = ClientFactory::new(config)?;
        let options = ClientOptions { floor_file: config.floor_file.clone(), ..ClientOptions::default() };
        factory.create_client(Arc::new(factory.create_transport(Arc::default())), options)
    }

    pub(super) fn from_parts(
        session: Session,
        transport: Arc<dyn Transport>,
        floor: u64,
        floor_file: Option<FloorFile>,
        root_directory: Option<RootDirectory>,
        options: &ClientOptions,
    ) -> Self {
        // A closed tracker still accepts tasks; closing only lets `wait` return when there are none.
        let request_tasks = TaskTracker::new();
        request_tasks.close();
        let lookup_timeout = options.lookup_timeout;
        let lookup_permits = Semaphore::new(options.max_concurrent_lookups.get().min(Semaphore::MAX_PERMITS));
        let shared = Shared {
            session,
            transport,
            transport_revision: watch::Sender::new(0),
            root_directory,
            lookup_timeout,
            lookup_permits,
            clock_origin: Instant::now(),
            request_tasks,
        };
        Self { shared: Arc::new(shared), floor: Floor::new(floor), floor_file }
    }

    /// Returns a separate logical client, with its own in-memory floor of 0, that shares this one's connections
    /// and knowledge of versions.
    pub fn fork(&self) -> Self {
        Self { shared: self.shared.clone(), floor: Floor::default(), floor_file: None }
    }

    /// Returns the version below which this client returns no result.
    pub fn get_floor(&self) -> u64 {
        self.floor.get()
    }

    /// Returns whether the operators have changed in a way that this client cannot follow. Lookups may still
    /// succeed, with fewer operators to spare. See [`crate::OUTDATED_CONFIG_MESSAGE`].
    pub fn is_config_outdated(&self) -> bool {
        self.shared.session.is_config_outdated()
    }

    /// Privately fetches the record with `key`. Requests already sent complete even if the future is dropped.
    ///
    /// It parses the row on another thread and returns after a delay that is the same for every key, so the time of the caller's next request
    /// or close does not show how long that took.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Outcome, Refusal> {
        self.get_with_min_version(key, 0).await
    }

    /// Like [`Self::get`], but waits until five operators serve `min_version` or a later version.
    pub async fn get_with_min_version(&self, key: impl AsRef<[u8]>, min_version: u64) -> Result<Outcome, Refusal> {
        let mut lookup = self.create_lookup(key.as_ref(), min_version);
        loop {
            let row = self.run_lookup(&mut lookup).await?;
            let version = row.version();
            // Concurrent lookups at higher versions hold their results meanwhile, so a repetition is rare.
            let _registration = self.floor.register_lookup(version);
            let delay = FIND_RECORD_DELAY + row.compute_decoding_delay();
            let result = run_off_thread(delay, move || row.find_record()).await;
            if self.floor.get() <= version {
                return result;
            }
            lookup.repeat_above_floor();
        }
    }

    /// Performs the network phase of [`Self::get_with_min_version`], and leaves the parsing of the row to the caller.
    pub async fn fetch_row(&self, key: impl AsRef<[u8]>, min_version: u64) -> Result<FetchedRow, Refusal> {
        self.run_lookup(&mut self.create_lookup(key.as_ref(), min_version)).await
    }

    pub(super) fn create_lookup(&self, key: &[u8], min_version: u64) -> Lookup {
        let Shared { session, clock_origin, lookup_timeout, .. } = &*self.shared;
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the operating system's random generator is available");
        let options = LookupOptions { min_version, timeout: *lookup_timeout };
        Lookup::new(session.clone(), self.floor.clone(), key, options, seed, clock_origin.elapsed())
    }

    pub(super) async fn run_lookup(&self, lookup: &mut Lookup) -> Result<FetchedRow, Refusal> {
        let Shared { clock_origin, lookup_permits, .. } = &*self.shared;
        // Without a permit the deadline has passed, so the first poll refuses the lookup.
        let _permit = timeout(lookup.deadline().saturating_sub(clock_origin.elapsed()), lookup_permits.acquire()).await;
        let (event_sender, mut events) = mpsc::unbounded_channel();
        loop {
            match lookup.poll(clock_origin.elapsed()) {
                Step::Send(request) => {
                    self.shared.request_tasks.spawn(self.shared.clone().run_request(request, event_sender.clone()));
                }
                Step::WaitUntil(time) => {
                    let mut next_event = timeout_at(*clock_origin + time, events.recv()).await.ok().flatten();
                    while let Some(event) = next_event {
                        lookup.handle_event(event);
                        next_event = events.try_recv().ok();
                    }
                }
                Step::PersistFloor(version) => {
                    let attempt_count = lookup.attempt_count();
                    let refuse = |message| Refusal::new(RefusalReason::FloorStorage(message), attempt_count);
                    self.shared.save_root_record().await.map_err(refuse)?;
                    let Some(floor_file) = &self.floor_file else { continue };
                    self.floor.raise(floor_file.raise_version(version).await.map_err(refuse)?);
                }
                Step::Done(result) => return result,
            }
        }
    }

    /// Waits until no request is outstanding. A lookup returns on five answers and leaves any other request running.
    pub async fn wait_until_idle(&self) {
        self.shared.request_tasks.wait().await;
    }
}

impl Shared {
    async fn run_request(self: Arc<Self>, request: Request, event_sender: mpsc::UnboundedSender<Event>) {
        let Request { operator, endpoint, path, .. } = &request;
        self.update_transport();
        let result = tokio::select! {
            biased;
            () = self.wait_until_forbidden(&request) => Err(NetError::Transport("a root document removed the operator".into())),
            result = self.await_reply(&request) => result,
        };
        let result = result.inspect_err(|error| tracing::debug!(%operator, ?endpoint, path, %error, "request failed"));
        // The receiver is gone once the lookup has ended; the session still uses the reply's status.
        _ = event_sender.send(self.session.handle_reply(request.context, result.ok(), self.clock_origin.elapsed()));
        self.update_transport();
        // A lookup that is refused stores no floor. One that succeeds retries this and reports the error.
        _ = self.save_root_record().await;
    }

    fn update_transport(&self) {
        self.transport_revision.send_if_modified(|transport_revision| {
            let revision = self.session.get_trust_revision();
            let has_changed = std::mem::replace(transport_revision, revision) != revision;
            if has_changed {
                self.transport.update_trust(&self.session.get_trust());
            }
            has_changed
        });
    }

    async fn wait_until_forbidden(&self, request: &Request) {
        let mut revisions = self.transport_revision.subscribe();
        while self.session.is_request_permitted(&request.context) {
            revisions.changed().await.expect("`self` holds the sender");
        }
    }

    async fn save_root_record(&self) -> Result<(), String> {
        let Some(directory) = &self.root_directory else { return Ok(()) };
        directory.save_record(&self.session).await
    }

    async fn await_reply(&self, request: &Request) -> Result<Bytes, NetError> {
        let &Request { operator, ref endpoint, path, max_reply_bytes, idle_timeout, .. } = request;
        let sent_at = Instant::now();
        let (mut progress_at, mut progress_bytes) = (sent_at, self.transport.count_received_bytes(operator, endpoint));
        let mut reply = self.transport.post(operator, endpoint, path, request.body.clone(), max_reply_bytes);
        let mut check_interval = FIRST_PROGRESS_CHECK_DELAY;
        loop {
            if let Ok(result) = timeout(check_interval, &mut reply).await {
                return result;
            }
            check_interval = MAX_PROGRESS_CHECK_INTERVAL.min(sent_at.elapsed() / 8);
            let received_bytes = self.transport.count_received_bytes(operator, endpoint);
            if received_bytes.abs_diff(progress_bytes) >= MIN_PROGRESS_BYTES {
                (progress_at, progress_bytes) = (Instant::now(), received_bytes);
                self.session.handle_progress(&request.context, self.clock_origin.elapsed());
            }
            if progress_at.elapsed() >= idle_timeout {
                return Err(NetError::Transport(format!("no progress for {idle_timeout:?}")));
            }
            if sent_at.elapsed() >= request.timeout {
                return Err(NetError::Transport(format!("no complete reply within {:?}", request.timeout)));
            }
        }
    }
}

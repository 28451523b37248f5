//! The asynchronous client.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::TaskTracker;

use super::floor_file::FloorFile;
use super::{ClientError, ClientFactory, ClientOptions, Transport};
use crate::sans_io::{Event, Floor, Lookup, LookupOptions, Request, Session, Step};
use crate::{ClientConfig, NetError, Outcome, Refusal, RefusalReason};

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
    lookup_timeout: Duration,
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
        lookup_timeout: Duration,
    ) -> Self {
        // A closed tracker still accepts tasks; closing only lets `wait` return when there are none.
        let request_tasks = TaskTracker::new();
        request_tasks.close();
        let shared = Shared { session, transport, lookup_timeout, clock_origin: Instant::now(), request_tasks };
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

    /// Privately fetches the record with `key`. Requests already sent complete even if the future is dropped.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Outcome, Refusal> {
        self.get_with_min_version(key, 0).await
    }

    /// Like [`Self::get`], but waits until five operators serve `min_version` or a later version.
    pub async fn get_with_min_version(&self, key: impl AsRef<[u8]>, min_version: u64) -> Result<Outcome, Refusal> {
        let Shared { session, clock_origin, lookup_timeout, .. } = &*self.shared;
        let options = LookupOptions { min_version, timeout: *lookup_timeout };
        let (seed, now) = (rand::random(), clock_origin.elapsed());
        let mut lookup = Lookup::new(session.clone(), self.floor.clone(), key.as_ref(), options, seed, now);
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
                    let Some(floor_file) = &self.floor_file else { continue };
                    self.floor.raise(floor_file.raise_version(version).await.map_err(|message| Refusal {
                        reason: RefusalReason::FloorStorage(message),
                        attempt_count: lookup.attempt_count(),
                    })?);
                }
                Step::Done(result) => return result,
            }
        }
    }

    /// Waits until no request is outstanding. A lookup returns on five answers and leaves two requests running.
    pub async fn wait_until_idle(&self) {
        self.shared.request_tasks.wait().await;
    }
}

impl Shared {
    async fn run_request(self: Arc<Self>, request: Request, event_sender: mpsc::UnboundedSender<Event>) {
        let Request { operator, endpoint, path, body, max_reply_bytes, timeout: duration, ticket } = request;
        let result = timeout(duration, self.transport.post(operator, &endpoint, path, body, max_reply_bytes))
            .await
            .unwrap_or_else(|_| Err(NetError::Transport(format!("no reply within {duration:?}"))))
            .inspect_err(|error| tracing::debug!(%operator, ?endpoint, path, %error, "request failed"));
        // The receiver is gone once the lookup has ended; the session still uses the reply's status.
        _ = event_sender.send(self.session.handle_reply(ticket, result.ok(), self.clock_origin.elapsed()));
    }
}

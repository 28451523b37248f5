//! Leader discovery, shared by all concurrent requests of a client.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};
use tpir_transport::HttpClient;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A request that is open for this long starts polling, because a paused leader fails no request.
const SLOW_REQUEST_THRESHOLD: Duration = Duration::from_millis(500);
const MAX_STATUS_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Leader {
    term: u64,
    pub replica_index: usize,
}

pub(super) struct LeaderTracker {
    replicas: Vec<(HttpClient, Mutex<PollState>)>,
    leader: watch::Sender<Option<Leader>>,
    accepts_export_leader: bool,
}

#[derive(Default)]
struct PollState {
    is_in_flight: bool,
    started_at: Option<Instant>,
    last_outcome: Option<String>,
    is_leader: bool,
    /// The `replica_index` in the newest reply.
    stated_index: Option<usize>,
}

impl LeaderTracker {
    pub fn new(clients: Vec<HttpClient>) -> Self {
        let replicas = clients.into_iter().map(|client| (client, Mutex::default())).collect();
        Self { replicas, leader: watch::Sender::new(None), accepts_export_leader: false }
    }

    /// Returns a tracker on the same connections that also finds a leader which serves only exports.
    pub fn create_export_tracker(&self) -> Self {
        let clients = self.replicas.iter().map(|(client, _)| client.clone());
        Self { accepts_export_leader: true, ..Self::new(clients.collect()) }
    }

    /// Returns the known leader, polling the replicas until there is one other than `excluded`.
    pub async fn wait_for_leader(self: &Arc<Self>, excluded: Option<Leader>) -> Leader {
        let mut receiver = self.leader.subscribe();
        loop {
            if let Some(leader) = receiver.borrow_and_update().filter(|&leader| Some(leader) != excluded) {
                return leader;
            }
            self.start_polls();
            let _ = timeout(POLL_INTERVAL, receiver.changed()).await;
        }
    }

    pub async fn wait_until_replaced(self: &Arc<Self>, leader: Leader) {
        sleep(SLOW_REQUEST_THRESHOLD).await;
        self.wait_for_leader(Some(leader)).await;
    }

    pub fn forget_leader(&self, leader: Leader) {
        self.leader.send_if_modified(|known| known.take_if(|known| *known == leader).is_some());
    }

    /// Returns whether a replica claimed leadership in its newest reply.
    pub fn has_reachable_leader(&self) -> bool {
        self.replicas.iter().any(|(_, state)| state.lock().is_leader)
    }

    /// Explains why no leader is known.
    pub fn describe_replicas(&self) -> String {
        let outcomes = self.replicas.iter().map(|(client, state)| {
            state.lock().last_outcome.clone().unwrap_or_else(|| format!("{} has not replied", client.address()))
        });
        format!("no leader ({})", outcomes.collect::<Vec<_>>().join("; "))
    }

    fn start_polls(self: &Arc<Self>) {
        for (replica_index, (_, state)) in self.replicas.iter().enumerate() {
            let mut state = state.lock();
            if !state.is_in_flight && state.started_at.is_none_or(|time| time.elapsed() >= POLL_INTERVAL) {
                (state.is_in_flight, state.started_at) = (true, Some(Instant::now()));
                tokio::spawn(self.clone().poll_replica(replica_index));
            }
        }
    }

    async fn poll_replica(self: Arc<Self>, replica_index: usize) {
        let (client, state) = &self.replicas[replica_index];
        let reply = client.get(STATUS_PATH, MAX_STATUS_BYTES).await;
        let status = reply.map(|body| serde_json::from_slice(&body));
        let stated_index =
            if let Ok(Ok(ReplicaStatus { replica_index, .. })) = status { Some(replica_index) } else { None };
        state.lock().stated_index = stated_index;
        // If two connections have reached one replica, the leader may be the replica that none has reached.
        let same_replicas = self.replicas.iter().filter(|(_, other)| other.lock().stated_index == stated_index);
        if stated_index.is_some() && same_replicas.count() > 1 {
            client.retire_connection();
        }
        let is_accepted =
            |status: &ReplicaStatus| status.is_leader || self.accepts_export_leader && status.is_export_leader;
        let is_leader = matches!(&status, Ok(Ok(status)) if is_accepted(status));
        let outcome = match status {
            Ok(Ok(ReplicaStatus { term, .. })) if is_leader => {
                let leader = Some(Leader { term, replica_index });
                self.leader.send_if_modified(|known| std::mem::replace(known, leader.max(*known)) < leader);
                format!("{} was the leader", client.address())
            }
            Ok(_) => format!("{} accepts no edits", client.address()),
            Err(error) => error.to_string(),
        };
        let mut state = state.lock();
        (state.is_in_flight, state.last_outcome, state.is_leader) = (false, Some(outcome), is_leader);
    }
}

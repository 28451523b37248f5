//! The links to each operator's scan servers, and the choice of a replica for a query.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tpir_credit::Shortage;
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet};
use tpir_protocol::deployment::{OperatorDescriptor, split_address};
use tpir_protocol::lookup::{MAX_ADDRESS_BYTES, MAX_ENDPOINT_COUNT};
use tpir_protocol::sealing::{KeyId, QueryContext};
use tpir_server_runtime::{Node, RootState};

use crate::avoidance::Avoidance;
use crate::link::{CreditClaim, Link};
use crate::replica_choice::draw_replica;
use crate::work_budget::WorkBudget;

const LINK_UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the requests that wait for the sockets of one operator, so that one which stops reading affects no other.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// Each first transmission earns this part of a resend, so resends cannot multiply the load of a slow operator.
const RESEND_FRACTION: f64 = 0.1;
const MAX_SAVED_RESEND_COUNT: f64 = 100.0;
/// Readers avoid an operator for this long after an audit has named it. Each repetition doubles it.
const SUSPICION_DURATIONS: RangeInclusive<Duration> = Duration::from_secs(60)..=Duration::from_secs(960);

pub(crate) struct Operators {
    /// Notified when anything changes that the view depends on.
    pub changes: Arc<Notify>,
    root: Arc<RootState>,
    operators: [Operator; OPERATOR_COUNT],
}

pub(crate) struct Operator {
    /// In the order of their addresses, on which all relays agree.
    pub links: ArcSwap<Vec<Arc<Link>>>,
    queue_permits: Arc<Semaphore>,
    work_budget: Arc<WorkBudget>,
    resend_budget: Mutex<f64>,
    suspicion: Mutex<Avoidance>,
}

/// The tasks that run one operator's links, under one CA.
#[derive(Default)]
struct LinkTasks {
    ca_certificate_pem: String,
    tasks: Vec<(Arc<Link>, AbortOnDropHandle<()>)>,
}

impl Operators {
    pub fn new(root: Arc<RootState>) -> Arc<Self> {
        Arc::new(Self { changes: Arc::default(), root, operators: std::array::from_fn(|_| Operator::new()) })
    }

    pub fn get_operator(&self, id: OperatorId) -> &Operator {
        &self.operators[id.index()]
    }

    /// Makes readers prefer other operators than `suspects`, which an audit has named.
    pub fn record_suspects(&self, suspects: OperatorSet) {
        for id in suspects.iter() {
            if self.get_operator(id).suspicion.lock().start_period(SUSPICION_DURATIONS, Instant::now()) {
                tracing::warn!(operator = %id, "avoiding an operator that failed the audit of a wrong row");
                self.changes.notify_one();
            }
        }
    }

    pub fn list_suspects(&self, now: Instant) -> OperatorSet {
        OperatorSet::ALL.filter(|id| self.get_operator(id).suspicion.lock().is_active(now))
    }

    /// Keeps a link to each endpoint in the newest root document, and to each that an operator advertises. Never returns.
    pub async fn maintain_links(self: Arc<Self>, node: Node) {
        let mut tasks: [LinkTasks; OPERATOR_COUNT] = Default::default();
        loop {
            for (descriptor, tasks) in self.root.get_newest_deployment().operators.iter().zip(&mut tasks) {
                if let Err(error) = self.update_links(&node, descriptor, tasks) {
                    tracing::warn!(operator = %descriptor.id, error = format!("{error:#}"), "cannot open a link");
                }
            }
            tokio::time::sleep(LINK_UPDATE_INTERVAL).await;
        }
    }

    /// An open link stays while its server drains, although no server advertises it any more.
    fn update_links(&self, node: &Node, descriptor: &OperatorDescriptor, links: &mut LinkTasks) -> Result<()> {
        let operator = self.get_operator(descriptor.id);
        let is_replaced = links.ca_certificate_pem != descriptor.ca_certificate_pem;
        links.ca_certificate_pem.clone_from(&descriptor.ca_certificate_pem);
        let states = links.tasks.iter().filter(|_| !is_replaced).filter_map(|(link, _)| link.lock_state());
        let advertised = states.flat_map(|state| state.status.addresses.clone());
        let is_valid = |address: &String| address.len() <= MAX_ADDRESS_BYTES && split_address(address).is_ok();
        let addresses = Vec::from_iter(descriptor.endpoints.iter().cloned().chain(advertised.filter(is_valid)));
        let is_obsolete = |(link, _): &mut (Arc<Link>, _)| {
            is_replaced || link.lock_state().is_none() && !addresses.contains(&link.address)
        };
        for (link, task) in links.tasks.extract_if(.., is_obsolete) {
            drop(task);
            link.close_link();
        }
        let result = addresses.into_iter().try_for_each(|address| {
            if links.tasks.len() < MAX_ENDPOINT_COUNT && links.tasks.iter().all(|(link, _)| link.address != address) {
                let tls = node.create_peer_tls(&descriptor.ca_certificate_pem)?;
                let link = Link::new(address, self.changes.clone(), operator.queue_permits.clone());
                let (root, budget) = (self.root.clone(), operator.work_budget.clone());
                let task = tokio::spawn(link.clone().maintain_connection(tls, root, descriptor.id, budget));
                links.tasks.push((link, AbortOnDropHandle::new(task)));
            }
            Ok(())
        });
        links.tasks.sort_by(|(left, _), (right, _)| left.address.cmp(&right.address));
        operator.links.store(Arc::new(links.tasks.iter().map(|(link, _)| link.clone()).collect()));
        result
    }
}

impl Operator {
    fn new() -> Self {
        Self {
            links: ArcSwap::default(),
            queue_permits: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            work_budget: Arc::default(),
            resend_budget: Mutex::new(MAX_SAVED_RESEND_COUNT),
            suspicion: Mutex::default(),
        }
    }

    /// Returns the best replica that `rank_link` does not exclude with `None`. Lower ranks are better. The operator is
    /// unavailable if no open link serves a version and holds the query's key, except silent ones without credit.
    pub fn choose_replica(
        &self,
        context: &QueryContext,
        key_id: &KeyId,
        claim: CreditClaim,
        rank_link: impl Fn(&Arc<Link>) -> Option<usize>,
        now: Instant,
    ) -> Result<Arc<Link>, Shortage> {
        let (links, mut failure) = (self.links.load(), Shortage::Unavailable);
        let candidates = links.iter().filter_map(|link| {
            let (rank, state) = (rank_link(link)?, link.lock_state()?);
            let newest_version = state.get_newest_version().filter(|_| state.status.key_ids.contains(key_id))?;
            if !state.has_credit(claim, now) {
                // A silent replica may be cut off from this relay alone, and readers should then go direct.
                if !state.is_silent() {
                    failure = Shortage::Lookup;
                }
                return None;
            }
            let is_undesirable = state.is_undesirable(now);
            let is_lagging = newest_version < context.version;
            let load = state.describe_load(split_address(&link.address).ok()?.0, context.matrix);
            Some(((state.is_silent(), is_lagging, rank, is_undesirable), load, link))
        });
        let mut candidates = Vec::from_iter(candidates);
        if candidates.is_empty() && failure == Shortage::Lookup && !self.has_credit(now) {
            return Err(Shortage::Operator);
        }
        let best_order = candidates.iter().map(|&(order, ..)| order).min().ok_or(failure)?;
        candidates.retain(|&(order, ..)| order == best_order);
        let index = draw_replica(&Vec::from_iter(candidates.iter().map(|&(_, load, _)| load))).ok_or(failure)?;
        Ok(candidates[index].2.clone())
    }

    fn has_credit(&self, now: Instant) -> bool {
        let links = self.links.load();
        let mut states = links.iter().filter_map(|link| link.lock_state());
        states.any(|state| state.is_serving() && state.has_credit(CreditClaim::Ordinary(None), now))
    }

    /// Returns the backlog of the replica that is likeliest to get the next query, or `None` if none serves and replies.
    /// An avoided replica counts as full. Its penalty then decays over seconds, so its first lookups are few and probe it.
    pub fn find_backlog_percent(&self, now: Instant) -> Option<u8> {
        let links = self.links.load();
        let states = links.iter().filter_map(|link| link.lock_state());
        let backlogs = states.filter(|state| state.is_serving()).map(|state| {
            let is_full = state.is_undesirable(now) || !state.has_credit(CreditClaim::Ordinary(None), now);
            (state.is_undesirable(now), state.estimate_backlog_percent(now).max(if is_full { 100 } else { 0 }))
        });
        backlogs.min().map(|(_, backlog_percent)| backlog_percent)
    }

    /// Returns the age of the oldest query at a replica that is not silent, or `None` without such a replica.
    pub fn measure_queue_age(&self, now: Instant) -> Option<Duration> {
        let links = self.links.load();
        let states = links.iter().filter_map(|link| link.lock_state());
        states.filter(|state| !state.is_silent()).map(|state| state.measure_queue_age(now)).max()
    }

    /// Avoids the replicas that claim to serve `version`.
    pub fn avoid_replicas(&self, version: u64, now: Instant) {
        let serves_version = |link: &&Arc<Link>| {
            let versions = link.lock_state().and_then(|state| state.list_versions());
            versions.is_some_and(|versions| versions.contains(&version))
        };
        self.links.load().iter().filter(serves_version).for_each(|link| link.avoid_replica(now));
    }

    pub fn record_first_transmission(&self) {
        let mut budget = self.resend_budget.lock();
        *budget = MAX_SAVED_RESEND_COUNT.min(*budget + RESEND_FRACTION);
    }

    /// Returns whether a query that is merely late may be sent again.
    pub fn try_spend_resend(&self) -> bool {
        let mut budget = self.resend_budget.lock();
        let is_allowed = *budget >= 1.0;
        *budget -= f64::from(is_allowed);
        is_allowed
    }
}

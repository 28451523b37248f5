//! Public knowledge about a deployment, shared by lookups. It holds no key, share or answer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE, Quorum};
use tpir_protocol::browser_url::validate_relay_urls;
use tpir_protocol::deployment::ClientConfig;
use tpir_protocol::lookup::{DirectoryContent, HeadRequest, MetadataUpdate, Report};
use tpir_protocol::{decode, encode};
use tpir_table::{Hash, MatrixId, MatrixMetadata, PerMatrix, VerifiedManifest};

use super::backlog::{Backlog, MIN_BACKOFF};
use super::config::{InvalidConfig, create_endpoint_pools};
use super::endpoints::{EndpointPolicy, Health};
use super::evidence::Evidence;
use super::manifests::ManifestCache;
use super::metadata_cache::{MetadataCache, Snapshot};
use super::operator_list::OperatorList;
use super::operators::Operators;
use super::relayed::{Relays, WallClock};
use super::request::{Request, RequestContext, RequestKind};
use super::rival_chains::OperatorChains;
use super::round::{Purpose, Round};
use super::statuses::Statuses;
use super::uplink::Uplink;

/// A busy client sends heads this often, to learn of added, drained and recovered endpoints.
const HEAD_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// After this many attempts a client is busy: connections to all seven operators cost it little for each lookup.
const BUSY_ATTEMPT_COUNT: u64 = 16;
/// While newer metadata downloads, lookups use the previous choice of version for at most this long.
const MAX_FALLBACK_AGE: Duration = Duration::from_secs(1);

/// Operator statuses, endpoints, manifests and metadata. Clones share them.
#[derive(Clone)]
pub struct Session(Arc<Mutex<SessionState>>);

pub(super) struct SessionState {
    pub(super) statuses: Statuses,
    pub(super) verifier: ManifestCache,
    pub(super) operator_list: OperatorList,
    pub(super) operator_chains: OperatorChains,
    /// See [`Session::get_trust_revision`].
    pub(super) trust_revision: u32,
    /// The trust revision at which each operator's descriptor last changed.
    pub(super) operator_revisions: [u32; OPERATOR_COUNT],
    pub(super) matrices: PerMatrix<MatrixKnowledge>,
    pub(super) operators: Operators,
    /// The quorum that verified in the latest full query. It only orders the decoding of the next one.
    pub(super) verified_quorum: Option<Quorum>,
    pub(super) backlog: Backlog,
    pub(super) evidence: Evidence,
    /// Of the direct path.
    pub(super) uplink: Uplink,
    /// `None` if every lookup is direct.
    pub(super) relays: Option<Relays>,
    advice_refreshed_at: Option<Duration>,
    attempt_count: u64,
    next_refresh_at: Duration,
    last_round_id: u64,
}

#[derive(Default)]
pub(super) struct MatrixKnowledge {
    pub(super) cache: MetadataCache,
    /// The latest metadata request, while it is outstanding.
    pub(super) download: Option<Round>,
    /// Until this time the next download belongs to a lookup that can use only one version.
    pub(super) download_reserved_until: Duration,
    /// The latest chosen version whose metadata was cached, and the time of that choice.
    pub(super) previous_choice: Option<(Snapshot, Duration)>,
}

impl Session {
    /// Creates a session that ignores the configuration's relays, for a driver that cannot run a [`super::RelayExchange`].
    pub fn new(config: &ClientConfig, policy: EndpointPolicy) -> Result<Self, InvalidConfig> {
        Self::from_parts(config, policy, None)
    }

    /// Creates a session whose [`super::Planner`]s use the configuration's relays, if it has any.
    pub fn with_relays(config: &ClientConfig, policy: EndpointPolicy, clock: WallClock) -> Result<Self, InvalidConfig> {
        validate_relay_urls(&config.relay_urls, &config.operators)?;
        let create_relays = || Relays::new(config, policy == EndpointPolicy::Browser, clock);
        Self::from_parts(config, policy, (!config.relay_urls.is_empty()).then(create_relays))
    }

    fn from_parts(
        config: &ClientConfig,
        policy: EndpointPolicy,
        mut relays: Option<Relays>,
    ) -> Result<Self, InvalidConfig> {
        if relays.is_none() && !config.allows_direct_path() {
            return Err(InvalidConfig::NoPath);
        }
        let operators = Operators::new(create_endpoint_pools(&config.operators, policy)?);
        match (&mut relays, operators.list_closed().iter().next()) {
            (Some(relays), _) => relays.set_direct_quorum(operators.has_direct_quorum()),
            (None, Some(operator)) if !operators.has_direct_quorum() => {
                return Err(InvalidConfig::NoEndpoint { operator, field: "browser_urls" });
            }
            (None, _) => {}
        }
        let verifier = ManifestCache::new(config)?;
        Ok(Self(Arc::new(Mutex::new(SessionState {
            statuses: Statuses::default(),
            operator_list: OperatorList::new(&config.operators, &verifier.get_root(), policy),
            verifier,
            operator_chains: OperatorChains::default(),
            trust_revision: 0,
            operator_revisions: Default::default(),
            matrices: PerMatrix::default(),
            operators,
            verified_quorum: None,
            backlog: Backlog::default(),
            evidence: Evidence::default(),
            uplink: Uplink::default(),
            relays,
            advice_refreshed_at: None,
            attempt_count: 0,
            next_refresh_at: Duration::ZERO,
            last_round_id: 0,
        }))))
    }

    /// Serialises the records' latest directory with its dictionary and manifest. All are public and independent of
    /// any key.
    pub fn export_directory(&self) -> Option<Vec<u8>> {
        let Snapshot { manifest, metadata, .. } = self.lock().matrices.records.cache.get_latest()?.clone();
        Some(encode(&MetadataUpdate {
            manifest: manifest.signed().clone(),
            directory: DirectoryContent::Whole(metadata.directory.pack()),
            dictionary: Some(metadata.dictionary.clone()),
            public_page: Some(metadata.public_page.clone()),
        }))
    }

    /// Caches the output of [`Self::export_directory`]. Returns `false` if `bytes` does not verify.
    pub fn import_directory(&self, bytes: &[u8]) -> bool {
        decode(bytes)
            .ok()
            .and_then(|update| self.lock().insert_metadata(MatrixId::Records, None, update, None))
            .is_some()
    }

    pub(super) fn is_same_session(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, SessionState> {
        self.0.lock()
    }
}

impl SessionState {
    pub(super) fn get_relays(&mut self) -> &mut Relays {
        self.relays.as_mut().expect("only a session with relays starts a relayed fetch")
    }

    pub(super) fn allocate_round_id(&mut self) -> u64 {
        self.last_round_id += 1;
        self.last_round_id
    }

    pub(super) fn is_busy(&self) -> bool {
        self.attempt_count >= BUSY_ATTEMPT_COUNT
    }

    pub(super) fn create_context(
        &mut self,
        operator: OperatorId,
        avoided_endpoints: &[Arc<str>],
        round_id: u64,
        kind: RequestKind,
        rng: &mut StdRng,
        now: Duration,
    ) -> RequestContext {
        self.operators.record_request(operator);
        let progress_time = self.operators.get_progress_time();
        let endpoint =
            self.operators.get_endpoints(operator).choose_endpoint(avoided_endpoints, now, progress_time, rng);
        RequestContext {
            operator,
            endpoint,
            sent_at: now,
            round_id,
            kind,
            trust_revision: self.trust_revision,
            upload: 0..0,
        }
    }

    pub(super) fn create_head_requests(
        &mut self,
        operators: OperatorSet,
        round: &Round,
        rng: &mut StdRng,
        now: Duration,
    ) -> Vec<Request> {
        self.next_refresh_at = now + HEAD_REFRESH_INTERVAL;
        // The first to reply are queried, so a fixed order would load the operators unevenly.
        let mut operators = Vec::from_iter(operators.iter());
        operators.shuffle(rng);
        let create_request = |id| {
            let avoided_endpoints = round.list_avoided_endpoints(id, true);
            let context = self.create_context(id, avoided_endpoints, round.id(), RequestKind::Head, rng, now);
            Request::new(context, self.encode_head_request(id))
        };
        operators.into_iter().map(create_request).collect()
    }

    /// Returns the requests that tell `recipients` of `suspects`. No lookup waits for the replies.
    pub(super) fn create_reports(
        &mut self,
        recipients: OperatorSet,
        suspects: OperatorSet,
        rng: &mut StdRng,
        now: Duration,
    ) -> Vec<Request> {
        let (round_id, body) =
            (self.allocate_round_id(), Bytes::from(encode(&Report { suspects: suspects.iter().collect() })));
        let contexts =
            recipients.iter().map(|id| self.create_context(id, &[], round_id, RequestKind::Report, rng, now));
        contexts.map(|context| Request::new(context, body.clone())).collect()
    }

    pub(super) fn encode_head_request(&self, operator: OperatorId) -> Bytes {
        encode(&HeadRequest { root_serial: self.operator_chains.get_known_serial(operator, &self.verifier) }).into()
    }

    /// Counts an attempt, and returns a busy client's periodic head requests if they are due. No lookup waits for them.
    pub(super) fn record_attempt(&mut self, rng: &mut StdRng, now: Duration) -> Vec<Request> {
        self.attempt_count += 1;
        if !self.is_busy() || now < self.next_refresh_at && self.operators.list_contacted() == OperatorSet::ALL {
            return Vec::new();
        }
        let round_id = self.allocate_round_id();
        let mut requests =
            self.create_head_requests(OperatorSet::ALL, &Round::new(round_id, Purpose::Heads, now), rng, now);
        let progress_time = self.operators.get_progress_time();
        for operator in OperatorId::all() {
            for endpoint in self.operators.get_endpoints(operator).choose_probe_targets(progress_time) {
                let (kind, trust_revision) = (RequestKind::Head, self.trust_revision);
                let context =
                    RequestContext { operator, endpoint, sent_at: now, round_id, kind, trust_revision, upload: 0..0 };
                requests.push(Request::new(context, self.encode_head_request(operator)));
            }
        }
        requests
    }

    /// Returns heads to the overloaded operators, unless the session has sent some since `since` or a moment ago. No lookup waits
    /// for the replies, and all share their advice.
    pub(super) fn refresh_advice(&mut self, since: Duration, rng: &mut StdRng, now: Duration) -> Vec<Request> {
        if self.advice_refreshed_at.is_some_and(|time| since <= time || now < time + MIN_BACKOFF) {
            return Vec::new();
        }
        self.advice_refreshed_at = Some(now);
        let (round_id, operators) = (self.allocate_round_id(), self.operators.list_overloaded(now));
        self.create_head_requests(operators, &Round::new(round_id, Purpose::Heads, now), rng, now)
    }

    /// Sets the health of the endpoints at which `round` last asked `operators`.
    pub(super) fn mark_endpoints(&mut self, round: &Round, operators: OperatorSet, health: Health, now: Duration) {
        for operator in operators.iter() {
            let Some(member) = round.get_member(operator) else { continue };
            self.operators.get_endpoints(operator).record_reply(
                member.get_endpoint(),
                Some(health),
                member.sent_at,
                now,
            );
        }
    }

    /// Makes the next heads try other replicas of the members of `round` that lack `version`, if others have it or their
    /// own feed has stalled.
    pub(super) fn mark_lagging_endpoints(&mut self, round: &Round, version: u64, now: Duration) {
        let is_behind = |id| self.statuses.get_range(id, now).is_some_and(|range| range.newest_version < version);
        let is_published = self.statuses.is_published(version, now);
        let lagging = round
            .list_successes()
            .filter(|id| is_behind(id) && (is_published || self.statuses.is_feed_stalled(id, now)));
        self.mark_endpoints(round, lagging, Health::Lagging, now);
    }

    /// Returns the cached snapshot of the oldest version above `chosen_version` that as many operators serve.
    pub(super) fn find_newer_snapshot(&self, matrix: MatrixId, chosen_version: u64, now: Duration) -> Option<Snapshot> {
        let min_support = self.statuses.count_support(chosen_version, now).max(QUORUM_SIZE);
        let snapshots = self.matrices[matrix].cache.list_snapshots().filter(|snapshot| {
            let version = snapshot.manifest.version;
            version > chosen_version && self.statuses.count_support(version, now) >= min_support
        });
        snapshots.min_by_key(|snapshot| snapshot.manifest.version).cloned()
    }

    /// Returns the snapshot of the chosen `manifest` if its metadata is cached, and remembers it as the fallback.
    pub(super) fn select_snapshot(
        &mut self,
        matrix: MatrixId,
        manifest: &VerifiedManifest,
        now: Duration,
    ) -> Option<Snapshot> {
        let snapshot = self.matrices[matrix].cache.find_snapshot(manifest)?;
        self.matrices[matrix].previous_choice = Some((snapshot.clone(), now));
        Some(snapshot)
    }

    /// Returns the version of the cached index metadata, if a search may start with it instead of a head round.
    pub(super) fn find_recent_index_version(&mut self, min_version: u64, now: Duration) -> Option<VerifiedManifest> {
        // A newer root document may have retired the key that signed it.
        let manifest = self.verifier.verify(self.matrices.index.cache.get_latest()?.manifest.signed())?;
        (manifest.version >= min_version && self.statuses.was_recently_current(manifest.version, now))
            .then_some(manifest)
    }

    /// Returns the previous choice if it is recent and as many operators serve it as serve `chosen_version`.
    pub(super) fn find_fallback(
        &self,
        matrix: MatrixId,
        chosen_version: u64,
        min_version: u64,
        now: Duration,
    ) -> Option<Snapshot> {
        let (snapshot, chosen_at) = self.matrices[matrix].previous_choice.as_ref()?;
        let version = snapshot.manifest.version;
        let is_usable = now < *chosen_at + MAX_FALLBACK_AGE
            && version >= min_version
            && self.statuses.count_support(version, now) >= self.statuses.count_support(chosen_version, now);
        is_usable.then(|| snapshot.clone())
    }

    pub(super) fn insert_metadata(
        &mut self,
        matrix: MatrixId,
        expected_hash: Option<Hash>,
        update: MetadataUpdate,
        base: Option<&MatrixMetadata>,
    ) -> Option<()> {
        let manifest = self.verifier.verify(&update.manifest)?;
        if expected_hash.is_some_and(|hash| hash != manifest.hash()) {
            return None;
        }
        self.matrices[matrix].cache.insert(Snapshot::verify(manifest, matrix, update, base)?);
        Some(())
    }
}

//! The mirror's store, and the rules for when it may report a head.

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tpir_node::PeerIdentity;
use tpir_replication::{CatchUpStatus, HeadClaims, HeadReply, RECEIPT_LIFETIME};
use tpir_store::{Store, StoreError, View};

/// How long a source that fails is still awaited.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A source replies at least once a second.
const ISOLATION_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long another mirror may take to deliver the versions that it offers and that may never have been acknowledged.
const OFFER_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct Replica {
    pub store: Store,
    source_count: usize,
    catch_up: Mutex<CatchUp>,
    head_changes: watch::Sender<()>,
    last_reply_at: Mutex<Instant>,
}

/// What the mirror has heard since it started or last found damage.
struct CatchUp {
    damage_count: u64,
    started_at: Instant,
    claims: HeadClaims,
    /// By source index: when the wait for the source's offer began, or else `started_at`.
    offered_at: Vec<Instant>,
    /// Whether a scan server has been given a head since the start or the last withdrawal.
    has_reported_head: bool,
    /// The stored version when a source last contradicted a reported head.
    withdrawn_version: Option<u64>,
    logged_status: CatchUpStatus,
}

/// A publisher or another mirror.
#[derive(Clone, Copy)]
pub(crate) struct SourceId {
    pub index: usize,
    pub identity: PeerIdentity,
}

/// Taken before a head request is sent, since only a request sent during the current catch-up counts.
#[derive(Clone, Copy)]
pub(crate) struct ClaimContext {
    pub source: SourceId,
    damage_count: u64,
    /// False for another mirror while a receipt from before the start could still complete an acknowledgment. Even a
    /// disk that looks intact may have lost that version. Meanwhile the scan servers report their versions.
    pub is_counted: bool,
    pub needs_evidence: bool,
}

/// What a scan server's poll learns about its lease.
pub(crate) struct LeaseGrant {
    pub head_version: Option<u64>,
    /// A source has offered a newer version than a head from which the scan server may have a lease.
    is_contradicted: bool,
    is_provably_stale: bool,
}

impl LeaseGrant {
    /// An offer that is neither delivered nor provably acknowledged may be a lie, and must not interrupt the server.
    pub fn revokes_earlier_grants(&self, has_deltas: bool) -> bool {
        self.is_contradicted && (has_deltas || self.is_provably_stale)
    }
}

impl CatchUp {
    fn new(store: &Store, damage_count: u64, source_count: usize) -> Self {
        let (mut claims, started_at) = (HeadClaims::new(source_count), Instant::now());
        claims.record_held_version(store.get_high_water_mark().map_or(0, |mark| mark.version));
        Self {
            damage_count,
            started_at,
            claims,
            offered_at: vec![started_at; source_count],
            has_reported_head: false,
            withdrawn_version: None,
            logged_status: CatchUpStatus::Behind,
        }
    }

    fn get_status(&self, view: &View) -> CatchUpStatus {
        self.claims.get_status(view.get_position(), view.is_intact())
    }

    /// The timeout does not run while the mirror is provably stale, since it then waits whatever the offers are.
    fn expire_offer(&mut self, source_index: usize, stored_version: u64) {
        if self.claims.is_provably_stale(stored_version) {
            self.offered_at[source_index] = Instant::now();
        } else if self.offered_at[source_index].elapsed() >= OFFER_TIMEOUT && !self.claims.needs_evidence(source_index)
        {
            self.claims.record_timeout(source_index, false);
        }
    }

    fn get_head_version(&self, view: &View) -> Option<u64> {
        (view.is_intact() && self.get_status(view) != CatchUpStatus::Behind).then(|| view.get_position().version)
    }
}

impl SourceId {
    pub fn is_publisher(self) -> bool {
        self.identity == PeerIdentity::Owner
    }
}

impl Replica {
    pub fn new(store: Store, source_count: usize) -> Self {
        let catch_up = Mutex::new(CatchUp::new(&store, store.get_damage_count(), source_count));
        Self {
            store,
            source_count,
            catch_up,
            head_changes: watch::Sender::default(),
            last_reply_at: Instant::now().into(),
        }
    }

    pub fn get_stored_version(&self) -> Option<u64> {
        self.store.get_position().map(|position| position.version)
    }

    /// Returns the stored version once the mirror has caught up.
    ///
    /// From then on it needs no contact with any source. Freshness requires only that the head is never below one of
    /// this mirror's own receipts, and a claim from another mirror must not be able to silence it.
    pub fn get_head_version(&self) -> Option<u64> {
        let (catch_up, view) = self.lock_catch_up();
        catch_up.get_head_version(&view?)
    }

    /// Returns whether the disk holds every version for which this mirror is known to have sent a receipt.
    pub fn is_disk_intact(&self) -> bool {
        let (catch_up, view) = self.lock_catch_up();
        view.is_some_and(|view| view.is_intact() && !catch_up.claims.is_rolled_back(view.get_position().version))
    }

    pub fn record_source_reply(&self) {
        *self.last_reply_at.lock() = Instant::now();
    }

    /// Returns whether no source has replied recently.
    pub fn is_isolated(&self) -> bool {
        self.last_reply_at.lock().elapsed() > ISOLATION_TIMEOUT
    }

    /// Signals when the mirror starts or stops reporting a head.
    pub fn subscribe_to_catch_up(&self) -> watch::Receiver<()> {
        self.head_changes.subscribe()
    }

    /// A scan server has its versions from this mirror, so one that is ahead proves that the disk is old.
    pub fn record_scan_server_version(&self, version: u64) {
        self.lock_catch_up().0.claims.record_held_version(version);
    }

    /// Answers a scan server whose newest version is `scan_version`.
    pub fn grant_lease(&self, scan_version: u64) -> LeaseGrant {
        let (mut catch_up, view) = self.lock_catch_up();
        let head_version = view.and_then(|view| catch_up.get_head_version(&view));
        catch_up.has_reported_head |= head_version.is_some();
        LeaseGrant {
            head_version,
            is_contradicted: Some(scan_version) <= catch_up.withdrawn_version,
            is_provably_stale: catch_up.claims.is_provably_stale(scan_version),
        }
    }

    /// Returns `None` if the mirror needs no claims.
    pub fn create_claim_context(&self, source: SourceId) -> Option<ClaimContext> {
        let (catch_up, view) = self.lock_catch_up();
        let is_confirmed =
            view.is_some_and(|view| view.is_intact() && catch_up.get_status(&view) == CatchUpStatus::Confirmed);
        // The margin covers clocks that run at different rates.
        let is_counted = source.is_publisher() || catch_up.started_at.elapsed() > RECEIPT_LIFETIME.mul_f64(1.1);
        (!is_confirmed).then(|| ClaimContext {
            source,
            damage_count: catch_up.damage_count,
            is_counted,
            needs_evidence: is_counted && catch_up.claims.needs_evidence(source.index),
        })
    }

    /// `signed_version` is the newest version that the source has proved to exist, if it was asked and has answered.
    pub fn record_claim(&self, context: ClaimContext, reply: &HeadReply, signed_version: Option<u64>) {
        let (mut catch_up, view) = self.lock_catch_up();
        if !context.is_counted || context.damage_count != catch_up.damage_count {
            return;
        }
        let (source, head_version) = (context.source, reply.position.map_or(0, |position| position.version));
        if let Some(signed_version) = signed_version {
            catch_up.claims.record_offer(source.index, signed_version, head_version);
            catch_up.offered_at[source.index] = Instant::now();
        }
        catch_up.claims.limit_offer(source.index, head_version);
        if !source.is_publisher() {
            catch_up.expire_offer(source.index, view.as_ref().map_or(0, |view| view.get_position().version));
        }
        match (source.identity, reply.position) {
            (PeerIdentity::Owner, Some(position)) if reply.status.is_confirmed_leader => {
                catch_up.claims.record_confirmed_leader(position)
            }
            (PeerIdentity::Operator(operator), Some(position)) if reply.status.is_disk_intact => {
                catch_up.claims.record_intact_mirror(operator, position);
            }
            _ => {}
        }
        if let Some(view) = view
            && catch_up.get_head_version(&view).is_none()
            && std::mem::take(&mut catch_up.has_reported_head)
        {
            catch_up.withdrawn_version = Some(view.get_position().version);
        }
    }

    /// `signed_version` is a version that any source has proved to exist.
    pub fn record_signed_version(&self, signed_version: u64) {
        self.lock_catch_up().0.claims.record_signed_version(signed_version);
    }

    /// Stops waiting for the source, unless the wait began less than [`SOURCE_TIMEOUT`] ago.
    pub fn record_failure(&self, context: ClaimContext) {
        let (mut catch_up, source) = (self.lock_catch_up().0, context.source);
        if context.is_counted
            && context.damage_count == catch_up.damage_count
            && catch_up.offered_at[source.index].elapsed() >= SOURCE_TIMEOUT
        {
            catch_up.claims.record_timeout(source.index, source.is_publisher());
        }
    }

    /// Marks the disk intact if the stored version has reached enough claims, and wakes the open polls. Blocks.
    pub fn check_catch_up(&self) -> Result<(), StoreError> {
        let (catch_up, Some(view)) = self.lock_catch_up() else { return Ok(()) };
        let (damage_count, status) = (catch_up.damage_count, catch_up.get_status(&view));
        if status == catch_up.logged_status {
            return Ok(());
        }
        drop(catch_up);
        if status != CatchUpStatus::Behind {
            self.store.record_high_water_mark()?;
            if !view.is_intact() {
                self.store.mark_intact(damage_count)?;
            }
        }
        let mut catch_up = self.catch_up.lock();
        if catch_up.damage_count == damage_count && std::mem::replace(&mut catch_up.logged_status, status) != status {
            let version = view.get_position().version;
            match status {
                CatchUpStatus::Behind => tracing::warn!(version, "a newer version exists; reporting no head"),
                _ => tracing::info!(version, ?status, "caught up; reporting a head"),
            }
            self.head_changes.send_replace(());
        }
        Ok(())
    }

    /// The view is read before the damage count, so claims from before a damage never apply to a later table.
    fn lock_catch_up(&self) -> (MutexGuard<'_, CatchUp>, Option<View>) {
        let mut catch_up = self.catch_up.lock();
        let (view, damage_count) = (self.store.get_view().ok(), self.store.get_damage_count());
        if catch_up.damage_count != damage_count {
            *catch_up = CatchUp::new(&self.store, damage_count, self.source_count);
        }
        (catch_up, view)
    }
}

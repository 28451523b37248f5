//! The mirror's store, and the rules for when it may report a head.

use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tpir_replication::{CatchUpStatus, HeadClaims, HeadReply, LeaseWithdrawal, RECEIPT_LIFETIME};
use tpir_server_runtime::PeerIdentity;
use tpir_store::{Store, StoreError, View};
use tpir_table::{Delegation, SignedManifest};

/// A source replies at least once a second.
const ISOLATION_TIMEOUT: Duration = Duration::from_millis(2500);

pub(crate) struct Replica {
    pub store: Store,
    /// See [`crate::listing`]. Only a listed mirror sends receipts and is ready.
    pub is_listed: AtomicBool,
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
    /// No version in `claims` or `withdrawal` that is above the stored one rests on these keys.
    retired_delegations: Vec<Delegation>,
    withdrawal: LeaseWithdrawal,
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
    is_counted: bool,
}

impl CatchUp {
    fn new(store: &Store, damage_count: u64, source_count: usize) -> Self {
        let (mut claims, started_at) = (HeadClaims::new(source_count), Instant::now());
        claims.record_held_version(store.get_high_water_mark().map_or(0, |mark| mark.version));
        claims.record_acknowledged_version(store.get_acknowledged_version());
        Self {
            damage_count,
            started_at,
            claims,
            retired_delegations: list_retired_delegations(store),
            withdrawal: LeaseWithdrawal::default(),
            logged_status: CatchUpStatus::Behind,
        }
    }

    /// Returns `None` until the high-water mark is complete, which [`Replica::check_catch_up`] records. A table that has
    /// reached a complete mark holds all that the mirror ever held, even if it was erased or damaged in between.
    fn get_durable_status(&self, store: &Store, view: &View) -> Option<CatchUpStatus> {
        store.is_high_water_mark_complete().then(|| self.claims.get_status(view.get_position(), true))
    }

    fn get_head_version(&self, store: &Store, view: &View) -> Option<u64> {
        (self.get_durable_status(store, view)? != CatchUpStatus::Behind).then(|| view.get_position().version)
    }

    fn is_confirmed(&self, store: &Store, view: Option<&View>) -> bool {
        view.and_then(|view| self.get_durable_status(store, view)) == Some(CatchUpStatus::Confirmed)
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
            is_listed: AtomicBool::new(true),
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
        catch_up.get_head_version(&self.store, &view?)
    }

    /// Returns whether the disk holds every version for which this mirror is known to have sent a receipt.
    pub fn is_disk_intact(&self) -> bool {
        let (catch_up, view) = self.lock_catch_up();
        view.is_some_and(|view| {
            self.store.is_high_water_mark_complete() && !catch_up.claims.is_rolled_back(view.get_position().version)
        })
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
    /// Returns false, and records nothing, if the owner has disowned the `manifest` of that version.
    pub fn record_scan_server_version(&self, version: u64, manifest: &SignedManifest) -> bool {
        let (mut catch_up, view) = self.lock_catch_up();
        if self.store.get_verifier().is_disowned(manifest) {
            return false;
        }
        let stored_version = view.map_or(0, |view| view.get_position().version);
        let was_rolled_back = catch_up.claims.is_rolled_back(stored_version);
        catch_up.claims.record_held_version(version);
        drop(catch_up);
        if version > stored_version && !was_rolled_back {
            tracing::warn!(version, stored_version, "a scan server has a newer version; reporting no head below it");
        }
        true
    }

    /// Like [`Self::get_head_version`], for a scan server that takes a lease from the result.
    pub fn grant_lease(&self) -> Option<u64> {
        let (mut catch_up, view) = self.lock_catch_up();
        let head_version = catch_up.get_head_version(&self.store, &view?)?;
        catch_up.withdrawal.record_reported_head();
        Some(head_version)
    }

    pub fn get_lease_withdrawal(&self) -> LeaseWithdrawal {
        self.lock_catch_up().0.withdrawal
    }

    /// Returns `None` if the mirror needs no claims.
    pub fn create_claim_context(&self, source: SourceId) -> Option<ClaimContext> {
        let (catch_up, view) = self.lock_catch_up();
        let is_confirmed = catch_up.is_confirmed(&self.store, view.as_ref());
        // The margin covers clocks that run at different rates.
        let is_counted = source.is_publisher() || catch_up.started_at.elapsed() > RECEIPT_LIFETIME.mul_f64(1.1);
        (!is_confirmed).then(|| ClaimContext { source, damage_count: catch_up.damage_count, is_counted })
    }

    /// The acknowledgment in `reply` must be in the store already.
    pub fn record_claim(&self, context: ClaimContext, reply: &HeadReply) {
        let ((mut catch_up, view), source) = (self.lock_catch_up(), context.source);
        if context.damage_count != catch_up.damage_count || catch_up.is_confirmed(&self.store, view.as_ref()) {
            return;
        }
        catch_up.claims.record_reply(source.index, self.store.get_acknowledged_version(), context.is_counted);
        let acknowledged_version = catch_up.claims.get_acknowledged_version();
        let stored_version = view.map_or(0, |view| view.get_position().version);
        catch_up.withdrawal.record_acknowledgment(acknowledged_version, stored_version);
        if !context.is_counted {
            return;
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
    }

    /// Stops waiting for the source.
    pub fn record_failure(&self, context: ClaimContext) {
        let mut catch_up = self.lock_catch_up().0;
        if context.is_counted && context.damage_count == catch_up.damage_count {
            catch_up.claims.record_timeout(context.source.index);
        }
    }

    /// Completes the high-water mark if the stored version has reached enough claims, and wakes the open polls. Blocks.
    pub fn check_catch_up(&self) -> Result<(), StoreError> {
        let (catch_up, Some(view)) = self.lock_catch_up() else { return Ok(()) };
        let status = catch_up.claims.get_status(view.get_position(), self.store.is_high_water_mark_complete());
        let damage_count = catch_up.damage_count;
        if status == catch_up.logged_status {
            return Ok(());
        }
        drop(catch_up);
        if status != CatchUpStatus::Behind {
            self.store.record_high_water_mark()?;
            // Otherwise the mark may be that of an older replacement.
            if self.store.get_damage_count() != damage_count {
                return Ok(());
            }
            self.store.complete_high_water_mark()?;
        }
        let mut catch_up = self.catch_up.lock();
        if catch_up.damage_count == damage_count && std::mem::replace(&mut catch_up.logged_status, status) != status {
            let version = view.get_position().version;
            match status {
                CatchUpStatus::Behind => tracing::warn!(version, "a newer version was acknowledged; reporting no head"),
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
        let retired_delegations = list_retired_delegations(&self.store);
        if catch_up.retired_delegations != retired_delegations {
            catch_up.retired_delegations = retired_delegations;
            // The genuine table may never reach a number that a thief has signed. Sources and scan servers repeat the rest.
            if view.as_ref().and_then(|view| catch_up.get_head_version(&self.store, view)).is_none() {
                let withdrawal = catch_up.withdrawal;
                *catch_up = CatchUp { withdrawal, ..CatchUp::new(&self.store, damage_count, self.source_count) };
                catch_up.withdrawal.clear_acknowledgments();
            }
        }
        (catch_up, view)
    }
}

fn list_retired_delegations(store: &Store) -> Vec<Delegation> {
    store.get_verifier().get_root().delegations.iter().filter(|delegation| delegation.is_retired).copied().collect()
}

//! The mirror's store, and the rules for when it may report a head.

use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tpir_node::PeerIdentity;
use tpir_replication::{HeadClaims, HeadReply, RECEIPT_LIFETIME};
use tpir_store::{Store, StoreError};

pub(crate) struct Replica {
    pub store: Store,
    /// The store's damage count when the mirror last caught up. Later damage therefore revokes the head.
    caught_up_at: watch::Sender<Option<u64>>,
    catch_up: Mutex<CatchUp>,
}

/// What the mirror has heard since it started or last found damage.
struct CatchUp {
    damage_count: u64,
    started_at: Instant,
    claims: HeadClaims,
}

/// Taken before a head request is sent, since only a request sent during the current catch-up counts.
pub(crate) struct ClaimTicket {
    damage_count: u64,
    accepts_mirrors: bool,
}

impl CatchUp {
    fn new(damage_count: u64) -> Self {
        Self { damage_count, started_at: Instant::now(), claims: HeadClaims::default() }
    }
}

impl Replica {
    pub fn new(store: Store) -> Self {
        let catch_up = Mutex::new(CatchUp::new(store.get_damage_count()));
        Self { store, caught_up_at: watch::Sender::default(), catch_up }
    }

    pub fn get_stored_version(&self) -> Option<u64> {
        self.store.get_position().map(|position| position.version)
    }

    /// Returns the stored version once the mirror has caught up.
    ///
    /// From then on it needs no contact with any source. Freshness requires only that the head is never below one of
    /// this mirror's own receipts, and a claim from another mirror must not be able to silence it.
    pub fn get_head_version(&self) -> Option<u64> {
        self.get_stored_version().filter(|_| self.has_caught_up())
    }

    pub fn is_disk_intact(&self) -> bool {
        self.store.get_view().is_ok_and(|view| view.is_intact())
    }

    /// Signals each time that the mirror catches up.
    pub fn subscribe_to_catch_up(&self) -> watch::Receiver<Option<u64>> {
        self.caught_up_at.subscribe()
    }

    /// Returns `None` if the mirror needs no claims.
    pub fn create_claim_ticket(&self) -> Option<ClaimTicket> {
        (!self.has_caught_up()).then(|| {
            let catch_up = self.lock_catch_up();
            // The margin covers clocks that run at different rates.
            let have_receipts_expired = catch_up.started_at.elapsed() > RECEIPT_LIFETIME.mul_f64(1.1);
            ClaimTicket {
                damage_count: catch_up.damage_count,
                accepts_mirrors: have_receipts_expired || self.is_disk_intact(),
            }
        })
    }

    pub fn record_claim(&self, ticket: ClaimTicket, source: PeerIdentity, reply: &HeadReply) {
        let mut catch_up = self.lock_catch_up();
        let Some(position) = reply.position.filter(|_| ticket.damage_count == catch_up.damage_count) else { return };
        match source {
            PeerIdentity::Owner if reply.status.is_confirmed_leader => {
                catch_up.claims.record_confirmed_leader(position.version)
            }
            PeerIdentity::Operator(operator) if reply.status.is_disk_intact && ticket.accepts_mirrors => {
                catch_up.claims.record_intact_mirror(operator, position.version);
            }
            _ => {}
        }
    }

    /// Starts reporting a head if the stored version has reached enough claims. Blocks.
    pub fn check_catch_up(&self) -> Result<(), StoreError> {
        let catch_up = self.lock_catch_up();
        let (damage_count, is_disk_intact) = (catch_up.damage_count, self.is_disk_intact());
        let version =
            self.get_stored_version().filter(|&version| catch_up.claims.is_caught_up(version, is_disk_intact));
        drop(catch_up);
        if version.is_some() && !self.has_caught_up() {
            if !is_disk_intact {
                self.store.mark_intact(damage_count)?;
            }
            if self.caught_up_at.send_replace(Some(damage_count)) != Some(damage_count) {
                tracing::info!(version, "caught up; reporting a head");
            }
        }
        Ok(())
    }

    fn has_caught_up(&self) -> bool {
        *self.caught_up_at.borrow() == Some(self.store.get_damage_count())
    }

    fn lock_catch_up(&self) -> MutexGuard<'_, CatchUp> {
        let mut catch_up = self.catch_up.lock();
        let damage_count = self.store.get_damage_count();
        if catch_up.damage_count != damage_count {
            *catch_up = CatchUp::new(damage_count);
        }
        catch_up
    }
}

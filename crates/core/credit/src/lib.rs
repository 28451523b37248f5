//! Flow control between relays and scan servers. It does no I/O and reads no clock.
//!
//! A scan server's [`CreditPool`] bounds the work that its relays have outstanding. A relay's [`LookupQueue`] holds a lookup
//! until all of its operators have credit. A long scan pass is therefore no reason to refuse a lookup, and only a long wait for
//! credit is. `journal/relay-admission.md` has the measurements.

mod lookup_queue;
mod pool;

pub use lookup_queue::{Decision, LookupQueue, OperatorHealth, Shortage};
pub use pool::{CreditPool, LinkCredit, ShareReservation};

/// Returns the credit that a query uses. A share of a full query takes twice the scan time of a mask.
pub fn compute_query_cost(share_count: u8, is_full: bool) -> u32 {
    u32::from(share_count.max(1)) << u32::from(is_full)
}

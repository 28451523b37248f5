//! The relayed path: a view, an attempt, a few bounded retries, and the fallback to the direct path.
//!
//! A relay is trusted for nothing. Manifests, metadata, keys and rows are verified as on the direct path, and all else
//! that a relay says is advice. As there, no decision can depend on the key. `docs/relay.md` states the rules.

mod attempt;
mod downloads;
mod early_masks;
mod exchange;
mod fetch;
mod keys;
mod offer;
mod offers;
mod prefetched_view;
mod query_prefix;
mod relays;
mod request_status;
mod retries;

pub use early_masks::PreparedQuery;
pub(super) use exchange::RelayEvent;
pub use exchange::{RelayExchange, RelayRequest};
pub(super) use fetch::{RelayedFetch, RelayedStep};
pub(super) use relays::Relays;
pub use relays::WallClock;

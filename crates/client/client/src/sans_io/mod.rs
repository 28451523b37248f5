//! The lookup protocol as a state machine.
//!
//! A driver owns the network, the clock and the storage. It calls [`Planner::poll`] and performs each [`PlannerStep`].
//! Every `now` is the time since one fixed origin on a monotonic clock, the same for all users of a [`Session`].
//!
//! Only `secret_query` can read the key, the row index and the row. Every decision about the network is made from reply
//! kinds, statuses, advice, time, and whether some quorum verified.
//! A lookup ends with a [`FetchedRow`], in which the driver finds the key off its I/O thread.

mod attempt;
mod backlog;
mod config;
mod deferred;
mod endpoints;
mod evidence;
mod exchange;
mod fetched_row;
mod floor;
mod heads;
mod lookup;
mod manifests;
mod metadata_cache;
mod metadata_fetch;
mod operator_list;
mod operators;
mod planner;
mod preparation;
mod rate_limit;
mod relayed;
mod replies;
mod request;
mod retry;
mod rival_chains;
mod root_record;
mod round;
mod secret_query;
mod session;
mod silent_round;
mod sorting;
mod statuses;
mod title_search;
mod trust;
mod uplink;
mod version_choice;
mod version_pin;

pub use config::InvalidConfig;
pub use deferred::run_deferred_code;
pub use endpoints::EndpointPolicy;
pub use exchange::{Exchange, ExchangeEvent};
pub use fetched_row::{FetchedRow, PUBLIC_PAGE_KEY};
pub use floor::Floor;
#[cfg(feature = "native")]
pub(crate) use floor::Reservation;
pub use lookup::{Lookup, LookupOptions, Step};
pub use planner::{Planner, PlannerStep, Reader};
pub use relayed::{PreparedQuery, RelayExchange, RelayRequest, WallClock};
pub use request::{Event, Request, RequestContext};
pub use root_record::{DamagedRootRecord, RootRecord};
pub use session::Session;
pub use title_search::{SearchError, SearchKeys, TitleSearch};
pub use trust::Trust;
pub use version_pin::VersionPin;

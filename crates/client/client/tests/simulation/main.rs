//! The real client against simulated operators, on a virtual clock. Every run of `driver` is a function of its
//! seed. The tests of the tokio driver draw from the operating system.

mod cluster;
mod driver;
mod operator;
mod table;
#[cfg(feature = "native")]
mod transport;

mod availability;
mod endpoints;
mod failover;
#[cfg(feature = "native")]
mod floor_sharing;
mod late_results;
mod liars;
mod load;
#[cfg(feature = "native")]
mod native;
mod ordering;
#[cfg(feature = "native")]
mod pinning;
mod planner;
mod preparation;
mod privacy;
#[cfg(feature = "native")]
mod progress;
mod queued_replies;
mod rate_limits;
mod recovery;
mod relayed;
mod root;
#[cfg(feature = "native")]
mod root_storage;
#[cfg(feature = "native")]
mod search;
mod silent_replicas;

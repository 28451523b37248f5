//! The relayed path, against a model of a relay and its operators that a test can corrupt.

mod driver;
mod model;
mod uplink;

mod capacity;
mod early_masks;
mod failover;
mod faults;
mod lookups;
mod overload;
mod query_prefix;
mod root;
mod silence;

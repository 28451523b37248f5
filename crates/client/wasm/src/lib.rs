//! JavaScript bindings of the lookup and search state machines. Their drivers are in `web/src/workers`.
//!
//! The network worker uses [`session`], [`planner`] and [`exchange`]. The decoder worker has another instance of the module, for the work in
//! [`record`] and [`search`], whose duration depends on the key or term.
//!
//! Times are milliseconds on one monotonic clock, and versions are `bigint`.
//!
//! The package has this whole module. The page loads it in two parts, `lookup_module.rs` and `search_module.rs`.

mod clock;
mod conversion;
mod exchange;
mod planner;
mod preparation;
mod record;
mod search;
mod seed;
mod session;

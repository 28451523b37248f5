//! Exhaustive, bounded checks of the rules behind durability and freshness. See `docs/testing.md`.
//!
//! Each model also has weakened rules, for which the checker must find a counterexample.

#![cfg(test)]

mod checker;
mod lease;
mod lease_withdrawal;
mod relayout;
mod replication;
mod timeline;
mod vote_bound;

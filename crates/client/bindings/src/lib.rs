//! The client for Kotlin, Swift and Python. UniFFI generates all three from this crate; see `bindings/build.sh`.
//!
//! The documentation of each exported item becomes that of its bindings.

mod client;
mod error;
mod late_results;
mod network_thread;
mod results;

uniffi::setup_scaffolding!("tpir");

//! Computes the content of the messages in [`tpir_protocol::feed`] from a matrix's rows. This module performs no I/O.
//!
//! Each row is read three times, in this order: for its checksums, for its leaf hash, and for its content. The scan
//! server verifies the leaf hash against the signed manifest, and its matrix against the checksums. A memory error
//! before the second read therefore fails the first check, and a later one fails the second.

mod delta;
mod load;

pub use delta::{compute_delta, select_shard};
pub use load::encode_chunk;

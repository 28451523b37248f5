//! Batched matrix product over GF(8): the scan that answers queries.

mod kernel;
mod matrix;

pub use kernel::{Kernel, ParseKernelError};
pub use matrix::{Matrix, Scratch};

/// The `row_count` at which [`Matrix::accumulate`] is most efficient.
pub const BAND_ROW_COUNT: usize = 2048;

//! Batched matrix products over GF(2) and GF(8): the scan that answers queries. See `docs/architecture.md`.
//!
//! The field is GF(2)\[z\] / (z^3 + z + 1), and symbols are stored as three bit planes, plane `p` holding the
//! coefficients of z^p. Rows and answers are sequences of 192-byte blocks (three planes of 512 symbols). A share is a
//! sequence of 24-byte spans (three little-endian `u64` planes of 64 symbols), with one symbol per row.
//!
//! ```
//! use tpir_kernel::{Kernel, Matrix, Scratch};
//!
//! let mut matrix = Matrix::new(Kernel::detect(), 64, 1);
//! matrix.xor_rows(5, &[0xAB; 192]);
//!
//! let (mut share, mut answer) = ([0; 24], [0; 192]);
//! share[0] = 1 << 5;
//! matrix.accumulate(&[&share], &mut [&mut answer], &mut Scratch::default());
//! assert_eq!(answer, [0xAB; 192]);
//! ```

#![warn(missing_docs, clippy::undocumented_unsafe_blocks)]

mod algorithm;
mod band;
mod buffer;
mod four_russians;
#[cfg(target_arch = "x86_64")]
mod gfni;
#[allow(unsafe_code)]
mod instruction_set;
mod kernel;
mod matrix;
mod prefetch;
mod product;
mod transpose;

pub use algorithm::Scratch;
pub use kernel::{Kernel, ParseKernelError};
pub use matrix::{Batch, Matrix};
pub use transpose::BitTile;

/// The `row_count` at which [`Matrix::accumulate`] is most efficient. A taller matrix is stored as several bands.
pub const BAND_ROW_COUNT: usize = 2048;

const PLANE_COUNT: usize = 3;
const PLANE_BYTES: usize = 64;
const BLOCK_BYTES: usize = PLANE_COUNT * PLANE_BYTES;
const SHARE_GROUP_ROW_COUNT: usize = 64;
const SHARE_GROUP_BYTES: usize = PLANE_COUNT * SHARE_GROUP_ROW_COUNT / 8;

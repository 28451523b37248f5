//! Private information retrieval with degree-3 Shamir shares over GF(8), on row pairs.
//!
//! The table is a matrix of equal-width rows, taken in pairs `(a_i, b_i)`, where
//! `row_index = 2 * pair_index + half`. Operator `j` owns the non-zero field element `x_j` and
//! answers a share `s` with the sum over `i` of `s_i * (a_i + x_j * b_i)`. Any three shares are
//! uniform and independent of the selected row, and any five answers determine it.
//!
//! Rows and answers are sequences of blocks. A block holds 512 symbols as three bit planes, where
//! plane `p` holds the coefficients of `z^p` in `GF(2)[z] / (z^3 + z + 1)`. A share is a sequence of
//! groups. A group holds the symbols of 64 pairs as three little-endian `u64` planes.
//!
//! This crate performs no I/O. No branch or memory address depends on the selected row.

#![forbid(unsafe_code)]

mod decode;
mod field;
mod operator;
mod pairing;
mod share;

pub use decode::{Quorum, decode_answers};
pub use operator::{InvalidOperatorId, OperatorId};
pub use pairing::{add_half, compute_reference_answer};
pub use share::{Share, fold_groups, fold_share, generate_shares};

/// Number of operators, which is the number of non-zero elements of GF(8).
pub const OPERATOR_COUNT: usize = 7;
/// Number of answers that determine a row.
pub const QUORUM_SIZE: usize = 5;
/// Largest number of operators that may fail or lie without preventing a lookup.
pub const MAX_FAULT_COUNT: usize = OPERATOR_COUNT - QUORUM_SIZE;
/// Size of one bit plane of a block.
pub const PLANE_BYTES: usize = 64;
/// Size of one block: three bit planes.
pub const BLOCK_BYTES: usize = 3 * PLANE_BYTES;
/// Number of row pairs in one group of a share.
pub const GROUP_PAIR_COUNT: usize = 64;
/// Size of one group of a share: three `u64` planes.
pub const GROUP_BYTES: usize = 24;

//! Private information retrieval with degree-3 Shamir shares over GF(8), on groups of six rows.
//!
//! A matrix has rows of equal width, and `row_index = 6 * group_index + position`. The rows at positions 0 to 2 of
//! group `i` are the bit planes of a vector `a_i` over `GF(2)[z] / (z^3 + z + 1)`, and the other three those of `b_i`;
//! plane `p` holds the coefficients of `z^p`. Operator `j` owns the non-zero field element `x_j` and stores
//! `a_i + x_j * b_i` as a sequence of blocks. Block `k` holds bytes `64 k` to `64 k + 63` of each of the three planes.
//!
//! The operator answers a share `s` with the sum over `i` of `s_i * (a_i + x_j * b_i)`. Any three shares are uniform
//! and independent of the selected row, and any five answers determine the half of the group that contains it.
//!
//! That is the *full query*. In the *quorum query*, the client names five operators first and sends each a *mask*: a
//! share times its Lagrange weight, written in the dual basis. The operator XORs the stored planes that the mask names,
//! and the XOR of the five answers is one row. This is trace decoding, as in Guruswami and Wootters's repair of
//! Reed-Solomon codes.
//!
//! A share or mask is a sequence of spans. A span holds the symbols of 64 groups as three little-endian `u64` planes.
//!
//! This crate performs no I/O. No branch or memory address depends on the selected row.

#![forbid(unsafe_code)]

pub mod audit;
mod decode;
mod early_masks;
mod field;
mod group;
mod operator;
mod quorum;
mod share;

pub use decode::{combine_mask_answers, decode_answers};
pub use early_masks::{EARLY_MASK_COUNT, MaskCompletion, generate_early_masks};
pub use group::{add_row, compute_reference_answer, compute_reference_mask_answer, split_planes, xor_bytes};
pub use operator::{InvalidOperatorId, OperatorId, OperatorSet};
pub use quorum::Quorum;
pub use share::{Share, fold_share, generate_masks, generate_shares};

/// Number of operators, which is the number of non-zero elements of GF(8).
pub const OPERATOR_COUNT: usize = 7;
/// Number of answers that determine a row.
pub const QUORUM_SIZE: usize = 5;
/// Largest number of operators that may fail or lie without preventing a lookup.
pub const MAX_FAULT_COUNT: usize = OPERATOR_COUNT - QUORUM_SIZE;
/// Number of bit planes of a field element, which is the number of rows in half a group.
pub const PLANE_COUNT: usize = 3;
/// Number of rows in one group.
pub const GROUP_ROW_COUNT: usize = 2 * PLANE_COUNT;
/// Size of one bit plane of a block.
pub const PLANE_BYTES: usize = 64;
/// Size of one block.
pub const BLOCK_BYTES: usize = PLANE_COUNT * PLANE_BYTES;
/// Number of groups in one span of a share.
pub const SPAN_GROUP_COUNT: usize = 64;
/// Size of one span of a share: three `u64` planes.
pub const SPAN_BYTES: usize = 24;

//! The AArch64 instruction set.

use std::arch::aarch64::*;
use std::arch::is_aarch64_feature_detected as is_feature_detected;

use super::InstructionSet;

macro_rules! define_neon_operations {
    () => {
        type Vector = uint64x2_t;

        wrap_intrinsics! {
            fn xor(left: uint64x2_t, right: uint64x2_t) -> uint64x2_t = veorq_u64(left, right);
            fn and(left: uint64x2_t, right: uint64x2_t) -> uint64x2_t = vandq_u64(left, right);
            fn shift_left(vector: uint64x2_t, bit_count: i64) -> uint64x2_t = vshlq_u64(vector, vdupq_n_s64(bit_count));
            // NEON shifts right by a variable count only as a left shift by its negation.
            fn shift_right(vector: uint64x2_t, bit_count: i64) -> uint64x2_t =
                vshlq_u64(vector, vdupq_n_s64(-bit_count));
        }
    };
}

define_instruction_set!(Neon, ["neon"], define_neon_operations);

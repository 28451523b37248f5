//! The x86-64 instruction sets.

use std::arch::is_x86_feature_detected as is_feature_detected;
use std::arch::x86_64::*;

use super::InstructionSet;

/// The additional operations of the GFNI kernel.
pub(crate) trait GfniInstructionSet: InstructionSet {
    /// The number of query groups whose sums fit in the register file beside the inner loop's operands.
    const MAX_TILE_HEIGHT: usize;

    fn broadcast_word(self, word: u64) -> Self::Vector;

    /// Multiplies 8 x 8 bit matrices: in each 64-bit lane, bit `i` of byte `j` of the result is the dot product of byte
    /// `j` of `left` and byte `7 - i` of `right`.
    fn multiply_bits(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;

    /// Interleaves the bytes of the low halves, and of the high halves, of each 128-bit lane.
    fn interleave_bytes(self, even: Self::Vector, odd: Self::Vector) -> [Self::Vector; 2];
}

macro_rules! define_avx2_operations {
    () => {
        type Vector = __m256i;

        wrap_intrinsics! {
            fn xor(left: __m256i, right: __m256i) -> __m256i = _mm256_xor_si256(left, right);
            fn and(left: __m256i, right: __m256i) -> __m256i = _mm256_and_si256(left, right);
            fn shift_left(vector: __m256i, bit_count: i64) -> __m256i =
                _mm256_sll_epi64(vector, _mm_cvtsi64_si128(bit_count));
            fn shift_right(vector: __m256i, bit_count: i64) -> __m256i =
                _mm256_srl_epi64(vector, _mm_cvtsi64_si128(bit_count));
        }
    };
}

macro_rules! define_avx512_operations {
    () => {
        type Vector = __m512i;

        wrap_intrinsics! {
            fn xor(left: __m512i, right: __m512i) -> __m512i = _mm512_xor_si512(left, right);
            fn and(left: __m512i, right: __m512i) -> __m512i = _mm512_and_si512(left, right);
            fn shift_left(vector: __m512i, bit_count: i64) -> __m512i =
                _mm512_sll_epi64(vector, _mm_cvtsi64_si128(bit_count));
            fn shift_right(vector: __m512i, bit_count: i64) -> __m512i =
                _mm512_srl_epi64(vector, _mm_cvtsi64_si128(bit_count));
            fn xor3(first: __m512i, second: __m512i, third: __m512i) -> __m512i =
                _mm512_ternarylogic_epi64::<0x96>(first, second, third);
        }
    };
}

define_instruction_set!(Avx2, ["avx2"], define_avx2_operations);
define_instruction_set!(Avx2Gfni, ["avx2", "gfni"], define_avx2_operations);
define_instruction_set!(Avx512, ["avx512f", "avx512bw"], define_avx512_operations);
define_instruction_set!(Avx512Gfni, ["avx512f", "avx512bw", "gfni"], define_avx512_operations);

impl GfniInstructionSet for Avx2Gfni {
    const MAX_TILE_HEIGHT: usize = 4;

    wrap_intrinsics! {
        fn broadcast_word(word: u64) -> __m256i = _mm256_set1_epi64x(word.cast_signed());
        fn multiply_bits(left: __m256i, right: __m256i) -> __m256i = _mm256_gf2p8affine_epi64_epi8::<0>(left, right);
        fn interleave_bytes(even: __m256i, odd: __m256i) -> [__m256i; 2] =
            [_mm256_unpacklo_epi8(even, odd), _mm256_unpackhi_epi8(even, odd)];
    }
}

impl GfniInstructionSet for Avx512Gfni {
    const MAX_TILE_HEIGHT: usize = 12;

    wrap_intrinsics! {
        fn broadcast_word(word: u64) -> __m512i = _mm512_set1_epi64(word.cast_signed());
        fn multiply_bits(left: __m512i, right: __m512i) -> __m512i = _mm512_gf2p8affine_epi64_epi8::<0>(left, right);
        fn interleave_bytes(even: __m512i, odd: __m512i) -> [__m512i; 2] =
            [_mm512_unpacklo_epi8(even, odd), _mm512_unpackhi_epi8(even, odd)];
    }
}

/// [`GfniInstructionSet::interleave_bytes`] for a single lane.
#[inline(always)]
pub(crate) fn interleave_lane_bytes(even: __m128i, odd: __m128i) -> [__m128i; 2] {
    // SAFETY: SSE2 is part of x86-64.
    unsafe { [_mm_unpacklo_epi8(even, odd), _mm_unpackhi_epi8(even, odd)] }
}

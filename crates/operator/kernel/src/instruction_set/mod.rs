//! Safe wrappers for vector instructions. This module contains all of the crate's unsafe code.

#[cfg(any(target_arch = "aarch64", target_arch = "x86_64"))]
#[macro_use]
mod macros;

#[cfg(target_arch = "aarch64")]
pub(crate) mod aarch64;
#[cfg(target_arch = "x86_64")]
pub(crate) mod x86;

use bytemuck::Pod;

/// Vector operations. A value of an implementing type proves that the CPU supports them.
pub(crate) trait InstructionSet: Copy + Send + Sync {
    /// Its size divides 64.
    type Vector: Pod;
    const VECTOR_BYTES: usize = size_of::<Self::Vector>();

    /// Calls `function` from a function that is compiled for this instruction set. The other methods become single
    /// instructions only where they are inlined into it, so all code in between is `#[inline(always)]`.
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R;

    fn xor(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;

    fn and(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;

    /// Shifts each 64-bit word. `bit_count` is below 64.
    fn shift_left(self, vector: Self::Vector, bit_count: i64) -> Self::Vector;

    /// See [`Self::shift_left`].
    fn shift_right(self, vector: Self::Vector, bit_count: i64) -> Self::Vector;

    #[inline(always)]
    fn xor3(self, first: Self::Vector, second: Self::Vector, third: Self::Vector) -> Self::Vector {
        self.xor(first, self.xor(second, third))
    }

    /// Reads a vector from the start of `bytes`, which may be unaligned.
    #[inline(always)]
    fn load_bytes(self, bytes: &[u8]) -> Self::Vector {
        bytemuck::pod_read_unaligned(&bytes[..Self::VECTOR_BYTES])
    }

    /// XORs `vector` into the start of `bytes`, which may be unaligned.
    #[inline(always)]
    fn xor_into_bytes(self, bytes: &mut [u8], vector: Self::Vector) {
        let sum = self.xor(self.load_bytes(bytes), vector);
        bytes[..Self::VECTOR_BYTES].copy_from_slice(bytemuck::bytes_of(&sum));
    }
}

/// The target's baseline instructions, as the compiler vectorizes them.
#[derive(Clone, Copy)]
pub(crate) struct Portable;

impl InstructionSet for Portable {
    type Vector = [u64; 8];

    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        function()
    }

    #[inline(always)]
    fn xor(self, left: Self::Vector, right: Self::Vector) -> Self::Vector {
        std::array::from_fn(|index| left[index] ^ right[index])
    }

    #[inline(always)]
    fn and(self, left: Self::Vector, right: Self::Vector) -> Self::Vector {
        std::array::from_fn(|index| left[index] & right[index])
    }

    #[inline(always)]
    fn shift_left(self, vector: Self::Vector, bit_count: i64) -> Self::Vector {
        std::array::from_fn(|index| vector[index] << bit_count)
    }

    #[inline(always)]
    fn shift_right(self, vector: Self::Vector, bit_count: i64) -> Self::Vector {
        std::array::from_fn(|index| vector[index] >> bit_count)
    }
}

/// Requests the cache line at `address`, which need not be valid. Does nothing except on x86-64 and AArch64.
#[inline(always)]
#[cfg_attr(not(any(target_arch = "aarch64", target_arch = "x86_64")), expect(unused_variables))]
pub(crate) fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch never faults or changes memory.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: PRFM is part of AArch64, and never faults or changes memory. Its intrinsic is unstable.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
    }
}

/// Like [`prefetch_line`], but on x86-64 only into the L2 cache. A request from DRAM into the L1 cache holds one of that
/// cache's few miss buffers, which the scan's reads from the L2 cache need. See `journal/kernel-blocking.md`.
#[inline(always)]
pub(crate) fn prefetch_distant_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch never faults or changes memory.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch_line(address);
}

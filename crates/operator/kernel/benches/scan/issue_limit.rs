//! The rate of a binary scan that did nothing but issue its GFNI instructions.

use tpir_kernel::Kernel;

use crate::timing::Timer;

/// One instruction multiplies 64 matrix bytes by 8 queries.
const BYTES_PER_INSTRUCTION: usize = 64 * 8;
const ITERATION_COUNT: usize = 100_000;
const UNROLL_COUNT: usize = 16;

/// Returns the limit in matrix bytes times queries per second, if `kernel` is the AVX-512 GFNI kernel.
pub fn measure_issue_limit(kernel: Kernel, timer: &Timer, seconds: f64) -> Option<f64> {
    let issue_instructions = || {
        // SAFETY: this runs only for the avx512-gfni kernel, which exists only if the CPU has these instructions.
        // They access no memory, and all vector registers are declared as clobbered.
        unsafe {
            std::arch::asm!(
                "2:",
                ".rept {unroll_count}",
                "vgf2p8affineqb zmm0, zmm1, zmm2, 0",
                ".endr",
                "dec rcx",
                "jnz 2b",
                "vzeroupper",
                unroll_count = const UNROLL_COUNT,
                inout("rcx") ITERATION_COUNT => _,
                clobber_abi("sysv64"),
            );
        }
        ITERATION_COUNT * UNROLL_COUNT * BYTES_PER_INSTRUCTION
    };
    (kernel.name() == "avx512-gfni").then(|| timer.measure_rate(seconds, issue_instructions))
}

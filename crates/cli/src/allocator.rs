//! The process's memory allocator.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`. The bindings do not export it.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Memory that a node frees is often needed again within seconds.
pub const NODE_PURGE_DELAY_MS: c_long = 10_000;
pub const NEVER_PURGE: c_long = -1;

/// Sets how long freed memory is kept for reuse, unless `MIMALLOC_PURGE_DELAY` is set. By default mimalloc returns it
/// to the operating system every second, and the next requests fault it in again; see `journal/io-cost.md`.
///
/// Call it before starting any thread.
#[allow(unsafe_code)]
pub fn set_purge_delay(delay_ms: c_long) {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        // SAFETY: `mi_option_set` is not thread-safe, and the process has only one thread.
        unsafe { mi_option_set(PURGE_DELAY_OPTION, delay_ms) };
    }
}

/// Makes the C library keep freed memory too, which zstd and AWS-LC allocate. Otherwise each new reader's dictionary is
/// returned to the operating system and faulted in again; see `journal/relay-cpu.md`.
#[allow(unsafe_code)]
pub fn disable_malloc_trimming() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes no pointer, and these values are within its limits.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, 1 << 30);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
    }
}

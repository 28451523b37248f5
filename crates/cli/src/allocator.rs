//! The process's memory allocator.

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`. The bindings do not export it.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const NEVER_PURGE: std::ffi::c_long = -1;

/// Keeps freed memory for reuse, unless `MIMALLOC_PURGE_DELAY` is set. By default mimalloc returns it to the
/// operating system every second, and the next queries fault it in again; see `journal/io-cost.md`.
///
/// Call it before starting any thread.
#[allow(unsafe_code)]
pub fn disable_purging() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        // SAFETY: `mi_option_set` is not thread-safe, and the process has only one thread.
        unsafe { mi_option_set(PURGE_DELAY_OPTION, NEVER_PURGE) };
    }
}

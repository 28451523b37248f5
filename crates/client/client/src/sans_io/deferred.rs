//! Marks the code that a first lookup through a working relay does not run.

/// Calls `operation`. The page's build moves all code that only such calls reach into a module that it downloads later.
///
/// A call that precedes that download causes a request, so whether it is made must not depend on a key, a term or a row.
#[cfg_attr(target_family = "wasm", inline(never))]
#[cfg_attr(not(target_family = "wasm"), inline(always))]
pub fn run_deferred_code<T>(operation: impl FnOnce() -> T) -> T {
    operation()
}

//! File handling that every party shares.

#![forbid(unsafe_code)]

mod replacement;

pub use replacement::{DEFAULT_MODE, OWNER_ONLY_MODE, commit_file, replace_file, sync_directory};

//! Configuration files, locks and atomic file replacement.

#![forbid(unsafe_code)]

mod config;
mod environment;
mod lock;
mod replacement;

pub use config::{
    ConfigError, ResolvePaths, load_config, load_settings, load_toml, normalize_line_endings, parse_setting,
    read_key_file, resolve_path,
};
pub use lock::LockedFile;
pub use replacement::{DEFAULT_MODE, OWNER_ONLY_MODE, commit_file, replace_file, sync_directory};

/// The systemd units set it, because they can write to no other directory outside the data directory.
pub const STATE_DIRECTORY_VARIABLE: &str = "TPIR_STATE_DIRECTORY";

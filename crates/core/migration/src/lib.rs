//! Migration from table format 1, which release 0.1.0 stored. `docs/runbook.md` gives the procedure.
//!
//! One publisher replica builds a format 2 table from one format 1 table, and every other node copies it. No node can
//! tell that its own disk is current, so the mirrors decide whether the source was: see [`succession`].

mod download;
mod files;
mod format_1;
mod peers;
mod repetition;
mod retirement;
pub mod succession;

pub use download::{open_mirror_store, prepare_mirror};
pub use files::{Format1Files, has_format_2_table, lock_directory};
pub use format_1::{Head, Table};
pub use peers::Peer;
pub use repetition::follow_repeated_migration;
pub use retirement::ArchivedData;

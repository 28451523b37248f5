//! A durable copy of the table, with its recent versions and request ids. Publishers and mirrors both use it.
//!
//! Rows live in immutable segment files. A commit appends only the version's patches to a redb log, and a read
//! applies a row's pending patches to its segment's copy. A background thread merges the log into the segments.
//! `docs/replication.md` describes the files. Every method may block on the disk unless it says otherwise.

mod builder;
mod checked_file;
mod checksum;
mod data_directory;
mod draft;
mod entry;
mod entry_sizes;
mod error;
mod file_identity;
mod head;
mod high_water_mark;
mod log;
mod maintenance;
mod read_timer;
mod recovery;
mod requests;
mod segment;
mod segment_file;
mod shared;
mod snapshot_export;
mod snapshot_import;
mod store;
mod view;

pub use builder::{StagedTable, TableBuilder};
pub use checked_file::CheckedFile;
pub use draft::Draft;
pub use error::StoreError;
pub use high_water_mark::locate_high_water_mark;
pub use requests::StoredRequest;
pub use shared::StoreOptions;
pub use snapshot_export::SnapshotExport;
pub use snapshot_import::SnapshotImport;
pub use store::Store;
pub use tpir_protocol::replication::Position;
pub use view::{MatrixChanges, VersionChanges, View};

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

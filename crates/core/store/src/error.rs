use std::io;
use std::path::PathBuf;

use tpir_table::{TableError, TableId};

use crate::log::STORE_FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("data directory {0} does not exist; check the path and the mount, or create it to start empty")]
    MissingDirectory(PathBuf),
    #[error("data directory {0} is in use by another process")]
    Locked(PathBuf),
    #[error("cannot use {path} as the high-water mark: {reason}; high_water_mark_file selects another file")]
    HighWaterMark { path: PathBuf, reason: String },
    #[error("store format version is {0}; this release supports {STORE_FORMAT_VERSION}")]
    UnsupportedFormat(u32),
    #[error("the data belongs to table {actual}; expected table {expected}")]
    WrongTable { expected: TableId, actual: TableId },
    #[error("the store has no table: its disk is empty or damaged")]
    NoTable,
    /// The store invalidates its table when it returns this.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// The input was rejected and nothing changed.
    #[error(transparent)]
    Invalid(TableError),
    #[error("invalid snapshot: {0}")]
    InvalidSnapshot(String),
    #[error("the snapshot needs {required_bytes} bytes, but the data directory has {free_bytes} bytes free")]
    InsufficientSpace { required_bytes: u64, free_bytes: u64 },
    /// The outcome of a write is unknown, or the table may be forged, so the store accepts no more. The process must restart.
    #[error("the store stopped after {0}")]
    Failed(String),
    #[error("disk access failed: {0}")]
    Io(io::Error),
}

impl StoreError {
    /// Classifies an error from reading a file that must exist.
    pub(crate) fn from_read(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData => {
                Self::from_damage(error)
            }
            _ if is_unreadable_sector(&error) => Self::from_damage(error),
            _ => Self::Io(error),
        }
    }

    pub(crate) fn from_damage(reason: impl ToString) -> Self {
        Self::Damaged(reason.to_string())
    }
}

/// `error` is that of a read. File systems with checksums report damage in the same way.
pub(crate) fn is_unreadable_sector(error: &io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl From<TableError> for StoreError {
    fn from(error: TableError) -> Self {
        match error {
            TableError::CorruptRow { .. } => Self::from_damage(error),
            TableError::WrongTable { expected, actual } => Self::WrongTable { expected, actual },
            _ => Self::Invalid(error),
        }
    }
}

impl From<redb::Error> for StoreError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Io(error) => Self::from_read(error),
            // It follows a damaged page, or a failed write, which has stopped the store already.
            redb::Error::PreviousIo
            | redb::Error::Corrupted(_)
            | redb::Error::UpgradeRequired(_)
            | redb::Error::TableDoesNotExist(_)
            | redb::Error::TableIsMultimap(_)
            | redb::Error::TableTypeMismatch(_)
            | redb::Error::TypeDefinitionChanged(_) => Self::from_damage(error),
            _ => Self::Io(io::Error::other(error.to_string())),
        }
    }
}

/// A failed commit is damage only if it read a damaged page, since a repair would hide a failed fsync.
impl From<redb::CommitError> for StoreError {
    fn from(error: redb::CommitError) -> Self {
        match redb::Error::from(error) {
            redb::Error::Io(error) if error.kind() == io::ErrorKind::InvalidData => Self::from_damage(error),
            error @ redb::Error::PreviousIo => Self::from_damage(error),
            error => Self::Io(io::Error::other(error.to_string())),
        }
    }
}

macro_rules! convert_redb_errors {
    ($($name:ident),*) => {$(
        impl From<redb::$name> for StoreError {
            fn from(error: redb::$name) -> Self {
                redb::Error::from(error).into()
            }
        }
    )*};
}

convert_redb_errors!(DatabaseError, StorageError, TableError, TransactionError);

//! A reader of the files of release 0.1.0. It verifies all that it returns, and never writes or locks a file.
//!
//! The structures here repeat that release's fields in their order, since postcard stores no field names.

mod database;
mod log;
mod manifest;
mod raft_log;
mod row;
mod segment;
mod table;

use std::io::{self, ErrorKind};

use anyhow::{Result, ensure};
use serde::Deserialize;

pub(crate) use log::is_format_1_table;
pub use manifest::Head;
pub(crate) use raft_log::{is_format_1_raft_log, read_newest_proposal};
pub use table::Table;

/// A file does not hold what release 0.1.0 wrote.
#[derive(Debug, thiserror::Error)]
#[error("the data is damaged: {0}")]
struct Damage(&'static str);

/// Converts damage, which no retry repairs, into `None`. Other errors, such as a missing permission, remain errors.
pub(crate) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    const EIO: i32 = 5;
    let is_lost_data = |error: &io::Error| {
        matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData)
            || error.raw_os_error() == Some(EIO)
    };
    let is_damage = |error: &anyhow::Error| match error.downcast_ref() {
        Some(redb::Error::Io(error)) => is_lost_data(error),
        Some(_) => true,
        None => error.is::<Damage>() || error.downcast_ref().is_some_and(is_lost_data),
    };
    match result {
        Err(error) if is_damage(&error) => {
            tracing::warn!(error = format!("{error:#}"), "cannot read stored data");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Returns `bytes` without their trailing CRC-32.
fn verify_checksum(bytes: &[u8]) -> Result<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk().ok_or(Damage("a value is truncated"))?;
    ensure!(crc32fast::hash(content).to_le_bytes() == *checksum, Damage("a checksum does not match"));
    Ok(content)
}

fn decode_checked<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    Ok(postcard::from_bytes(verify_checksum(bytes)?).map_err(|_| Damage("a value cannot be decoded"))?)
}

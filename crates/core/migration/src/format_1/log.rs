//! `log.redb`: the versions that the segment files lack, and the request ids.

use std::path::Path;

use anyhow::{Context, Result};
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tpir_protocol::replication::RequestBatch;
use tpir_table::{Hash, ManifestVerifier, RequestRecord};

use super::database::open_database;
use super::manifest::{Head, SignedManifest};
use super::{Damage, decode_checked, ignore_damage};
use crate::files::list_entries;

const CHUNK_BYTES: usize = (8 << 10) - 64;

pub struct Log {
    state: ReadOnlyTable<&'static str, &'static [u8]>,
    entries: ReadOnlyTable<u64, &'static [u8]>,
    chunks: ReadOnlyTable<(u64, u32), &'static [u8]>,
    requests: ReadOnlyTable<u64, &'static [u8]>,
    /// Declared last, so that the transaction ends before the database closes.
    _database: Database,
}

/// One version. Its patches are in the chunks.
#[derive(Deserialize)]
pub struct Entry {
    pub manifest: SignedManifest,
    _directory_diff: (u32, Vec<(u32, u8)>),
    _requests: Vec<RequestRecord>,
    pub rows: Vec<LoggedRow>,
}

#[derive(Deserialize)]
pub struct LoggedRow {
    pub row_index: u32,
    _leaf: Hash,
    pub patch: Extent,
    /// The whole patched row.
    pub image: Option<Extent>,
}

/// A byte range within the chunks of one version.
#[derive(Clone, Copy, Deserialize)]
pub struct Extent {
    start: u32,
    end: u32,
}

/// The names of the segment files decide, so that a table with a damaged log is recognised too.
pub fn is_format_1_table(table_path: &Path) -> Result<bool> {
    let paths = list_entries(table_path, "")?;
    if paths.iter().any(|path| path.extension().is_some_and(|extension| extension == "segment")) {
        return Ok(!list_entries(table_path, "rows-")?.is_empty());
    }
    Ok(ignore_damage(Log::open(table_path).and_then(|log| log.read_state("format")))? == Some(1u32))
}

impl Log {
    pub fn open(table_path: &Path) -> Result<Self> {
        let open_tables = |database: Database| -> Result<Self, redb::Error> {
            let transaction = database.begin_read()?;
            Ok(Self {
                state: transaction.open_table(TableDefinition::new("state"))?,
                entries: transaction.open_table(TableDefinition::new("entries"))?,
                chunks: transaction.open_table(TableDefinition::new("chunks"))?,
                requests: transaction.open_table(TableDefinition::new("requests"))?,
                _database: database,
            })
        };
        Ok(open_tables(open_database(&table_path.join("log.redb"))?)?)
    }

    /// Returns the version that precedes the first entry.
    pub fn read_checkpoint_manifest(&self) -> Result<SignedManifest> {
        // The directory that follows the manifest is not needed.
        self.read_state("checkpoint")
    }

    pub fn read_newest_manifest(&self) -> Result<SignedManifest> {
        match self.read_entries()?.next_back() {
            Some(entry) => Ok(entry?.manifest),
            None => self.read_checkpoint_manifest(),
        }
    }

    /// In version order.
    pub fn read_entries(&self) -> Result<impl DoubleEndedIterator<Item = Result<Entry>>> {
        Ok(decode_values(&self.entries)?.map(|item| Ok(item?.1)))
    }

    /// In commit order, each with the manifest's `request_count` after it.
    pub fn read_request_batches(&self) -> Result<impl DoubleEndedIterator<Item = Result<(u64, RequestBatch)>>> {
        decode_values(&self.requests)
    }

    pub fn read_value<T: DeserializeOwned>(&self, version: u64, extent: Extent) -> Result<T> {
        let (mut offset, end) = (extent.start as usize, extent.end as usize);
        let mut bytes = Vec::new();
        while offset < end {
            let chunk = self.chunks.get((version, (offset / CHUNK_BYTES) as u32)).map_err(redb::Error::from)?;
            let start = offset % CHUNK_BYTES;
            let length = (end - offset).min(CHUNK_BYTES - start);
            let part = chunk.as_ref().and_then(|chunk| chunk.value().get(start..start + length));
            bytes.extend_from_slice(part.ok_or(Damage("a log chunk is missing"))?);
            offset += length;
        }
        decode_checked(&bytes)
    }

    fn read_state<T: DeserializeOwned>(&self, key: &str) -> Result<T> {
        let value = self.state.get(key).map_err(redb::Error::from)?;
        decode_checked(value.ok_or(Damage("a state key is missing"))?.value())
    }
}

fn decode_values<T: DeserializeOwned>(
    table: &ReadOnlyTable<u64, &'static [u8]>,
) -> Result<impl DoubleEndedIterator<Item = Result<(u64, T)>>> {
    Ok(table.iter().map_err(redb::Error::from)?.map(|item| {
        let (key, value) = item.map_err(redb::Error::from)?;
        Ok((key.value(), decode_checked(value.value())?))
    }))
}

impl Head {
    /// Verifies the signature of the newest version in the table directory `path`, but none of its rows. Blocks.
    pub fn read(path: &Path, verifier: &ManifestVerifier) -> Result<Self> {
        let manifest = Log::open(path).and_then(|log| log.read_newest_manifest()?.verify(verifier));
        Ok(manifest.with_context(|| format!("cannot read the format 1 table {}", path.display()))?.to_head())
    }
}

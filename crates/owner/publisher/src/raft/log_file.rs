//! The redb file that holds the Raft log, the vote and the checkpoint. All calls block.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use redb::{Database, ReadableTable, Table, TableDefinition};
use serde::{Deserialize, Serialize};
use tpir_store::CheckedFile;
use tpir_table::TableId;

use super::timeline::get_proposal;
use super::types::{Checkpoint, Entry, LogId, Vote};
use crate::checked_value::{Corruption, decode_value, encode_value};
use crate::damaged_file::open_or_replace;

pub const FILE_NAME: &str = "raft.redb";
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header");
/// Absent in a file of release 0.3.0 or earlier.
const TABLE_ID: TableDefinition<(), [u8; 16]> = TableDefinition::new("table_id");

/// Everything but the entries.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Header {
    /// The size of the group. `None` before the first start.
    pub replica_count: Option<usize>,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
    pub last_log_id: Option<LogId>,
    pub checkpoint: Option<Checkpoint>,
}

#[derive(Default)]
pub struct LogContent {
    pub header: Header,
    pub entries: BTreeMap<u64, Entry>,
}

impl Header {
    /// The indices of the entries that the log holds.
    pub fn get_index_range(&self) -> std::ops::Range<u64> {
        let get_next_index = |log_id: Option<LogId>| log_id.map_or(0, |log_id| log_id.index + 1);
        get_next_index(self.last_purged)..get_next_index(self.last_log_id)
    }
}

pub struct LogFile(Database);

impl LogFile {
    /// Opens or creates the file in `directory`. A corrupt file is replaced by an empty one, which the vote bound
    /// makes safe. Fails if the file belongs to another table than `table_id`.
    pub fn open(directory: &Path, table_id: TableId) -> Result<(Self, LogContent)> {
        let path = directory.join(FILE_NAME);
        let remove_file = |error| {
            tracing::error!(path = %path.display(), error = format!("{error:#}"), "discarding a corrupt Raft log");
            std::fs::remove_file(&path)
        };
        open_or_replace(&path, || Self::load(&path, table_id), remove_file)
    }

    /// Durably stores `header` and `new_entries`, and removes the entries outside the header's index range.
    pub fn write(&self, header: &Header, new_entries: &[Entry]) -> Result<(), redb::Error> {
        let transaction = self.0.begin_write()?;
        transaction.open_table(HEADER)?.insert((), encode_value(header).as_slice())?;
        write_entries(&mut transaction.open_table(ENTRIES)?, header, new_entries)?;
        Ok(transaction.commit()?)
    }

    fn load(path: &Path, table_id: TableId) -> Result<(Self, LogContent)> {
        let file = Self(CheckedFile::open_database(path, 0, true).map_err(redb::Error::from)?.0);
        let (header, entries) = file.read_values()?;
        let header: Header = header.as_deref().map(decode_value).transpose()?.unwrap_or_default();
        let entries =
            entries.into_iter().map(|value| decode_value(&value).map(|entry: Entry| (entry.log_id.index, entry)));
        let entries: BTreeMap<_, _> = entries.collect::<Result<_>>()?;
        ensure!(entries.keys().copied().eq(header.get_index_range()), Corruption("entries are not contiguous"));
        let logged_id = entries.values().find_map(get_proposal).map(|proposal| proposal.manifest.table_id);
        let stored_id = file.initialize_table_id(logged_id.unwrap_or(table_id))?;
        ensure!(
            stored_id == table_id,
            "{FILE_NAME} belongs to another table; move it out of the data directory and start the replica again (it has \
             table {stored_id}; expected {table_id})"
        );
        Ok((file, LogContent { header, entries }))
    }

    /// Stores `table_id` unless the file has one, and returns the file's.
    fn initialize_table_id(&self, table_id: TableId) -> Result<TableId, redb::Error> {
        let transaction = self.0.begin_write()?;
        if let Some(stored) = transaction.open_table(TABLE_ID)?.get(())? {
            return Ok(TableId(stored.value()));
        }
        transaction.open_table(TABLE_ID)?.insert((), table_id.0)?;
        transaction.commit()?;
        Ok(table_id)
    }

    /// Reads in a write transaction, whose commit syncs whatever a killed process left in the page cache.
    #[expect(clippy::type_complexity)]
    fn read_values(&self) -> Result<(Option<Vec<u8>>, Vec<Vec<u8>>), redb::Error> {
        let transaction = self.0.begin_write()?;
        let header = transaction.open_table(HEADER)?.get(())?.map(|value| value.value().to_vec());
        let mut entries = Vec::new();
        for item in transaction.open_table(ENTRIES)?.iter()? {
            entries.push(item?.1.value().to_vec());
        }
        transaction.commit()?;
        Ok((header, entries))
    }
}

fn write_entries(table: &mut Table<u64, &[u8]>, header: &Header, new_entries: &[Entry]) -> Result<(), redb::Error> {
    for entry in new_entries {
        table.insert(entry.log_id.index, encode_value(entry).as_slice())?;
    }
    let index_range = header.get_index_range();
    table.retain_in(..index_range.start, |_, _| false)?;
    Ok(table.retain_in(index_range.end.., |_, _| false)?)
}

//! A publisher's `raft.redb`. Each value is a format byte, a postcard encoding and the BLAKE3 hash of both.

use std::path::Path;

use anyhow::{Result, ensure};
use redb::{Key, ReadableDatabase, ReadableTable, TableDefinition};
use serde::Deserialize;

use super::Damage;
use super::database::open_database;
use super::manifest::{Head, Manifest};

const FORMAT_BYTE: u8 = 1;

/// The start of an entry. Decoding ignores the remainder.
#[derive(Deserialize)]
struct EntryPrefix {
    _term: u64,
    _leader_id: u64,
    _index: u64,
    payload: PayloadPrefix,
}

#[derive(Deserialize)]
enum PayloadPrefix {
    Blank,
    Proposal(Box<Manifest>),
    Membership,
}

/// False for a log without a header, which both formats accept.
pub fn is_format_1_raft_log(path: &Path) -> Result<bool> {
    Ok(read_values::<()>(path, "header")?.iter().any(|header| header.starts_with(&[FORMAT_BYTE])))
}

/// Returns the newest version in the log. It is unsigned, and may be uncommitted.
pub fn read_newest_proposal(path: &Path) -> Result<Option<Head>> {
    for value in read_values::<u64>(path, "entries")?.iter().rev() {
        let (content, checksum) = value.split_last_chunk::<32>().ok_or(Damage("a Raft entry is truncated"))?;
        ensure!(blake3::hash(content) == *checksum, Damage("a Raft entry's checksum does not match"));
        let entry = content.strip_prefix(&[FORMAT_BYTE]).and_then(|bytes| postcard::from_bytes(bytes).ok());
        let EntryPrefix { payload, .. } = entry.ok_or(Damage("a Raft entry cannot be decoded"))?;
        if let PayloadPrefix::Proposal(manifest) = payload {
            return Ok(Some(manifest.to_head()));
        }
    }
    Ok(None)
}

fn read_values<K: Key + 'static>(path: &Path, table_name: &str) -> Result<Vec<Vec<u8>>> {
    let database = open_database(path)?;
    let read_table = || -> Result<_, redb::Error> {
        let table = database.begin_read()?.open_table(TableDefinition::<K, &[u8]>::new(table_name))?;
        table.iter()?.map(|item| Ok(item?.1.value().to_vec())).collect()
    };
    Ok(read_table()?)
}

//! The table's keys and value hashes, from the publisher or from a file that an earlier run wrote.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tpir_editor::ApiClient;

use crate::history::Digest;

#[derive(Serialize, Deserialize)]
pub(super) struct Listing {
    table_id: String,
    pub version: u64,
    /// In row order, which is pseudorandom.
    pub records: Vec<ListedRecord>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListedRecord {
    pub key: String,
    pub digest: Digest,
    pub value_bytes: usize,
    pub has_title: bool,
}

impl Listing {
    /// Lists up to `max_key_count` records at the publisher.
    pub async fn fetch(api: &ApiClient, table_id: &str, max_key_count: usize) -> Result<Self> {
        let mut stream = api.list_keys().await?;
        let mut records = Vec::new();
        while records.len() < max_key_count
            && let Some(entry) = stream.next().await?
        {
            records.push(ListedRecord {
                digest: Digest::from_hash(&entry.value_hash.0),
                value_bytes: entry.value_bytes as usize,
                has_title: entry.content_hash != entry.value_hash,
                key: entry.key,
            });
        }
        Ok(Self { table_id: table_id.into(), version: stream.version, records })
    }

    /// Reads the listing at `path`. If there is no such file, lists the whole table and writes it.
    pub async fn load_or_fetch(api: &ApiClient, table_id: &str, path: &Path) -> Result<Self> {
        match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let listing = Self::fetch(api, table_id, usize::MAX).await?;
                listing.save(path).with_context(|| format!("cannot write {}", path.display()))?;
                Ok(listing)
            }
            bytes => {
                let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
                let listing: Self =
                    serde_json::from_slice(&bytes).with_context(|| format!("{} is not a listing", path.display()))?;
                ensure!(listing.table_id == table_id, "{} lists another table than {table_id}", path.display());
                Ok(listing)
            }
        }
    }

    fn save(&self, path: &Path) -> Result<()> {
        let mut writer = BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut writer, self)?;
        Ok(writer.flush()?)
    }
}

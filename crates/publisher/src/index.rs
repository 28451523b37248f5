//! The search index as the content of the index matrix. No other module of the publisher knows its structure.

use anyhow::Result;
use tpir_search::TitleChange;
use tpir_table::{Blob, Record, SearchHints};

/// The part of a record that the index describes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexedFields {
    pub title: String,
    pub hints: SearchHints,
}

/// One record before and after an edit. `None` means that it is absent or not indexed.
pub struct IndexChange {
    pub key: Vec<u8>,
    pub old_fields: Option<IndexedFields>,
    pub new_fields: Option<IndexedFields>,
}

/// The whole index matrix.
pub struct IndexContent {
    pub records: Vec<Record>,
    pub public_page: Blob,
}

#[derive(Default)]
pub struct IndexUpdate {
    pub puts: Vec<Record>,
    pub deleted_keys: Vec<Vec<u8>>,
    /// `None` if the page is unchanged.
    pub public_page: Option<Blob>,
}

impl IndexedFields {
    /// Returns `None` if searches do not find `record`.
    pub fn from_record(record: &Record) -> Option<Self> {
        Some(Self { title: record.title.clone()?, hints: record.hints.clone() })
    }
}

/// The keys of `entries` are distinct.
pub fn build_index(entries: Vec<(Vec<u8>, IndexedFields)>) -> Result<IndexContent> {
    let pages = tpir_search::build_index(entries.into_iter().map(|(key, fields)| (key, fields.title)))?;
    let records = pages.into_iter().map(|page| Record::new(page.key, page.value)).collect();
    Ok(IndexContent { records, public_page: Blob::default() })
}

/// Applies `changes` in order. `read_record` returns a record of the index whose public page is `_public_page`.
pub fn update_index(
    changes: &[IndexChange],
    _public_page: &Blob,
    read_record: impl Fn(&[u8]) -> Result<Option<Record>> + Sync,
) -> Result<IndexUpdate> {
    let get_title = |fields: &Option<IndexedFields>| fields.as_ref().map(|fields| fields.title.clone());
    let changes = Vec::from_iter(changes.iter().map(|change| TitleChange {
        key: change.key.clone(),
        old_title: get_title(&change.old_fields),
        new_title: get_title(&change.new_fields),
    }));
    let mut update = IndexUpdate::default();
    for page in tpir_search::update_index(&changes, |key| anyhow::Ok(read_record(key)?.map(|record| record.value)))? {
        match page.value {
            Some(value) => update.puts.push(Record::new(page.key, value)),
            None => update.deleted_keys.push(page.key),
        }
    }
    Ok(update)
}

//! The records that the search index lacks. The index matrix stores them, so they change in the same version as the
//! records, outlast every leader, and are dropped by a relayout. See `journal/deferred-index.md`. All calls block.

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tpir_placement::Edit;
use tpir_protocol::StorageFormat;
use tpir_store::View;
use tpir_table::{INDEX_KEY_PREFIX, MatrixId, Record, StoredRecord};

/// The record with [`IndexBacklog::unindexed_count`], as a little-endian `u64`.
const UNINDEXED_COUNT_KEY: [u8; 2] = [INDEX_KEY_PREFIX, 0xFF];
/// The record with the [`KeyQueue`]. The key of a [`QueuePage`] continues with its number.
const QUEUE_KEY: [u8; 2] = [INDEX_KEY_PREFIX, 0xFD];
const FORMAT: StorageFormat = StorageFormat(2);
/// A page is then no larger than a list of the index, and one version can always index it.
pub const PAGE_KEY_COUNT: usize = 15;

#[derive(Clone, Copy, Default)]
pub struct IndexBacklog {
    /// An upper bound. It includes the records that `queue` lacks: those that releases up to 0.4.0 deferred, and those
    /// that an index of another revision lists only in part.
    pub unindexed_count: u64,
    queue: KeyQueue,
}

/// The keys of the deferred records, oldest first.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct KeyQueue {
    first_page: u64,
    end_page: u64,
    /// The keys that were added since the queue was last empty.
    added_count: u64,
    removed_count: u64,
}

#[derive(Serialize, Deserialize)]
struct QueuePage {
    /// The predecessor of the version that deferred `keys`.
    base_version: u64,
    keys: Vec<Vec<u8>>,
}

/// What one version does to the backlog.
#[derive(Default)]
pub struct BacklogChange {
    pub deferred_keys: Vec<Vec<u8>>,
    /// The records that an index of another revision gets only some postings of.
    pub partial_count: u64,
    /// The first pages of the queue, which the version indexes.
    pub indexed_page_count: u64,
    /// The keys in those pages.
    pub indexed_key_count: u64,
    /// Whether every record that the queue lacks is now indexed.
    pub is_sweep_complete: bool,
}

impl BacklogChange {
    pub fn is_empty(&self) -> bool {
        self.deferred_keys.is_empty() && self.partial_count + self.indexed_page_count == 0 && !self.is_sweep_complete
    }
}

impl IndexBacklog {
    pub fn read(view: &View) -> Result<Self> {
        let Some(record) = view.read_record(MatrixId::Index, &UNINDEXED_COUNT_KEY)? else { return Ok(Self::default()) };
        let bytes = record.value.try_into().ok().context("the count of unindexed records is malformed")?;
        Ok(Self {
            unindexed_count: u64::from_le_bytes(bytes),
            queue: read_value(view, &QUEUE_KEY)?.unwrap_or_default(),
        })
    }

    pub fn count_queued_keys(&self) -> u64 {
        self.queue.added_count - self.queue.removed_count
    }

    pub fn has_unqueued_records(&self) -> bool {
        self.unindexed_count > self.count_queued_keys()
    }

    /// Rises with each deferred record, until the queue is empty.
    pub fn count_added_keys(&self) -> u64 {
        self.queue.added_count
    }

    /// Returns the keys of each of the first `max_page_count` pages. `view` is that of [`Self::read`].
    pub fn read_pages(&self, view: &View, max_page_count: usize) -> Result<Vec<Vec<Vec<u8>>>> {
        let numbers = (self.queue.first_page..self.queue.end_page).take(max_page_count);
        numbers.map(|number| Ok(read_page(view, number)?.keys)).collect()
    }

    /// Returns the newest version that deferred none of the queued keys. `view` is that of [`Self::read`].
    pub fn find_indexed_version(&self, view: &View) -> Result<u64> {
        if self.count_queued_keys() == 0 {
            return Ok(view.get_position().version);
        }
        Ok(read_page(view, self.queue.first_page)?.base_version)
    }

    /// Returns the edits of the index matrix that make `change` in the successor of `base_version`.
    pub fn apply_change(&mut self, change: BacklogChange, base_version: u64) -> Vec<Edit> {
        let unqueued_count = self.unindexed_count.saturating_sub(self.count_queued_keys());
        let unqueued_count = if change.is_sweep_complete { 0 } else { unqueued_count } + change.partial_count;
        let queue = &mut self.queue;
        let indexed_numbers = queue.first_page..queue.first_page + change.indexed_page_count;
        queue.first_page = indexed_numbers.end;
        queue.removed_count += change.indexed_key_count;
        queue.added_count += change.deferred_keys.len() as u64;
        let mut edits = Vec::from_iter(indexed_numbers.map(|number| Edit::Delete(create_page_key(number))));
        for keys in change.deferred_keys.chunks(PAGE_KEY_COUNT) {
            let value = FORMAT.encode(&QueuePage { base_version, keys: keys.to_vec() });
            edits.push(create_edit(create_page_key(queue.end_page), Some(value)));
            queue.end_page += 1;
        }
        let queued_count = self.count_queued_keys();
        self.unindexed_count = unqueued_count + queued_count;
        let count_value = (self.unindexed_count > 0).then(|| self.unindexed_count.to_le_bytes().into());
        edits.push(create_edit(QUEUE_KEY.into(), (queued_count > 0).then(|| FORMAT.encode(&self.queue))));
        edits.push(create_edit(UNINDEXED_COUNT_KEY.into(), count_value));
        edits
    }
}

fn create_page_key(number: u64) -> Vec<u8> {
    [&QUEUE_KEY[..], &number.to_be_bytes()].concat()
}

fn create_edit(key: Vec<u8>, value: Option<Vec<u8>>) -> Edit {
    match value {
        Some(value) => Edit::Put(StoredRecord::from_uncompressed(&Record::new(key, value))),
        None => Edit::Delete(key),
    }
}

fn read_page(view: &View, number: u64) -> Result<QueuePage> {
    read_value(view, &create_page_key(number))?
        .with_context(|| format!("page {number} of the deferred keys is missing"))
}

fn read_value<T: DeserializeOwned>(view: &View, key: &[u8]) -> Result<Option<T>> {
    view.read_record(MatrixId::Index, key)?.map(|record| Ok(FORMAT.decode(&record.value)?)).transpose()
}

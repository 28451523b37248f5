//! Building the index of a whole table.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use rayon::prelude::*;
use tpir_table::Record;

use super::indexer::{Indexer, OwnedPosting, is_searchable};
use super::statistics::{STATISTICS_KEY, Statistics};
use super::truncation::select_postings;
use crate::Vocabulary;
use crate::list::{ListKey, PostingList};

const SHARD_COUNT: usize = 4096;

/// A list under construction is truncated whenever it reaches this length, which bounds the memory.
const MAX_PENDING_POSTING_COUNT: usize = 512;

#[derive(Default)]
struct PendingList {
    is_truncated: bool,
    postings: Vec<OwnedPosting>,
}

impl PendingList {
    fn truncate_postings(&mut self, key: &ListKey) {
        let selection = select_postings(key, &self.postings.iter().map(OwnedPosting::to_ref).collect::<Vec<_>>());
        selection.apply(&mut self.postings);
        self.is_truncated |= selection.is_truncated;
    }
}

/// Builds the index of records that any number of threads add. It keeps keys and titles, and no values.
pub struct IndexBuilder {
    indexer: Indexer,
    shards: Vec<Mutex<HashMap<ListKey, PendingList>>>,
    searchable_count: AtomicU64,
}

impl IndexBuilder {
    pub fn new(vocabulary: Vocabulary) -> Self {
        let shards = (0..SHARD_COUNT).map(|_| Mutex::default()).collect();
        Self { indexer: Indexer::new(vocabulary), shards, searchable_count: AtomicU64::new(0) }
    }

    /// The key of `record` must be new.
    pub fn add_record(&self, record: &Record) {
        self.searchable_count.fetch_add(is_searchable(record).into(), Ordering::Relaxed);
        for (key, posting) in self.indexer.list_postings(record) {
            let mut shard = self.shards[FixedState::default().hash_one(&key) as usize % SHARD_COUNT].lock();
            let list = match shard.get_mut(&key) {
                Some(list) => list,
                None => shard.entry(key.clone()).or_default(),
            };
            list.postings.push(posting);
            if list.postings.len() >= MAX_PENDING_POSTING_COUNT {
                list.truncate_postings(&key);
            }
        }
    }

    /// Returns the public page, and the records of the index matrix sorted by key. A table without searchable records
    /// has none.
    pub fn finalize_index(self) -> (Vec<u8>, Vec<Record>) {
        let encode_list = |(key, mut list): (ListKey, PendingList)| {
            list.truncate_postings(&key);
            let postings = list.postings.iter().map(OwnedPosting::to_ref).collect();
            Some(Record::new(key.0, PostingList { is_truncated: list.is_truncated, postings }.encode()?))
        };
        let mut records: Vec<Record> = self
            .shards
            .into_par_iter()
            .flat_map_iter(|shard| shard.into_inner().into_iter().filter_map(encode_list))
            .collect();
        if let built_record_count @ 1.. = self.searchable_count.into_inner() {
            records
                .push(Record::new(STATISTICS_KEY, Statistics { built_record_count, ..Statistics::default() }.encode()));
        }
        records.par_sort_unstable_by(|left, right| left.key.cmp(&right.key));
        (self.indexer.get_vocabulary().encode(), records)
    }
}

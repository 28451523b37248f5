//! Building the index of a whole table.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use rayon::prelude::*;
use tpir_table::Record;

use super::indexer::{Indexer, OwnedPosting, is_searchable};
use super::truncation::select_postings;
use super::update::Statistics;
use crate::Vocabulary;
use crate::list::{ListKey, PostingList};

const SHARD_COUNT: usize = 256;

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

/// Builds the index from batches of records. It keeps keys and titles, and no values.
///
/// The same records in the same order give the same index, whatever the batches and the thread count.
pub struct IndexBuilder {
    indexer: Indexer,
    shards: Vec<HashMap<ListKey, PendingList>>,
    searchable_count: u64,
}

impl IndexBuilder {
    pub fn new(vocabulary: Vocabulary) -> Self {
        let shards = (0..SHARD_COUNT).map(|_| HashMap::default()).collect();
        Self { indexer: Indexer::new(vocabulary), shards, searchable_count: 0 }
    }

    /// Adds `records`, whose keys must be new, in parallel. Batches of several thousand use every core.
    pub fn add_records(&mut self, records: &[Record]) {
        self.searchable_count += records.iter().filter(|record| is_searchable(record)).count() as u64;
        let partition_postings = |chunk: &[Record]| {
            let mut partitions = vec![Vec::new(); SHARD_COUNT];
            for (key, posting) in chunk.iter().flat_map(|record| self.indexer.list_postings(record)) {
                partitions[FixedState::default().hash_one(&key) as usize % SHARD_COUNT].push((key, posting));
            }
            partitions
        };
        let chunks: Vec<_> = records.par_chunks(128).map(partition_postings).collect();
        self.shards.par_iter_mut().enumerate().for_each(|(shard_index, shard)| {
            for (key, posting) in chunks.iter().flat_map(|partitions| &partitions[shard_index]) {
                let list = match shard.get_mut(key) {
                    Some(list) => list,
                    None => shard.entry(key.clone()).or_default(),
                };
                list.postings.push(posting.clone());
                if list.postings.len() >= MAX_PENDING_POSTING_COUNT {
                    list.truncate_postings(key);
                }
            }
        });
        chunks.into_par_iter().for_each(drop);
    }

    /// Returns the public page, and the records of the index matrix sorted by key. A table without searchable records
    /// has none.
    pub fn finalize_index(self) -> (Vec<u8>, Vec<Record>) {
        let encode_list = |(key, mut list): (ListKey, PendingList)| {
            list.truncate_postings(&key);
            let postings = list.postings.iter().map(OwnedPosting::to_ref).collect();
            Some(Record::new(key.0, PostingList { is_truncated: list.is_truncated, postings }.encode()?))
        };
        let mut records: Vec<Record> =
            self.shards.into_par_iter().flat_map_iter(|shard| shard.into_iter().filter_map(encode_list)).collect();
        if self.searchable_count > 0 {
            records.push(Record::new(Statistics::KEY, Statistics::new(self.searchable_count).encode()));
        }
        records.par_sort_unstable_by(|left, right| left.key.cmp(&right.key));
        (self.indexer.get_vocabulary().encode(), records)
    }
}

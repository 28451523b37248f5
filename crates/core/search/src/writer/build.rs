//! Building the index of a whole table.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use rayon::prelude::*;
use tpir_table::Record;

use super::entry::is_searchable;
use super::indexer::{Indexer, OwnedPosting};
use super::pair_pages::PagedEntry;
use super::statistics::{STATISTICS_KEY, Statistics};
use super::truncation::select_postings;
use crate::list::{ListKey, PostingList};
use crate::vocabulary::Vocabulary;

const SHARD_COUNT: usize = 4096;
const MAX_BACKLOG_LENGTH: usize = 8192;

/// A list under construction is truncated whenever it reaches this length, which bounds the memory.
const MAX_PENDING_POSTING_COUNT: usize = 512;

#[derive(Default)]
struct PendingList {
    is_truncated: bool,
    postings: Vec<OwnedPosting>,
}

impl PendingList {
    fn truncate_postings(&mut self, key: &ListKey, indexer: &Indexer) {
        let postings = Vec::from_iter(self.postings.iter().map(OwnedPosting::to_ref));
        let selection = select_postings(key, &postings, indexer.get_vocabulary().get_scopes());
        selection.apply(&mut self.postings);
        self.is_truncated |= selection.is_truncated;
    }
}

type Shard = HashMap<ListKey, PendingList>;

/// Builds the index of records that any number of threads add. It keeps keys and titles, and no values.
pub struct IndexBuilder {
    indexer: Indexer,
    shards: Vec<Mutex<Shard>>,
    /// For each rayon thread, the postings whose shard was locked. Waiting would cost a time slice on a busy host.
    backlogs: Vec<Mutex<Vec<(ListKey, OwnedPosting)>>>,
    /// For each rayon thread, the entries for the pair pages.
    paged_entries: Vec<Mutex<Vec<PagedEntry>>>,
    searchable_count: AtomicU64,
}

impl IndexBuilder {
    pub fn new(vocabulary: Vocabulary) -> Self {
        Self {
            indexer: Indexer::new(vocabulary),
            shards: (0..SHARD_COUNT).map(|_| Mutex::default()).collect(),
            backlogs: (0..rayon::current_num_threads()).map(|_| Mutex::default()).collect(),
            paged_entries: (0..rayon::current_num_threads()).map(|_| Mutex::default()).collect(),
            searchable_count: AtomicU64::new(0),
        }
    }

    /// The key of `record` must be new.
    pub fn add_record(&self, record: &Record) {
        self.searchable_count.fetch_add(is_searchable(record).into(), Ordering::Relaxed);
        let postings = self.indexer.list_postings(record);
        let thread_index = rayon::current_thread_index().unwrap_or(0) % self.backlogs.len();
        let paged_entry =
            postings.first().and_then(|(_, posting)| self.indexer.create_paged_entry(posting.entry.clone()));
        self.paged_entries[thread_index].lock().extend(paged_entry);
        let mut backlog = self.backlogs[thread_index].lock();
        for (key, posting) in postings {
            match self.get_shard(&key).try_lock() {
                Some(mut shard) => insert_posting(&mut shard, key, posting, &self.indexer),
                None => backlog.push((key, posting)),
            }
        }
        if backlog.len() >= MAX_BACKLOG_LENGTH {
            self.flush_backlog(&mut backlog);
        }
    }

    fn get_shard(&self, key: &ListKey) -> &Mutex<Shard> {
        &self.shards[FixedState::default().hash_one(key) as usize % SHARD_COUNT]
    }

    fn flush_backlog(&self, backlog: &mut Vec<(ListKey, OwnedPosting)>) {
        for (key, posting) in backlog.drain(..) {
            insert_posting(&mut self.get_shard(&key).lock(), key, posting, &self.indexer);
        }
    }

    /// Returns the public page, and the records of the index matrix sorted by key. A table without searchable records
    /// has none.
    pub fn finalize_index(self) -> (Vec<u8>, Vec<Record>) {
        self.backlogs.iter().for_each(|backlog| self.flush_backlog(&mut backlog.lock()));
        let encode_list = |(key, mut list): (ListKey, PendingList)| {
            list.truncate_postings(&key, &self.indexer);
            let postings = list.postings.iter().map(OwnedPosting::to_ref).collect();
            Some(Record::new(key.0, PostingList { is_truncated: list.is_truncated, postings }.encode()?))
        };
        let mut records: Vec<Record> = self
            .shards
            .into_par_iter()
            .flat_map_iter(|shard| shard.into_inner().into_iter().filter_map(encode_list))
            .collect();
        let paged_entries = Vec::from_iter(self.paged_entries.into_iter().flat_map(Mutex::into_inner));
        let (pages, has_short_titles) = self.indexer.page_encoder.build_pages(&paged_entries);
        records.extend(pages);
        let mut vocabulary = self.indexer.get_vocabulary().clone();
        vocabulary.extension.pages_have_short_titles = has_short_titles && vocabulary.has_pair_pages();
        if let built_record_count @ 1.. = self.searchable_count.into_inner() {
            records.push(Record::new(
                STATISTICS_KEY,
                Statistics { built_record_count, ..Statistics::default() }.encode(vocabulary.get_revision()),
            ));
        }
        records.par_sort_unstable_by(|left, right| left.key.cmp(&right.key));
        (vocabulary.encode(), records)
    }
}

fn insert_posting(shard: &mut Shard, key: ListKey, posting: OwnedPosting, indexer: &Indexer) {
    let list = match shard.get_mut(&key) {
        Some(list) => list,
        None => shard.entry(key.clone()).or_default(),
    };
    list.postings.push(posting);
    if list.postings.len() >= MAX_PENDING_POSTING_COUNT {
        list.truncate_postings(&key, indexer);
    }
}

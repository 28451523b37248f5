//! Keeping an index of another revision correct until its rebuild, without that revision's tokenizer.
//!
//! Every publisher removes a record's postings before a reader could see them out of date. One of an earlier release
//! finds them by tokenising the record again, so this one may add only postings that every revision has, and must leave
//! none that the record's new value would not give. It finds the others' postings by a scan of the index.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use rayon::prelude::*;
use tpir_table::Record;

use super::indexer::Indexer;
use super::update::{IndexEdit, ListChange, RecordChange, apply_list_changes};
use crate::entry_codec::{decode_entries, list_coded_words};
use crate::error::IndexError;
use crate::list::{ListKey, PostingList};
use crate::vocabulary::Vocabulary;

/// The lists and pair pages that had each record when the index was scanned. It stays valid while only
/// [`update_outdated_index`] changes the index.
pub struct PostingLocations {
    list_keys: Vec<ListKey>,
    /// The hash of a record's key and an index into `list_keys`, sorted. A collision costs one needless read.
    locations: Vec<(u32, u32)>,
}

fn hash_key(key: &[u8]) -> u32 {
    FixedState::default().hash_one(key) as u32
}

impl PostingLocations {
    /// `read_chunk` returns the records of the index matrix in `chunk_count` parts. It is called in parallel.
    pub fn scan_index<E: From<IndexError> + Send>(
        vocabulary: &Vocabulary,
        chunk_count: usize,
        read_chunk: impl Fn(usize) -> Result<Vec<Record>, E> + Sync,
    ) -> Result<Self, E> {
        let coded_words = list_coded_words(vocabulary);
        let scan_list = |key: ListKey, value: &[u8]| {
            let hashes: Vec<u32> = if key.get_page_id().is_some() {
                decode_entries(value, &coded_words)?.iter().map(|entry| hash_key(&entry.key)).collect()
            } else {
                PostingList::decode(Some(value))?.postings.iter().map(|posting| hash_key(posting.entry.key)).collect()
            };
            Ok::<_, E>((key, hashes))
        };
        let scan_chunk = |chunk_index| {
            let lists = read_chunk(chunk_index)?.into_iter();
            let lists = lists.filter_map(|record| Some((ListKey::parse(record.key)?, record.value)));
            lists.map(|(key, value)| scan_list(key, &value)).collect::<Result<Vec<_>, E>>()
        };
        let chunks = (0..chunk_count).into_par_iter().map(scan_chunk).collect::<Result<Vec<_>, E>>()?;
        let (mut list_keys, mut locations) = (Vec::new(), Vec::new());
        for (key, hashes) in chunks.into_iter().flatten() {
            locations.extend(hashes.into_iter().map(|hash| (hash, list_keys.len() as u32)));
            list_keys.push(key);
        }
        locations.par_sort_unstable();
        Ok(Self { list_keys, locations })
    }

    fn find_lists(&self, key: &[u8]) -> impl Iterator<Item = &ListKey> {
        let hash = hash_key(key);
        let locations = &self.locations[self.locations.partition_point(|&(other, _)| other < hash)..];
        locations
            .iter()
            .take_while(move |&&(other, _)| other == hash)
            .map(|&(_, index)| &self.list_keys[index as usize])
    }
}

/// Like [`super::update_index`], for an index without [`Vocabulary::has_current_revision`].
///
/// A new title or keyword is listed only under its whole words and their beginnings, and a new text not at all, so the
/// caller must mark the index as incomplete.
pub fn update_outdated_index<E: From<IndexError> + Send>(
    indexer: &Indexer,
    locations: &PostingLocations,
    changes: &[RecordChange],
    read_value: impl Fn(&[u8]) -> Result<Option<Vec<u8>>, E> + Sync,
) -> Result<Vec<IndexEdit>, E> {
    let mut lists: HashMap<ListKey, Vec<ListChange>> = HashMap::default();
    let mut add_change = |key: ListKey, change: ListChange| lists.entry(key).or_default().push(change);
    for change in changes {
        let (&RecordChange { old_record, new_record, .. }, keeps_entry) = (change, change.keeps_title_and_hints());
        if let Some(record) = old_record {
            let added_keys = indexer.list_portable_postings(record).into_iter().map(|(key, _)| key);
            for key in locations.find_lists(&record.key).cloned().chain(added_keys) {
                let record_key = record.key.as_slice().into();
                if !keeps_entry {
                    add_change(key, ListChange::Remove(record_key));
                } else if key.get_page_id().is_none() && new_record.is_some_and(|new| new.value != record.value) {
                    add_change(key, ListChange::RemoveTextPosting(record_key));
                }
            }
        }
        for (key, posting) in
            new_record.filter(|_| !keeps_entry).into_iter().flat_map(|record| indexer.list_portable_postings(record))
        {
            add_change(key, ListChange::Insert(posting));
        }
    }
    let (mut edits, _) = apply_list_changes(indexer, lists, None, &read_value)?;
    edits.par_sort_unstable_by(|left, right| left.key.cmp(&right.key));
    Ok(edits)
}

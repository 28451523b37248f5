//! Keeping the index current as records change.

use std::convert::Infallible;
use std::sync::Arc;

use foldhash::HashMap;
use rayon::prelude::*;
use tpir_table::Record;

use super::indexer::{Indexer, OwnedPosting};
use super::memo_table::MemoTable;
use super::statistics::{STATISTICS_KEY, Statistics};
use super::truncation::{LIST_BYTES, is_text_posting, is_title_posting, measure_posting, select_postings};
use crate::entry_codec::{decode_entries, list_coded_words};
use crate::error::IndexError;
use crate::list::{ListKey, OwnedEntry, PostingList, Relevance};

/// An insertion, replacement or deletion of one record.
#[derive(Clone, Copy)]
pub struct RecordChange<'a> {
    pub old_record: Option<&'a Record>,
    pub new_record: Option<&'a Record>,
    /// Only removes the record from the lists that `new_record` is not in. It requires [`Self::keeps_title_and_hints`], and
    /// the caller must insert `new_record` later. Until then the record is in some of its own lists and in no other, so
    /// any later change removes all of its postings.
    pub defers_insertions: bool,
}

impl<'a> RecordChange<'a> {
    pub fn new(old_record: Option<&'a Record>, new_record: Option<&'a Record>) -> Self {
        Self { old_record, new_record, defers_insertions: false }
    }

    /// Returns whether the record exists before and after the change, with the same title, keywords and rank.
    pub fn keeps_title_and_hints(&self) -> bool {
        self.old_record
            .zip(self.new_record)
            .is_some_and(|(old, new)| (&old.title, &old.hints) == (&new.title, &new.hints))
    }
}

/// A change to the index matrix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexEdit {
    pub key: Vec<u8>,
    /// `None` deletes the record.
    pub value: Option<Vec<u8>>,
}

/// A removal has the key of its record.
#[derive(Clone, PartialEq)]
pub(super) enum ListChange {
    Remove(Arc<[u8]>),
    /// Removes the record's posting only if its text caused it.
    RemoveTextPosting(Arc<[u8]>),
    Insert(OwnedPosting),
}

/// The value of a list, or `None` if it is absent.
type ListValue = Option<Vec<u8>>;

/// The fields of a [`RecordChange`].
type OwnedChange = ([Option<Record>; 2], bool);

/// The work of earlier updates with one vocabulary. A repeated update recomputes only the records and lists that differ.
#[derive(Default)]
pub struct UpdateCache {
    records: MemoTable<OwnedChange, Vec<(ListKey, ListChange)>>,
    lists: MemoTable<(ListValue, Vec<ListChange>), (ListValue, bool)>,
}

/// Returns the edits that bring the index up to date with `changes`, which apply in order. They are
/// sorted by key, with at most one for each. The index must be of [`crate::INDEX_REVISION`].
///
/// `read_value` returns the value of a record of the index matrix. It is called in parallel, once for each key.
pub fn update_index<E: From<IndexError> + Send>(
    indexer: &Indexer,
    changes: &[RecordChange],
    read_value: impl Fn(&[u8]) -> Result<Option<Vec<u8>>, E> + Sync,
) -> Result<Vec<IndexEdit>, E> {
    update_index_with_cache(indexer, changes, None, read_value)
}

/// Returns the same as [`update_index`], provided that `cache` has only been used with the vocabulary of `indexer`.
pub fn update_index_with_cache<E: From<IndexError> + Send>(
    indexer: &Indexer,
    changes: &[RecordChange],
    cache: Option<&UpdateCache>,
    read_value: impl Fn(&[u8]) -> Result<Option<Vec<u8>>, E> + Sync,
) -> Result<Vec<IndexEdit>, E> {
    let list_cached_changes = |change: &RecordChange| {
        let (Some(cache), Some(record)) = (cache, change.old_record.or(change.new_record)) else {
            return list_changes(indexer, change);
        };
        let records = [change.old_record.cloned(), change.new_record.cloned()];
        let compute = |_: &_| Ok::<_, Infallible>(list_changes(indexer, change));
        let Ok(changes) = cache.records.get_or_compute(&record.key, (records, change.defers_insertions), compute);
        changes
    };
    let list_changes: Vec<_> = changes.par_iter().map(list_cached_changes).collect();
    let mut lists: HashMap<ListKey, Vec<ListChange>> = HashMap::default();
    for (key, change) in list_changes.into_iter().flatten() {
        lists.entry(key).or_default().push(change);
    }
    let (mut edits, degraded_list_count) = apply_list_changes(indexer, lists, cache, &read_value)?;
    let revision = indexer.get_vocabulary().get_revision();
    let create_entry = |record: Option<&Record>| OwnedEntry::new(record?);
    let changes_entry = |change: &&RecordChange| create_entry(change.old_record) != create_entry(change.new_record);
    let change_count = changes.par_iter().filter(changes_entry).count();
    if change_count + degraded_list_count > 0
        && let Some(mut statistics) = Statistics::decode(read_value(&STATISTICS_KEY)?.as_deref(), revision)?
    {
        statistics.change_count += change_count as u64;
        statistics.degraded_list_count += degraded_list_count as u64;
        edits.push(IndexEdit { key: STATISTICS_KEY.to_vec(), value: Some(statistics.encode(revision)) });
    }
    edits.par_sort_unstable_by(|left, right| left.key.cmp(&right.key));
    Ok(edits)
}

/// Returns the edits of the changed `lists`, and the number that they degrade.
pub(super) fn apply_list_changes<E: From<IndexError> + Send>(
    indexer: &Indexer,
    lists: HashMap<ListKey, Vec<ListChange>>,
    cache: Option<&UpdateCache>,
    read_value: impl Fn(&[u8]) -> Result<Option<Vec<u8>>, E> + Sync,
) -> Result<(Vec<IndexEdit>, usize), E> {
    let has_pages = lists.keys().any(|key| key.get_page_id().is_some());
    let coded_words = if has_pages { list_coded_words(indexer.get_vocabulary()) } else { Vec::new() };
    let update_list = |(key, changes): (ListKey, Vec<ListChange>)| {
        let old_value = read_value(&key.0)?;
        if key.get_page_id().is_none() && are_removals_of_absent_postings(old_value.as_deref(), &changes)? {
            return Ok((None, false));
        }
        let compute = |(old_value, changes): &(ListValue, Vec<ListChange>)| match key.get_page_id() {
            Some(page_id) => update_page(indexer, &coded_words, page_id, old_value.as_deref(), changes.clone()),
            None => apply_changes(indexer, &key, old_value.as_deref(), changes),
        };
        let input = (old_value.clone(), changes);
        let (value, is_degraded) = match cache {
            Some(cache) => cache.lists.get_or_compute(&key.0, input, compute)?,
            None => compute(&input)?,
        };
        Ok(((value != old_value).then_some(IndexEdit { key: key.0, value }), is_degraded))
    };
    let outcomes: Vec<(Option<IndexEdit>, bool)> =
        Vec::from_iter(lists).into_par_iter().map(update_list).collect::<Result<_, E>>()?;
    let degraded_list_count = outcomes.iter().filter(|(_, is_degraded)| *is_degraded).count();
    Ok((outcomes.into_iter().filter_map(|(edit, _)| edit).collect(), degraded_list_count))
}

/// A full list has dropped most of the postings that its records cause, so this holds for most lists of a large table.
fn are_removals_of_absent_postings(value: Option<&[u8]>, changes: &[ListChange]) -> Result<bool, IndexError> {
    let removed_keys =
        changes.iter().map(|change| if let ListChange::Remove(key) = change { Some(&**key) } else { None });
    let Some(removed_keys) = removed_keys.collect::<Option<Vec<_>>>() else { return Ok(false) };
    Ok(!PostingList::decode(value)?.postings.iter().any(|posting| removed_keys.contains(&posting.entry.key)))
}

fn list_changes(indexer: &Indexer, change: &RecordChange) -> Vec<(ListKey, ListChange)> {
    let list_postings = |record: Option<&Record>| {
        let mut postings = record.map(|record| indexer.list_postings(record)).unwrap_or_default();
        if let Some((_, posting)) = postings.first() {
            let posting = OwnedPosting { entry: posting.entry.clone(), relevance: Relevance::default() };
            let page_ids = indexer.create_paged_entry(posting.entry.clone()).map(|entry| entry.list_page_ids());
            postings.extend(page_ids.into_iter().flatten().map(|id| (ListKey::for_pair_page(id), posting.clone())));
        }
        postings
    };
    let [old_postings, new_postings] = [change.old_record, change.new_record].map(list_postings);
    let is_kept = |(key, posting): &(ListKey, OwnedPosting)| {
        new_postings.iter().any(|(new_key, new)| {
            new_key == key
                && new.entry == posting.entry
                && (change.defers_insertions || new.relevance == posting.relevance)
        })
    };
    let removed = old_postings.iter().filter(|posting| !is_kept(posting));
    let inserted =
        new_postings.iter().filter(|posting| !change.defers_insertions && !old_postings.contains(posting)).cloned();
    let record_key = Arc::<[u8]>::from(change.old_record.map_or(&[][..], |record| &record.key));
    let removals = removed.map(|(key, _)| (key.clone(), ListChange::Remove(record_key.clone())));
    removals.chain(inserted.map(|(key, posting)| (key, ListChange::Insert(posting)))).collect()
}

/// Returns the new value of a pair page, and whether it is degraded.
fn update_page(
    indexer: &Indexer,
    coded_words: &[&str],
    page_id: u64,
    old_value: Option<&[u8]>,
    changes: Vec<ListChange>,
) -> Result<(Option<Vec<u8>>, bool), IndexError> {
    let entries = old_value.map(|value| decode_entries(value, coded_words)).transpose()?.into_iter().flatten();
    let mut entries: HashMap<Box<[u8]>, _> = entries.map(|entry| (entry.key.clone(), Arc::new(entry))).collect();
    for change in changes {
        match change {
            ListChange::Remove(key) => entries.remove(&*key),
            ListChange::RemoveTextPosting(_) => None,
            ListChange::Insert(posting) => entries.insert(posting.entry.key.clone(), posting.entry),
        };
    }
    let entries = Vec::from_iter(entries.into_values().filter_map(|entry| indexer.create_paged_entry(entry)));
    let (value, loses_title) = indexer.page_encoder.encode_page(page_id, entries.iter().collect());
    Ok((value, loses_title && indexer.get_vocabulary().extension.pages_have_short_titles))
}

/// Returns the new value of the list `key`, and whether `changes` degraded it.
fn apply_changes(
    indexer: &Indexer,
    key: &ListKey,
    old_value: Option<&[u8]>,
    changes: &[ListChange],
) -> Result<(Option<Vec<u8>>, bool), IndexError> {
    let is_depleted = |list: &PostingList| {
        let title_postings = list.postings.iter().filter(|posting| is_title_posting(posting));
        list.is_truncated
            && title_postings.map(|posting| measure_posting(&posting.entry)).sum::<usize>() < LIST_BYTES / 8
    };
    let mut list = PostingList::decode(old_value)?;
    let was_depleted = is_depleted(&list);
    let mut postings: HashMap<&[u8], _> = list.postings.iter().map(|posting| (posting.entry.key, *posting)).collect();
    for change in changes {
        match change {
            ListChange::RemoveTextPosting(key) if !postings.get(&**key).is_some_and(is_text_posting) => None,
            ListChange::Remove(key) | ListChange::RemoveTextPosting(key) => postings.remove(&**key),
            ListChange::Insert(posting) => postings.insert(posting.to_ref().entry.key, posting.to_ref()),
        };
    }
    list.postings = postings.into_values().collect();
    let selection = select_postings(key, &list.postings, indexer.get_vocabulary().get_scopes());
    selection.apply(&mut list.postings);
    list.is_truncated |= selection.is_truncated;
    let is_degraded = selection.loses_title || (is_depleted(&list) && !was_depleted);
    Ok((list.encode(), is_degraded))
}

//! Which titles a pair page keeps, and its encoding.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use constriction::stream::Encode;
use constriction::stream::queue::SmallRangeEncoder;
use foldhash::fast::FixedState;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use tpir_table::Record;

use super::term_table::TermTable;
use crate::editor_scopes::EditorScopes;
use crate::entry_codec::{CodedEntry, EntryCoder, MAX_ENTRY_COUNT, Symbol, apply_case, list_coded_words};
use crate::list::{ListKey, OwnedEntry};
use crate::pair_page::{MAX_SHORT_TITLE_TERM_COUNT, PagedTerm, choose_page_ids, is_paged_stop_word};
use crate::text::{select_content_words, split_words};
use crate::vocabulary::Vocabulary;

/// A title is in a page for every two of this many of its rarest frequent terms.
const MAX_TERM_COUNT: usize = 8;

/// A page keeps this many titles for each pair of words, and for each triple of the pair and a more frequent word.
const TITLES_PER_WORD_SET: u32 = 10;

/// The utility of an entry that its page must keep.
const REQUIRED_UTILITY: u64 = u64::MAX;

/// Larger pages leave more of each row of the index matrix empty.
const PAGE_BYTES: usize = 2048;

/// A build lists the members of this share of the pages at a time, which bounds its memory.
const PARTITION_COUNT: u64 = 8;

/// An entry with its frequent terms.
pub(super) struct PagedEntry {
    entry: Arc<OwnedEntry>,
    /// The rarest first, each with a hash of its unstemmed word.
    terms: Box<[(PagedTerm, u32)]>,
    title_word_count: u16,
    /// The page that a search for a short title reads instead of the title list.
    home_page_id: Option<u64>,
}

impl PagedEntry {
    /// Returns `None` if `entry` is in no page.
    pub fn new(entry: Arc<OwnedEntry>, term_table: &TermTable) -> Option<Self> {
        let all_title_words = split_words(&entry.title);
        let title_words = select_content_words(&all_title_words);
        let hash_word = |word: &str| FixedState::default().hash_one(word) as u32;
        let find_term = |word: &str| {
            let term = term_table.find_title_term(word);
            Some((PagedTerm::new(&term.stem, term.statistics?)?, hash_word(word)))
        };
        let mut terms = Vec::from_iter(title_words.iter().copied().filter_map(find_term));
        let is_short = title_words.len() <= MAX_SHORT_TITLE_TERM_COUNT && terms.len() == title_words.len();
        let home_page_id =
            choose_page_ids(&Vec::from_iter(terms.iter().map(|&(term, _)| term))).next().filter(|_| is_short);
        let keyword_words = entry.keywords.split_whitespace().flat_map(split_words);
        terms.extend(keyword_words.filter_map(|word| find_term(&word)));
        let stop_words = all_title_words.iter().filter(|word| is_paged_stop_word(word));
        terms.extend(stop_words.map(|word| (PagedTerm::from_stop_word(word), hash_word(word))));
        terms.sort_by_key(|&(term, _)| term);
        terms.dedup_by_key(|&mut (term, _)| term);
        terms.truncate(MAX_TERM_COUNT);
        let title_word_count = title_words.len() as u16;
        (terms.len() > 1).then(|| Self { entry, terms: terms.into(), title_word_count, home_page_id })
    }

    /// Returns each page once.
    pub fn list_page_ids(&self) -> Vec<u64> {
        let mut page_ids = Vec::from_iter(self.list_pairs().map(|(page_id, ..)| page_id).chain(self.home_page_id));
        page_ids.sort_unstable();
        page_ids.dedup();
        page_ids
    }

    /// Returns the page of each pair of terms, and their indices.
    fn list_pairs(&self) -> impl Iterator<Item = (u64, usize, usize)> {
        let pairs = (0..self.terms.len()).flat_map(|second| (0..second).map(move |first| (first, second)));
        pairs.filter_map(|(first, second)| {
            Some((self.terms[first].0.get_page_id(&self.terms[second].0)?, first, second))
        })
    }

    /// Pages keep the entries for which this is least.
    fn get_order(&self) -> impl Ord {
        (Reverse(self.entry.rank), self.title_word_count, self.entry.title.len(), &self.entry.key)
    }
}

pub(super) struct PageEncoder {
    word_numbers: HashMap<Box<str>, u16>,
    scopes: EditorScopes,
}

impl PageEncoder {
    pub fn new(vocabulary: &Vocabulary) -> Self {
        let word_numbers = list_coded_words(vocabulary).into_iter().map(Box::from).zip(0..=u16::MAX).collect();
        Self { word_numbers, scopes: vocabulary.get_scopes().clone() }
    }

    /// Also returns whether the pages hold every short title.
    pub fn build_pages(&self, entries: &[PagedEntry]) -> (Vec<Record>, bool) {
        let loses_title = AtomicBool::new(false);
        let build_partition = |partition: u64| {
            let list_memberships = |(index, entry): (usize, &PagedEntry)| {
                let page_ids = entry.list_page_ids().into_iter();
                page_ids.filter(move |id| (id >> 16) % PARTITION_COUNT == partition).map(move |id| (id, index))
            };
            let mut memberships: Vec<_> = entries.par_iter().enumerate().flat_map_iter(list_memberships).collect();
            memberships.par_sort_unstable();
            let build_page = |members: &[(u64, usize)]| {
                let page_id = members[0].0;
                let (value, is_lossy) =
                    self.encode_page(page_id, members.iter().map(|&(_, index)| &entries[index]).collect());
                loses_title.fetch_or(is_lossy, Ordering::Relaxed);
                Some(Record::new(ListKey::for_pair_page(page_id).0, value?))
            };
            memberships.par_chunk_by(|left, right| left.0 == right.0).filter_map(build_page).collect::<Vec<_>>()
        };
        ((0..PARTITION_COUNT).flat_map(build_partition).collect(), !loses_title.into_inner())
    }

    /// Encodes the most useful of `entries`. Also returns whether it drops a short title.
    pub fn encode_page(&self, page_id: u64, entries: Vec<&PagedEntry>) -> (Option<Vec<u8>>, bool) {
        let (mut selected, required_count) = select_entries(page_id, entries, &self.scopes);
        selected.truncate(MAX_ENTRY_COUNT);
        loop {
            let value = (!selected.is_empty()).then(|| self.encode_entries(selected.clone()));
            let value_bytes = value.as_ref().map_or(0, Vec::len);
            if value_bytes <= PAGE_BYTES {
                return (value, selected.len() < required_count);
            }
            selected.truncate(selected.len() * PAGE_BYTES / (value_bytes + value_bytes / 32));
        }
    }

    fn encode_entries(&self, mut entries: Vec<&OwnedEntry>) -> Vec<u8> {
        entries.sort_unstable_by_key(|entry| (&entry.title, &entry.key));
        let convert_entry = |entry: &OwnedEntry| -> CodedEntry {
            let key = entry.key.iter().map(|&byte| Symbol { value: byte.into(), ..Symbol::default() }).collect();
            ([self.list_symbols(&entry.title), self.list_symbols(&entry.keywords), key], entry.rank)
        };
        let mut encoder = SmallRangeEncoder::new();
        EntryCoder::new(|bit, model| encoder.encode_symbol(bit, model).ok().map(|()| bit))
            .code_entries(&Vec::from_iter(entries.into_iter().map(convert_entry)), |_| Some(()))
            .expect("the entries are of valid records");
        let Ok(compressed) = encoder.into_compressed();
        compressed.into_iter().flat_map(u16::to_le_bytes).collect()
    }

    fn list_symbols(&self, mut text: &str) -> Vec<Symbol> {
        let mut symbols = Vec::new();
        while !text.is_empty() {
            let follows_space = text.len() > 1 && text.starts_with(' ');
            let remainder = &text[follows_space.into()..];
            let word_bytes = remainder.find(|character: char| !character.is_alphanumeric()).unwrap_or(remainder.len());
            let piece;
            (piece, text) = remainder.split_at(remainder.ceil_char_boundary(word_bytes.max(1)));
            if let Some((value, case)) = self.find_word(piece) {
                symbols.push(Symbol { follows_space, case: Some(case), value });
                continue;
            }
            let create_symbol = |(index, byte)| Symbol {
                follows_space: follows_space && index == 0,
                case: None,
                value: u16::from(byte),
            };
            symbols.extend(piece.bytes().enumerate().map(create_symbol));
        }
        symbols
    }

    /// Returns the number and the case of `word`.
    fn find_word(&self, word: &str) -> Option<(u16, u8)> {
        if let Some(&number) = self.word_numbers.get(word) {
            return Some((number, 0));
        }
        let lowercase = word.to_ascii_lowercase();
        let has_case = |&case: &u8| {
            let mut bytes = lowercase.clone().into_bytes();
            apply_case(&mut bytes, case);
            bytes == word.as_bytes()
        };
        Some((*self.word_numbers.get(&*lowercase)?, (1..=2).find(has_case)?))
    }
}

/// The titles of one scope that have a pair or triple of words.
#[derive(Default)]
struct WordSetTitles {
    total_count: u32,
    /// Those that the page may keep, as indices into the selected entries.
    selected_indices: Vec<usize>,
}

/// Returns the short titles of the page, then the entries that some pair or triple of words still needs, the most needed
/// first. Also returns the number of entries up to the last short title.
fn select_entries<'a>(
    page_id: u64,
    mut entries: Vec<&'a PagedEntry>,
    scopes: &EditorScopes,
) -> (Vec<&'a OwnedEntry>, usize) {
    entries.sort_unstable_by_key(|entry| entry.get_order());
    // The titles of one scope do not count against those of another.
    let mut titles_by_scopes: HashMap<Vec<usize>, HashMap<[u32; 3], WordSetTitles>> = HashMap::default();
    let (mut selected, mut word_sets, mut short_titles) = (Vec::new(), Vec::new(), HashSet::default());
    for entry in entries {
        let titles_by_words = titles_by_scopes.entry(scopes.find_scope_ids(&entry.entry.key)).or_default();
        word_sets.clear();
        for (_, first, second) in entry.list_pairs().filter(|&(other_id, ..)| other_id == page_id) {
            // A pair is a triple that repeats its second word.
            let terms = &entry.terms;
            word_sets.extend(terms[second..].iter().map(|&(_, third)| [terms[first].1, terms[second].1, third]));
        }
        let is_short_title = entry.home_page_id == Some(page_id) && short_titles.insert(&entry.entry.title);
        let mut is_needed = is_short_title;
        for &words in &word_sets {
            let titles = titles_by_words.entry(words).or_default();
            titles.total_count += 1;
            if titles.total_count <= TITLES_PER_WORD_SET {
                titles.selected_indices.push(selected.len());
                is_needed = true;
            }
        }
        if is_needed {
            selected.push((if is_short_title { REQUIRED_UTILITY } else { 0 }, &*entry.entry));
        }
    }
    for titles in titles_by_scopes.values().flat_map(HashMap::values) {
        // Words that more titles have are searched for more often, and their first title counts twice.
        let utility = (100.0 * f64::from(titles.total_count.max(TITLES_PER_WORD_SET)).powf(0.75)) as u64;
        for &index in titles.selected_indices.iter().chain(titles.selected_indices.first()) {
            selected[index].0 = selected[index].0.saturating_add(utility);
        }
    }
    selected.sort_by_key(|&(utility, _)| Reverse(utility));
    scopes.limit_shares(&mut selected, |&(_, entry)| entry.to_ref());
    let required_count =
        selected.iter().rposition(|&(utility, _)| utility == REQUIRED_UTILITY).map_or(0, |index| index + 1);
    (selected.into_iter().map(|(_, entry)| entry).collect(), required_count)
}

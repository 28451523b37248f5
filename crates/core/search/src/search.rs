//! The reader's side of a search.

use crate::editor_scopes::EditorScopes;
use crate::entry_codec::{decode_entries, list_coded_words};
use crate::error::IndexError;
use crate::filter::SearchFilter;
use crate::list::{Entry, ListKey, ListKind, OwnedEntry, PostingList};
use crate::parameters::{INDEX_REVISION, LOOKUP_COUNT};
use crate::phrases::select_pinned_text;
use crate::query::{Query, take_best, truncate_term};
use crate::ranking::{Candidate, Rating, rate_candidate};
use crate::results::SearchResults;
use crate::selection::select_hits;
use crate::vocabulary::Vocabulary;

/// Limits the bytes of the rated titles and keywords, multiplied by [`Query::estimate_rating_cost`]. A term of four
/// words rates four full lists, and a longer one takes no more time.
const MAX_RATING_COST: usize = 4 * (16 << 10);

/// The most entries of a pair page that are rated.
const MAX_PAGED_CANDIDATE_COUNT: usize = 32;

/// One search: look up every key of [`Search::list_keys`] in the index matrix, then call [`Search::rank_results`].
///
/// The vocabulary and all values must be of one version. Both methods of the search take time that depends on the term.
pub struct Search {
    query: Query,
    /// The term with the owner's synonyms replaced, if it has any.
    synonym_query: Option<Query>,
    /// More of the term than `query` has.
    pinned_term: String,
    keys: Vec<ListKey>,
}

/// The entries of one fetched list, each with its `text_strength`.
type FetchedList<'a> = (&'a ListKey, Vec<(Entry<'a>, u8)>);

impl Search {
    pub fn new(term: &str, vocabulary: &Vocabulary) -> Self {
        let query = Query::new(term, vocabulary);
        let (mut keys, mut synonym_query) = (query.choose_lists(LOOKUP_COUNT), None);
        let replaced_term = vocabulary.extension.rules.replace_synonyms(truncate_term(term));
        if let Some(replaced_term) = &replaced_term {
            let synonym_query = synonym_query.insert(Query::new(&replaced_term.text, vocabulary));
            let mut synonym_keys = synonym_query.choose_lists(2);
            if !replaced_term.has_other_words {
                // The meaning is often a whole title.
                synonym_keys.insert(synonym_keys.len().min(1), synonym_query.title_list_key.clone());
            }
            // The two queries take turns.
            for (index, key) in synonym_keys.into_iter().enumerate() {
                if !keys[..keys.len().min(2 * index)].contains(&key) {
                    keys.retain(|other| *other != key);
                    keys.insert(keys.len().min(2 * index), key);
                }
            }
        }
        keys.truncate(vocabulary.get_lookup_count());
        if !query.can_skip_title_list(&keys, vocabulary) {
            keys.truncate(query.count_chosen_lists(vocabulary));
        }
        keys.resize(vocabulary.get_lookup_count(), query.title_list_key.clone());
        Self { query, synonym_query, pinned_term: select_pinned_text(term), keys }
    }

    /// Returns [`Vocabulary::get_lookup_count`] keys. All must be looked up, duplicates included.
    pub fn list_keys(&self) -> Vec<Vec<u8>> {
        self.keys.iter().map(|key| key.0.clone()).collect()
    }

    /// Takes the value of each key of [`Search::list_keys`], in order; `None` for a key that was not found.
    pub fn rank_results(
        &self,
        values: &[Option<Vec<u8>>],
        vocabulary: &Vocabulary,
    ) -> Result<SearchResults, IndexError> {
        self.rank_filtered_results(values, vocabulary, &SearchFilter::default())
    }

    /// Like [`Search::rank_results`]. The flags describe the hits that `filter` leaves.
    pub fn rank_filtered_results(
        &self,
        values: &[Option<Vec<u8>>],
        vocabulary: &Vocabulary,
        filter: &SearchFilter,
    ) -> Result<SearchResults, IndexError> {
        let queries = || [&self.query].into_iter().chain(&self.synonym_query).filter(|query| !query.words.is_empty());
        let (mut lists, mut complete_keys, mut pages) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (key, value)) in self.keys.iter().zip(values).enumerate() {
            if self.keys[..index].contains(key) {
                continue;
            } else if !key.has_kind(ListKind::PairPage) {
                let PostingList { is_truncated, postings } = PostingList::decode(value.as_deref())?;
                complete_keys.extend((!is_truncated).then_some(key));
                let postings = postings.iter().filter(|posting| filter.only.contains_key(posting.entry.key));
                lists.push((key, postings.map(|posting| (posting.entry, posting.relevance.text_strength)).collect()));
            } else if let Some(value) = value {
                let mut entries = decode_entries(value, &list_coded_words(vocabulary))?;
                entries.retain(|entry| filter.only.contains_key(&entry.key));
                pages.push(entries);
            }
        }
        let count_words = |entry: Entry| queries().map(|query| query.count_matching_words(entry)).fold(0.0, f32::max);
        let paged_entries =
            pages.iter().flat_map(|entries| select_paged_entries(entries, vocabulary.get_scopes(), count_words));
        lists.push((&self.query.title_list_key, paged_entries.map(|entry| (entry, 0)).collect()));

        let max_bytes = MAX_RATING_COST / queries().map(Query::estimate_rating_cost).sum::<usize>().max(1);
        let has_all_entries = limit_entries(&mut lists, max_bytes, vocabulary.get_scopes(), count_words);

        let mut ratings = queries().map(|query| rate_lists(&lists, query, vocabulary));
        let mut best_ratings = ratings.next().unwrap_or_default();
        for ((_, rating), (_, synonym_rating)) in best_ratings.iter_mut().zip(ratings.flatten()) {
            rating.add_synonym_rating(synonym_rating);
        }
        let mut results = select_hits(
            best_ratings,
            &vocabulary.extension.rules.find_pins(&self.pinned_term),
            vocabulary.get_scopes(),
            &filter.prefer,
        );
        results.is_exhaustive &= has_all_entries
            && !vocabulary.parameters.has_unindexed_records
            && vocabulary.extension.revision >= INDEX_REVISION
            && self.query.is_covered_by(&complete_keys, vocabulary);
        Ok(results)
    }
}

/// Returns the entries of a pair page that have most words of the term, then the highest ranks and shortest titles.
fn select_paged_entries<'a>(
    entries: &'a [OwnedEntry],
    scopes: &EditorScopes,
    count_words: impl Fn(Entry) -> f32,
) -> Vec<Entry<'a>> {
    let estimate_score = |entry: &'a OwnedEntry| {
        let word_count = Some(count_words(entry.to_ref())).filter(|&word_count| word_count > 1.5)?;
        let tie_breaker = 32.0 * f32::from(entry.rank.clamp(-16, 16)) - entry.title.len() as f32;
        Some((word_count + tie_breaker / 20_000.0, entry.to_ref()))
    };
    let mut entries = Vec::from_iter(entries.iter().filter_map(estimate_score));
    let mut selected = Vec::from_iter(std::iter::from_fn(|| Some(take_best(&mut entries, |&(score, _)| score)?.1)));
    scopes.limit_shares(&mut selected, |&entry| entry);
    selected.truncate(MAX_PAGED_CANDIDATE_COUNT);
    selected
}

/// Keeps the records of `lists` that have most words of the term, up to `max_bytes` of titles and keywords. Returns
/// whether all of them fit.
fn limit_entries(
    lists: &mut [FetchedList],
    max_bytes: usize,
    scopes: &EditorScopes,
    count_words: impl Fn(Entry) -> f32,
) -> bool {
    let count_bytes = |entry: &Entry| entry.title.len() + entry.keywords.len();
    // A list also stands for the corrections and the words of the text that `count_words` does not see.
    let mut scored_entries: Vec<(f32, Entry)> = Vec::new();
    for &(entry, _) in lists.iter().flat_map(|(_, postings)| postings) {
        match scored_entries.iter_mut().find(|(_, other)| other.key == entry.key) {
            Some((score, _)) => *score += 0.5,
            None => scored_entries.push((0.0, entry)),
        }
    }
    if scored_entries.iter().map(|(_, entry)| count_bytes(entry)).sum::<usize>() <= max_bytes {
        return true;
    }
    scored_entries.iter_mut().for_each(|(score, entry)| *score += count_words(*entry));
    let mut entries =
        Vec::from_iter(std::iter::from_fn(|| Some(take_best(&mut scored_entries, |&(score, _)| score)?.1)));
    scopes.limit_hit_shares(&mut entries, |&entry| entry);
    let mut byte_count = 0;
    entries.retain(|entry| {
        byte_count += count_bytes(entry);
        byte_count <= max_bytes
    });
    for (_, postings) in lists {
        postings.retain(|(entry, _)| entries.iter().any(|other| other.key == entry.key));
    }
    false
}

/// Rates each record of `lists` once, in an order that does not depend on `query`.
fn rate_lists<'a>(lists: &[FetchedList<'a>], query: &'a Query, vocabulary: &Vocabulary) -> Vec<(Entry<'a>, Rating)> {
    let mut candidates: Vec<Candidate> = Vec::new();
    for (key, postings) in lists {
        for &(entry, text_strength) in postings {
            let index = candidates.iter().position(|candidate| candidate.entry.key == entry.key);
            let index = index.unwrap_or_else(|| {
                candidates.push(Candidate { entry, other_keywords: Vec::new(), text_matches: Vec::new() });
                candidates.len() - 1
            });
            if entry.keywords != candidates[index].entry.keywords {
                candidates[index].other_keywords.push(entry.keywords);
            }
            if text_strength > 0 {
                candidates[index].text_matches.extend(query.list_choices(key).map(|choice| (choice, text_strength)));
            }
        }
    }
    candidates.iter().map(|candidate| (candidate.entry, rate_candidate(candidate, query, vocabulary))).collect()
}

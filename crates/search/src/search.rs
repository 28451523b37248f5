//! The reader's side of a search.

use std::fmt;

use crate::list::{ListKey, PostingList};
use crate::query::{Query, take_best};
use crate::ranking::{Candidate, EXACT_TITLE_BONUS, Rating, rate_candidate};
use crate::{IndexError, Vocabulary};

/// The lookups of every search, all in one round.
pub const LOOKUP_COUNT: usize = 4;

/// Most hits that a search returns.
pub const MAX_HIT_COUNT: usize = 50;

/// A record that lacks a word of the term must reach this share of the best score, and [`MIN_SCORE`].
const MIN_SCORE_RATIO: f32 = 0.4;
const MIN_SCORE: f32 = 0.08;

/// Each hit multiplies the scores of similar titles by this, so that one subject does not fill the first screen.
const REPEAT_FACTOR: f32 = 0.75;
const MAX_REPEAT_COUNT: u8 = 3;

/// A record that matches the term. Its `Debug` output omits the key and the title.
#[derive(Clone, PartialEq, Eq)]
pub struct SearchHit {
    pub key: Vec<u8>,
    pub title: String,
}

/// The outcome of a search. Its `Debug` output omits every field, since each depends on the term.
pub struct SearchResults {
    /// Best match first.
    pub hits: Vec<SearchHit>,
    /// Whether `hits` has every title in the table that matches all words of the term.
    pub is_exhaustive: bool,
    /// Whether every hit lacks a word of the term, has it with the opposite sign, or has it only after a spelling
    /// correction. Unless `is_exhaustive`, a title that has all of them may still exist.
    pub is_approximate: bool,
}

/// One search: look up every key of [`Search::list_keys`] in the index matrix, then call [`Search::rank_results`].
///
/// The vocabulary and all values must be of one version. Both methods of the search take time that depends on the term.
pub struct Search {
    query: Query,
    keys: Vec<ListKey>,
}

impl Search {
    pub fn new(term: &str, vocabulary: &Vocabulary) -> Self {
        let query = Query::new(term, vocabulary);
        let mut keys = query.choose_lists(LOOKUP_COUNT - 1);
        keys.resize(LOOKUP_COUNT, query.title_list_key.clone());
        Self { query, keys }
    }

    /// Returns [`LOOKUP_COUNT`] keys. All must be looked up, duplicates included.
    pub fn list_keys(&self) -> Vec<Vec<u8>> {
        self.keys.iter().map(|key| key.0.clone()).collect()
    }

    /// Takes the value of each key of [`Search::list_keys`], in order; `None` for a key that was not found.
    pub fn rank_results(
        &self,
        values: &[Option<Vec<u8>>],
        vocabulary: &Vocabulary,
    ) -> Result<SearchResults, IndexError> {
        let mut candidates: Vec<Candidate> = Vec::new();
        let mut complete_keys = Vec::new();
        for (key, value) in self.keys.iter().zip(values) {
            let list = PostingList::decode(value.as_deref())?;
            complete_keys.extend((!list.is_truncated).then_some(key));
            for posting in list.postings {
                let index = candidates.iter().position(|candidate| candidate.entry.key == posting.entry.key);
                let index = index.unwrap_or_else(|| {
                    candidates.push(Candidate { entry: posting.entry, text_matches: Vec::new() });
                    candidates.len() - 1
                });
                let text_strength = posting.relevance.text_strength;
                if text_strength > 0 {
                    let choices = self.query.list_choices(key);
                    candidates[index].text_matches.extend(choices.map(|choice| (choice, text_strength)));
                }
            }
        }
        if self.query.words.is_empty() {
            candidates.clear();
        }
        let ratings =
            candidates.iter().map(|candidate| (candidate, rate_candidate(candidate, &self.query, vocabulary)));
        let mut results = select_hits(ratings.collect());
        results.is_exhaustive &=
            !vocabulary.parameters.has_unindexed_records && self.query.is_covered_by(&complete_keys, vocabulary);
        Ok(results)
    }
}

/// Orders the candidates and drops the weak ones. The result is exhaustive with respect to `ratings`.
fn select_hits(mut ratings: Vec<(&Candidate, Rating)>) -> SearchResults {
    // The remainder is the score without the bonus.
    let best_score = ratings.iter().map(|(_, rating)| rating.score % EXACT_TITLE_BONUS).fold(0.0, f32::max);
    let min_score = (MIN_SCORE_RATIO * best_score).max(MIN_SCORE);
    ratings.retain(|(_, rating)| rating.has_all_words || rating.has_all_words_in_title || rating.score >= min_score);
    let (mut hits, mut has_complete_hit) = (Vec::new(), false);
    while hits.len() < MAX_HIT_COUNT
        && let Some((Candidate { entry, .. }, rating)) = take_best(&mut ratings, |(_, rating)| rating.score)
    {
        hits.push(SearchHit { key: entry.key.to_vec(), title: entry.title.to_owned() });
        has_complete_hit |= rating.has_all_words;
        for (_, other) in &mut ratings {
            if other.match_pattern == rating.match_pattern
                && other.repeat_count < MAX_REPEAT_COUNT
                && other.score < EXACT_TITLE_BONUS
            {
                other.repeat_count += 1;
                other.score *= REPEAT_FACTOR;
            }
        }
    }
    let is_exhaustive = ratings.iter().all(|(_, rating)| !rating.has_all_words_in_title);
    SearchResults { is_approximate: !hits.is_empty() && !has_complete_hit, hits, is_exhaustive }
}

impl fmt::Debug for SearchHit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SearchHit").finish_non_exhaustive()
    }
}

impl fmt::Debug for SearchResults {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SearchResults").finish_non_exhaustive()
    }
}

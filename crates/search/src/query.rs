//! What a search term selects: the pages worth fetching and the order of the titles in them.

use std::cmp::Reverse;

use crate::entry::{WORD_SEPARATOR, encode_rotation};
use crate::text::{select_indexed_words, split_words};

/// Words of a term after this many are ignored, which bounds the work between rounds.
const MAX_WORD_COUNT: usize = 64;

/// Bytes of a term after this many are ignored, for the same reason. No title is as long.
const MAX_TERM_BYTES: usize = 4096;

/// Orders other than the typed one are tried for this many leading words.
const MAX_PERMUTED_WORD_COUNT: usize = 4;

/// The sort keys that a page covers.
#[derive(Clone, Default)]
pub(crate) struct KeyRange {
    pub lower_bound: Vec<u8>,
    /// Exclusive. `None` for the last page of a level.
    pub upper_bound: Option<Vec<u8>>,
}

/// How well a title matches. Better matches sort first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// Indexed words of the term that start no word of the title.
    pub missing_word_count: usize,
    differs_from_term: bool,
    /// Words of the term, stop words included, that equal no word of the title.
    inexact_word_count: usize,
    title_word_count: usize,
}

/// A folded search term. It has no `Debug`, so that it cannot reach a log.
pub(crate) struct Query {
    words: Vec<String>,
}

impl Query {
    pub fn new(term: &str) -> Self {
        let mut words = split_words(&term[..term.floor_char_boundary(MAX_TERM_BYTES)]);
        words.truncate(MAX_WORD_COUNT);
        Self { words }
    }

    /// Returns the `count` most promising of the sorted `ranges`, in their original order.
    ///
    /// The range in which the term would be a whole title is always selected. Each order of the term's words then
    /// divides its weight evenly among the ranges that can hold a rotation starting with those words.
    pub fn select_ranges(&self, ranges: &[KeyRange], count: usize) -> Vec<KeyRange> {
        let words = select_indexed_words(&self.words);
        let mut scores = vec![0u64; ranges.len()];
        for (order, weight) in list_word_orders(&words) {
            let is_candidate =
                |range: &KeyRange| can_contain(Some(&range.lower_bound), range.upper_bound.as_deref(), &order);
            let indexes: Vec<usize> = (0..ranges.len()).filter(|&index| is_candidate(&ranges[index])).collect();
            for &index in &indexes {
                scores[index] += weight / indexes.len() as u64;
            }
        }
        let title_key = encode_rotation(&words, 0);
        if let Some(index) = ranges.iter().rposition(|range| range.lower_bound <= title_key) {
            scores[index] = u64::MAX;
        }
        let mut is_selected = vec![false; ranges.len()];
        for _ in 0..count {
            let unselected = (0..ranges.len()).filter(|&index| !is_selected[index]);
            if let Some(index) = unselected.min_by_key(|&index| Reverse(scores[index])) {
                is_selected[index] = true;
            }
        }
        (0..ranges.len()).filter(|&index| is_selected[index]).map(|index| ranges[index].clone()).collect()
    }

    /// Returns whether the sorted `ranges` hold every entry of some word of the term, and so every matching title.
    pub fn is_covered_by(&self, ranges: &[KeyRange]) -> bool {
        let words = select_indexed_words(&self.words);
        let mut runs = ranges.chunk_by(|left, right| left.upper_bound.as_ref() == Some(&right.lower_bound));
        let covers_word = |run: &[KeyRange], word: &[u8]| {
            let upper_bound = run[run.len() - 1].upper_bound.as_deref();
            *run[0].lower_bound <= *word && upper_bound.is_none_or(|bound| word < bound && !bound.starts_with(word))
        };
        words.is_empty() || runs.any(|run| words.iter().any(|word| covers_word(run, word.as_bytes())))
    }

    /// Returns `None` if `title` matches fewer than half of the term's indexed words.
    pub fn rank_title(&self, title: &str) -> Option<Rank> {
        let title_words = split_words(title);
        let words = select_indexed_words(&self.words);
        let missing_word_count =
            words.iter().filter(|&&word| !title_words.iter().any(|title_word| title_word.starts_with(word))).count();
        (!words.is_empty() && missing_word_count * 2 <= words.len()).then(|| Rank {
            missing_word_count,
            differs_from_term: title_words != self.words,
            inexact_word_count: self.words.iter().filter(|word| !title_words.contains(word)).count(),
            title_word_count: title_words.len(),
        })
    }
}

/// Returns orders in which a title may have `words`, with weights that estimate how likely each is.
fn list_word_orders<'a>(words: &[&'a str]) -> Vec<(Vec<&'a str>, u64)> {
    const TOTAL_WEIGHT: u64 = 1 << 32;
    let mut permutations: Vec<Vec<&str>> = vec![Vec::new()];
    for &word in words.iter().take(MAX_PERMUTED_WORD_COUNT) {
        permutations = permutations
            .iter()
            .flat_map(|order| (0..=order.len()).map(move |index| [&order[..index], &[word], &order[index..]].concat()))
            .collect();
    }
    let suffixes: Vec<Vec<&str>> = (0..words.len()).map(|index| words[index..].to_vec()).collect();
    let assign_weights = |orders: Vec<Vec<&'a str>>| {
        let order_count = orders.len() as u64;
        orders.into_iter().map(move |order| (order, TOTAL_WEIGHT / order_count))
    };
    assign_weights(permutations).chain(assign_weights(suffixes)).collect()
}

/// Returns whether a sort key between the bounds can start with words that have `prefixes`, in that order.
fn can_contain(lower_bound: Option<&[u8]>, upper_bound: Option<&[u8]>, prefixes: &[&str]) -> bool {
    let Some((prefix, later_prefixes)) = prefixes.split_first() else { return true };
    let prefix = prefix.as_bytes();
    if lower_bound.is_some_and(|bound| prefix < bound && !bound.starts_with(prefix))
        || upper_bound.is_some_and(|bound| bound <= prefix)
    {
        return false;
    }
    // A bound that continues after its first word divides the entries of that word between two pages, and the later
    // words decide between them. Other completions of `prefix` are assumed only if no bound shows one.
    let lower = lower_bound.and_then(split_first_word).filter(|(word, _)| word.starts_with(prefix));
    let upper = upper_bound.and_then(split_first_word).filter(|(word, _)| word.starts_with(prefix));
    match (lower, upper) {
        (None, None) => true,
        (Some((lower_word, lower_rest)), Some((upper_word, upper_rest))) if lower_word == upper_word => {
            can_contain(Some(lower_rest), Some(upper_rest), later_prefixes)
        }
        _ => {
            lower.is_some_and(|(_, rest)| can_contain(Some(rest), None, later_prefixes))
                || upper.is_some_and(|(word, rest)| word != prefix || can_contain(None, Some(rest), later_prefixes))
        }
    }
}

fn split_first_word(bound: &[u8]) -> Option<(&[u8], &[u8])> {
    let length = bound.iter().position(|&byte| byte <= WORD_SEPARATOR)?;
    Some((&bound[..length], if bound[length] == WORD_SEPARATOR { &bound[length + 1..] } else { &[] }))
}

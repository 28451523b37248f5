//! Pair pages, which find the titles with two or three frequent terms in a large table.
//!
//! The rarer term of a pair owns it. Its pairs are spread over a power of two of pages, by the hash of the other term.

use std::cmp::Reverse;

use crate::list::hash_terms;
use crate::text::is_stop_word;
use crate::vocabulary::{TitleFrequency, WordStatistics};

/// A title of up to this many terms, all frequent, is always in the first page of [`choose_page_ids`].
pub(crate) const MAX_SHORT_TITLE_TERM_COUNT: usize = 3;

/// A term whose titles do not fit in one list. Rarer terms compare as less.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PagedTerm {
    shard_bits: u8,
    rarity: Reverse<u8>,
    stem_hash: u64,
}

impl PagedTerm {
    /// Returns `None` unless the term is frequent.
    pub fn new(stem: &str, statistics: WordStatistics) -> Option<Self> {
        let WordStatistics { rarity, title_frequency, shard_bits } = statistics;
        let create_term = || Self { shard_bits, rarity: Reverse(rarity), stem_hash: hash_terms(&[stem]) };
        (title_frequency == TitleFrequency::Frequent).then(create_term)
    }

    /// A stop word counts as more frequent than every other term, and owns no page.
    pub fn from_stop_word(word: &str) -> Self {
        Self { shard_bits: u8::MAX, rarity: Reverse(0), stem_hash: hash_terms(&[word]) }
    }

    /// Returns the id of the page with the titles that have this term and the more frequent `other`.
    pub fn get_page_id(&self, other: &Self) -> Option<u64> {
        Some(self.stem_hash << 16 | other.stem_hash & (1_u64.checked_shl(self.shard_bits.into())? - 1))
    }
}

/// Shorter stop words are in too many titles to tell them apart.
pub(crate) fn is_paged_stop_word(word: &str) -> bool {
    word.len() > 4 && is_stop_word(word)
}

/// Returns the pages of the rarest of `terms` with the second rarest and with the third rarest, as far as they exist.
/// The first keeps titles for all three. The second has further ones by chance, which helps if the first is full.
pub(crate) fn choose_page_ids(terms: &[PagedTerm]) -> impl Iterator<Item = u64> {
    let first = terms.iter().min();
    let in_order = std::iter::successors(first, |&previous| terms.iter().filter(|&term| term > previous).min());
    in_order.skip(1).take(2).filter_map(move |other| first?.get_page_id(other))
}

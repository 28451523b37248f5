//! The words of a record's text that lead to it: lay terms, abbreviations, brand names.

use std::borrow::Cow;

use foldhash::HashMap;

use super::term_table::{Term, TermTable};
use crate::list::ABBREVIATION_STRENGTH;
use crate::text::{MAX_WORD_BYTES, find_expansion, visit_words};
use crate::vocabulary::WordStatistics;

/// Each term of a new record can cost the rewrite of one list.
const MAX_TEXT_TERM_COUNT: usize = 12;

/// A word that more than one record in eight has is not a term of a text.
const MIN_RARITY: f32 = 3.0;

/// Returns whether a word of a text can be a term. Numbers and single letters rarely describe a record.
pub(super) fn is_text_word(word: &str) -> bool {
    (2..=MAX_WORD_BYTES).contains(&word.len()) && !word.bytes().all(|byte| byte.is_ascii_digit())
}

struct Occurrences {
    statistics: Option<WordStatistics>,
    /// Early occurrences, and those that follow "called" or "known", count more than once.
    weighted_count: f32,
    is_capitalized: bool,
}

/// Returns the terms that best describe `text`, apart from `indexed_terms`, each with its `text_strength`.
pub(super) fn select_text_terms<'a>(
    term_table: &'a TermTable,
    text: &str,
    title_words: &[&str],
    indexed_terms: &[Term],
) -> Vec<(Term<'a>, u8)> {
    let mut occurrences: HashMap<Cow<str>, Occurrences> =
        HashMap::with_capacity_and_hasher(text.len() / 12, Default::default());
    let (mut word_count, mut synonym_end) = (0u32, 0);
    visit_words(text, |word, capital_count| {
        word_count += 1;
        if matches!(word, "called" | "known" | "call") {
            synonym_end = word_count + 4;
        } else if is_text_word(word)
            && let Some(Term { stem, statistics }) = term_table.find_text_term(word)
        {
            let term = occurrences.entry(stem).or_insert(Occurrences {
                statistics,
                weighted_count: 0.0,
                is_capitalized: false,
            });
            term.weighted_count += 1.0 + 2.0 / (1.0 + word_count as f32 / 25.0);
            term.weighted_count += if word_count <= synonym_end { 1.0 } else { 0.0 };
            term.is_capitalized |= capital_count >= 2;
        }
    });
    // The saturation of BM25: a longer text needs more occurrences.
    let half_strength_count = 2.0 + word_count as f32 / 75.0;
    let mut candidates: Vec<(f32, Term, u8)> = Vec::with_capacity(occurrences.len());
    for (stem, Occurrences { statistics, weighted_count, is_capitalized }) in occurrences {
        let strength = weighted_count / (weighted_count + half_strength_count);
        let rarity = f32::from(statistics.map_or(term_table.unknown_rarity, |statistics| statistics.rarity));
        if is_capitalized && find_expansion(&stem, title_words, 2).is_some() {
            candidates.push((f32::MAX, Term { stem, statistics }, ABBREVIATION_STRENGTH));
        } else if rarity >= MIN_RARITY {
            let text_strength = ((strength * 10.0).round() as u8).clamp(1, ABBREVIATION_STRENGTH - 1);
            candidates.push((strength * rarity, Term { stem, statistics }, text_strength));
        }
    }
    candidates.sort_unstable_by(|left, right| right.0.total_cmp(&left.0).then_with(|| left.1.stem.cmp(&right.1.stem)));
    let terms = candidates.into_iter().map(|(_, term, text_strength)| (term, text_strength));
    terms
        .filter(|(term, _)| indexed_terms.iter().all(|other| other.stem != term.stem))
        .take(MAX_TEXT_TERM_COUNT)
        .collect()
}

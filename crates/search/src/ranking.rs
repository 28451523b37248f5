//! Scoring of the fetched records against the query.

use crate::list::{ABBREVIATION_STRENGTH, Entry};
use crate::query::{KNOWN_WORD_FACTOR, ListChoice, PREFIX_QUALITY, Query, QueryWord, get_correction_quality};
use crate::score::{Overlap, compute_score, compute_word_weight, get_text_quality};
use crate::text::{
    MAX_WORD_BYTES, compute_letter_mask, find_expansion, get_edit_limit, select_content_words, split_words, stem_word,
};
use crate::vocabulary::Vocabulary;

/// Added to the score of a title that equals the term. It exceeds every other score.
pub(crate) const EXACT_TITLE_BONUS: f32 = 4.0;

/// The quality of a match with the initials of title words, if the record's text does not use that abbreviation.
const INITIALS_QUALITY: f32 = 0.5;

/// A record in one or more of the fetched lists.
pub(crate) struct Candidate<'a> {
    pub entry: Entry<'a>,
    /// The lists that have the record for a term outside its title, each with the posting's `text_strength`.
    pub text_matches: Vec<(&'a ListChoice, u8)>,
}

pub(crate) struct Rating {
    pub score: f32,
    /// The first content word of the title, and the set of the query's words that the title matches.
    pub match_pattern: (String, u16),
    /// Hits so far with the same `match_pattern`.
    pub repeat_count: u8,
    /// Whether each word of the query starts a word of the title, or has its stem.
    pub has_all_words_in_title: bool,
    /// Whether the record has each word of the query, without a spelling correction.
    pub has_all_words: bool,
}

/// The best matches found so far for one word of the query.
#[derive(Clone, Default)]
struct WordMatch {
    title_quality: f32,
    text_quality: f32,
    is_literal: bool,
}

struct Matcher<'a> {
    query: &'a Query,
    title_words: &'a [&'a str],
    title_stems: Vec<String>,
    query_matches: Vec<WordMatch>,
    /// The quality of the best match of each of `title_words`.
    title_qualities: Vec<f32>,
}

pub(crate) fn rate_candidate(candidate: &Candidate, query: &Query, vocabulary: &Vocabulary) -> Rating {
    let all_title_words = split_words(candidate.entry.title);
    let title_words = select_content_words(&all_title_words);
    let mut matcher = Matcher {
        query,
        title_words: &title_words,
        title_stems: title_words.iter().map(|word| stem_word(word).into_owned()).collect(),
        query_matches: vec![WordMatch::default(); query.words.len()],
        title_qualities: vec![0.0; title_words.len()],
    };
    matcher.match_title_words();
    matcher.match_compounds();
    matcher.match_hints(candidate);

    let is_in_title = |word: &QueryWord| {
        matcher.title_stems.contains(&word.stem) || all_title_words.iter().any(|other| other.starts_with(&word.text))
    };
    let has_all_words_in_title = query.words.iter().all(is_in_title);
    let mut score = compute_score(&matcher.measure_overlap(vocabulary), candidate.entry.rank);
    // Stop words and word order decide between otherwise equal titles: "vitamin a", "what causes".
    let is_title_pair = |pair: &&[String]| all_title_words.windows(2).any(|other| other == *pair);
    score *= 1.0 + 0.05 * query.all_words.windows(2).filter(is_title_pair).count().min(3) as f32;
    if all_title_words == query.all_words {
        score += EXACT_TITLE_BONUS;
    }
    let has_all_words = has_all_words_in_title || matcher.query_matches.iter().all(|word| word.is_literal);
    let matched_words =
        matcher.query_matches.iter().fold(0, |set, word| set << 1 | u16::from(word.title_quality > 0.0));
    let match_pattern = (matcher.title_stems.into_iter().next().unwrap_or_default(), matched_words);
    Rating { score, match_pattern, repeat_count: 0, has_all_words_in_title, has_all_words }
}

impl Matcher<'_> {
    fn record_match(&mut self, query_index: usize, title_index: usize, quality: f32, is_literal: bool) {
        let word_match = &mut self.query_matches[query_index];
        word_match.title_quality = word_match.title_quality.max(quality);
        word_match.is_literal |= is_literal;
        self.title_qualities[title_index] = self.title_qualities[title_index].max(quality);
    }

    fn match_title_words(&mut self) {
        for (query_index, word) in self.query.words.iter().enumerate() {
            for title_index in 0..self.title_words.len() {
                let (quality, is_literal) =
                    compare_words(word, self.title_words[title_index], &self.title_stems[title_index]);
                self.record_match(query_index, title_index, quality, is_literal);
            }
            for title_index in find_expansion(&word.text, self.title_words, 0).into_iter().flatten() {
                self.record_match(query_index, title_index, INITIALS_QUALITY, false);
            }
        }
    }

    /// Matches two adjacent words on either side with one word on the other.
    fn match_compounds(&mut self) {
        let is_compound = |first: &str, second: &str, stem: &str| {
            stem.len() > first.len() && stem.starts_with(first) && stem_word(&[first, second].concat()) == stem
        };
        let (query_words, title_words) = (&self.query.words, self.title_words);
        for (query_index, word) in query_words.iter().enumerate() {
            for (title_index, title_word) in title_words.iter().enumerate() {
                if title_words.get(title_index + 1).is_some_and(|next| is_compound(title_word, next, &word.stem)) {
                    self.record_match(query_index, title_index, 1.0, true);
                    self.record_match(query_index, title_index + 1, 1.0, true);
                }
                if let Some(next) = query_words.get(query_index + 1)
                    && is_compound(&word.text, &next.text, &self.title_stems[title_index])
                {
                    self.record_match(query_index, title_index, 1.0, true);
                    self.record_match(query_index + 1, title_index, 1.0, true);
                }
            }
        }
    }

    /// Matches the keywords, and the terms that the lists attribute to the record's text.
    fn match_hints(&mut self, candidate: &Candidate) {
        for keyword in candidate.entry.keywords.split(' ').filter(|keyword| !keyword.is_empty()) {
            let stem = stem_word(keyword);
            for (word, word_match) in self.query.words.iter().zip(&mut self.query_matches) {
                let (quality, is_literal) = compare_words(word, keyword, &stem);
                word_match.text_quality = word_match.text_quality.max(quality);
                word_match.is_literal |= is_literal;
            }
        }
        for &(choice, text_strength) in &candidate.text_matches {
            let quality = choice.quality * get_text_quality(text_strength);
            for query_index in choice.word_indexes.clone() {
                let word_match = &mut self.query_matches[query_index];
                word_match.text_quality = word_match.text_quality.max(quality);
                word_match.is_literal |= choice.quality == 1.0;
                if text_strength == ABBREVIATION_STRENGTH {
                    let expansion = find_expansion(&self.query.words[query_index].stem, self.title_words, 2);
                    for title_index in expansion.into_iter().flatten() {
                        self.record_match(query_index, title_index, choice.quality, false);
                    }
                }
            }
        }
    }

    fn measure_overlap(&self, vocabulary: &Vocabulary) -> Overlap {
        let mut overlap = Overlap::default();
        for (word, word_match) in self.query.words.iter().zip(&self.query_matches) {
            overlap.query_weight += word.weight;
            overlap.matched_query_weight += word.weight * word_match.title_quality.max(word_match.text_quality);
            overlap.text_weight += word.weight * (word_match.text_quality - word_match.title_quality).max(0.0);
        }
        for (index, (word, stem)) in self.title_words.iter().zip(&self.title_stems).enumerate() {
            let weight = compute_word_weight(vocabulary.find_statistics(word, stem), vocabulary);
            overlap.title_weight += weight;
            if !self.title_stems[..index].contains(stem) {
                overlap.matched_title_weight += weight * self.title_qualities[index];
            }
        }
        overlap
    }
}

/// Returns how well the typed `word` matches `other`, and whether it does so without a correction.
fn compare_words(word: &QueryWord, other: &str, other_stem: &str) -> (f32, bool) {
    if word.text == other {
        return (1.0, true);
    } else if word.stem == other_stem {
        return (0.95, true);
    }
    let factor = if word.is_known { KNOWN_WORD_FACTOR } else { 1.0 };
    let shared_bytes = word.stem.bytes().zip(other_stem.bytes()).take_while(|(left, right)| left == right).count();
    // The stemmer leaves derived words apart: "treat" and "treatment", "diagnos" and "diagnosi".
    let is_derived = shared_bytes >= 5 && shared_bytes + 1 >= word.stem.len().min(other_stem.len());
    let is_prefix = other.starts_with(&word.text);
    let mut quality: f32 = if is_derived { 0.6 } else { 0.0 };
    if is_prefix {
        quality = quality.max(PREFIX_QUALITY * factor);
    }
    let edit_limit = get_edit_limit(&word.text).saturating_sub(word.is_known.into());
    if edit_limit > 0
        && (compute_letter_mask(&word.stem) & !compute_letter_mask(other)).count_ones() as usize <= edit_limit
        && other.len() <= MAX_WORD_BYTES
    {
        let distance = strsim::osa_distance(&word.text, other).min(strsim::osa_distance(&word.stem, other_stem) + 1);
        if distance <= edit_limit {
            quality = quality.max(get_correction_quality(distance) * factor);
        }
    }
    (quality, is_prefix)
}

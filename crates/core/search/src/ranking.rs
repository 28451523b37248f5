//! Scoring of the fetched records against the query.

use crate::inner_words::{has_inner_word, list_inner_words, strip_article};
use crate::list::{ABBREVIATION_STRENGTH, Entry};
use crate::query::{
    INNER_QUALITY, KNOWN_WORD_FACTOR, ListChoice, PREFIX_QUALITY, Query, QueryWord, get_correction_quality,
    normalize_spelling,
};
use crate::score::{Overlap, compute_score, compute_word_weight, get_text_quality};
use crate::text::{MAX_WORD_BYTES, compute_letter_mask, find_expansion, get_edit_limit, is_stop_word, stem_word};
use crate::token::{Token, parse_sign_word, select_content_tokens, split_tokens};
use crate::vocabulary::Vocabulary;

/// Added to the score of a title that has the words of the term, and again if it has the same symbols. It
/// exceeds every other score.
pub(crate) const EXACT_TITLE_BONUS: f32 = 4.0;

/// However long, a title with all of several words precedes the titles that match some of them weakly.
const FULL_MATCH_SCORE: f32 = 0.35;

/// The quality of a match with another inflection.
const STEM_QUALITY: f32 = 0.95;

/// The quality of a match with the initials of title words, if the record's text does not use that abbreviation.
const INITIALS_QUALITY: f32 = 0.5;

/// The quality of a match with a word of the opposite sign, or with a longer number.
const MISMATCH_QUALITY: f32 = 0.3;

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
    /// Whether each word of the query starts a word or an inner word of the title, or has its stem or number.
    pub has_all_words_in_title: bool,
    /// Whether the record has each word of the query, without a spelling correction.
    pub has_all_words: bool,
    /// Whether the title has the result of [`Query::find_stop_word`].
    pub has_stop_word: bool,
    /// The share of the query's weight that the record matches.
    pub query_share: f32,
}

impl Rating {
    /// Takes the better score of this rating and of the same record's for the term with its synonyms replaced.
    pub fn add_synonym_rating(&mut self, other: Self) {
        let bonus = if other.score >= EXACT_TITLE_BONUS { EXACT_TITLE_BONUS } else { 0.0 };
        let score = other.score % EXACT_TITLE_BONUS * STEM_QUALITY + bonus;
        self.has_all_words |= other.has_all_words;
        if score > self.score {
            (self.score, self.match_pattern, self.query_share) = (score, other.match_pattern, other.query_share);
        }
    }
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
    title_tokens: &'a [&'a Token],
    title_words: &'a [&'a str],
    title_stems: Vec<String>,
    query_matches: Vec<WordMatch>,
    /// The quality of the best match of each of `title_words`.
    title_qualities: Vec<f32>,
}

pub(crate) fn rate_candidate(candidate: &Candidate, query: &Query, vocabulary: &Vocabulary) -> Rating {
    let all_title_tokens = split_tokens(candidate.entry.title);
    let title_tokens = select_content_tokens(&all_title_tokens);
    let title_words = Vec::from_iter(title_tokens.iter().map(|token| &*token.text));
    let mut matcher = Matcher {
        query,
        title_tokens: &title_tokens,
        title_words: &title_words,
        title_stems: title_words.iter().map(|word| stem_word(word).into_owned()).collect(),
        query_matches: vec![WordMatch::default(); query.words.len()],
        title_qualities: vec![0.0; title_words.len()],
    };
    matcher.match_title_words();
    matcher.match_compounds();
    matcher.match_sign_words();
    matcher.match_hints(candidate);

    let is_in_title = |word: &QueryWord| {
        let text = strip_article(&word.token.text).unwrap_or(&word.token.text);
        let has_word = |other: &Token| {
            other.text.starts_with(text) || has_inner_word(&other.text, text) || word.token.has_same_number(other)
        };
        matcher.title_stems.contains(&word.stem) || all_title_tokens.iter().any(has_word)
    };
    let has_all_words_in_title = query.words.iter().all(is_in_title);
    let overlap = matcher.measure_overlap(vocabulary);
    let query_share = overlap.matched_query_weight / overlap.query_weight;
    let mut score = compute_score(&overlap, candidate.entry.rank);
    // Stop words and word order decide between otherwise equal titles: "vitamin a", "what causes".
    let is_title_pair = |pair: &&[Token]| all_title_tokens.windows(2).any(|other| are_equivalent(pair, other));
    score *= 1.0 + 0.05 * query.all_tokens.windows(2).filter(is_title_pair).count().min(3) as f32;
    if query.words.len() > 1 && matcher.query_matches.iter().all(|word| word.title_quality >= STEM_QUALITY) {
        score = score.max(FULL_MATCH_SCORE + 0.1 * score);
    }
    let is_exact = are_equivalent(&query.all_tokens, &all_title_tokens);
    if is_exact {
        score +=
            EXACT_TITLE_BONUS * if normalize_spelling(candidate.entry.title) == query.spelling { 2.0 } else { 1.0 };
    }
    // A word can also be, or start, a stop word of the title.
    let is_stop_word_prefix = |word: &QueryWord| {
        let is_prefix = |other: &Token| is_stop_word(&other.text) && compare_tokens(word, other, &other.text).1;
        all_title_tokens.iter().any(is_prefix)
    };
    let mut word_matches = query.words.iter().zip(&matcher.query_matches);
    let has_all_words = is_exact || word_matches.all(|(word, found)| found.is_literal || is_stop_word_prefix(word));
    let matched_words =
        matcher.query_matches.iter().fold(0, |set, word| set << 1 | u16::from(word.title_quality > 0.0));
    let match_pattern = (matcher.title_stems.into_iter().next().unwrap_or_default(), matched_words);
    let has_stop_word =
        query.find_stop_word().is_some_and(|word| all_title_tokens.iter().any(|token| token.text == word));
    Rating { score, match_pattern, repeat_count: 0, has_all_words_in_title, has_all_words, has_stop_word, query_share }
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
                    compare_tokens(word, self.title_tokens[title_index], &self.title_stems[title_index]);
                self.record_match(query_index, title_index, quality, is_literal);
            }
            for title_index in find_expansion(&word.token.text, self.title_words, 0).into_iter().flatten() {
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
                    && is_compound(&word.token.text, &next.token.text, &self.title_stems[title_index])
                {
                    self.record_match(query_index, title_index, 1.0, true);
                    self.record_match(query_index + 1, title_index, 1.0, true);
                }
            }
        }
    }

    /// Matches a word that names a sign with the symbol on the other side: "O negative" and "O-".
    fn match_sign_words(&mut self) {
        for (query_index, word) in self.query.words.iter().enumerate() {
            for (title_index, other) in self.title_tokens.iter().enumerate() {
                let sign = word.token.get_sign();
                if sign.is_none() || sign != other.get_sign() || word.token.text != other.text {
                    continue;
                }
                let names_sign = |token: &Token| parse_sign_word(&token.text) == sign;
                if self.query.words.get(query_index + 1).is_some_and(|next| names_sign(&next.token)) {
                    self.record_match(query_index + 1, title_index, 1.0, true);
                }
                if self.title_tokens.get(title_index + 1).is_some_and(|next| names_sign(next)) {
                    self.record_match(query_index, title_index + 1, 1.0, true);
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

/// Returns whether the `typed` words are those of `title`, apart from the notation of numbers and omitted signs.
fn are_equivalent(typed: &[Token], title: &[Token]) -> bool {
    let is_equivalent = |(token, other): (&Token, &Token)| {
        (token.text == other.text || token.has_same_number(other)) && !token.contradicts(other)
    };
    typed.len() == title.len() && typed.iter().zip(title).all(is_equivalent)
}

/// Like [`compare_words`], with signs and numbers.
fn compare_tokens(word: &QueryWord, other: &Token, other_stem: &str) -> (f32, bool) {
    let token = &word.token;
    let (quality, is_literal) =
        if token.has_same_number(other) { (1.0, true) } else { compare_words(word, &other.text, other_stem) };
    let is_complete = token.is_designation || token.written_sign.is_some() || token.number.and(other.number).is_some();
    if token.contradicts(other) || (is_complete && quality < STEM_QUALITY && other.text.starts_with(&token.text)) {
        (quality * MISMATCH_QUALITY, false)
    } else if token.written_sign.is_some() && other.get_sign().is_none() {
        (quality * 0.9, is_literal)
    } else {
        (quality, is_literal)
    }
}

/// Returns how well the typed `word` matches `other`, and whether it does so without a correction.
fn compare_words(word: &QueryWord, other: &str, other_stem: &str) -> (f32, bool) {
    let text = &*word.token.text;
    let bare_text = strip_article(text).unwrap_or(text);
    if text == other {
        return (1.0, true);
    } else if word.stem == other_stem || bare_text == strip_article(other).unwrap_or(other) {
        return (STEM_QUALITY, true);
    }
    let factor = if word.is_known { KNOWN_WORD_FACTOR } else { 1.0 };
    let shared_bytes = word.stem.bytes().zip(other_stem.bytes()).take_while(|(left, right)| left == right).count();
    // The stemmer leaves derived words apart: "treat" and "treatment", "diagnos" and "diagnosi".
    let is_derived = shared_bytes >= 5 && shared_bytes + 1 >= word.stem.len().min(other_stem.len());
    let is_prefix = other.starts_with(text) || other.starts_with(bare_text);
    let is_inner = has_inner_word(other, bare_text);
    let mut quality: f32 = if is_derived { 0.6 } else { 0.0 };
    if is_prefix {
        quality = quality.max(PREFIX_QUALITY * factor);
    }
    if is_inner {
        quality = quality.max(INNER_QUALITY);
    } else if list_inner_words(text).any(|inner_word| inner_word == other) {
        quality = quality.max(INNER_QUALITY * other.len() as f32 / text.len() as f32);
    }
    let edit_limit = get_edit_limit(text).saturating_sub(word.is_known.into());
    if edit_limit > 0
        && (compute_letter_mask(&word.stem) & !compute_letter_mask(other)).count_ones() as usize <= edit_limit
        && other.len() <= MAX_WORD_BYTES
    {
        let distance = strsim::osa_distance(text, other).min(strsim::osa_distance(&word.stem, other_stem) + 1);
        if distance <= edit_limit {
            quality = quality.max(get_correction_quality(distance) * factor);
        }
    }
    (quality, is_prefix || is_inner)
}

//! The owner's synonyms and pins, in the form that the public page holds. They cost no lookup.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::boundaries::CONTRACTION_SUFFIXES;
#[cfg(not(target_family = "wasm"))]
use crate::boundaries::is_hyphenated;
use crate::inner_words::{list_inner_words, starts_syllable};
use crate::notation::{is_digit, join_digit_groups, normalize_characters};
use crate::reordering::ReorderableTerm;
use crate::text::{get_prefix, stem_word};
use crate::token::{Token, split_normalized_tokens, split_tokens};

/// The synonyms and pins of a table.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PhraseRules {
    pub(crate) synonyms: Vec<PhraseRule>,
    /// Each has the key of its record. It has no phrases while that record is not searchable.
    pub(crate) pins: Vec<(PhraseRule, String)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PhraseRule {
    /// Results of `fold_phrase`.
    pub phrases: Vec<String>,
    /// The meaning of a synonym, or the title of a pinned record.
    pub text: String,
}

/// A term with the phrases of synonyms replaced by their meanings.
#[derive(Default)]
pub(crate) struct ReplacedTerm {
    pub text: String,
    /// Whether it has content words besides the meanings.
    pub has_other_words: bool,
}

/// Letters that some keyboards type for an apostrophe.
const MODIFIER_LETTERS: [char; 6] = ['\u{2B9}', '\u{2BB}', '\u{2BD}', '\u{2C8}', '\u{2CA}', '\u{A78C}'];

/// The most characters that Arabic or Hebrew attaches before a word.
const MAX_ARTICLE_LENGTH: usize = 4;

const BUCKET_COUNT: usize = 128;

/// Only this much of each end of a term selects pins. It bounds the work that depends on the term.
const PINNED_END_BYTES: usize = 2 << 10;

/// One way to read the tokens from some index as a word of a phrase.
struct Reading {
    stem: String,
    sign: Option<char>,
    token_count: usize,
    /// The offsets in `stem` at which a phrase can start.
    start_offsets: Vec<usize>,
}

/// Returns the stem and sign of each token, stop words included, each followed by a space.
#[cfg(not(target_family = "wasm"))]
pub(crate) fn fold_phrase(phrase: &str) -> String {
    let (normalized, mut folded) = (normalize_characters(phrase), String::new());
    for token in split_normalized_tokens(&normalized) {
        // The dash of "COVID-19" also joins two words, so the term need not have it.
        let is_hyphen = is_hyphenated(&normalized, &token.span);
        folded.push_str(&fold_phrase_word(&token.text));
        folded.extend(token.get_sign().filter(|_| !is_hyphen).into_iter().chain([' ']));
    }
    folded
}

/// A phrase matches in any punctuation, so `10,000` is `10000`.
fn fold_phrase_word(text: &str) -> String {
    if text.contains([',', ' ']) && text.starts_with(is_digit) {
        join_digit_groups(text)
    } else {
        stem_word(text).into()
    }
}

/// Returns the readings at each index of `tokens`.
fn list_readings(tokens: &[Token]) -> Vec<Vec<Reading>> {
    let list_token_readings = |(index, token): (usize, &Token)| {
        // No phrase starts at the unit of a number, as in "10 kms".
        let is_unit =
            tokens[..index].last().is_some_and(|previous| previous.unit.split('/').next() == Some(&token.text));
        let create_reading = |text: &str, token_count: usize| Reading {
            stem: fold_phrase_word(text),
            sign: tokens[index + token_count - 1].get_sign(),
            token_count,
            start_offsets: if is_unit { Vec::new() } else { list_start_offsets(text) },
        };
        let mut readings = vec![create_reading(&token.text, 1)];
        // Any punctuation, or a space, can stand for the apostrophe of a contraction. An elided word can also be typed
        // without its apostrophe.
        let is_joined = |next: &&Token| next.unelided_text.is_some() || CONTRACTION_SUFFIXES.contains(&&*next.text);
        if let Some(suffix) = tokens.get(index + 1).filter(is_joined) {
            readings.push(create_reading(&[&*token.text, &suffix.text].concat(), 2));
        }
        if token.text.contains(MODIFIER_LETTERS) {
            readings.push(create_reading(&token.text.replace(MODIFIER_LETTERS, ""), 1));
        }
        if token.has_separators() && !token.has_digit() {
            readings.push(create_reading(&token.list_index_words().join(" "), 1));
        }
        readings
    };
    tokens.iter().enumerate().map(list_token_readings).collect()
}

pub(crate) fn select_pinned_text(term: &str) -> String {
    if term.len() <= 2 * PINNED_END_BYTES {
        return term.to_owned();
    }
    let [start, end] = [PINNED_END_BYTES, term.len() - PINNED_END_BYTES].map(|offset| term.floor_char_boundary(offset));
    [&term[..start], " ", &term[end..]].concat()
}

/// Returns whether the numbers of `token` are too long for a fraction, as in `988/911`.
fn has_alternatives(token: &Token) -> bool {
    token.text.contains('/') && token.text.split('/').all(|number| number.len() >= 3)
}

fn split_alternatives(token: &Token) -> Vec<Token> {
    if !has_alternatives(token) {
        return vec![token.clone()];
    }
    token.text.split('/').map(|number| Token { text: number.to_owned(), ..Token::default() }).collect()
}

/// A phrase can start after an attached article, and at any syllable of a script without spaces. Such a `word` is its
/// own stem.
fn list_start_offsets(word: &str) -> Vec<usize> {
    let mut offsets = vec![0];
    if !word.is_ascii() {
        let start = get_prefix(word, MAX_ARTICLE_LENGTH + 2);
        let attached_words =
            list_inner_words(start).filter(|inner| !inner.is_ascii() && !inner.starts_with(starts_syllable));
        offsets.extend(attached_words.map(|inner| start.len() - inner.len()));
        offsets.extend(word.match_indices(starts_syllable).map(|(offset, _)| offset).filter(|&offset| offset > 0));
    }
    offsets
}

/// Returns the number of tokens that the folded `phrase` matches from `offset` in `reading`, which is one of the first
/// of `readings`, and the rest of the last token. A word without a sign matches any sign, which may be punctuation.
fn match_phrase<'a>(
    phrase: &str,
    reading: &'a Reading,
    offset: usize,
    readings: &'a [Vec<Reading>],
) -> Option<(usize, &'a str)> {
    let (stem, token_count) = (&reading.stem[offset..], reading.token_count);
    let Some(remainder) = phrase.strip_prefix(stem) else {
        // The last word can end before a syllable.
        let suffix = stem.strip_prefix(phrase.strip_suffix(' ')?)?;
        return suffix.starts_with(starts_syllable).then_some((token_count, suffix));
    };
    let remainder =
        reading.sign.and_then(|sign| remainder.strip_prefix(sign)).unwrap_or(remainder).strip_prefix(' ')?;
    if remainder.is_empty() {
        return Some((token_count, ""));
    }
    let readings = &readings[token_count..];
    let (later_count, suffix) =
        readings.first()?.iter().rev().find_map(|next| match_phrase(remainder, next, 0, readings))?;
    Some((token_count + later_count, suffix))
}

/// The phrases of some rules by their first character, each with the index of its rule. Comparing every phrase with
/// every word of a long term would exceed the deadline of the ranking.
struct PhraseTable<'a> {
    rules: Vec<&'a PhraseRule>,
    buckets: Vec<Vec<(&'a str, usize)>>,
}

struct PhraseMatch<'a> {
    rule_index: usize,
    token_count: usize,
    /// Whether the phrase ends with a sign.
    is_signed: bool,
    /// The syllables of its tokens before and after the phrase.
    affixes: [&'a str; 2],
}

impl PhraseMatch<'_> {
    fn count_affix_bytes(&self) -> usize {
        self.affixes[0].len() + self.affixes[1].len()
    }
}

fn get_bucket_index(text: &str) -> Option<usize> {
    Some(text.chars().next()? as usize % BUCKET_COUNT)
}

impl<'a> PhraseTable<'a> {
    fn new(rules: impl IntoIterator<Item = &'a PhraseRule>) -> Self {
        let (rules, mut buckets) = (Vec::from_iter(rules), vec![Vec::new(); BUCKET_COUNT]);
        for (rule_index, rule) in rules.iter().enumerate() {
            for phrase in &rule.phrases {
                buckets[get_bucket_index(phrase).unwrap_or(0)].push((&**phrase, rule_index));
            }
        }
        Self { rules, buckets }
    }

    /// Returns the phrases at the start of `readings`.
    fn find_matches<'b>(&self, readings: &'b [Vec<Reading>]) -> Vec<PhraseMatch<'b>> {
        let mut matches = Vec::new();
        for reading in &readings[0] {
            for &offset in &reading.start_offsets {
                let Some(bucket_index) = reading.stem.get(offset..).and_then(get_bucket_index) else { continue };
                for &(phrase, rule_index) in &self.buckets[bucket_index] {
                    if let Some((token_count, suffix)) = match_phrase(phrase, reading, offset, readings) {
                        let is_signed = phrase.trim_end().ends_with(['+', '-', '<', '>']);
                        let (prefix, remainder) = reading.stem.split_at(offset);
                        let affixes = [if remainder.starts_with(starts_syllable) { prefix } else { "" }, suffix];
                        matches.push(PhraseMatch { rule_index, token_count, is_signed, affixes });
                    }
                }
            }
        }
        matches
    }

    /// See [`PhraseRules::replace_synonyms`]. `readings` are those of `tokens`, which are those of `normalized`.
    fn replace_phrases(&self, normalized: &str, tokens: &[Token], readings: &[Vec<Reading>]) -> Option<ReplacedTerm> {
        let (mut replaced, mut copied_end, mut index, mut has_other_words) = (String::new(), 0, 0, false);
        while let Some(token) = tokens.get(index) {
            let get_priority = |other: &PhraseMatch| {
                (other.token_count, Reverse(other.count_affix_bytes()), other.is_signed, Reverse(other.rule_index))
            };
            let Some(best) = self.find_matches(&readings[index..]).into_iter().max_by_key(get_priority) else {
                (index, has_other_words) = (index + 1, has_other_words || !token.is_stop_word);
                continue;
            };
            index += best.token_count;
            // The meaning of "HER2" in "HER2-" keeps the sign.
            let get_span = |token: &Token| if best.is_signed { token.signed_span.clone() } else { token.span.clone() };
            let ([prefix, suffix], meaning) = (best.affixes, &self.rules[best.rule_index].text);
            replaced.push_str(&normalized[copied_end..get_span(token).start]);
            copied_end = get_span(&tokens[index - 1]).end;
            // A script without spaces may have none around the phrase.
            replaced.extend(replaced.ends_with(char::is_alphanumeric).then_some(' '));
            replaced.push_str([prefix, meaning, suffix].join(" ").trim());
            replaced.extend(normalized[copied_end..].starts_with(char::is_alphanumeric).then_some(' '));
            has_other_words |= best.count_affix_bytes() > 0;
        }
        if copied_end == 0 {
            return self.replace_reordered_phrase(normalized, tokens);
        }
        Some(ReplacedTerm { text: replaced + &normalized[copied_end..], has_other_words })
    }

    /// Returns each phrase whose words `tokens` have in any order, with the index of its rule and its tokens.
    fn find_reordered_matches(&self, tokens: &[Token]) -> Vec<(&'a str, usize, Range<usize>)> {
        let (term, phrases) = (ReorderableTerm::new(tokens), self.buckets.iter().flatten());
        Vec::from_iter(
            phrases.filter_map(|&(phrase, rule_index)| Some((phrase, rule_index, term.find_phrase(phrase)?))),
        )
    }

    /// Replaces only the phrase with the most words.
    fn replace_reordered_phrase(&self, normalized: &str, tokens: &[Token]) -> Option<ReplacedTerm> {
        let matches = self.find_reordered_matches(tokens).into_iter();
        let (_, rule_index, range) =
            matches.max_by_key(|&(phrase, rule_index, _)| (phrase.matches(' ').count(), Reverse(rule_index)))?;
        let (start, end) = (tokens[range.start].span.start, tokens[range.end - 1].span.end);
        Some(ReplacedTerm {
            text: [&normalized[..start], &self.rules[rule_index].text, &normalized[end..]].join(" "),
            has_other_words: tokens[..range.start].iter().chain(&tokens[range.end..]).any(|token| !token.is_stop_word),
        })
    }
}

impl PhraseRules {
    /// Returns the key and the title of each record that is pinned to a phrase in `term`, or in a synonym's meaning.
    pub(crate) fn find_pins(&self, term: &str) -> Vec<(&str, &str)> {
        if self.pins.is_empty() {
            return Vec::new();
        }
        let (synonyms, pins) = (PhraseTable::new(&self.synonyms), PhraseTable::new(self.pins.iter().map(|pin| &pin.0)));
        let mut is_pinned = vec![false; self.pins.len()];
        let mut mark_pins = |readings: &[Vec<Reading>]| {
            let matches = (0..readings.len()).flat_map(|index| pins.find_matches(&readings[index..]));
            matches.for_each(|phrase_match| is_pinned[phrase_match.rule_index] = true);
        };
        let read_text = |text: &str| list_readings(&split_tokens(text));
        let normalized = normalize_characters(term);
        let tokens = split_normalized_tokens(&normalized);
        let readings = list_readings(&tokens);
        mark_pins(&readings);
        let replaced = synonyms.replace_phrases(&normalized, &tokens, &readings).unwrap_or_default().text;
        mark_pins(&read_text(&select_pinned_text(&replaced)));
        if tokens.iter().any(has_alternatives) {
            mark_pins(&list_readings(&Vec::from_iter(tokens.iter().flat_map(split_alternatives))));
        }
        // A sentence without spaces is one token, in which only one phrase is replaced. The meanings that `replaced`
        // thus lacks, or has lost by its length, are read once each.
        let (is_truncated, mut is_meaning_read) =
            (replaced.len() > 2 * PINNED_END_BYTES, vec![false; self.synonyms.len()]);
        let indexes = (0..tokens.len()).filter(|&index| is_truncated || tokens[index].text.contains(starts_syllable));
        for inner in indexes.flat_map(|index| synonyms.find_matches(&readings[index..])) {
            if (is_truncated || inner.count_affix_bytes() > 0)
                && !std::mem::replace(&mut is_meaning_read[inner.rule_index], true)
            {
                mark_pins(&read_text(&self.synonyms[inner.rule_index].text));
            }
        }
        // Another synonym of the term must not hide a crisis. A phrase in its own order has had its turn above, where a
        // longer one may have overruled it.
        for (phrase, rule_index, range) in synonyms.find_reordered_matches(&tokens) {
            let readings = &readings[range.start..];
            if readings[0].iter().any(|reading| match_phrase(phrase, reading, 0, readings).is_some()) {
                continue;
            }
            if !std::mem::replace(&mut is_meaning_read[rule_index], true) {
                mark_pins(&read_text(&self.synonyms[rule_index].text));
            }
        }
        pins.find_reordered_matches(&tokens).into_iter().for_each(|(_, rule_index, _)| is_pinned[rule_index] = true);
        let matched_pins = self.pins.iter().zip(is_pinned).filter(|&(_, is_pinned)| is_pinned);
        matched_pins.map(|((rule, key), _)| (&**key, &*rule.text)).collect()
    }

    /// Returns `None` if the term has no phrase.
    pub(crate) fn replace_synonyms(&self, term: &str) -> Option<ReplacedTerm> {
        let normalized = normalize_characters(term);
        let tokens = split_normalized_tokens(&normalized);
        PhraseTable::new(&self.synonyms).replace_phrases(&normalized, &tokens, &list_readings(&tokens))
    }
}

//! Whether a record is an exact match: its title or keywords have every typed token, negated only as typed.

use std::borrow::Cow;

use crate::connectors::has_other_connected_word;
use crate::inner_words::{list_inner_words, starts_syllable, strip_article};
use crate::matching::{are_equal, differ_in_adjective_suffix};
use crate::query::MAX_COMPARED_TOKEN_COUNT;
use crate::text::stem_word;
use crate::token::{Token, split_tokens};

/// A token with its stem.
type StemmedToken<'a> = (&'a Token, Cow<'a, str>);

fn stem_tokens(tokens: &[Token]) -> Vec<StemmedToken<'_>> {
    tokens.iter().map(|token| (token, stem_word(&token.text))).collect()
}

/// `texts` are the record's title and keywords. A term of over [`MAX_COMPARED_TOKEN_COUNT`] tokens must equal one of
/// them, which bounds the work.
pub(crate) fn is_exact_match(typed: &[Token], texts: &[&str]) -> bool {
    let texts = Vec::from_iter(texts.iter().map(|text| split_tokens(text)));
    if typed.len() > MAX_COMPARED_TOKEN_COUNT {
        let has_same_context =
            |tokens: &[Token]| typed.iter().zip(tokens).all(|(token, other)| has_same_context(token, other));
        return texts.iter().any(|tokens| are_equal(typed, tokens) && has_same_context(tokens));
    }
    let (typed, texts) = (stem_tokens(typed), Vec::from_iter(texts.iter().map(|tokens| stem_tokens(tokens))));
    let has_token = |index: usize, tokens: &Vec<StemmedToken>| {
        let is_match = |(other_index, other): (usize, &StemmedToken)| {
            // A stop word is in most texts, so it counts only beside a word that it was typed beside.
            let has_same_neighbour = |offset: isize| {
                let neighbours = typed
                    .get(index.wrapping_add_signed(offset))
                    .zip(tokens.get(other_index.wrapping_add_signed(offset)));
                neighbours.is_some_and(|(token, other)| has_same_word(token, other))
            };
            has_same_word(&typed[index], other)
                && has_same_context(typed[index].0, other.0)
                && (!other.0.is_stop_word || typed.len() == 1 || [-1, 1].into_iter().any(has_same_neighbour))
        };
        tokens.iter().enumerate().any(is_match)
    };
    (0..typed.len()).all(|index| texts.iter().any(|tokens| has_token(index, tokens)))
}

/// Compares the signs, symbols, units, negations, neighbouring numbers, and connected and qualified words.
fn has_same_context(token: &Token, other: &Token) -> bool {
    let has_other_context = if token.is_number() {
        token.detached_sign != other.detached_sign
            || token.has_other_sequence(other)
            || has_other_connected_word(token, other)
            || (!token.unit.is_empty() && token.unit != other.unit)
    } else {
        token.detached_sign.is_some() && token.detached_sign != other.detached_sign
    };
    !has_other_context
        && token.fraction == other.fraction
        && !token.label.conflicts_with(&other.label)
        && token.is_negated == other.is_negated
        && token.has_same_signs(other)
}

fn has_same_word((token, stem): &StemmedToken, (other, other_stem): &StemmedToken) -> bool {
    let (text, other_text) = (&*token.text, &*other.text);
    if text == other_text || other.unelided_text.as_deref() == Some(text) {
        true
    } else if token.is_literal() || other.is_literal() {
        false
    } else if text.is_ascii() {
        stem == other_stem && !differ_in_adjective_suffix(text, other_text)
    } else {
        // Where a script attaches words to each other, one ends before any syllable.
        let text = strip_article(text).unwrap_or(text);
        let starts_word = |word: &str| {
            word.strip_prefix(text).is_some_and(|remainder| remainder.chars().next().is_none_or(starts_syllable))
        };
        starts_word(other_text) || list_inner_words(other_text).any(starts_word)
    }
}

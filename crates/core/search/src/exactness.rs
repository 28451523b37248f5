//! Whether a record has the typed tokens themselves. It orders the hits before any score does, and sets their flag.

use crate::boundaries::is_unspaced_script;
use crate::connectors::is_misplaced;
use crate::inner_words::strip_article;
use crate::matching::{adds_name_hyphen, have_equivalent_signs};
use crate::query::MAX_COMPARED_TOKEN_COUNT;
use crate::token::{Token, parse_sign_word, split_tokens};

/// A shorter word with an `s` is often another word: "AIDS" is not the plural of "aid".
const MIN_SINGULAR_BYTES: usize = 4;

/// How a record has the typed tokens, from the least literal to the most.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TokenOrder {
    /// It lacks one, needs a stem or another notation for one, or gives one another negation, number or sign.
    #[default]
    Missing,
    Scattered,
    /// It has them apart, but gives each typed number and sign to the word that the term gives it to.
    Attached,
    /// It has them in the typed order, with at most stop words between them.
    InSequence,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Exactness {
    pub order: TokenOrder,
    /// Whether it has the typed tokens in a row, or anywhere if no token of the term or the title depends on its position.
    pub is_exact: bool,
}

/// Each of `keywords` has one piece a line, and an empty line where pieces are omitted.
pub(crate) fn grade_exactness<'a>(
    typed: &[Token],
    title: &[Token],
    keywords: impl Iterator<Item = &'a str>,
) -> Exactness {
    let keywords = Vec::from_iter(keywords.flat_map(|text| text.split("\n\n")).map(split_tokens));
    let texts = || [title].into_iter().chain(keywords.iter().map(Vec::as_slice));
    if texts().any(|text| has_phrase(text, typed)) {
        return Exactness { order: TokenOrder::InSequence, is_exact: true };
    }
    let has_everywhere = |index| texts().any(|text| has_token(text, typed, index));
    // A detached sign may be punctuation, so only a whole phrase shows that it is the same.
    let has_detached_sign = typed.iter().any(|token| token.detached_sign.is_some());
    if typed.len() > MAX_COMPARED_TOKEN_COUNT || has_detached_sign || !(0..typed.len()).all(has_everywhere) {
        return Exactness::default();
    }
    let is_order_free = !typed.iter().any(|token| is_positional(token) || token.text.len() == 1 || is_unspaced(token));
    let is_attached = |token: &Token| {
        texts().flatten().any(|other| is_same_token(token, other) && token.label.has_same_word(&other.label))
    };
    let order = match () {
        _ if texts().any(|text| (0..text.len()).any(|start| starts_with_sequence(&text[start..], typed))) => {
            TokenOrder::InSequence
        }
        _ if typed.iter().all(is_attached) => TokenOrder::Attached,
        _ => TokenOrder::Scattered,
    };
    Exactness { order, is_exact: is_order_free && !title.iter().any(is_positional) }
}

/// Returns whether `token` is or has a number, a sign, a letter or a negation, each of which belongs to a neighbour.
fn is_positional(token: &Token) -> bool {
    token.is_literal() || token.is_negated || token.is_letter() || parse_sign_word(&token.text).is_some()
}

fn is_unspaced(token: &Token) -> bool {
    token.text.starts_with(is_unspaced_script)
}

/// Returns whether `text` has the `typed` tokens in a row, with their very signs, and where its words begin and end.
fn has_phrase(text: &[Token], typed: &[Token]) -> bool {
    let has_number = typed.iter().any(Token::is_number);
    let is_phrase = |(start, window): (usize, &[Token])| {
        let (previous, next) = (text[..start].last(), text.get(start + window.len()));
        // "5 mg ramipril 10 mg amlodipine" does not say which of its numbers "ramipril" has.
        let borders_number = previous.is_some_and(|token| token.is_number() || token.unit_symbol.is_some())
            || next.is_some_and(Token::is_number);
        let is_inside_word = previous.is_some_and(|previous| continues_run(previous, &window[0]))
            || next.is_some_and(|next| continues_run(&window[window.len() - 1], next));
        !(is_inside_word || has_number && borders_number)
            && starts_with_sequence(window, typed)
            && typed.iter().zip(window).all(|(token, other)| token.has_same_signs(other))
    };
    text.windows(typed.len().max(1)).enumerate().any(is_phrase)
}

/// Returns whether `text` starts with the `typed` tokens. Stop words may precede any later one but a number.
fn starts_with_sequence(text: &[Token], typed: &[Token]) -> bool {
    let mut others = text.iter();
    typed.iter().enumerate().all(|(index, token)| {
        let is_skipped = |other: &Token| index > 0 && !token.is_number() && other.is_stop_word && !other.is_letter();
        // In "Ramipril: 5 mg felodipine" and "Hepatitis: a vaccine", the number and the letter belong to what follows.
        let is_separated = |other: &Token| {
            index > 0 && other.starts_clause && !token.starts_clause && (other.is_number() || other.is_stop_word)
        };
        let other = others.find(|other| is_same_token(token, other) || !is_skipped(other));
        other.is_some_and(|other| is_same_token(token, other) && !is_separated(other))
    })
}

/// Returns whether nothing separates two tokens of a script without spaces.
fn continues_run(previous: &Token, token: &Token) -> bool {
    token.touches_previous && (is_unspaced(previous) || is_unspaced(token))
}

/// A stop word is in most texts, so it counts only beside a word that it was typed beside.
fn has_token(text: &[Token], typed: &[Token], index: usize) -> bool {
    text.iter().enumerate().any(|(other_index, other)| {
        let has_same_neighbour = |offset: isize| {
            let (token, other) =
                (typed.get(index.wrapping_add_signed(offset)), text.get(other_index.wrapping_add_signed(offset)));
            token.zip(other).is_some_and(|(token, other)| is_same_word(token, other))
        };
        is_same_token(&typed[index], other) && (!other.is_stop_word || [-1, 1].into_iter().any(has_same_neighbour))
    })
}

/// Compares the words, and their signs, symbols, units, negations, neighbouring numbers and qualified words.
fn is_same_token(token: &Token, other: &Token) -> bool {
    let has_other_context = || {
        if token.is_number() {
            token.detached_sign != other.detached_sign
                || token.has_other_sequence(other)
                || is_misplaced(token, other)
                || (!token.unit.is_empty() && token.unit != other.unit)
        } else {
            (token.detached_sign.is_some() && token.detached_sign != other.detached_sign)
                || (token.is_letter() && !other.is_letter())
        }
    };
    is_same_word(token, other)
        && !has_other_context()
        && token.fraction == other.fraction
        && !token.label.conflicts_with(&other.label)
        && token.is_negated == other.is_negated
        && (have_equivalent_signs(token, other) || adds_name_hyphen(token, other))
}

fn is_same_word(token: &Token, other: &Token) -> bool {
    let (text, other_text) = (&*token.text, &*other.text);
    text == other_text
        || other.unelided_text.as_deref() == Some(text)
        || token.has_same_unit_symbol(other)
        || (!token.is_literal()
            && !other.is_literal()
            && (is_plural_of(text, other_text)
                || is_plural_of(other_text, text)
                || strip_article(text).unwrap_or(text) == strip_article(other_text).unwrap_or(other_text)))
}

/// Knows only the regular English plurals. A possessive has the same letters.
fn is_plural_of(plural: &str, singular: &str) -> bool {
    singular.len() >= MIN_SINGULAR_BYTES
        && match plural.strip_prefix(singular) {
            Some("s") => !singular.ends_with('s'),
            Some("es") => singular.ends_with(['s', 'x', 'z', 'h', 'o']),
            Some(_) => false,
            None => singular.strip_suffix('y').is_some_and(|root| plural.strip_prefix(root) == Some("ies")),
        }
}

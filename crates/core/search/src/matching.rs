//! How closely one token of a record matches one typed token. It orders the hits of one [`crate::exactness`].

use crate::connectors::{differ_at_most_in_dose_hyphen, follow_same_word, has_name_hyphen, is_misplaced};
use crate::inner_words::{can_be_inner_word, has_inner_word, has_negated_inner_word, list_inner_words, strip_article};
use crate::notation::{continues_number, is_digit, join_digit_groups};
use crate::query::{INNER_QUALITY, KNOWN_WORD_FACTOR, PREFIX_QUALITY, QueryWord, get_correction_quality};
use crate::text::{MAX_WORD_BYTES, compute_letter_mask, get_edit_limit, is_single_character_word};
use crate::token::Token;

/// The quality of a match with another inflection.
pub(crate) const STEM_QUALITY: f32 = 0.95;

/// The quality of a match with a word of the opposite sign, or with another number.
const MISMATCH_QUALITY: f32 = 0.3;

/// Reduces the quality of a number whose hyphen is not as typed, so that the hyphen decides between equal titles.
const HYPHEN_FACTOR: f32 = 0.99;

/// How literally a record has a word of the term.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Grade {
    /// It has the word with the opposite sign or another unit, or a number that only contains it.
    Contradicted,
    /// It lacks the word, or needs a correction or a guessed stem.
    #[default]
    Approximate,
    /// It has the number, or "positive" or "negative", but [for another word](crate::labels).
    Misplaced,
    /// It has the same digits in the same order with other separators, the other numeral, or a sign on one side only.
    Respelled,
    /// The word starts a longer one, is inside one, is joined or split, shares only its stem, or is only in the text.
    Partial,
    /// The title or a keyword has the word or an inflection, with its sign.
    Whole,
}

/// Returns whether the `typed` tokens are those of `title`, in order and with their signs. The hyphen of a dose is no sign here.
pub(crate) fn are_equal(typed: &[Token], title: &[Token]) -> bool {
    let is_equal = |(token, other): (&Token, &Token)| token.text == other.text && have_equivalent_signs(token, other);
    typed.len() == title.len() && typed.iter().zip(title).all(is_equal)
}

pub(crate) fn have_equivalent_signs(token: &Token, other: &Token) -> bool {
    token.has_same_signs(other) || differ_at_most_in_dose_hyphen(token, other)
}

/// Returns whether `other` is the typed number after the same word, but with the hyphen of a name: "COVID-19" for `covid 19`.
pub(crate) fn adds_name_hyphen(token: &Token, other: &Token) -> bool {
    has_name_hyphen(other) && token.leading_sign.is_none() && token.text == other.text && follow_same_word(token, other)
}

/// Returns the best grade that the signs and units of the typed `token` and of `other` allow.
pub(crate) fn grade_signs(token: &Token, other: &Token) -> Grade {
    let sign_grade = match (token.get_sign(), other.get_sign()) {
        _ if token.spelled_sign.is_some() || other.spelled_sign.is_some() => grade_spelled_signs(token, other),
        _ if have_equivalent_signs(token, other) => Grade::Whole,
        _ if token.symbols != other.symbols && !token.symbols.is_empty() && !other.symbols.is_empty() => {
            Grade::Contradicted
        }
        (Some(sign), Some(other_sign)) if sign != other_sign => Grade::Contradicted,
        (Some(_), Some(_)) => Grade::Respelled,
        (Some(sign), None) if other.named_sign.is_some() => grade_possible_sign(sign, other.named_sign),
        (Some(sign), None) => grade_possible_sign(sign, other.later_sign).min(Grade::Partial),
        // The typed sign may be punctuation, so it contradicts only the sign before a number.
        (None, Some(_)) if token.detached_sign.is_some() && other.leading_sign.is_none() => Grade::Whole,
        (None, Some('+')) if token.is_number() && token.detached_sign.is_none() => Grade::Whole,
        (None, Some(sign)) => match token.detached_sign.or(token.named_sign) {
            None => grade_possible_sign(sign, token.later_sign).min(Grade::Partial),
            possible_sign => grade_possible_sign(sign, possible_sign),
        },
        (None, None) => Grade::Respelled,
    };
    let [symbol, other_symbol] = [token, other].map(|token| token.unit.split('/').next());
    let unit_grade = match () {
        _ if token.unit.is_empty() || token.unit == other.unit => Grade::Whole,
        _ if other.unit.is_empty() || (symbol == other_symbol && !token.unit.contains('/')) => Grade::Respelled,
        _ => Grade::Contradicted,
    };
    sign_grade.min(unit_grade)
}

/// Compares two numbers, of which at least one has a word for its sign. "Over" stands for both `>` and `≥`.
fn grade_spelled_signs(token: &Token, other: &Token) -> Grade {
    let get_direction = |token: &Token| match token.get_sign().or(token.spelled_sign) {
        Some('≥') => Some('>'),
        Some('≤') => Some('<'),
        sign => sign,
    };
    match get_direction(token) {
        Some(sign) => grade_possible_sign(sign, get_direction(other)),
        None if other.spelled_sign == Some('-') => Grade::Respelled,
        None => Grade::Whole,
    }
}

/// Compares the `sign` that is attached on one side with what the other side has in its place.
fn grade_possible_sign(sign: char, possible_sign: Option<char>) -> Grade {
    match possible_sign {
        None => Grade::Respelled,
        Some(other_sign) if other_sign == sign => Grade::Whole,
        Some(_) => Grade::Contradicted,
    }
}

/// Returns whether two runs of consecutive numbers have the same digits in the same groups, apart from separators that
/// can be those of thousands. `1:1,000` and "1 in 1000" do, and `2.5` and `25` do not.
pub(crate) fn have_same_digits(numbers: &[&Token], other_numbers: &[&Token]) -> bool {
    let list_digits =
        |numbers: &[&Token]| String::from_iter(numbers.iter().flat_map(|number| number.text.matches(is_digit)));
    if list_digits(numbers).trim_start_matches('0') != list_digits(other_numbers).trim_start_matches('0') {
        return false;
    }
    let [spellings, other_spellings] = [numbers, other_numbers].map(|numbers| {
        let mut text = String::new();
        for number in numbers {
            text.extend((!text.is_empty() && !number.text.starts_with('.')).then_some(';'));
            text.push_str(&number.text);
        }
        [join_digit_groups(&text), text].map(|text| text.replace(|character: char| !character.is_alphanumeric(), " "))
    });
    spellings.iter().any(|spelling| other_spellings.contains(spelling))
}

/// Returns the quality and the grade of `other` as a match of the typed `word`.
pub(crate) fn compare_tokens(word: &QueryWord, other: &Token, other_stem: &str) -> (f32, Grade) {
    let token = &word.token;
    // Titles have so many of these words that the comparisons below would exceed the deadline of the ranking.
    if token.text.chars().next().is_some_and(|first| is_single_character_word(first) && !other.text.starts_with(first))
    {
        return (0.0, Grade::Approximate);
    }
    // The sign of "O-" stands for the second word of "O negative".
    if word.signed_words.iter().any(|(text, sign)| *text == other.text && Some(*sign) == other.get_sign()) {
        return (1.0, Grade::Whole);
    }
    let (quality, grade) = if token.text == other.text || token.has_same_unit_symbol(other) {
        match token.has_other_sequence(other) {
            _ if token.fraction != other.fraction => (PREFIX_QUALITY, Grade::Approximate),
            false if token.label.conflicts_with(&other.label) || is_misplaced(token, other) => {
                (PREFIX_QUALITY, Grade::Misplaced)
            }
            false => (1.0, Grade::Whole),
            true => (PREFIX_QUALITY, if token.continues_numbers { Grade::Approximate } else { Grade::Respelled }),
        }
    } else if let Some(number) = word.ordinal
        && let Some(other_number) = other.parse_ordinal()
    {
        match other.text.starts_with(&token.text) {
            _ if number == other_number => (PREFIX_QUALITY, Grade::Respelled),
            true => (PREFIX_QUALITY * MISMATCH_QUALITY, Grade::Contradicted),
            false => (0.0, Grade::Approximate),
        }
    } else if token.is_literal() || word.is_acronym {
        compare_literals(token, other)
    } else if token.unelided_text.as_ref() == Some(&other.text) {
        (1.0, Grade::Whole)
    } else {
        let unelided = other.unelided_text.as_deref().map(|text| compare_words(word, text, text));
        let (quality, grade) = compare_words(word, &other.text, other_stem);
        unelided.filter(|unelided| unelided.0 > quality).unwrap_or((quality, grade))
    };
    match grade_signs(token, other) {
        _ if quality == 0.0 => (0.0, Grade::Approximate),
        Grade::Contradicted => (quality * MISMATCH_QUALITY, Grade::Contradicted),
        Grade::Whole if differ_at_most_in_dose_hyphen(token, other) => {
            let is_as_typed = token.has_same_signs(other) && follow_same_word(token, other);
            (if is_as_typed { quality } else { quality * HYPHEN_FACTOR }, grade)
        }
        Grade::Whole => (quality, grade),
        Grade::Respelled if adds_name_hyphen(token, other) => (quality * HYPHEN_FACTOR, grade.min(Grade::Respelled)),
        sign_grade => (quality * 0.9, grade.min(sign_grade)),
    }
}

/// Compares two tokens of different texts, the first of which has no stem or correction.
fn compare_literals(token: &Token, other: &Token) -> (f32, Grade) {
    let text = &*token.text;
    if !token.has_digit() || !other.has_digit() {
        return (0.0, Grade::Approximate);
    }
    let is_respelled = if token.is_number() {
        // `250/5` is "250 mg/5 ml" without its units.
        let denominator = other.unit.split_once('/').map(|(_, unit)| unit.trim_end_matches(char::is_alphabetic));
        other.is_number() && have_same_digits(&[token], &[other])
            || denominator.is_some_and(|denominator| text.split_once('/') == Some((&other.text, denominator)))
    } else {
        text.contains('.') != other.text.contains('.') && text.replace('.', "") == other.text.replace('.', "")
    };
    let starts_word = |word: &str| word.strip_prefix(text).is_some_and(|remainder| !continues_number(text, remainder));
    let is_list_separator = |character: char| !character.is_alphanumeric() && !matches!(character, '.' | ' ');
    if is_respelled {
        (PREFIX_QUALITY, Grade::Respelled)
    } else if token.is_number() && other.text.split(is_list_separator).any(|number| number == text) {
        // `30/500` is closer to `30` than other numbers are, but `1/2` is not `1`.
        (PREFIX_QUALITY, Grade::Contradicted)
    } else if starts_word(&other.text) || (!token.is_number() && other.list_index_words()[0] == text) {
        (PREFIX_QUALITY, Grade::Partial)
    } else if !other.is_number() && can_be_inner_word(text) && list_inner_words(&other.text).any(starts_word) {
        (INNER_QUALITY, Grade::Partial)
    } else if other.text.starts_with(text) || other.list_index_words().contains(&text) {
        (PREFIX_QUALITY * MISMATCH_QUALITY, Grade::Contradicted)
    } else {
        (0.0, Grade::Approximate)
    }
}

/// Returns whether one word is the other with `-ic`. The stemmer joins them, but nicotinic acid is not nicotine.
fn differ_in_adjective_suffix(word: &str, other: &str) -> bool {
    let is_adjective_of =
        |adjective: &str, noun: &str| adjective.strip_suffix("ic") == Some(noun.trim_end_matches('e'));
    is_adjective_of(word, other) || is_adjective_of(other, word)
}

/// Returns how well the typed `word` matches `other`.
fn compare_words(word: &QueryWord, other: &str, other_stem: &str) -> (f32, Grade) {
    let text = &*word.token.text;
    let bare_text = strip_article(text).unwrap_or(text);
    if text == other {
        return (1.0, Grade::Whole);
    } else if bare_text == strip_article(other).unwrap_or(other) {
        return (STEM_QUALITY, Grade::Whole);
    } else if word.stem == other_stem {
        return (STEM_QUALITY, if differ_in_adjective_suffix(text, other) { Grade::Partial } else { Grade::Whole });
    }
    let factor = if word.is_known { KNOWN_WORD_FACTOR } else { 1.0 };
    let shared_bytes = word.stem.bytes().zip(other_stem.bytes()).take_while(|(left, right)| left == right).count();
    // The stemmer leaves derived words apart: "treat" and "treatment", "diagnos" and "diagnosi".
    let is_derived = shared_bytes >= 5 && shared_bytes + 1 >= word.stem.len().min(other_stem.len());
    let is_prefix = other.starts_with(text) || other.starts_with(bare_text);
    let is_inner = has_inner_word(other, bare_text);
    if is_inner && !is_prefix && has_negated_inner_word(other, bare_text) {
        return (INNER_QUALITY * MISMATCH_QUALITY, Grade::Contradicted);
    }
    let mut quality: f32 = if is_derived { 0.6 } else { 0.0 };
    if is_prefix {
        quality = quality.max(PREFIX_QUALITY * factor);
    }
    if is_inner {
        quality = quality.max(INNER_QUALITY);
    } else if text.ends_with(other) && list_inner_words(text).any(|inner_word| inner_word == other) {
        quality = quality.max(INNER_QUALITY * other.len() as f32 / text.len() as f32);
    }
    let edit_limit = get_edit_limit(text).saturating_sub(word.is_known.into());
    if edit_limit > 0
        && !other.contains(is_digit)
        && (compute_letter_mask(&word.stem) & !compute_letter_mask(other)).count_ones() as usize <= edit_limit
        && other.len() <= MAX_WORD_BYTES
    {
        let distance = strsim::osa_distance(text, other).min(strsim::osa_distance(&word.stem, other_stem) + 1);
        if distance <= edit_limit {
            quality = quality.max(get_correction_quality(distance) * factor);
        }
    }
    (quality, if is_prefix || is_inner { Grade::Partial } else { Grade::Approximate })
}

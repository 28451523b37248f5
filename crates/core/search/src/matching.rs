//! Comparing one typed word with one word of a record.

use crate::inner_words::{can_be_inner_word, list_inner_words, strip_article};
use crate::number::{continues_number, join_digit_groups, normalize_number, split_quantity};
use crate::query::{
    INNER_QUALITY, KNOWN_WORD_FACTOR, MAX_WORD_COUNT, PREFIX_QUALITY, QueryWord, get_correction_quality,
};
use crate::text::{MAX_WORD_BYTES, compute_letter_mask, get_edit_limit, is_single_character_word, is_stop_word};
use crate::token::{Token, find_rh_sign, is_same_word};

/// The quality of a match with another inflection.
pub(crate) const STEM_QUALITY: f32 = 0.95;

/// The quality of a match with a word of the opposite sign, or with another number.
const MISMATCH_QUALITY: f32 = 0.3;

/// Later tokens of a term change no title's meaning. It bounds the work for each record.
pub(crate) const MAX_COMPARED_TOKEN_COUNT: usize = 4 * MAX_WORD_COUNT;

/// How literally a record has a word of the term.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Grade {
    /// It has the word with the opposite sign or another unit, or a number that only starts like it.
    Contradicted,
    /// It lacks the word, or needs a correction or a guessed stem.
    #[default]
    Approximate,
    /// It has the number in one of two readings of a dash, a dot or a letter: "MPS I" for "mps 1".
    Ambiguous,
    /// The word starts a longer one, is inside one, is joined or split, shares only its stem, is only in the text, or
    /// lacks a sign that may be punctuation.
    Partial,
    /// The title or a keyword has the word or an inflection, with its sign.
    Whole,
}

/// Returns whether the `typed` words are those of `title`, apart from the notation of numbers and omitted signs.
pub(crate) fn are_equivalent(typed: &[Token], title: &[Token]) -> bool {
    let is_equivalent = |(token, other): (&Token, &Token)| {
        (token.text == other.text || token.has_same_number(other)) && grade_signs(token, other) > Grade::Ambiguous
    };
    typed.len() == title.len() && typed.iter().zip(title).all(is_equivalent)
}

/// Returns whether `title` gives some of the `typed` words another meaning.
pub(crate) fn changes_meaning(typed: &[Token], title: &[Token]) -> bool {
    let is_negated =
        |tokens: &[Token], index: usize| tokens[..index].last().is_some_and(|previous| previous.text == "non");
    let changes_token = |(index, token): (usize, &Token)| {
        let has_unit =
            |other: &Token| token.unit.zip(other.unit).is_some_and(|(left, right)| is_same_word(left, right));
        // "Non-Hodgkin" is not "Hodgkin", and "1 mg 2 times" is not "2 mg".
        let differs = |(other_index, other): (usize, &Token)| {
            (is_negated(title, other_index) && !is_negated(typed, index))
                || (!has_unit(other) && title.iter().any(has_unit))
        };
        let mut occurrences = title.iter().enumerate().filter(|(_, other)| other.text == token.text).peekable();
        occurrences.peek().is_some() && occurrences.all(differs)
    };
    // "Haemophilia B" is not "haemophilia a", although "a" is a stop word.
    let changes_letter = |pair: &[Token]| {
        let is_letter = |token: &Token| {
            if pair[1].text == "a" {
                matches!(token.text.as_bytes(), [b'b'..=b'z'])
            } else {
                token.number.is_some_and(|number| number > 1 && token.unit.is_none())
            }
        };
        let list_next_tokens = || title.windows(2).filter(|other| other[0].text == pair[0].text).map(|other| &other[1]);
        matches!(&*pair[1].text, "a" | "i")
            && !is_stop_word(&pair[0].text)
            && list_next_tokens().any(is_letter)
            && !title.iter().any(|other| other.text == pair[1].text && other.capital_count > 0)
    };
    let changes_volume =
        |volume: &str| list_volumes(title).next().is_some() && list_volumes(title).all(|other| other != volume);
    let typed = &typed[..typed.len().min(MAX_COMPARED_TOKEN_COUNT)];
    have_opposite_polarity(typed, title)
        || changes_blood_group(typed, title)
        || list_volumes(typed).next().is_some_and(changes_volume)
        || typed.windows(2).take(2 * MAX_WORD_COUNT).any(changes_letter)
        || typed.iter().enumerate().take(2 * MAX_WORD_COUNT).any(changes_token)
}

/// Returns whether `title` has only groups other than A with the Rh sign that follows a possible article in `typed`.
fn changes_blood_group(typed: &[Token], title: &[Token]) -> bool {
    let mut article_indexes =
        (0..typed.len()).filter(|&index| typed[index].text == "a" && !typed[index].is_designation);
    let Some((sign, _)) = article_indexes.find_map(|index| find_rh_sign(&typed[index + 1..])) else { return false };
    let groups = title.iter().filter(|token| matches!(&*token.text, "a" | "ab" | "b" | "o"));
    let mut groups = groups.filter(|group| group.get_sign() == Some(sign)).peekable();
    groups.peek().is_some() && groups.all(|group| typed.iter().all(|token| token.text != group.text))
}

/// Returns the millilitres of each concentration: 5 for "10 mg/5 ml", and 1 for "10 mg/ml".
fn list_volumes(tokens: &[Token]) -> impl Iterator<Item = &str> {
    tokens.iter().enumerate().filter_map(|(index, token)| {
        let unit = token.unit.filter(|unit| !matches!(*unit, "%" | "ml" | "мл"))?;
        let volume = tokens.get(index + if token.text.ends_with(unit) { 1 } else { 2 })?;
        match (&*volume.text, volume.unit) {
            ("ml" | "мл", _) => Some("1"),
            (text, Some("ml" | "мл")) => Some(split_quantity(text)?.0),
            _ => None,
        }
    })
}

/// Returns whether one side has only the positive, and the other only the negative form of a stop word.
fn have_opposite_polarity(typed: &[Token], title: &[Token]) -> bool {
    const OPPOSITES: [(&str, &[&str]); 5] = [
        ("with", &["without"]),
        ("can", &["cant", "cannot"]),
        ("do", &["dont"]),
        ("does", &["doesnt"]),
        ("will", &["wont"]),
    ];
    OPPOSITES.iter().any(|&(positive, negatives)| {
        // "Do not" is negative.
        let find_forms = |tokens: &[Token]| {
            let mut forms = (false, false);
            for (index, token) in tokens.iter().enumerate() {
                let is_negated = || tokens.get(index + 1).is_some_and(|next| next.text == "not");
                forms.0 |= token.text == positive && !is_negated();
                forms.1 |= negatives.contains(&&*token.text) || (token.text == positive && is_negated());
            }
            forms
        };
        let title_forms = find_forms(title);
        title_forms.0 != title_forms.1 && find_forms(typed) == (title_forms.1, title_forms.0)
    })
}

/// Returns the best grade that the signs, units and leading digit groups of `token` and `other` allow.
pub(crate) fn grade_signs(token: &Token, other: &Token) -> Grade {
    let lacks_sign = token.written_sign.is_some() && other.get_sign().is_none();
    match lacks_sign {
        _ if token.contradicts(other) => Grade::Contradicted,
        _ if other.is_digit_group && token.preceding_number != other.preceding_number => Grade::Approximate,
        _ if token.may_be_decimals != other.may_be_decimals => Grade::Approximate,
        _ if token.is_negative() != other.is_negative() && token.adjacent_sign != Some('-') => Grade::Ambiguous,
        _ if token.adjacent_sign == Some('+') && token.get_sign().is_none() && other.get_sign() == Some('-') => {
            Grade::Ambiguous
        }
        true if token.requires_sign() => Grade::Approximate,
        true => Grade::Partial,
        false => Grade::Whole,
    }
}

/// Like [`compare_words`], with signs and numbers. The grade is `Contradicted` for another sign or number.
pub(crate) fn compare_tokens(word: &QueryWord, other: &Token, other_stem: &str) -> (f32, Grade) {
    let token = &word.token;
    // Titles have so many of these words that the comparisons below would exceed the deadline of the ranking.
    if token.text.chars().next().is_some_and(|first| is_single_character_word(first) && !other.text.starts_with(first))
    {
        return (0.0, Grade::Approximate);
    }
    let is_number_of_quantity = split_quantity(&other.text).is_some_and(|(number, _)| number == token.text);
    let (quality, grade) = if token.has_same_number(other)
        || is_number_of_quantity
        || is_same_code(token, other)
        || is_same_dilution(token, other)
    {
        (1.0, Grade::Whole)
    } else if token.number.is_some() && token.number == other.number && token.unit.or(other.unit).is_none() {
        return (PREFIX_QUALITY, grade_signs(token, other).min(Grade::Ambiguous));
    } else if may_be_decimals_of(token, other) || may_be_decimals_of(other, token) {
        return (PREFIX_QUALITY, Grade::Ambiguous);
    } else if may_be_same_number(token, other) {
        return (PREFIX_QUALITY, Grade::Approximate);
    } else {
        compare_words(word, &other.text, other_stem)
    };
    let is_complete = token.is_designation || token.written_sign.is_some() || token.number.and(other.number).is_some();
    let is_longer = other
        .text
        .strip_prefix(&token.text)
        .is_some_and(|remainder| is_complete || continues_number(&token.text, remainder));
    if grade < Grade::Whole && !other.parts.is_empty() {
        // "BRCA1/2" has "BRCA1". "30/500" is closer to "30" than other numbers are, but "1/2" is not "1".
        if !token.is_numeric() && other.parts[0] == token.text {
            return (STEM_QUALITY, grade_signs(token, other).min(Grade::Partial));
        } else if other.text.split(['/', ':']).any(|number| number == token.text) {
            return (PREFIX_QUALITY, Grade::Contradicted);
        }
    }
    if grade < Grade::Whole && (is_longer || other.parts.contains(&token.text)) {
        return (PREFIX_QUALITY * MISMATCH_QUALITY, Grade::Contradicted);
    }
    match grade_signs(token, other) {
        _ if quality == 0.0 => (0.0, Grade::Approximate),
        Grade::Contradicted => (quality * MISMATCH_QUALITY, Grade::Contradicted),
        Grade::Whole => (quality, grade),
        sign_grade => (quality * 0.9, grade.min(sign_grade)),
    }
}

fn may_be_decimals_of(token: &Token, other: &Token) -> bool {
    token.may_lack_zero()
        && other.text.strip_prefix("0.") == Some(&normalize_number(&token.text))
        && !token.contradicts(other)
}

/// Returns whether the tokens are one dilution, as `1/1000` and `1:1000` are. `1/2` and `1:2` are not.
fn is_same_dilution(token: &Token, other: &Token) -> bool {
    let is_dilution = |text: &str| text.len() >= "1:100".len() && (text.starts_with("1:") || text.starts_with("1/"));
    is_dilution(&token.text) && is_dilution(&other.text) && token.text[2..] == other.text[2..]
}

/// Returns whether two codes differ at most in dots, as `E119` and `E11.9` do.
fn is_same_code(token: &Token, other: &Token) -> bool {
    let [letters, other_letters] = [token, other].map(|token| token.text.bytes().filter(|&byte| byte != b'.'));
    token.is_code() && token.parts.is_empty() != other.parts.is_empty() && letters.eq(other_letters)
}

/// Returns whether one of two readings makes the numbers equal: "IV" and "4", or "2.500" and "2500".
fn may_be_same_number(token: &Token, other: &Token) -> bool {
    let has_same_groups = |((number, _), (other_number, _)): ((&str, &str), (&str, &str))| {
        let [digits, other_digits] = [number, other_number].map(|text| text.bytes().filter(|&byte| byte != b'.'));
        digits.eq(other_digits)
            && number.contains('.') != other_number.contains('.')
            && join_digit_groups(number).and(join_digit_groups(other_number)).is_some()
            && !token.contradicts(other)
    };
    let is_letter = |token: &Token| !token.is_numeric() && token.text.len() == 1 && token.has_fixed_notation;
    (token.number.is_some() && token.number == other.number && !is_letter(token) && !is_letter(other))
        || split_quantity(&token.text).zip(split_quantity(&other.text)).is_some_and(has_same_groups)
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
    if is_same_word(text, other) {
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
    let starts_word =
        |suffix: &str| suffix.strip_prefix(bare_text).is_some_and(|rest| !continues_number(bare_text, rest));
    // The decimals of a number are no word.
    let is_inner = can_be_inner_word(bare_text)
        && !(word.token.is_numeric() && split_quantity(other).is_some())
        && list_inner_words(other).any(starts_word);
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
    (quality, if is_prefix || is_inner { Grade::Partial } else { Grade::Approximate })
}

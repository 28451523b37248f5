//! The closed list of normalisations under which two spellings are one token. None depends on a word's meaning.

use crate::text::decompose_text;

/// The digits zero of the Arabic, Persian, Devanagari, Bengali and Thai scripts.
const ZERO_DIGITS: [char; 5] = ['\u{660}', '\u{6F0}', '\u{966}', '\u{9E6}', '\u{E50}'];

/// The unit symbols that belong to the number before them, with or without a space.
#[rustfmt::skip]
const UNITS: [&str; 22] = [
    "g", "ie", "iu", "kg", "km", "kms", "l", "mcg", "mg", "ml", "mmol", "ng", "ui", "unit", "units", "г", "ме", "мг",
    "мкг", "мл", "مل", "ملغ",
];

const ROMAN_UNITS: [&str; 10] = ["", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix"];

/// Larger Roman numerals are mostly words and units: "mix", "ml", "cd".
const MAX_ROMAN_NUMBER: u32 = 39;

pub(crate) fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

/// Returns the compatibility decomposition of `text`, with one character for each digit, dash, apostrophe and
/// separator, and without direction marks. A second call changes nothing.
pub(crate) fn normalize_characters(text: &str) -> String {
    let mut normalized = String::with_capacity(text.len());
    let append_characters = |text: &str, normalized: &mut String| {
        for character in text.chars() {
            // Decomposition alone would turn `1½` into `11/2`, and `10⁶` into `106`.
            match character {
                _ if !normalized.ends_with(is_digit) => {}
                '\u{BC}'..='\u{BE}' | '\u{2150}'..='\u{215E}' => normalized.push('_'),
                '\u{B2}' | '\u{B3}' | '\u{B9}' | '\u{2070}' | '\u{2074}'..='\u{207B}' => normalized.push('^'),
                _ => {}
            }
            normalized.extend(normalize_character(character));
        }
    };
    append_characters(text, &mut normalized);
    if !normalized.is_ascii() {
        let decomposed = decompose_text(&normalized);
        normalized.clear();
        append_characters(&decomposed, &mut normalized);
    }
    normalized
}

fn normalize_character(character: char) -> Option<char> {
    Some(match character {
        '`' | '\u{B4}' | '\u{2BC}' | '\u{2018}' | '\u{2019}' | '\u{201B}' | '\u{2032}' => '\'',
        _ if character.is_ascii() => character,
        '\u{2010}'..='\u{2013}' | '\u{2212}' => '-',
        '\u{66B}' => '.',
        '\u{60C}' | '\u{66C}' => ',',
        '\u{2044}' | '\u{2215}' => '/',
        '\u{2236}' => ':',
        '\u{61C}' | '\u{200E}' | '\u{200F}' | '\u{202A}'..='\u{202E}' | '\u{2066}'..='\u{2069}' => return None,
        _ => {
            let mut digits = ZERO_DIGITS.iter().map(|&zero| (character as u32).wrapping_sub(zero as u32));
            digits.find_map(|digit| char::from_digit(digit, 10)).unwrap_or(character)
        }
    })
}

/// Returns the usual symbol of the unit that the folded `word` is.
pub(crate) fn parse_unit(word: &str) -> Option<&'static str> {
    if matches!(word, "ug" | "μg") { Some("mcg") } else { UNITS.into_iter().find(|&unit| unit == word) }
}

/// Returns whether `text` starts with exactly three digits, which can be a group of thousands.
pub(crate) fn starts_with_digit_group(text: &str) -> bool {
    text.bytes().take(4).take_while(u8::is_ascii_digit).count() == 3
}

/// Writes a decimal number with a point and without trailing zeros: `2,50` is `2.5`. Other text is unchanged, and so
/// are `2,500` and `2.500`, which have two readings.
pub(crate) fn normalize_decimal(number: String) -> String {
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    match number.split_once(['.', ',']) {
        Some((integer, decimals))
            if !integer.is_empty()
                && is_digits(integer)
                && is_digits(decimals)
                && (decimals.len() != 3 || integer == "0") =>
        {
            [integer, ".", decimals].concat().trim_end_matches('0').trim_end_matches('.').to_owned()
        }
        _ => number,
    }
}

/// Returns `number` without the separators that may precede a group of thousands, and with a zero before a leading
/// separator. It is one reading of the number, so it only selects lists and approximate matches.
pub(crate) fn join_digit_groups(number: &str) -> String {
    let mut joined = String::new();
    for (offset, character) in number.char_indices() {
        if joined.is_empty() && matches!(character, '.' | ',') {
            joined.push_str("0.");
        } else if !matches!(character, '.' | ',' | '\'' | ' ')
            || joined == "0"
            || !starts_with_digit_group(&number[offset + 1..])
        {
            joined.push(character);
        }
    }
    joined
}

pub(crate) fn parse_roman_numeral(word: &str) -> Option<u32> {
    let units = word.trim_start_matches('x');
    let number = 10 * (word.len() - units.len()) + ROMAN_UNITS.iter().position(|other| *other == units)?;
    Some(number as u32).filter(|number| (1..=MAX_ROMAN_NUMBER).contains(number))
}

pub(crate) fn format_roman_numeral(number: u32) -> Option<String> {
    let format_numeral = || "x".repeat(number as usize / 10) + ROMAN_UNITS[number as usize % 10];
    (1..=MAX_ROMAN_NUMBER).contains(&number).then(format_numeral)
}

/// Returns whether `remainder`, the text after `prefix` in a token, continues the number that ends `prefix`.
pub(crate) fn continues_number(prefix: &str, remainder: &str) -> bool {
    prefix.ends_with(is_digit) && remainder.starts_with(|next: char| !next.is_alphabetic())
}

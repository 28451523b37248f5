//! The closed list of normalisations under which two spellings are one token. None depends on a word's meaning.

use crate::text::decompose_text;

/// The digit zero of each script in Unicode 14.0, apart from those that decompose to ASCII. The other nine follow it.
#[rustfmt::skip]
const ZERO_DIGITS: [u32; 58] = [
    0x660, 0x6F0, 0x7C0, 0x966, 0x9E6, 0xA66, 0xAE6, 0xB66, 0xBE6, 0xC66, 0xCE6, 0xD66, 0xDE6,
    0xE50, 0xED0, 0xF20, 0x1040, 0x1090, 0x17E0, 0x1810, 0x1946, 0x19D0, 0x1A80, 0x1A90, 0x1B50, 0x1BB0,
    0x1C40, 0x1C50, 0xA620, 0xA8D0, 0xA900, 0xA9D0, 0xA9F0, 0xAA50, 0xABF0, 0x104A0, 0x10D30, 0x11066, 0x110F0,
    0x11136, 0x111D0, 0x112F0, 0x11450, 0x114D0, 0x11650, 0x116C0, 0x11730, 0x118E0, 0x11950, 0x11C50, 0x11D50, 0x11DA0,
    0x16A60, 0x16AC0, 0x16B50, 0x1E140, 0x1E2F0, 0x1E950,
];

/// The unit symbols that belong to the number before them, with or without a space.
#[rustfmt::skip]
const UNITS: [&str; 22] = [
    "g", "ie", "iu", "kg", "km", "kms", "l", "mcg", "mg", "ml", "mmol", "ng", "ui", "unit", "units", "г", "ме", "мг",
    "мкг", "мл", "مل", "ملغ",
];

/// Symbols of [`UNITS`], each with its names in the singular. The index keeps a name as it is written.
const UNIT_NAMES: [(&str, &str); 8] = [
    ("g", "gram gramme gramo"),
    ("kg", "kilo kilogram kilogramme kilogramo"),
    ("l", "liter litre litro"),
    ("mcg", "microgram microgramme microgramo"),
    ("mg", "miligramo milligram milligramme"),
    ("ml", "mililitro milliliter millilitre"),
    ("mmol", "milimol millimole"),
    ("ng", "nanogram nanogramme nanogramo"),
];

/// The symbols of [`UNITS`] that measure no dose. A difference in them is often negative.
const NON_DOSE_UNITS: [&str; 4] = ["kg", "km", "kms", "mmol"];

/// The Chinese and Japanese names of dose units, tablets and drops. Each character is a token, so they are no [`UNITS`].
const IDEOGRAPHIC_DOSE_UNITS: [&str; 11] =
    ["克", "单位", "単位", "單位", "微克", "毫克", "毫升", "滴", "片", "粒", "錠"];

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
            let character = normalize_character(character).filter(|&digit| is_digit(digit)).unwrap_or(character);
            if is_digit(character) {
                replace_minus_substitute(normalized);
            }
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
    if normalized.contains("+/-") { normalized.replace("+/-", "±") } else { normalized }
}

/// Takes the text before a digit. Unless it follows a word, a long dash or a soft hyphen there is read as a minus sign.
fn replace_minus_substitute(text: &mut String) {
    let before_dash = text.strip_suffix(['\u{AD}', '\u{2014}', '\u{2015}']);
    if let Some(byte_count) = before_dash.filter(|before| !before.ends_with(char::is_alphanumeric)).map(str::len) {
        text.replace_range(byte_count.., "-");
    }
}

/// Returns whether `character` is an arrow, a mathematical operator or another symbol of those blocks, or the stroke of `≠`.
pub(crate) fn is_symbol(character: char) -> bool {
    matches!(character, '\u{338}' | '\u{2190}'..='\u{2BFF}')
}

fn normalize_character(character: char) -> Option<char> {
    Some(match character {
        '`' | '\u{B4}' | '\u{2BC}' | '\u{2018}' | '\u{2019}' | '\u{201B}' | '\u{2032}' => '\'',
        _ if character.is_ascii() => character,
        '\u{2010}'..='\u{2013}' | '\u{2212}' | '\u{2796}' => '-',
        '\u{2795}' => '+',
        '\u{2266}' | '\u{2A7D}' => '≤',
        '\u{2267}' | '\u{2A7E}' => '≥',
        '\u{66B}' => '.',
        '\u{60C}' | '\u{66C}' => ',',
        '\u{2044}' | '\u{2215}' => '/',
        '\u{2236}' => ':',
        '\u{61C}' | '\u{200E}' | '\u{200F}' | '\u{202A}'..='\u{202E}' | '\u{2066}'..='\u{2069}' => return None,
        _ => {
            let zero = ZERO_DIGITS[..ZERO_DIGITS.partition_point(|&zero| zero <= character as u32)].last();
            zero.and_then(|zero| char::from_digit(character as u32 - zero, 10)).unwrap_or(character)
        }
    })
}

/// Returns the usual symbol of the unit that the folded `word` is.
pub(crate) fn parse_unit(word: &str) -> Option<&'static str> {
    if matches!(word, "ug" | "μg") { Some("mcg") } else { UNITS.into_iter().find(|&unit| unit == word) }
}

/// Returns the symbol of the unit that the folded `word` names in English or Spanish.
pub(crate) fn parse_unit_name(word: &str) -> Option<&'static str> {
    let name = word.strip_suffix('s').unwrap_or(word);
    UNIT_NAMES.into_iter().find(|(_, names)| names.split(' ').any(|other| other == name)).map(|(symbol, _)| symbol)
}

/// Returns the sign that the folded `word` names before a number.
pub(crate) fn parse_sign_name(word: &str) -> Option<char> {
    match word {
        "minus" => Some('-'),
        "plus" => Some('+'),
        "above" | "more" | "older" | "over" => Some('>'),
        "below" | "less" | "under" | "younger" => Some('<'),
        _ => None,
    }
}

/// Returns whether a number is a dose, from its `unit` and the text `following` it.
pub(crate) fn is_dose(unit: &str, following: &str) -> bool {
    let symbol = unit.split('/').next().and_then(parse_unit);
    symbol.is_some_and(|symbol| !NON_DOSE_UNITS.contains(&symbol))
        || IDEOGRAPHIC_DOSE_UNITS.iter().any(|name| following.trim_start().starts_with(name))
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

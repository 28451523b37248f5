//! The notations of numbers. Index words end at every separator, so a number such as `2.5` has several.

const ROMAN_UNITS: [&str; 10] = ["", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix"];

/// Larger Roman numerals are mostly words and units: "mix", "ml", "cd".
const MAX_ROMAN_NUMBER: u32 = 39;

/// The digits zero of the Arabic, Persian, Devanagari, Bengali and Thai scripts, and of ASCII.
const ZERO_DIGITS: [char; 6] = ['\u{660}', '\u{6F0}', '\u{966}', '\u{9E6}', '\u{E50}', '0'];

/// The Arabic one, which is never a decimal separator.
const THOUSANDS_SEPARATOR: &str = "\u{66C}";

pub(crate) const ARABIC_COMMA: &str = "\u{60C}";

fn parse_digit(character: char) -> Option<u32> {
    ZERO_DIGITS.iter().map(|&zero| (character as u32).wrapping_sub(zero as u32)).find(|&digit| digit < 10)
}

pub(crate) fn is_digit(character: char) -> bool {
    parse_digit(character).is_some()
}

/// A word with a leading zero is a code or a fraction.
pub(crate) fn parse_digits(word: &str) -> Option<u32> {
    word.chars().enumerate().try_fold(0u32, |number, (index, character)| {
        number.checked_mul(10)?.checked_add(parse_digit(character)?).filter(|_| index == 0 || number > 0)
    })
}

pub(crate) fn parse_roman_numeral(word: &str) -> Option<u32> {
    let units = word.trim_start_matches('x');
    let number = 10 * (word.len() - units.len()) + ROMAN_UNITS.iter().position(|other| *other == units)?;
    Some(number as u32).filter(|&number| number <= MAX_ROMAN_NUMBER)
}

pub(crate) fn format_roman_numeral(number: u32) -> Option<String> {
    let format_numeral = || "x".repeat(number as usize / 10) + ROMAN_UNITS[number as usize % 10];
    (1..=MAX_ROMAN_NUMBER).contains(&number).then(format_numeral)
}

/// Inserts the separators that decomposition would lose: it turns `1½` into `11⁄2`, and `10⁶` into `106`. An
/// apostrophe between digits becomes a comma, since `2'5` is 2.5 in Spain and `1'000` is 1000 in Switzerland. Before
/// `10` it becomes a prime, since the height `5'10` would otherwise equal `5'1`.
pub(crate) fn mark_number_separators(text: &str) -> String {
    let mut marked = String::new();
    for (offset, character) in text.char_indices() {
        match character {
            _ if !marked.ends_with(is_digit) => {}
            '\'' | '`' | '\u{B4}' | '\u{2BC}' | '\u{2018}' | '\u{2019}' | '′'
                if text[offset + character.len_utf8()..].starts_with(is_digit) =>
            {
                let remainder = text[offset + character.len_utf8()..].strip_prefix("10");
                let is_height = marked.ends_with(|feet| matches!(feet, '1'..='7'))
                    && remainder.is_some_and(|remainder| !remainder.starts_with(is_digit));
                marked.push(if is_height { '′' } else { ',' });
                continue;
            }
            '\u{BC}'..='\u{BE}' | '\u{2150}'..='\u{215E}' => marked.push(' '),
            '\u{B2}' | '\u{B3}' | '\u{B9}' | '\u{2070}' | '\u{2074}'..='\u{2079}' => marked.push('^'),
            '\u{A0}' | '\u{2009}' | '\u{202F}' => {
                marked.push_str(THOUSANDS_SEPARATOR);
                continue;
            }
            _ => {}
        }
        marked.push(character);
    }
    marked
}

/// Puts semicolons between three or more ascending integers below 100 that one separator joins, as in "days 0,3,7"
/// and "2/4/6 months". Stored keywords have dots there. Returns `None` if `text` has no such list.
pub(crate) fn separate_number_lists(text: &str) -> Option<String> {
    const SEPARATORS: [char; 3] = [',', '.', '/'];
    let mut separated: Option<String> = None;
    for run in text.split(|character: char| !is_digit(character) && !SEPARATORS.contains(&character)) {
        let start = run.as_ptr().addr() - text.as_ptr().addr();
        let run = run.trim_end_matches(SEPARATORS);
        let is_list = |separator: &char| {
            let numbers = || {
                run.split(*separator).map(|item| parse_digits(item).filter(|_| matches!(item.chars().count(), 1 | 2)))
            };
            numbers().count() >= 3 && numbers().is_sorted_by(|left, right| left.is_some() && left < right)
        };
        if run.len() >= "0,1,2".len()
            && !text[..start].ends_with(|last: char| last.is_ascii_alphabetic())
            && SEPARATORS.iter().any(is_list)
        {
            let separated = separated.get_or_insert_with(|| text.to_owned());
            separated.replace_range(start..start + run.len(), &run.replace(SEPARATORS, ";"));
        }
    }
    separated
}

/// Returns whether `word` can be the next group of thousands of `text`.
pub(crate) fn is_digit_group(text: &str, word: &str) -> bool {
    word.chars().take_while(|&character| is_digit(character)).count() == 3
        && parse_digits(split_dilution(text).1).is_some_and(|number| number > 0)
}

/// Splits `text` after the `1:` of a dilution such as `1:2500`. The first part is empty for other text.
pub(crate) fn split_dilution(text: &str) -> (&str, &str) {
    text.split_at(if text.starts_with("1:") { 2 } else { 0 })
}

/// Returns what joins `word` to the number at the end of `text`, or `None` if it starts another token. `following` is
/// the text from the start of `word`.
pub(crate) fn find_infix(text: &str, separator: &str, word: &str, following: &str) -> Option<&'static str> {
    if !text.ends_with(is_digit) || !word.starts_with(is_digit) {
        return None;
    }
    let is_integer = parse_digits(text).is_some_and(|number| number > 0);
    let is_digit_group = is_digit_group(text.rsplit([':', '/']).next().unwrap_or(text), word);
    let mut characters = following.chars();
    let is_proper_fraction = matches!(
        [(); 4].map(|()| characters.next().unwrap_or(' ')),
        [numerator, '/' | '\u{2044}', denominator, next]
            if is_digit(denominator) && numerator < denominator && !is_digit(next)
    );
    match separator {
        "." if is_digit_group && word.starts_with("000") => Some(""),
        "." | "\u{B7}" | "\u{66B}" => Some("."),
        // A code, such as `BRCA1/2`, has no other separator.
        _ if !text.starts_with(is_digit) => None,
        "," | ARABIC_COMMA | THOUSANDS_SEPARATOR if is_digit_group => Some(""),
        // Any other group after a space can be a number by itself: "Omega 3 500 mg".
        " " if is_digit_group && word.starts_with(ZERO_DIGITS) => Some(""),
        " " | THOUSANDS_SEPARATOR | "_" | "-" if is_integer && is_proper_fraction => Some("_"),
        "," | ARABIC_COMMA => Some("."),
        "/" | "\u{2044}" | "\u{2215}" => Some("/"),
        ":" | "\u{2236}" => Some(":"),
        "^" => Some("^"),
        "′" => Some("′"),
        _ => None,
    }
}

/// Returns the number that starts `text`, and the letters after it. Returns `None` for other text, such as a code.
pub(crate) fn split_quantity(text: &str) -> Option<(&str, &str)> {
    let (number, suffix) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    (number.starts_with(is_digit) && !suffix.contains(is_digit)).then_some((number, suffix))
}

/// Returns the ASCII digits of `number`, if it is an integer or a dilution, and each of its dots precedes three digits.
pub(crate) fn join_digit_groups(number: &str) -> Option<String> {
    let (prefix, number) = split_dilution(number);
    let is_grouped = !number.starts_with(ZERO_DIGITS)
        && number.chars().all(|character| character == '.' || is_digit(character))
        && number.split('.').skip(1).all(|group| group.len() == 3);
    is_grouped.then(|| prefix.to_owned() + &normalize_number(&number.replace('.', "")))
}

/// Converts the digits of `text` to ASCII, and drops the trailing zeros of a decimal number. Three decimals stay,
/// because they can be a group of thousands.
pub(crate) fn normalize_number(text: &str) -> String {
    let convert_digit = |character| parse_digit(character).map_or(character, |digit| char::from(b'0' + digit as u8));
    let text = String::from_iter(text.chars().map(convert_digit));
    let Some((number, suffix)) = split_quantity(&text) else { return text };
    match number.split_once('.') {
        Some((integer, decimals)) if decimals.chars().all(is_digit) && (decimals.len() != 3 || integer == "0") => {
            [number.trim_end_matches('0').trim_end_matches('.'), suffix].concat()
        }
        _ => text,
    }
}

/// Returns whether `remainder`, the text after `prefix` in a token, continues the number that ends `prefix`.
pub(crate) fn continues_number(prefix: &str, remainder: &str) -> bool {
    prefix.ends_with(is_digit) && remainder.starts_with(|next: char| !next.is_alphabetic())
}

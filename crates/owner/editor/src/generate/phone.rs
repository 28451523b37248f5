//! Links a clinic's phone number, if a closed grammar shows that all of its digits are dialled.

use crate::links::escape_markdown;

/// More digits are likely to include an extension or a second number.
const MAX_NATIONAL_DIGIT_COUNT: usize = 11;
const MAX_INTERNATIONAL_DIGIT_COUNT: usize = 13;

/// Returns Markdown for `phone`.
pub(super) fn format_phone(phone: &str) -> String {
    if !is_one_number(phone) {
        return escape_markdown(phone);
    }
    let number = String::from_iter(phone.chars().filter(|&character| character.is_ascii_digit() || character == '+'));
    format!("[{phone}](tel:{number})")
}

/// Accepts an optional country code, an optional area code in parentheses, and groups of digits.
fn is_one_number(phone: &str) -> bool {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let (is_international, mut number) = phone.strip_prefix('+').map_or((false, phone), |number| (true, number));
    let max_digit_count = if is_international { MAX_INTERNATIONAL_DIGIT_COUNT } else { MAX_NATIONAL_DIGIT_COUNT };
    if let Some((prefix, area_code, rest)) = split_parentheses(number) {
        let prefix = prefix.trim_end_matches([' ', '-']);
        let has_valid_prefix = prefix.is_empty() || (prefix.len() <= 3 && is_digits(prefix));
        // In `+44 (0)20`, the zero is not dialled.
        if !has_valid_prefix || !is_digits(area_code) || (is_international && area_code.starts_with('0')) {
            return false;
        }
        number = rest.strip_prefix([' ', '-']).unwrap_or(rest);
    }
    let groups = Vec::from_iter(number.split([' ', '-', '.']));
    // A space after a hyphen or a dot starts something else, and one dot alone is a decimal point.
    let has_suffix = number.find(['-', '.']).is_some_and(|index| number[index..].contains(' '));
    groups.iter().all(|group| is_digits(group))
        && groups.last().is_some_and(|group| group.len() > 1)
        && !has_suffix
        && number.matches('.').count() != 1
        && phone.bytes().filter(u8::is_ascii_digit).count() <= max_digit_count
}

/// Returns the text before, inside and after the first parentheses.
fn split_parentheses(text: &str) -> Option<(&str, &str, &str)> {
    let (before, rest) = text.split_once('(')?;
    rest.split_once(')').map(|(inside, after)| (before, inside, after))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_single_number_is_linked() {
        for (phone, expected) in [
            ("(334) 793-8701", "3347938701"),
            ("1 (800) 555-0100", "18005550100"),
            ("334.793.8701", "3347938701"),
            ("020 7946 0000", "02079460000"),
            ("+971 4 123 4567", "+97141234567"),
            ("+55 (11) 91234-5678", "+5511912345678"),
            ("112", "112"),
        ] {
            assert_eq!(format_phone(phone), format!("[{phone}](tel:{expected})"));
        }
        for phone in [
            "793-8701 793-8702",
            "793 8701 793 8702",
            "793-8701 204",
            "793-8701-2",
            "(334) 793-8701 - 204",
            "0800 111 999 (24)",
            "112 (24)",
            "3347938701.0",
            "7938701.00",
            "+44 (0)20 7946 0000",
            "1-800-FLOWERS",
        ] {
            assert_eq!(format_phone(phone), phone);
        }
    }
}

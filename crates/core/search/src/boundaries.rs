//! Word boundaries: those of Unicode Standard Annex 29, tailored by classes of characters alone.

use std::ops::Range;

use unicode_segmentation::UnicodeSegmentation;

use crate::notation::{is_digit, parse_unit, starts_with_digit_group};
use crate::text::{fold_word, is_single_character_word};

/// The endings of English contractions. An apostrophe before other letters ends an elided word: "d'Alzheimer".
pub(crate) const CONTRACTION_SUFFIXES: [&str; 7] = ["d", "ll", "m", "re", "s", "t", "ve"];

/// Returns whether `character` is of a script that attaches words to each other: Thai, Lao, Tibetan, Burmese, Khmer,
/// Korean, Chinese or Japanese.
pub(crate) fn is_unspaced_script(character: char) -> bool {
    matches!(character, '\u{E00}'..='\u{109F}' | '\u{1100}'..='\u{11FF}' | '\u{1780}'..='\u{17FF}' | '\u{3041}'..='\u{9FFF}')
}

/// Returns the byte range of each word of the `normalized` text. It differs from the standard in that:
///
/// - punctuation between letters ends a word, except in a contraction;
/// - each ideograph and kana is a word, and a run of another script without spaces is one word;
/// - any one separator between digits joins them, but a space only before a group of three digits;
/// - a unit after a number is a word.
pub(crate) fn list_word_spans(normalized: &str) -> Vec<Range<usize>> {
    let mut spans: Vec<Range<usize>> = Vec::new();
    let mut add_span = |span: Range<usize>| match spans.last_mut() {
        Some(previous) if continues_word(normalized, previous, &span) => previous.end = span.end,
        _ => spans.push(span),
    };
    for (segment_start, segment) in normalized.split_word_bound_indices() {
        let (mut word_start, mut previous) = (None, ' ');
        for (offset, character) in segment.char_indices().map(|(offset, character)| (segment_start + offset, character))
        {
            let is_letter = character.is_alphanumeric();
            let changes_script =
                is_single_character_word(character) || is_unspaced_script(character) != is_unspaced_script(previous);
            let ends_word = if is_letter { changes_script } else { is_inner_punctuation(character) };
            if let Some(start) = word_start.take_if(|_| ends_word) {
                add_span(start..offset);
            }
            if is_letter {
                (word_start, previous) = (word_start.or(Some(offset)), character);
            }
        }
        if let Some(start) = word_start {
            add_span(start..segment_start + segment.len());
        }
    }
    spans.into_iter().flat_map(|span| split_unit(normalized, span)).flatten().collect()
}

/// Returns whether a dash joins the number at `span` to a word. It then starts no longer number: "Omega-3 500 mg".
pub(crate) fn is_hyphenated(text: &str, span: &Range<usize>) -> bool {
    text[..span.start].strip_suffix('-').is_some_and(|name| name.ends_with(char::is_alphabetic))
}

/// The standard keeps only these, combining marks and format characters inside a word.
fn is_inner_punctuation(character: char) -> bool {
    character.is_ascii()
        || matches!(character, '\u{B7}' | '\u{55A}'..='\u{55F}' | '\u{589}' | '\u{5F3}' | '\u{5F4}' | '\u{2010}'..='\u{205F}')
}

fn continues_word(text: &str, previous: &Range<usize>, next: &Range<usize>) -> bool {
    let (word, separator, next_word) = (&text[previous.clone()], &text[previous.end..next.start], &text[next.clone()]);
    if word.ends_with(is_digit) && next_word.starts_with(is_digit) {
        let has_leading_group = || {
            word.starts_with(is_digit)
                && word.bytes().rev().take_while(u8::is_ascii_digit).count() <= 3
                && !is_hyphenated(text, previous)
        };
        return match separator {
            " " => has_leading_group() && starts_with_digit_group(next_word),
            _ => separator.chars().nth(1).is_none() && !separator.starts_with(char::is_whitespace),
        };
    }
    let is_joined_script = |character| is_unspaced_script(character) && !is_single_character_word(character);
    match separator {
        "" => word.starts_with(is_joined_script) && next_word.starts_with(is_joined_script),
        "'" => CONTRACTION_SUFFIXES.iter().any(|suffix| suffix.eq_ignore_ascii_case(next_word)),
        _ => false,
    }
}

fn split_unit(text: &str, span: Range<usize>) -> [Option<Range<usize>>; 2] {
    let word = &text[span.clone()];
    let unit_offset = word.starts_with(is_digit).then(|| word.find(char::is_alphabetic)).flatten();
    match unit_offset.filter(|&offset| parse_unit(&fold_word(&word[offset..])).is_some()) {
        Some(offset) => [Some(span.start..span.start + offset), Some(span.start + offset..span.end)],
        None => [Some(span), None],
    }
}

//! Folding, stemming and index words: the runs of letters and digits that name a record's lists. Readers of every
//! release share them, so any change here changes the index format. Matches compare [tokens](crate::token) instead.

use std::borrow::Cow;
use std::ops::Range;

use rust_stemmers::{Algorithm, Stemmer};

/// English function words, sorted.
#[rustfmt::skip]
pub(crate) const STOP_WORDS: [&str; 94] = [
    "a", "about", "also", "am", "an", "and", "any", "are", "as", "at", "be", "been", "being", "but", "by", "can",
    "cant", "could", "did", "do", "does", "doesnt", "dont", "for", "from", "get", "gets", "getting", "got", "had",
    "has", "have", "having", "he", "her", "him", "his", "how", "i", "if", "im", "in", "into", "is", "it", "its", "ive",
    "may", "me", "might", "much", "my", "of", "on", "or", "our", "she", "should", "so", "some", "someone", "something",
    "than", "that", "the", "their", "them", "then", "there", "these", "they", "this", "those", "to", "too", "very",
    "was", "we", "were", "what", "whats", "when", "where", "which", "while", "who", "why", "will", "with", "wont",
    "would", "you", "your", "yourself",
];

/// Longer words are neither stemmed nor corrected, and are not in the vocabulary.
pub(crate) const MAX_WORD_BYTES: usize = 31;

/// Hebrew dots, the Arabic tatweel and the superscript alef. Index words keep them, and tokens do not.
const OPTIONAL_MARKS: [char; 6] = ['\u{5BF}', '\u{5C1}', '\u{5C2}', '\u{5C7}', '\u{640}', '\u{670}'];

/// Calls `visit` with each index word of `text`, and with the number of capital letters that it had.
pub(crate) fn visit_words(text: &str, mut visit: impl FnMut(&str, usize)) {
    let decomposed = if text.is_ascii() { text } else { &decompose_text(text) };
    let (mut word, mut capital_count) = (String::new(), 0);
    let mut finish_word = |word: &mut String, capital_count: &mut usize| {
        if !word.is_empty() {
            visit(word, *capital_count);
        }
        word.clear();
        *capital_count = 0;
    };
    for character in decomposed.chars() {
        capital_count += usize::from(character.is_ascii_uppercase());
        if is_single_character_word(character) {
            finish_word(&mut word, &mut capital_count);
            word.push(character);
            finish_word(&mut word, &mut capital_count);
        } else if !append_folded(&mut word, character) {
            finish_word(&mut word, &mut capital_count);
        }
    }
    finish_word(&mut word, &mut capital_count);
}

/// Returns the decomposed `word` in lowercase, without accents. It keeps separators and other marks, but an apostrophe
/// only between digits.
pub(crate) fn fold_word(word: &str) -> String {
    let mut folded = String::with_capacity(word.len());
    for (offset, character) in word.char_indices().filter(|(_, character)| !OPTIONAL_MARKS.contains(character)) {
        let is_separator = character == '\'' && word[offset + 1..].starts_with(|next: char| next.is_ascii_digit());
        if is_separator || !append_folded(&mut folded, character) {
            folded.push(character);
        }
    }
    folded
}

/// Appends the lowercase letters of a decomposed `character` to `word`. Returns `false` if it ends an index word.
#[inline]
fn append_folded(word: &mut String, character: char) -> bool {
    if character.is_ascii_alphanumeric() {
        word.push(character.to_ascii_lowercase());
        return true;
    }
    // Only `İ` has a longer lowercase form, and it is already decomposed.
    match character.to_lowercase().next().unwrap_or(character) {
        // Apostrophes, the soft hyphen, joiners, and Latin, Hebrew, Arabic and kana diacritics.
        '\'' | '\u{2019}' | '\u{2BC}' | '\u{AD}' | '\u{200C}' | '\u{200D}' => {}
        '\u{300}'..='\u{36F}' | '\u{591}'..='\u{5BD}' | '\u{64B}'..='\u{65F}' | '\u{3099}' | '\u{309A}' => {}
        // Letters that have no Unicode decomposition.
        'ß' => word.push_str("ss"),
        'æ' => word.push_str("ae"),
        'œ' => word.push_str("oe"),
        'þ' => word.push_str("th"),
        'đ' | 'ð' => word.push('d'),
        'ħ' => word.push('h'),
        'ı' => word.push('i'),
        'ł' => word.push('l'),
        'ø' => word.push('o'),
        'ς' => word.push('σ'),
        lowercase if lowercase.is_alphanumeric() => word.push(lowercase),
        _ => return false,
    }
    true
}

/// Kana and ideographs are written without spaces, so each character is a word.
pub(crate) fn is_single_character_word(character: char) -> bool {
    matches!(character, '\u{3041}'..='\u{3098}' | '\u{309B}'..='\u{30FA}' | '\u{3400}'..='\u{9FFF}')
}

/// Splits `text` into lowercase words without accents or apostrophes.
pub fn split_words(text: &str) -> Vec<String> {
    let mut words = Vec::new();
    visit_words(text, |word, _| words.push(word.to_owned()));
    if words.is_empty() {
        // Text that has only symbols can still be found by typing it.
        words.extend(text.split(|character| character <= ' ').filter(|word| !word.is_empty()).map(str::to_owned));
    }
    words
}

pub(crate) fn is_stop_word(word: &str) -> bool {
    word.is_ascii() && STOP_WORDS.binary_search(&word).is_ok()
}

/// Returns all but the stop words, or the stop words if there are no others.
pub(crate) fn select_content_words(words: &[String]) -> Vec<&str> {
    let keep_all = words.iter().all(|word| is_stop_word(word));
    words.iter().map(String::as_str).filter(|word| keep_all || !is_stop_word(word)).collect()
}

/// Applies the Snowball English stemmer to an ASCII `word`, and returns any other unchanged.
pub(crate) fn stem_word(word: &str) -> Cow<'_, str> {
    let is_stemmed = word.len() <= MAX_WORD_BYTES && word.bytes().all(|byte| byte.is_ascii_lowercase());
    if is_stemmed { Stemmer::create(Algorithm::English).stem(word) } else { word.into() }
}

/// Returns the first `character_count` characters of `word`, or all of a shorter one.
pub(crate) fn get_prefix(word: &str, character_count: usize) -> &str {
    word.char_indices().nth(character_count).map_or(word, |(offset, _)| &word[..offset])
}

/// Returns the consecutive `words` that `abbreviation` stands for. Each supplies its initial, and together they may
/// supply `inner_letter_limit` further letters in order: `pcos` takes one from "polycystic ovary syndrome".
pub(crate) fn find_expansion(abbreviation: &str, words: &[&str], inner_letter_limit: usize) -> Option<Range<usize>> {
    fn count_words(letters: &[u8], words: &[&str], inner_letter_limit: usize) -> Option<usize> {
        let Some((initial, mut letters)) = letters.split_first() else { return Some(0) };
        let mut remainder = words.first()?.as_bytes().strip_prefix(&[*initial])?.iter();
        for limit in (0..=inner_letter_limit).rev() {
            if let Some(word_count) = count_words(letters, &words[1..], limit) {
                return Some(word_count + 1);
            }
            remainder.find(|&letter| *letter == letters[0])?;
            letters = &letters[1..];
        }
        None
    }
    if !abbreviation.is_ascii() || !(2..=6).contains(&abbreviation.len()) {
        return None;
    }
    (0..words.len()).find_map(|start| {
        Some(start..start + count_words(abbreviation.as_bytes(), &words[start..], inner_letter_limit)?)
    })
}

/// Returns a set of the characters of `word`, hashed to 32 bits. One edit changes at most two bits.
pub(crate) fn compute_letter_mask(word: &str) -> u32 {
    word.chars().fold(0, |mask, character| mask | 1 << (character as u32 % 32))
}

/// Returns how many wrong, missing, extra or swapped letters a typed `word` may have.
pub(crate) fn get_edit_limit(word: &str) -> usize {
    match word.chars().count() {
        _ if word.len() > MAX_WORD_BYTES || word.bytes().any(|byte| byte.is_ascii_digit()) => 0,
        0..=3 => 0,
        4..=5 => 1,
        6..=7 => 2,
        _ => 3,
    }
}

#[cfg(not(target_family = "wasm"))]
pub(crate) fn decompose_text(text: &str) -> String {
    unicode_normalization::UnicodeNormalization::nfkd(text).collect()
}

/// Uses the JavaScript host's Unicode tables, which keeps them out of the download.
#[cfg(target_family = "wasm")]
pub(crate) fn decompose_text(text: &str) -> String {
    js_sys::JsString::from(text).normalize("NFKD").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stop_words_are_sorted() {
        assert!(STOP_WORDS.is_sorted());
    }

    #[test]
    fn abbreviations_take_initials_and_limited_inner_letters() {
        let words = ["causes", "polycystic", "ovary", "syndrome"];
        assert_eq!(find_expansion("pos", &words, 0), Some(1..4));
        assert_eq!(find_expansion("pcos", &words, 0), None);
        assert_eq!(find_expansion("pcos", &words, 1), Some(1..4));
        assert_eq!(find_expansion("ps", &["polio", "ovary", "syndrome"], 2), None);
    }
}

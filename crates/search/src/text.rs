//! Case folding, accent folding and word splitting. Any change here changes the index format.

/// Words after this many indexed words are matched, but do not lead to a title.
pub(crate) const MAX_INDEXED_WORD_COUNT: usize = 16;

/// English function words, sorted. "a" and "i" are absent because they occur in names: vitamin A, type I.
const STOP_WORDS: [&str; 27] = [
    "about", "an", "and", "are", "as", "at", "be", "by", "do", "does", "for", "from", "have", "how", "in", "is", "it",
    "of", "on", "or", "that", "the", "to", "what", "who", "with", "you",
];

/// Splits `text` into lowercase words without accents or apostrophes.
pub fn split_words(text: &str) -> Vec<String> {
    let mut folded = String::with_capacity(text.len());
    let decomposed = if text.is_ascii() { text } else { &decompose_text(text) };
    for character in decomposed.chars().flat_map(char::to_lowercase) {
        match character {
            // Apostrophes, the soft hyphen, joiners, and Latin, Hebrew, Arabic and kana diacritics.
            '\'' | '\u{2019}' | '\u{2BC}' | '\u{AD}' | '\u{200C}' | '\u{200D}' => {}
            '\u{300}'..='\u{36F}' | '\u{591}'..='\u{5BD}' | '\u{64B}'..='\u{65F}' | '\u{3099}' | '\u{309A}' => {}
            // Letters that have no Unicode decomposition.
            'ß' => folded.push_str("ss"),
            'æ' => folded.push_str("ae"),
            'œ' => folded.push_str("oe"),
            'þ' => folded.push_str("th"),
            'đ' | 'ð' => folded.push('d'),
            'ħ' => folded.push('h'),
            'ı' => folded.push('i'),
            'ł' => folded.push('l'),
            'ø' => folded.push('o'),
            'ς' => folded.push('σ'),
            // Kana and ideographs are written without spaces, so each character is a word.
            '\u{3041}'..='\u{30FA}' | '\u{3400}'..='\u{9FFF}' => folded.extend([' ', character, ' ']),
            _ if character.is_alphanumeric() => folded.push(character),
            _ => folded.push(' '),
        }
    }
    // Text that has only symbols can still be found by typing it.
    let source = if folded.trim().is_empty() { text } else { &folded };
    source.split(|character| character <= ' ').filter(|word| !word.is_empty()).map(str::to_owned).collect()
}

/// Returns the words that order the index: all but the stop words, or the stop words if there are no others.
pub fn select_indexed_words(words: &[String]) -> Vec<&str> {
    let is_stop_word = |word: &str| STOP_WORDS.binary_search(&word).is_ok();
    let keep_all = words.iter().all(|word| is_stop_word(word));
    words
        .iter()
        .map(String::as_str)
        .filter(|word| keep_all || !is_stop_word(word))
        .take(MAX_INDEXED_WORD_COUNT)
        .collect()
}

#[cfg(not(target_family = "wasm"))]
fn decompose_text(text: &str) -> String {
    unicode_normalization::UnicodeNormalization::nfkd(text).collect()
}

/// Uses the JavaScript host's Unicode tables, which keeps them out of the download.
#[cfg(target_family = "wasm")]
fn decompose_text(text: &str) -> String {
    js_sys::JsString::from(text).normalize("NFKD").into()
}

//! Words inside a word: after an attached article, in a script without spaces, or in a code such as `hba1c`. A change
//! to their boundaries needs a new [`crate::parameters::INDEX_REVISION`].

/// Longer words with digits are identifiers, whose parts nobody types.
const MAX_CODE_BYTES: usize = 12;

/// Conjunctions, prepositions and the article, which Arabic attaches to the next word.
const ARABIC_PREFIXES: [&str; 12] = ["ال", "لل", "وال", "بال", "كال", "فال", "ولل", "وبال", "و", "ب", "ل", "ف"];
/// Hebrew attaches up to three of these.
const HEBREW_PREFIX_LETTERS: [char; 7] = ['ו', 'ש', 'ב', 'כ', 'ל', 'מ', 'ה'];

/// Words for "not" that attach to the next word: Korean (decomposed), Thai, Lao and Khmer.
const ATTACHED_NEGATIONS: [&str; 8] =
    ["\u{1107}\u{1175}", "\u{1107}\u{116E}\u{11AF}", "\u{1106}\u{116E}", "\u{1106}\u{1175}", "ไม่", "ห้าม", "ບໍ່", "មិន"];

/// Returns each proper suffix of the folded `word` at which another word may start. All satisfy [`can_be_inner_word`].
pub(crate) fn list_inner_words(word: &str) -> impl Iterator<Item = &str> {
    let has_inner_words = !word.is_ascii() || (word.len() <= MAX_CODE_BYTES && has_digit(word));
    let offsets = has_inner_words.then(|| word.char_indices().skip(1)).into_iter().flatten();
    let splits = offsets.map(|(offset, _)| word.split_at(offset));
    splits.filter(|(prefix, suffix)| is_word_boundary(prefix, suffix)).map(|(_, suffix)| suffix)
}

/// Returns whether a title can have the typed `word` inside one of its words.
pub(crate) fn can_be_inner_word(word: &str) -> bool {
    let starts_attached_word = |first| starts_syllable(first) || matches!(first, '\u{5D0}'..='\u{6D3}');
    word.chars().nth(1).is_some() && (word.starts_with(starts_attached_word) || has_digit(word))
}

/// Returns whether the typed `word` starts inside `other`.
pub(crate) fn has_inner_word(other: &str, word: &str) -> bool {
    can_be_inner_word(word) && other.contains(word) && list_inner_words(other).any(|suffix| suffix.starts_with(word))
}

/// Returns whether a negation is attached before every occurrence of the typed `word` inside `other`.
pub(crate) fn has_negated_inner_word(other: &str, word: &str) -> bool {
    let is_negated = |prefix: &str| ATTACHED_NEGATIONS.iter().any(|negation| prefix.ends_with(negation));
    other.match_indices(word).all(|(offset, _)| is_negated(&other[..offset]))
}

/// Returns `word` without the Arabic article and what precedes it, if it has one.
pub(crate) fn strip_article(word: &str) -> Option<&str> {
    if word.is_ascii() {
        return None;
    }
    let mut articles = ARABIC_PREFIXES.iter().filter(|prefix| prefix.chars().nth(1).is_some());
    articles.find_map(|article| word.strip_prefix(article)).filter(|remainder| can_be_inner_word(remainder))
}

fn is_word_boundary(prefix: &str, suffix: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let is_boundary = if suffix.starts_with(starts_syllable) {
        // Thai and Lao write these vowels before their consonant.
        !prefix.ends_with(|last| matches!(last, '\u{E40}'..='\u{E44}' | '\u{EC0}'..='\u{EC4}'))
    } else if suffix.starts_with(|first: char| first.is_ascii()) {
        suffix.len() <= MAX_CODE_BYTES && !(prefix.ends_with(is_digit) && suffix.starts_with(is_digit))
    } else {
        ARABIC_PREFIXES.contains(&prefix)
            || (prefix.chars().nth(3).is_none() && prefix.trim_start_matches(HEBREW_PREFIX_LETTERS).is_empty())
    };
    // This comes last, because it can read the whole suffix.
    is_boundary && can_be_inner_word(suffix)
}

/// Consonants and leading vowels of Thai, Lao, Burmese and Khmer, and the initials of decomposed Hangul.
pub(crate) fn starts_syllable(character: char) -> bool {
    matches!(
        character,
        '\u{E01}'..='\u{E2E}'
            | '\u{E40}'..='\u{E44}'
            | '\u{E81}'..='\u{EAE}'
            | '\u{EC0}'..='\u{EC4}'
            | '\u{1000}'..='\u{102A}'
            | '\u{1780}'..='\u{17B3}'
            | '\u{1100}'..='\u{1112}'
    )
}

fn has_digit(word: &str) -> bool {
    word.bytes().any(|byte| byte.is_ascii_digit())
}

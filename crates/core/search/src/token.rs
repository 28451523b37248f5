//! Words with the context that the index ignores: signs and numeric values. Only the reader's matching uses it, so a
//! change here needs no rebuild.

use crate::text::{decompose_text, is_stop_word, split_words, visit_word_spans};

/// After these, `a`, `i`, `v` and `x` are designations, as in "type I" and "group A".
const LABEL_WORDS: [&str; 13] = [
    "class",
    "factor",
    "grade",
    "group",
    "hepatitis",
    "influenza",
    "level",
    "nerve",
    "phase",
    "schedule",
    "stage",
    "type",
    "vitamin",
];

const ROMAN_UNITS: [&str; 10] = ["", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix"];

/// Larger Roman numerals are mostly words and units: "mix", "ml", "cd".
const MAX_ROMAN_NUMBER: u32 = 39;

/// The digits zero of the Arabic, Persian, Devanagari, Bengali and Thai scripts, and of ASCII.
const ZERO_DIGITS: [char; 6] = ['\u{660}', '\u{6F0}', '\u{966}', '\u{9E6}', '\u{E50}', '0'];

/// One word of [`split_words`].
#[derive(Clone)]
pub(crate) struct Token {
    pub text: String,
    /// The `+`, `-`, `<` or `>` of "O-", "HER2+", "-20" or "<5".
    pub written_sign: Option<char>,
    /// The sign that the next word names: "HER2-negative".
    pub named_sign: Option<char>,
    pub number: Option<u32>,
    /// Whether it is a stop word with a meaning here: "type I", "A+".
    pub is_designation: bool,
}

impl Token {
    pub fn get_sign(&self) -> Option<char> {
        self.written_sign.or(self.named_sign)
    }

    /// Returns whether this typed word excludes `other`, as "O-" excludes "O+".
    pub fn contradicts(&self, other: &Self) -> bool {
        self.written_sign.zip(other.get_sign()).is_some_and(|(left, right)| left != right)
    }

    pub fn has_same_number(&self, other: &Self) -> bool {
        self.number.is_some() && self.number == other.number
    }

    /// Returns the digits for a Roman or non-ASCII numeral, and the Roman numeral for digits.
    pub fn respell_number(&self) -> Option<String> {
        let number = self.number?;
        if self.text != number.to_string() {
            return Some(number.to_string());
        }
        (1..=MAX_ROMAN_NUMBER)
            .contains(&number)
            .then(|| "x".repeat(number as usize / 10) + ROMAN_UNITS[number as usize % 10])
    }
}

pub(crate) fn split_tokens(text: &str) -> Vec<Token> {
    let decomposed = if text.is_ascii() { text } else { &decompose_text(text) };
    let mut tokens: Vec<Token> = Vec::new();
    let mut add_token = |word: &str, written_sign: Option<char>| {
        let mut follows_label = false;
        if let Some(previous) = tokens.last_mut() {
            previous.named_sign = parse_sign_word(word);
            follows_label = LABEL_WORDS.contains(&&*previous.text);
        }
        tokens.push(Token {
            text: word.to_owned(),
            written_sign,
            named_sign: None,
            number: parse_digits(word)
                .or_else(|| parse_roman_numeral(word).filter(|_| follows_label || word.len() > 1)),
            is_designation: matches!(word, "a" | "i") && (follows_label || written_sign.is_some()),
        });
    };
    let mut has_words = false;
    visit_word_spans(decomposed, |word, _, span| {
        has_words = true;
        let leading_sign =
            || find_leading_sign(&decomposed[..span.start]).filter(|_| word.starts_with(char::is_numeric));
        add_token(word, find_trailing_sign(&decomposed[span.end..]).or_else(leading_sign));
    });
    if !has_words {
        split_words(text).iter().for_each(|word| add_token(word, None));
    }
    tokens
}

/// Returns all but the stop words, or the stop words if there are no others.
pub(crate) fn select_content_tokens(tokens: &[Token]) -> Vec<&Token> {
    let keep_all = tokens.iter().all(|token| is_stop_word(&token.text));
    tokens.iter().filter(|token| keep_all || token.is_designation || !is_stop_word(&token.text)).collect()
}

pub(crate) fn parse_sign_word(word: &str) -> Option<char> {
    match word {
        "positive" | "pos" | "plus" => Some('+'),
        "negative" | "neg" | "minus" => Some('-'),
        _ => None,
    }
}

fn parse_sign(character: char) -> Option<char> {
    match character {
        '+' => Some('+'),
        '-' | '\u{2010}'..='\u{2013}' | '\u{2212}' => Some('-'),
        _ => None,
    }
}

/// `following` is the text after a word.
fn find_trailing_sign(following: &str) -> Option<char> {
    let mut characters = following.trim_start_matches([' ', '(']).chars();
    let sign = parse_sign(characters.next()?)?;
    let remainder = characters.as_str();
    let is_sign = if following.starts_with([' ', '(']) {
        // Elsewhere, a detached sign is a dash or a conjunction.
        remainder.trim_start().chars().next().is_none_or(|next| matches!(next, ')' | ',' | '/' | '?'))
    } else {
        // A hyphen joins two words, except in "O-ve".
        let remainder = remainder.strip_prefix("ve").unwrap_or(remainder);
        sign == '+' || !remainder.starts_with(char::is_alphanumeric)
    };
    is_sign.then_some(sign)
}

/// `preceding` is the text before a number.
fn find_leading_sign(preceding: &str) -> Option<char> {
    let mut characters = preceding.chars();
    match preceding.trim_end_matches([' ', '=']).chars().next_back()? {
        '<' | '≤' => Some('<'),
        '>' | '≥' => Some('>'),
        _ => parse_sign(characters.next_back()?).filter(|_| !characters.as_str().ends_with(char::is_alphanumeric)),
    }
}

/// A word with a leading zero is a code or a fraction.
fn parse_digits(word: &str) -> Option<u32> {
    let parse_digit = |character: char| {
        ZERO_DIGITS.iter().map(|&zero| (character as u32).wrapping_sub(zero as u32)).find(|&digit| digit < 10)
    };
    word.chars().enumerate().try_fold(0u32, |number, (index, character)| {
        number.checked_mul(10)?.checked_add(parse_digit(character)?).filter(|_| index == 0 || number > 0)
    })
}

fn parse_roman_numeral(word: &str) -> Option<u32> {
    let units = word.trim_start_matches('x');
    let number = 10 * (word.len() - units.len()) + ROMAN_UNITS.iter().position(|other| *other == units)?;
    Some(number as u32).filter(|&number| number <= MAX_ROMAN_NUMBER)
}

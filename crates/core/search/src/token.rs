//! Tokens: words with the signs and units that are written beside them. The index has their terms, so a change to a
//! token's text needs a new [`crate::parameters::INDEX_REVISION`].

use std::ops::Range;

use crate::boundaries::{is_hyphenated, is_unspaced_script, list_word_spans};
use crate::labels::{Label, assign_labels};
use crate::notation::{
    format_roman_numeral, is_digit, is_dose, is_symbol, join_digit_groups, normalize_characters, normalize_decimal,
    parse_roman_numeral, parse_sign_name, parse_unit, parse_unit_name,
};
use crate::text::{fold_word, is_single_character_word, is_stop_word, split_words};

/// Each of these folded words negates the next word that is no stop word, as does every contraction with "n't".
#[rustfmt::skip]
const NEGATIONS: [&str; 46] = [
    "arent", "cannot", "cant", "couldnt", "didnt", "doesnt", "dont", "hasnt", "havent", "isnt", "mustnt", "neither",
    "never", "no", "non", "nor", "not", "shouldnt", "wasnt", "without", "wont", "wouldnt",
    // Romance languages and German.
    "kein", "keine", "nao", "nicht", "nunca", "ohne", "sans", "sem", "senza", "sin",
    // Russian, Arabic, Hebrew, Chinese and Japanese.
    "без", "не", "بدون", "غير", "لا", "ليس", "לא", "ללא", "不", "无", "未", "無", "没", "非",
];

/// An elided word of up to this many bytes counts as a stop word: the "dell" of "dell'ictus".
const MAX_ELIDED_STOP_WORD_BYTES: usize = 4;

/// These can end a name before its hyphen: "(Zoloft)-25 mg".
const CLOSING_BRACKETS: [char; 6] = [')', ']', '”', '》', '」', '】'];

/// The tilde, the wave dash and the long dashes.
const RANGE_MARKS: [&str; 4] = ["~", "\u{301C}", "\u{2014}", "\u{2015}"];

#[derive(Clone, Default)]
pub(crate) struct Token {
    /// The folded word without its sign. It keeps the separators between digits: `2.5`, `4/6/8`, `e11.9`.
    pub text: String,
    /// The bytes of `text` in the result of [`normalize_characters`].
    pub span: Range<usize>,
    /// The same with its signs.
    pub signed_span: Range<usize>,
    /// The `+`, `-`, `±` or comparison that is attached before a number.
    pub leading_sign: Option<char>,
    /// Whether `leading_sign` also joins it to a word, so that it may be a hyphen: "Type-2". See [`crate::connectors`].
    pub follows_hyphen: bool,
    /// Whether this number follows a range mark, in a text with an earlier number: "6个月~2岁".
    pub ends_range: bool,
    /// The result of [`spell_name`] for the tokens before this number, up to the last that is no stop word.
    pub previous_word: String,
    /// The result of [`is_dose`] for a number.
    pub is_dose: bool,
    /// The `+`, `-` and `±` that are attached after it.
    pub trailing_sign: String,
    /// A `+` or `-` that a space separates from it: before a number, or else after a word. It may be punctuation.
    pub detached_sign: Option<char>,
    /// The sign that one of the next two words names, as in "HER2-negative". It orders approximate hits only.
    pub named_sign: Option<char>,
    /// `named_sign`, or else the sign of one of those words, as in "O Rh-".
    pub later_sign: Option<char>,
    /// What follows a number: `mg`, `%`, or the concentration `mg/5ml`. A unit's symbol is also a token by itself.
    pub unit: String,
    /// The symbol of the unit that this token is or names, if it follows a number.
    pub unit_symbol: Option<&'static str>,
    /// The sign that the words before this number name: "minus", "over". It orders approximate hits only.
    pub spelled_sign: Option<char>,
    /// The `text` of the number before this number, if at most stop words are between them.
    pub previous_number: Option<String>,
    /// Whether only spaces and punctuation are between them, as in "0, 3" and "0. 5".
    pub continues_numbers: bool,
    /// Whether it is one of three or more such numbers. Unlike two, they cannot be one number with a stray space.
    pub is_list_item: bool,
    /// The `text` of the proper fraction that follows this number after a space: the `1/2` of "1 1/2".
    pub fraction: Option<String>,
    pub label: Label,
    /// The arrows and other symbols between this token and its neighbours.
    pub symbols: String,
    /// `text` after the elided word before it, as the index has it too: `dalzheimer`.
    pub unelided_text: Option<String>,
    pub is_negated: bool,
    /// Whether a colon, a semicolon or a question mark stands between it and the previous token.
    pub starts_clause: bool,
    /// Whether nothing stands between it and the previous token, or only the line break between two pieces of a keyword.
    pub touches_previous: bool,
    /// It is false for a stop word that has a sign, or is an acronym in a text with lowercase letters: "A-", "IM".
    pub is_stop_word: bool,
    /// Whether it has no lowercase ASCII letter.
    pub is_uppercase: bool,
}

impl Token {
    pub fn is_number(&self) -> bool {
        self.text.starts_with(|first| is_digit(first) || matches!(first, '.' | ',')) && self.has_digit()
    }

    pub fn has_digit(&self) -> bool {
        self.text.bytes().any(|byte| byte.is_ascii_digit())
    }

    /// Returns whether it has a digit or a sign. It then has no stem, completion or correction.
    pub fn is_literal(&self) -> bool {
        self.has_digit() || !self.trailing_sign.is_empty()
    }

    /// Returns whether it is one letter of the alphabet, and neither the article nor a unit.
    pub fn is_letter(&self) -> bool {
        matches!(self.text.as_bytes(), [b'a'..=b'z'])
            && (self.is_uppercase || !self.is_stop_word)
            && self.unit_symbol.is_none()
    }

    pub fn has_same_unit_symbol(&self, other: &Self) -> bool {
        self.unit_symbol.is_some() && self.unit_symbol == other.unit_symbol
    }

    /// Returns whether it has several index words.
    pub fn has_separators(&self) -> bool {
        self.text.contains(|character: char| !character.is_alphanumeric())
    }

    pub fn get_sign(&self) -> Option<char> {
        self.leading_sign.or(self.trailing_sign.chars().next())
    }

    /// `self` is the typed token. A word that was typed without symbols may have any.
    pub fn has_same_signs(&self, other: &Self) -> bool {
        self.leading_sign == other.leading_sign && self.has_same_trailing_signs(other)
    }

    /// Like [`Self::has_same_signs`], without `leading_sign`.
    pub fn has_same_trailing_signs(&self, other: &Self) -> bool {
        self.trailing_sign == other.trailing_sign
            && (self.symbols == other.symbols || self.symbols.is_empty() && !self.is_number())
    }

    /// Returns whether this typed number continues a sequence that `other` is not in, or `other` may be the end of a number.
    pub fn has_other_sequence(&self, other: &Self) -> bool {
        (self.continues_numbers || (other.continues_numbers && !other.is_list_item))
            && self.previous_number != other.previous_number
    }

    /// Returns the value of an integer or a Roman numeral without a unit.
    pub fn parse_ordinal(&self) -> Option<u32> {
        let number = if self.is_number() { self.text.parse().ok() } else { parse_roman_numeral(&self.text) };
        number.filter(|_| self.unit.is_empty())
    }

    /// Returns the digits for a Roman numeral, and the Roman numeral for digits.
    pub fn respell_ordinal(&self) -> Option<String> {
        let number = self.parse_ordinal()?;
        if self.is_number() { format_roman_numeral(number) } else { Some(number.to_string()) }
    }

    /// Returns the runs of letters and digits of `text`, under which the index lists a record.
    pub fn list_index_words(&self) -> Vec<&str> {
        let words = self.text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
        let words = Vec::from_iter(words);
        if words.is_empty() { vec![&self.text] } else { words }
    }

    /// Returns the term of a further list, for a number or a code with separators, or for a stop word with a sign.
    pub fn get_whole_term(&self) -> Option<String> {
        if is_stop_word(&self.text) {
            (!self.is_stop_word).then(|| [&*self.text, &self.trailing_sign].concat())
        } else if self.is_number() {
            self.has_separators().then(|| join_digit_groups(&self.text))
        } else {
            (self.has_digit() && self.text.contains('.')).then(|| self.text.replace('.', ""))
        }
    }
}

pub(crate) fn split_tokens(text: &str) -> Vec<Token> {
    let tokens = split_normalized_tokens(&normalize_characters(text));
    if tokens.is_empty() {
        return split_words(text).into_iter().map(|text| Token { text, ..Token::default() }).collect();
    }
    tokens
}

/// Like [`split_tokens`] for the result of [`normalize_characters`]. Text that has only symbols has no token.
pub(crate) fn split_normalized_tokens(text: &str) -> Vec<Token> {
    let has_lowercase = text.bytes().any(|byte| byte.is_ascii_lowercase());
    let mut tokens: Vec<Token> = Vec::new();
    let mut is_negated = false;
    for span in list_word_spans(text) {
        let previous_end = tokens.last().map_or(0, |previous| previous.signed_span.end);
        // The "ve" of "O-ve" is part of the sign.
        if span.start < previous_end {
            continue;
        }
        let mut token = create_token(text, span, previous_end);
        if let Some(unit) = parse_unit(&token.text).filter(|&unit| unit != token.text) {
            token.text = unit.to_owned();
        }
        if token.text.is_empty() {
            continue;
        }
        let is_acronym = has_lowercase && token.is_uppercase && token.text.len() > 1;
        token.is_stop_word = is_stop_word(&token.text) && token.trailing_sign.is_empty() && !is_acronym;
        if let Some(previous) = tokens.last_mut() {
            link_tokens(text, previous, &mut token);
        }
        if token.is_number() {
            let word = tokens.iter().rev().take(2).find(|word| word.text != "than");
            token.spelled_sign = word.and_then(|word| parse_sign_name(&word.text));
            if let Some(index) = tokens.iter().rposition(|previous| !previous.is_stop_word) {
                token.previous_number = tokens[index].is_number().then(|| tokens[index].text.clone());
                // Each piece of the keywords is a line, and the line before it can be of another keyword.
                let starts_line =
                    index > 0 && text[tokens[index - 1].span.end..tokens[index].span.start].contains('\n');
                token.previous_word = spell_name(&tokens[if starts_line { index } else { 0 }..=index]);
            }
            token.ends_range = RANGE_MARKS.contains(&text[previous_end..token.signed_span.start].trim())
                && tokens.iter().rev().any(Token::is_number);
        }
        let separator = &text[previous_end..token.signed_span.start];
        token.starts_clause = separator.contains([';', ':', '?']);
        token.touches_previous =
            matches!(&text[tokens.last().map_or(0, |previous| previous.span.end)..token.span.start], "" | "\n");
        token.is_negated = is_negated && !separator.contains(['.', ',', ';', ':', '?', '!', '\n']);
        let is_negation = NEGATIONS.contains(&&*token.text) || text[token.span.clone()].ends_with("n't");
        is_negated = is_negation || (token.is_negated && token.is_stop_word);
        tokens.push(token);
    }
    for numbers in tokens.chunk_by_mut(|_, next| next.continues_numbers).filter(|numbers| numbers.len() > 2) {
        numbers.iter_mut().for_each(|number| number.is_list_item = true);
    }
    for index in 0..tokens.len() {
        if !text.is_ascii() {
            let start = index.checked_sub(1).map_or(0, |previous| tokens[previous].signed_span.end);
            let end = tokens.get(index + 1).map_or(text.len(), |next| next.signed_span.start);
            let gaps = [&text[start..tokens[index].signed_span.start], &text[tokens[index].signed_span.end..end]];
            tokens[index].symbols = gaps.iter().flat_map(|gap| gap.matches(is_symbol)).collect();
        }
        if tokens[index].is_number() {
            tokens[index].unit = read_unit(text, &tokens[index..]);
            tokens[index].is_dose = is_dose(&tokens[index].unit, &text[tokens[index].span.end..]);
        } else {
            let next_tokens = || tokens[index + 1..].iter().take(2);
            let named_sign = next_tokens().find_map(|next| parse_sign_word(&next.text));
            let later_sign = named_sign.or(next_tokens().find_map(|next| next.trailing_sign.chars().next()));
            (tokens[index].named_sign, tokens[index].later_sign) = (named_sign, later_sign);
        }
    }
    assign_labels(text, &mut tokens);
    tokens
}

/// The characters before `previous_end` belong to other tokens.
fn create_token(text: &str, span: Range<usize>, previous_end: usize) -> Token {
    let word = &text[span.clone()];
    let mut token = Token {
        text: fold_word(word),
        is_uppercase: !word.bytes().any(|byte| byte.is_ascii_lowercase()),
        signed_span: span.clone(),
        span,
        ..Token::default()
    };
    if word.starts_with(is_digit) {
        let mut preceding = &text[previous_end..token.span.start];
        // A point starts ".5" unless it ends a word or an ellipsis. A comma does so only after a space.
        let starts_decimals = match preceding.as_bytes() {
            [b'.' | b','] => previous_end == 0,
            [.., b' ', b','] => true,
            [.., previous, b'.'] => *previous != b'.',
            _ => false,
        };
        if starts_decimals {
            preceding = &preceding[..preceding.len() - 1];
            token.span.start -= 1;
            token.text.insert(0, '.');
        }
        let (sign, offset) = find_leading_sign(preceding).unzip();
        token.text = normalize_decimal(token.text);
        token.leading_sign = sign;
        let ends_with_word = |name: &str| name.trim_end_matches(CLOSING_BRACKETS).ends_with(char::is_alphabetic);
        token.follows_hyphen =
            sign == Some('-') && text[..token.span.start].strip_suffix('-').is_some_and(ends_with_word);
        token.signed_span.start = offset.map_or(token.span.start, |offset| previous_end + offset);
        token.detached_sign = preceding.trim_end().chars().next_back().filter(|&last| sign.is_none() && is_sign(last));
    }
    let following = &text[token.span.end..];
    if let Some((sign, byte_count)) = find_trailing_sign(word, following) {
        token.trailing_sign = sign.to_owned();
        token.signed_span.end += byte_count;
    } else if !word.starts_with(is_digit) && following.starts_with(' ') {
        let mut characters = following.trim_start().chars();
        let sign = characters.next().filter(|&first| is_sign(first));
        token.detached_sign =
            sign.filter(|_| !characters.as_str().trim_start().trim_start_matches(['.', ',']).starts_with(is_digit));
    }
    token
}

pub(crate) fn parse_sign_word(word: &str) -> Option<char> {
    match word {
        "positive" | "pos" => Some('+'),
        "negative" | "neg" => Some('-'),
        _ => None,
    }
}

fn is_sign(character: char) -> bool {
    matches!(character, '+' | '-')
}

/// Returns the sign that ends `preceding`, the text before a number, and its offset. A comparison is never
/// punctuation, so a space may follow it.
fn find_leading_sign(preceding: &str) -> Option<(char, usize)> {
    const COMPARISONS: [(&str, char); 6] = [("<=", '≤'), (">=", '≥'), ("<", '<'), (">", '>'), ("≤", '≤'), ("≥", '≥')];
    let attached = preceding.char_indices().next_back().filter(|&(_, last)| is_sign(last) || last == '±');
    let find_comparison = |(symbol, sign)| Some((sign, preceding.trim_end().strip_suffix(symbol)?.len()));
    attached.map(|(offset, sign)| (sign, offset)).or_else(|| COMPARISONS.into_iter().find_map(find_comparison))
}

/// Returns the sign that starts `following`, the text after `word`, and the length of its spelling.
fn find_trailing_sign<'a>(word: &str, following: &'a str) -> Option<(&'a str, usize)> {
    // "(-)" and "-ve" are never punctuation, so a space may precede them.
    let symbol = following.strip_prefix(' ').unwrap_or(following);
    let space_bytes = following.len() - symbol.len();
    match symbol.as_bytes() {
        [b'(', b'+' | b'-', b')', ..] => return Some((&symbol[1..2], space_bytes + 3)),
        [b'+' | b'-', b'v' | b'V', b'e' | b'E', later @ ..]
            if !later.first().is_some_and(u8::is_ascii_alphanumeric) =>
        {
            return Some((&symbol[..1], space_bytes + 3));
        }
        _ => {}
    }
    let remainder = following.trim_start_matches(|character| is_sign(character) || character == '±');
    let sign = &following[..following.len() - remainder.len()];
    let next = remainder.trim_start_matches(['.', ',']).chars().next().filter(|&next| is_digit(next));
    let next = next.or(remainder.chars().next()).unwrap_or(' ');
    // A dash between two words is a hyphen, except where the second one's script has no space: "O-型".
    let is_hyphen = sign.ends_with('-') && next.is_alphanumeric() && !(word.is_ascii() && is_unspaced_script(next));
    (!sign.is_empty() && !is_hyphen && !is_digit(next)).then_some((sign, sign.len()))
}

fn link_tokens(text: &str, previous: &mut Token, token: &mut Token) {
    let separator = &text[previous.signed_span.end..token.signed_span.start];
    if previous.is_number() && token.is_number() {
        let follows_name = separator == " " && is_hyphenated(text, &previous.span);
        token.continues_numbers = !follows_name && !separator.contains(['\n', '%', '°', '(', ')']);
        let is_proper_fraction =
            matches!(token.text.as_bytes(), [numerator, b'/', denominator] if numerator < denominator);
        previous.fraction = (separator == " " && is_proper_fraction).then(|| token.text.clone());
    } else if previous.is_number() && text[previous.span.end..token.span.start].trim_matches(' ').is_empty() {
        token.unit_symbol = parse_unit(&token.text).or_else(|| parse_unit_name(&token.text));
    } else if separator == "'" && !token.is_number() {
        token.unelided_text = Some([previous.unelided_text.as_ref().unwrap_or(&previous.text), &*token.text].concat());
        previous.is_stop_word |= previous.text.len() <= MAX_ELIDED_STOP_WORD_BYTES && !previous.is_literal();
    }
}

/// Returns the unit of the number that starts `tokens`.
fn read_unit(text: &str, tokens: &[Token]) -> String {
    let get_separator =
        |index: usize| Some(text[tokens[index - 1].span.end..tokens.get(index)?.span.start].trim_matches(' '));
    let get_unit = |index: usize| tokens.get(index)?.unit_symbol;
    if text[tokens[0].span.end..].trim_start().starts_with('%') {
        return "%".to_owned();
    }
    let Some(unit) = tokens.get(1).and_then(|token| token.unit_symbol) else { return String::new() };
    if get_separator(2) != Some("/") {
        return unit.to_owned();
    }
    match (&*tokens[2].text, get_unit(3).filter(|_| tokens[2].is_number())) {
        ("1", Some(denominator)) => [unit, "/", denominator].concat(),
        (number, Some(denominator)) => [unit, "/", number, denominator].concat(),
        (word, None) => [unit, "/", word].concat(),
    }
}

/// Returns the last of `tokens`. Where each character is a token, one says too little, so it returns the last two.
pub(crate) fn spell_name(tokens: &[Token]) -> String {
    let is_character = |token: &&Token| token.text.starts_with(is_single_character_word);
    let token_count = tokens.iter().rev().take(2).take_while(is_character).count().max(1);
    tokens[tokens.len() - token_count..].iter().map(|token| &*token.text).collect()
}

/// Returns all but the stop words, or the stop words if there are no others.
pub(crate) fn select_content_tokens(tokens: &[Token]) -> Vec<&Token> {
    let keep_all = tokens.iter().all(|token| token.is_stop_word);
    tokens.iter().filter(|token| keep_all || !token.is_stop_word).collect()
}

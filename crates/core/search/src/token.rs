//! Words with their signs, units and numeric values. Keywords, designations and numbers are indexed as tokens, so a
//! change to a token's text or sign needs a new [`crate::vocabulary::INDEX_REVISION`].

use std::ops::Range;

use crate::number::{
    ARABIC_COMMA, find_infix, format_roman_numeral, is_digit, is_digit_group, mark_number_separators, normalize_number,
    parse_digits, parse_roman_numeral, split_quantity,
};
use crate::text::{decompose_text, is_stop_word, split_words, visit_word_spans};
use crate::vocabulary::SIGN_NOTATION_REVISION;

/// After these, `a`, `i`, `v` and `x` are designations, as in "type I" and "group A".
#[rustfmt::skip]
const LABEL_WORDS: [&str; 26] = [
    "clase", "class", "classe", "estadio", "factor", "fase", "grade", "grado", "group", "groupe", "grupo",
    "hepatitis", "influenza", "level", "nerve", "phase", "schedule", "stade", "stadium", "stage", "tipo", "typ",
    "type", "vitamin", "vitamina", "vitamine",
];

/// Before these, "a negative" is a blood group. Before other words, it starts with an article.
const BLOOD_GROUP_WORDS: [&str; 5] = ["blood", "donor", "group", "rh", "type"];

const UNITS: [&str; 20] = [
    "g", "iu", "kg", "km", "kms", "l", "mcg", "mg", "ml", "mmol", "ng", "ug", "μg", "г", "ме", "мг", "мкг", "мл", "مل",
    "ملغ",
];

const BLOOD_GROUPS: [&str; 6] = ["a", "ab", "b", "o", "rh", "rhd"];
const RECEPTORS: [&str; 4] = ["er", "her2", "hr", "pr"];

const DEGREE_UNITS: [&str; 5] = ["°", "度", "摄氏", "攝氏", "องศา"];

const MICROGRAM_SYMBOLS: [&str; 3] = ["mcg", "ug", "μg"];

/// Hebrew dots, the Arabic tatweel and the superscript alef, which index words keep.
pub(crate) const OPTIONAL_MARKS: [char; 6] = ['\u{5BF}', '\u{5C1}', '\u{5C2}', '\u{5C7}', '\u{640}', '\u{670}'];

/// The endings of English contractions.
pub(crate) const CONTRACTION_SUFFIXES: [&str; 7] = ["d", "ll", "m", "re", "s", "t", "ve"];

/// Decomposed characters that people type for an apostrophe, and at which an index word ends.
const OTHER_APOSTROPHES: [&str; 5] = ["`", " \u{301}", "\u{2018}", "\u{201B}", "\u{2032}"];

/// What other keyboards and typing errors give for a decimal point.
const OTHER_DOTS: [&str; 8] = ["。", "・", "‧", "∙", "⋅", "..", ".,", ",."];

const QUOTATION_MARKS: &str = "\"'`‘’‚‛“”„‟«»‹›";

/// With a degree sign after the number, keeps a doubtful sign doubtful when its token is written as text and split again.
const DOUBTFUL_SIGN: &str = "、-";

/// One word of [`split_words`], or the words of one number.
#[derive(Clone, Default)]
pub(crate) struct Token {
    /// A number of several words has one notation: `2.5`, `1/2`, `1_1/2`, `1000`.
    pub text: String,
    /// The words of such a number. It is empty for other tokens.
    pub parts: Vec<String>,
    /// The `+`, `-`, `<` or `>` of "O-", "HER2+", "-20" or "<5".
    pub written_sign: Option<char>,
    pub is_sign_leading: bool,
    /// Whether the leading `-` may be a hyphen, because its script has no spaces: "保存-70度".
    pub is_sign_doubtful: bool,
    /// A `+` or `-` before a number or after a word that is probably punctuation: "freezer - 20", "HIV - partner".
    pub adjacent_sign: Option<char>,
    /// Whether it may follow a decimal separator: "0. 5", "2 .5", "2。5", "،5".
    pub may_be_decimals: bool,
    /// The sign that the next word names: "HER2-negative".
    pub named_sign: Option<char>,
    /// A sign between spaces after a blood group or a receptor, which may also be a dash: "O - donor".
    pub detached_sign: Option<char>,
    /// This token and the previous one as one number, if only spaces prevent that: "0. 5" and "1 : 1000".
    /// "1 in 1000" is also `1:1000`.
    pub spaced_number: Option<String>,
    /// With `spaced_number`, the source from the end of the previous token to the end of this one.
    pub spaced_source: String,
    pub number: Option<u32>,
    /// Whether it is not known to equal the other notation of `number`: "4 mg", or "I", "IV", "V" or "X" without a
    /// label.
    pub has_fixed_notation: bool,
    /// Whether it may continue the previous number, as "500" may in "3 500".
    pub is_digit_group: bool,
    /// The digits that end the previous token: 6 for the "100" of both "B6 100" and "B 6 100".
    pub preceding_number: Option<u32>,
    /// Whether a sentence or a clause ends before it.
    pub starts_clause: bool,
    /// The `%` or the element of [`UNITS`] that follows a number.
    pub unit: Option<&'static str>,
    /// Whether it is a stop word with a meaning here: "type I", "A+", "IM".
    pub is_designation: bool,
    pub capital_count: usize,
}

impl Token {
    pub fn get_sign(&self) -> Option<char> {
        self.written_sign.or(self.named_sign)
    }

    pub fn is_negative(&self) -> bool {
        self.is_sign_leading && self.written_sign == Some('-')
    }

    /// Returns whether it may be the decimals of a number without its leading zero.
    pub fn may_lack_zero(&self) -> bool {
        self.may_be_decimals && self.spaced_number.is_none()
    }

    pub fn is_numeric(&self) -> bool {
        self.text.starts_with(is_digit)
    }

    /// Returns whether it has the form of `E11.9`. After a longer word, the digits can be a dose.
    pub fn is_code(&self) -> bool {
        matches!(self.text.as_bytes(), [b'a'..=b'z', b'0'..=b'9', b'0'..=b'9', ..])
    }

    /// Returns the words under which every revision of the index has this token.
    pub fn list_index_words(&self) -> &[String] {
        if self.parts.is_empty() { std::slice::from_ref(&self.text) } else { &self.parts }
    }

    /// Returns whether this word excludes an otherwise equal `other`, as "O-" excludes "O+", "-20" excludes "20", and
    /// "5 mg" excludes "5 ml".
    pub fn contradicts(&self, other: &Self) -> bool {
        let excludes_sign = |token: &Self, other: &Self| {
            token.is_negative() && !token.is_sign_doubtful && !other.is_negative() && other.adjacent_sign != Some('-')
        };
        self.get_sign().or(self.detached_sign).zip(other.get_sign()).is_some_and(|(left, right)| left != right)
            || excludes_sign(self, other)
            || excludes_sign(other, self)
            || self.unit.zip(other.unit).is_some_and(|(left, right)| !is_same_word(left, right))
    }

    /// Returns whether a match must have the typed sign. After an ordinary word or a number, it may be punctuation.
    pub fn requires_sign(&self) -> bool {
        match self.written_sign {
            Some(sign) if self.is_numeric() => self.is_sign_leading && sign != '+',
            Some(_) => self.text.len() <= 2 || self.text.contains(is_digit),
            None => false,
        }
    }

    pub fn has_same_number(&self, other: &Self) -> bool {
        let is_comparable =
            || self.is_numeric() == other.is_numeric() || !(self.has_fixed_notation || other.has_fixed_notation);
        self.number.is_some() && self.number == other.number && is_comparable()
    }

    /// Returns the digits for a Roman or non-ASCII numeral, and the Roman numeral for digits.
    pub fn respell_number(&self) -> Option<String> {
        let number = self.number?;
        if self.text == number.to_string() { format_roman_numeral(number) } else { Some(number.to_string()) }
    }

    /// Returns `text` with `sign` on the side where this token has its sign.
    pub fn attach_sign(&self, text: &str, sign: Option<char>) -> String {
        let mut signed = text.to_owned();
        if self.may_lack_zero() {
            signed.insert_str(0, ARABIC_COMMA);
        }
        if sign.is_some() && self.is_sign_doubtful {
            signed = [DOUBTFUL_SIGN, text, DEGREE_UNITS[0]].concat();
        } else if let Some(sign) = sign {
            signed.insert(if self.is_sign_leading { 0 } else { text.len() }, sign);
        }
        signed
    }

    /// Returns the term of the list that has a number or a designation as a whole, a code without its dots, or a
    /// word without its [`OPTIONAL_MARKS`], since revision 4.
    pub fn get_whole_term(&self) -> Option<String> {
        if self.is_designation || (self.text == "a" && self.named_sign.is_some()) {
            return Some(self.attach_sign(&self.text, self.get_sign()));
        } else if self.is_code() && self.text.contains('.') {
            return Some(self.text.replace('.', ""));
        } else if self.text.contains(OPTIONAL_MARKS) {
            return Some(self.text.replace(OPTIONAL_MARKS, ""));
        }
        let (number, suffix) = split_quantity(&self.text)?;
        (!suffix.is_empty() || !self.parts.is_empty()).then(|| normalize_number(number))
    }
}

/// Returns whether two folded words differ only in notation.
pub(crate) fn is_same_word(word: &str, other: &str) -> bool {
    let [letters, other_letters] =
        [word, other].map(|text| text.chars().filter(|character| !OPTIONAL_MARKS.contains(character)));
    let [number, other_number] = [word, other].map(|text| {
        let number = MICROGRAM_SYMBOLS.iter().find_map(|symbol| text.strip_suffix(symbol));
        number.filter(|number| number.is_empty() || number.ends_with(is_digit))
    });
    letters.eq(other_letters) || (number.is_some() && number == other_number)
}

pub(crate) fn split_tokens(text: &str) -> Vec<Token> {
    split_revision_tokens(text, u8::MAX)
}

/// Returns the tokens that an index of `revision` has for `text`.
pub(crate) fn split_revision_tokens(text: &str, revision: u8) -> Vec<Token> {
    let has_all_notations = revision >= SIGN_NOTATION_REVISION;
    let decomposed = if text.is_ascii() && !text.contains(['\'', '`']) {
        text
    } else {
        &decompose_text(&mark_number_separators(text))
    };
    let (mut tokens, spans) = split_unsigned_tokens(decomposed);
    if tokens.is_empty() {
        return split_words(text).into_iter().map(|text| Token { text, ..Token::default() }).collect();
    }
    for index in 1..tokens.len() {
        let (previous, text) = (&*tokens[index - 1].text, &*tokens[index].text);
        let separator = decomposed[spans[index - 1].end..spans[index].start].trim_matches(' ');
        // The separator of "2 .5" is inside the second token.
        let leading_separator = [".", ",", "\u{66B}"]
            .into_iter()
            .find(|mark| separator.is_empty() && decomposed[spans[index].start..].starts_with(mark));
        let (separator, text) = leading_separator.zip(text.strip_prefix("0.")).unwrap_or((separator, text));
        let is_other_dot = OTHER_DOTS.contains(&separator);
        let infix = find_infix(previous, if is_other_dot { "." } else { separator }, text, "");
        let may_be_decimals = infix == Some(".")
            && parse_digits(previous).is_some()
            && (previous == "0" || leading_separator.is_some() || ![",", ARABIC_COMMA, "・"].contains(&separator));
        let is_dilution = previous == "in" && index > 1 && tokens[index - 2].text == "1" && text.starts_with(is_digit);
        let number =
            if is_dilution { Some(["1:", text].concat()) } else { infix.map(|infix| [previous, infix, text].concat()) };
        if number.is_some() {
            tokens[index].spaced_source = decomposed[spans[index - 1].end..spans[index].end].to_owned();
        }
        tokens[index].spaced_number = number.map(|number| normalize_number(&number));
        tokens[index].may_be_decimals = may_be_decimals;
    }
    let sign_text = if has_all_notations { &decomposed.to_ascii_lowercase() } else { decomposed };
    for (token, span) in tokens.iter_mut().zip(&spans) {
        token.may_be_decimals |= has_all_notations
            && token.is_numeric()
            && decomposed[..span.start].strip_suffix(ARABIC_COMMA).is_some_and(can_start_number);
        let leading_sign = token.is_numeric().then(|| find_leading_sign(&decomposed[..span.start])).flatten();
        token.is_sign_leading = leading_sign.is_some();
        token.written_sign = leading_sign.or_else(|| find_trailing_sign(&token.text, &sign_text[span.end..]));
        token.detached_sign = find_detached_sign(&token.text, &decomposed[span.end..]);
        token.unit = decomposed[span.end..].trim_start().starts_with('%').then_some("%");
        if !token.parts.is_empty() {
            token.text = normalize_number(&token.text);
        }
    }
    if has_all_notations {
        mark_possible_signs(&mut tokens, &spans, decomposed);
    }
    // "O-ve" is one token.
    tokens.dedup_by(|next, token| next.text == "ve" && token.written_sign.is_some() && !token.is_sign_doubtful);
    let has_lowercase = decomposed.contains(|character: char| character.is_ascii_lowercase());
    for index in 0..tokens.len() {
        let get_text = |index: usize| tokens.get(index).map(|token| &*token.text);
        let is_one_of = |word: &str, words: &[&str]| {
            words.contains(&word.strip_suffix('s').unwrap_or(word)) || words.contains(&word)
        };
        let (word, next) = (&*tokens[index].text, get_text(index + 1).unwrap_or_default());
        let follows_label = get_text(index.wrapping_sub(1)).is_some_and(|previous| is_one_of(previous, &LABEL_WORDS));
        // "O Rh negative" is "O-".
        let precedes_rh = has_all_notations && BLOOD_GROUPS.contains(&word) && ["rh", "rhd", "rhesus"].contains(&next);
        let rh_sign = tokens[index + 1..]
            .iter()
            .take(if precedes_rh { 3 } else { 0 })
            .find_map(|token| token.written_sign.filter(|_| !token.is_sign_leading).or(parse_sign_word(&token.text)));
        let named_sign = parse_sign_word(next).or(rh_sign);
        let is_blood_group = word == "a"
            && named_sign.is_some()
            && get_text(index + 2).is_none_or(|later| is_stop_word(later) || is_one_of(later, &BLOOD_GROUP_WORDS));
        let is_acronym =
            has_lowercase && word.len() > 1 && tokens[index].capital_count == word.len() && is_stop_word(word);
        let is_designation = is_acronym
            || (matches!(word, "a" | "i")
                && (follows_label
                    || is_blood_group
                    || rh_sign.is_some()
                    || tokens[index].written_sign.or(tokens[index].detached_sign).is_some()));
        // A letter after a name or before another script may be a numeral: "MPS I", "I型".
        // The "x" of "2 x 5" and the pronoun "i" are none.
        let follows_name = get_text(index.wrapping_sub(1)).is_some_and(|previous| {
            !is_stop_word(previous) && !previous.starts_with(is_digit) && !UNITS.contains(&previous)
        });
        let is_known_numeral = follows_label || (word.len() > 1 && word != "iv");
        let may_be_numeral = follows_label
            || word.len() > 1
            || ((follows_name || !next.is_ascii()) && (word != "i" || tokens[index].capital_count > 0));
        let number = parse_digits(word).or_else(|| parse_roman_numeral(word).filter(|_| may_be_numeral));
        let ends_clause = tokens.get(index + 1).is_none_or(|next| next.starts_clause);
        let unit_text =
            split_quantity(word).map(|(_, suffix)| if suffix.is_empty() && !ends_clause { next } else { suffix });
        let unit = UNITS.into_iter().find(|&unit| Some(unit) == unit_text);
        let unit = tokens[index].unit.or(unit);
        let has_fixed_notation =
            unit.is_some() || (number.is_some() && !word.starts_with(is_digit) && !is_known_numeral);
        let token = &mut tokens[index];
        token.has_fixed_notation = has_fixed_notation;
        (token.named_sign, token.is_designation, token.number, token.unit) = (named_sign, is_designation, number, unit);
    }
    tokens
}

/// Records each `+` or `-` beside a token without a sign, unless it joins two words of a script with spaces.
fn mark_possible_signs(tokens: &mut [Token], spans: &[Range<usize>], decomposed: &str) {
    for (index, span) in spans.iter().enumerate() {
        let (preceding, following) = (&decomposed[..span.start], &decomposed[span.end..]);
        if tokens[index].written_sign.is_some() {
            continue;
        } else if !tokens[index].is_numeric() {
            tokens[index].adjacent_sign = find_spaced_sign(following);
            continue;
        }
        let mut characters = preceding.trim_end().chars();
        let Some(sign) = characters.next_back().and_then(parse_sign) else { continue };
        let previous = characters.next_back().unwrap_or(' ');
        // "5 - 12" and "2度-8度".
        let ends_range = match &tokens[..index] {
            _ if previous != ' ' && !previous.is_alphanumeric() => false,
            [.., first] if first.text.ends_with(is_digit) && first.is_numeric() => true,
            [.., first, unit] => first.is_numeric() && tokens.get(index + 1).is_some_and(|next| next.text == unit.text),
            _ => false,
        };
        if ends_range || (previous.is_alphanumeric() && !is_unspaced_script(previous)) {
            continue;
        }
        let token = &mut tokens[index];
        let has_degrees = DEGREE_UNITS.iter().any(|unit| following.trim_start().starts_with(unit));
        if sign == '-' && has_degrees && is_unspaced_script(previous) {
            (token.written_sign, token.is_sign_leading, token.is_sign_doubtful) = (Some(sign), true, true);
        } else {
            token.adjacent_sign = Some(sign);
        }
    }
}

/// Thai, Lao, Tibetan, Burmese, Khmer, Chinese and Japanese, with their punctuation.
fn is_unspaced_script(character: char) -> bool {
    matches!(character, '\u{E00}'..='\u{109F}' | '\u{1780}'..='\u{17FF}' | '\u{3001}'..='\u{9FFF}')
}

/// Joins the words of each number. Also returns the byte range of each token in `decomposed`.
fn split_unsigned_tokens(decomposed: &str) -> (Vec<Token>, Vec<Range<usize>>) {
    let (mut tokens, mut spans) = (Vec::<Token>::new(), Vec::<Range<usize>>::new());
    visit_word_spans(decomposed, |word, capital_count, mut span| {
        if let Some((token, previous)) = tokens.last_mut().zip(spans.last_mut())
            && let Some(infix) =
                find_infix(&token.text, &decomposed[previous.end..span.start], word, &decomposed[span.start..])
        {
            if token.parts.is_empty() {
                token.parts.push(token.text.clone());
            }
            token.parts.push(word.to_owned());
            token.text.extend([infix, word]);
            previous.end = span.end;
            return;
        }
        if let Some((token, previous)) = tokens.last_mut().zip(spans.last_mut())
            && OTHER_APOSTROPHES.contains(&&decomposed[previous.end..span.start])
            && CONTRACTION_SUFFIXES.contains(&word)
        {
            token.text.push_str(word);
            previous.end = span.end;
            return;
        }
        let mut token = Token { text: word.to_owned(), capital_count, ..Token::default() };
        if let Some((last, previous)) = tokens.last().zip(spans.last()).filter(|_| token.is_numeric()) {
            // The number of "Omega-3" belongs to the name.
            let name = decomposed[..previous.start].strip_suffix(['-', '\u{2010}']);
            token.is_digit_group = &decomposed[previous.end..span.start] == " "
                && is_digit_group(&last.text, word)
                && last.list_index_words()[0].chars().count() <= 3
                && !name.is_some_and(|name| name.ends_with(char::is_alphabetic));
            token.preceding_number = parse_digits(&last.text[last.text.trim_end_matches(is_digit).len()..]);
        }
        // ".5" is "0.5".
        if token.is_numeric()
            && let Some(preceding) = decomposed[..span.start].strip_suffix(['.', ',', '\u{66B}'])
            && (can_start_number(preceding) || preceding.ends_with(|last| parse_sign(last).is_some()))
        {
            (token.text, token.parts, span.start) = (["0.", word].concat(), vec![word.to_owned()], preceding.len());
        }
        token.starts_clause = spans.last().is_some_and(|previous| {
            let separator = &decomposed[previous.end..span.start];
            separator.contains(['.', ',', ';', ':', '!', '?', '\n', '—'])
                || (separator.contains(['-', '–']) && separator.contains(' '))
        });
        tokens.push(token);
        spans.push(span);
    });
    (tokens, spans)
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

/// `following` is the text after `word`.
fn find_trailing_sign(word: &str, following: &str) -> Option<char> {
    let mut characters = following.trim_start_matches([' ', '(']).chars();
    let sign = parse_sign(characters.next()?)?;
    let remainder = characters.as_str();
    let is_sign = if following.starts_with([' ', '(']) {
        // Elsewhere, a detached sign is a dash or a conjunction.
        remainder.strip_prefix("ve").is_some_and(|later| !later.starts_with(char::is_alphanumeric))
            || remainder.trim_start().chars().next().is_none_or(|next| matches!(next, ')' | ',' | '/' | '?'))
    } else {
        // A hyphen joins two words, except in "O-ve", "O-型" and "ER-HER2+".
        let remainder = remainder.strip_prefix("ve").unwrap_or(remainder);
        let next_word = remainder.split(|character: char| !character.is_alphanumeric()).next().unwrap_or_default();
        // Thai and the East Asian scripts start at U+0E00.
        sign == '+'
            || next_word.is_empty()
            || ((BLOOD_GROUPS.contains(&word) || RECEPTORS.contains(&word)) && next_word >= "\u{E00}")
            || (RECEPTORS.contains(&word) && RECEPTORS.iter().any(|other| other.eq_ignore_ascii_case(next_word)))
    };
    is_sign.then_some(sign)
}

/// `following` is the text after `word`.
fn find_detached_sign(word: &str, following: &str) -> Option<char> {
    find_spaced_sign(following).filter(|_| BLOOD_GROUPS.contains(&word) || RECEPTORS.contains(&word))
}

fn find_spaced_sign(following: &str) -> Option<char> {
    let mut characters = following.strip_prefix(' ')?.chars();
    parse_sign(characters.next()?).filter(|_| characters.next() == Some(' '))
}

/// Returns whether a sign or a decimal separator after `preceding` belongs to the next number, and is no punctuation.
fn can_start_number(preceding: &str) -> bool {
    // Languages differ in which quotation marks open, so the character before them decides. Thai and the East Asian
    // scripts, from U+0E00, have no space there, so a straight mark opens after an even number of its kind.
    let opens_quotation = || {
        let is_unpaired = |mark: char| preceding.ends_with(mark) && preceding.matches(mark).count() % 2 == 1;
        preceding.ends_with(['“', '‘', '„', '«', '‹']) || ['"', '\'', '`'].into_iter().any(is_unpaired)
    };
    let unquoted = preceding.trim_end_matches(|character| QUOTATION_MARKS.contains(character));
    unquoted.chars().next_back().is_none_or(|last| {
        last.is_whitespace()
            || "([{<>≤≥=~/:;,—¿¡「『【《〈〔〖〝".contains(last)
            || (last >= '\u{E00}' && opens_quotation())
    })
}

/// `preceding` is the text before a number.
fn find_leading_sign(preceding: &str) -> Option<char> {
    let mut characters = preceding.chars();
    match preceding.trim_end_matches([' ', '=']).chars().next_back()? {
        '<' | '≤' => Some('<'),
        '>' | '≥' => Some('>'),
        _ => parse_sign(characters.next_back()?).filter(|_| can_start_number(characters.as_str())),
    }
}

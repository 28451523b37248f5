//! Words with their signs, units and numeric values. Keywords, designations and numbers are indexed as tokens, so a
//! change to a token's text or sign needs a new [`crate::vocabulary::INDEX_REVISION`].

use std::ops::Range;

use crate::number::{
    ARABIC_COMMA, find_infix, format_roman_numeral, is_digit, is_digit_group, mark_number_separators, normalize_number,
    parse_digits, parse_roman_numeral, separate_number_lists, split_quantity,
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

const DEGREE_UNITS: [&str; 7] = ["°", "度", "摄氏", "摄氏度", "攝氏", "攝氏度", "องศา"];

/// A number before one of these words or [`DEGREE_UNITS`], or after one of [`SIGNED_SCALES`], can be negative.
const SIGNED_UNITS: [&str; 6] = ["c", "celsius", "degree", "degrees", "f", "sd"];
const SIGNED_SCALES: [&str; 9] = ["score", "t值", "t値", "t评分", "tスコア", "z值", "z値", "z评分", "zスコア"];

/// A dash before a dose in these units contradicts other signs, but matches a dose without one.
const DOSE_UNITS: [&str; 7] = ["iu", "mcg", "mg", "ug", "μg", "мг", "мкг"];

/// A letter after these is no blood group.
const LETTERED_NAMES: [&str; 6] = ["flu", "hep", "hepatitis", "influenza", "strep", "vitamin"];

/// Before these, "A rhesus negative" starts with an article.
const PERSON_WORDS: [&str; 9] = ["baby", "child", "father", "mom", "mother", "mum", "patient", "person", "woman"];

/// The revision of the tokens that a reader compares. It exceeds that of every index.
const READER_REVISION: u8 = u8::MAX;

const RH_WORDS: [&str; 3] = ["rh", "rhd", "rhesus"];

/// The blood groups that precede a numeral, in Latin and in Cyrillic letters: "A(II)".
const NUMBERED_BLOOD_GROUPS: [&str; 9] = ["0", "a", "ab", "b", "o", "а", "ав", "в", "о"];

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
    /// Whether it is a temperature or a score. Unlike a dose or an age, these can be negative.
    pub is_signed_quantity: bool,
    /// Whether it may follow a decimal separator: "0. 5", "2 .5", "2。5", "،5".
    pub may_be_decimals: bool,
    /// The sign that the next word names, as in "HER2-negative", or the minus of a dose: "-1 mg".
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

    fn has_dose_unit(&self) -> bool {
        self.unit.is_some_and(|unit| DOSE_UNITS.contains(&unit))
    }

    /// Returns the minus of "-1 mg", which [`split_tokens`] removes from `written_sign`.
    pub fn get_dose_sign(&self) -> Option<char> {
        self.named_sign.filter(|&sign| sign == '-' && self.adjacent_sign == Some('-') && self.has_dose_unit())
    }

    /// Returns whether `other` is this word with its `adjacent_sign` as a sign.
    pub fn has_adjacent_sign_of(&self, other: &Self) -> bool {
        self.adjacent_sign.is_some() && self.adjacent_sign == other.get_sign() && self.text == other.text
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

/// Returns the tokens that a reader compares. An index has the same words, but can have other signs and designations.
pub(crate) fn split_tokens(text: &str) -> Vec<Token> {
    let mut tokens = split_revision_tokens(text, READER_REVISION);
    resolve_blood_groups(&mut tokens);
    for token in &mut tokens {
        if token.is_negative() && token.has_dose_unit() {
            (token.written_sign, token.is_sign_leading, token.is_sign_doubtful) = (None, false, false);
            (token.named_sign, token.adjacent_sign) = (Some('-'), Some('-'));
        }
    }
    tokens
}

/// Returns the sign of the Rh factor that starts `tokens`, and the tokens after that sign.
pub(crate) fn find_rh_sign(tokens: &[Token]) -> Option<(char, &[Token])> {
    tokens.first().filter(|first| RH_WORDS.contains(&&*first.text))?;
    tokens.iter().take(3).enumerate().find_map(|(index, token)| {
        let sign = token.written_sign.filter(|_| !token.is_sign_leading).or(parse_sign_word(&token.text))?;
        Some((sign, &tokens[index + 1..]))
    })
}

/// Corrects the letters that were or were not read as a blood group with a sign, from their context.
fn resolve_blood_groups(tokens: &mut [Token]) {
    // The "positive" of "ER positive" describes no other word. A lowercase "a" can be an article.
    let has_own_sign = |token: &Token| {
        [&BLOOD_GROUPS[..], &RECEPTORS, &RH_WORDS].iter().any(|names| names.contains(&&*token.text))
            && (token.text != "a" || token.capital_count > 0)
    };
    let has_positive_word = tokens.iter().enumerate().any(|(index, token)| {
        parse_sign_word(&token.text) == Some('+')
            && (token.starts_clause || !tokens[..index].last().is_some_and(has_own_sign))
    });
    for index in 0..tokens.len() {
        let (preceding, [token, following @ ..]) = tokens.split_at_mut(index) else { break };
        let previous = preceding.last().filter(|_| !token.starts_clause);
        // The dash is punctuation in "Hepatitis B - tests" and in "Rh - what to do if positive".
        if has_positive_word || previous.is_some_and(|previous| LETTERED_NAMES.contains(&&*previous.text)) {
            token.detached_sign = token.detached_sign.filter(|&sign| sign == '+');
        }
        if let [numeral, remainder @ ..] = following
            && let Some((sign, _)) = find_rh_sign(remainder)
            && ["i", "ii", "iii", "iv"].contains(&&*numeral.text)
            && NUMBERED_BLOOD_GROUPS.contains(&&*token.text)
        {
            (token.named_sign, token.is_designation) = (Some(sign), token.text == "a");
        }
        // No article precedes the plural in "A positive patients".
        let is_plural = |noun: &Token| noun.text.strip_suffix('s').is_some_and(|noun| PERSON_WORDS.contains(&noun));
        if token.text == "a" && token.capital_count > 0 && token.named_sign.is_some() {
            token.is_designation |= following.get(1).is_some_and(is_plural);
        }
        let Some((_, remainder)) = find_rh_sign(following) else { continue };
        if token.written_sign.is_some() || previous.is_some_and(|previous| is_one_of(&previous.text, &LABEL_WORDS)) {
            continue;
        }
        let (is_capital, next) = (token.capital_count > 0, remainder.first().filter(|next| !next.starts_clause));
        let is_ordinary_word = match (&*token.text, previous) {
            // "For a Rh negative patient", also in title case.
            ("a", Some(previous)) if is_stop_word(&previous.text) => !is_capital || previous.capital_count > 0,
            ("a", Some(_)) if is_capital => false,
            ("a", None) if is_capital => next.is_some_and(|next| PERSON_WORDS.contains(&&*next.text)),
            ("a", _) => !can_follow_blood_group(next),
            // The Spanish "Rh+ o Rh-" and the Portuguese "o Rh-".
            ("o", _) if !is_capital => {
                previous.is_some_and(|previous| previous.written_sign.is_some())
                    || (following[0].capital_count > 0 && following[0].written_sign.is_some())
            }
            _ => false,
        };
        if is_ordinary_word {
            // A capital can still be the group, so it matches a typed "A-" as a stop word.
            (token.named_sign, token.is_designation) = (token.named_sign.filter(|_| is_capital), false);
        }
    }
}

/// Returns whether "a negative" is a blood group before `next`, which is `None` at the end.
fn can_follow_blood_group(next: Option<&Token>) -> bool {
    next.is_none_or(|next| is_stop_word(&next.text) || is_one_of(&next.text, &BLOOD_GROUP_WORDS))
}

/// Returns whether `words` has `word` or its singular.
fn is_one_of(word: &str, words: &[&str]) -> bool {
    words.contains(&word.strip_suffix('s').unwrap_or(word)) || words.contains(&word)
}

/// Returns the tokens that an index of `revision` has for `text`.
pub(crate) fn split_revision_tokens(text: &str, revision: u8) -> Vec<Token> {
    let has_all_notations = revision >= SIGN_NOTATION_REVISION;
    let decomposed = if text.is_ascii() && !text.contains(['\'', '`']) {
        text
    } else {
        &decompose_text(&mark_number_separators(text))
    };
    let separated = (revision == READER_REVISION).then(|| separate_number_lists(decomposed)).flatten();
    let decomposed = separated.as_deref().unwrap_or(decomposed);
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
        // A comma starts decimals only in a dose below 1: "0, 5 mg", but not "days 0, 3, 7".
        let is_dose = || {
            let unit = text.trim_start_matches(is_digit);
            let unit = tokens.get(index + 1).filter(|_| unit.is_empty()).map_or(unit, |next| &next.text);
            UNITS.contains(&unit) || decomposed[spans[index].end..].trim_start().starts_with('%')
        };
        let may_be_decimals = infix == Some(".")
            && parse_digits(previous).is_some()
            && (leading_separator.is_some()
                || ![",", ARABIC_COMMA, "・"].contains(&separator)
                || (previous == "0" && is_dose()));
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
        let (word, next) = (&*tokens[index].text, get_text(index + 1).unwrap_or_default());
        let follows_label = get_text(index.wrapping_sub(1)).is_some_and(|previous| is_one_of(previous, &LABEL_WORDS));
        // "O Rh negative" is "O-".
        let rh_sign = find_rh_sign(&tokens[index + 1..])
            .filter(|_| has_all_notations && BLOOD_GROUPS.contains(&word))
            .map(|(sign, _)| sign);
        let named_sign = parse_sign_word(next).or(rh_sign);
        let is_blood_group = word == "a" && named_sign.is_some() && can_follow_blood_group(tokens.get(index + 2));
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
        let token = &mut tokens[index];
        if !token.is_numeric() {
            token.adjacent_sign = find_spaced_sign(following).filter(|_| token.written_sign.is_none());
            continue;
        }
        let unit = decomposed[span.start..].trim_start_matches(|next| is_digit(next) || matches!(next, '.' | ','));
        let unit = unit.trim_start();
        let name = preceding.trim_end_matches(|last| last == ' ' || parse_sign(last).is_some());
        token.is_signed_quantity = is_signed_quantity(name, unit);
        let mut characters = preceding.trim_end().chars();
        let sign = characters.next_back().and_then(parse_sign).filter(|_| token.written_sign.is_none());
        let Some(sign) = sign else { continue };
        let previous = characters.next_back().unwrap_or(' ');
        // "5 - 12", "2度-8度" and "2摄氏度-8度".
        let ends_range = (previous == ' ' || previous.is_alphanumeric())
            && name.rsplit_once(is_digit).is_some_and(|(_, first_unit)| {
                let first_unit = first_unit.trim_start();
                unit.starts_with(first_unit) || DEGREE_UNITS.contains(&first_unit)
            });
        if ends_range || (previous.is_alphanumeric() && !is_unspaced_script(previous)) {
            continue;
        }
        let is_doubtful_sign = token.is_signed_quantity && is_unspaced_script(previous);
        if sign == '-' && is_doubtful_sign {
            (token.written_sign, token.is_sign_leading, token.is_sign_doubtful) = (Some(sign), true, true);
        } else {
            token.adjacent_sign = Some(sign);
            // The plus of "身長+2SD" does not belong to the word.
            if let Some(word) = tokens[..index].last_mut().filter(|_| is_doubtful_sign && previous.is_alphanumeric()) {
                word.written_sign = None;
            }
        }
    }
}

/// `name` is the text before a number and its sign, and `unit` the text after the number.
fn is_signed_quantity(name: &str, unit: &str) -> bool {
    let unit_word = unit.split(|next: char| !next.is_ascii_alphanumeric()).next().unwrap_or_default();
    let is_scale = |scale: &&str| {
        name.split_at_checked(name.len().saturating_sub(scale.len())).is_some_and(|(prefix, suffix)| {
            // "Ct值" is not "T值".
            suffix.eq_ignore_ascii_case(scale)
                && (scale.is_ascii() || !prefix.ends_with(|last: char| last.is_ascii_alphabetic()))
        })
    };
    DEGREE_UNITS.iter().any(|degrees| unit.starts_with(degrees))
        || SIGNED_UNITS.iter().any(|other| other.eq_ignore_ascii_case(unit_word))
        || SIGNED_SCALES.iter().any(is_scale)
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

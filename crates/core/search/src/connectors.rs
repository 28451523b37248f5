//! A dash or a range mark between a word and a number. The dash may be a hyphen or a minus sign, so it belongs to that word.
//!
//! A typed connector is exact only after the same word. For the order of hits, the characters decide. The dash is a hyphen
//! before a dose, and the end of a name in a script with spaces ("SGLT-2"). Otherwise it is a minus sign ("保存温度-70度").

use crate::boundaries::is_unspaced_script;
use crate::token::Token;

/// Returns whether two numbers follow the same word. In a script without spaces, one word may end the other.
pub(crate) fn follow_same_word(token: &Token, other: &Token) -> bool {
    let (word, other_word) = (&*token.previous_word, &*other.previous_word);
    let ends_with = |word: &str, suffix: &str| suffix.starts_with(is_unspaced_script) && word.ends_with(suffix);
    word == other_word || ends_with(word, other_word) || ends_with(other_word, word)
}

/// Returns whether a dash joins a word to the dose `token`: "布洛芬-200mg".
pub(crate) fn has_dose_hyphen(token: &Token) -> bool {
    token.follows_hyphen && token.is_dose
}

/// Returns whether a dash joins a word of a script with spaces to the number `token`: "SGLT-2".
pub(crate) fn has_name_hyphen(token: &Token) -> bool {
    token.follows_hyphen && !token.is_dose && !token.previous_word.ends_with(is_unspaced_script)
}

/// Returns whether one of two doses has a hyphen, and they differ in no sign but that hyphen.
pub(crate) fn differ_at_most_in_dose_hyphen(token: &Token, other: &Token) -> bool {
    let is_unsigned = |token: &Token| token.leading_sign.is_none() || has_dose_hyphen(token);
    (has_dose_hyphen(token) || has_dose_hyphen(other))
        && [token, other].into_iter().all(is_unsigned)
        && token.has_same_trailing_signs(other)
}

/// Returns whether a connector ties the typed `token`, or the dose `other`, to a word that the other one does not follow.
fn has_other_connected_word(token: &Token, other: &Token) -> bool {
    let is_connected = token.follows_hyphen || token.ends_range || has_dose_hyphen(other);
    is_connected && !token.previous_word.is_empty() && !follow_same_word(token, other)
}

/// Like [`has_other_connected_word`], but false for the hyphen of a dose, and where both dashes can be minus signs.
pub(crate) fn is_misplaced(token: &Token, other: &Token) -> bool {
    let can_be_negative = |token: &Token| token.leading_sign == Some('-') && !token.is_dose;
    has_other_connected_word(token, other)
        && (token.ends_range || !differ_at_most_in_dose_hyphen(token, other))
        && !(can_be_negative(token) && can_be_negative(other) && !has_name_hyphen(other))
}

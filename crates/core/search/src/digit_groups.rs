//! Numbers whose digits are written in groups of three: `2 500`, `2,500` and `2.500`.

use std::ops::Range;

use crate::matching::{Grade, grade_signs};
use crate::number::{join_digit_groups, split_quantity};
use crate::token::{Token, is_same_word};

/// One number, if every space or dot before three digits separates thousands.
pub(crate) struct GroupedNumber<'a> {
    pub token_indexes: Range<usize>,
    /// The index of the token that has `unit`.
    pub unit_index: usize,
    /// The letters after the digits, or else the next word.
    unit: &'a str,
    digits: String,
    has_dot: bool,
    first_token: &'a Token,
    last_token: &'a Token,
}

impl GroupedNumber<'_> {
    /// Returns the grade of `other` for this typed number, if they have the same digits but may have other tokens. It
    /// is at most `Partial` if the match is ambiguous.
    pub fn grade_match(&self, other: &Self) -> Option<Grade> {
        let is_ambiguous = self.is_ambiguous_with(other);
        let has_several_tokens = self.token_indexes.len() > 1 || other.token_indexes.len() > 1;
        if self.digits != other.digits || !(is_ambiguous || has_several_tokens) {
            return None;
        }
        let requires_unit = self.has_attached_unit() || self.last_token.unit.and(other.last_token.unit).is_some();
        let grade = grade_signs(self.first_token, other.first_token);
        (grade > Grade::Contradicted && (!requires_unit || self.has_same_unit(other))).then_some(if is_ambiguous {
            grade.min(Grade::Partial)
        } else {
            grade
        })
    }

    /// Returns whether only one of the numbers has a dot, which can be a decimal separator.
    pub fn is_ambiguous_with(&self, other: &Self) -> bool {
        self.has_dot != other.has_dot
    }

    pub fn has_attached_unit(&self) -> bool {
        self.token_indexes.contains(&self.unit_index)
    }

    pub fn has_same_unit(&self, other: &Self) -> bool {
        !self.unit.is_empty() && !other.unit.is_empty() && is_same_word(self.unit, other.unit)
    }
}

pub(crate) fn list_grouped_numbers<'a>(tokens: &[&'a Token]) -> Vec<GroupedNumber<'a>> {
    let mut numbers = Vec::<GroupedNumber>::new();
    for (index, &token) in tokens.iter().enumerate() {
        let Some((text, suffix)) = split_quantity(&token.text) else { continue };
        let Some(digits) = join_digit_groups(text) else { continue };
        let next_word = tokens.get(index + 1).filter(|next| !next.is_numeric()).map_or("", |next| &next.text);
        let (unit, unit_index) = if suffix.is_empty() { (next_word, index + 1) } else { (suffix, index) };
        let mut number = GroupedNumber {
            token_indexes: index..index + 1,
            unit_index,
            unit,
            digits,
            has_dot: text.contains('.'),
            first_token: token,
            last_token: token,
        };
        if let Some(previous) = numbers.pop_if(|last| token.is_digit_group && last.token_indexes.end == index) {
            number.token_indexes.start = previous.token_indexes.start;
            number.digits = previous.digits + &number.digits;
            number.first_token = previous.first_token;
        }
        numbers.push(number);
    }
    numbers
}

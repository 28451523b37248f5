//! The declared formats of phone numbers. No rule tells an extension or a second number from the digits of the first.

use anyhow::{Result, ensure};

/// The limit of ITU-T E.164.
const MAX_DIGIT_COUNT: usize = 15;
const DIGIT_PLACEHOLDER: char = '#';
const SEPARATORS: &str = " ()-./";

/// The text of one whole number, in which `#` matches any digit.
#[derive(Clone, Debug)]
pub struct PhoneFormat(String);

impl PhoneFormat {
    pub(super) fn parse(text: &str) -> Result<Self> {
        let is_digit = |character: &char| character.is_ascii_digit() || *character == DIGIT_PLACEHOLDER;
        let characters = text.strip_prefix('+').unwrap_or(text).chars();
        ensure!(
            characters.clone().all(|character| is_digit(&character) || SEPARATORS.contains(character))
                && (1..=MAX_DIGIT_COUNT).contains(&characters.filter(is_digit).count()),
            "expected 1 to {MAX_DIGIT_COUNT} digits or {DIGIT_PLACEHOLDER}, with only a leading + and the separators {SEPARATORS:?}"
        );
        Ok(Self(text.into()))
    }

    /// Returns the `tel:` URL of `phone` if it has this format. In `+44 (0)20`, the zero is not dialled, so it has none.
    pub(super) fn create_url(&self, phone: &str) -> Option<String> {
        let is_match = phone.len() == self.0.len()
            && phone.chars().zip(self.0.chars()).all(|(character, expected)| match expected {
                DIGIT_PLACEHOLDER => character.is_ascii_digit(),
                _ => character == expected,
            });
        (is_match && !(phone.starts_with('+') && phone.contains("(0")))
            .then(|| format!("tel:{}", phone.replace(|character| SEPARATORS.contains(character), "")))
    }
}

//! What an editor declares about a value: its format and its language.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::TableError;

/// RFC 5646 asks that tags of this length be accepted.
pub const MAX_LANGUAGE_BYTES: usize = 35;

/// Starts the stored keyword that holds a [`Declaration`]. That keyword has only control characters, in which no
/// release finds a word.
const KEYWORD_PREFIX: [u8; 2] = [0x0E, 0x01];
/// Each byte of the language is stored as two characters: this one plus each hexadecimal digit.
const ZERO_DIGIT: u8 = 0x10;

/// How a value is to be read. The discriminants are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ValueFormat {
    Text = 2,
    Markdown = 3,
    Html = 4,
    Json = 5,
}

/// The stored code of an undeclared format.
const UNDECLARED_CODE: u8 = 1;

/// A well-formed BCP 47 tag in its conventional letter case, such as `pt-BR`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct LanguageTag([u8; MAX_LANGUAGE_BYTES]);

/// Each field is `None` unless an editor has declared it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Declaration {
    #[serde(rename = "value_format", default, skip_serializing_if = "Option::is_none")]
    pub format: Option<ValueFormat>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub language: Option<LanguageTag>,
}

impl ValueFormat {
    pub const ALL: [Self; 4] = [Self::Text, Self::Markdown, Self::Html, Self::Json];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Text => "text",
            Self::Markdown => "markdown",
            Self::Html => "html",
            Self::Json => "json",
        }
    }
}

impl LanguageTag {
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a tag is ASCII").trim_end_matches('\0')
    }

    /// Checks only the length and the characters, which keeps the grammar out of readers' downloads.
    fn from_ascii(text: &[u8]) -> Option<Self> {
        let mut bytes = [0; MAX_LANGUAGE_BYTES];
        bytes.get_mut(..text.len())?.copy_from_slice(text);
        text.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'-').then_some(Self(bytes))
    }
}

impl Declaration {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the keyword that is stored after `keywords`, if one is needed. An empty declaration needs one only if
    /// the last of `keywords` would be read as a declaration.
    pub(crate) fn encode_after(&self, keywords: &[String]) -> Option<String> {
        if self.is_empty() && keywords.last().and_then(|keyword| Self::decode(keyword)).is_none() {
            return None;
        }
        let format_code = self.format.map_or(UNDECLARED_CODE, |format| format as u8);
        let language = self.language.as_ref().map_or("", LanguageTag::as_str);
        let digits = language.bytes().flat_map(|byte| [ZERO_DIGIT + byte / 16, ZERO_DIGIT + byte % 16]);
        Some(KEYWORD_PREFIX.into_iter().chain([format_code]).chain(digits).map(char::from).collect())
    }

    /// Removes the result of [`Self::encode_after`] from the stored `keywords`, and returns its declaration.
    pub(crate) fn take_from(keywords: &mut Vec<String>) -> Self {
        let declaration = keywords.last().and_then(|keyword| Self::decode(keyword));
        declaration.inspect(|_| _ = keywords.pop()).unwrap_or_default()
    }

    fn decode(keyword: &str) -> Option<Self> {
        let (&format_code, digits) = keyword.as_bytes().strip_prefix(&KEYWORD_PREFIX)?.split_first()?;
        let format = ValueFormat::ALL.into_iter().find(|&format| format as u8 == format_code);
        let (pairs, []) = digits.as_chunks() else { return None };
        let decode_digit = |digit: u8| digit.checked_sub(ZERO_DIGIT).filter(|&value| value < 16);
        let decode_pair = |&[high, low]: &[u8; 2]| Some(decode_digit(high)? * 16 + decode_digit(low)?);
        let language = LanguageTag::from_ascii(&pairs.iter().map(decode_pair).collect::<Option<Vec<_>>>()?)?;
        let language = (!pairs.is_empty()).then_some(language);
        (format.is_some() || format_code == UNDECLARED_CODE).then_some(Self { format, language })
    }
}

impl FromStr for ValueFormat {
    type Err = TableError;

    fn from_str(text: &str) -> Result<Self, TableError> {
        let format = Self::ALL.into_iter().find(|format| format.as_str().eq_ignore_ascii_case(text));
        format.ok_or(TableError::InvalidValueFormat)
    }
}

impl FromStr for LanguageTag {
    type Err = TableError;

    /// The grammar also allows a name such as `English`, but every registered language has two or three letters.
    fn from_str(text: &str) -> Result<Self, TableError> {
        let tag = oxilangtag::LanguageTag::parse_and_normalize(text).ok();
        let tag = tag.filter(|tag| matches!(tag.primary_language().len(), 2 | 3));
        tag.and_then(|tag| Self::from_ascii(tag.as_bytes())).ok_or(TableError::InvalidLanguageTag)
    }
}

impl TryFrom<String> for LanguageTag {
    type Error = TableError;

    fn try_from(text: String) -> Result<Self, TableError> {
        text.parse()
    }
}

impl Serialize for LanguageTag {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl fmt::Display for ValueFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl fmt::Display for LanguageTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl fmt::Debug for LanguageTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

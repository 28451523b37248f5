//! Records as editors write them and readers receive them, and their limits.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use crate::{Declaration, TableError, serialize};

pub const MAX_KEY_BYTES: usize = 256;
pub const MAX_TITLE_BYTES: usize = 512;
/// The limit on the total length of a record's keywords, plus one for each. A [`Declaration`] is stored as one of them.
pub const MAX_KEYWORD_BYTES: usize = 1024;
/// Starts a keyword whose rest describes the record in everyday words. Those find it, but never as an exact match.
pub const LAY_PHRASES_PREFIX: &str = "lay phrases:";
/// The upper bound on a table's `max_value_bytes`.
pub const MAX_VALUE_BYTES: u32 = 1 << 20;
pub const DEFAULT_MAX_VALUE_BYTES: u32 = 4096;
/// The limit on the value of a search index record, whatever the table's `max_value_bytes`.
pub const MAX_INDEX_VALUE_BYTES: usize = 6144;
/// The first byte of the keys of search index records. It never occurs in UTF-8, so never in a user's key.
pub const INDEX_KEY_PREFIX: u8 = 0xFF;
/// The first byte of the keys of editor credential records. It never occurs in UTF-8 either.
pub const CREDENTIAL_KEY_PREFIX: u8 = 0xFE;
/// The limit on [`Record::encode_content`], with room for its length fields.
pub(crate) const MAX_CONTENT_BYTES: usize = MAX_VALUE_BYTES as usize + MAX_TITLE_BYTES + MAX_KEYWORD_BYTES + 32;

/// Its `Debug` output omits the content, which shows what a reader fetched.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Record {
    pub key: Vec<u8>,
    pub title: Option<String>,
    pub value: Vec<u8>,
    pub hints: SearchHints,
    /// Every encoding stores it as a last keyword, so that releases without declarations read the record too.
    pub declaration: Declaration,
}

/// The serialised form of a [`Record`].
#[derive(Serialize, Deserialize)]
struct RecordFields<Bytes, Title, Hints> {
    key: Bytes,
    title: Title,
    value: Bytes,
    hints: Hints,
}

/// What an editor adds so that searches find a record. Results do not show it, but it is as public as the table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchHints {
    pub keywords: Vec<String>,
    /// Higher ranks come first among similar matches.
    pub rank: i16,
}

impl SearchHints {
    pub fn validate(&self) -> Result<(), TableError> {
        self.validate_with(Declaration::default())
    }

    /// Checks that the keywords and `declaration` together fit in [`MAX_KEYWORD_BYTES`].
    pub fn validate_with(&self, declaration: Declaration) -> Result<(), TableError> {
        let keyword_bytes = self.keywords.iter().map(|keyword| keyword.len() + 1).sum();
        let declaration_bytes = declaration.encode_after(&self.keywords).map_or(0, |keyword| keyword.len() + 1);
        if keyword_bytes > MAX_KEYWORD_BYTES {
            Err(TableError::KeywordsTooLarge(keyword_bytes))
        } else if keyword_bytes + declaration_bytes > MAX_KEYWORD_BYTES {
            Err(TableError::NoRoomForDeclaration { keyword_bytes, declaration_bytes })
        } else {
            Ok(())
        }
    }
}

impl Record {
    /// Creates a record without a title or hints.
    pub fn new(key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) -> Self {
        Self { key: key.into(), value: value.into(), ..Self::default() }
    }

    /// Returns whether the records differ at most in their declarations.
    pub fn has_same_content(&self, other: &Self) -> bool {
        (&self.key, &self.title, &self.hints, &self.value) == (&other.key, &other.title, &other.hints, &other.value)
    }

    /// Checks every field against its limit.
    pub fn validate(&self, max_value_bytes: u32) -> Result<(), TableError> {
        validate_key(&self.key)?;
        if let Some(title) = self.title.as_ref().filter(|title| title.len() > MAX_TITLE_BYTES) {
            return Err(TableError::TitleTooLarge(title.len()));
        }
        self.hints.validate_with(self.declaration)?;
        if self.value.len() > max_value_bytes as usize {
            return Err(TableError::ValueTooLarge { value_bytes: self.value.len(), max_value_bytes });
        }
        Ok(())
    }

    /// Encodes everything except the key.
    pub(crate) fn encode_content(&self) -> Vec<u8> {
        [&serialize(&(&self.title, self.get_stored_hints()))[..], &self.value].concat()
    }

    pub(crate) fn decode_content(key: &[u8], content: &[u8]) -> Result<Self, TableError> {
        let ((title, hints), value) = postcard::take_from_bytes(content)
            .map_err(|_| TableError::MalformedRecord("the title or the hints cannot be decoded"))?;
        let record = Self::from_stored_fields(key.to_vec(), title, value.to_vec(), hints);
        record.validate(MAX_VALUE_BYTES)?;
        Ok(record)
    }

    fn get_stored_hints(&self) -> Cow<'_, SearchHints> {
        let mut hints = Cow::Borrowed(&self.hints);
        if let Some(keyword) = self.declaration.encode_after(&self.hints.keywords) {
            hints.to_mut().keywords.push(keyword);
        }
        hints
    }

    fn from_stored_fields(key: Vec<u8>, title: Option<String>, value: Vec<u8>, mut hints: SearchHints) -> Self {
        let declaration = Declaration::take_from(&mut hints.keywords);
        Self { key, title, value, hints, declaration }
    }
}

impl Serialize for Record {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let [key, value] = [&self.key, &self.value].map(|bytes| Bytes::new(bytes));
        RecordFields { key, title: &self.title, value, hints: self.get_stored_hints() }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let RecordFields::<ByteBuf, _, _> { key, title, value, hints } = Deserialize::deserialize(deserializer)?;
        Ok(Self::from_stored_fields(key.into_vec(), title, value.into_vec(), hints))
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Record").finish_non_exhaustive()
    }
}

/// Returns false for the keys of search index and credential records.
pub fn is_user_key(key: &[u8]) -> bool {
    !matches!(key, [INDEX_KEY_PREFIX | CREDENTIAL_KEY_PREFIX, ..])
}

/// Checks the length of `key`, and that it is UTF-8 if it is a user key.
pub fn validate_key(key: &[u8]) -> Result<(), TableError> {
    if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
        return Err(TableError::InvalidKeyLength(key.len()));
    }
    if is_user_key(key) && str::from_utf8(key).is_err() {
        return Err(TableError::InvalidKeyEncoding);
    }
    Ok(())
}

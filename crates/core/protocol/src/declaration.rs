//! How an edit changes a record's [`Declaration`].

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tpir_table::{Declaration, LanguageTag, TableError, ValueFormat};

use crate::edit::HexHash;

/// `POST` [`FormerDeclarationsRequest`]: [`FormerDeclarationsReply`].
pub const FORMER_DECLARATIONS_PATH: &str = "/v1/former-declarations";

/// The value `true` states that the caller writes formats and languages when it restores an export.
pub const RESTORES_DECLARATIONS_HEADER: &str = "restores-declarations";

/// Removes a field of a declaration. It is no format, and no language has a code of four letters.
pub const UNDECLARED: &str = "none";

/// The new content of a field, written as text. [`UNDECLARED`] stands for `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Declared<T>(pub Option<T>);

/// The fields of a declaration that an edit sets. The others stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeclarationChanges {
    pub format: Option<Declared<ValueFormat>>,
    pub language: Option<Declared<LanguageTag>>,
}

/// Asks with which declaration a value would return to its key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormerDeclarationsRequest {
    /// By key. See [`crate::edit::compute_value_hash`].
    pub value_hashes: BTreeMap<String, HexHash>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerDeclarationsReply {
    /// By key. Omits a value that the history lacks, and one that would have the record's current declaration.
    pub declarations: BTreeMap<String, Declaration>,
}

impl DeclarationChanges {
    /// Sets every field.
    pub fn replace_with(Declaration { format, language }: Declaration) -> Self {
        Self { format: Some(Declared(format)), language: Some(Declared(language)) }
    }

    /// Sets the fields in which `new` differs from `old`.
    pub fn from_difference(old: Declaration, new: Declaration) -> Self {
        Self {
            format: (old.format != new.format).then_some(Declared(new.format)),
            language: (old.language != new.language).then_some(Declared(new.language)),
        }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn apply_to(self, old: Declaration) -> Declaration {
        Declaration {
            format: self.format.map_or(old.format, |format| format.0),
            language: self.language.map_or(old.language, |language| language.0),
        }
    }

    /// Like [`Self::apply_to`], but changes no field that `old` declares.
    pub fn fill_in(self, old: Declaration) -> Declaration {
        let new = self.apply_to(old);
        Declaration { format: old.format.or(new.format), language: old.language.or(new.language) }
    }

    /// Sets the same fields, to what `source` has.
    pub fn with_content_of(self, source: Declaration) -> Self {
        let Self { format, language } = Self::replace_with(source);
        Self { format: self.format.and(format), language: self.language.and(language) }
    }

    /// Takes the fields that `self` does not set from `defaults`.
    pub fn with_defaults(self, defaults: Self) -> Self {
        Self { format: self.format.or(defaults.format), language: self.language.or(defaults.language) }
    }
}

impl<T: FromStr<Err = TableError>> FromStr for Declared<T> {
    type Err = TableError;

    fn from_str(text: &str) -> Result<Self, TableError> {
        (!text.eq_ignore_ascii_case(UNDECLARED)).then(|| text.parse()).transpose().map(Self)
    }
}

impl<T: fmt::Display> fmt::Display for Declared<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Some(content) => content.fmt(formatter),
            None => formatter.write_str(UNDECLARED),
        }
    }
}

impl<T: fmt::Display> Serialize for Declared<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, T: FromStr<Err = TableError>> Deserialize<'de> for Declared<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

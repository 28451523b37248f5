//! Sets of keys, named by prefixes.

use serde::{Deserialize, Serialize};
use tpir_table::MAX_KEY_BYTES;

/// With this limit, a credential's record fits the smallest value limit.
pub const MAX_PREFIX_COUNT: usize = 15;

/// The keys that start with one of the prefixes. The default holds every key, and has no JSON form, so that an empty
/// list never widens a scope by accident.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct KeyScope(Vec<String>);

impl KeyScope {
    pub fn is_unrestricted(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_prefixes(&self) -> &[String] {
        &self.0
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.is_unrestricted() || self.0.iter().any(|prefix| key.starts_with(prefix.as_bytes()))
    }
}

impl TryFrom<Vec<String>> for KeyScope {
    type Error = String;

    fn try_from(prefixes: Vec<String>) -> Result<Self, String> {
        if !(1..=MAX_PREFIX_COUNT).contains(&prefixes.len()) {
            return Err(format!("there are {} key prefixes; expected 1 to {MAX_PREFIX_COUNT}", prefixes.len()));
        }
        match prefixes.iter().find(|prefix| !(1..=MAX_KEY_BYTES).contains(&prefix.len())) {
            Some(prefix) => Err(format!("a key prefix has {} bytes; expected 1 to {MAX_KEY_BYTES}", prefix.len())),
            None => Ok(Self(prefixes)),
        }
    }
}

/// The body of a `POST` to [`crate::edit::KEYS_PATH`] or [`crate::edit::EXPORT_PATH`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListingRequest {
    pub key_prefixes: KeyScope,
}

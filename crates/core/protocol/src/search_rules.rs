//! The table-wide synonyms and pins of searches. See `docs/client.md`.

use serde::{Deserialize, Deserializer, Serialize};

use crate::strict_json::Object;

/// `GET`: [`SearchRulesReply`]. `POST` [`SearchRules`], which replace all earlier ones: [`crate::edit::EditReply`].
pub const SEARCH_RULES_PATH: &str = "/v1/search-rules";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SearchRules {
    /// If several match a term, their records are listed in this order.
    #[serde(deserialize_with = "deserialize_objects")]
    pub pins: Vec<Pin>,
    #[serde(deserialize_with = "deserialize_objects")]
    pub synonyms: Vec<Synonym>,
}

/// A term that contains one of `phrases` lists the record `key` first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    pub key: String,
    pub phrases: Vec<String>,
}

/// A term that contains one of `phrases` is also searched with `meaning` in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Synonym {
    pub meaning: String,
    pub phrases: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchRulesReply {
    pub version: u64,
    pub rules: SearchRules,
    /// The pinned keys that are absent or not searchable. Their pins have no effect until that changes.
    pub missing_keys: Vec<String>,
}

fn deserialize_objects<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    Ok(Vec::<Object<T>>::deserialize(deserializer)?.into_iter().map(|Object(item)| item).collect())
}

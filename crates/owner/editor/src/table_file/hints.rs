//! Which fields of a row become the keywords and the rank, and how a cell holds several keywords.

use std::fmt;
use std::ops::BitOrAssign;

use anyhow::{Context, Result};
use serde_json::Value;
use tpir_table::SearchHints;

use super::TableFileArgs;
use super::fields::{Fields, find_default_field, require_field};

pub(super) const KEYWORDS_FIELD: &str = "keywords";
/// Not `rank`, which many tables use for something else.
pub(super) const RANK_FIELD: &str = "search_rank";

/// Which hints a table file states for every record. An empty field then means no keywords, or rank 0.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StatedHints {
    pub has_keywords: bool,
    pub has_rank: bool,
}

impl BitOrAssign for StatedHints {
    fn bitor_assign(&mut self, other: Self) {
        self.has_keywords |= other.has_keywords;
        self.has_rank |= other.has_rank;
    }
}

pub(super) struct HintMapping {
    keyword_fields: Vec<String>,
    rank_field: Option<String>,
    topic_field: Option<String>,
    pub stated_hints: StatedHints,
}

impl HintMapping {
    /// Selects among the field `names` of a file.
    pub fn resolve(names: &[&str], arguments: &TableFileArgs) -> Result<Self> {
        let keyword_fields = arguments.keyword_fields.iter().map(|name| require_field(names, name, "--keywords-field"));
        let mut keyword_fields = keyword_fields.collect::<Result<Vec<_>>>()?;
        if keyword_fields.is_empty() && !arguments.no_keywords && !arguments.no_title {
            keyword_fields.extend(find_default_field(names, &[KEYWORDS_FIELD]));
        }
        let rank_field = match &arguments.rank_field {
            Some(name) => Some(require_field(names, name, "--rank-field")?),
            None => find_default_field(names, &[RANK_FIELD]),
        };
        let topic_field = arguments.topic_field.as_ref().map(|name| require_field(names, name, "--topic-field"));
        let has_keywords = arguments.no_keywords || !keyword_fields.is_empty() || arguments.lay_phrases.is_some();
        Ok(Self {
            stated_hints: StatedHints { has_keywords, has_rank: rank_field.is_some() },
            keyword_fields,
            rank_field,
            topic_field: topic_field.transpose()?,
        })
    }

    /// Returns `None` without `--topic-field`, and an empty topic for a row that lacks that field.
    pub fn read_topic(&self, fields: &impl Fields) -> Result<Option<Box<str>>> {
        self.topic_field.as_ref().map(|name| Ok(fields.get_label(name)?.unwrap_or_default().into())).transpose()
    }

    pub fn build_hints(&self, fields: &impl Fields) -> Result<SearchHints> {
        let mut hints = SearchHints::default();
        for name in &self.keyword_fields {
            hints.keywords.extend(fields.get_text(name)?.iter().flat_map(|text| parse_keywords(text)));
        }
        hints.validate().context("--keywords-field or --no-keywords selects other keywords")?;
        if let Some(name) = &self.rank_field
            && let Some(text) = fields.get_label(name)?.filter(|text| !text.is_empty())
        {
            let describe_error =
                || format!("rank field {name:?} is {text:.40}; expected an integer from -32768 to 32767");
            // Data frames write the integers of a column with empty cells as `3.0`.
            hints.rank = text.strip_suffix(".0").unwrap_or(&text).parse().ok().with_context(describe_error)?;
        }
        Ok(hints)
    }
}

/// Continues the description of a mapping.
impl fmt::Display for HintMapping {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.keyword_fields.is_empty() {
            write!(formatter, "keywords: {:?}; ", self.keyword_fields)?;
        }
        self.rank_field.as_ref().map_or(Ok(()), |name| write!(formatter, "rank: {name:?}; "))
    }
}

/// A JSON array has one keyword for each element. Any other text is one keyword, which may have many words.
fn parse_keywords(text: &str) -> Vec<String> {
    let convert_element = |element| match element {
        Value::Null => None,
        Value::String(keyword) => Some(keyword),
        other => Some(other.to_string()),
    };
    match (serde_json::from_str::<Vec<Value>>(text), text.trim()) {
        (Ok(elements), _) => elements.into_iter().filter_map(convert_element).collect(),
        (_, "") => Vec::new(),
        (_, keyword) => vec![keyword.to_owned()],
    }
}

/// Returns a cell from which `keywords` are read back, or `None` if there are none.
pub(super) fn format_keywords(keywords: &[String]) -> Option<String> {
    let first_keyword = keywords.first()?;
    Some(if parse_keywords(first_keyword) == keywords {
        first_keyword.clone()
    } else {
        Value::from(keywords).to_string()
    })
}

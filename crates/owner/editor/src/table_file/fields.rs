//! The fields of a row, and the comparison of their names.

use std::borrow::Cow;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

const MAX_LISTED_NAME_COUNT: usize = 40;

/// The fields of one row.
pub(super) trait Fields {
    /// Returns `None` if the row has no such field.
    fn get_text(&self, name: &str) -> Result<Option<Cow<'_, str>>>;

    /// Like [`Self::get_text`], for a key or a title. A format may drop padding around it.
    fn get_label(&self, name: &str) -> Result<Option<Cow<'_, str>>>;

    /// Returns the field as a member of a JSON object.
    fn get_json(&self, name: &str) -> Result<impl Serialize>;

    /// Returns the names of all fields.
    fn collect_names(&self) -> Result<Vec<&str>>;
}

/// Returns the index of the only field called `name`. An exact match takes precedence.
pub(crate) fn find_field_index<'a>(names: impl Iterator<Item = &'a str> + Clone, name: &str) -> Result<Option<usize>> {
    for is_match in [str::eq, is_same_name] {
        let mut matches = names.clone().enumerate().filter(|(_, other)| is_match(other, name));
        if let Some((index, _)) = matches.next() {
            ensure!(matches.next().is_none(), "field {name:?} occurs more than once");
            return Ok(Some(index));
        }
    }
    Ok(None)
}

pub(super) fn require_field(names: &[&str], name: &str, option: &str) -> Result<String> {
    let index = find_field_index(names.iter().copied(), name)?;
    Ok(names[index.with_context(|| format!("{option} {name:?} is not one of the fields {}", list_names(names)))?]
        .to_owned())
}

pub(super) fn find_default_field(names: &[&str], defaults: &[&str]) -> Option<String> {
    defaults
        .iter()
        .find_map(|default| names.iter().find(|name| is_same_name(name, default)))
        .map(|&name| name.to_owned())
}

pub(super) fn find_by_last_word(names: &[&str], word: &str) -> Option<String> {
    let suffix = format!(" {word}");
    let mut matches = names.iter().filter(|name| String::from_iter(normalize_name(name)).ends_with(&suffix));
    matches.next().filter(|_| matches.next().is_none()).map(|&name| name.to_owned())
}

pub(super) fn is_same_name(left: &str, right: &str) -> bool {
    // Most comparisons end here, without Unicode case mapping.
    if let (Some(left), Some(right)) = (left.bytes().next(), right.bytes().next())
        && left.is_ascii_alphanumeric()
        && right.is_ascii_alphanumeric()
        && !left.eq_ignore_ascii_case(&right)
    {
        return false;
    }
    normalize_name(left).eq(normalize_name(right))
}

pub(super) fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    let characters = name.trim().chars().flat_map(char::to_lowercase);
    characters
        .map(|character| if character.is_whitespace() || matches!(character, '_' | '-') { ' ' } else { character })
}

pub(super) fn list_names(names: &[&str]) -> String {
    let listed_names = names.iter().take(MAX_LISTED_NAME_COUNT).map(|name| &name[..name.floor_char_boundary(60)]);
    format!("{:?}", Vec::from_iter(listed_names))
}

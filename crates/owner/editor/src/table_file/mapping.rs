//! Which fields of a row become the key, the title and the value.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt;
use std::mem::replace;

use anyhow::{Context, Result, bail};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::Serialize;
use tpir_table::{Declaration, Record, ValueFormat};

use super::declaration::{DeclarationMapping, FORMAT_FIELD, LANGUAGE_FIELD};
use super::fields::{Fields, find_by_last_word, find_default_field, is_same_name, list_names, require_field};
use super::hints::{HintMapping, KEYWORDS_FIELD, RANK_FIELD};
use super::link_mapping::LinkMapping;
use super::{TableFileArgs, TableRow};

pub(super) const KEY_FIELD: &str = "key";
pub(super) const TITLE_FIELD: &str = "title";
pub(super) const VALUE_FIELD: &str = "value";
pub(super) const BASE64_FIELD: &str = "value_base64";

const DEFAULT_KEY_FIELDS: [&str; 2] = [KEY_FIELD, "id"];
const DEFAULT_TITLE_FIELDS: [&str; 3] = [TITLE_FIELD, "question", "name"];
const DEFAULT_VALUE_FIELDS: [&str; 6] = [VALUE_FIELD, BASE64_FIELD, "answer", "body", "text", "content"];
const VALUE_HINT: &str = "--value-field or --whole-row selects another value";

/// How a list of names identifies the key field.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum KeyMatch {
    WholeName,
    /// As in `Facility ID`, but also in data such as `medical-id`.
    LastWord,
}

pub(super) struct FieldMapping {
    pub key_field: String,
    key_prefix: String,
    title_fields: Vec<String>,
    value_source: ValueSource,
    pub hints: HintMapping,
    declaration: DeclarationMapping,
    links: LinkMapping,
    style_element: Option<String>,
}

#[derive(PartialEq)]
enum ValueSource {
    /// [`VALUE_FIELD`] or [`BASE64_FIELD`], whichever the row has.
    TextOrBase64,
    Field(String),
    Fields(Vec<String>),
    WholeRow,
}

impl FieldMapping {
    /// Selects among the field `names` of a file.
    pub fn resolve(names: &[&str], arguments: &TableFileArgs) -> Result<Self> {
        let key_field = resolve_key_field(names, arguments)?;
        let title_fields = arguments.title_fields.iter().map(|name| require_field(names, name, "--title-field"));
        let mut title_fields = title_fields.collect::<Result<Vec<_>>>()?;
        if title_fields.is_empty() && !arguments.no_title {
            title_fields
                .extend(find_default_field(names, &DEFAULT_TITLE_FIELDS).or_else(|| find_by_last_word(names, "name")));
        }
        let value_fields = arguments.value_fields.iter().map(|name| require_field(names, name, "--value-field"));
        let mut value_fields = value_fields.collect::<Result<Vec<_>>>()?;
        if value_fields.is_empty() && !arguments.whole_row {
            value_fields.extend(find_default_field(names, &DEFAULT_VALUE_FIELDS));
        }
        let value_source = match value_fields.as_slice() {
            [] => ValueSource::WholeRow,
            [name] if is_same_name(name, VALUE_FIELD) || is_same_name(name, BASE64_FIELD) => ValueSource::TextOrBase64,
            [name] => ValueSource::Field(name.clone()),
            _ => ValueSource::Fields(value_fields),
        };
        let (hints, declaration) =
            (HintMapping::resolve(names, arguments)?, DeclarationMapping::resolve(names, arguments)?);
        let links = LinkMapping::resolve(names, arguments)?;
        let key_prefix = arguments.key_prefix.clone().unwrap_or_default();
        let style_element = arguments.style_element.clone();
        Ok(Self { key_field, key_prefix, title_fields, value_source, hints, declaration, links, style_element })
    }

    /// Returns true if `other` selects the same key and value, and the same title if `self` has one.
    pub fn is_extended_by(&self, other: &Self) -> bool {
        self.key_field == other.key_field
            && self.value_source == other.value_source
            && (self.title_fields.is_empty() || self.title_fields == other.title_fields)
    }

    pub fn build_record(&self, fields: &impl Fields) -> Result<TableRow> {
        let key = fields.get_label(&self.key_field)?.filter(|key| !key.is_empty());
        let key = key.with_context(|| format!("key field {:?} is missing or empty", self.key_field))?;
        let title = self.build_title(fields)?;
        let value = match &self.value_source {
            ValueSource::TextOrBase64 => decode_text_or_base64(fields)?,
            ValueSource::Field(name) => fields
                .get_text(name)?
                .with_context(|| format!("value field {name:?} is missing or null; {VALUE_HINT}"))?
                .into_owned()
                .into_bytes(),
            ValueSource::Fields(names) => encode_fields(fields, names.iter().map(String::as_str))?,
            // Sorted, so that reordering a file's columns changes no value.
            ValueSource::WholeRow => encode_fields(fields, BTreeSet::from_iter(fields.collect_names()?))?,
        };
        let declaration_changes = self.declaration.build_changes(fields)?;
        let mut record = Record {
            declaration: declaration_changes.apply_to(Declaration::default()),
            title,
            hints: self.hints.build_hints(fields)?,
            ..Record::new([&*self.key_prefix, &key].concat(), value)
        };
        let mut source_value = self.links.map_links(&record, fields)?.map(|value| replace(&mut record.value, value));
        if let Some(element) = &self.style_element
            && record.declaration.format == Some(ValueFormat::Html)
            && !record.value.ends_with(element.as_bytes())
        {
            source_value.get_or_insert_with(|| record.value.clone());
            record.value.extend(element.as_bytes());
        }
        Ok(TableRow { record, source_value, declaration_changes, topic: self.hints.read_topic(fields)? })
    }

    /// A row without the first title field has no title. The other fields are left out where they are empty.
    fn build_title(&self, fields: &impl Fields) -> Result<Option<String>> {
        let mut labels = self.title_fields.iter().map(|name| fields.get_label(name));
        let Some(mut title) = labels.next().transpose()?.flatten().map(Cow::into_owned) else { return Ok(None) };
        for label in labels {
            if let Some(label) = label?.filter(|label| !label.is_empty()) {
                title.extend([", ", &label]);
            }
        }
        Ok(Some(title))
    }
}

impl fmt::Display for FieldMapping {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let title = self.title_fields.iter().map(|name| format!("{name:?}"));
        let title = title.reduce(|names, name| format!("{names} and {name}")).unwrap_or("none".into());
        write!(formatter, "key: {:?}; title: {title}; {}{}value: ", self.key_field, self.hints, self.declaration)?;
        match &self.value_source {
            ValueSource::TextOrBase64 => write!(formatter, "{VALUE_FIELD:?} or {BASE64_FIELD:?}"),
            ValueSource::Field(name) => write!(formatter, "{name:?}"),
            ValueSource::Fields(names) => write!(formatter, "{names:?} as a JSON object"),
            ValueSource::WholeRow => write!(formatter, "the whole row as a JSON object"),
        }
    }
}

pub(super) fn match_key_field(names: &[&str], arguments: &TableFileArgs) -> Option<KeyMatch> {
    match &arguments.key_field {
        Some(name) => find_default_field(names, &[name]).map(|_| KeyMatch::WholeName),
        None if find_default_field(names, &DEFAULT_KEY_FIELDS).is_some() => Some(KeyMatch::WholeName),
        None => find_by_last_word(names, "id").map(|_| KeyMatch::LastWord),
    }
}

pub(super) fn names_value_field(names: &[&str], arguments: &TableFileArgs) -> bool {
    match arguments.value_fields.first() {
        Some(name) => find_default_field(names, &[name]).is_some(),
        None => find_default_field(names, &DEFAULT_VALUE_FIELDS).is_some(),
    }
}

/// Returns true if a field called `name` can be the default title, value, hint or declaration.
pub(super) fn is_default_field(name: &str) -> bool {
    DEFAULT_TITLE_FIELDS
        .iter()
        .chain(&DEFAULT_VALUE_FIELDS)
        .chain(&[KEYWORDS_FIELD, RANK_FIELD, FORMAT_FIELD, LANGUAGE_FIELD])
        .any(|default| is_same_name(name, default))
        || find_by_last_word(&[name], "name").is_some()
}

pub(super) fn is_default_key_field(name: &str) -> bool {
    DEFAULT_KEY_FIELDS.iter().any(|default| is_same_name(name, default))
}

fn resolve_key_field(names: &[&str], arguments: &TableFileArgs) -> Result<String> {
    match &arguments.key_field {
        Some(name) => require_field(names, name, "--key-field"),
        None => find_default_field(names, &DEFAULT_KEY_FIELDS).or_else(|| find_by_last_word(names, "id")).with_context(
            || format!("no field is named key or id; pass --key-field with one of {}", list_names(names)),
        ),
    }
}

/// Encodes `members` as a JSON object, in order.
pub(super) fn encode_members<V: Serialize>(members: &[(&str, V)]) -> Result<Vec<u8>> {
    let mut serializer = serde_json::Serializer::new(Vec::new());
    tuple_vec_map::serialize(members, &mut serializer)?;
    Ok(serializer.into_inner())
}

fn encode_fields<'a>(fields: &impl Fields, names: impl IntoIterator<Item = &'a str>) -> Result<Vec<u8>> {
    let members = names.into_iter().map(|name| Ok((name, fields.get_json(name)?)));
    encode_members(&members.collect::<Result<Vec<_>>>()?)
}

fn decode_text_or_base64(fields: &impl Fields) -> Result<Vec<u8>> {
    match (fields.get_text(VALUE_FIELD)?, fields.get_label(BASE64_FIELD)?) {
        (Some(text), None) => Ok(text.into_owned().into_bytes()),
        (Some(text), Some(_)) if !text.is_empty() => bail!("both {VALUE_FIELD:?} and {BASE64_FIELD:?} are set"),
        (_, Some(encoded)) => BASE64.decode(&*encoded).with_context(|| format!("invalid {BASE64_FIELD:?}")),
        (None, None) => bail!("value field {VALUE_FIELD:?} or {BASE64_FIELD:?} is missing or null; {VALUE_HINT}"),
    }
}

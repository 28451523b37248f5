//! JSON Lines: one object per line.

use std::borrow::Cow;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tpir_table::Record;

use super::line_reader::LineReader;
use super::mapping::{FieldMapping, Fields, find_field_index};
use super::{RowDecoder, TableFileArgs, decode_text};

pub(super) struct JsonLinesDecoder {
    /// `None` for a file without objects, such as the export of an empty table.
    mapping: Option<FieldMapping>,
}

/// Members keep their source text, so that numbers are never rounded.
#[derive(Deserialize)]
struct Object<'a>(#[serde(borrow, with = "tuple_vec_map")] Vec<(String, &'a RawValue)>);

impl JsonLinesDecoder {
    pub fn new(reader: &mut LineReader, arguments: &TableFileArgs) -> Result<Self> {
        let mut line = Vec::new();
        loop {
            let context = format!("line {}", reader.position().line_number);
            line.clear();
            if !reader.append_line(&mut line).context(context.clone())? {
                return Ok(Self { mapping: None });
            }
            if !line.trim_ascii().is_empty() {
                return Ok(Self { mapping: Some(resolve_mapping(&line, arguments).context(context)?) });
            }
        }
    }
}

impl RowDecoder for JsonLinesDecoder {
    fn read_row(&self, reader: &mut LineReader, row: &mut Vec<u8>) -> Result<()> {
        reader.append_line(row).map(drop)
    }

    fn decode_row(&self, row: &str) -> Result<Option<Record>> {
        let mapping = self.mapping.as_ref().filter(|_| !row.trim_ascii().is_empty());
        mapping.map(|mapping| mapping.build_record(&Object::parse(row)?)).transpose()
    }

    fn describe_mapping(&self) -> String {
        self.mapping.as_ref().map_or("JSON Lines; no records".to_owned(), |mapping| format!("JSON Lines; {mapping}"))
    }
}

fn resolve_mapping(line: &[u8], arguments: &TableFileArgs) -> Result<FieldMapping> {
    let object = Object::parse(decode_text(line)?)?;
    let mut mapping = FieldMapping::resolve(&Vec::from_iter(object.list_names()), arguments)?;
    // Later objects may have a title although the first has none.
    if !arguments.no_title {
        mapping.enable_titles();
    }
    Ok(mapping)
}

impl<'a> Object<'a> {
    fn parse(line: &'a str) -> Result<Self> {
        let text = line.trim_ascii_start();
        ensure!(
            !text.starts_with('['),
            "expected one JSON object per line, found an array; convert it with `jq -c '.[]'`"
        );
        ensure!(text.starts_with('{'), "expected one JSON object per line");
        serde_json::from_str(line.trim_ascii_end()).map_err(|error| {
            let message = error.to_string().replace(" at line 1 column ", " at column ");
            anyhow!("expected one JSON object per line: {message}")
        })
    }

    fn list_names(&self) -> impl Iterator<Item = &str> + Clone {
        self.0.iter().map(|(name, _)| name.as_str())
    }

    fn get_member(&self, name: &str) -> Result<Option<&'a RawValue>> {
        Ok(find_field_index(self.list_names(), name)?.map(|index| self.0[index].1))
    }
}

impl Fields for Object<'_> {
    /// A string yields its content, and any other JSON value its source text.
    fn get_text(&self, name: &str) -> Result<Option<Cow<'_, str>>> {
        Ok(match self.get_member(name)?.map(RawValue::get) {
            None | Some("null") => None,
            Some(json) if json.starts_with('"') => Some(
                serde_json::from_str(json)
                    .ok()
                    .with_context(|| format!("field {name:?} has an unpaired surrogate escape"))?,
            ),
            Some(json) => Some(json.into()),
        })
    }

    fn get_label(&self, name: &str) -> Result<Option<Cow<'_, str>>> {
        let is_nested = self.get_member(name)?.is_some_and(|member| member.get().starts_with(['{', '[']));
        ensure!(!is_nested, "field {name:?} is an object or an array; expected a string or a number");
        self.get_text(name)
    }

    fn get_json(&self, name: &str) -> Result<impl Serialize> {
        self.get_member(name)
    }

    fn collect_names(&self) -> Result<Vec<&str>> {
        Ok(self.list_names().collect())
    }
}

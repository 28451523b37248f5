//! JSON objects: one per line, or as the elements of one array.

use std::borrow::Cow;
use std::collections::HashSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::fields::{Fields, find_field_index, is_same_name, list_names, normalize_name};
use super::json_array::{enter_array, read_element, remove_whitespace};
use super::json_wrapper::Wrapper;
use super::line_reader::LineReader;
use super::mapping::{FieldMapping, is_default_field, is_default_key_field, names_value_field};
use super::{DecodedRow, RowDecoder, StatedHints, TableFileArgs, TableRow, decode_text};

/// The number of objects whose field names select the defaults. Reading all would parse every file twice.
const SAMPLED_OBJECT_COUNT: usize = 100;

#[derive(Default)]
pub(super) struct JsonDecoder {
    is_array: bool,
    arguments: TableFileArgs,
    names: FieldNames,
    /// `None` for a file without objects, such as the export of an empty table.
    mapping: Option<FieldMapping>,
    /// The hints that objects after the sample have stated so far.
    late_hints: Mutex<StatedHints>,
    warning: Option<String>,
}

/// The union of the field names of several objects.
#[derive(Default)]
struct FieldNames {
    /// In order of appearance, each as the first object that has it spells it.
    distinct_names: Vec<String>,
    normalized_names: HashSet<String>,
    spellings: HashSet<String>,
}

/// Members keep their source text, so that numbers are never rounded.
#[derive(Deserialize)]
struct Object<'a>(#[serde(borrow, with = "tuple_vec_map")] Vec<(String, &'a RawValue)>);

impl JsonDecoder {
    /// Leaves `reader` at the first object.
    pub fn new(reader: &mut LineReader, arguments: &TableFileArgs) -> Result<Self> {
        let wrapper = arguments.array_fields.is_empty().then(|| Wrapper::detect(reader)).flatten();
        let result = Self::select_fields(reader, arguments);
        let Some(wrapper) = wrapper else { return result };
        let options = wrapper.describe_options();
        let mut decoder = match result {
            Err(_) if wrapper.is_whole_file => bail!("the file is one JSON object; {options}"),
            result => result?,
        };
        if wrapper.is_whole_file {
            let names = Vec::from_iter(decoder.names.distinct_names.iter().map(String::as_str));
            ensure!(
                arguments.whole_row || names_value_field(&names, arguments),
                "the file is one JSON object; {options}. To read it as one record, pass --whole-row"
            );
            decoder.warning = Some(format!("the file is one JSON object, and is read as one record; {options}"));
        }
        Ok(decoder)
    }

    fn select_fields(reader: &mut LineReader, arguments: &TableFileArgs) -> Result<Self> {
        let is_array = enter_array(reader, &arguments.array_fields)?;
        let data_start = reader.position();
        let mut decoder = Self { is_array, arguments: arguments.clone(), ..Self::default() };
        if decoder.sample_names(reader)? > 0 {
            decoder.mapping = Some(decoder.resolve_mapping(&[])?);
        }
        reader.seek(data_start);
        Ok(decoder)
    }

    /// Collects the names of the first objects, and reads on until it has found each field that an option names.
    /// Returns the number of objects read.
    fn sample_names(&mut self, reader: &mut LineReader) -> Result<usize> {
        let TableFileArgs {
            title_fields,
            value_fields,
            keyword_fields,
            rank_field,
            value_format_field,
            language_field,
            ..
        } = &self.arguments;
        let single_fields = [rank_field, value_format_field, language_field].into_iter().flatten();
        let mut missing_names =
            Vec::from_iter(single_fields.chain(title_fields).chain(value_fields).chain(keyword_fields));
        let (mut object_count, mut row) = (0, Vec::new());
        while object_count < SAMPLED_OBJECT_COUNT || !missing_names.is_empty() {
            let line_number = reader.position().line_number;
            let describe_line = || format!("line {line_number}");
            row.clear();
            self.read_row(reader, &mut row).with_context(describe_line)?;
            if row.is_empty() {
                break;
            }
            let object = match decode_text(&row).and_then(Object::parse) {
                Ok(Some(object)) => object,
                Err(error) if object_count == 0 => return Err(error.context(describe_line())),
                // The scan lists all malformed lines.
                _ => continue,
            };
            let missing_count = missing_names.len();
            missing_names.retain(|missing| !object.list_names().any(|name| is_same_name(name, missing)));
            if object_count < SAMPLED_OBJECT_COUNT || missing_names.len() < missing_count {
                self.names.insert_object(&object);
            }
            object_count += 1;
        }
        Ok(object_count)
    }

    fn resolve_mapping(&self, additional_names: &[&str]) -> Result<FieldMapping> {
        let names = self.names.distinct_names.iter().map(String::as_str).chain(additional_names.iter().copied());
        FieldMapping::resolve(&Vec::from_iter(names), &self.arguments)
    }

    /// A field that the sample lacks may supply a title or a hint, but must not replace a field that `mapping` has selected.
    fn build_record(&self, object: &Object, mapping: &FieldMapping) -> Result<TableRow> {
        let is_new_default =
            |name: &&str| !self.names.contains(name) && (is_default_field(name) || is_default_key_field(name));
        let new_names = Vec::from_iter(object.list_names().filter(is_new_default));
        if new_names.is_empty() {
            return mapping.build_record(object);
        }
        let extended_mapping = self.resolve_mapping(&new_names)?;
        ensure!(
            mapping.is_extended_by(&extended_mapping),
            "the first {SAMPLED_OBJECT_COUNT} objects lack {}, which would change the key, the title or the value; pass \
             --key-field, --title-field or --no-title, and --value-field or --whole-row",
            list_names(&new_names)
        );
        *self.late_hints.lock() |= extended_mapping.hints.stated_hints;
        extended_mapping.build_record(object)
    }
}

impl RowDecoder for JsonDecoder {
    fn read_row(&self, reader: &mut LineReader, row: &mut Vec<u8>) -> Result<()> {
        if self.is_array {
            read_element(reader, &self.arguments.array_fields, row)
        } else {
            reader.append_line(row).map(drop)
        }
    }

    fn decode_row(&self, row: &str) -> Result<DecodedRow> {
        let row = if self.is_array { Cow::Owned(remove_whitespace(row)) } else { row.into() };
        let (Some(mapping), Some(object)) = (&self.mapping, Object::parse(&row)?) else { return Ok(DecodedRow::Blank) };
        self.build_record(&object, mapping).map(DecodedRow::Record)
    }

    fn get_stated_hints(&self) -> StatedHints {
        let mut hints = self.mapping.as_ref().map(|mapping| mapping.hints.stated_hints).unwrap_or_default();
        hints |= *self.late_hints.lock();
        hints
    }

    fn get_warning(&self) -> Option<String> {
        self.warning.clone()
    }

    fn describe_mapping(&self) -> String {
        let format = if self.is_array { "JSON array" } else { "JSON Lines" };
        self.mapping.as_ref().map_or(format!("{format}; no records"), |mapping| format!("{format}; {mapping}"))
    }
}

impl FieldNames {
    fn insert_object(&mut self, object: &Object) {
        let first_new_index = self.distinct_names.len();
        for name in object.list_names() {
            if !self.contains(name) {
                self.distinct_names.push(name.to_owned());
            }
            if !self.spellings.contains(name) {
                self.spellings.insert(name.to_owned());
            }
        }
        let new_names = &self.distinct_names[first_new_index..];
        self.normalized_names.extend(new_names.iter().map(|name| String::from_iter(normalize_name(name))));
    }

    fn contains(&self, name: &str) -> bool {
        self.spellings.contains(name) || self.normalized_names.contains(&String::from_iter(normalize_name(name)))
    }
}

impl<'a> Object<'a> {
    /// Returns `None` for a blank line. Concatenated files may have a byte order mark on any line.
    fn parse(line: &'a str) -> Result<Option<Self>> {
        let line = line.trim_start_matches('\u{FEFF}');
        let text = line.trim_ascii_start();
        if text.is_empty() {
            return Ok(None);
        }
        ensure!(text.starts_with('{'), "expected one JSON object per line");
        serde_json::from_str(line.trim_ascii_end()).map_err(|error| {
            let message = error.to_string().replace(" at line 1 column ", " at column ");
            anyhow!("expected one JSON object per line, or one array of objects: {message}")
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
            Some(json) if json.starts_with('"') && !json.contains('\\') => Some(json[1..json.len() - 1].into()),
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

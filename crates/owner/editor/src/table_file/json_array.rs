//! Splits a JSON array into its elements, without holding the array in memory.

use std::io::Read;

use anyhow::{Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::json_reader::RecordingReader;
use super::json_wrapper::{enter_wrapper, leave_wrapper};
use super::line_reader::{LineReader, MAX_ROW_BYTES};

const TRUNCATION_MESSAGE: &str = "the file ends before the array's closing `]`";

/// If an array starts at `reader`, or within the objects that `array_fields` name, advances to its first element and returns true.
pub(super) fn enter_array(reader: &mut LineReader, array_fields: &[String]) -> Result<bool> {
    let start = reader.position();
    enter_wrapper(reader, array_fields)?;
    if reader.skip_whitespace()? != Some(b'[') {
        ensure!(array_fields.is_empty(), "--array-field selects a value that is not an array");
        reader.seek(start);
        return Ok(false);
    }
    reader.read_byte()?;
    match reader.skip_whitespace()? {
        Some(b']') => read_separator(reader, array_fields)?,
        Some(_) => {}
        None => bail!(TRUNCATION_MESSAGE),
    }
    Ok(true)
}

/// Reads one element into `row` and advances to the next. `row` stays empty after the last element.
pub(super) fn read_element(reader: &mut LineReader, array_fields: &[String], row: &mut Vec<u8>) -> Result<()> {
    let Some(first_byte) = reader.skip_whitespace()? else { return Ok(()) };
    ensure!(first_byte == b'{', "expected a JSON object as the array's element");
    // The parser reads no byte past an object's closing brace.
    let input = RecordingReader { reader, row: Some(row) }.take(MAX_ROW_BYTES as u64);
    if let Err(error) = IgnoredAny::deserialize(&mut serde_json::Deserializer::from_reader(input)) {
        ensure!(row.len() < MAX_ROW_BYTES, "the object exceeds {MAX_ROW_BYTES} bytes");
        return Err(anyhow!("invalid JSON: {error} of this object"));
    }
    read_separator(reader, array_fields)
}

/// Removes the whitespace between the tokens of valid `json`, so that indentation changes no stored value.
pub(super) fn remove_whitespace(json: &str) -> String {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let mut compact_json = json.to_owned();
    compact_json.retain(|character| {
        is_in_string ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        is_in_string || !character.is_ascii_whitespace()
    });
    compact_json
}

fn read_separator(reader: &mut LineReader, array_fields: &[String]) -> Result<()> {
    reader.skip_whitespace()?;
    match (reader.read_byte()?, reader.skip_whitespace()?) {
        (Some(b','), Some(b']')) => bail!("the array has a trailing comma"),
        (Some(b','), Some(_)) => Ok(()),
        (Some(b']'), _) => leave_wrapper(reader, array_fields),
        (None | Some(b','), None) => bail!(TRUNCATION_MESSAGE),
        _ => bail!("expected `,` or `]` after this object"),
    }
}

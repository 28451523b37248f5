//! A JSON object that wraps the array of records, as the replies of most web APIs do.

use anyhow::{Context, Result, bail, ensure};

use super::fields::{is_same_name, list_names};
use super::json_reader::read_value;
use super::line_reader::LineReader;

/// The limit on the nesting of the objects in which [`Wrapper::detect`] looks for an array.
const MAX_DETECTED_DEPTH: usize = 8;

/// An object at the start of a file that contains an array of objects.
pub(super) struct Wrapper {
    /// The names that lead to each such array.
    array_paths: Vec<Vec<String>>,
    /// False if more JSON follows, as in JSON Lines.
    pub is_whole_file: bool,
}

impl Wrapper {
    /// Returns `None` for any other text, including malformed JSON. Does not advance `reader`.
    pub fn detect(reader: &mut LineReader) -> Option<Self> {
        let (start, mut array_paths) = (reader.position(), Vec::new());
        let result = collect_array_paths(reader, &[], &mut array_paths);
        let is_whole_file = matches!(reader.skip_whitespace(), Ok(None));
        reader.seek(start);
        (result.is_ok() && !array_paths.is_empty()).then_some(Self { array_paths, is_whole_file })
    }

    pub fn describe_options(&self) -> String {
        let format_options = |path: &Vec<String>| {
            Vec::from_iter(path.iter().map(|name| format!("--array-field {:.60}", format!("{name:?}")))).join(" ")
        };
        let options = Vec::from_iter(self.array_paths.iter().take(MAX_DETECTED_DEPTH).map(format_options));
        format!("to read the objects of an array as the records, pass {}", options.join(", or "))
    }
}

/// Advances to the value that the names in `path` lead to.
pub(super) fn enter_wrapper(reader: &mut LineReader, path: &[String]) -> Result<()> {
    for expected_name in path {
        let mut names = Vec::new();
        loop {
            let name = read_member_name(reader, names.is_empty())?.with_context(|| {
                let names = list_names(&Vec::from_iter(names.iter().map(String::as_str)));
                format!("--array-field {expected_name:?} is not one of the fields {names}")
            })?;
            if is_same_name(&name, expected_name) {
                break;
            }
            skip_value(reader)?;
            names.push(name);
        }
    }
    Ok(())
}

/// Reads what follows the array at `path`, up to the end of the file.
pub(super) fn leave_wrapper(reader: &mut LineReader, path: &[String]) -> Result<()> {
    for selected_name in path.iter().rev() {
        while let Some(name) = read_member_name(reader, false)? {
            ensure!(!is_same_name(&name, selected_name), "field {selected_name:?} occurs more than once");
            skip_value(reader)?;
        }
    }
    let subject = if path.is_empty() { "array's closing `]`" } else { "object's closing `}`" };
    ensure!(reader.skip_whitespace()?.is_none(), "the file has text after the {subject}");
    Ok(())
}

fn collect_array_paths(reader: &mut LineReader, path: &[String], array_paths: &mut Vec<Vec<String>>) -> Result<()> {
    let mut is_first = true;
    while let Some(name) = read_member_name(reader, std::mem::take(&mut is_first))? {
        let path = [path, &[name]].concat();
        match reader.skip_whitespace()? {
            Some(b'{') if path.len() < MAX_DETECTED_DEPTH => collect_array_paths(reader, &path, array_paths)?,
            Some(b'[') => {
                let start = reader.position();
                reader.read_byte()?;
                array_paths.extend((reader.skip_whitespace()? == Some(b'{')).then_some(path));
                reader.seek(start);
                skip_value(reader)?;
            }
            _ => skip_value(reader)?,
        }
    }
    Ok(())
}

/// Reads up to the next member's value, or past the end of the object.
fn read_member_name(reader: &mut LineReader, is_first: bool) -> Result<Option<String>> {
    reader.skip_whitespace()?;
    match (reader.read_byte()?, is_first) {
        (Some(b'{'), true) if reader.skip_whitespace()? == Some(b'}') => {
            return Ok(reader.read_byte().map(|_| None)?);
        }
        (Some(b'{'), true) | (Some(b','), false) => {}
        (Some(b'}'), false) => return Ok(None),
        (None, _) => bail!("the file ends before the object's closing `}}`"),
        (_, true) => bail!("--array-field needs a JSON object"),
        (_, false) => bail!("expected `,` or `}}` after a field of the enclosing object"),
    }
    let name = read_value(reader).context("invalid field name")?;
    reader.skip_whitespace()?;
    ensure!(reader.read_byte()? == Some(b':'), "expected `:` after the field name {name:?}");
    Ok(Some(name))
}

fn skip_value(reader: &mut LineReader) -> Result<()> {
    if matches!(reader.skip_whitespace()?, Some(b'"' | b'{' | b'[')) {
        return read_value::<serde::de::IgnoredAny>(reader).map(drop);
    }
    // The JSON parser would consume the byte that ends a number.
    while reader.skip_whitespace()?.is_some_and(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte)) {
        reader.read_byte()?;
    }
    Ok(())
}

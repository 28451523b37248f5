//! Writes table files that [`super::TableFile`] reads back to the same records.

use std::io::Write;

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::Value;
use tpir_protocol::edit::UserRecord;
use tpir_table::{LanguageTag, ValueFormat};

use super::FileFormat;
use super::declaration::{FORMAT_FIELD, LANGUAGE_FIELD};
use super::hints::{KEYWORDS_FIELD, RANK_FIELD, format_keywords};
use super::line_reader::BYTE_ORDER_MARK;
use super::mapping::{BASE64_FIELD, KEY_FIELD, TITLE_FIELD, VALUE_FIELD, encode_members};

/// The CSV column that names the fields to which [`ESCAPE_CHARACTER`] was prepended.
pub(super) const ESCAPED_FIELDS_FIELD: &str = "escaped_fields";
/// Stops a spreadsheet from reading a cell as a formula, a number or a date.
pub(super) const ESCAPE_CHARACTER: char = '\'';

const FIELD_NAMES: [&str; 4] = [KEY_FIELD, TITLE_FIELD, VALUE_FIELD, BASE64_FIELD];

pub struct TableFileWriter<W: Write>(Output<W>);

enum Output<W: Write> {
    JsonLines(W),
    Delimited(Box<csv::Writer<W>>),
}

impl<W: Write> TableFileWriter<W> {
    pub fn new(mut output: W, format: FileFormat) -> Result<Self> {
        let delimiter = match format {
            FileFormat::Jsonl => return Ok(Self(Output::JsonLines(output))),
            FileFormat::Csv => b',',
            FileFormat::Tsv => b'\t',
        };
        // Excel needs the mark to read the file as UTF-8.
        output.write_all(BYTE_ORDER_MARK)?;
        let mut writer =
            csv::WriterBuilder::new().delimiter(delimiter).quote_style(csv::QuoteStyle::Always).from_writer(output);
        let later_names = [ESCAPED_FIELDS_FIELD, KEYWORDS_FIELD, RANK_FIELD, FORMAT_FIELD, LANGUAGE_FIELD];
        writer.write_record(FIELD_NAMES.into_iter().chain(later_names))?;
        Ok(Self(Output::Delimited(Box::new(writer))))
    }

    /// A value is written in Base64 unless it is UTF-8 with no control characters other than tabs and line breaks.
    pub fn write_record(&mut self, record: &UserRecord) -> Result<()> {
        let is_printable = |character: char| !character.is_control() || matches!(character, '\t' | '\n' | '\r');
        let text = str::from_utf8(&record.value).ok().filter(|text| text.chars().all(is_printable));
        let encoded = text.is_none().then(|| BASE64.encode(&record.value));
        let fields =
            FIELD_NAMES.into_iter().zip([Some(record.key.as_str()), record.title.as_deref(), text, encoded.as_deref()]);
        let format = record.declaration.format.map(ValueFormat::as_str);
        let language = record.declaration.language.as_ref().map(LanguageTag::as_str);
        match &mut self.0 {
            Output::JsonLines(output) => {
                let mut members = Vec::from_iter(fields.filter_map(|(name, text)| Some((name, Value::from(text?)))));
                members.extend((!record.keywords.is_empty()).then(|| (KEYWORDS_FIELD, record.keywords.clone().into())));
                members.extend((record.rank != 0).then(|| (RANK_FIELD, record.rank.into())));
                members.extend(format.map(|format| (FORMAT_FIELD, format.into())));
                members.extend(language.map(|language| (LANGUAGE_FIELD, language.into())));
                output.write_all(&encode_members(&members)?)?;
                output.write_all(b"\n")?;
            }
            Output::Delimited(writer) => {
                let mut escaped_fields = Vec::new();
                let mut escape_text = |name, text: Option<&str>| match text {
                    Some(text) if needs_escape(name, text) => {
                        escaped_fields.push(name);
                        format!("{ESCAPE_CHARACTER}{text}")
                    }
                    _ => text.unwrap_or_default().to_owned(),
                };
                for (name, text) in fields {
                    writer.write_field(escape_text(name, text))?;
                }
                let keywords = escape_text(KEYWORDS_FIELD, format_keywords(&record.keywords).as_deref());
                let rank = if record.rank == 0 { String::new() } else { record.rank.to_string() };
                let (format, language) = (format.unwrap_or_default().into(), escape_text(LANGUAGE_FIELD, language));
                writer.write_record([escaped_fields.join(" "), keywords, rank, format, language])?;
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        match self.0 {
            Output::JsonLines(mut output) => Ok(output.flush()?),
            Output::Delimited(mut writer) => Ok(writer.flush()?),
        }
    }
}

/// An empty title is escaped too, since an empty cell means no title.
fn needs_escape(name: &str, text: &str) -> bool {
    match text.chars().next() {
        None => name == TITLE_FIELD,
        Some('{' | '[' | '"' | '<') => false,
        Some(character) => !character.is_alphabetic() || is_boolean_or_date(text),
    }
}

/// Matches text that starts with a letter and that a spreadsheet converts, such as `true`, `SEPT2` or `May 5, 2027`.
fn is_boolean_or_date(text: &str) -> bool {
    const MAX_DATE_BYTES: usize = 40;
    const MONTHS: [&str; 12] = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
    let is_month = |prefix: &str| MONTHS.iter().any(|month| prefix.eq_ignore_ascii_case(month));
    ["true", "false"].iter().any(|word| text.trim_end().eq_ignore_ascii_case(word))
        || (text.len() <= MAX_DATE_BYTES
            && text.get(..3).is_some_and(is_month)
            && text.bytes().any(|byte| byte.is_ascii_digit()))
}

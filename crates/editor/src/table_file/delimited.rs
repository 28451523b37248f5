//! CSV and TSV with a header row.

use std::borrow::Cow;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use tpir_table::Record;

use super::cell_parser::{Cell, CellParser};
use super::line_reader::LineReader;
use super::mapping::{FieldMapping, Fields, find_field_index, resolve_key_field};
use super::writer::{ESCAPE_CHARACTER, ESCAPED_FIELDS_FIELD};
use super::{FileFormat, RowDecoder, TableFileArgs, decode_text};

/// The last of equally frequent delimiters wins.
const DELIMITERS: [u8; 4] = *b"|\t;,";
/// Spreadsheets put titles and export details above the header.
const MAX_HEADER_LINE_NUMBER: u64 = 20;

pub(super) struct DelimitedDecoder {
    header: Header,
    mapping: FieldMapping,
}

struct Header {
    line_number: u64,
    delimiter: u8,
    names: Vec<String>,
    parser: Mutex<CellParser>,
}

struct Row<'a> {
    names: &'a [String],
    cells: Vec<Cell>,
}

impl DelimitedDecoder {
    /// Reads up to the header: the first row that names the key field.
    pub fn new(reader: &mut LineReader, format: FileFormat, arguments: &TableFileArgs) -> Result<Self> {
        let mut delimiter = arguments.delimiter.or((format == FileFormat::Tsv).then_some(b'\t'));
        let (mut max_name_count, mut error) = (0, anyhow!("the file has no header row"));
        while reader.position().line_number <= MAX_HEADER_LINE_NUMBER {
            let line_number = reader.position().line_number;
            let describe_line = || format!("line {line_number}");
            let header = Header::read(reader, &mut delimiter).with_context(describe_line)?;
            let names = Vec::from_iter(header.names.iter().map(String::as_str).filter(|name| !name.is_empty()));
            match resolve_key_field(&names, arguments) {
                // A title such as "Hospitals by ID" is not a header.
                Ok(name) if names.len() == 1 && name.contains(' ') && arguments.key_field.is_none() => {}
                Ok(_) => {
                    return Ok(Self {
                        mapping: FieldMapping::resolve(&names, arguments).with_context(describe_line)?,
                        header,
                    });
                }
                Err(cause) if names.len() > max_name_count => {
                    (max_name_count, error) = (names.len(), cause.context(describe_line()))
                }
                Err(_) => {}
            }
        }
        Err(error)
    }
}

impl RowDecoder for DelimitedDecoder {
    fn read_row(&self, reader: &mut LineReader, row: &mut Vec<u8>) -> Result<()> {
        reader.append_line(row)?;
        self.header.parser.lock().complete_row(reader, row)
    }

    fn decode_row(&self, row: &str) -> Result<Option<Record>> {
        let cells = self.header.parser.lock().parse_cells(row)?;
        let Some(last_used_index) = cells.iter().rposition(|cell| !cell.text.trim().is_empty()) else {
            return Ok(None);
        };
        let names = &self.header.names;
        ensure!(
            cells.len() >= names.len() && last_used_index < names.len(),
            "the row has {} fields, but the header on line {} has {}",
            cells.len(),
            self.header.line_number,
            names.len()
        );
        let mut row = Row { names, cells };
        row.remove_escapes()?;
        self.mapping.build_record(&row).map(Some)
    }

    fn describe_mapping(&self) -> String {
        let Header { delimiter, line_number, .. } = self.header;
        format!("delimiter: {:?}; header: line {line_number}; {}", char::from(delimiter), self.mapping)
    }
}

impl Header {
    /// Reads one row as a header. A `sep=;` line, which Excel understands, sets `known_delimiter`.
    fn read(reader: &mut LineReader, known_delimiter: &mut Option<u8>) -> Result<Self> {
        let line_number = reader.position().line_number;
        let mut row = Vec::new();
        reader.append_line(&mut row)?;
        if let [b's', b'e', b'p', b'=', delimiter, b'\r' | b'\n', ..] = row[..] {
            known_delimiter.get_or_insert(delimiter);
        }
        let count_matches = |pattern: &[u8]| row.windows(pattern.len()).filter(|window| *window == pattern).count();
        let most_frequent = DELIMITERS.into_iter().max_by_key(|&delimiter| count_matches(&[delimiter]));
        let delimiter = known_delimiter.or(most_frequent).unwrap_or(b',');
        let mut parser =
            CellParser::new(delimiter, 2 * count_matches(&[delimiter, b' ']) > count_matches(&[delimiter]));
        parser.complete_row(reader, &mut row)?;
        let mut names =
            Vec::from_iter(parser.parse_cells(decode_text(&row)?)?.iter().map(|cell| cell.text.trim().to_owned()));
        while names.pop_if(|name| name.is_empty()).is_some() {}
        Ok(Self { line_number, delimiter, names, parser: Mutex::new(parser) })
    }
}

impl Row<'_> {
    fn find_index(&self, name: &str) -> Result<Option<usize>> {
        find_field_index(self.names.iter().map(String::as_str), name)
    }

    /// Reverses the escaping of [`super::TableFileWriter`].
    fn remove_escapes(&mut self) -> Result<()> {
        let escaped_fields = self.get_text(ESCAPED_FIELDS_FIELD)?.unwrap_or_default().into_owned();
        for name in escaped_fields.split_whitespace() {
            if let Some(index) = self.find_index(name)?
                && self.cells[index].text.starts_with(ESCAPE_CHARACTER)
            {
                self.cells[index] = Cell::from_escaped_text(&self.cells[index].text[1..]);
            }
        }
        Ok(())
    }
}

impl Fields for Row<'_> {
    fn get_text(&self, name: &str) -> Result<Option<Cow<'_, str>>> {
        Ok(self.find_index(name)?.map(|index| self.cells[index].text.as_str().into()))
    }

    fn get_label(&self, name: &str) -> Result<Option<Cow<'_, str>>> {
        Ok(self.find_index(name)?.and_then(|index| self.cells[index].get_label()).map(Cow::from))
    }

    fn get_json(&self, name: &str) -> Result<impl Serialize> {
        Ok(self.get_label(name)?.unwrap_or_default())
    }

    fn collect_names(&self) -> Result<Vec<&str>> {
        for (field_number, (name, cell)) in (1..).zip(self.names.iter().zip(&self.cells)) {
            ensure!(
                !name.is_empty() || cell.get_label().is_none(),
                "field {field_number} has text but no name in the header"
            );
        }
        Ok(self.names.iter().map(String::as_str).filter(|name| !name.is_empty()).collect())
    }
}

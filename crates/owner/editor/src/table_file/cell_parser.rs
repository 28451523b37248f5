//! Splits CSV rows into cells with `csv_core`, and rejects the malformed quoting that it would silently accept.

use anyhow::{Result, ensure};
use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::line_reader::LineReader;
use super::{Quoting, decode_text};

pub(super) const QUOTING_HINT: &str =
    "pass --quoting none if quotes are ordinary characters, or else --quoting standard";

#[derive(Clone, Copy)]
pub(super) struct Dialect {
    pub delimiter: u8,
    /// Whether spaces at the start of a cell are padding, as in `a, b, c`.
    pub has_padding: bool,
    /// `None` if unknown: spreadsheets quote the cells of a TSV file, but database dumps do not.
    pub quoting: Option<Quoting>,
    /// Whether `quoting` follows from an option or the header of an export, and not merely from the delimiter.
    pub is_quoting_stated: bool,
}

pub(super) struct Cell {
    pub text: String,
    style: CellStyle,
}

#[derive(PartialEq)]
enum CellStyle {
    Plain,
    Quoted,
    Escaped,
}

pub(super) struct CellParser {
    reader: Reader,
    dialect: Dialect,
    /// The quoting that the cells so far imply, if the dialect has none.
    observed_quoting: Option<Quoting>,
    buffer: Vec<u8>,
}

impl Cell {
    /// Creates a cell whose label is exactly `text`, even if that is empty.
    pub fn from_escaped_text(text: &str) -> Self {
        Self { text: text.to_owned(), style: CellStyle::Escaped }
    }

    pub fn is_quoted(&self) -> bool {
        self.style == CellStyle::Quoted
    }

    pub fn has_leading_space(&self) -> bool {
        self.style == CellStyle::Plain && self.text.starts_with(' ')
    }

    /// Returns the text without surrounding whitespace, unless quotes protect it. An empty cell has no label.
    pub fn get_label(&self) -> Option<&str> {
        let label = if self.style == CellStyle::Plain { self.text.trim() } else { &self.text };
        (self.style == CellStyle::Escaped || !label.is_empty()).then_some(label)
    }
}

impl CellParser {
    pub fn new(dialect: Dialect) -> Self {
        let is_quoting_enabled = dialect.quoting != Some(Quoting::None);
        let reader = ReaderBuilder::new().delimiter(dialect.delimiter).quoting(is_quoting_enabled).build();
        Self { reader, dialect, observed_quoting: None, buffer: Vec::new() }
    }

    /// Appends lines to `row`, which holds the row's first line, while a quoted cell is open.
    pub fn complete_row(&mut self, reader: &mut LineReader, row: &mut Vec<u8>) -> Result<()> {
        if self.dialect.quoting == Some(Quoting::None) || !row.contains(&b'"') {
            return Ok(());
        }
        self.reader.reset();
        let mut offset = self.count_padding(row);
        loop {
            let (result, input_length, _) = self.read_field(&row[offset..]);
            offset += input_length;
            match result {
                ReadFieldResult::Field { record_end: false } => offset += self.count_padding(&row[offset..]),
                ReadFieldResult::InputEmpty if reader.append_line(row)? => {}
                _ => return Ok(()),
            }
        }
    }

    pub fn parse_cells(&mut self, row: &str) -> Result<Vec<Cell>> {
        self.reader.reset();
        let mut input = row.trim_end_matches(['\r', '\n']).as_bytes();
        let mut cells = Vec::new();
        loop {
            input = &input[self.count_padding(input)..];
            let (result, input_length, text_length) = self.read_field(input);
            let has_delimiter = result == ReadFieldResult::Field { record_end: false };
            let source = &input[..input_length - usize::from(has_delimiter)];
            let text = decode_text(&self.buffer[..text_length])?.to_owned();
            cells.push(if source.starts_with(b"\"") && self.dialect.quoting != Some(Quoting::None) {
                self.interpret_quotes(decode_text(source)?, text, cells.len() + 1)?
            } else {
                Cell { text, style: CellStyle::Plain }
            });
            if !has_delimiter {
                return Ok(cells);
            }
            input = &input[input_length..];
        }
    }

    /// `source` starts with a quote, and `text` is its content under standard quoting.
    fn interpret_quotes(&mut self, source: &str, text: String, field_number: usize) -> Result<Cell> {
        let content = source[1..].strip_suffix('"');
        let is_well_formed = content.is_some_and(|content| content == text.replace('"', "\"\""));
        let has_delimiter = || text.contains(char::from(self.dialect.delimiter));
        let has_line_break = || text.contains(['\r', '\n']);
        // For example `"Walking" pneumonia`, which no writer with standard quoting produces.
        let is_quoted_phrase =
            || source.matches('"').count().is_multiple_of(2) && !has_delimiter() && !has_line_break();
        ensure!(
            is_well_formed || (self.dialect.quoting.is_none() && is_quoted_phrase()),
            "field {field_number} has an unclosed quote or text after its closing quote; write a quote inside quotes \
             as \"\", or pass --quoting none if quotes are ordinary characters"
        );
        if self.dialect.quoting.is_none() {
            ensure!(
                !(has_line_break() && has_delimiter()),
                "the quotes of field {field_number} enclose lines that could be separate rows; {QUOTING_HINT}"
            );
            let quoting = if is_well_formed { Quoting::Standard } else { Quoting::None };
            ensure!(
                *self.observed_quoting.get_or_insert(quoting) == quoting,
                "field {field_number} uses quotes differently from an earlier cell; {QUOTING_HINT}"
            );
        }
        Ok(if is_well_formed {
            Cell { text, style: CellStyle::Quoted }
        } else {
            Cell { text: source.to_owned(), style: CellStyle::Plain }
        })
    }

    fn read_field(&mut self, input: &[u8]) -> (ReadFieldResult, usize, usize) {
        self.buffer.resize(self.buffer.len().max(input.len() + 1), 0);
        self.reader.read_field(input, &mut self.buffer)
    }

    fn count_padding(&self, input: &[u8]) -> usize {
        input.iter().take_while(|&&byte| self.dialect.has_padding && byte == b' ').count()
    }
}

//! Splits CSV rows into cells with `csv_core`, and rejects the malformed quoting that it would silently accept.

use anyhow::{Result, ensure};
use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::decode_text;
use super::line_reader::LineReader;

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
    /// Whether spaces at the start of a cell are padding, as in `a, b, c`.
    has_padding: bool,
    buffer: Vec<u8>,
}

impl Cell {
    /// Creates a cell whose label is exactly `text`, even if that is empty.
    pub fn from_escaped_text(text: &str) -> Self {
        Self { text: text.to_owned(), style: CellStyle::Escaped }
    }

    /// Returns the text without surrounding whitespace, unless quotes protect it. An empty cell has no label.
    pub fn get_label(&self) -> Option<&str> {
        let label = if self.style == CellStyle::Plain { self.text.trim() } else { &self.text };
        (self.style == CellStyle::Escaped || !label.is_empty()).then_some(label)
    }
}

impl CellParser {
    pub fn new(delimiter: u8, has_padding: bool) -> Self {
        Self { reader: ReaderBuilder::new().delimiter(delimiter).build(), has_padding, buffer: Vec::new() }
    }

    /// Appends lines to `row`, which holds the row's first line, while a quoted cell is open.
    pub fn complete_row(&mut self, reader: &mut LineReader, row: &mut Vec<u8>) -> Result<()> {
        if !row.contains(&b'"') {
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
            let text = decode_text(&self.buffer[..text_length])?;
            let is_quoted = source.starts_with(b"\"");
            ensure!(
                !is_quoted || source == format!("\"{}\"", text.replace('"', "\"\"")).as_bytes(),
                "field {} has an unclosed quote or text after its closing quote; write a quote inside quotes as \"\"",
                cells.len() + 1
            );
            cells.push(Cell {
                text: text.to_owned(),
                style: if is_quoted { CellStyle::Quoted } else { CellStyle::Plain },
            });
            if !has_delimiter {
                return Ok(cells);
            }
            input = &input[input_length..];
        }
    }

    fn read_field(&mut self, input: &[u8]) -> (ReadFieldResult, usize, usize) {
        self.buffer.resize(self.buffer.len().max(input.len() + 1), 0);
        self.reader.read_field(input, &mut self.buffer)
    }

    fn count_padding(&self, input: &[u8]) -> usize {
        input.iter().take_while(|&&byte| self.has_padding && byte == b' ').count()
    }
}

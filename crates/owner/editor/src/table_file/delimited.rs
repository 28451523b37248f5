//! CSV and TSV with a header row.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use serde::Serialize;

use super::cell_parser::{Cell, CellParser};
use super::fields::{Fields, find_field_index, is_same_name};
use super::header::Header;
use super::line_reader::LineReader;
use super::mapping::FieldMapping;
use super::merged_rows::reject_merged_rows;
use super::writer::{ESCAPE_CHARACTER, ESCAPED_FIELDS_FIELD};
use super::{DecodedRow, FileFormat, RowDecoder, StatedHints, TableFileArgs};

pub(super) struct DelimitedDecoder {
    header: Header,
    /// Where the field names come from, for messages.
    header_source: String,
    parser: Mutex<CellParser>,
    mapping: FieldMapping,
    key_index: usize,
}

struct Row<'a> {
    names: &'a [String],
    cells: Vec<Cell>,
}

impl DelimitedDecoder {
    /// Leaves `reader` at the first row of data.
    pub fn new(reader: &mut LineReader, format: FileFormat, arguments: &TableFileArgs) -> Result<Self> {
        let header = Header::find(reader, format, arguments)?;
        let header_source = if arguments.field_names.is_empty() {
            format!("line {}", header.line_number)
        } else {
            "--field-names".into()
        };
        let mapping = FieldMapping::resolve(&header.list_nonempty_names(), arguments).context(header_source.clone())?;
        let key_index = header.names.iter().position(|name| *name == mapping.key_field).unwrap_or(0);
        Ok(Self { parser: Mutex::new(CellParser::new(header.dialect)), header, header_source, mapping, key_index })
    }
}

impl RowDecoder for DelimitedDecoder {
    fn read_row(&self, reader: &mut LineReader, row: &mut Vec<u8>) -> Result<()> {
        reader.append_line(row)?;
        self.parser.lock().complete_row(reader, row)
    }

    fn decode_row(&self, row: &str) -> Result<DecodedRow> {
        let cells = self.parser.lock().parse_cells(row)?;
        let Some(last_used_index) = cells.iter().rposition(|cell| !cell.text.trim().is_empty()) else {
            return Ok(DecodedRow::Blank);
        };
        let names = &self.header.names;
        reject_merged_rows(row, &cells, &self.header, self.key_index)?;
        let (source, cell_count) = (&self.header_source, self.header.cell_count);
        let advice = if cells.len() > cell_count {
            "; quote a cell that contains the delimiter, or end the header with one if every row ends with one"
        } else {
            ""
        };
        ensure!(
            cells.len() == cell_count,
            "the row has {} fields, but the header ({source}) has {cell_count}{advice}",
            cells.len()
        );
        ensure!(last_used_index < names.len(), "field {} has text but no name in the header", last_used_index + 1);
        let mut row = Row { names, cells };
        if row.is_header()? {
            return Ok(DecodedRow::RepeatedHeader);
        }
        row.remove_escapes()?;
        self.mapping.build_record(&row).map(DecodedRow::Record)
    }

    fn get_stated_hints(&self) -> StatedHints {
        self.mapping.hints.stated_hints
    }

    fn describe_mapping(&self) -> String {
        let delimiter = char::from(self.header.dialect.delimiter);
        format!("delimiter: {delimiter:?}; header: {}; {}", self.header_source, self.mapping)
    }
}

impl Row<'_> {
    fn find_index(&self, name: &str) -> Result<Option<usize>> {
        find_field_index(self.names.iter().map(String::as_str), name)
    }

    /// Concatenated files repeat their header. Fails if the names are in another order, as the following cells would be.
    fn is_header(&self) -> Result<bool> {
        let cells = &self.cells[..self.names.len()];
        if cells.iter().zip(self.names).all(|(cell, name)| is_same_name(&cell.text, name)) {
            return Ok(true);
        }
        ensure!(
            !self.names.iter().all(|name| cells.iter().any(|cell| is_same_name(&cell.text, name))),
            "the row repeats the header with its fields in another order; import each part as a separate file"
        );
        Ok(false)
    }

    /// Reverses the escaping of [`super::TableFileWriter`]. A name without a column is an error if a cell could be the
    /// one that it means. Otherwise that column has been deleted.
    fn remove_escapes(&mut self) -> Result<()> {
        let escaped_fields = self.get_text(ESCAPED_FIELDS_FIELD)?.unwrap_or_default().into_owned();
        let (mut escaped_indices, mut unknown_name) = (Vec::new(), None);
        for name in escaped_fields.split_whitespace() {
            match self.find_index(name)? {
                Some(index) => escaped_indices.push(index),
                None => unknown_name = Some(name),
            }
        }
        for (index, (cell, name)) in self.cells.iter_mut().zip(self.names).enumerate() {
            let Some(text) = cell.text.strip_prefix(ESCAPE_CHARACTER) else { continue };
            if escaped_indices.contains(&index) {
                *cell = Cell::from_escaped_text(text);
            } else if let Some(unknown_name) = unknown_name {
                bail!(
                    "{ESCAPED_FIELDS_FIELD:?} names {unknown_name:?}, which is not a column, and field {name:?} starts \
                     with {ESCAPE_CHARACTER}; correct the name"
                );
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

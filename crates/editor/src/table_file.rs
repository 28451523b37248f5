//! Table files: CSV, TSV and JSON Lines.

mod arguments;
mod cell_parser;
mod delimited;
mod json_lines;
mod line_reader;
mod mapping;
mod writer;

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tpir_table::Record;

pub use self::arguments::{FileFormat, TableFileArgs};
use self::delimited::DelimitedDecoder;
use self::json_lines::JsonLinesDecoder;
use self::line_reader::{LineReader, Position};
pub use self::writer::TableFileWriter;

const MAX_REPORTED_ERROR_COUNT: usize = 20;

/// An open table file whose fields are mapped to keys, titles and values.
pub struct TableFile {
    path: PathBuf,
    file: File,
    decoder: Box<dyn RowDecoder>,
    data_start: Position,
}

/// Where [`TableFile::scan`] found a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordLocation {
    offset: u64,
    byte_count: u32,
    checksum: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanSummary {
    pub record_count: u64,
    /// Describes records that are valid but probably unintended.
    pub warnings: Vec<String>,
}

/// The part of reading that depends on the file format. A row is the text of one record.
trait RowDecoder: Send + Sync {
    /// Reads one row into the empty `row`. It stays empty at the end of the file.
    fn read_row(&self, reader: &mut LineReader, row: &mut Vec<u8>) -> Result<()>;

    /// Returns `None` for a blank row.
    fn decode_row(&self, row: &str) -> Result<Option<Record>>;

    fn describe_mapping(&self) -> String;
}

impl TableFile {
    /// Opens `path` and selects its fields from the header, or from the first object of a JSON Lines file.
    pub fn open(path: &Path, arguments: &TableFileArgs) -> Result<Self> {
        Self::read_header(path, arguments).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Returns one line that names the format and the selected fields.
    pub fn describe_mapping(&self) -> String {
        self.decoder.describe_mapping()
    }

    pub fn get_byte_count(&self) -> Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Validates the whole file, passing each record to `visit`. Only keys stay in memory.
    ///
    /// The error lists malformed rows, duplicate keys and oversized fields by line number. Records visited before an
    /// error must be discarded.
    pub fn scan(&self, max_value_bytes: u32, mut visit: impl FnMut(RecordLocation, Record)) -> Result<ScanSummary> {
        let mut reader = LineReader::new(&self.file, self.data_start);
        let mut key_lines = HashMap::new();
        let (mut errors, mut error_count) = (String::new(), 0);
        let mut totals_line_number = None;
        let mut row = Vec::new();
        loop {
            let Position { offset, line_number } = reader.position();
            row.clear();
            let read_result = self.decoder.read_row(&mut reader, &mut row);
            let is_last_row = read_result.is_err() || row.is_empty();
            match read_result.and_then(|()| self.validate_row(&row, max_value_bytes, line_number, &mut key_lines)) {
                Ok(Some(record)) => {
                    totals_line_number = is_totals_label(&record.key).then_some(line_number);
                    visit(
                        RecordLocation { offset, byte_count: row.len() as u32, checksum: crc32fast::hash(&row) },
                        record,
                    );
                }
                Ok(None) => {}
                Err(error) => {
                    error_count += 1;
                    if error_count <= MAX_REPORTED_ERROR_COUNT {
                        errors += &format!("\n  line {line_number}: {error:#}");
                    }
                }
            }
            if is_last_row {
                break;
            }
        }
        if error_count > MAX_REPORTED_ERROR_COUNT {
            errors += &format!("\n  and {} more", error_count - MAX_REPORTED_ERROR_COUNT);
        }
        ensure!(error_count == 0, "{} has invalid rows:{errors}", self.path.display());
        let warning =
            totals_line_number.map(|line| format!("line {line} looks like a totals row, but is read as a record"));
        Ok(ScanSummary { record_count: key_lines.len() as u64, warnings: warning.into_iter().collect() })
    }

    /// Reads a scanned record again. Fails if its text has changed since the scan.
    pub fn read_record(&self, location: RecordLocation) -> Result<Record> {
        let describe_change = || format!("{} changed while it was being read", self.path.display());
        let mut row = vec![0; location.byte_count as usize];
        self.file.read_exact_at(&mut row, location.offset).with_context(describe_change)?;
        ensure!(crc32fast::hash(&row) == location.checksum, describe_change());
        self.decoder.decode_row(decode_text(&row)?)?.with_context(describe_change)
    }

    fn read_header(path: &Path, arguments: &TableFileArgs) -> Result<Self> {
        ensure!(path.metadata()?.is_file(), "expected a regular file, since it is validated before it is imported");
        let file = File::open(path)?;
        let mut reader = LineReader::from_start(&file);
        let format = arguments.format.or_else(|| FileFormat::from_path(path)).or_else(|| detect_json_lines(&file));
        let decoder: Box<dyn RowDecoder> = match format {
            Some(FileFormat::Jsonl) => Box::new(JsonLinesDecoder::new(&mut LineReader::from_start(&file), arguments)?),
            Some(format) => Box::new(DelimitedDecoder::new(&mut reader, format, arguments)?),
            None => bail!("the file extension is not .csv, .tsv or .jsonl; save it as one of those or pass --format"),
        };
        let data_start = reader.position();
        Ok(Self { path: path.to_owned(), file, decoder, data_start })
    }

    fn validate_row(
        &self,
        row: &[u8],
        max_value_bytes: u32,
        line_number: u64,
        key_lines: &mut HashMap<Box<[u8]>, u64>,
    ) -> Result<Option<Record>> {
        let Some(record) = self.decoder.decode_row(decode_text(row)?)? else { return Ok(None) };
        record.validate(max_value_bytes)?;
        let first_line_number = *key_lines.entry(record.key.as_slice().into()).or_insert(line_number);
        if first_line_number != line_number {
            bail!("duplicate key {:?}, first on line {first_line_number}", String::from_utf8_lossy(&record.key));
        }
        Ok(Some(record))
    }
}

impl RecordLocation {
    /// The record's byte offset in the file.
    pub fn offset(&self) -> u64 {
        self.offset
    }
}

fn detect_json_lines(file: &File) -> Option<FileFormat> {
    let mut prefix = [0; 1];
    file.read_exact_at(&mut prefix, 0).ok()?;
    (&prefix == b"{").then_some(FileFormat::Jsonl)
}

fn decode_text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).ok().context("the text is not UTF-8; save the file with UTF-8 encoding")
}

fn is_totals_label(key: &[u8]) -> bool {
    ["total", "totals", "grand total", "sum"].iter().any(|label| key.eq_ignore_ascii_case(label.as_bytes()))
}

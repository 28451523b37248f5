//! Table files: CSV, TSV, JSON Lines and JSON arrays.

mod arguments;
mod cell_parser;
mod declaration;
mod delimited;
mod fields;
mod header;
mod hints;
mod json;
mod json_array;
mod json_reader;
mod json_wrapper;
mod key_index;
mod lay_phrases;
mod line_reader;
mod link_mapping;
mod mapping;
mod merged_rows;
mod source;
mod writer;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::HintChanges;
use tpir_table::{MAX_VALUE_BYTES, Record, SearchHints};

pub use self::arguments::{FileFormat, Quoting, TableFileArgs};
pub(crate) use self::arguments::{parse_delimiter, parse_encoding};
pub use self::declaration::DeclarationArgs;
use self::delimited::DelimitedDecoder;
pub(crate) use self::fields::find_field_index;
use self::hints::StatedHints;
use self::json::JsonDecoder;
use self::key_index::KeyIndex;
use self::lay_phrases::LayPhrases;
use self::line_reader::{LineReader, Position};
pub use self::writer::TableFileWriter;

const MAX_MESSAGE_COUNT: usize = 20;
const ENCODING_HINT: &str = "pass --encoding, such as windows-1252 for Excel's CSV or utf-16 for its Unicode Text";

/// An open table file whose fields are mapped to keys, titles and values.
pub struct TableFile {
    path: PathBuf,
    file: File,
    decoder: Box<dyn RowDecoder>,
    data_start: Position,
    lay_phrases: Option<LayPhrases>,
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

/// Keeps the first [`MAX_MESSAGE_COUNT`] messages and counts the rest.
#[derive(Default)]
struct MessageList {
    messages: Vec<String>,
    omitted_count: u64,
}

pub(crate) struct TableRow {
    /// What the row makes of an absent key.
    pub record: Record,
    /// The value in the file, if an option has rewritten it.
    pub source_value: Option<Vec<u8>>,
    pub declaration_changes: DeclarationChanges,
    /// The value of `--topic-field`, if that is given.
    pub topic: Option<Box<str>>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every row is a record")]
enum DecodedRow {
    Record(TableRow),
    Blank,
    RepeatedHeader,
}

/// The part of reading that depends on the file format. A row is the text of one record.
trait RowDecoder: Send + Sync {
    /// Reads one row into the empty `row`. It stays empty at the end of the file.
    fn read_row(&self, reader: &mut LineReader, row: &mut Vec<u8>) -> Result<()>;

    fn decode_row(&self, row: &str) -> Result<DecodedRow>;

    fn get_stated_hints(&self) -> StatedHints;

    fn describe_mapping(&self) -> String;

    /// Returns a warning about the whole file.
    fn get_warning(&self) -> Option<String> {
        None
    }
}

impl TableFile {
    /// Opens `path`, or standard input for `-`, and selects the fields from the header or the first JSON objects.
    pub fn open(path: &Path, arguments: &TableFileArgs) -> Result<Self> {
        Self::read_header(path, arguments).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Returns one line that names the format and the selected fields.
    pub fn describe_mapping(&self) -> String {
        self.decoder.describe_mapping()
    }

    /// Returns what importing a record of this file with `hints` sets. The other hints of the record stay.
    /// The result is final only after [`Self::scan`].
    pub(crate) fn get_hint_changes(&self, SearchHints { keywords, rank }: SearchHints) -> HintChanges {
        let StatedHints { has_keywords, has_rank } = self.decoder.get_stated_hints();
        HintChanges {
            keywords: (has_keywords || !keywords.is_empty()).then_some(keywords),
            rank: (has_rank || rank != 0).then_some(rank),
        }
    }

    pub fn get_byte_count(&self) -> Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Validates the whole file, passing each record to `visit`. Only keys stay in memory.
    ///
    /// The error lists malformed rows, duplicate keys and oversized fields by line number. Records visited before an
    /// error must be discarded.
    pub fn scan(&self, max_value_bytes: u32, mut visit: impl FnMut(RecordLocation, Record)) -> Result<ScanSummary> {
        self.scan_rows(max_value_bytes, |location, row| visit(location, row.record))
    }

    pub(crate) fn scan_rows(
        &self,
        max_value_bytes: u32,
        mut visit: impl FnMut(RecordLocation, TableRow),
    ) -> Result<ScanSummary> {
        let mut reader = LineReader::new(&self.file, self.data_start);
        let mut keys = KeyIndex::default();
        let (mut errors, mut warnings) = (MessageList::default(), MessageList::default());
        let (mut totals_line_number, mut largest_value_bytes) = (None, 0);
        let mut row = Vec::new();
        loop {
            let Position { offset, line_number } = reader.position();
            row.clear();
            let read_result = self.decoder.read_row(&mut reader, &mut row);
            let is_last_row = read_result.is_err() || row.is_empty();
            let result = read_result.and_then(|()| {
                match self.decode_row(&row)? {
                    DecodedRow::Record(table_row) => {
                        let record = &table_row.record;
                        largest_value_bytes = record.value.len().max(largest_value_bytes);
                        record.validate(max_value_bytes)?;
                        keys.insert(decode_text(&record.key)?, line_number)?;
                        totals_line_number = is_totals_label(&record.key).then_some(line_number);
                        let checksum = crc32fast::hash(&row);
                        visit(RecordLocation { offset, byte_count: row.len() as u32, checksum }, table_row);
                    }
                    DecodedRow::RepeatedHeader => {
                        warnings.push(format!("line {line_number} repeats the header, and is skipped"))
                    }
                    DecodedRow::Blank => {}
                }
                Ok(())
            });
            if let Err(error) = result {
                errors.push(format!("line {line_number}: {error:#}"));
            }
            if is_last_row {
                break;
            }
        }
        let mut errors = errors.into_messages();
        if largest_value_bytes > MAX_VALUE_BYTES as usize {
            errors.push(format!("--max-value-bytes raises the value limit, but to at most {MAX_VALUE_BYTES}"));
        } else if largest_value_bytes > max_value_bytes as usize {
            errors.push(format!("pass --max-value-bytes {largest_value_bytes} to admit the largest value"));
        }
        ensure!(errors.is_empty(), "{} has invalid rows:\n  {}", self.path.display(), errors.join("\n  "));
        keys.describe_equivalent_keys().chain(self.decoder.get_warning()).for_each(|warning| warnings.push(warning));
        let mut warnings = warnings.into_messages();
        warnings.extend(self.lay_phrases.as_ref().and_then(LayPhrases::describe_unused_topics));
        warnings.extend(
            totals_line_number.map(|line| format!("line {line} looks like a totals row, but is read as a record")),
        );
        Ok(ScanSummary { record_count: keys.len() as u64, warnings })
    }

    /// Reads a scanned record again. Fails if its text has changed since the scan.
    pub fn read_record(&self, location: RecordLocation) -> Result<Record> {
        Ok(self.read_row(location)?.record)
    }

    pub(crate) fn read_row(&self, location: RecordLocation) -> Result<TableRow> {
        let describe_change = || format!("{} changed while it was being read", self.path.display());
        let mut row = vec![0; location.byte_count as usize];
        self.file.read_exact_at(&mut row, location.offset).with_context(describe_change)?;
        ensure!(crc32fast::hash(&row) == location.checksum, describe_change());
        let DecodedRow::Record(row) = self.decode_row(&row)? else { bail!(describe_change()) };
        Ok(row)
    }

    fn decode_row(&self, row: &[u8]) -> Result<DecodedRow> {
        let mut decoded_row = self.decoder.decode_row(decode_text(row)?)?;
        if let (Some(lay_phrases), DecodedRow::Record(row)) = (&self.lay_phrases, &mut decoded_row)
            && let Some(topic) = row.topic.take().map(String::from).or_else(|| row.record.title.clone())
        {
            lay_phrases.add_keyword(&mut row.record, &topic);
        }
        Ok(decoded_row)
    }

    fn read_header(path: &Path, arguments: &TableFileArgs) -> Result<Self> {
        let format = if arguments.format.is_some() { arguments.format } else { FileFormat::from_input_path(path)? };
        let file = source::open_source(path, arguments.encoding)?;
        let mut reader = LineReader::from_start(&file);
        let decoder: Box<dyn RowDecoder> = match format.or_else(|| detect_json(&file)) {
            Some(FileFormat::Jsonl) => Box::new(JsonDecoder::new(&mut reader, arguments)?),
            Some(_) if !arguments.array_fields.is_empty() => bail!("--array-field needs a JSON file"),
            Some(format) => Box::new(DelimitedDecoder::new(&mut reader, format, arguments)?),
            None => bail!("the file extension is not .csv, .tsv or .jsonl; pass --format csv, tsv or jsonl"),
        };
        let data_start = reader.position();
        let lay_phrases = arguments.lay_phrases.as_deref().map(LayPhrases::read_file).transpose()?;
        Ok(Self { path: path.to_owned(), file, decoder, data_start, lay_phrases })
    }
}

impl MessageList {
    fn push(&mut self, message: String) {
        if self.messages.len() < MAX_MESSAGE_COUNT {
            self.messages.push(message);
        } else {
            self.omitted_count += 1;
        }
    }

    fn into_messages(mut self) -> Vec<String> {
        self.messages.extend((self.omitted_count > 0).then(|| format!("and {} more", self.omitted_count)));
        self.messages
    }
}

impl RecordLocation {
    /// The record's byte offset in the file.
    pub fn offset(&self) -> u64 {
        self.offset
    }
}

fn detect_json(file: &File) -> Option<FileFormat> {
    matches!(LineReader::from_start(file).skip_whitespace(), Ok(Some(b'{' | b'['))).then_some(FileFormat::Jsonl)
}

fn decode_text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).ok().with_context(|| format!("the text is not UTF-8; {ENCODING_HINT}"))
}

fn is_totals_label(key: &[u8]) -> bool {
    ["total", "totals", "grand total", "sum"].iter().any(|label| key.eq_ignore_ascii_case(label.as_bytes()))
}

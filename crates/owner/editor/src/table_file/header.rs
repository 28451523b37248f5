//! Finds the header of a CSV or TSV file. If two lines could be the header, the error names both.

use anyhow::{Context, Result, bail, ensure};

use super::cell_parser::{Cell, CellParser, Dialect};
use super::fields::{is_same_name, list_names};
use super::line_reader::LineReader;
use super::mapping::{KeyMatch, is_default_field, match_key_field, names_value_field};
use super::merged_rows::classify_character;
use super::writer::ESCAPED_FIELDS_FIELD;
use super::{ENCODING_HINT, FileFormat, Quoting, TableFileArgs, decode_text};

/// The last of equally frequent delimiters wins.
const DELIMITERS: [u8; 4] = *b"|\t;,";
/// Spreadsheets put titles and export details above the header.
const MAX_HEADER_LINE_NUMBER: u64 = 20;
/// The number of rows with which a doubtful header is compared.
const SAMPLED_ROW_COUNT: usize = 20;

pub(super) struct Header {
    pub line_number: u64,
    pub dialect: Dialect,
    /// Has no empty name at its end.
    pub names: Vec<String>,
    /// The number of cells in every row, with the unnamed ones at its end.
    pub cell_count: usize,
    /// Whether an unquoted cell starts with a space: in this row, or for a header in half of the rows below it.
    pub has_leading_space: bool,
    follows_blank_row: bool,
}

/// Reads rows as candidates for the header.
struct HeaderReader<'a, 'file> {
    lines: &'a mut LineReader<'file>,
    arguments: &'a TableFileArgs,
    /// `None` selects the delimiter of each row separately.
    delimiter: Option<u8>,
    /// That of the header, once it is known.
    dialect: Option<Dialect>,
}

impl Header {
    /// Leaves `lines` at the first row of data.
    pub fn find(lines: &mut LineReader, format: FileFormat, arguments: &TableFileArgs) -> Result<Self> {
        let delimiter = arguments.delimiter.or(read_delimiter_line(lines).context("line 1")?);
        let delimiter = delimiter.or((format == FileFormat::Tsv).then_some(b'\t'));
        let mut reader = HeaderReader { lines, arguments, delimiter, dialect: None };
        let mut header = match arguments.header_line {
            _ if !arguments.field_names.is_empty() => reader.apply_field_names()?,
            Some(line_number) => reader.read_at_line(line_number)?,
            None => {
                let header = reader.find_first_candidate()?;
                let data_start = reader.lines.position();
                reader.reject_second_candidate(&header)?;
                reader.lines.seek(data_start);
                reader.reject_data_row(&header)?;
                header
            }
        };
        reader.dialect = Some(header.dialect);
        let rows = reader.sample_rows();
        header.has_leading_space = 2 * rows.iter().filter(|row| row.has_leading_space).count() >= rows.len().max(1);
        // Only the header may end with delimiters. A wider row could hide one in its text.
        if rows.first().is_some_and(|row| row.cell_count == header.names.len()) {
            header.cell_count = header.names.len();
        }
        Ok(header)
    }

    pub fn list_nonempty_names(&self) -> Vec<&str> {
        self.names.iter().map(String::as_str).filter(|name| !name.is_empty()).collect()
    }

    fn match_key_field(&self, arguments: &TableFileArgs) -> Option<KeyMatch> {
        let names = self.list_nonempty_names();
        // A title such as "Hospitals by ID" is not a header.
        let is_title = matches!(names[..], [name] if name.contains(' '));
        match_key_field(&names, arguments).filter(|&key_match| key_match == KeyMatch::WholeName || !is_title)
    }

    fn names_key_and_value(&self, arguments: &TableFileArgs) -> bool {
        self.match_key_field(arguments) == Some(KeyMatch::WholeName)
            && names_value_field(&self.list_nonempty_names(), arguments)
    }

    /// Returns true if this row cannot be the header of a table in which `later_row` is data.
    fn is_preamble_of(&self, later_row: &Self, key_match: KeyMatch) -> bool {
        let (name_count, later_width) = (self.list_nonempty_names().len(), later_row.names.len());
        // Merged cells that label groups of columns leave most cells empty.
        let has_group_labels = name_count < self.names.len() && 2 * name_count < later_width;
        let is_distinct = self.names.len() == 1 || later_row.follows_blank_row || key_match == KeyMatch::WholeName;
        has_group_labels || (self.names.len() < later_width && is_distinct)
    }

    fn has_same_names(&self, other: &Self) -> bool {
        self.names.len() == other.names.len()
            && self.names.iter().zip(&other.names).all(|(left, right)| is_same_name(left, right))
    }

    /// Returns whether a cell has the form of all those below it: a key such as `ID` above `NV`, a number or a sentence.
    fn resembles_rows(&self, rows: &[Vec<String>], arguments: &TableFileArgs) -> bool {
        let is_sentence = |text: &str| text.contains(' ') && text.ends_with(['.', '!']);
        self.names.iter().enumerate().any(|(index, name)| {
            let is_key = match_key_field(&[name], arguments).is_some();
            let has_same_form = |cell: &String| {
                (is_key && cell.chars().map(classify_character).eq(name.chars().map(classify_character)))
                    || [cell, name].iter().all(|text| text.starts_with(char::is_numeric))
                    || (is_sentence(cell) && is_sentence(name))
            };
            !rows.is_empty() && rows.iter().all(|row| row.get(index).is_some_and(has_same_form))
        })
    }

    /// Returns the error for a row that names no key field.
    fn describe_missing_key_field(&self, arguments: &TableFileArgs) -> String {
        let (line_number, names) = (self.line_number, list_names(&self.list_nonempty_names()));
        if let [name] = &self.names[..]
            && let Some(delimiter) = name.bytes().find(|byte| DELIMITERS.contains(byte))
        {
            let [expected, found] = [self.dialect.delimiter, delimiter].map(char::from);
            return format!(
                "line {line_number} has no delimiter {expected:?}; to split {names}, pass --delimiter {found:?}"
            );
        }
        let cause = match &arguments.key_field {
            Some(name) => format!("--key-field {name:?} is not one of the fields {names}"),
            None => format!("no field is named key or id in {names}; if that row is the header, pass --key-field NAME"),
        };
        format!(
            "line {line_number}: {cause}. A header is required: if the file has none, supply it with \
             --field-names NAME,NAME"
        )
    }
}

impl HeaderReader<'_, '_> {
    fn apply_field_names(&mut self) -> Result<Header> {
        let mut names = Vec::from_iter(self.arguments.field_names.iter().map(|name| name.trim().to_owned()));
        let cell_count = names.len();
        while names.pop_if(|name| name.is_empty()).is_some() {}
        if self.delimiter.is_none() && names.len() > 1 {
            self.delimiter = self.select_data_delimiter(names.len())?;
        }
        let data_start = self.lines.position();
        let first_row = self.read_nonblank_row()?.context("the file has no rows")?;
        self.lines.seek(data_start);
        Ok(Header { names, cell_count, ..first_row })
    }

    /// Returns the delimiter that gives most of the first rows `field_count` cells or more. Fails if several do.
    fn select_data_delimiter(&mut self, field_count: usize) -> Result<Option<u8>> {
        let lines = self.sample_lines()?;
        let delimiters = Vec::from_iter(DELIMITERS.into_iter().rev().filter(|&delimiter| {
            // A stray quote makes a row malformed for the very delimiter that its author used.
            let has_enough_cells = |line: &&Vec<u8>| {
                let unquoted_bytes = line.split(|&byte| byte == b'"').step_by(2).flatten();
                unquoted_bytes.filter(|&&byte| byte == delimiter).count() + 1 >= field_count
            };
            self.delimiter = Some(delimiter);
            let rows = self.sample_rows();
            2 * rows.iter().filter(|row| row.cell_count >= field_count).count() > rows.len()
                || 2 * lines.iter().filter(has_enough_cells).count() > lines.len()
        }));
        let options = Vec::from_iter(delimiters.iter().map(|&byte| format!("--delimiter {:?}", char::from(byte))));
        ensure!(
            delimiters.len() <= 1,
            "line {}: several delimiters could separate the {field_count} fields of --field-names; pass {}",
            self.lines.position().line_number,
            options.join(" or ")
        );
        Ok(delimiters.first().copied())
    }

    /// Returns the next rows, up to the first malformed one, which the scan reports. Does not advance.
    fn sample_rows(&mut self) -> Vec<Header> {
        let start = self.lines.position();
        let rows = std::iter::from_fn(|| self.read_nonblank_row().ok()?).take(SAMPLED_ROW_COUNT).collect();
        self.lines.seek(start);
        rows
    }

    /// Returns the next lines that are not blank. Does not advance.
    fn sample_lines(&mut self) -> Result<Vec<Vec<u8>>> {
        let (start, mut lines, mut line) = (self.lines.position(), Vec::new(), Vec::new());
        while lines.len() < SAMPLED_ROW_COUNT && self.lines.append_line(&mut line)? {
            lines.extend(Some(std::mem::take(&mut line)).filter(|line| !line.trim_ascii().is_empty()));
        }
        self.lines.seek(start);
        Ok(lines)
    }

    fn read_at_line(&mut self, line_number: u64) -> Result<Header> {
        while self.lines.position().line_number < line_number && self.lines.append_line(&mut Vec::new())? {}
        let header = self.read_nonblank_row()?.filter(|header| header.line_number == line_number);
        header.with_context(|| format!("--header-line {line_number}: that line has no field names"))
    }

    /// Returns the first row that names the key field, unless an earlier row could be the header instead.
    fn find_first_candidate(&mut self) -> Result<Header> {
        let mut earlier_rows = Vec::<Header>::new();
        while self.lines.position().line_number <= MAX_HEADER_LINE_NUMBER {
            let row = match self.read_nonblank_row() {
                Ok(Some(row)) => row,
                Err(error) if earlier_rows.iter().all(|row| row.names.len() == 1) => return Err(error),
                _ => break,
            };
            let Some(key_match) = row.match_key_field(self.arguments) else {
                earlier_rows.push(row);
                continue;
            };
            let Some(earlier_row) = earlier_rows.iter().find(|earlier| !earlier.is_preamble_of(&row, key_match)) else {
                return Ok(row);
            };
            bail!(
                "{}. If the header is line {1}, {2}, pass --header-line {1}",
                earlier_row.describe_missing_key_field(self.arguments),
                row.line_number,
                list_names(&row.list_nonempty_names())
            );
        }
        let first_widest_row = earlier_rows.iter().rev().max_by_key(|row| row.names.len());
        bail!(first_widest_row.context("the file has no header row")?.describe_missing_key_field(self.arguments))
    }

    /// Fails if `header` could be a preamble line, such as `Report ID,4471`, above the real header.
    fn reject_second_candidate(&mut self, header: &Header) -> Result<()> {
        if header.names_key_and_value(self.arguments) {
            return Ok(());
        }
        let has_numeric_name = header.list_nonempty_names().iter().any(|name| !name.contains(char::is_alphabetic));
        // The scan reports malformed rows.
        while self.lines.position().line_number <= MAX_HEADER_LINE_NUMBER
            && let Ok(Some(row)) = self.read_nonblank_row()
        {
            let is_wider = row.names.len() > header.names.len() && row.dialect.delimiter == header.dialect.delimiter;
            if row.match_key_field(self.arguments).is_some()
                && !row.has_same_names(header)
                && (has_numeric_name || is_wider || row.follows_blank_row || row.names_key_and_value(self.arguments))
            {
                bail!(
                    "the header could be line {0}, {1}, or line {2}, {3}; pass --header-line {0} or --header-line {2}",
                    header.line_number,
                    list_names(&header.list_nonempty_names()),
                    row.line_number,
                    list_names(&row.list_nonempty_names()),
                );
            }
        }
        Ok(())
    }

    /// Fails if `header` could be the first record of a file without a header, such as `m1,Medical ID,Wear one.`.
    fn reject_data_row(&mut self, header: &Header) -> Result<()> {
        let names = header.list_nonempty_names();
        let rows = self.sample_rows().into_iter().filter(|row| !row.has_same_names(header));
        let rows = Vec::from_iter(rows.map(|row| row.names));
        let has_digit = |text: &str| text.contains(char::is_numeric);
        let has_digits_below = |index: usize| {
            let mut cells = rows.iter().filter_map(|row| row.get(index)).filter(|cell| !cell.is_empty()).peekable();
            cells.peek().is_some() && cells.all(|cell| has_digit(cell))
        };
        let names_other_field = names_value_field(&names, self.arguments)
            || !self.arguments.title_fields.is_empty()
            || names.iter().any(|name| is_default_field(name));
        let is_header = if self.arguments.key_field.is_some()
            || match_key_field(&names[..1], self.arguments) == Some(KeyMatch::WholeName)
        {
            names_other_field || !header.resembles_rows(&rows, self.arguments)
        } else {
            let differs_from_rows =
                header.names.iter().enumerate().any(|(index, name)| !has_digit(name) && has_digits_below(index));
            let starts_with_row_id = has_digit(&header.names[0]) && has_digits_below(0);
            (names_other_field || differs_from_rows) && !starts_with_row_id
        };
        ensure!(
            is_header,
            "line {0}, {1}, could be the header or the first record; pass --header-line {0} if it is the header, or \
             else --field-names NAME,NAME",
            header.line_number,
            list_names(&names)
        );
        Ok(())
    }

    /// Returns `None` at the end of the file.
    fn read_nonblank_row(&mut self) -> Result<Option<Header>> {
        let mut follows_blank_row = false;
        loop {
            let line_number = self.lines.position().line_number;
            match self.read_row().with_context(|| format!("line {line_number}"))? {
                None => return Ok(None),
                Some(row) if row.names.is_empty() => follows_blank_row = true,
                Some(row) => return Ok(Some(Header { follows_blank_row, ..row })),
            }
        }
    }

    fn read_row(&mut self) -> Result<Option<Header>> {
        let line_number = self.lines.position().line_number;
        let mut row = Vec::new();
        if !self.lines.append_line(&mut row)? {
            return Ok(None);
        }
        ensure!(!row.contains(&0), "the text has NUL bytes; {ENCODING_HINT}");
        let mut dialect = self.dialect.unwrap_or_else(|| self.select_dialect(&row));
        let mut parser = CellParser::new(dialect);
        parser.complete_row(self.lines, &mut row)?;
        let cells = parser.parse_cells(decode_text(&row)?)?;
        let mut names = Vec::from_iter(cells.iter().map(|cell| cell.text.trim().to_owned()));
        while names.pop_if(|name| name.is_empty()).is_some() {}
        // An export uses standard quoting, also after a spreadsheet has saved it again.
        if names.iter().any(|name| name == ESCAPED_FIELDS_FIELD) {
            dialect.quoting.get_or_insert(Quoting::Standard);
            dialect.is_quoting_stated = true;
        }
        let (cell_count, has_leading_space) = (cells.len(), cells.iter().skip(1).any(Cell::has_leading_space));
        Ok(Some(Header { line_number, dialect, names, cell_count, has_leading_space, follows_blank_row: false }))
    }

    fn select_dialect(&self, line: &[u8]) -> Dialect {
        let count_matches = |pattern: &[u8]| line.windows(pattern.len()).filter(|window| *window == pattern).count();
        let find_most_frequent = || DELIMITERS.into_iter().max_by_key(|&delimiter| count_matches(&[delimiter]));
        let delimiter = self.delimiter.or_else(find_most_frequent).unwrap_or(b',');
        let is_quoting_certain = b",;".contains(&delimiter) || line.starts_with(b"\"");
        Dialect {
            delimiter,
            has_padding: 2 * count_matches(&[delimiter, b' ']) > count_matches(&[delimiter]),
            quoting: self.arguments.quoting.or(is_quoting_certain.then_some(Quoting::Standard)),
            is_quoting_stated: self.arguments.quoting.is_some(),
        }
    }
}

/// Consumes a first line such as `sep=;`, which Excel understands, and returns its delimiter.
fn read_delimiter_line(lines: &mut LineReader) -> Result<Option<u8>> {
    let (start, mut line) = (lines.position(), Vec::new());
    lines.append_line(&mut line)?;
    if let [b's', b'e', b'p', b'=', delimiter, b'\r' | b'\n', ..] = line[..] {
        return Ok(Some(delimiter));
    }
    lines.seek(start);
    Ok(None)
}

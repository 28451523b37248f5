//! Reads lines of bounded length that end in LF, CRLF or CR.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};

/// Admits the largest value with every byte written as a six-character JSON escape.
pub(super) const MAX_ROW_BYTES: usize = 8 * tpir_table::MAX_VALUE_BYTES as usize;
const BUFFER_BYTES: usize = 64 << 10;
pub(super) const BYTE_ORDER_MARK: &[u8] = "\u{FEFF}".as_bytes();

#[derive(Clone, Copy)]
pub(super) struct Position {
    pub offset: u64,
    pub line_number: u64,
}

pub(super) struct LineReader<'a> {
    reader: BufReader<FileCursor<'a>>,
    position: Position,
}

/// Reads without the file's shared offset, so that readers are independent.
struct FileCursor<'a> {
    file: &'a File,
    offset: u64,
}

impl<'a> LineReader<'a> {
    pub fn new(file: &'a File, position: Position) -> Self {
        Self { reader: BufReader::with_capacity(BUFFER_BYTES, FileCursor { file, offset: position.offset }), position }
    }

    /// Starts after the byte order mark, if there is one.
    pub fn from_start(file: &'a File) -> Self {
        let mut prefix = [0; BYTE_ORDER_MARK.len()];
        let has_mark = file.read_exact_at(&mut prefix, 0).is_ok() && prefix == BYTE_ORDER_MARK;
        Self::new(file, Position { offset: if has_mark { prefix.len() as u64 } else { 0 }, line_number: 1 })
    }

    /// The start of the next line.
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn seek(&mut self, position: Position) {
        *self = Self::new(self.reader.get_ref().file, position);
    }

    /// Returns `None` at the end of the file.
    #[inline]
    pub fn read_byte(&mut self) -> io::Result<Option<u8>> {
        let Some(byte) = self.peek_byte()? else { return Ok(None) };
        self.reader.consume(1);
        self.position.offset += 1;
        self.position.line_number += u64::from(byte == b'\n' || (byte == b'\r' && self.peek_byte()? != Some(b'\n')));
        Ok(Some(byte))
    }

    /// Advances to the next byte that is not ASCII whitespace, and returns it unconsumed.
    pub fn skip_whitespace(&mut self) -> io::Result<Option<u8>> {
        while self.peek_byte()?.is_some_and(|byte| byte.is_ascii_whitespace()) {
            self.read_byte()?;
        }
        self.peek_byte()
    }

    /// Appends the next line and its terminator to `row`. Returns false at the end of the file.
    pub fn append_line(&mut self, row: &mut Vec<u8>) -> Result<bool> {
        let start = row.len();
        loop {
            let buffer = self.reader.fill_buf()?;
            let terminator_index = memchr::memchr2(b'\r', b'\n', buffer);
            let length = terminator_index.map_or(buffer.len(), |index| index + 1);
            row.extend_from_slice(&buffer[..length]);
            self.reader.consume(length);
            ensure!(row.len() <= MAX_ROW_BYTES, "the row exceeds {MAX_ROW_BYTES} bytes or has an unclosed quote");
            if terminator_index.is_some() || length == 0 {
                break;
            }
        }
        if row[start..].ends_with(b"\r") && self.reader.fill_buf()?.starts_with(b"\n") {
            row.push(b'\n');
            self.reader.consume(1);
        }
        self.position.offset += (row.len() - start) as u64;
        self.position.line_number += 1;
        Ok(row.len() > start)
    }

    #[inline]
    fn peek_byte(&mut self) -> io::Result<Option<u8>> {
        Ok(self.reader.fill_buf()?.first().copied())
    }
}

impl Read for FileCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(buffer, self.offset)?;
        self.offset += length as u64;
        Ok(length)
    }
}

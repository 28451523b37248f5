//! Parsing one JSON value from a file without reading past it.

use std::io::{self, Read};

use anyhow::Result;
use serde::de::DeserializeOwned;

use super::line_reader::LineReader;

/// Appends every byte that the JSON parser consumes to `row`, if there is one.
pub(super) struct RecordingReader<'a, 'file> {
    pub reader: &'a mut LineReader<'file>,
    pub row: Option<&'a mut Vec<u8>>,
}

/// Parses a string, an array or an object, and reads no byte past it.
pub(super) fn read_value<T: DeserializeOwned>(reader: &mut LineReader) -> Result<T> {
    Ok(T::deserialize(&mut serde_json::Deserializer::from_reader(RecordingReader { reader, row: None }))?)
}

impl Read for RecordingReader<'_, '_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(destination) = buffer.first_mut() else { return Ok(0) };
        let Some(byte) = self.reader.read_byte()? else { return Ok(0) };
        if let Some(row) = &mut self.row {
            row.push(byte);
        }
        *destination = byte;
        Ok(1)
    }
}

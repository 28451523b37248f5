//! A segment file: consecutive rows at one version, a trailer, and the trailer's length.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;

use super::{Damage, decode_checked, verify_checksum};

pub const SEGMENT_ROW_COUNT: usize = 1024;

pub struct Segment {
    file: File,
    /// The file includes every logged version up to this one.
    pub base_version: u64,
    /// The offset at which each row's checksum ends.
    row_ends: Vec<u64>,
}

impl Segment {
    /// Returns `None` if the file does not exist, as for rows that were added after the last compaction.
    pub fn open(table_path: &Path, segment_index: usize) -> Result<Option<Self>> {
        let file = match File::open(table_path.join(format!("rows-{segment_index:03}.segment"))) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let subtract_length = |end: u64, length| end.checked_sub(length).ok_or(Damage("a segment file is truncated"));
        let mut length = [0; 4];
        let trailer_end = subtract_length(file.metadata()?.len(), length.len() as u64)?;
        file.read_exact_at(&mut length, trailer_end)?;
        let trailer_start = subtract_length(trailer_end, u32::from_le_bytes(length).into())?;
        let (base_version, row_ends) = decode_checked(&read_range(&file, trailer_start, trailer_end)?)?;
        Ok(Some(Self { file, base_version, row_ends }))
    }

    /// `row_offset` counts from the segment's first row. Rows past the end of the file are empty.
    pub fn read_row(&self, row_offset: usize) -> Result<Vec<u8>> {
        let Some(&end) = self.row_ends.get(row_offset) else { return Ok(Vec::new()) };
        let mut row = read_range(&self.file, self.row_ends[..row_offset].last().copied().unwrap_or(0), end)?;
        row.truncate(verify_checksum(&row)?.len());
        Ok(row)
    }
}

fn read_range(file: &File, start: u64, end: u64) -> Result<Vec<u8>> {
    let mut bytes = vec![0; end.saturating_sub(start) as usize];
    file.read_exact_at(&mut bytes, start)?;
    Ok(bytes)
}

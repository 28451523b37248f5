//! An immutable file of consecutive rows at one version: the rows, a trailer, and the trailer's length.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tpir_files::sync_directory;
use tpir_table::MatrixId;

use crate::checksum::{CHECKSUM_BYTES, compute_checksum, decode_checked, encode_checked, verify_checksum};
use crate::{Result, StoreError};

pub(crate) const SEGMENT_ROW_COUNT: usize = 1024;
/// Only one segment of a table is written at a time, so a crash leaves at most one partial file.
const PARTIAL_FILE_NAME: &str = "rows.partial";
const WRITE_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    pub matrix: MatrixId,
    pub index: usize,
}

impl SegmentId {
    pub fn from_row(matrix: MatrixId, row_index: u32) -> Self {
        Self { matrix, index: row_index as usize / SEGMENT_ROW_COUNT }
    }
}

#[derive(Serialize, Deserialize)]
struct Trailer {
    /// The file includes every logged version up to this one. Zero if it precedes the whole log.
    base_version: u64,
    /// The offset at which each row's checksum ends.
    row_ends: Vec<u64>,
}

pub(crate) struct SegmentFile {
    file: File,
    trailer: Trailer,
}

impl SegmentFile {
    /// Returns `None` if the file does not exist, as for rows that were added after the last compaction.
    pub fn open(table_path: &Path, id: SegmentId) -> Result<Option<Self>> {
        let file = match File::open(get_segment_path(table_path, id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let subtract = |end: u64, length| end.checked_sub(length).ok_or(StoreError::from_damage("truncated segment"));
        let mut length = [0; 4];
        let trailer_end = subtract(file.metadata()?.len(), length.len() as u64)?;
        file.read_exact_at(&mut length, trailer_end).map_err(StoreError::from_read)?;
        let trailer_start = subtract(trailer_end, u32::from_le_bytes(length).into())?;
        let trailer = decode_checked(&read_range(&file, trailer_start, trailer_end)?)?;
        Ok(Some(Self { file, trailer }))
    }

    pub fn base_version(&self) -> u64 {
        self.trailer.base_version
    }

    pub fn byte_count(&self) -> u64 {
        self.trailer.row_ends.last().copied().unwrap_or(0)
    }

    /// `row_offset` counts from the segment's first row. Rows past the end of the file are empty.
    pub fn read_row(&self, row_offset: usize) -> Result<Vec<u8>> {
        let Some(&end) = self.trailer.row_ends.get(row_offset) else { return Ok(Vec::new()) };
        let start = self.trailer.row_ends[..row_offset].last().copied().unwrap_or(0);
        let mut row = read_range(&self.file, start, end)?;
        row.truncate(verify_checksum(&row)?.len());
        Ok(row)
    }
}

pub(crate) struct SegmentWriter {
    table_path: PathBuf,
    writer: BufWriter<File>,
    row_ends: Vec<u64>,
}

impl SegmentWriter {
    pub fn create(table_path: &Path) -> io::Result<Self> {
        let path = table_path.join(PARTIAL_FILE_NAME);
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        let writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
        Ok(Self { table_path: table_path.into(), writer, row_ends: Vec::new() })
    }

    pub fn byte_count(&self) -> u64 {
        self.row_ends.last().copied().unwrap_or(0)
    }

    pub fn push_row(&mut self, row: &[u8]) -> io::Result<()> {
        self.writer.write_all(row)?;
        self.writer.write_all(&compute_checksum(row))?;
        self.row_ends.push(self.byte_count() + (row.len() + CHECKSUM_BYTES) as u64);
        Ok(())
    }

    pub fn sync_data(&mut self) -> io::Result<()> {
        self.writer.flush()?;
        self.writer.get_ref().sync_data()
    }

    /// Durably creates or replaces the file of `id`.
    pub fn finish(mut self, id: SegmentId, base_version: u64) -> io::Result<SegmentFile> {
        let trailer = Trailer { base_version, row_ends: std::mem::take(&mut self.row_ends) };
        let trailer_bytes = encode_checked(&trailer);
        self.writer.write_all(&trailer_bytes)?;
        self.writer.write_all(&(trailer_bytes.len() as u32).to_le_bytes())?;
        self.sync_data()?;
        fs::rename(self.table_path.join(PARTIAL_FILE_NAME), get_segment_path(&self.table_path, id))?;
        sync_directory(&self.table_path)?;
        Ok(SegmentFile { file: self.writer.into_inner()?, trailer })
    }
}

fn get_segment_path(table_path: &Path, id: SegmentId) -> PathBuf {
    table_path.join(format!("{}-{:03}.segment", id.matrix, id.index))
}

fn read_range(file: &File, start: u64, end: u64) -> Result<Vec<u8>> {
    let mut bytes = vec![0; (end - start) as usize];
    file.read_exact_at(&mut bytes, start).map_err(StoreError::from_read)?;
    Ok(bytes)
}

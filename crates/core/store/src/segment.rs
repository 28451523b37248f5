//! A segment file together with the index of the logged patches that it does not include yet.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use serde_bytes::ByteBuf;
use tpir_table::RowPatch;

use crate::entry::{Extent, LoggedRow};
use crate::log::LogReader;
use crate::segment_file::{SEGMENT_ROW_COUNT, SegmentFile, SegmentId};
use crate::{Result, StoreError};

/// A read applies at most this many patches. The next change to the row also logs its whole image.
const MAX_PATCH_CHAIN_LENGTH: usize = 8;

/// Covers every row of each matrix.
pub(crate) type Segments = BTreeMap<SegmentId, Arc<Segment>>;

pub(crate) struct Segment {
    file: Option<SegmentFile>,
    /// For each row, in version order. Views share it: it only grows, and each ignores versions above its own.
    updates: RwLock<Vec<Vec<Update>>>,
}

#[derive(Clone, Copy)]
struct Update {
    version: u64,
    extent: Extent,
    is_image: bool,
}

impl Segment {
    pub fn new(file: Option<SegmentFile>) -> Self {
        Self { file, updates: RwLock::new(vec![Vec::new(); SEGMENT_ROW_COUNT]) }
    }

    /// Returns the segment that results from compacting this one into `file`.
    pub fn replace_file(&self, file: SegmentFile) -> Self {
        let select_newer = |updates: &Vec<Update>| {
            updates.iter().filter(|update| update.version > file.base_version()).copied().collect()
        };
        let updates = self.updates.read().iter().map(select_newer).collect();
        Self { file: Some(file), updates: RwLock::new(updates) }
    }

    pub fn base_version(&self) -> u64 {
        self.file.as_ref().map_or(0, SegmentFile::base_version)
    }

    pub fn byte_count(&self) -> u64 {
        self.file.as_ref().map_or(0, SegmentFile::byte_count)
    }

    pub fn add_update(&self, version: u64, row: &LoggedRow) {
        if version > self.base_version() {
            let update = Update { version, extent: row.image.unwrap_or(row.patch), is_image: row.image.is_some() };
            self.updates.write()[get_row_offset(row.row_index)].push(update);
        }
    }

    pub fn needs_image(&self, row_index: u32) -> bool {
        let updates = &self.updates.read()[get_row_offset(row_index)];
        updates.iter().rev().take_while(|update| !update.is_image).count() >= MAX_PATCH_CHAIN_LENGTH
    }

    /// Returns the row as of `version`, which must be at least the base version.
    pub fn read_row(&self, log: &LogReader, row_index: u32, version: u64) -> Result<Vec<u8>> {
        let chain = {
            let updates = &self.updates.read()[get_row_offset(row_index)];
            let visible = &updates[..updates.partition_point(|update| update.version <= version)];
            visible[visible.iter().rposition(|update| update.is_image).unwrap_or(0)..].to_vec()
        };
        let row = match (chain.first(), &self.file) {
            (Some(first), _) if first.is_image => log.read_value::<ByteBuf>(first.version, first.extent)?.into_vec(),
            (_, Some(file)) => file.read_row(get_row_offset(row_index))?,
            (_, None) => Vec::new(),
        };
        let patches = chain.iter().filter(|update| !update.is_image);
        let patches: Vec<_> =
            patches.map(|update| log.read_value(update.version, update.extent)).collect::<Result<_>>()?;
        if patches.is_empty() { Ok(row) } else { RowPatch::apply_all(&patches, &row).map_err(StoreError::from_damage) }
    }

    pub fn verify_checksums(&self) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        (0..SEGMENT_ROW_COUNT).try_for_each(|row_offset| file.read_row(row_offset).map(drop))
    }
}

fn get_row_offset(row_index: u32) -> usize {
    row_index as usize % SEGMENT_ROW_COUNT
}

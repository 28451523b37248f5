//! Opening a table directory: replaying its log into the in-memory indexes, and verifying every row.

use std::path::PathBuf;
use std::sync::Arc;

use rayon::prelude::*;
use tpir_table::{Geometry, TableState, hash_row};

use crate::entry_sizes::EntrySizes;
use crate::head::Head;
use crate::log::{Entry, Log};
use crate::segment::{Segment, get_segment_index};
use crate::segment_file::{SEGMENT_ROW_COUNT, SegmentFile};
use crate::view::TableFiles;
use crate::{Result, StoreError, View};

pub(crate) fn open_table(path: PathBuf, head: &Arc<Head>) -> Result<(View, EntrySizes)> {
    let log = Log::open(&path)?;
    let reader = log.begin_read()?;
    let mut checkpoint = reader.read_checkpoint()?;
    let (mut segments, mut entry_sizes) = (Vec::new(), EntrySizes::default());
    let open_file = |segment_index| SegmentFile::open(&path, segment_index);
    extend_segments(&mut segments, checkpoint.manifest.get_unverified().geometry, open_file)?;
    for entry in reader.read_entries(..)? {
        let entry = entry?;
        extend_segments(&mut segments, entry.manifest.get_unverified().geometry, open_file)?;
        index_entry(&entry, &segments, &mut entry_sizes);
        checkpoint.advance(&entry)?;
    }
    if segments.iter().any(|segment| segment.base_version() > checkpoint.manifest.get_unverified().version) {
        return Err(StoreError::from_damage("a segment file is newer than the log"));
    }
    let head = Arc::downgrade(head);
    let files = TableFiles { path, log, is_damaged: false.into(), request_index: Default::default(), head };
    Ok((View::new(Arc::new(files), checkpoint, segments)?, entry_sizes))
}

/// Hashes every row of `view` and checks the result against its manifest.
pub(crate) fn verify_table(view: &View) -> Result<TableState> {
    let manifest = view.get_manifest().get_unverified();
    let row_indices = (0..manifest.geometry.row_count() as u32).into_par_iter().with_min_len(SEGMENT_ROW_COUNT);
    let leaves = row_indices.map(|row_index| Ok(hash_row(&view.read_row(row_index)?))).collect::<Result<Vec<_>>>()?;
    TableState::new(manifest.clone(), view.get_directory().clone(), &leaves).map_err(StoreError::from_damage)
}

pub(crate) fn extend_segments(
    segments: &mut Vec<Arc<Segment>>,
    geometry: Geometry,
    open_file: impl Fn(usize) -> Result<Option<SegmentFile>>,
) -> Result<()> {
    for segment_index in segments.len()..geometry.row_count().div_ceil(SEGMENT_ROW_COUNT) {
        segments.push(Arc::new(Segment::new(open_file(segment_index)?)));
    }
    Ok(())
}

pub(crate) fn index_entry(entry: &Entry, segments: &[Arc<Segment>], entry_sizes: &mut EntrySizes) {
    for row in &entry.rows {
        segments[get_segment_index(row.row_index)].add_update(entry.version(), row);
    }
    entry_sizes.push(entry.version(), entry.estimate_bytes());
}

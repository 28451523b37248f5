//! Opening a table directory: replaying its log into the in-memory indexes, and verifying every row.

use std::collections::btree_map;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use rayon::prelude::*;
use tpir_table::{Geometry, MatrixId, PerMatrix, SignedManifest, TableError, TableState, VerifiedManifest, hash_row};

use crate::entry::Entry;
use crate::entry_sizes::EntrySizes;
use crate::log::Log;
use crate::segment::{Segment, Segments};
use crate::segment_file::{SEGMENT_ROW_COUNT, SegmentFile, SegmentId};
use crate::view::{DamageHandler, TableFiles};
use crate::{Result, StoreError, View};

/// `log` is the open log of the directory `path`. Damage that a view finds later is reported to `damage_handler`.
pub(crate) fn open_table(
    path: PathBuf,
    log: Log,
    damage_handler: Option<Weak<dyn DamageHandler>>,
    verify_manifest: impl FnOnce(&SignedManifest) -> std::result::Result<VerifiedManifest, TableError>,
) -> Result<(View, EntrySizes)> {
    let reader = log.begin_read()?;
    let mut checkpoint = reader.read_checkpoint()?;
    let (mut segments, mut entry_sizes) = (Segments::new(), EntrySizes::default());
    let open_file = |id| SegmentFile::open(&path, id);
    for entry in reader.read_entries(..)? {
        let entry = entry?;
        extend_segments(&mut segments, |matrix| entry.change.matrices[matrix].geometry, open_file)?;
        index_entry(&entry, &segments, &mut entry_sizes);
        checkpoint.advance(&entry)?;
    }
    let manifest = verify_manifest(&checkpoint.manifest)?;
    extend_segments(&mut segments, |matrix| manifest.matrices[matrix].geometry, open_file)?;
    if segments.values().any(|segment| segment.base_version() > manifest.version) {
        return Err(StoreError::from_damage("a segment file is newer than the log"));
    }
    let (is_damaged, compacted_bytes, request_index) = Default::default();
    let files = TableFiles {
        path,
        log,
        is_damaged,
        compacted_bytes,
        request_index,
        row_reads: Default::default(),
        damage_handler,
    };
    Ok((View::new(Arc::new(files), manifest, Arc::new(checkpoint.metadata), segments)?, entry_sizes))
}

/// Hashes every row of `view` and checks the result against its manifest.
pub(crate) fn verify_table(view: &View) -> Result<TableState> {
    let manifest = view.get_manifest();
    let leaves = PerMatrix::try_from_fn(|matrix| {
        let row_indices = (0..manifest.matrices[matrix].geometry.row_count() as u32).into_par_iter();
        let hash_stored_row = |row_index| Ok(hash_row(&view.read_row(matrix, row_index)?));
        row_indices.with_min_len(SEGMENT_ROW_COUNT).map(hash_stored_row).collect::<Result<Vec<_>>>()
    })?;
    TableState::new(manifest, view.get_metadata().clone(), &leaves).map_err(StoreError::from_damage)
}

pub(crate) fn extend_segments(
    segments: &mut Segments,
    get_geometry: impl Fn(MatrixId) -> Geometry,
    open_file: impl Fn(SegmentId) -> Result<Option<SegmentFile>>,
) -> Result<()> {
    for matrix in MatrixId::ALL {
        for index in (0..get_geometry(matrix).row_count().div_ceil(SEGMENT_ROW_COUNT)).rev() {
            let id = SegmentId { matrix, index };
            let btree_map::Entry::Vacant(slot) = segments.entry(id) else { break };
            slot.insert(Arc::new(Segment::new(open_file(id)?)));
        }
    }
    Ok(())
}

pub(crate) fn index_entry(entry: &Entry, segments: &Segments, entry_sizes: &mut EntrySizes) {
    for (matrix, rows) in entry.rows.iter() {
        rows.iter()
            .for_each(|row| segments[&SegmentId::from_row(matrix, row.row_index)].add_update(entry.version, row));
    }
    entry_sizes.push(entry.version, entry.estimate_bytes());
}

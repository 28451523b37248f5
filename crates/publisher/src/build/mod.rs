//! Building a whole table from logical records: at genesis, in a relayout and in a migration.
//!
//! [`TablePlan::new`] trains the dictionary, compresses, indexes and places. [`TablePlan::write_table`] writes the rows.
//! Both block, and run on the current rayon pool.

mod matrix_plan;
mod spill_file;

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use tpir_store::{StagedTable, TableBuilder};
use tpir_table::{
    Blob, Dictionary, Geometry, MatrixId, MatrixManifest, MatrixMetadata, MatrixSize, MatrixState, PerMatrix, Record,
    VerifiedManifest, is_user_key,
};

use self::matrix_plan::MatrixPlan;
use crate::index::{IndexedFields, build_index};

/// Bounds the training sample of a table of tiny records.
const MAX_SAMPLE_RECORD_COUNT: usize = 100_000;

/// The user and credential records of a table, with distinct keys, in chunks of any size: one record, or one row.
///
/// Every chunk is read once, and some once more for training. An error from `read_chunk` stops the build.
pub struct RecordSource<'a> {
    pub chunk_count: usize,
    pub read_chunk: &'a (dyn Fn(usize) -> Result<Vec<Record>> + Sync),
}

/// A table that is compressed and placed, but not written. It holds about 40 bytes of memory for each record.
pub struct TablePlan {
    matrices: PerMatrix<MatrixPlan>,
    largest_value_bytes: u32,
}

impl TablePlan {
    /// `row_bytes` overrides the automatic row width of the records matrix. The compressed records wait in an unlinked
    /// file in `spill_directory`.
    pub fn new(source: &RecordSource, row_bytes: Option<u32>, spill_directory: &Path) -> Result<Self> {
        let dictionary = Dictionary::train(&sample_records(source)?);
        let (index_entries, largest_value_bytes) = (Mutex::new(Vec::new()), AtomicU32::new(0));
        let read_chunk = |chunk_index| {
            let records = (source.read_chunk)(chunk_index)?;
            for record in &records {
                largest_value_bytes.fetch_max(record.value.len().try_into()?, Ordering::Relaxed);
                if let Some(fields) = IndexedFields::from_record(record) {
                    index_entries.lock().push((record.key.clone(), fields));
                }
            }
            Ok(records)
        };
        let source = RecordSource { chunk_count: source.chunk_count, read_chunk: &read_chunk };
        let records =
            MatrixPlan::new(MatrixId::Records, &source, dictionary, Blob::default(), row_bytes, spill_directory)?;

        let mut index_entries = index_entries.into_inner();
        index_entries.par_sort_unstable_by(|(left_key, _), (right_key, _)| left_key.cmp(right_key));
        let content = build_index(index_entries)?;
        let read_chunk = |record_index: usize| Ok(vec![content.records[record_index].clone()]);
        let source = RecordSource { chunk_count: content.records.len(), read_chunk: &read_chunk };
        let public_page = content.public_page.clone();
        let index =
            MatrixPlan::new(MatrixId::Index, &source, Dictionary::default(), public_page, None, spill_directory)?;
        Ok(Self { matrices: PerMatrix { records, index }, largest_value_bytes: largest_value_bytes.into_inner() })
    }

    pub fn get_geometries(&self) -> PerMatrix<Geometry> {
        self.matrices.each_ref().map(|matrix| matrix.geometry)
    }

    pub fn get_sizes(&self) -> PerMatrix<MatrixSize> {
        self.matrices.each_ref().map(|matrix| matrix.size)
    }

    pub fn get_metadata(&self) -> PerMatrix<&MatrixMetadata> {
        self.matrices.each_ref().map(|matrix| &matrix.metadata)
    }

    /// The length of the source's largest value, before compression.
    pub fn get_largest_value_bytes(&self) -> u32 {
        self.largest_value_bytes
    }

    /// Pushes all rows to `builder`, and finishes it with the manifest that `sign_manifest` returns for them.
    pub fn write_table(
        self,
        mut builder: TableBuilder,
        sign_manifest: impl FnOnce(PerMatrix<MatrixManifest>) -> Result<VerifiedManifest>,
    ) -> Result<StagedTable> {
        let states = self.matrices.try_map(|matrix, plan| -> Result<MatrixState> {
            plan.write_rows(&mut builder)?;
            let (size, leaves) = (plan.size, &builder.get_leaves()[matrix]);
            Ok(MatrixState::create(plan.geometry, size.record_count, size.record_bytes, plan.metadata, leaves)?)
        })?;
        let manifest = sign_manifest(states.each_ref().map(|state| state.manifest().clone()))?;
        Ok(builder.finish(manifest, states.each_ref().map(|state| state.metadata().clone()))?)
    }
}

/// Returns the user records of chunks from all over `source`. The same source gives the same sample.
fn sample_records(source: &RecordSource) -> Result<Vec<Record>> {
    let index_bit_count = source.chunk_count.next_power_of_two().trailing_zeros();
    // Every prefix of the bit-reversed order is spread evenly.
    let chunk_indices = (0..1usize << index_bit_count)
        .map(|index| index.reverse_bits().unbounded_shr(usize::BITS - index_bit_count))
        .filter(|&chunk_index| chunk_index < source.chunk_count);
    let (mut sample, mut sample_bytes) = (Vec::new(), 0);
    for chunk_index in chunk_indices {
        for record in (source.read_chunk)(chunk_index)?.into_iter().filter(|record| is_user_key(&record.key)) {
            sample_bytes += record.value.len();
            sample.push(record);
        }
        if sample_bytes >= Dictionary::SAMPLE_BYTES || sample.len() >= MAX_SAMPLE_RECORD_COUNT {
            break;
        }
    }
    Ok(sample)
}

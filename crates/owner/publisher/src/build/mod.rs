//! Building a whole table from logical records: at genesis, in a relayout and in a migration.
//!
//! [`TablePlan::new`] trains the dictionary, compresses, indexes and places. [`TablePlan::write_table`] writes the rows.
//! Both block, and run on the current rayon pool.

mod matrix_plan;
mod spill_file;

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;
use rayon::prelude::*;
use tpir_search::{IndexBuilder, TRAINING_SAMPLE_COUNT, Vocabulary, VocabularyTrainer, train_index_dictionary};
use tpir_store::{StagedTable, TableBuilder, View};
use tpir_table::{
    Blob, Dictionary, Geometry, MatrixId, MatrixManifest, MatrixMetadata, MatrixSize, MatrixState, PerMatrix, Record,
    VerifiedManifest, decode_row, is_user_key,
};

use self::matrix_plan::{EncodedSource, MatrixPlan};
use crate::index::MANUAL_WIDTH_KEY;

/// Bounds the training sample of a table of tiny records.
const MAX_SAMPLE_RECORD_COUNT: usize = 100_000;
/// Each task counts words in a map of its own, and merging the maps costs more than filling them.
const VOCABULARY_TASK_COUNT: usize = 64;
/// The content on which a new dictionary is compared with the current one.
const COMPARISON_SAMPLE_BYTES: usize = 1 << 20;
/// A new dictionary is worth compressing every record again if it leaves at most this share of the bytes.
const MAX_RECOMPRESSED_RATIO: f64 = 0.98;

/// The user and credential records of a table, with distinct keys, in chunks of any size: one record, or one row.
///
/// Every chunk is read once, and some up to three more times for training. An error from `read_chunk` stops the build.
pub struct RecordSource<'a> {
    pub chunk_count: usize,
    pub read_chunk: &'a (dyn Fn(usize) -> Result<Vec<Record>> + Sync),
}

/// A table that is compressed and placed, but not written. It holds about 40 bytes of memory for each record.
pub struct TablePlan {
    matrices: PerMatrix<MatrixPlan>,
    largest_value_bytes: u32,
}

#[derive(Clone, Copy)]
pub enum RowWidth {
    Automatic,
    /// The build fails if the records need more bytes.
    Exact(u32),
    /// Chosen for an earlier layout. Rows are wider while the records need that.
    Inherited(u32),
}

impl From<Option<u32>> for RowWidth {
    fn from(row_bytes: Option<u32>) -> Self {
        row_bytes.map_or(Self::Automatic, Self::Exact)
    }
}

impl RowWidth {
    fn get_manual_bytes(self) -> Option<u32> {
        match self {
            Self::Automatic => None,
            Self::Exact(bytes) | Self::Inherited(bytes) => Some(bytes),
        }
    }
}

impl TablePlan {
    /// `row_width` is that of the records matrix. The compressed records wait in an unlinked
    /// file in `spill_directory`. Each of `scopes` is the key prefixes of a credential.
    pub fn new(
        source: &RecordSource,
        scopes: &[Vec<String>],
        index_revision: u8,
        row_width: RowWidth,
        spill_directory: &Path,
    ) -> Result<Self> {
        Self::with_stored_records(source, None, scopes, index_revision, row_width, spill_directory)
    }

    /// The chunks of `source` are the rows of `stored_view`, if that is set. Its dictionary and its compressed records
    /// then stay unless a new dictionary is better, which saves most of the CPU time (journal/large-release.md).
    pub(crate) fn with_stored_records(
        source: &RecordSource,
        stored_view: Option<&View>,
        scopes: &[Vec<String>],
        index_revision: u8,
        row_width: RowWidth,
        spill_directory: &Path,
    ) -> Result<Self> {
        let chunk_indices = spread_chunk_indices(source.chunk_count);
        let (sample, record_count) = sample_records(source, chunk_indices, Dictionary::SAMPLE_BYTES)?;
        let (dictionary, vocabulary) =
            rayon::join(move || Dictionary::train(&sample), || train_vocabulary(source, record_count, index_revision));
        let mut vocabulary = vocabulary?;
        let get_dictionary = |view: &View| view.get_metadata().records.dictionary.clone();
        let stored_view = match stored_view {
            Some(view) if !is_dictionary_better(source, &dictionary, &get_dictionary(view))? => Some(view),
            _ => None,
        };
        let dictionary = stored_view.map_or(dictionary, get_dictionary);
        // A credential whose scope does not fit cannot edit.
        scopes.iter().for_each(|prefixes| _ = vocabulary.add_scope(prefixes));
        let (index_builder, largest_value_bytes) = (IndexBuilder::new(vocabulary), AtomicU32::new(0));
        let read_chunk = |chunk_index| {
            let records = (source.read_chunk)(chunk_index)?;
            for record in &records {
                largest_value_bytes.fetch_max(record.value.len().try_into()?, Ordering::Relaxed);
                index_builder.add_record(record);
            }
            let Some(view) = stored_view else {
                return records.iter().map(|record| Ok(dictionary.encode_record(record)?)).collect();
            };
            let row = view.read_row(MatrixId::Records, chunk_index as u32)?;
            Ok(decode_row(&row)?.into_iter().map(|record| record.to_record()).collect())
        };
        let source = EncodedSource { chunk_count: source.chunk_count, read_chunk: &read_chunk };
        let records = MatrixPlan::new(
            MatrixId::Records,
            &source,
            dictionary.clone(),
            Blob::default(),
            row_width,
            spill_directory,
        )?;

        let (public_page, mut index_records) = index_builder.finalize_index();
        let dictionary = train_index_dictionary(&index_records);
        index_records
            .extend(row_width.get_manual_bytes().map(|bytes| Record::new(MANUAL_WIDTH_KEY, bytes.to_le_bytes())));
        let read_chunk = |record_index: usize| Ok(vec![dictionary.encode_record(&index_records[record_index])?]);
        let source = EncodedSource { chunk_count: index_records.len(), read_chunk: &read_chunk };
        let public_page = Blob::pack(&public_page)?;
        let index = MatrixPlan::new(
            MatrixId::Index,
            &source,
            dictionary.clone(),
            public_page,
            RowWidth::Automatic,
            spill_directory,
        )?;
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

/// Returns the indices below `chunk_count` in bit-reversed order, every prefix of which is spread evenly.
fn spread_chunk_indices(chunk_count: usize) -> impl DoubleEndedIterator<Item = usize> {
    let index_bit_count = chunk_count.next_power_of_two().trailing_zeros();
    (0..1usize << index_bit_count)
        .map(move |index| index.reverse_bits().unbounded_shr(usize::BITS - index_bit_count))
        .filter(move |&chunk_index| chunk_index < chunk_count)
}

/// Returns the user records of the first `chunk_indices` that hold `max_bytes` of values, and an estimate of the record
/// count of `source`.
fn sample_records(
    source: &RecordSource,
    chunk_indices: impl Iterator<Item = usize>,
    max_bytes: usize,
) -> Result<(Vec<Record>, usize)> {
    let (mut sample, mut sample_bytes, mut read_count) = (Vec::new(), 0, 0);
    for chunk_index in chunk_indices {
        for record in (source.read_chunk)(chunk_index)?.into_iter().filter(|record| is_user_key(&record.key)) {
            sample_bytes += record.value.len();
            sample.push(record);
        }
        read_count += 1;
        if sample_bytes >= max_bytes || sample.len() >= MAX_SAMPLE_RECORD_COUNT {
            break;
        }
    }
    let record_count = sample.len() * source.chunk_count / read_count.max(1);
    Ok((sample, record_count))
}

/// Measures on the chunks that training reads last, which in a large table it has not seen.
fn is_dictionary_better(source: &RecordSource, new: &Dictionary, old: &Dictionary) -> Result<bool> {
    let (sample, _) = sample_records(source, spread_chunk_indices(source.chunk_count).rev(), COMPARISON_SAMPLE_BYTES)?;
    let measure_bytes = |dictionary: &Dictionary| -> Result<f64> {
        sample.par_iter().map(|record| Ok(dictionary.encode_record(record)?.encoded_bytes() as f64)).sum()
    };
    Ok(measure_bytes(new)? < MAX_RECOMPRESSED_RATIO * measure_bytes(old)?)
}

/// Reads a larger sample than the dictionary's, and keeps only the counts of its words.
fn train_vocabulary(source: &RecordSource, record_count: usize, revision: u8) -> Result<Vocabulary> {
    let sampled_chunk_count = (TRAINING_SAMPLE_COUNT * source.chunk_count).div_ceil(record_count.max(1));
    let chunk_indices = Vec::from_iter(spread_chunk_indices(source.chunk_count).take(sampled_chunk_count));
    let count_words = |chunk_indices: &[usize]| {
        let mut trainer = VocabularyTrainer::default();
        for &chunk_index in chunk_indices {
            (source.read_chunk)(chunk_index)?.iter().for_each(|record| trainer.add_record(record));
        }
        anyhow::Ok(trainer)
    };
    let trainers = chunk_indices.par_chunks(chunk_indices.len() / VOCABULARY_TASK_COUNT + 1).map(count_words);
    let trainer = trainers.try_reduce(VocabularyTrainer::default, |left, right| Ok(left.merge_counts(right)))?;
    Ok(trainer.train_for_revision(record_count as u64, revision))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dictionary_that_saves_bytes_is_better() {
        let create_record = |index: usize| {
            Record::new(
                index.to_string(),
                format!("Take {index} tablets with water, and ask a pharmacist about others."),
            )
        };
        let source = RecordSource { chunk_count: 5000, read_chunk: &|index| Ok(vec![create_record(index)]) };
        let (trained, empty) =
            (Dictionary::train(&Vec::from_iter((0..5000).map(create_record))), Dictionary::default());
        let pairs = [(&trained, &empty), (&trained, &trained), (&empty, &trained)];
        assert_eq!(pairs.map(|(new, old)| is_dictionary_better(&source, new, old).unwrap()), [true, false, false]);
    }
}

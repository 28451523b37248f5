//! Placing and writing the compressed records of one matrix.

use std::ops::Range;
use std::path::Path;
use std::sync::mpsc;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use tpir_placement::{Item, MatrixLayout, plan_matrix};
use tpir_store::TableBuilder;
use tpir_table::{
    Blob, Dictionary, Geometry, Hash, MatrixId, MatrixMetadata, MatrixSize, StoredRecord, decode_row, encode_row,
    hash_row,
};

use super::RowWidth;
use super::spill_file::SpillFile;

/// The limit on the chunks that one task compresses.
const MAX_TASK_CHUNK_COUNT: usize = 256;
/// The least number of tasks, so that a source with few large chunks uses every thread.
const MIN_TASK_COUNT: usize = 512;
/// The size of the rows that are encoded in parallel before they are written.
const BATCH_BYTES: usize = 32 << 20;

/// Like [`super::RecordSource`], after compression. Each chunk is read once.
pub(super) struct EncodedSource<'a> {
    pub chunk_count: usize,
    pub read_chunk: &'a (dyn Fn(usize) -> Result<Vec<StoredRecord>> + Sync),
}

pub(super) struct MatrixPlan {
    pub geometry: Geometry,
    pub size: MatrixSize,
    pub metadata: MatrixMetadata,
    spill_file: SpillFile,
    /// The records of each row, in key order.
    rows: Vec<Vec<Extent>>,
}

/// One record in the spill file, in its row encoding.
#[derive(Clone, Copy)]
struct Extent {
    offset: u64,
    byte_count: u32,
    checksum: u32,
}

struct SpilledRecord {
    key: Box<[u8]>,
    item: Item,
    extent: Extent,
}

impl MatrixPlan {
    pub fn new(
        matrix: MatrixId,
        source: &EncodedSource,
        dictionary: Dictionary,
        public_page: Blob,
        row_width: RowWidth,
        spill_directory: &Path,
    ) -> Result<Self> {
        let (seed, spill_file): (Hash, _) = (rand::random(), SpillFile::create(spill_directory)?);
        let task_chunk_count = (source.chunk_count / MIN_TASK_COUNT).clamp(1, MAX_TASK_CHUNK_COUNT);
        let tasks = (0..source.chunk_count).into_par_iter().step_by(task_chunk_count).with_max_len(1).map(|start| {
            let chunk_indices = start..source.chunk_count.min(start + task_chunk_count);
            spill_chunks(source, chunk_indices, &seed, &spill_file)
        });
        let records: Vec<SpilledRecord> = tasks.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect();

        let items = Vec::from_iter(records.iter().map(|record| record.item));
        let MatrixLayout { geometry, size, directory } =
            match plan_matrix(matrix, seed, &items, row_width.get_manual_bytes()) {
                Err(_) if matches!(row_width, RowWidth::Inherited(_)) => plan_matrix(matrix, seed, &items, None)?,
                layout => layout?,
            };
        let mut records: Vec<_> =
            records.into_par_iter().map(|record| (directory.locate_variable_time(&record.key), record)).collect();
        records.par_sort_unstable_by(|left, right| (left.0, &left.1.key).cmp(&(right.0, &right.1.key)));
        let has_duplicate = records.windows(2).any(|pair| pair[0].0 == pair[1].0 && pair[0].1.key == pair[1].1.key);
        ensure!(!has_duplicate, "two records have the same key");
        let mut rows = vec![Vec::new(); geometry.row_count()];
        for (row_index, record) in records {
            rows[row_index as usize].push(record.extent);
        }
        Ok(Self { geometry, size, metadata: MatrixMetadata { directory, dictionary, public_page }, spill_file, rows })
    }

    /// Another thread writes each batch of rows while this one's pool encodes the next.
    pub fn write_rows(&self, builder: &mut TableBuilder) -> Result<()> {
        let matrix = self.size.matrix;
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel::<Vec<(Vec<u8>, Hash)>>(1);
            let writer = scope.spawn(move || {
                receiver.iter().flatten().try_for_each(|(row, leaf)| builder.push_hashed_row(matrix, &row, leaf))
            });
            for batch in self.rows.chunks(BATCH_BYTES.div_ceil(self.geometry.row_bytes())) {
                let rows = batch.par_iter().map(|extents| self.read_row(extents)).collect::<Result<_>>()?;
                if sender.send(rows).is_err() {
                    break;
                }
            }
            drop(sender);
            Ok(writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
        })
    }

    /// Returns the row and its leaf.
    fn read_row(&self, extents: &[Extent]) -> Result<(Vec<u8>, Hash)> {
        let mut row = vec![0; extents.iter().map(|extent| extent.byte_count as usize).sum()];
        let mut remainder = &mut row[..];
        for extent in extents {
            let record = remainder.split_off_mut(..extent.byte_count as usize).expect("the row holds every extent");
            self.spill_file.read_bytes(extent.offset, record)?;
            // Without this check, the publisher would sign whatever a damaged disk returns.
            ensure!(crc32fast::hash(record) == extent.checksum, "the temporary file of compressed records is damaged");
        }
        decode_row(&row)?;
        let leaf = hash_row(&row);
        Ok((row, leaf))
    }
}

fn spill_chunks(
    source: &EncodedSource,
    chunk_indices: Range<usize>,
    seed: &Hash,
    spill_file: &SpillFile,
) -> Result<Vec<SpilledRecord>> {
    let (mut records, mut bytes) = (Vec::new(), Vec::new());
    for chunk_index in chunk_indices {
        for stored in (source.read_chunk)(chunk_index)? {
            let encoded = encode_row([stored.to_ref()]);
            let (offset, checksum) = (bytes.len() as u64, crc32fast::hash(&encoded));
            let extent = Extent { offset, byte_count: encoded.len() as u32, checksum };
            records.push(SpilledRecord {
                item: Item::from_record(seed, stored.to_ref()),
                key: stored.key.into(),
                extent,
            });
            bytes.extend(encoded);
        }
    }
    let start_offset = spill_file.append_bytes(&bytes)?;
    records.iter_mut().for_each(|record| record.extent.offset += start_offset);
    Ok(records)
}

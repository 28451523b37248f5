//! Recent deltas, and the correction of answers to the versions that their queries name.

use std::collections::VecDeque;

use tpir_kernel::{Kernel, Scratch};
use tpir_pir::{PLANE_BYTES, PLANE_COUNT};

use crate::delta_chunk::DeltaChunk;
use crate::known_answer::CheckFailure;
use crate::part::Product;
use crate::query::Query;
use crate::transposed_shares::{LANE_COUNT, LaneStrings, TransposedShares};
use crate::update::{ChecksumDelta, PieceDelta};

/// A chunk below either size also takes the next version's deltas, which amortises the cost of a kernel call.
const MIN_CHUNK_DELTA_COUNT: usize = 32;
const MIN_CHUNK_MATRIX_BYTES: usize = 128 << 10;
/// Bounds the temporary matrix, which has whole rows and so is several times the size of its deltas.
const MAX_CHUNK_DELTA_COUNT: usize = 1152;
/// The cache takes at most this fraction of the matrix's size, or [`MIN_CACHE_BYTES`].
const CACHE_DIVISOR: usize = 8;
const MIN_CACHE_BYTES: usize = 16 << 20;

pub(crate) struct DeltaLog {
    kernel: Kernel,
    chunks: VecDeque<DeltaChunk>,
    /// The newest chunks keep their expanded matrices between passes, up to this size in all.
    max_cache_bytes: usize,
}

impl DeltaLog {
    pub fn new(kernel: Kernel) -> Self {
        Self { kernel, chunks: VecDeque::new(), max_cache_bytes: MIN_CACHE_BYTES }
    }

    /// Sizes the cache for the deltas of a matrix of `matrix_bytes`.
    pub fn set_matrix_bytes(&mut self, matrix_bytes: usize) {
        self.max_cache_bytes = MIN_CACHE_BYTES.max(matrix_bytes / CACHE_DIVISOR);
    }

    pub fn byte_count(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.byte_count).sum()
    }

    /// Appends the deltas of `version`, at which a row has `block_count` blocks.
    pub fn append_deltas(
        &mut self,
        version: u64,
        block_count: usize,
        deltas: impl Iterator<Item = (PieceDelta, ChecksumDelta)>,
    ) {
        let has_capacity = |chunk: &mut DeltaChunk| {
            chunk.deltas.len() < MAX_CHUNK_DELTA_COUNT
                && (chunk.entries.get_newest_version() == version
                    || chunk.deltas.len() < MIN_CHUNK_DELTA_COUNT
                    || chunk.get_matrix_bytes() < MIN_CHUNK_MATRIX_BYTES)
        };
        for (delta, checksums) in deltas.filter(|(delta, checksums)| delta.items.len() + checksums.items.len() > 0) {
            let mut chunk = self.chunks.pop_back_if(has_capacity).unwrap_or_default();
            chunk.push_delta(version, block_count, delta, &checksums);
            self.chunks.push_back(chunk);
        }
        let uncached_count = self.chunks.len() - self.count_cached_chunks();
        self.chunks.range_mut(..uncached_count).for_each(DeltaChunk::drop_cached_matrix);
    }

    /// Drops the deltas that no query at `oldest_version` or later needs.
    pub fn prune_deltas(&mut self, oldest_version: u64) -> Result<(), CheckFailure> {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.entries.get_newest_version() <= oldest_version) {
            chunk.entries.verify_parity()?;
        }
        Ok(())
    }

    /// Corrects each answer to its query's version. A query has scanned the spans from `first_span_index` on at
    /// `previous_version`, and will scan the earlier spans with every logged delta applied. Reorders `queries`.
    pub fn correct_answers(
        &self,
        queries: &mut [Query],
        previous_version: u64,
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        let get_oldest_version = |query: &Query| query.version.min(previous_version);
        let oldest_version = queries.iter().map(get_oldest_version).min().unwrap_or(u64::MAX);
        let chunks = self.chunks.iter().rev().map(|chunk| (chunk, chunk.entries.get_newest_version()));
        let chunks = Vec::from_iter(chunks.take_while(|&(_, version)| version > oldest_version));
        // Queries of similar age share a word, so that few of them compute masks for a chunk that they do not need.
        queries.sort_by_key(|query| (query.product == Product::Full, get_oldest_version(query)));
        let groups = queries.chunk_by(|left, right| left.product == right.product);
        let groups = groups.flat_map(|queries| queries.chunks(LANE_COUNT)).filter(|_| !chunks.is_empty());
        let strings = Vec::from_iter(groups.map(|group| {
            let (mut shares, mut words) = (TransposedShares::new(self.kernel, group, previous_version), Vec::new());
            for (chunk, _) in chunks.iter().take_while(|&&(_, version)| version > get_oldest_version(&group[0])) {
                chunk.append_mask_bits(group[0].product, &mut shares, &mut words);
            }
            LaneStrings::new(self.kernel, &words, group.len())
        }));
        // Selecting the chunks has also read the next older one.
        self.chunks.iter().rev().take(chunks.len() + 1).try_for_each(|chunk| chunk.entries.verify_parity())?;

        let mut remaining_masks = Vec::from_iter(strings.iter().flat_map(LaneStrings::iterate_strings));
        // The three planes of each full query's correction, one after the other.
        let mut corrections = vec![Vec::new(); queries.len()];
        let cached_count = self.count_cached_chunks();
        for (chunk_index, (chunk, newest_version)) in chunks.into_iter().enumerate() {
            let (mut batch, mask_bytes) = (Vec::with_capacity(queries.len()), chunk.get_mask_bytes());
            for ((query, correction), masks) in queries.iter_mut().zip(&mut corrections).zip(&mut remaining_masks) {
                if get_oldest_version(query) >= newest_version {
                    continue;
                }
                let mut push_answer = |answer| {
                    batch.push((Product::Binary, masks.split_off(..mask_bytes).expect("the chunk has a mask"), answer))
                };
                if query.product == Product::Binary {
                    push_answer(&mut *query.answer);
                } else {
                    correction.resize(query.answer.len(), 0);
                    correction.chunks_exact_mut(query.answer.len() / PLANE_COUNT).for_each(push_answer);
                }
            }
            chunk.get_matrix(self.kernel, chunk_index < cached_count).accumulate(batch.into_iter(), scratch)?;
        }
        queries.iter_mut().zip(corrections).for_each(|(query, planes)| add_planes(&planes, query.answer));
        Ok(())
    }

    /// Returns the number of newest chunks whose matrices fit in the cache.
    fn count_cached_chunks(&self) -> usize {
        let mut byte_count = 0;
        let fits_cache = |chunk: &&DeltaChunk| {
            byte_count += chunk.get_matrix_bytes();
            byte_count <= self.max_cache_bytes
        };
        self.chunks.iter().rev().take_while(fits_cache).count()
    }
}

/// Adds three consecutive `planes` to `blocks`. `planes` may be empty.
fn add_planes(planes: &[u8], blocks: &mut [u8]) {
    let pieces = planes.as_chunks::<PLANE_BYTES>().0;
    let block_count = pieces.len() / PLANE_COUNT;
    for (index, target) in blocks.as_chunks_mut::<PLANE_BYTES>().0.iter_mut().enumerate().take(pieces.len()) {
        let piece = &pieces[index % PLANE_COUNT * block_count + index / PLANE_COUNT];
        *target = std::array::from_fn(|offset| target[offset] ^ piece[offset]);
    }
}

#[cfg(test)]
mod tests {
    use tpir_pir::SPAN_BYTES;

    use super::*;
    use crate::update::{Target, create_checksum_delta};

    const ROW_COUNT: usize = 20 * 64;

    /// Version 1 changes the last of three blocks in more rows than one chunk holds.
    fn create_log() -> DeltaLog {
        let create_delta = |row_index: usize| PieceDelta {
            target: Target::new(row_index, 1, 1),
            skipped_block_count: 2,
            items: vec![(row_index / 8) as u8 + 1; PLANE_BYTES],
        };
        let mut log = DeltaLog::new(Kernel::detect());
        let deltas = (0..ROW_COUNT).map(|index| (create_delta(index), create_checksum_delta(&create_delta(index))));
        log.append_deltas(1, 3, deltas);
        log
    }

    /// Returns the difference between versions 0 and 1 of the sum of rows 6 and 1216.
    fn compute_correction(log: &DeltaLog) -> Result<Vec<u8>, CheckFailure> {
        let (mut share, mut answer) = ([0; 20 * SPAN_BYTES], vec![0; 3 * PLANE_BYTES]);
        (share[0], share[19 * SPAN_BYTES]) = (1 << 6, 1);
        let (product, first_span_index) = (Product::Binary, u32::MAX);
        let query = Query { product, version: 0, first_span_index, share: &share, answer: &mut answer };
        log.correct_answers(&mut [query], 1, &mut Scratch::default()).map(|()| answer)
    }

    #[test]
    fn the_log_holds_only_changed_pieces_and_corrects_across_chunks() {
        let log = create_log();
        assert_eq!((log.chunks.len(), log.byte_count()), (2, ROW_COUNT * PLANE_BYTES));
        let expected = [[0; PLANE_BYTES], [0; PLANE_BYTES], [1 ^ 153; PLANE_BYTES]].concat();
        assert_eq!(compute_correction(&log).unwrap(), expected);
    }

    #[test]
    fn a_corrupt_byte_in_any_logged_delta_or_entry_fails_the_check() {
        let corruptions: [fn(&mut DeltaChunk, usize); 6] = [
            |chunk, index| chunk.deltas[index].items[index % PLANE_BYTES] ^= index as u8 | 1,
            |chunk, index| chunk.deltas[index].skipped_block_count ^= 2,
            |chunk, index| chunk.entries.items[index].0 ^= 1 << (index % 64),
            |chunk, index| chunk.entries.items[index].1.span_index ^= 1 << (index % 32),
            |chunk, index| chunk.entries.items[index].1.row_mask ^= 1 << (index * 7 % 64),
            |chunk, index| chunk.entries.items[index].1.plane_mask ^= 1 << (index % 3),
        ];
        let mut log = DeltaLog { max_cache_bytes: 0, ..create_log() };
        for index in 0..MAX_CHUNK_DELTA_COUNT {
            for corrupt_chunk in corruptions {
                corrupt_chunk(&mut log.chunks[0], index);
                assert!(compute_correction(&log).is_err(), "index {index}");
                corrupt_chunk(&mut log.chunks[0], index);
            }
        }
        assert!(compute_correction(&log).is_ok());
    }

    /// A chunk with a cached matrix does not read its deltas, so only an uncached one notices their corruption.
    #[test]
    fn only_the_newest_chunks_that_fit_keep_their_matrices() {
        let mut log = create_log();
        log.max_cache_bytes = log.chunks.iter().map(DeltaChunk::get_matrix_bytes).sum();
        let expected = compute_correction(&log).unwrap();
        log.chunks.iter_mut().for_each(|chunk| chunk.deltas[0].items[0] ^= 1);
        assert_eq!(compute_correction(&log).unwrap(), expected);
        log.max_cache_bytes -= 1;
        log.append_deltas(2, 3, std::iter::empty());
        assert!(compute_correction(&log).is_err());
        log.chunks[0].deltas[0].items[0] ^= 1;
        assert_eq!(compute_correction(&log).unwrap(), expected);
    }

    #[test]
    fn a_chunk_that_a_corrupt_version_would_skip_or_prune_fails_the_check() {
        let mut log = create_log();
        log.chunks.iter_mut().for_each(|chunk| chunk.entries.items.last_mut().unwrap().0 = 0);
        assert!(compute_correction(&log).is_err());
        assert!(log.prune_deltas(0).is_err());
    }
}

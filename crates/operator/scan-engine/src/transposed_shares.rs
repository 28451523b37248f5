//! The shares of up to 64 queries with one query in each bit of a word, so that one XOR sums a symbol of all of them.

use std::array;

use tpir_kernel::{BitTile, Kernel};
use tpir_pir::{PLANE_COUNT, SPAN_BYTES};

use crate::query::Query;
use crate::update::Target;

/// The queries in one word.
pub(crate) const LANE_COUNT: usize = u64::BITS as usize;
const TILE_ROW_BYTES: usize = size_of::<BitTile>() / LANE_COUNT;
const TILE_ROW_WORD_COUNT: usize = TILE_ROW_BYTES / size_of::<u64>();
/// A *segment* is this many spans, which fill one row of [`PLANE_COUNT`] tiles.
const SEGMENT_SPAN_COUNT: usize = TILE_ROW_WORD_COUNT;
const ZERO_TILE: BitTile = [[0; _]; _];

pub(crate) struct TransposedShares<'a> {
    kernel: Kernel,
    queries: &'a [Query<'a>],
    previous_version: u64,
    /// By span, the queries that scan it with every delta applied.
    updated_lanes: Vec<u64>,
    /// The latest delta's version, and the queries whose version includes it.
    requested_lanes: (u64, u64),
    /// By segment, its first tile in `prefix_sums`. A segment is transposed when a delta first needs it.
    tile_indices: Vec<Option<usize>>,
    /// Row `i` of a tile holds the sums of symbols 0 to `i` of its spans.
    prefix_sums: Vec<BitTile>,
}

impl<'a> TransposedShares<'a> {
    /// Each of `queries` has scanned the spans from its `first_span_index` on at `previous_version`.
    pub fn new(kernel: Kernel, queries: &'a [Query<'a>], previous_version: u64) -> Self {
        assert!(queries.len() <= LANE_COUNT, "{} queries exceed {LANE_COUNT} lanes", queries.len());
        let span_count = queries.iter().map(|query| query.share.len() / SPAN_BYTES).max().unwrap_or(0);
        let mut updated_lanes = vec![0; span_count];
        for (lane, query) in queries.iter().enumerate() {
            if let Some(lanes) = updated_lanes[..span_count.min(query.first_span_index as usize)].last_mut() {
                *lanes |= 1 << lane;
            }
        }
        (1..span_count).rev().for_each(|index| updated_lanes[index - 1] |= updated_lanes[index]);
        let tile_indices = vec![None; span_count.div_ceil(SEGMENT_SPAN_COUNT)];
        let prefix_sums = Vec::with_capacity(tile_indices.len() * PLANE_COUNT);
        Self {
            kernel,
            queries,
            previous_version,
            updated_lanes,
            requested_lanes: (0, u64::MAX),
            tile_indices,
            prefix_sums,
        }
    }

    /// Returns the three planes of each query's sum of symbols for the rows of `target`, or of zero if the query needs
    /// no correction for that delta of `version`.
    #[inline]
    pub fn sum_symbols(&mut self, &(version, target): &(u64, Target)) -> [u64; PLANE_COUNT] {
        let span_index = target.span_index as usize;
        let Some(&updated_lanes) = self.updated_lanes.get(span_index) else { return [0; PLANE_COUNT] };
        if self.requested_lanes.0 != version {
            let lanes = self.queries.iter().rfold(0, |lanes, query| lanes << 1 | u64::from(version <= query.version));
            self.requested_lanes = (version, lanes);
        }
        let scanned_lanes = if version <= self.previous_version { u64::MAX } else { updated_lanes };
        let affected_lanes = scanned_lanes ^ self.requested_lanes.1;
        let segment_index = span_index / SEGMENT_SPAN_COUNT;
        let tile_index = self.tile_indices[segment_index].unwrap_or_else(|| self.transpose_segment(segment_index));
        let tiles = &self.prefix_sums[tile_index..][..PLANE_COUNT];
        // A corrupt `row_mask` of zero gives a wrong sum, which the entries' parity reveals.
        let [start, last] = [target.row_mask.trailing_zeros(), (target.row_mask | 1).ilog2()].map(|row| row as usize);
        let start_mask = if start == 0 { 0 } else { u64::MAX };
        array::from_fn(|plane| {
            let word_index = span_index % SEGMENT_SPAN_COUNT * PLANE_COUNT + plane;
            let (tile, column) = (&tiles[word_index / TILE_ROW_WORD_COUNT], word_index % TILE_ROW_WORD_COUNT);
            (tile[last][column] ^ tile[start.saturating_sub(1)][column] & start_mask) & affected_lanes
        })
    }

    /// Returns the index of the segment's first tile.
    #[inline(never)]
    fn transpose_segment(&mut self, segment_index: usize) -> usize {
        let tile_index = *self.tile_indices[segment_index].insert(self.prefix_sums.len());
        self.prefix_sums.resize(tile_index + PLANE_COUNT, ZERO_TILE);
        let tiles = &mut self.prefix_sums[tile_index..];
        for (lane, query) in self.queries.iter().enumerate() {
            let bytes = query.share.get(segment_index * SEGMENT_SPAN_COUNT * SPAN_BYTES..).unwrap_or_default();
            let (rows, remainder) = bytes.as_chunks::<TILE_ROW_BYTES>();
            for (tile, row) in tiles.iter_mut().zip(rows) {
                tile[lane] = array::from_fn(|column| u64::from_le_bytes(row.as_chunks().0[column]));
            }
            if let Some(tile) = tiles.get_mut(rows.len()) {
                let words = tile[lane].iter_mut().zip(remainder.as_chunks().0);
                words.for_each(|(word, bytes)| *word = u64::from_le_bytes(*bytes));
            }
        }
        for tile in tiles {
            self.kernel.transpose_tile(tile);
            let mut sums = [0; TILE_ROW_WORD_COUNT];
            for row in tile {
                sums = array::from_fn(|column| sums[column] ^ row[column]);
                *row = sums;
            }
        }
        tile_index
    }
}

/// For each lane of some words, a string whose bit `i` is that lane of word `i`.
pub(crate) struct LaneStrings {
    bytes: Vec<u8>,
    stride: usize,
    lane_count: usize,
}

impl LaneStrings {
    pub fn new(kernel: Kernel, words: &[u64], lane_count: usize) -> Self {
        let parts = words.chunks(LANE_COUNT * TILE_ROW_WORD_COUNT);
        let part_count = parts.len();
        let mut rows = vec![[[0; size_of::<u64>()]; TILE_ROW_WORD_COUNT]; lane_count * part_count];
        for (part_index, words) in parts.enumerate() {
            let mut tile = ZERO_TILE;
            for (column, words) in words.chunks(LANE_COUNT).enumerate() {
                tile.iter_mut().zip(words).for_each(|(row, &word)| row[column] = word);
            }
            kernel.transpose_tile(&mut tile);
            for (rows, words) in rows.chunks_exact_mut(part_count).zip(&tile) {
                rows[part_index] = words.map(u64::to_le_bytes);
            }
        }
        Self { bytes: rows.into_flattened().into_flattened(), stride: part_count * TILE_ROW_BYTES, lane_count }
    }

    /// The strings are padded with zeros.
    pub fn iterate_strings(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.lane_count).map(|lane| &self.bytes[lane * self.stride..][..self.stride])
    }
}

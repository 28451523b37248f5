//! Divides a matrix into a grid of shards, and each shard into the tiles that a scan steps through.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use tpir_kernel::{BAND_ROW_COUNT, Kernel, Matrix, Scratch};
use tpir_pir::{BLOCK_BYTES, GROUP_BYTES, GROUP_PAIR_COUNT};

/// A shard with fewer bands is also tiled by columns, so that queries can still join during a pass.
const MIN_TILE_COUNT: usize = 8;

/// A rectangle of the matrix, in groups of 64 rows and in blocks.
#[derive(Clone)]
pub struct Region {
    pub groups: Range<usize>,
    pub blocks: Range<usize>,
}

impl Region {
    pub fn split_grid(&self, row_part_count: usize, column_part_count: usize) -> Vec<Self> {
        let split_columns = |groups: Range<usize>| {
            split_range(&self.blocks, column_part_count).map(move |blocks| Self { groups: groups.clone(), blocks })
        };
        split_range(&self.groups, row_part_count).flat_map(split_columns).collect()
    }

    pub fn get_share_range(&self) -> Range<usize> {
        self.groups.start * GROUP_BYTES..self.groups.end * GROUP_BYTES
    }

    pub fn get_answer_range(&self) -> Range<usize> {
        self.blocks.start * BLOCK_BYTES..self.blocks.end * BLOCK_BYTES
    }

    pub fn byte_count(&self) -> usize {
        self.groups.len() * GROUP_PAIR_COUNT * self.blocks.len() * BLOCK_BYTES
    }

    /// The contents depend only on the position in the whole matrix, so every layout has the same answers.
    fn generate_matrix(&self) -> Matrix {
        let mut matrix = Matrix::new(Kernel::detect(), self.groups.len() * GROUP_PAIR_COUNT, self.blocks.len());
        let mut rows = vec![0; self.byte_count()];
        for (index, block) in rows.chunks_mut(BLOCK_BYTES).enumerate() {
            let row_index = self.groups.start * GROUP_PAIR_COUNT + index / self.blocks.len();
            let block_index = self.blocks.start + index % self.blocks.len();
            SmallRng::seed_from_u64((row_index as u64) << 32 | block_index as u64).fill_bytes(block);
        }
        matrix.xor_rows(0, &rows);
        matrix
    }
}

fn split_range(range: &Range<usize>, part_count: usize) -> impl Iterator<Item = Range<usize>> {
    let get_boundary = move |index| range.start + range.len() * index / part_count;
    (0..part_count).map(move |index| get_boundary(index)..get_boundary(index + 1))
}

pub struct Tile {
    matrix: Matrix,
    /// Relative to the shard's part of the share.
    pub share_range: Range<usize>,
    /// Relative to the shard's part of the answer.
    pub answer_range: Range<usize>,
}

impl Tile {
    /// `queries` yields the shard's part of each share and answer.
    pub fn scan_queries<'a>(&self, queries: impl Iterator<Item = (&'a [u8], &'a mut Vec<u8>)>, scratch: &mut Scratch) {
        let (shares, mut answers): (Vec<_>, Vec<_>) = queries
            .map(|(share, answer)| (&share[self.share_range.clone()], &mut answer[self.answer_range.clone()]))
            .unzip();
        self.matrix.accumulate(&shares, &mut answers, scratch);
    }
}

pub struct Shard {
    pub region: Region,
    pub tiles: Vec<Tile>,
}

impl Shard {
    pub fn new(region: Region) -> Self {
        let band_count = region.groups.len().div_ceil(BAND_ROW_COUNT / GROUP_PAIR_COUNT);
        let column_part_count = MIN_TILE_COUNT.div_ceil(band_count).min(region.blocks.len());
        let rebase_range =
            |inner: Range<usize>, outer: Range<usize>| inner.start - outer.start..inner.end - outer.start;
        let create_tile = |tile: Region| Tile {
            matrix: tile.generate_matrix(),
            share_range: rebase_range(tile.get_share_range(), region.get_share_range()),
            answer_range: rebase_range(tile.get_answer_range(), region.get_answer_range()),
        };
        let tiles = region.split_grid(band_count, column_part_count).into_par_iter().map(create_tile).collect();
        Self { region, tiles }
    }

    /// Returns this shard's part of the answer to each whole share, computed as one batch.
    pub fn compute_answers(&self, shares: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let mut answers = vec![vec![0; self.region.get_answer_range().len()]; shares.len()];
        let mut scratch = Scratch::default();
        for tile in &self.tiles {
            let shares = shares.iter().map(|share| &share[self.region.get_share_range()]);
            tile.scan_queries(shares.zip(&mut answers), &mut scratch);
        }
        answers
    }
}

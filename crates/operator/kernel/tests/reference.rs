//! Compares every supported kernel with a symbol-by-symbol reference.

use std::ops::Range;

use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};
use tpir_kernel::{BAND_ROW_COUNT, Batch, Kernel, Matrix, Scratch};

const BLOCK_BYTES: usize = 192;

fn generate_bytes(rng: &mut StdRng, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Multiplies in GF(2)[z] / (z^3 + z + 1).
fn multiply_symbols(left: u8, right: u8) -> u8 {
    let product = (0..3).fold(0, |sum, bit| sum ^ ((left >> bit & 1) * (right << bit)));
    (product ^ (product >> 3) ^ (product >> 3 << 1)) & 7
}

/// Decodes groups of three bit planes of `plane_bytes` each into one symbol per byte.
fn decode_symbols(bytes: &[u8], plane_bytes: usize) -> Vec<u8> {
    let get_symbol = |group: &[u8], index: usize| {
        (0..3).map(|plane| (group[plane * plane_bytes + index / 8] >> (index % 8) & 1) << plane).sum::<u8>()
    };
    bytes
        .chunks(3 * plane_bytes)
        .flat_map(|group| (0..8 * plane_bytes).map(move |index| get_symbol(group, index)))
        .collect()
}

fn decode_bits(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().flat_map(|byte| (0..8).map(move |index| byte >> index & 1)).collect()
}

/// One matrix per supported kernel, and the same contents as plain symbols.
struct Fixture {
    rng: StdRng,
    matrices: Vec<(Kernel, Matrix)>,
    symbol_rows: Vec<Vec<u8>>,
    block_count: usize,
    scratch: Scratch,
}

impl Fixture {
    fn new(seed: u64, row_count: usize, block_count: usize) -> Self {
        let create_matrix = |kernel| (kernel, Matrix::new(kernel, row_count, block_count));
        let mut fixture = Self {
            rng: StdRng::seed_from_u64(seed),
            matrices: Kernel::supported().into_iter().map(create_matrix).collect(),
            symbol_rows: vec![vec![0; block_count * 512]; row_count],
            block_count,
            scratch: Scratch::default(),
        };
        fixture.xor_random_rows(0, row_count);
        fixture
    }

    fn xor_random_rows(&mut self, first_row_index: usize, row_count: usize) {
        self.xor_random_blocks(first_row_index, row_count, 0..self.block_count);
    }

    fn xor_random_blocks(&mut self, first_row_index: usize, row_count: usize, block_indices: Range<usize>) {
        let row_bytes = block_indices.len() * BLOCK_BYTES;
        let rows = generate_bytes(&mut self.rng, row_count * row_bytes);
        self.matrices
            .iter_mut()
            .for_each(|(_, matrix)| matrix.xor_blocks(first_row_index, block_indices.clone(), &rows));
        for (index, target) in self.symbol_rows[first_row_index..][..row_count].iter_mut().enumerate() {
            let symbols = decode_symbols(&rows[index * row_bytes..][..row_bytes], 64);
            target[block_indices.start * 512..].iter_mut().zip(symbols).for_each(|(target, symbol)| *target ^= symbol);
        }
    }

    fn xor_random_pieces(&mut self, row_indices: Range<usize>, plane_mask: u8, block_indices: Range<usize>) {
        let pieces = generate_bytes(&mut self.rng, block_indices.len() * 64);
        for (_, matrix) in &mut self.matrices {
            matrix.xor_pieces(row_indices.clone(), plane_mask, block_indices.start, &pieces);
        }
        for row in &mut self.symbol_rows[row_indices] {
            let targets = row[block_indices.start * 512..].iter_mut();
            targets.zip(decode_bits(&pieces)).for_each(|(target, bit)| *target ^= bit * plane_mask);
        }
    }

    fn grow(&mut self, row_count: usize, block_count: usize) {
        self.matrices.iter_mut().for_each(|(_, matrix)| matrix.grow(row_count, block_count));
        self.symbol_rows.resize(row_count, Vec::new());
        self.symbol_rows.iter_mut().for_each(|row| row.resize(block_count * 512, 0));
        self.block_count = block_count;
    }

    fn check_batch(&mut self, batch_size: usize) {
        self.check_mixed_batch(batch_size, batch_size);
    }

    /// Uses random initial answers, and random share bits past the last row.
    fn check_mixed_batch(&mut self, mask_count: usize, batch_size: usize) {
        let (row_count, block_count) = (self.symbol_rows.len(), self.block_count);
        let mut generate_batch =
            |count, byte_count| (0..count).map(|_| generate_bytes(&mut self.rng, byte_count)).collect::<Vec<_>>();
        let [masks, shares] = [mask_count, batch_size].map(|count| generate_batch(count, row_count.div_ceil(64) * 24));
        let initial_rows = generate_batch(mask_count, block_count * 64);
        let initial_answers = generate_batch(batch_size, block_count * BLOCK_BYTES);
        let mut expected_rows: Vec<_> = initial_rows.iter().map(|row| decode_bits(row)).collect();
        for (mask, sums) in masks.iter().zip(&mut expected_rows) {
            for (planes, row) in decode_symbols(mask, 8).into_iter().zip(&self.symbol_rows) {
                sums.iter_mut().zip(row).for_each(|(sum, &symbol)| *sum ^= (planes & symbol).count_ones() as u8 & 1);
            }
        }
        let mut expected: Vec<_> = initial_answers.iter().map(|answer| decode_symbols(answer, 64)).collect();
        for (share, sums) in shares.iter().zip(&mut expected) {
            for (factor, row) in decode_symbols(share, 8).into_iter().zip(&self.symbol_rows) {
                sums.iter_mut().zip(row).for_each(|(sum, &symbol)| *sum ^= multiply_symbols(factor, symbol));
            }
        }
        for (kernel, matrix) in &self.matrices {
            let (mut rows, mut answers) = (initial_rows.clone(), initial_answers.clone());
            let [masks, shares] = [&masks, &shares].map(|batch| Vec::from_iter(batch.iter().map(Vec::as_slice)));
            matrix.accumulate_mixed(
                Batch { shares: &masks, answers: &mut Vec::from_iter(rows.iter_mut().map(Vec::as_mut_slice)) },
                Batch { shares: &shares, answers: &mut Vec::from_iter(answers.iter_mut().map(Vec::as_mut_slice)) },
                &mut self.scratch,
            );
            assert!(
                rows.iter().map(|row| decode_bits(row)).eq(expected_rows.iter().cloned()),
                "{kernel}: an answer to {mask_count} masks differs for {row_count} rows x {block_count} blocks"
            );
            for (index, (answer, expected)) in answers.iter().zip(&expected).enumerate() {
                assert!(
                    decode_symbols(answer, 64) == *expected,
                    "{kernel}: answer {index} of {batch_size} differs for {row_count} rows x {block_count} blocks"
                );
            }
        }
    }
}

#[test]
fn every_small_batch_size_matches_the_reference() {
    let mut fixture = Fixture::new(1, 130, 2);
    (0..=140).for_each(|batch_size| fixture.check_batch(batch_size));
}

#[test]
fn every_small_row_count_matches_the_reference() {
    (0..=200).for_each(|row_count| Fixture::new(2, row_count, 1).check_batch(41));
}

#[test]
fn full_bands_match_the_reference() {
    let mut fixture = Fixture::new(3, BAND_ROW_COUNT, 3);
    [1, 9, 33, 64, 100, 150, 256, 351, 640, 700].into_iter().for_each(|batch_size| fixture.check_batch(batch_size));
    Fixture::new(4, BAND_ROW_COUNT, 1).check_batch(2100);
    Fixture::new(5, BAND_ROW_COUNT, 23).check_batch(20);
}

#[test]
fn every_mix_of_masks_and_shares_matches_the_reference() {
    let mut fixture = Fixture::new(11, 200, 2);
    for mask_count in [0, 1, 8, 300, 700, 1700] {
        [0, 3, 300, 700].into_iter().for_each(|share_count| fixture.check_mixed_batch(mask_count, share_count));
    }
}

#[test]
fn matrices_taller_than_a_band_match_the_reference() {
    Fixture::new(6, 2 * BAND_ROW_COUNT + 77, 2).check_batch(140);
}

#[test]
fn random_shapes_match_the_reference() {
    let mut rng = StdRng::seed_from_u64(7);
    for seed in 0..30 {
        let mut fixture = Fixture::new(seed, rng.random_range(1..2500), rng.random_range(1..6));
        fixture.check_batch(rng.random_range(1..400));
    }
}

#[test]
fn updates_and_growth_match_the_reference() {
    let mut rng = StdRng::seed_from_u64(8);
    let (mut row_count, mut block_count) = (0, 1);
    let mut fixture = Fixture::new(9, row_count, block_count);
    for _ in 0..40 {
        row_count += rng.random_range(1..130);
        block_count += usize::from(rng.random_bool(0.2));
        fixture.grow(row_count, block_count);
        let first_row_index = rng.random_range(0..row_count);
        fixture.xor_random_rows(first_row_index, rng.random_range(0..=row_count - first_row_index));
        fixture.xor_random_rows(rng.random_range(0..row_count), 1);
        let first_block_index = rng.random_range(0..block_count);
        let block_indices = first_block_index..rng.random_range(first_block_index..=block_count);
        fixture.xor_random_blocks(
            first_row_index,
            rng.random_range(1..=row_count - first_row_index),
            block_indices.clone(),
        );
        fixture.xor_random_pieces(first_row_index..row_count, rng.random_range(0..8), block_indices);
        fixture.check_batch(3);
    }
}

#[test]
fn large_bands_keep_their_contents_when_they_grow() {
    // Heap to mapping, more rows, growth within the mapping, growth past it, and a second band.
    let mut fixture = Fixture::new(10, 2000, 5);
    for (row_count, block_count) in [(2000, 6), (2048, 6), (2048, 9), (2048, 19), (2112, 20)] {
        fixture.grow(row_count, block_count);
        fixture.xor_random_rows(row_count - 100, 100);
        fixture.check_batch(2);
    }
}

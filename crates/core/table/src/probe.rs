//! A key's probe sequence: the rows that may hold it, with a signature for each.

use subtle::{Choice, ConditionallySelectable};

use crate::Hash;

/// The separator of a row that accepts every signature. A larger range enlarges the directory's download, and a smaller
/// one lowers the fill (journal/directory-encoding.md).
pub const OPEN_SEPARATOR: u8 = 63;

/// The length of every probe sequence.
pub const PROBE_COUNT: usize = 32;

/// Samples drawn by [`map_to_row`] after its first. Row probabilities differ by at most 2^-(RESAMPLE_COUNT + 1).
const RESAMPLE_COUNT: u64 = 6;

/// The seed of a key's probe sequence. It identifies the key, so it has no `Debug`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyHash(u64);

/// One element of a probe sequence. The row accepts the key if `signature` is below the row's separator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Probe {
    pub row_index: u32,
    pub signature: u8,
}

impl KeyHash {
    pub fn new(seed: &Hash, key: &[u8]) -> Self {
        let digest = blake3::keyed_hash(seed, key);
        Self(u64::from_le_bytes(std::array::from_fn(|index| digest.as_bytes()[index])))
    }

    /// Computes probe `probe_index` over `row_count` rows, in time independent of the key.
    ///
    /// Raising `row_count` either leaves a probe's row unchanged or moves it to one of the added rows.
    pub fn compute_probe(self, probe_index: usize, row_count: u32) -> Probe {
        let probe_hash = derive_word(self.0, probe_index as u64);
        let signature = ((probe_hash >> 32) * u64::from(OPEN_SEPARATOR)) >> 32;
        Probe { row_index: map_to_row(probe_hash, row_count), signature: signature as u8 }
    }
}

/// Returns output `index` of the SplitMix64 generator with state `seed`.
pub(crate) fn derive_word(seed: u64, index: u64) -> u64 {
    let mut word = seed.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    word = (word ^ (word >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    word ^ (word >> 31)
}

/// Constant-time `left < right`, by the borrow of one subtraction.
pub(crate) fn is_less(left: u32, right: u32) -> Choice {
    Choice::from((u64::from(left).wrapping_sub(u64::from(right)) >> 63) as u8)
}

/// A consistent hash onto `0..row_count`: FlipHash (Masson and Lee, 2024) with a fixed iteration count.
fn map_to_row(hash: u64, row_count: u32) -> u32 {
    let range = row_count.next_power_of_two();
    // The last sample below `row_count` is uniform over the rows. In the lower half, it defers to the smaller range.
    let mut resampled_row = 0;
    for sample_index in 1..=RESAMPLE_COUNT {
        let sample = derive_word(hash, sample_index << 32 | u64::from(range)) as u32 & (range - 1);
        resampled_row.conditional_assign(&sample, is_less(sample, row_count));
    }
    let lower_row = map_to_power_of_two(hash, range.div_ceil(2));
    resampled_row.conditional_assign(&lower_row, is_less(resampled_row, range / 2));
    let first_row = map_to_power_of_two(hash, range);
    u32::conditional_select(&resampled_row, &first_row, is_less(first_row, row_count))
}

/// Randomises the bits below the highest set bit, so that an added row draws its keys from all earlier rows.
fn map_to_power_of_two(hash: u64, range: u32) -> u32 {
    let low_bits = hash as u32 & (range - 1);
    let highest_bit = (low_bits | 1).ilog2();
    low_bits ^ (derive_word(hash, u64::from(highest_bit)) as u32 & ((1 << highest_bit) - 1))
}

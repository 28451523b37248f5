//! Generation and folding of query shares.

use std::{array, fmt};

use rand_core::CryptoRng;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use crate::field::{Element, Group};
use crate::{GROUP_BYTES, GROUP_PAIR_COUNT, OPERATOR_COUNT, OperatorId};

/// One operator's share of a query. Four shares of one query reveal the selected row, so `Debug`
/// prints none of the contents.
pub struct Share(Vec<u8>);

impl Share {
    /// Returns the share in wire format.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Converts the share to wire format.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Share").finish_non_exhaustive()
    }
}

/// Generates the shares that select `row_index`, indexed by [`OperatorId::index`].
///
/// The share of pair `i` is `r_i(x_j)` for a uniform polynomial `r_i` of degree at most 2. The
/// selected pair adds `1 / x_j` for half 0 or `x_j^3` for half 1. `pair_count` is rounded up to whole
/// groups, and a `row_index` beyond them selects nothing. The running time is independent of `row_index`.
pub fn generate_shares(
    pair_count: u32,
    row_index: u32,
    rng: &mut (impl CryptoRng + ?Sized),
) -> [Share; OPERATOR_COUNT] {
    let group_count = (pair_count as usize).div_ceil(GROUP_PAIR_COUNT);
    let mut coefficients = vec![0; 3 * GROUP_BYTES * group_count];
    rng.fill_bytes(&mut coefficients);

    let half = Choice::from(row_index as u8 & 1);
    let pair_index = row_index as usize / 2;
    let (selected_group, selected_bit) = (pair_index / GROUP_PAIR_COUNT, 1u64 << (pair_index % GROUP_PAIR_COUNT));
    let selection_masks: Vec<u64> = (0..group_count)
        .map(|group_index| u64::conditional_select(&0, &selected_bit, group_index.ct_eq(&selected_group)))
        .collect();

    let mut shares = array::from_fn(|_| Share(vec![0; GROUP_BYTES * group_count]));
    for (operator, share) in OperatorId::all().zip(&mut shares) {
        let point = operator.to_point();
        let selector = Element(u8::conditional_select(&point.invert().0, &(point * point * point).0, half));
        let polynomials = coefficients.chunks_exact(3 * GROUP_BYTES).zip(&selection_masks);
        for (target, (polynomial, &mask)) in share.0.chunks_exact_mut(GROUP_BYTES).zip(polynomials) {
            let load_coefficient = |degree: usize| Group::load(&polynomial[degree * GROUP_BYTES..]);
            let noise = (load_coefficient(2) * point + load_coefficient(1)) * point + load_coefficient(0);
            (noise + Group::from_mask(mask) * selector).store(target);
        }
    }
    shares
}

/// Sums each group of `share` into one symbol, which yields the share that selects pair
/// `pair_index / 64`. The result is zero-extended to whole groups.
///
/// # Panics
///
/// If the length of `share` is not a multiple of [`GROUP_BYTES`].
pub fn fold_share(share: &[u8]) -> Vec<u8> {
    assert!(share.len().is_multiple_of(GROUP_BYTES), "share length {} is not a whole group count", share.len());
    let spans = share.as_chunks::<GROUP_BYTES>().0.chunks(GROUP_PAIR_COUNT);
    Vec::from_iter(spans.map(|span| fold_groups(span.iter().map(|group| (group, u64::MAX))))).into_flattened()
}

/// Returns the group whose symbol `i` is the sum of the symbols that the `i`-th mask selects in its group. Uses at
/// most 64 of `masked_groups`; the symbols of missing ones are zero.
#[inline]
pub fn fold_groups<'a>(masked_groups: impl Iterator<Item = (&'a [u8; GROUP_BYTES], u64)>) -> [u8; GROUP_BYTES] {
    let mut words = [[0; 3]; GROUP_PAIR_COUNT];
    for (planes, (group, mask)) in words.iter_mut().zip(masked_groups) {
        *planes = Group::load(group).0.map(|[plane]| plane & mask);
    }
    // Each round halves the bits of every word without changing its parity, and interleaves two words in one.
    let words = words.as_flattened_mut();
    let mut fold_words = |shift: usize| {
        let mask = u64::MAX / ((1 << shift) + 1);
        let (lower_words, upper_words) = words.split_at_mut(3 * shift);
        for (lower, &mut upper) in lower_words.iter_mut().zip(upper_words) {
            *lower = (*lower ^ *lower >> shift) & mask | (upper ^ upper << shift) & !mask;
        }
    };
    [32, 16, 8, 4, 2, 1].into_iter().for_each(&mut fold_words);
    array::from_fn(|index| words[index / 8].to_le_bytes()[index % 8])
}

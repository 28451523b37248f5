//! Generation and folding of query shares.

use std::{array, fmt};

use rand_core::CryptoRng;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use crate::field::{Element, Span};
use crate::{GROUP_ROW_COUNT, OPERATOR_COUNT, OperatorId, PLANE_COUNT, SPAN_BYTES, SPAN_GROUP_COUNT};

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

/// Generates the shares that select the half that contains `row_index`, indexed by [`OperatorId::index`].
///
/// The share of group `i` is `r_i(x_j)` for a uniform polynomial `r_i` of degree at most 2. The
/// selected group adds `1 / x_j` for half 0 or `x_j^3` for half 1. `group_count` is rounded up to whole
/// spans, and a `row_index` beyond them selects nothing. The running time is independent of `row_index`.
pub fn generate_shares(
    group_count: u32,
    row_index: u32,
    rng: &mut (impl CryptoRng + ?Sized),
) -> [Share; OPERATOR_COUNT] {
    let span_count = (group_count as usize).div_ceil(SPAN_GROUP_COUNT);
    let mut coefficients = vec![0; 3 * SPAN_BYTES * span_count];
    rng.fill_bytes(&mut coefficients);

    let half = Choice::from((row_index / PLANE_COUNT as u32) as u8 & 1);
    let group_index = row_index as usize / GROUP_ROW_COUNT;
    let (selected_span, selected_bit) = (group_index / SPAN_GROUP_COUNT, 1u64 << (group_index % SPAN_GROUP_COUNT));
    let selection_masks: Vec<u64> = (0..span_count)
        .map(|span_index| u64::conditional_select(&0, &selected_bit, span_index.ct_eq(&selected_span)))
        .collect();

    let mut shares = array::from_fn(|_| Share(vec![0; SPAN_BYTES * span_count]));
    for (operator, share) in OperatorId::all().zip(&mut shares) {
        let point = operator.to_point();
        let selector = Element(u8::conditional_select(&point.invert().0, &(point * point * point).0, half));
        let polynomials = coefficients.chunks_exact(3 * SPAN_BYTES).zip(&selection_masks);
        for (target, (polynomial, &mask)) in share.0.chunks_exact_mut(SPAN_BYTES).zip(polynomials) {
            let load_coefficient = |degree: usize| Span::load(&polynomial[degree * SPAN_BYTES..]);
            let noise = (load_coefficient(2) * point + load_coefficient(1)) * point + load_coefficient(0);
            (noise + Span::from_mask(mask) * selector).store(target);
        }
    }
    shares
}

/// Sums each span of `share` into one symbol, which yields the share that selects group
/// `group_index / 64`. The result is zero-extended to whole spans.
///
/// # Panics
///
/// If the length of `share` is not a multiple of [`SPAN_BYTES`].
pub fn fold_share(share: &[u8]) -> Vec<u8> {
    assert!(share.len().is_multiple_of(SPAN_BYTES), "share length {} is not a whole span count", share.len());
    let chunks = share.as_chunks::<SPAN_BYTES>().0.chunks(SPAN_GROUP_COUNT);
    Vec::from_iter(chunks.map(|spans| fold_spans(spans.iter().map(|span| (span, u64::MAX))))).into_flattened()
}

/// Returns the span whose symbol `i` is the sum of the symbols that the `i`-th mask selects in its span. Uses at
/// most 64 of `masked_spans`; the symbols of missing ones are zero.
#[inline]
pub fn fold_spans<'a>(masked_spans: impl Iterator<Item = (&'a [u8; SPAN_BYTES], u64)>) -> [u8; SPAN_BYTES] {
    let mut words = [[0; 3]; SPAN_GROUP_COUNT];
    for (planes, (span, mask)) in words.iter_mut().zip(masked_spans) {
        *planes = Span::load(span).0.map(|[plane]| plane & mask);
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

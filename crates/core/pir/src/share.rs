//! Generation and folding of shares and masks.

use std::{array, fmt};

use rand_core::CryptoRng;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use crate::field::{Element, Span, Vector};
use crate::{
    GROUP_ROW_COUNT, OPERATOR_COUNT, OperatorId, PLANE_COUNT, QUORUM_SIZE, Quorum, SPAN_BYTES, SPAN_GROUP_COUNT,
};

/// One operator's share or mask of a query. Four shares of one query reveal the selected row, so `Debug`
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
    let sharing = Sharing::draw(group_count, rng);
    let (selection, mut operators) = (sharing.select_group(row_index), OperatorId::all());
    array::from_fn(|_| {
        let point = operators.next().expect("there are OPERATOR_COUNT operators").to_point();
        let selector = select_by_half(row_index, [point.invert(), point * point * point]);
        sharing.evaluate(point, &selection, selector, |span| span)
    })
}

/// Generates the masks that select row `row_index`, in the order of [`Quorum::members`].
///
/// Each is a share as in [`generate_shares`], whose selector also carries the dual basis element of the row's plane
/// and, for half 0, the product of the quorum's points. The share `s` is multiplied by its Lagrange weight and sent as
/// the bits `Tr(s z^p)`. Both steps are bijections, so any three masks are uniform too.
pub fn generate_masks(
    quorum: Quorum,
    group_count: u32,
    row_index: u32,
    rng: &mut (impl CryptoRng + ?Sized),
) -> [Share; QUORUM_SIZE] {
    let sharing = Sharing::draw(group_count, rng);
    let selection = sharing.select_group(row_index);
    let create_mask =
        |member| sharing.evaluate_mask(quorum, member, &selection, compute_mask_selector(quorum, member, row_index));
    quorum.members().map(create_mask)
}

/// Returns what the share behind `member`'s mask adds to the selected group's polynomial.
pub(crate) fn compute_mask_selector(quorum: Quorum, member: OperatorId, row_index: u32) -> Element {
    // Tr(s), Tr(s z) and Tr(s z^2) are the coefficients of 1, z^2 and z in s, so the dual basis is 1, z^2, z.
    let dual_element = Element((0x241_u32 >> (4 * (row_index % PLANE_COUNT as u32))) as u8 & 7);
    let point = member.to_point();
    select_by_half(row_index, [quorum.multiply_points() * point.invert(), point * point * point]) * dual_element
}

/// Returns the element for the half that contains `row_index`.
pub(crate) fn select_by_half(row_index: u32, elements: [Element; 2]) -> Element {
    let half = Choice::from((row_index / PLANE_COUNT as u32) as u8 & 1);
    Element(u8::conditional_select(&elements[0].0, &elements[1].0, half))
}

/// One uniform polynomial of degree at most 2 for each group.
pub(crate) struct Sharing {
    coefficients: Vec<u8>,
}

impl Sharing {
    pub(crate) fn draw(group_count: u32, rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut coefficients = vec![0; 3 * SPAN_BYTES * (group_count as usize).div_ceil(SPAN_GROUP_COUNT)];
        rng.fill_bytes(&mut coefficients);
        Self { coefficients }
    }

    /// Like [`Self::evaluate`] at the point of `member`, with its Lagrange weight and in the dual basis.
    pub(crate) fn evaluate_mask(
        &self,
        quorum: Quorum,
        member: OperatorId,
        selection: &[u64],
        selector: Element,
    ) -> Share {
        let weight = quorum.compute_weight(member);
        self.evaluate(member.to_point(), selection, selector, |span| {
            let Vector([low, middle, high]) = span * weight;
            Vector([low, high, middle])
        })
    }

    /// Returns, for each span, the bit of the group that contains `row_index`, or zero.
    pub(crate) fn select_group(&self, row_index: u32) -> Vec<u64> {
        let group_index = row_index as usize / GROUP_ROW_COUNT;
        let (selected_span, selected_bit) = (group_index / SPAN_GROUP_COUNT, 1u64 << (group_index % SPAN_GROUP_COUNT));
        let select_mask =
            |span_index: usize| u64::conditional_select(&0, &selected_bit, span_index.ct_eq(&selected_span));
        (0..self.coefficients.len() / (3 * SPAN_BYTES)).map(select_mask).collect()
    }

    /// Evaluates every polynomial at `point`, adds `selector` to that of the group in `selection`, and applies `convert`.
    #[inline]
    fn evaluate(&self, point: Element, selection: &[u64], selector: Element, convert: impl Fn(Span) -> Span) -> Share {
        let mut share = vec![0; SPAN_BYTES * selection.len()];
        let polynomials = self.coefficients.chunks_exact(3 * SPAN_BYTES).zip(selection);
        for (target, (polynomial, &mask)) in share.chunks_exact_mut(SPAN_BYTES).zip(polynomials) {
            let load_coefficient = |degree: usize| Span::load(&polynomial[degree * SPAN_BYTES..]);
            let noise = (load_coefficient(2) * point + load_coefficient(1)) * point + load_coefficient(0);
            convert(noise + Span::from_mask(mask) * selector).store(target);
        }
        Share(share)
    }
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
fn fold_spans<'a>(masked_spans: impl Iterator<Item = (&'a [u8; SPAN_BYTES], u64)>) -> [u8; SPAN_BYTES] {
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

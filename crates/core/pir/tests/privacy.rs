//! Exhaustive privacy checks of the share and mask generators and the decoder.

use std::convert::Infallible;

use rand_core::{TryCryptoRng, TryRng};
use tpir_pir::{
    BLOCK_BYTES, OPERATOR_COUNT, PLANE_BYTES, Quorum, SPAN_BYTES, Share, decode_answers, generate_early_masks,
    generate_masks, generate_shares,
};

const GROUP_COUNT: usize = 128;
/// Three coefficients of three bits.
const RANDOM_BITS_PER_GROUP: usize = 9;
const POLYNOMIAL_COUNT: usize = 1 << RANDOM_BITS_PER_GROUP;
const RANDOM_BYTES: usize = GROUP_COUNT * RANDOM_BITS_PER_GROUP / 8;

/// Yields exactly the given bytes.
struct ScriptedRng<'a>(&'a [u8]);

impl TryRng for ScriptedRng<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, target: &mut [u8]) -> Result<(), Infallible> {
        target.copy_from_slice(self.0.split_off(..target.len()).expect("the script has RANDOM_BYTES bytes"));
        Ok(())
    }
}

impl TryCryptoRng for ScriptedRng<'_> {}

fn generate_scripted_shares(row_index: u32, randomness: &[u8]) -> [Share; OPERATOR_COUNT] {
    generate_shares(GROUP_COUNT as u32, row_index, &mut ScriptedRng(randomness))
}

/// Returns the randomness that gives every group the polynomial with index `polynomial`.
fn encode_polynomial(polynomial: usize) -> Vec<u8> {
    (0..RANDOM_BYTES).map(|index| 0xFF * (polynomial >> (index / 8 % RANDOM_BITS_PER_GROUP) & 1) as u8).collect()
}

/// Returns the symbols of one group, three bits each.
fn get_symbols(shares: &[Share], group_index: usize) -> u32 {
    let get_bit = |bit: usize| {
        let byte_index = group_index / 64 * SPAN_BYTES + bit % 3 * 8 + group_index % 64 / 8;
        u32::from(shares[bit / 3].as_bytes()[byte_index] >> (group_index % 8) & 1) << bit
    };
    (0..3 * shares.len()).map(get_bit).sum()
}

/// Returns, for each coalition of `size` operators, the mask of its bits in [`get_symbols`].
fn list_coalition_masks(size: u32) -> Vec<u32> {
    let coalitions = (0u32..1 << OPERATOR_COUNT).filter(|members| members.count_ones() == size);
    coalitions
        .map(|members| (0..OPERATOR_COUNT).map(|index| (members >> index & 1) * (7 << (3 * index))).sum())
        .collect()
}

fn list_distinct_views(symbols: &[u32], coalition_mask: u32) -> Vec<u32> {
    let mut views: Vec<_> = symbols.iter().map(|symbols| symbols & coalition_mask).collect();
    views.sort_unstable();
    views.dedup();
    views
}

/// Returns each group's symbols under each of the 512 polynomials.
fn enumerate_symbols(row_index: u32, encode: impl Fn(usize) -> Vec<u8>) -> Vec<Vec<u32>> {
    let sharings: Vec<_> =
        (0..POLYNOMIAL_COUNT).map(|index| generate_scripted_shares(row_index, &encode(index))).collect();
    (0..GROUP_COUNT)
        .map(|group_index| sharings.iter().map(|shares| get_symbols(shares, group_index)).collect())
        .collect()
}

fn count_uniform_coalitions(mut symbols_by_group: Vec<Vec<u32>>) -> usize {
    symbols_by_group.dedup();
    let is_uniform = |&mask: &u32| {
        symbols_by_group.iter().all(|symbols| list_distinct_views(symbols, mask).len() == POLYNOMIAL_COUNT)
    };
    list_coalition_masks(3).into_iter().filter(is_uniform).count()
}

#[test]
fn early_masks_and_their_completion_have_the_distribution_of_ordinary_masks() {
    let randomness = Vec::from_iter((0..POLYNOMIAL_COUNT).map(encode_polynomial));
    for (quorum, row_index) in Quorum::all().flat_map(|quorum| (384..390).map(move |row_index| (quorum, row_index))) {
        let (mut members, rotation) = (quorum.members(), row_index as usize % 5);
        members.rotate_left(rotation);
        let generate_both = |bytes: &Vec<u8>| {
            let (early_masks, completion) = generate_early_masks(members, GROUP_COUNT as u32, &mut ScriptedRng(bytes));
            let mut masks = Vec::from_iter(early_masks.into_iter().chain(completion.complete_masks(row_index)));
            masks.rotate_right(rotation);
            [masks, generate_masks(quorum, GROUP_COUNT as u32, row_index, &mut ScriptedRng(bytes)).into()]
        };
        let sharings = Vec::from_iter(randomness.iter().map(generate_both));
        // Group 64 is the selected one.
        for group_index in [0, 64, 65] {
            let [actual, expected] = [0, 1].map(|kind| {
                let symbols = Vec::from_iter(sharings.iter().map(|both| get_symbols(&both[kind], group_index)));
                list_distinct_views(&symbols, u32::MAX)
            });
            assert!(actual.len() == POLYNOMIAL_COUNT && actual == expected, "{members:?}, row_index {row_index}");
        }
    }
}

#[test]
fn all_35_coalitions_see_uniform_symbols_for_every_row_and_group() {
    for row_index in (0..6 * GROUP_COUNT as u32).step_by(3) {
        let symbols = enumerate_symbols(row_index, encode_polynomial);
        assert_eq!(count_uniform_coalitions(symbols), 35, "row_index {row_index}");
    }
}

/// With the test above, this makes a coalition's whole view uniform, not only each group's.
#[test]
fn each_random_bit_affects_exactly_one_group() {
    let baseline = generate_scripted_shares(5, &[0; RANDOM_BYTES]);
    let mut bit_counts = [0; GROUP_COUNT];
    for bit_index in 0..8 * RANDOM_BYTES {
        let mut randomness = [0; RANDOM_BYTES];
        randomness[bit_index / 8] = 1 << (bit_index % 8);
        let shares = generate_scripted_shares(5, &randomness);
        let changed_groups: Vec<_> =
            (0..GROUP_COUNT).filter(|&index| get_symbols(&shares, index) != get_symbols(&baseline, index)).collect();
        assert_eq!(changed_groups.len(), 1, "bit_index {bit_index}");
        bit_counts[changed_groups[0]] += 1;
    }
    assert_eq!(bit_counts, [RANDOM_BITS_PER_GROUP; GROUP_COUNT]);
}

#[test]
fn uniformity_check_detects_a_reused_coefficient() {
    let reuse_coefficient = |polynomial: usize| encode_polynomial(polynomial & 0o77 | (polynomial & 0o7) << 6);
    assert_eq!(count_uniform_coalitions(enumerate_symbols(5, reuse_coefficient)), 0);
}

#[test]
fn any_four_operators_distinguish_the_selected_group() {
    for row_index in [0, 3] {
        let symbols = enumerate_symbols(row_index, encode_polynomial);
        for mask in list_coalition_masks(4) {
            assert_ne!(list_distinct_views(&symbols[0], mask), list_distinct_views(&symbols[1], mask));
        }
    }
}

/// Decoding is linear, so it suffices to decode the errors alone: all 8^5 patterns, one per symbol.
#[test]
fn errors_cancel_for_both_halves_or_for_neither() {
    const PATTERN_COUNT: usize = 1 << 15;
    let get_byte_index = |pattern: usize, plane| pattern / 512 * BLOCK_BYTES + plane * PLANE_BYTES + pattern % 512 / 8;
    let mut errors = [[0u8; PATTERN_COUNT / 512 * BLOCK_BYTES]; 5];
    for pattern in 0..PATTERN_COUNT {
        for bit in 0..15 {
            errors[bit / 3][get_byte_index(pattern, bit % 3)] |= ((pattern >> bit & 1) as u8) << (pattern % 8);
        }
    }
    for quorum in Quorum::all() {
        let [even_patterns, odd_patterns] = [0, 3].map(|row_index| {
            let decoded = decode_answers(quorum, errors.each_ref().map(|error| &error[..]), row_index);
            let is_zero = |&pattern: &usize| {
                (0..3).all(|plane| decoded[get_byte_index(pattern, plane)] >> (pattern % 8) & 1 == 0)
            };
            (0..PATTERN_COUNT).filter(is_zero).collect::<Vec<_>>()
        });
        assert_eq!(even_patterns.len(), PATTERN_COUNT / 8);
        assert!(even_patterns == odd_patterns, "{quorum:?}");
    }
}

#[test]
fn debug_output_omits_the_share() {
    assert_eq!(format!("{:?}", generate_scripted_shares(0, &[7; RANDOM_BYTES])[0]), "Share { .. }");
}

fn generate_scripted_masks(quorum: Quorum, row_index: u32, randomness: &[u8]) -> [Share; 5] {
    generate_masks(quorum, GROUP_COUNT as u32, row_index, &mut ScriptedRng(randomness))
}

/// A coalition's other members receive nothing, and a resend repeats a member's own mask.
#[test]
fn any_three_members_of_any_quorum_see_uniform_masks_and_any_four_do_not() {
    let polynomials: Vec<_> = (0..POLYNOMIAL_COUNT).map(encode_polynomial).collect();
    let list_member_masks = |size| list_coalition_masks(size).into_iter().filter(|mask| mask >> 15 == 0);
    for quorum in Quorum::all() {
        for row_index in (0..6).chain(6 * 70..6 * 71) {
            let sharings =
                Vec::from_iter(polynomials.iter().map(|bytes| generate_scripted_masks(quorum, row_index, bytes)));
            let [selected, unselected] = [row_index as usize / 6, 1]
                .map(|group_index| Vec::from_iter(sharings.iter().map(|masks| get_symbols(masks, group_index))));
            assert_eq!((list_member_masks(3).count(), list_member_masks(4).count()), (10, 5));
            for mask in list_member_masks(3) {
                let view_counts = [&selected, &unselected].map(|symbols| list_distinct_views(symbols, mask).len());
                assert_eq!(view_counts, [POLYNOMIAL_COUNT; 2], "{quorum:?}, row_index {row_index}");
            }
            for mask in list_member_masks(4) {
                assert_ne!(list_distinct_views(&selected, mask), list_distinct_views(&unselected, mask));
            }
        }
    }
}

/// With the test above, this makes a coalition's whole view uniform, not only each group's.
#[test]
fn each_random_bit_affects_the_masks_of_exactly_one_group() {
    for quorum in Quorum::all() {
        let baseline = generate_scripted_masks(quorum, 5, &[0; RANDOM_BYTES]);
        let mut bit_counts = [0; GROUP_COUNT];
        for bit_index in 0..8 * RANDOM_BYTES {
            let mut randomness = [0; RANDOM_BYTES];
            randomness[bit_index / 8] = 1 << (bit_index % 8);
            let masks = generate_scripted_masks(quorum, 5, &randomness);
            let mut changed_groups =
                (0..GROUP_COUNT).filter(|&index| get_symbols(&masks, index) != get_symbols(&baseline, index));
            bit_counts[changed_groups.next().unwrap()] += 1;
            assert_eq!(changed_groups.next(), None, "bit_index {bit_index}");
        }
        assert_eq!(bit_counts, [RANDOM_BITS_PER_GROUP; GROUP_COUNT]);
    }
}

#[test]
fn masks_match_the_stored_vectors() {
    let lines = include_str!("mask_vectors.txt").lines().filter(|line| !line.starts_with('#'));
    // The first digit has the lowest bits.
    let parse_digits = |digits: &str| digits.bytes().rev().fold(0, |value, digit| value << 3 | u32::from(digit - b'0'));
    assert_eq!(lines.clone().count(), 21 * 6);
    for line in lines {
        let [members, position, polynomial, expected] = Vec::from_iter(line.split(' ')).try_into().unwrap();
        let quorum = Quorum::new(members.bytes().map(|digit| (digit - b'0').try_into().unwrap()).collect()).unwrap();
        let randomness = encode_polynomial(parse_digits(polynomial) as usize);
        let masks = generate_scripted_masks(quorum, 6 * 70 + parse_digits(position), &randomness);
        assert_eq!(get_symbols(&masks, 70), parse_digits(expected), "{line}");
    }
}

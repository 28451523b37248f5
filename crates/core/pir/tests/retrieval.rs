//! Correctness of sharing, folding and decoding.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tpir_pir::{
    OperatorId, PLANE_BYTES, Quorum, add_row, combine_mask_answers, compute_reference_answer,
    compute_reference_mask_answer, decode_answers, fold_share, generate_early_masks, generate_masks, generate_shares,
    split_planes,
};

const ROW_BYTES: usize = 2 * PLANE_BYTES;
const GROUP_BYTES: usize = 3 * ROW_BYTES;

fn combine_rows(operator: OperatorId, rows: &[u8]) -> Vec<u8> {
    let mut groups = vec![0; rows.len() / 2];
    for (index, row) in rows.chunks(ROW_BYTES).enumerate() {
        add_row(operator, index % 6, row, &mut groups[index / 6 * GROUP_BYTES..][..GROUP_BYTES]);
    }
    groups
}

#[test]
fn masks_and_folded_masks_of_every_quorum_select_every_position() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut rows = vec![0; 6 * 192 * ROW_BYTES];
    rng.fill_bytes(&mut rows);
    let groups = Vec::from_iter(OperatorId::all().map(|operator| combine_rows(operator, &rows)));
    for quorum in Quorum::all() {
        for row_index in [0, 63, 64, 191].into_iter().flat_map(|group_index| 6 * group_index..6 * group_index + 6) {
            let masks = generate_masks(quorum, 192, row_index as u32, &mut rng).map(|mask| mask.into_bytes());
            let folded_masks = masks.each_ref().map(|mask| fold_share(mask));
            for (masks, group_count, index) in
                [(masks, 192, row_index), (folded_masks, 3, row_index / 384 * 6 + row_index % 6)]
            {
                let answers: [_; 5] = std::array::from_fn(|member_index| {
                    let groups = &groups[quorum.members()[member_index].index()][..group_count * GROUP_BYTES];
                    compute_reference_mask_answer(&masks[member_index], groups, GROUP_BYTES)
                });
                let row = combine_mask_answers(answers.each_ref().map(Vec::as_slice));
                assert!(row == rows[index * ROW_BYTES..][..ROW_BYTES], "{quorum:?}, row_index {row_index}");
            }
        }
    }
}

#[test]
fn three_early_masks_and_their_completion_select_every_position() {
    let mut rng = StdRng::seed_from_u64(4);
    let mut rows = vec![0; 6 * 128 * ROW_BYTES];
    rng.fill_bytes(&mut rows);
    let groups = Vec::from_iter(OperatorId::all().map(|operator| combine_rows(operator, &rows)));
    for quorum in Quorum::all() {
        for row_index in [0, 63, 64, 127].into_iter().flat_map(|group_index| 6 * group_index..6 * group_index + 6) {
            let mut members = quorum.members();
            members.shuffle(&mut rng);
            let (early_masks, completion) = generate_early_masks(members, 128, &mut rng);
            let masks = Vec::from_iter(early_masks.into_iter().chain(completion.complete_masks(row_index as u32)));
            let answers: [_; 5] = std::array::from_fn(|index| {
                compute_reference_mask_answer(masks[index].as_bytes(), &groups[members[index].index()], GROUP_BYTES)
            });
            let row = combine_mask_answers(answers.each_ref().map(Vec::as_slice));
            assert!(row == rows[row_index * ROW_BYTES..][..ROW_BYTES], "{members:?}, row_index {row_index}");
        }
    }
}

/// Asserts that every quorum decodes `row_index` of a random table from the answers to `shares`.
fn assert_retrieves(shares: &[Vec<u8>], group_count: usize, row_index: u32, rng: &mut StdRng) {
    let mut rows = vec![0; 6 * group_count * ROW_BYTES];
    rng.fill_bytes(&mut rows);
    let answers: Vec<Vec<u8>> = OperatorId::all()
        .map(|operator| {
            compute_reference_answer(&shares[operator.index()], &combine_rows(operator, &rows), GROUP_BYTES)
        })
        .collect();
    for quorum in Quorum::all() {
        let decoded = decode_answers(quorum, quorum.members().map(|member| &answers[member.index()][..]), row_index);
        let expected = &rows[row_index as usize / 3 * GROUP_BYTES..][..GROUP_BYTES];
        assert!(split_planes(&decoded).concat() == expected, "{quorum:?}, row_index {row_index}");
    }
}

#[test]
fn every_quorum_decodes_every_row() {
    assert_eq!(Quorum::all().count(), 21);
    let mut rng = StdRng::seed_from_u64(1);
    for row_index in 0..768 {
        let shares = generate_shares(128, row_index, &mut rng).map(|share| share.into_bytes());
        assert_retrieves(&shares, 128, row_index, &mut rng);
    }
}

#[test]
fn folded_shares_select_the_ancestors() {
    let mut rng = StdRng::seed_from_u64(2);
    let group_count = 64 * 70;
    for row_index in [0, 4, 383, 384, 24_575, 24_576, 24_580, 6 * group_count - 1] {
        let shares = generate_shares(group_count, row_index, &mut rng).map(|share| fold_share(share.as_bytes()));
        assert_retrieves(&shares, 70, row_index / 384 * 6 + row_index % 6, &mut rng);
        assert_retrieves(&shares.map(|share| fold_share(&share)), 2, row_index / 24_576 * 6 + row_index % 6, &mut rng);
    }
}

#[test]
fn operator_id_rejects_values_outside_the_range() {
    assert!(OperatorId::new(0).is_err() && OperatorId::new(8).is_err());
    assert_eq!(OperatorId::all().map(OperatorId::get).collect::<Vec<_>>(), [1, 2, 3, 4, 5, 6, 7]);
}

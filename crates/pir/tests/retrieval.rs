//! Correctness of sharing, folding and decoding.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tpir_pir::{
    OperatorId, PLANE_BYTES, Quorum, add_row, compute_reference_answer, decode_answers, fold_share, generate_shares,
    split_planes,
};

const ROW_BYTES: usize = 2 * PLANE_BYTES;
const GROUP_BYTES: usize = 3 * ROW_BYTES;

/// Asserts that every quorum decodes `row_index` of a random table from the answers to `shares`.
fn assert_retrieves(shares: &[Vec<u8>], group_count: usize, row_index: u32, rng: &mut StdRng) {
    let mut rows = vec![0; 6 * group_count * ROW_BYTES];
    rng.fill_bytes(&mut rows);
    let answers: Vec<Vec<u8>> = OperatorId::all()
        .map(|operator| {
            let mut groups = vec![0; group_count * GROUP_BYTES];
            for (index, row) in rows.chunks(ROW_BYTES).enumerate() {
                add_row(operator, index % 6, row, &mut groups[index / 6 * GROUP_BYTES..][..GROUP_BYTES]);
            }
            compute_reference_answer(&shares[operator.index()], &groups, GROUP_BYTES)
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

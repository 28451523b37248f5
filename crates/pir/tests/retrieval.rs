//! Correctness of sharing, folding and decoding.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tpir_pir::{
    BLOCK_BYTES, OperatorId, Quorum, add_half, compute_reference_answer, decode_answers, fold_share, generate_shares,
};

const ROW_BYTES: usize = 2 * BLOCK_BYTES;

/// Asserts that every quorum decodes `row_index` of a random table from the answers to `shares`.
fn assert_retrieves(shares: &[Vec<u8>], pair_count: usize, row_index: u32, rng: &mut StdRng) {
    let mut rows = vec![0; 2 * pair_count * ROW_BYTES];
    rng.fill_bytes(&mut rows);
    let answers: Vec<Vec<u8>> = OperatorId::all()
        .map(|operator| {
            let mut paired_rows = vec![0; pair_count * ROW_BYTES];
            for (index, row) in rows.chunks(ROW_BYTES).enumerate() {
                add_half(operator, index % 2, row, &mut paired_rows[index / 2 * ROW_BYTES..][..ROW_BYTES]);
            }
            compute_reference_answer(&shares[operator.index()], &paired_rows, ROW_BYTES)
        })
        .collect();
    for quorum in Quorum::all() {
        let decoded = decode_answers(quorum, quorum.members().map(|member| &answers[member.index()][..]), row_index);
        assert!(decoded == rows[row_index as usize * ROW_BYTES..][..ROW_BYTES], "{quorum:?}, row_index {row_index}");
    }
}

#[test]
fn every_quorum_decodes_every_row() {
    assert_eq!(Quorum::all().count(), 21);
    let mut rng = StdRng::seed_from_u64(1);
    for row_index in 0..256 {
        let shares = generate_shares(128, row_index, &mut rng).map(|share| share.into_bytes());
        assert_retrieves(&shares, 128, row_index, &mut rng);
    }
}

#[test]
fn folded_shares_select_the_ancestors() {
    let mut rng = StdRng::seed_from_u64(2);
    let pair_count = 64 * 70;
    for row_index in [0, 1, 127, 128, 8191, 8192, 8193, 2 * pair_count - 1] {
        let shares = generate_shares(pair_count, row_index, &mut rng).map(|share| fold_share(share.as_bytes()));
        assert_retrieves(&shares, 70, row_index / 128 * 2 + row_index % 2, &mut rng);
        assert_retrieves(&shares.map(|share| fold_share(&share)), 2, row_index / 8192 * 2 + row_index % 2, &mut rng);
    }
}

#[test]
fn operator_id_rejects_values_outside_the_range() {
    assert!(OperatorId::new(0).is_err() && OperatorId::new(8).is_err());
    assert_eq!(OperatorId::all().map(OperatorId::get).collect::<Vec<_>>(), [1, 2, 3, 4, 5, 6, 7]);
}

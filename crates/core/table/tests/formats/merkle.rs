use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_table::*;

use crate::fixture::{Fixture, create_table};

#[test]
fn updates_match_a_rebuild_and_can_be_reverted() {
    let mut rng = StdRng::seed_from_u64(4);
    let (mut tree, mut leaves) = (MerkleTree::default(), vec![ZERO_HASH; 5000]);
    for leaf_count in [1, 2, 70, 70, 5000, 5000] {
        let updates =
            Vec::from_iter((0..40).map(|_| {
                (rng.random_range(0..leaf_count), if rng.random_bool(0.2) { ZERO_HASH } else { rng.random() })
            }));
        updates.iter().for_each(|&(index, leaf)| leaves[index as usize] = leaf);
        let old_root = tree.root();
        let changes = tree.update(updates);
        let expected = MerkleTree::from_leaves(leaves.clone());
        assert_eq!(tree.root(), expected.root());
        for tier in 0..TIER_COUNT {
            assert!((0..5000).all(|index| tree.get_tier_row(tier, index) == expected.get_tier_row(tier, index)));
        }
        let mut reverted = tree.clone();
        reverted.apply_changes(&changes);
        assert_eq!(reverted.root(), old_root);
    }
}

#[test]
fn answers_prove_presence_and_absence() {
    let table = create_table(300);
    let manifest = table.sign_manifest();
    for index in 0..400 {
        let record = synthetic::generate_record(index, index as usize);
        let row_index = table.get_directory().locate(&record.key);
        let row = verify_row(&manifest, MatrixId::Records, row_index, table.build_answer(row_index)).unwrap();
        assert_eq!(row.find_record(&record.key, &Dictionary::default()), Ok((index < 300).then_some(record.clone())));
        let half = verify_half(&manifest, MatrixId::Records, row_index, &build_half(&table, row_index)).unwrap();
        assert_eq!(half.find_record(&record.key, &Dictionary::default()), Ok((index < 300).then_some(record)));
    }
}

fn build_half(table: &Fixture, row_index: u32) -> Vec<u8> {
    let answers = [0, 1, 2].map(|plane_index| table.build_answer(row_index / 3 * 3 + plane_index));
    let offsets = (0..answers[0].len()).step_by(PLANE_BYTES);
    offsets
        .flat_map(|offset| answers.iter().flat_map(move |answer| &answer[offset..][..PLANE_BYTES]))
        .copied()
        .collect()
}

fn assert_verifies_every_byte(mut answer: Vec<u8>, is_accepted: impl Fn(&[u8]) -> bool) {
    assert!(is_accepted(&answer) && !is_accepted(&answer[..answer.len() - 1]));
    for index in 0..answer.len() {
        answer[index] ^= 1 << (index % 8);
        assert!(!is_accepted(&answer), "byte {index}");
        answer[index] ^= 1 << (index % 8);
    }
}

#[test]
fn every_byte_of_an_answer_is_verified_even_in_an_empty_table() {
    for table in [create_table(0), create_table(1000)] {
        let manifest = table.sign_manifest();
        let is_accepted = |answer: &[u8]| verify_row(&manifest, MatrixId::Records, 5, answer.to_vec()).is_some();
        assert_verifies_every_byte(table.build_answer(5), is_accepted);
    }
}

#[test]
fn every_byte_of_all_three_rows_of_a_full_answer_is_verified() {
    let table = create_table(1000);
    let manifest = table.sign_manifest();
    let is_accepted = |blocks: &[u8]| verify_half(&manifest, MatrixId::Records, 4, blocks).is_some();
    assert_verifies_every_byte(build_half(&table, 4), is_accepted);
}

#[test]
fn an_answer_verifies_only_at_its_own_row_index_and_matrix() {
    let table = create_table(1000);
    let (manifest, row_index) = (table.sign_manifest(), table.get_directory().locate(b"key-1"));
    let is_accepted = |matrix, index| verify_row(&manifest, matrix, index, table.build_answer(row_index)).is_some();
    assert_eq!(Vec::from_iter((0..384).filter(|&index| is_accepted(MatrixId::Records, index))), [row_index]);
    assert!(!is_accepted(MatrixId::Index, row_index));
}

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_table::*;

use crate::fixture::create_table;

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
            assert!((0..5000).all(|index| tree.get_tier_block(tier, index) == expected.get_tier_block(tier, index)));
        }
        let mut reverted = tree.clone();
        reverted.apply_changes(&changes);
        assert_eq!(reverted.root(), old_root);
    }
}

#[test]
fn answers_prove_presence_and_absence() {
    let table = create_table(300);
    for index in 0..400 {
        let record = synthetic::generate_record(index, index as usize);
        let row_index = table.state.directory().locate(&record.key);
        let answer = table.build_answer(row_index);
        let row = verify_answer(table.state.manifest(), row_index, &answer).unwrap();
        assert_eq!(row.find_record(&record.key), Ok((index < 300).then_some(record.to_ref())));
    }
}

#[test]
fn every_byte_of_an_answer_is_verified_even_in_an_empty_table() {
    for table in [create_table(0), create_table(1000)] {
        let mut answer = table.build_answer(5);
        assert!(verify_answer(table.state.manifest(), 5, &answer).is_some());
        assert!(verify_answer(table.state.manifest(), 5, &answer[..answer.len() - 1]).is_none());
        for index in 0..answer.len() {
            answer[index] ^= 1 << (index % 8);
            assert!(verify_answer(table.state.manifest(), 5, &answer).is_none(), "byte {index}");
            answer[index] ^= 1 << (index % 8);
        }
    }
}

#[test]
fn an_answer_verifies_only_at_its_own_row_index() {
    let table = create_table(1000);
    let answer = table.build_answer(5);
    let accepted = (0..128).filter(|&row_index| verify_answer(table.state.manifest(), row_index, &answer).is_some());
    assert_eq!(Vec::from_iter(accepted), [5]);
}

//! The index under edits, with lists that overflow.

mod common;

use std::collections::BTreeMap;

use common::{MemoryIndex, create_record};
use rand::prelude::*;
use tpir_search::{
    IndexError, MAX_HIT_COUNT, RecordChange, STATISTICS_KEY, UpdateCache, split_words, update_index,
    update_index_with_cache,
};
use tpir_table::{MAX_INDEX_VALUE_BYTES, MAX_KEY_BYTES, MAX_TITLE_BYTES, Record, SearchHints};

/// Short words over few letters share prefixes, and their frequencies differ widely.
fn generate_word(rng: &mut StdRng) -> String {
    (0..rng.random_range(1..7)).map(|_| *['b', 'b', 'o', 'w', 'h', 'é'].choose(rng).unwrap()).collect()
}

fn generate_text(rng: &mut StdRng, max_word_count: usize) -> String {
    (0..rng.random_range(1..=max_word_count)).map(|_| generate_word(rng)).collect::<Vec<_>>().join(" ")
}

fn generate_record(rng: &mut StdRng, key_index: usize) -> Record {
    let keywords = if rng.random_bool(0.2) { vec![generate_word(rng)] } else { Vec::new() };
    Record {
        hints: SearchHints { keywords, rank: rng.random_range(-1..=1) },
        ..create_record(&format!("{key_index:040}"), &generate_text(rng, 5), &generate_text(rng, 20))
    }
}

fn create_numbered_records(count: usize, create_title: impl Fn(usize) -> String) -> Vec<Record> {
    (0..count).map(|index| create_record(&format!("key-{index}"), &create_title(index), "")).collect()
}

#[test]
fn results_are_current_and_exhaustive_when_they_claim_it() {
    let (mut exhaustive_count, mut truncated_count) = (0, 0);
    for (seed, initial_count) in [(1, 0), (2, 60), (3, 900)] {
        let rng = &mut StdRng::seed_from_u64(seed);
        let initial: Vec<Record> = (0..initial_count).map(|key_index| generate_record(rng, key_index)).collect();
        let mut index = MemoryIndex::build(&initial);
        let mut table: BTreeMap<Vec<u8>, Record> =
            initial.into_iter().map(|record| (record.key.clone(), record)).collect();
        for _ in 0..12 {
            let mut pairs = Vec::new();
            for _ in 0..rng.random_range(1..200) {
                let key_index = rng.random_range(0..1000);
                let record = generate_record(rng, key_index);
                pairs.push(match rng.random_bool(0.3) {
                    true => (table.remove(&record.key), None),
                    false => (table.insert(record.key.clone(), record.clone()), Some(record)),
                });
            }
            let changes = pairs.iter().map(|(old, new)| RecordChange::new(old.as_ref(), new.as_ref()));
            index.apply_changes(&changes.collect::<Vec<_>>());
            for _ in 0..25 {
                let term = generate_text(rng, 2);
                let results = index.run_search(&term);
                assert!(results.hits.iter().all(|hit| table[&hit.key].title.as_ref() == Some(&hit.title)));
                let has_all_words = |record: &&Record| {
                    let title_words = split_words(record.title.as_ref().unwrap());
                    split_words(&term).iter().all(|word| title_words.iter().any(|other| other.starts_with(word)))
                };
                let expected: Vec<&Record> = table.values().filter(has_all_words).collect();
                let is_complete = expected.iter().all(|record| results.hits.iter().any(|hit| hit.key == record.key));
                assert!(is_complete || !results.is_exhaustive, "seed {seed}, term {term:?}");
                exhaustive_count += usize::from(results.is_exhaustive && !expected.is_empty());
                truncated_count += usize::from(!is_complete);
            }
        }
        for title in table.values().step_by(10).map(|record| record.title.as_ref().unwrap()) {
            assert_eq!(split_words(&index.run_search(title).hits[0].title), split_words(title));
        }
        index.delete_records(&table.into_values().collect::<Vec<_>>());
        assert!(
            index.values.iter().all(|(key, value)| value.len() < 8 || *key == STATISTICS_KEY),
            "a posting outlived its record"
        );
    }
    assert!(exhaustive_count > 50 && truncated_count > 50, "{exhaustive_count} and {truncated_count} cases");
}

#[test]
fn table_without_titles_has_no_index() {
    let records =
        [Record::new("a", "Some text"), Record { title: Some("Editor".into()), ..Record::new(*b"\xFEa", "") }];
    let mut index = MemoryIndex::build(&records);
    // The public page has only the revision.
    assert!(index.public_page.len() < 32 && index.values.is_empty());
    assert!(index.delete_records(&records).is_empty());
}

#[test]
fn edit_rewrites_only_lists_whose_postings_change() {
    let old_record = create_record("a", "Acne", "Pimples form in 2 weeks.");
    let mut index = MemoryIndex::build(std::slice::from_ref(&old_record));
    let mut count_edits =
        |old_record, new_record| index.apply_changes(&[RecordChange::new(Some(old_record), Some(new_record))]).len();
    let renumbered = create_record("a", "Acne", "Pimples form in 3 weeks!");
    assert_eq!(count_edits(&old_record, &renumbered), 0);
    let reworded = create_record("a", "Acne", "Zits form in 3 weeks!");
    assert_eq!(count_edits(&renumbered, &reworded), 2);
}

#[test]
fn largest_records_stay_within_the_value_limit() {
    let create_large_record = |index: usize| Record {
        declaration: Default::default(),
        key: format!("{index:MAX_KEY_BYTES$}").into(),
        title: Some(format!("common {index:0width$}", width = MAX_TITLE_BYTES - 7)),
        value: vec![0xFF; 5000],
        hints: SearchHints { keywords: vec!["keyword ".repeat(120)], rank: i16::MIN },
    };
    let records: Vec<Record> = (0..200).map(create_large_record).collect();
    let index = MemoryIndex::build(&records);
    for (key, value) in &index.values {
        Record::new(key.clone(), value.clone()).validate(MAX_INDEX_VALUE_BYTES as u32).unwrap();
    }
    for record in &records {
        assert_eq!(index.run_search(record.title.as_ref().unwrap()).hits[0].key, record.key);
    }
}

#[test]
fn copies_of_a_title_do_not_displace_another_title() {
    let titles = |index| if index == 700 { "The Memorial Hospital" } else { "Memorial Hospital" }.to_owned();
    let index = MemoryIndex::build(&create_numbered_records(1000, titles));
    assert_eq!(index.run_search("the memorial hospital").hits[0].key, b"key-700");
    let results = index.run_search("memorial hospital");
    assert_eq!((results.hits.len(), results.is_exhaustive), (MAX_HIT_COUNT, false));
}

#[test]
fn growth_asks_for_a_rebuild() {
    let records = create_numbered_records(300, |index| format!("Guide {index}"));
    let mut index = MemoryIndex::build(&records[..200]);
    index.insert_records(&records[200..299]);
    assert!(!index.needs_rebuild());
    index.insert_records(&records[299..]);
    assert!(index.needs_rebuild());
}

#[test]
fn deleting_the_kept_postings_of_a_list_asks_for_a_rebuild() {
    let records = create_numbered_records(2000, |index| format!("Guide {index}"));
    let mut index = MemoryIndex::build(&records);
    let mut deleted_count = 0;
    while !index.needs_rebuild() {
        let results = index.run_search("guide");
        assert!(!results.hits.is_empty() && !results.is_exhaustive);
        let record = records.iter().find(|record| record.key == results.hits[0].key).unwrap();
        deleted_count += 1;
        index.delete_records(std::slice::from_ref(record));
    }
    assert!((50..500).contains(&deleted_count), "{deleted_count} deletions");
}

#[test]
fn a_cache_of_an_earlier_state_does_not_change_an_update() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut records = Vec::from_iter((0..400).map(|key_index| generate_record(&mut rng, key_index)));
    let new_records = Vec::from_iter((0..100).map(|key_index| generate_record(&mut rng, key_index)));
    let (mut index, cache) = (MemoryIndex::build(&records), UpdateCache::default());
    // Some of the intervening edits change a record of the update, and the others only its lists.
    for key_index in 95..105 {
        let create_change = |(old, new)| RecordChange::new(Some(old), Some(new));
        let changes = Vec::from_iter(records.iter().zip(&new_records).map(create_change));
        let read_value = |key: &[u8]| Ok::<_, IndexError>(index.values.get(key).cloned());
        let expected = update_index(&index.indexer, &changes, read_value).unwrap();
        assert!(update_index_with_cache(&index.indexer, &changes, Some(&cache), read_value).unwrap() == expected);
        let record = generate_record(&mut rng, key_index);
        index.apply_changes(&[RecordChange::new(Some(&records[key_index]), Some(&record))]);
        records[key_index] = record;
    }
}

#[test]
fn a_deferred_text_leaves_no_posting_after_its_deletion_and_equals_a_direct_update_once_inserted() {
    for (seed, record_count) in [(1, 15), (2, 15), (3, 600)] {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut records = Vec::from_iter((0..record_count).map(|key_index| generate_record(rng, key_index)));
        let [mut index, mut direct_index] = [(); 2].map(|()| MemoryIndex::build(&records));
        for _ in 0..3 * record_count {
            let record = records.choose_mut(rng).unwrap();
            let old_record = record.clone();
            // A shortened text keeps some of its lists, with another relevance.
            let kept_text = String::from_utf8_lossy(&record.value).split(' ').skip(2).collect::<Vec<_>>().join(" ");
            record.value = format!("{} {kept_text}", generate_text(rng, 4)).into();
            let change = RecordChange::new(Some(&old_record), Some(record));
            direct_index.apply_changes(&[change]);
            index.apply_changes(&[RecordChange { defers_insertions: rng.random_bool(0.7), ..change }]);
        }
        let (deleted_records, kept_records) = records.split_at(record_count / 2);
        for index in [&mut index, &mut direct_index] {
            index.delete_records(deleted_records);
            index.insert_records(kept_records);
        }
        for key in deleted_records.iter().map(|record| &record.key) {
            assert!(!index.values.values().any(|value| value.windows(key.len()).any(|window| window == key)));
        }
        // What a full list keeps depends on the order of the changes.
        assert!(record_count > 20 || index.values == direct_index.values, "seed {seed}");
    }
}

#[test]
fn a_deferred_text_only_leaves_the_lists_of_its_removed_words() {
    let [old_record, new_record] = ["Pimples form", "Zits form and form"].map(|text| create_record("a", "Acne", text));
    let mut index = MemoryIndex::build(&[]);
    index.insert_records(std::slice::from_ref(&old_record));
    let change = RecordChange { defers_insertions: true, ..RecordChange::new(Some(&old_record), Some(&new_record)) };
    assert_eq!(index.apply_changes(&[change]).len(), 1);
    assert_eq!(["acne", "form", "pimples", "zits"].map(|term| index.run_search(term).hits.len()), [1, 1, 0, 0]);
}

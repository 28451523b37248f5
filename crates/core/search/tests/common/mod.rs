//! An index in memory, and the labelled searches. The tests and the `evaluate` example share them.
#![allow(dead_code)]

use std::collections::BTreeMap;
use std::path::Path;

use rayon::prelude::*;
use serde_json::Value;
use tpir_search::{
    INDEX_REVISION, IndexBuilder, IndexEdit, IndexError, Indexer, PhraseRules, RecordChange, STATISTICS_KEY, Search,
    SearchFilter, SearchResults, TRAINING_SAMPLE_COUNT, Vocabulary, VocabularyTrainer, needs_rebuild, update_index,
};
use tpir_table::Record;

pub struct MemoryIndex {
    pub public_page: Vec<u8>,
    pub indexer: Indexer,
    pub values: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl MemoryIndex {
    pub fn build(records: &[Record]) -> Self {
        Self::build_with_scopes(records, &[])
    }

    /// Each of `scopes` is the key prefixes of a credential, separated by spaces.
    pub fn build_with_scopes(records: &[Record], scopes: &[&str]) -> Self {
        Self::build_revision(records, scopes, INDEX_REVISION)
    }

    pub fn build_revision(records: &[Record], scopes: &[&str], revision: u8) -> Self {
        let step = records.len().div_ceil(TRAINING_SAMPLE_COUNT).max(1);
        let add_record = |mut trainer: VocabularyTrainer, record| {
            trainer.add_record(record);
            trainer
        };
        let trainers = records.par_iter().step_by(step).with_min_len(512).fold(VocabularyTrainer::default, add_record);
        let trainer = trainers.reduce(VocabularyTrainer::default, VocabularyTrainer::merge_counts);
        let mut vocabulary = trainer.train_for_revision(records.len() as u64, revision);
        scopes.iter().for_each(|scope| _ = vocabulary.add_scope(&Vec::from_iter(scope.split(' ').map(String::from))));
        let builder = IndexBuilder::new(vocabulary);
        records.par_iter().for_each(|record| builder.add_record(record));
        let (public_page, index_records) = builder.finalize_index();
        Self {
            indexer: Indexer::new(Vocabulary::decode(&public_page).unwrap()),
            public_page,
            values: index_records.into_iter().map(|record| (record.key, record.value)).collect(),
        }
    }

    pub fn apply_changes(&mut self, changes: &[RecordChange]) -> Vec<IndexEdit> {
        let read_value = |key: &[u8]| Ok::<_, IndexError>(self.values.get(key).cloned());
        let edits = update_index(&self.indexer, changes, read_value).unwrap();
        self.apply_edits(&edits);
        edits
    }

    pub fn apply_edits(&mut self, edits: &[IndexEdit]) {
        for edit in edits.iter().cloned() {
            match edit.value {
                Some(value) => self.values.insert(edit.key, value),
                None => self.values.remove(&edit.key),
            };
        }
    }

    pub fn insert_records(&mut self, records: &[Record]) -> Vec<IndexEdit> {
        let changes = records.iter().map(|record| RecordChange::new(None, Some(record)));
        self.apply_changes(&changes.collect::<Vec<_>>())
    }

    pub fn delete_records(&mut self, records: &[Record]) -> Vec<IndexEdit> {
        let changes = records.iter().map(|record| RecordChange::new(Some(record), None));
        self.apply_changes(&changes.collect::<Vec<_>>())
    }

    pub fn needs_rebuild(&self) -> bool {
        let statistics = self.values.get(&STATISTICS_KEY[..]).map(Vec::as_slice);
        needs_rebuild(statistics, self.indexer.get_vocabulary().get_revision()).unwrap()
    }

    pub fn run_search(&self, term: &str) -> SearchResults {
        self.run_filtered_search(term, SearchFilter::default())
    }

    pub fn run_filtered_search(&self, term: &str, filter: SearchFilter) -> SearchResults {
        let vocabulary = self.indexer.get_vocabulary();
        let search = Search::new(term, vocabulary);
        let values: Vec<_> = search.list_keys().iter().map(|key| self.values.get(key).cloned()).collect();
        search.rank_filtered_results(&values, vocabulary, &filter).unwrap()
    }

    pub fn with_rules(self, rules: PhraseRules) -> Self {
        let public_page = self.indexer.get_vocabulary().with_rules(rules).unwrap().encode();
        Self { indexer: Indexer::new(Vocabulary::decode(&public_page).unwrap()), public_page, ..self }
    }

    /// Returns whether a fitting record is among the first five hits.
    pub fn is_successful(&self, search: &LabelledSearch) -> bool {
        let hits = self.run_search(&search.query).hits;
        hits.iter().take(5).any(|hit| search.fitting_keys.iter().any(|key| key.as_bytes() == hit.key))
    }
}

#[derive(serde::Deserialize)]
pub struct LabelledSearch {
    pub query: String,
    pub kind: String,
    pub fitting_keys: Vec<String>,
}

pub fn read_searches(path: &Path) -> Vec<LabelledSearch> {
    std::fs::read_to_string(path).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Reads JSON Lines with the fields `key`, `title`, `value` and any `keywords`, or MedQuAD's `id`, `question` and `answer`.
pub fn read_records(path: &Path) -> Vec<Record> {
    let parse_line = |line: &str| {
        let object: Value = serde_json::from_str(line).unwrap();
        let [key, title, value] = [["key", "id"], ["title", "question"], ["value", "answer"]]
            .map(|names| names.iter().find_map(|name| object[name].as_str()).unwrap_or_default());
        let mut record = create_record(key, title, value);
        record.hints.keywords = serde_json::from_value(object["keywords"].clone()).unwrap_or_default();
        record
    };
    std::fs::read_to_string(path).unwrap().par_lines().map(parse_line).collect()
}

pub fn create_record(key: &str, title: &str, value: &str) -> Record {
    Record { title: Some(title.to_owned()), ..Record::new(key, value) }
}

pub fn create_titled_records(titles: &[&str]) -> Vec<Record> {
    titles.iter().enumerate().map(|(index, title)| create_record(&format!("key-{index}"), title, "")).collect()
}

/// Returns a built index, and one that grew from an empty table.
pub fn create_indexes(records: &[Record]) -> [MemoryIndex; 2] {
    let mut grown = MemoryIndex::build(&[]);
    grown.insert_records(records);
    [MemoryIndex::build(records), grown]
}

/// Each case is a term, the expected first hit, and the expected `is_approximate`.
pub fn assert_first_hits(titles: &[&str], cases: &[(&str, &str, bool)]) {
    for (index_number, index) in create_indexes(&create_titled_records(titles)).iter().enumerate() {
        for &(term, expected_title, is_approximate) in cases {
            let results = index.run_search(term);
            let actual = (results.hits.first().map(|hit| &*hit.title), results.is_approximate);
            assert_eq!(actual, (Some(expected_title), is_approximate), "term {term:?}, index {index_number}");
        }
    }
}

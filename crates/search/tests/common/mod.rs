//! An index in memory, for tests and for the `evaluate` example.

use std::collections::BTreeMap;

use tpir_search::{IndexError, Search, SearchResults, SearchStep, TitleChange, build_index, update_index};

pub struct MemoryIndex {
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl MemoryIndex {
    pub fn build(titles: &[(String, String)]) -> Self {
        let records = build_index(titles.iter().map(|(key, title)| (key.clone().into_bytes(), title.clone()))).unwrap();
        Self { records: records.into_iter().map(|record| (record.key, record.value)).collect() }
    }

    /// Returns the number of index records that changed.
    pub fn apply_changes(&mut self, changes: &[TitleChange]) -> Result<usize, IndexError> {
        let edits = update_index(changes, |key| Ok::<_, IndexError>(self.records.get(key).cloned()))?;
        for edit in &edits {
            match &edit.value {
                Some(value) => drop(self.records.insert(edit.key.clone(), value.clone())),
                None => assert!(self.records.remove(&edit.key).is_some(), "an absent record was deleted"),
            }
        }
        Ok(edits.len())
    }

    /// Returns the outcome and the number of lookups in each round.
    pub fn run_search(&self, term: &str) -> (Result<SearchResults, IndexError>, Vec<usize>) {
        let mut search = Search::new(term);
        let mut lookup_counts = Vec::new();
        loop {
            let values: Vec<_> = search.list_keys().iter().map(|key| self.records.get(key).cloned()).collect();
            lookup_counts.push(values.len());
            match search.advance(&values) {
                Ok(SearchStep::Continue(next)) => search = next,
                Ok(SearchStep::Done(results)) => return (Ok(results), lookup_counts),
                Err(error) => return (Err(error), lookup_counts),
            }
        }
    }
}

//! The declaration with which an edit brings back a key's former value. Blocks.
//!
//! A format or a language that came with a later value, or with a single edit of one, says nothing about the former
//! value. One that an import set without changing the value, as `tpir declare` does, stays.

use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;

use anyhow::Result;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{HexHash, compute_value_hash};
use tpir_protocol::history::EditOrigin;
use tpir_table::{Declaration, Record};

use super::batch::Entry;
use super::declaration::get_declaration;
use super::reader::HistoryReader;

#[derive(Clone, Copy)]
struct RecordState {
    /// `None` for an absent record.
    value_hash: Option<HexHash>,
    declaration: Declaration,
}

/// Takes the edits of one key, newest first, until one has replaced the former value.
struct ValueSearch {
    current: Declaration,
    /// The record before the edits so far.
    previous: RecordState,
    result: Declaration,
}

impl RecordState {
    fn new(record: Option<&Record>) -> Self {
        Self {
            value_hash: record.map(|record| compute_value_hash(&record.value)),
            declaration: get_declaration(record),
        }
    }
}

impl ValueSearch {
    fn add_edit(&mut self, before: RecordState, is_single_edit: bool) {
        let after = std::mem::replace(&mut self.previous, before);
        if is_single_edit || before.value_hash != after.value_hash {
            self.result =
                DeclarationChanges::from_difference(after.declaration, before.declaration).apply_to(self.result);
        }
    }
}

impl HistoryReader {
    /// See [`tpir_protocol::declaration::FormerDeclarationsReply`]. `read_record` reads this reader's version.
    pub fn find_former_declarations(
        &self,
        value_hashes: &BTreeMap<String, HexHash>,
        read_record: impl Fn(&str) -> Result<Option<Record>>,
    ) -> Result<BTreeMap<String, Declaration>> {
        let (mut searches, mut declarations) = (HashMap::new(), BTreeMap::new());
        for (key, &value_hash) in value_hashes {
            self.progress.record_step()?;
            let state = RecordState::new(read_record(key)?.as_ref());
            if state.value_hash != Some(value_hash) {
                searches.insert(
                    &**key,
                    ValueSearch { current: state.declaration, previous: state, result: state.declaration },
                );
            }
        }
        let keys = Vec::from_iter(searches.keys().copied());
        let convert_entry = |_, origin: &EditOrigin, entry: Entry| {
            (RecordState::new(entry.previous.as_ref()), origin.import_id.is_none(), entry.key)
        };
        self.visit_converted_entries(&keys, 0..u64::MAX, convert_entry, |(before, is_single_edit, key)| {
            if let Some(search) = searches.get_mut(&*key) {
                search.add_edit(before, is_single_edit);
                if before.value_hash == Some(value_hashes[&key]) {
                    let search = searches.remove(&*key).filter(|search| search.result != search.current);
                    declarations.extend(search.map(|search| (key, search.result)));
                }
            }
            if searches.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(declarations)
    }
}

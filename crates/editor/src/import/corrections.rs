//! Keeps an import from undoing corrections: single edits, and the imports of other editors.
//!
//! This is a three-way comparison of the file's row, the record, and the records that its corrections replaced.

use std::collections::HashSet;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::edit::{HexHash, UserRecord, compute_content_hash, compute_value_hash};
use tpir_protocol::history::{EditOrigin, HistoryGap, LaterEdit, LaterEditsReply, LaterEditsRequest, PastEdit};
use tpir_table::SearchHints;

use super::key_history::{CONCURRENT_KEY_COUNT, compare_fields, find_later_edits, list_results, read_edits_until};
use super::plan::{ImportPlan, PendingEdit};
use crate::{ApiClient, TableFile};

/// The corrections that a plan would change, each list sorted by key.
#[derive(Debug, Default)]
pub struct Corrections {
    /// The row is what the correction replaced, so it is out of date.
    pub outdated_rows: Vec<LaterEdit>,
    /// The row and the record have both changed, or either could be the correction.
    pub conflicts: Vec<LaterEdit>,
    /// The row has a new value for a record that the importing editor corrected.
    pub superseded: Vec<LaterEdit>,
    /// Corrections in these parts of the history cannot be found.
    pub gaps: Vec<HistoryGap>,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    OutdatedRow,
    Conflict,
    Superseded,
}

impl ImportPlan {
    /// Compares each planned edit with the history of its key. Changes nothing.
    pub async fn find_corrections(&self, client: &ApiClient, file: &TableFile) -> Result<Corrections> {
        let request = LaterEditsRequest { include_other_imports: true, ..Default::default() };
        let keys = Vec::from_iter(self.list_edits().map(|edit| &*edit.key));
        let LaterEditsReply { later_edits, gaps } = find_later_edits(client, &keys, request).await?;
        let edited_keys = HashSet::<&str>::from_iter(later_edits.iter().map(|edit| &*edit.key));
        let mut verdicts = stream::iter(self.list_edits().filter(|edit| edited_keys.contains(&*edit.key)))
            .map(|edit| self.judge_edit(client, file, edit))
            .buffer_unordered(CONCURRENT_KEY_COUNT);
        let mut corrections = Corrections { gaps, ..Corrections::default() };
        let is_import = |edit: &LaterEdit| edit.origin.as_ref().is_some_and(|origin| origin.import_id.is_some());
        while let Some(verdict) = verdicts.try_next().await? {
            match verdict {
                // A file with no unchanged row may itself correct that import, so skipping the row is no safer.
                Some((Verdict::OutdatedRow, edit)) if self.counts.unchanged == 0 && is_import(&edit) => {
                    corrections.conflicts.push(edit)
                }
                Some((Verdict::OutdatedRow, edit)) => corrections.outdated_rows.push(edit),
                Some((Verdict::Conflict, edit)) => corrections.conflicts.push(edit),
                Some((Verdict::Superseded, edit)) => corrections.superseded.push(edit),
                None => {}
            }
        }
        for edits in [&mut corrections.outdated_rows, &mut corrections.conflicts, &mut corrections.superseded] {
            edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        }
        Ok(corrections)
    }

    async fn judge_edit(
        &self,
        client: &ApiClient,
        file: &TableFile,
        edit: &PendingEdit,
    ) -> Result<Option<(Verdict, LaterEdit)>> {
        let editor = client.get_editor_name();
        // The page that reaches the editor's own import ends the search.
        let history = read_edits_until(client, &edit.key, |edit| is_own_import(&edit.origin, editor));
        let (past_edits, current) = tokio::try_join!(history, client.read_record(&edit.key))?;
        let operation = edit.build_operation(file, self.options)?;
        let apply_row = |record: Option<&UserRecord>| super::plan::apply_operation(&operation, record);
        let verdict = compare_row(apply_row, current.record.as_ref(), &past_edits, editor);
        Ok(verdict
            .map(|(verdict, origin)| (verdict, LaterEdit { key: edit.key.to_string(), origin: Some(origin.clone()) })))
    }
}

/// `apply_row` returns what the import makes of a record. `past_edits` are newest first. Returns `None` if the import
/// changes nothing that was corrected.
fn compare_row<'a>(
    apply_row: impl Fn(Option<&UserRecord>) -> Option<UserRecord>,
    current: Option<&UserRecord>,
    past_edits: &'a [PastEdit],
    editor: Option<&str>,
) -> Option<(Verdict, &'a EditOrigin)> {
    let (corrections, undoing_edits) = list_standing_corrections(past_edits, editor);
    let is_outdated = |edit: &&&PastEdit| apply_row(edit.previous.as_ref()) == edit.previous;
    if let Some(edit) = corrections.iter().chain(&undoing_edits).find(is_outdated) {
        return Some((Verdict::OutdatedRow, &edit.origin));
    }
    let new_record = apply_row(current);
    let written_fields = compare_fields(current, new_record.as_ref());
    let mut overwritten_edits = Vec::from_iter(corrections.into_iter().filter(|edit| {
        let corrected_fields = compare_fields(current, edit.previous.as_ref());
        std::iter::zip(written_fields, corrected_fields).any(|(is_written, is_corrected)| is_written && is_corrected)
    }));
    overwritten_edits.extend(list_surviving_corrections(past_edits, current, editor, written_fields));
    let restores_value =
        |edit: &PastEdit| written_fields[0] && !compare_fields(new_record.as_ref(), edit.previous.as_ref())[0];
    match overwritten_edits.iter().find(|edit| edit.origin.editor.as_deref() != editor || restores_value(edit)) {
        Some(edit) => Some((Verdict::Conflict, &edit.origin)),
        None => overwritten_edits.first().map(|edit| (Verdict::Superseded, &edit.origin)),
    }
}

/// Returns the corrections since the last import of `editor`. Imports that together changed nothing, such as one and
/// its revert, do not count. The second list has the edits with which other editors ended such a sequence.
fn list_standing_corrections<'a>(
    mut edits: &'a [PastEdit],
    editor: Option<&str>,
) -> (Vec<&'a PastEdit>, Vec<&'a PastEdit>) {
    let (mut corrections, mut undoing_edits) = (Vec::new(), Vec::new());
    while let Some(edit) = edits.first() {
        let is_own = edit.origin.editor.as_deref() == editor;
        let mut imports = edits.iter().take_while(|older| older.origin.import_id.is_some());
        let undone_index = imports.position(|older| older.previous.as_ref().map(hash_record) == edit.content_hash);
        match undone_index {
            Some(_) => undoing_edits.extend((!is_own).then_some(edit)),
            None if is_own_import(&edit.origin, editor) => break,
            // An editor's own addition corrects nothing.
            None => corrections.extend((!is_own || edit.previous.is_some()).then_some(edit)),
        }
        edits = &edits[undone_index.unwrap_or(0) + 1..];
    }
    (corrections, undoing_edits)
}

/// Returns the corrections before an import of `editor` that changed one of `fields`, which its imports left alone.
fn list_surviving_corrections<'a>(
    edits: &'a [PastEdit],
    current: Option<&UserRecord>,
    editor: Option<&str>,
    mut fields: [bool; 4],
) -> Vec<&'a PastEdit> {
    let (mut corrections, mut precedes_own_import) = (Vec::new(), false);
    for (edit, result) in list_results(edits, current).take_while(|(edit, _)| edit.previous.is_some()) {
        let changes = compare_fields(edit.previous.as_ref(), result);
        if is_own_import(&edit.origin, editor) {
            precedes_own_import = true;
            fields = std::array::from_fn(|index| fields[index] && !changes[index]);
        } else if precedes_own_import && (0..fields.len()).any(|index| fields[index] && changes[index]) {
            corrections.push(edit);
        }
    }
    corrections
}

fn is_own_import(origin: &EditOrigin, editor: Option<&str>) -> bool {
    origin.import_id.is_some() && origin.editor.as_deref() == editor
}

fn hash_record(record: &UserRecord) -> HexHash {
    let hints = SearchHints { keywords: record.keywords.clone(), rank: record.rank };
    compute_content_hash(record.title.as_deref(), &hints, compute_value_hash(&record.value))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `-` is an absent record, and `#` precedes a rank.
    fn parse_record(text: &str) -> Option<UserRecord> {
        let (value, rank) = text.split_once('#').map_or((text, 0), |(value, rank)| (value, rank.parse().unwrap()));
        (text != "-").then(|| UserRecord {
            key: "dose".into(),
            title: None,
            keywords: vec![],
            rank,
            value: value.into(),
        })
    }

    /// `history` is the first record and then `editor.command=record` for each edit. The importing editor is `cms`.
    fn judge_row(history: &str, row: &str) -> Option<Verdict> {
        let mut steps = history.split(' ');
        let (mut current, mut edits) = (parse_record(steps.next().unwrap()), Vec::new());
        for step in steps {
            let [editor, command, record] = Vec::from_iter(step.split(['.', '=']))[..] else { panic!("{step}") };
            let import_id = (command == "import").then(|| "id".into());
            let origin = EditOrigin { editor: Some(editor.into()), import_id, ..EditOrigin::default() };
            let previous = std::mem::replace(&mut current, parse_record(record));
            edits.insert(0, PastEdit { origin, previous, content_hash: current.as_ref().map(hash_record) });
        }
        let apply_row = |old: Option<&UserRecord>| {
            parse_record(row).map(|record| UserRecord { rank: old.map_or(0, |old| old.rank), ..record })
        };
        compare_row(apply_row, current.as_ref(), &edits, Some("cms")).map(|(verdict, _)| verdict)
    }

    #[test]
    fn a_row_is_compared_with_what_the_corrections_replaced() {
        use Verdict::*;
        for (history, row, expected) in [
            ("500 kim.put=650", "500", Some(OutdatedRow)),
            ("500 kim.put=650", "550", Some(Conflict)),
            ("500 kim.put=650", "-", Some(Conflict)),
            ("500 kim.import=650", "500", Some(OutdatedRow)),
            ("500 kim.put=600 kim.put=650", "600", Some(OutdatedRow)),
            ("500 kim.put=-", "500", Some(OutdatedRow)),
            ("500 kim.put=-", "550", Some(Conflict)),
            ("- kim.put=650", "-", Some(OutdatedRow)),
            ("500 kim.put=500#3", "550", None),
            ("500 cms.put=650", "500", Some(OutdatedRow)),
            ("500 cms.put=650", "550", Some(Superseded)),
            ("- cms.put=650", "-", None),
            ("500 kim.put=650 cms.import=700", "500", None),
            ("500 kim.put=650 cms.import=5000 cms.import=650", "500", Some(OutdatedRow)),
            ("500 cms.import=5000 kim.import=500", "5000", Some(OutdatedRow)),
            ("500 cms.import=5000 kim.import=500", "550", None),
            ("500 kim.put=650 cms.import=650#3", "500", Some(Conflict)),
            ("500 kim.put=500#3 cms.import=550#3", "500", None),
        ] {
            assert_eq!(judge_row(history, row), expected, "{history}; row {row}");
        }
    }
}

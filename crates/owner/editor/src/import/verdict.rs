//! The three-way comparison of a file's row, the record, and the records that its corrections replaced.

use tpir_protocol::edit::{Action, Operation};
use tpir_protocol::history::{EditOrigin, HistoryGap};
use tpir_protocol::provenance::{EditDigest, FIELD_COUNT, FieldHashes, KeyProvenance, RETAINED_SINGLE_EDIT_COUNT};
use tpir_table::{Record, SearchHints};

/// See [`super::Corrections`]. The first that holds for a field holds for the row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    OutdatedRow,
    Conflict,
    Unknown,
    Superseded,
}

/// What an import writes to one key.
#[derive(Default)]
pub(super) struct Row {
    /// Those of the new record if the key is absent.
    fields: FieldHashes,
    is_inherited: [bool; FIELD_COUNT],
}

/// The changes of one field since the importing editor's imports last changed it, newest first.
#[derive(Default)]
struct FieldChanges<'a> {
    corrections: Vec<&'a EditDigest>,
    /// The imports with which other editors undid imports.
    reverts: Vec<&'a EditDigest>,
    /// A lower bound. 0 if no such import is known.
    own_import_version: u64,
}

impl Row {
    pub fn new(operation: Operation) -> Self {
        let Action::Put { title, keep_title, hints, value } = operation.action else { return Self::default() };
        let is_omitted = [false, title.is_none(), hints.keywords.is_none(), hints.rank.is_none()];
        let is_inherited = is_omitted.map(|is_omitted| is_omitted && (keep_title || title.is_some()));
        let record =
            Record { title, hints: hints.apply_to(&SearchHints::default()), ..Record::new(operation.key, value) };
        Self { fields: FieldHashes::new(Some(&record)), is_inherited }
    }

    fn apply_to(&self, record: FieldHashes) -> FieldHashes {
        let inherited = if record == FieldHashes::default() { self.fields } else { record };
        FieldHashes(std::array::from_fn(
            |index| if self.is_inherited[index] { inherited } else { self.fields }.0[index],
        ))
    }
}

impl<'a> FieldChanges<'a> {
    /// Imports that together changed nothing, such as one and its revert, do not count.
    fn new(edits: &'a [EditDigest], field_index: usize, editor: Option<&str>) -> Self {
        let get_field = |record: FieldHashes| record.0[field_index];
        let edits = Vec::from_iter(edits.iter().filter(|edit| get_field(edit.before) != get_field(edit.after)));
        let (mut changes, mut edits) = (Self::default(), &edits[..]);
        // The record that followed `edits`.
        let mut result = edits.first().map(|edit| edit.after).unwrap_or_default();
        while let Some(&edit) = edits.first() {
            let imports = &edits[..edits.iter().take_while(|edit| edit.origin.import_id.is_some()).count()];
            let is_restored = |record: FieldHashes| get_field(record) == get_field(result);
            // The provenance omits imports, so what one edit wrote need not be what the next replaced.
            let get_earlier_record =
                |index: usize| edits.get(index + 1).map_or(edits[index].before, |older| older.after);
            let undone_index = (0..imports.len()).find(|&index| is_restored(get_earlier_record(index)));
            match (undone_index, edit.origin.is_import_of(editor)) {
                (Some(_), true) => {}
                (Some(_), false) => changes.reverts.push(edit),
                (None, true) => {
                    // The import may restore what an omitted one wrote, which followed the next older edit.
                    let index =
                        imports.iter().rposition(|older| is_restored(older.before)).map_or(0, |index| index + 1);
                    return Self {
                        own_import_version: edits.get(index).map_or(0, |edit| edit.origin.version),
                        ..changes
                    };
                }
                (None, false) => changes.corrections.push(edit),
            }
            result = undone_index.map_or(edit.before, |_| result);
            edits = &edits[undone_index.unwrap_or(0) + 1..];
        }
        changes
    }
}

/// Returns `None` if `row` changes nothing that was corrected. The origin is that of the correction, if it is known.
pub(super) fn judge_row<'a>(
    row: &Row,
    KeyProvenance { current, edits, .. }: &'a KeyProvenance,
    editor: Option<&str>,
    gap: Option<HistoryGap>,
) -> Option<(Verdict, Option<&'a EditOrigin>)> {
    let (new_record, mut verdicts) = (row.apply_to(*current), Vec::new());
    for index in current.list_different_fields(new_record) {
        let FieldChanges { corrections, reverts, own_import_version } = FieldChanges::new(edits, index, editor);
        // The row may be what an omitted correction replaced.
        let may_omit_corrections = corrections.len() >= RETAINED_SINGLE_EDIT_COUNT;
        let judge_restoration = |edit: &EditDigest| {
            // A deletion corrects the value, not the other fields that it removes.
            let restores_field =
                edit.before.0[index] == new_record.0[index] && (index == 0 || edit.after != FieldHashes::default());
            (row.apply_to(edit.before) == edit.before)
                .then_some(Verdict::OutdatedRow)
                .or(restores_field.then_some(Verdict::Conflict))
        };
        let judge_correction = |edit: &EditDigest| {
            let is_own = edit.origin.editor.as_deref() == editor;
            let verdict = if is_own && !may_omit_corrections { Verdict::Superseded } else { Verdict::Conflict };
            let verdict = judge_restoration(edit).or((edit.before.0[index] != current.0[index]).then_some(verdict));
            // An editor's own addition corrects nothing.
            verdict.filter(|_| !is_own || edit.before != FieldHashes::default())
        };
        verdicts.extend(corrections.iter().filter_map(|&edit| Some((judge_correction(edit)?, Some(&edit.origin)))));
        verdicts.extend(reverts.iter().filter_map(|&edit| Some((judge_restoration(edit)?, Some(&edit.origin)))));
        verdicts.extend(gap.filter(|gap| own_import_version < gap.before_version).map(|_| (Verdict::Unknown, None)));
    }
    verdicts.into_iter().min_by_key(|&(verdict, _)| verdict)
}

#[cfg(test)]
mod tests {
    use tpir_protocol::provenance::retain_needed_digests;

    use super::*;

    /// `-` is an absent record, and `#` precedes a rank.
    fn parse_record(text: &str) -> FieldHashes {
        let (value, rank) = text.split_once('#').map_or((text, 0), |(value, rank)| (value, rank.parse().unwrap()));
        let record = Record { hints: SearchHints { keywords: vec![], rank }, ..Record::new("dose", value) };
        FieldHashes::new((text != "-").then_some(&record))
    }

    /// `history` is the first record and then `editor.command=record` for each edit, from version 1. The importing
    /// editor is `cms`. Returns the verdicts from all edits and from the retained ones.
    fn judge_history(history: &str, row: &str, gap: Option<HistoryGap>) -> [Option<Verdict>; 2] {
        let mut steps = history.split(' ');
        let (mut current, mut edits) = (parse_record(steps.next().unwrap()), Vec::new());
        for (version, step) in (1..).zip(steps) {
            let [editor, command, record] = Vec::from_iter(step.split(['.', '=']))[..] else { panic!("{step}") };
            let import_id = (command == "import").then(|| "id".into());
            let origin = EditOrigin { version, editor: Some(editor.into()), import_id, ..EditOrigin::default() };
            let before = std::mem::replace(&mut current, parse_record(record));
            edits.insert(0, EditDigest { origin, sequence_number: 0, before, after: current });
        }
        let row =
            Row::new(if row == "-" { Operation::delete("dose") } else { Operation::put_value("dose", row.into()) });
        let mut retained_edits = edits.clone();
        retain_needed_digests(&mut retained_edits);
        [edits, retained_edits].map(|edits| {
            let provenance = KeyProvenance { key: "dose".into(), current, edits };
            judge_row(&row, &provenance, Some("cms"), gap).map(|(verdict, _)| verdict)
        })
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
            ("500 cms.put=-", "550", Some(Superseded)),
            ("500 cms.import=5000 kim.import=500#3", "5000", Some(OutdatedRow)),
            ("1 kim.put=2 cms.import=3 cms.import=4 cms.import=3 cms.import=4 cms.import=3", "4", None),
            ("- cms.put=650", "-", None),
            ("500 kim.put=650 cms.import=700", "500", None),
            ("500 kim.put=650 cms.import=5000 cms.import=650", "500", Some(OutdatedRow)),
            ("500 cms.import=5000 kim.import=500", "5000", Some(OutdatedRow)),
            ("500 cms.import=5000 kim.import=500", "550", None),
            ("500 kim.put=650 cms.import=650#3", "500", Some(OutdatedRow)),
            ("500 kim.put=650 cms.import=5000 cms.import=650 cms.import=650#3", "550", Some(Conflict)),
            ("500 kim.put=500#3 cms.import=550#3", "500", None),
        ] {
            assert_eq!(judge_history(history, row, None), [expected; 2], "{history}; row {row}");
        }
    }

    #[test]
    fn only_an_own_import_of_the_field_after_a_gap_makes_it_known() {
        let gap = Some(HistoryGap { after_version: 0, before_version: 2, request_count: 1 });
        for (history, expected) in [
            ("500", Some(Verdict::Unknown)),
            ("500 cms.import=600", Some(Verdict::Unknown)),
            ("500 cms.import=600 cms.import=700", None),
            ("500 cms.import=600 cms.import=600#3", Some(Verdict::Unknown)),
            ("500 cms.import=600 cms.import=700 cms.import=600", Some(Verdict::Unknown)),
            ("500 cms.import=600 cms.put=700", Some(Verdict::Unknown)),
            ("500 cms.import=600 kim.put=700", Some(Verdict::Conflict)),
        ] {
            assert_eq!(judge_history(history, "550", gap), [expected; 2], "{history}");
        }
    }

    #[test]
    fn the_retained_edits_protect_every_single_edit_that_all_edits_protect() {
        use rand::seq::IndexedRandom;
        use rand::{RngExt, SeedableRng};
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let is_protected = |verdict| matches!(verdict, Some(Verdict::OutdatedRow | Verdict::Conflict));
        let mut false_conflict_count = 0;
        for _ in 0..20_000 {
            let mut history = String::from("1");
            for _ in 0..4 {
                let writer = ["cms.import", "cms.put", "kim.put"].choose(&mut rng).unwrap();
                for _ in 0..rng.random_range(1..12) {
                    history +=
                        &format!(" {writer}={}", ["1", "2", "3", "4", "1#1", "2#1", "-"].choose(&mut rng).unwrap());
                }
            }
            let row = ["1", "2", "5", "-"].choose(&mut rng).unwrap();
            let [expected, actual] = judge_history(&history, row, None);
            assert!(is_protected(actual) || !is_protected(expected), "{history}; row {row}");
            false_conflict_count += usize::from(expected.is_none() && actual.is_some());
        }
        // They need imports that return to the very value of an earlier single edit.
        assert!(false_conflict_count < 100, "{false_conflict_count}");
    }
}

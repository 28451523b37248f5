//! The three-way comparison of a file's row, the record, and the records that its corrections replaced.

use tpir_protocol::edit::{Action, Operation};
use tpir_protocol::history::{EditOrigin, HistoryGap, is_reverted_by};
use tpir_protocol::provenance::{
    EditDigest, FIELD_COUNT, FieldHashes, KeyProvenance, RETAINED_REVERTED_COUNT, get_retained_count,
};
use tpir_protocol::standing::EditStatus::{Reverted, Standing};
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
    /// Those that stand.
    corrections: Vec<&'a EditDigest>,
    /// A row may be what an omitted correction replaced.
    may_omit_corrections: bool,
    /// Each reverted change, and its revert unless that is omitted.
    reverted_edits: Vec<(&'a EditDigest, Option<&'a EditOrigin>)>,
    /// A lower bound. 0 if no such import is known.
    own_import_version: u64,
}

impl Row {
    pub fn new(operation: Operation) -> Self {
        let Action::Put { title, keep_title, hints, value, .. } = operation.action else { return Self::default() };
        let is_omitted = [false, title.is_none(), hints.keywords.is_none(), hints.rank.is_none()];
        let is_inherited = is_omitted.map(|is_omitted| is_omitted && (keep_title || title.is_some()));
        let record =
            Record { title, hints: hints.apply_to(&SearchHints::default()), ..Record::new(operation.key, value) };
        Self { fields: FieldHashes::new(Some(&record)), is_inherited }
    }

    pub fn map_fields(&self, map_hashes: impl FnOnce(FieldHashes) -> FieldHashes) -> Self {
        Self { fields: map_hashes(self.fields), ..*self }
    }

    pub fn matches_record(&self, record: FieldHashes) -> bool {
        self.apply_to(record) == record
    }

    fn apply_to(&self, record: FieldHashes) -> FieldHashes {
        let inherited = if record == FieldHashes::default() { self.fields } else { record };
        FieldHashes(std::array::from_fn(
            |index| if self.is_inherited[index] { inherited } else { self.fields }.0[index],
        ))
    }
}

impl<'a> FieldChanges<'a> {
    fn new(
        provenance @ KeyProvenance { edits, .. }: &'a KeyProvenance,
        field_index: usize,
        editor: Option<&str>,
    ) -> Self {
        let get_field = |record: FieldHashes| record.0[field_index];
        let empty_field = get_field(FieldHashes::new(Some(&Record::default())));
        let is_change = |edit: &&EditDigest| get_field(edit.before) != get_field(edit.after);
        // Adding a record corrects its value, and not the other fields that it leaves empty.
        let is_left_empty = |edit: &EditDigest| {
            field_index > 0 && edit.before == FieldHashes::default() && get_field(edit.after) == empty_field
        };
        let standing = Vec::from_iter(edits.iter().filter(is_change).filter(|edit| edit.status == Standing));
        // The newer changes of the same editor and kind, subtracted from the retained count. At 1, older ones are omitted.
        let count_free_slots = |index: usize| {
            let get_writer = |edit: &'a EditDigest| (&edit.origin.editor, edit.origin.import_id.is_some());
            let newer_edits =
                standing[..index].iter().filter(|&&newer| get_writer(newer) == get_writer(standing[index]));
            get_retained_count(&standing[index].origin).saturating_sub(newer_edits.count())
        };
        let is_correction = |&index: &usize| !standing[index].origin.is_import_of(editor);
        let (mut changes, mut index) = (Self::default(), 0);
        // Only an import that stands ends the protection of older edits, so these sources can only add corrections.
        let sources = list_displacing_sources(provenance, field_index).into_iter();
        changes.corrections.extend(sources.filter(|edit| !edit.origin.is_import_of(editor) && !is_left_empty(edit)));
        while let Some(&edit) = standing.get(index) {
            let is_written_value = |record| get_field(record) == get_field(edit.after);
            let is_source = |&older: &usize| is_written_value(standing[older].after) && count_free_slots(older) > 0;
            let older_indices = index + 1..standing.len();
            if is_correction(&index) {
                changes.corrections.extend((!is_left_empty(edit)).then_some(edit));
                changes.may_omit_corrections |= count_free_slots(index) <= 1;
                index += 1;
            } else if let Some(source_index) = older_indices.clone().filter(is_correction).find(is_source) {
                // The import, such as a restore, brought back what a correction wrote.
                index = source_index;
            } else if !provenance.is_new_content(get_field(edit.after))
                && older_indices.take_while(is_correction).any(|older| count_free_slots(older) == 1)
            {
                // That correction may be omitted.
                index += 1;
            } else {
                // It may have brought back what an unknown edit wrote.
                let source_index = standing.iter().rposition(|older| is_written_value(older.before));
                let source_index = source_index.map_or(index, |older_index| index.max(older_index + 1));
                changes.own_import_version = standing.get(source_index).map_or(0, |edit| edit.origin.version);
                break;
            }
        }
        let own_import_position = standing.get(index).map(|edit| edit.get_position());
        let is_unseen = |edit: &EditDigest| own_import_position.is_none_or(|position| edit.get_position() < position);
        let reverts = edits.iter().filter(|edit| edit.origin.is_revert() && edit.status != Reverted);
        for edit in edits.iter().filter(is_change).filter(|edit| edit.status == Reverted && !edit.origin.is_revert()) {
            let newer_reverts = reverts.clone().filter(|revert| revert.get_position() < edit.get_position());
            let revert = newer_reverts
                .clone()
                .filter(|revert| revert.origin.import_id.iter().any(|id| is_reverted_by(&edit.origin, id)))
                .max_by_key(|revert| (is_unseen(revert), revert.origin.editor.as_deref() != editor));
            // An omitted revert is older than the newest one.
            if is_unseen(revert.or(newer_reverts.clone().next()).unwrap_or(edit)) && !is_left_empty(edit) {
                changes.reverted_edits.push((edit, revert.map(|revert| &revert.origin)));
            }
        }
        changes
    }
}

/// Returns the edits that may have written the field at `field_index`, if its newest standing change has not.
///
/// A standing edit has then carried over the field of a reverted edit, or from before a revert that was later undone.
/// Failing both, a revert has undone a change that seems to stand because the history is incomplete.
fn list_displacing_sources(
    KeyProvenance { current, edits, .. }: &KeyProvenance,
    field_index: usize,
) -> Vec<&EditDigest> {
    let is_current = |record: FieldHashes| record.0[field_index] == current.0[field_index];
    let changes = Vec::from_iter(edits.iter().filter(|edit| edit.before.0[field_index] != edit.after.0[field_index]));
    let (newer_changes, older_changes) =
        changes.split_at(changes.iter().take_while(|edit| edit.status != Standing).count());
    let standing_change = older_changes.first();
    if standing_change.map(|edit| edit.after).or(changes.last().map(|edit| edit.before)).is_some_and(is_current) {
        return Vec::new();
    }
    let is_undone_revert_of = |revert: &EditDigest, edit: &EditDigest| {
        revert.status == Reverted
            && revert.get_position() < edit.get_position()
            && revert.origin.import_id.iter().any(|id| is_reverted_by(&edit.origin, id))
    };
    let is_original_source = |edit: &&EditDigest| is_current(edit.after) && !edit.origin.is_revert();
    let is_carried_over = newer_changes.iter().any(is_original_source)
        || standing_change.is_some_and(|edit| edits.iter().any(|revert| is_undone_revert_of(revert, edit)));
    if is_carried_over {
        changes.into_iter().filter(is_original_source).collect()
    } else {
        newer_changes.iter().copied().find(|revert| is_current(revert.after)).into_iter().collect()
    }
}

/// Returns whether `editor` made `correction`, or has since imported the record as it was, with the field at `index`.
fn is_seen_by(editor: Option<&str>, correction: &EditDigest, index: usize, edits: &[EditDigest]) -> bool {
    let mut later_edits = edits.iter().take_while(|edit| edit.get_position() < correction.get_position());
    (correction.origin.import_id.is_none() && correction.origin.editor.as_deref() == editor)
        || later_edits.any(|edit| {
            edit.origin.is_import_of(editor)
                && edit.status == Standing
                && edit.before == edit.after
                && !edit.inherited_fields.contains_field(index)
        })
}

/// Returns `None` if `row` changes nothing that was corrected. The origin is that of the correction, if it is known.
pub(super) fn judge_row<'a>(
    row: &Row,
    provenance @ KeyProvenance { current, edits, .. }: &'a KeyProvenance,
    editor: Option<&str>,
    gap: Option<HistoryGap>,
) -> Option<(Verdict, Option<&'a EditOrigin>)> {
    let (new_record, mut verdicts) = (row.apply_to(*current), Vec::new());
    for index in current.list_different_fields(new_record) {
        let FieldChanges { corrections, may_omit_corrections, reverted_edits, own_import_version } =
            FieldChanges::new(provenance, index, editor);
        let judge_restoration = |replaced: FieldHashes, replacement: FieldHashes| {
            // A deletion corrects the value, not the other fields that it removes.
            let restores_field =
                replaced.0[index] == new_record.0[index] && (index == 0 || replacement != FieldHashes::default());
            (row.apply_to(replaced) == replaced)
                .then_some(Verdict::OutdatedRow)
                .or(restores_field.then_some(Verdict::Conflict))
        };
        let may_be_outdated = may_omit_corrections && !provenance.is_new_content(new_record.0[index]);
        for edit in corrections {
            let is_replaceable = !may_be_outdated && is_seen_by(editor, edit, index, edits);
            let verdict = if is_replaceable { Verdict::Superseded } else { Verdict::Conflict };
            let verdict = judge_restoration(edit.before, edit.after).unwrap_or(verdict);
            verdicts.push((verdict, Some(&edit.origin)));
        }
        // The row may be what an omitted edit wrote.
        if reverted_edits.len() >= RETAINED_REVERTED_COUNT {
            verdicts.push((Verdict::Conflict, Some(&reverted_edits[0].0.origin)));
        }
        for (edit, revert) in reverted_edits {
            let is_own =
                edit.origin.is_import_of(editor) && revert.is_some_and(|revert| revert.editor.as_deref() == editor);
            let verdict = judge_restoration(edit.after, edit.before);
            let verdict = verdict.map(|verdict| if is_own { Verdict::Superseded } else { verdict });
            verdicts.extend(verdict.map(|verdict| (verdict, revert.or(Some(&edit.origin)))));
        }
        verdicts.extend(gap.filter(|gap| own_import_version < gap.before_version).map(|_| (Verdict::Unknown, None)));
    }
    verdicts.into_iter().min_by_key(|&(verdict, _)| verdict)
}

/// For a `row` that changes nothing, returns a correction that `editor` has not seen, of a field that the row has.
pub(super) fn find_confirmed_edit<'a>(
    row: &Row,
    provenance @ KeyProvenance { current, edits, .. }: &'a KeyProvenance,
    editor: Option<&str>,
) -> Option<&'a EditOrigin> {
    (0..FIELD_COUNT).filter(|&index| !row.is_inherited[index] && row.fields.0[index] == current.0[index]).find_map(
        |index| {
            let mut corrections = FieldChanges::new(provenance, index, editor).corrections.into_iter();
            corrections.find(|edit| !is_seen_by(editor, edit, index, edits)).map(|edit| &edit.origin)
        },
    )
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
        judge_edits(history, row, gap, true)
    }

    /// With `has_expired`, the provenance lacks `correction_hashes`.
    fn judge_edits(history: &str, row: &str, gap: Option<HistoryGap>, has_expired: bool) -> [Option<Verdict>; 2] {
        let mut steps = history.split(' ');
        let (mut current, mut edits) = (parse_record(steps.next().unwrap()), Vec::new());
        for (version, step) in (1..).zip(steps) {
            let [editor, command, record] = Vec::from_iter(step.split(['.', '=']))[..] else { panic!("{step}") };
            let (import_id, status) = match command {
                "put" => (None, Standing),
                "import" => (Some("id".into()), Standing),
                "reverted-put" => (None, Reverted),
                "reverted-import" => (Some("id".into()), Reverted),
                "undone-revert" => (Some("revert:id".into()), Reverted),
                "undo" => (Some("revert:revert:id".into()), tpir_protocol::standing::EditStatus::Revert),
                "revert" => (Some("revert:id".into()), tpir_protocol::standing::EditStatus::Revert),
                _ => panic!("{step}"),
            };
            let origin = EditOrigin { version, editor: Some(editor.into()), import_id, ..EditOrigin::default() };
            let before = std::mem::replace(&mut current, parse_record(record));
            edits.insert(
                0,
                EditDigest {
                    origin,
                    sequence_number: 0,
                    before,
                    after: current,
                    status,
                    inherited_fields: Default::default(),
                },
            );
        }
        let row =
            Row::new(if row == "-" { Operation::delete("dose") } else { Operation::put_value("dose", row.into()) });
        let mut retained_edits = edits.clone();
        retain_needed_digests(&mut retained_edits);
        let corrections = edits.iter().filter(|edit| !edit.origin.is_import_of(Some("cms")));
        let correction_hashes = (!has_expired).then(|| corrections.flat_map(EditDigest::list_changed_hashes).collect());
        [edits, retained_edits].map(|edits| {
            let correction_hashes = correction_hashes.clone();
            let provenance = KeyProvenance {
                key: "dose".into(),
                current,
                initial: None,
                declarations: None,
                edits,
                correction_hashes,
            };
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
            ("- cms.put=650", "-", Some(OutdatedRow)),
            ("- kim.put=650 cms.import=700", "-", None),
            ("- cms.put=650", "550", Some(Superseded)),
            ("500 kim.put=650 cms.import=700", "500", None),
            ("500 kim.put=650 cms.import=5000 cms.import=650", "500", Some(OutdatedRow)),
            ("500 cms.import=5000 kim.import=500", "5000", Some(OutdatedRow)),
            ("500 cms.import=5000 kim.import=500", "550", Some(Conflict)),
            ("500 cms.reverted-import=5000 kim.revert=500", "550", None),
            ("500 cms.reverted-import=5000 kim.revert=500", "5000", Some(OutdatedRow)),
            ("500 cms.reverted-import=5000 cms.revert=500", "5000", Some(Superseded)),
            ("500 lee.reverted-put=1 lee.reverted-put=2 cms.revert=500", "1", Some(OutdatedRow)),
            ("500 kim.put=650 lee.reverted-put=1 cms.revert=650", "500", Some(OutdatedRow)),
            ("500 kim.reverted-put=650 lee.revert=650", "500", Some(OutdatedRow)),
            ("500 kim.put=650 lee.put=1 cms.import=650", "500", Some(OutdatedRow)),
            ("1 kim.import=2 kim.import=3 kim.import=4 kim.import=5 cms.import=2", "9", Some(Conflict)),
            ("500 kim.put=650 cms.import=650", "700", Some(Superseded)),
            ("500 kim.put=650 cms.import=650", "500", Some(OutdatedRow)),
            ("500 kim.put=650 cms.import=650 kim.put=660", "700", Some(Conflict)),
            ("500 kim.put=650 cms.import=650#3", "500", Some(OutdatedRow)),
            ("500 kim.put=650 cms.import=5000 cms.import=650 cms.import=650#3", "550", Some(Conflict)),
            ("500 kim.put=500#3 cms.import=550#3", "500", None),
        ] {
            assert_eq!(judge_history(history, row, None), [expected; 2], "{history}; row {row}");
        }
    }

    #[test]
    fn a_field_that_was_carried_over_neither_ends_a_protection_nor_makes_a_revert_a_correction() {
        use Verdict::*;
        let carried_import = "cms.reverted-import=7 kim.put=7#3 kim.revert=7#3";
        let carried_revert = "lee.undone-revert=5 kim.put=5#3 lee.undo=5#3";
        for (history, row, expected) in [
            (format!("5 lee.reverted-import=50 kim.revert=5 {carried_import}"), "50", Some(OutdatedRow)),
            (format!("5 kim.put=6 {carried_import}"), "5", Some(OutdatedRow)),
            (format!("5 {carried_import}"), "8", None),
            (format!("5 cms.import=7 {carried_revert}"), "8", None),
            (format!("4 cms.import=5 cms.import=7 {carried_revert}"), "8", None),
            (format!("4 kim.put=5 cms.import=7 {carried_revert}"), "4", Some(OutdatedRow)),
            (format!("4 kim.put=5 cms.import=7 {carried_revert}"), "8", Some(Conflict)),
            // The history lacks what shows that the revert selects the import.
            ("5 cms.import=7 kim.revert=5".into(), "7", Some(OutdatedRow)),
        ] {
            assert_eq!(judge_history(&history, row, None), [expected; 2], "{history}; row {row}");
        }
    }

    #[test]
    fn omitted_corrections_conflict_only_with_a_row_that_they_may_have_replaced() {
        use Verdict::*;
        for (own_import, row, expected) in
            [("5", "9", Some(Superseded)), ("5", "1", Some(Conflict)), ("6", "9", None), ("2", "9", Some(Conflict))]
        {
            let history = format!("1 kim.import=2 kim.import=3 kim.import=4 kim.import=5 cms.import={own_import}");
            assert_eq!(judge_edits(&history, row, None, false)[1], expected, "{history}; row {row}");
            assert_eq!(judge_edits(&history, row, None, true)[1], Some(Conflict), "{history}; row {row}");
        }
    }

    #[test]
    fn no_number_of_reverted_imports_lets_the_oldest_return() {
        for (import_count, expected) in [(4, Verdict::OutdatedRow), (20, Verdict::Conflict)] {
            let steps = (0..import_count).map(|index| format!(" cms.reverted-import={index} kim.revert=500"));
            assert_eq!(judge_history(&format!("500{}", String::from_iter(steps)), "0", None)[1], Some(expected));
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
            let [is_required, is_kept] = judge_edits(&history, row, None, false).map(is_protected);
            assert!(is_kept || !is_required, "{history}; row {row}");
            false_conflict_count += usize::from(expected.is_none() && actual.is_some());
        }
        // They need imports that return to the very value of an earlier single edit.
        assert!(false_conflict_count < 100, "{false_conflict_count}");
    }
}

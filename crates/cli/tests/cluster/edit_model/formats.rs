//! The same random steps with value formats, and with `tpir declare` between them.

use super::*;

/// `none` stands for an undeclared format, and for an absent record.
const FORMATS: [&str; 4] = ["none", "text", "markdown", "html"];

#[derive(Debug)]
pub(super) struct RecordState {
    record: Record,
    format: &'static str,
    /// The index in the log of the edit that wrote this state. `None` for a revert.
    edit_index: Option<usize>,
}

impl Edit {
    fn changes_format(&self) -> bool {
        self.formats[0] != self.formats[1]
    }
}

impl KeyModel {
    pub(super) fn record_state(&mut self, edit_index: Option<usize>) {
        let record = self.get_record();
        self.states.push(RecordState { record, format: self.get_format(), edit_index });
    }

    /// Returns the format that the value of `row` had until it was last replaced, without the reverted declarations, if
    /// the row would otherwise inherit one.
    pub(super) fn find_former_format(&self, row: &Record) -> Option<&'static str> {
        let index = self.states.iter().rposition(|state| get_field(&state.record, 0) == get_field(row, 0))?;
        if self.get_format() == "none" || index + 1 == self.states.len() {
            return None;
        }
        let mut format = self.states[index].format;
        let pairs = self.states[..=index].windows(2).rev().take_while(|pair| pair[0].record == pair[1].record);
        for edit in pairs.filter_map(|pair| Some(&self.log[pair[1].edit_index?])).filter(|edit| edit.changes_format()) {
            if self.list_reverts(edit).is_empty() {
                return Some(edit.formats[1]);
            }
            format = edit.formats[0];
        }
        Some(format)
    }

    /// Returns the format of the record after the standing edits, or after a restore of `version`. A declaration counts
    /// only for the value that it was made for.
    fn compute_format(&self, version: Option<u64>) -> &'static str {
        let (mut value, mut format) = (None, "none");
        for edit in self.log.iter().filter(|edit| edit.target.is_none() && self.list_reverts(edit).is_empty()) {
            let is_later = version.is_some_and(|version| edit.version > version);
            let writes_value = !edit.is_confirmation() && (!is_later || value.is_none() || edit.changes_field(0));
            if is_later && edit.import_id.is_some() && !edit.is_declaration {
                continue;
            }
            if writes_value || (edit.changes_format() && value == get_field(&edit.after, 0)) {
                (value, format) = (get_field(&edit.after, 0), edit.formats[1]);
            }
        }
        format
    }
}

impl Run<'_> {
    /// Returns the option of a put or an import, and makes it that of the next edits.
    pub(super) fn choose_format_option(&mut self) -> String {
        self.stated_format = None;
        if self.has_formats && self.rng.random_bool(0.4) {
            self.stated_format = FORMATS.choose(&mut self.rng).copied();
        }
        self.stated_format.map_or(String::new(), |format| format!("--value-format {format}"))
    }

    fn read_formats(&self) -> BTreeMap<String, &'static str> {
        let mut formats = BTreeMap::from_iter(self.keys.keys().map(|key| (key.clone(), "none")));
        for line in self.read_export() {
            if let Some(format) = formats.get_mut(line["key"].as_str().unwrap()) {
                *format = FORMATS.into_iter().find(|&name| line["value_format"] == name).unwrap_or("none");
            }
        }
        formats
    }

    /// Checks the formats after a revert, and takes them as the current ones.
    pub(super) fn check_reverted_formats(&mut self) {
        for (key, format) in self.read_formats() {
            let model = self.keys.get_mut(&key).unwrap();
            assert_eq!(format, model.compute_format(None), "{key}: {model:?}");
            self.outcomes.extend((format != model.get_format()).then_some("revert format"));
            model.format = Some(format);
            model.record_state(None);
        }
    }

    /// Checks and returns the formats after a restore of `version`, which the model does not have yet.
    pub(super) fn check_restored_formats(&mut self, version: u64) -> BTreeMap<String, &'static str> {
        let formats = self.read_formats();
        for (key, &format) in &formats {
            let model = &self.keys[key];
            let is_present = model.restore_record(version).is_some();
            assert_eq!(
                format,
                if is_present { model.compute_format(Some(version)) } else { "none" },
                "{key}: {model:?}"
            );
            self.outcomes.extend((format != model.get_format()).then_some("restore format"));
        }
        formats
    }

    fn declare_format(&mut self) {
        let (editor, format) = (*EDITORS.choose(&mut self.rng).unwrap(), *FORMATS.choose(&mut self.rng).unwrap());
        let (overwrites, import_id) = (self.rng.random_bool(0.5), format!("{}-{}", self.create_text(), self.version));
        let options =
            format!("--prefix {} --import-id {import_id} {}", self.prefix, if overwrites { "--overwrite" } else { "" });
        let report = self.run_command(editor, &format!("declare --value-format {format} {options}")).unwrap();
        if report["import_id"].is_string() {
            self.targets.push((Target::Import(editor, import_id.clone()), format!("{import_id} --editor {editor}")));
        }
        self.stated_format = Some(format);
        let origin = Edit { is_declaration: true, ..self.create_origin(editor, Some(&import_id)) };
        for model in self.keys.values_mut().filter(|model| model.get_record().is_some() && model.get_format() != format)
        {
            if overwrites || model.get_format() == "none" {
                model.add_edit(&origin, model.get_record());
            } else {
                self.outcomes.insert("keep format");
            }
        }
    }
}

#[test]
fn a_format_stays_with_its_value_and_a_declaration_changes_nothing_else() {
    let fixture = start_fixture();
    let run_seed = |seed: u64| {
        let mut run = Run { has_formats: true, ..Run::new(&fixture, seed) };
        run.export_records();
        for _ in 0..STEP_COUNT / 2 {
            if run.rng.random_bool(0.4) {
                run.declare_format();
            }
            run.run_step();
            let expected = run.keys.iter().map(|(key, model)| (key.clone(), model.get_format()));
            assert_eq!(run.read_formats(), BTreeMap::from_iter(expected));
        }
        run.outcomes
    };
    let outcomes = BTreeSet::from_iter(list_seeds().flat_map(run_seed));
    let expected = ["keep format", "restore format", "revert format", "repeat", "revert", "undo"];
    assert!(outcomes.is_superset(&expected.into()), "{outcomes:?}");
}

//! The same random steps with value formats, and with `tpir declare` between them.

use super::*;

/// `none` stands for an undeclared format, and for an absent record.
const FORMATS: [&str; 4] = ["none", "text", "markdown", "html"];

#[derive(Debug)]
pub(super) struct RecordState {
    value: Option<String>,
    format: &'static str,
    is_single_edit: bool,
}

impl Edit {
    fn changes_format(&self) -> bool {
        self.formats[0] != self.formats[1]
    }

    /// An addition or a deletion counts, since its revert removes or brings back whatever was declared meanwhile.
    fn replaces_content_and_format(&self) -> bool {
        self.before.is_some() != self.after.is_some() || (self.before != self.after && self.changes_format())
    }
}

impl KeyModel {
    pub(super) fn record_state(&mut self, is_single_edit: bool) {
        let value = get_field(&self.get_record(), 0).cloned();
        self.states.push(RecordState { value, format: self.get_format(), is_single_edit });
    }

    /// Returns the format that the value of `row` had until it was replaced together with its format, if the row
    /// would otherwise inherit one.
    pub(super) fn find_former_format(&self, row: &Record) -> Option<&'static str> {
        let index = self.states.iter().rposition(|state| state.value.as_ref() == get_field(row, 0))?;
        let replaces_format = |pair: &&[RecordState]| {
            pair[0].format != pair[1].format && (pair[0].value != pair[1].value || pair[1].is_single_edit)
        };
        self.states[index..]
            .windows(2)
            .find(replaces_format)
            .map(|pair| pair[0].format)
            .filter(|_| self.get_format() != "none")
    }

    /// Returns the formats that the record may have after the standing edits, or after a restore of `version`.
    ///
    /// There are several only if a declaration was made for a value that came or went with a format of its own.
    fn list_valid_formats(&self, version: Option<u64>) -> BTreeSet<&'static str> {
        let (mut formats, mut is_ambiguous, mut is_absent) = (BTreeSet::from(["none"]), false, true);
        for edit in self.log.iter().filter(|edit| edit.target.is_none()) {
            let is_later = version.is_some_and(|version| edit.version > version);
            let is_undone = is_later && edit.import_id.is_some() && !edit.is_declaration;
            let was_reverted =
                self.log.iter().any(|newer| newer.target.iter().any(|target| edit.is_selected_by(target)));
            if is_undone || !self.list_reverts(edit).is_empty() {
                is_ambiguous |= edit.replaces_content_and_format();
            } else if edit.is_confirmation() {
                if edit.changes_format() {
                    formats.retain(|_| is_ambiguous);
                    formats.insert(edit.formats[1]);
                }
            } else if std::mem::replace(&mut is_absent, edit.after.is_none())
                || !is_later
                || edit.changes_format()
                || (edit.before.is_some() && edit.changes_field(0))
            {
                formats = BTreeSet::from([edit.formats[1]]);
                is_ambiguous = was_reverted;
            }
        }
        formats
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
            let valid_formats =
                if model.get_record().is_some() { model.list_valid_formats(None) } else { ["none"].into() };
            assert!(valid_formats.contains(format), "{key} is {format}; expected {valid_formats:?}: {model:?}");
            self.outcomes.extend((format != model.get_format()).then_some("revert format"));
            model.format = Some(format);
            model.record_state(false);
        }
    }

    /// Checks and returns the formats after a restore of `version`, which the model does not have yet.
    pub(super) fn check_restored_formats(&mut self, version: u64) -> BTreeMap<String, &'static str> {
        let formats = self.read_formats();
        for (key, &format) in &formats {
            let model = &self.keys[key];
            let is_present = model.restore_record(version).is_some();
            let valid_formats = if is_present { model.list_valid_formats(Some(version)) } else { ["none"].into() };
            assert!(valid_formats.contains(format), "{key} is {format}; expected {valid_formats:?}: {model:?}");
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

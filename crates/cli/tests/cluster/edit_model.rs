//! Random puts, deletions, imports, reverts and restores by three credentials, against a model.
//!
//! The model shares no code with the product. It compares no hashes and parses no ids.

mod formats;
mod options;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tpir_editor::ApiClient;
use tpir_protocol::history::RevertRequest;

use crate::fixture::Fixture;

const EDITORS: [&str; 3] = ["cms", "pharmacy", "safety"];
const KEY_COUNT: usize = 4;
const SEED_COUNT: u64 = 8;
const STEP_COUNT: usize = 40;

/// The value and the title.
type Record = Option<[String; 2]>;

#[derive(Clone, Debug, PartialEq)]
enum Target {
    Import(&'static str, String),
    Editor(&'static str, Range<u64>),
}

#[derive(Clone, Debug)]
struct Edit {
    version: u64,
    editor: &'static str,
    import_id: Option<String>,
    /// Present for a revert.
    target: Option<Target>,
    /// Whether the edit's file has no title field, so that it confirms only the value.
    omits_title: bool,
    before: Record,
    after: Record,
    /// The format that the command states.
    stated_format: Option<&'static str>,
    /// The format before and after the edit, unless that is a revert.
    formats: [&'static str; 2],
    /// Whether the edit is a `declare` operation.
    is_declaration: bool,
    /// The version of the edit that wrote `before`.
    parent_version: Option<u64>,
}

#[derive(Debug, Default)]
struct KeyModel {
    /// Oldest first.
    log: Vec<Edit>,
    format: Option<&'static str>,
    /// The record after each edit or revert, oldest first.
    states: Vec<formats::RecordState>,
}

struct Run<'a> {
    fixture: &'a Fixture,
    rng: StdRng,
    prefix: String,
    keys: BTreeMap<String, KeyModel>,
    /// Each import, revert and reverted editor, and the arguments that select it.
    targets: Vec<(Target, String)>,
    export_versions: Vec<u64>,
    /// The version before each step.
    step_versions: Vec<u64>,
    version: u64,
    text_count: usize,
    has_formats: bool,
    /// That of the running command.
    stated_format: Option<&'static str>,
    /// What the steps have exercised.
    outcomes: BTreeSet<&'static str>,
}

fn get_field(record: &Record, index: usize) -> Option<&String> {
    record.as_ref().map(|fields| &fields[index])
}

/// Gives the id of a revert the run number and the editor that it may omit.
fn format_name(revert_id: &str, target: &Target) -> String {
    let run_number = revert_id.split(':').nth(1).and_then(|text| text.parse().ok()).unwrap_or(1);
    match target {
        Target::Import(editor, import_id) => format!("revert:{run_number}:{import_id}@{editor}"),
        Target::Editor(..) => format!("revert:{run_number}:@{}", revert_id.split_once('@').unwrap().1),
    }
}

fn is_listed(report: &Value, list: &str, key: &str) -> bool {
    report[list].as_array().into_iter().flatten().any(|edit| edit["key"] == key)
}

impl Edit {
    fn changes_field(&self, index: usize) -> bool {
        get_field(&self.before, index) != get_field(&self.after, index)
    }

    fn is_import_of(&self, editor: &str) -> bool {
        self.editor == editor && self.import_id.is_some() && self.target.is_none()
    }

    fn is_confirmation(&self) -> bool {
        self.is_import_of(self.editor) && self.before == self.after
    }

    fn is_selected_by(&self, target: &Target) -> bool {
        match target {
            _ if self.target.as_ref() == Some(target) => false,
            Target::Import(editor, import_id) => self.editor == *editor && self.import_id.as_ref() == Some(import_id),
            Target::Editor(editor, versions) => self.editor == *editor && versions.contains(&self.version),
        }
    }
}

impl KeyModel {
    fn add_edit(&mut self, origin: &Edit, after: Record) {
        let old_format = self.get_format();
        self.format = origin.stated_format.or(self.format).filter(|_| after.is_some());
        let formats = [old_format, self.get_format()];
        let parent_version = self.list_standing_edits().last().map(|edit| edit.version);
        self.log.push(Edit { before: self.get_record(), after, formats, parent_version, ..origin.clone() });
        self.record_state(Some(self.log.len() - 1));
    }

    fn get_format(&self) -> &'static str {
        self.format.unwrap_or("none")
    }

    /// Returns the standing reverts of `edit`.
    fn list_reverts(&self, edit: &Edit) -> Vec<&Edit> {
        let newer_edits = self.log.iter().filter(|newer| newer.version > edit.version);
        let reverts = newer_edits.filter(|newer| newer.target.iter().any(|target| edit.is_selected_by(target)));
        reverts.filter(|revert| self.list_reverts(revert).is_empty()).collect()
    }

    /// Omits reverts and confirmations.
    fn list_standing_edits(&self) -> Vec<&Edit> {
        let edits = self.log.iter().filter(|edit| edit.target.is_none() && !edit.is_confirmation());
        edits.filter(|edit| self.list_reverts(edit).is_empty()).collect()
    }

    /// Returns the oldest edit of `target` that stands, or whose fields such an edit or the record may have carried over.
    fn find_oldest_effective_edit(&self, target: &Target) -> Option<&Edit> {
        let standing_edits = self.list_standing_edits();
        let find_parent = |edit: &&Edit| self.log.iter().find(|older| Some(older.version) == edit.parent_version);
        let selected_edits = standing_edits.iter().filter(|edit| edit.is_selected_by(target));
        let descendants = selected_edits.chain(standing_edits.last());
        let ancestors = descendants.flat_map(|&edit| std::iter::successors(Some(edit), find_parent));
        ancestors.filter(|edit| edit.is_selected_by(target)).min_by_key(|edit| edit.version)
    }

    fn get_record(&self) -> Record {
        self.list_standing_edits().last()?.after.clone()
    }

    /// Returns the edit that the field's content comes from, unless that is an import of `editor`.
    fn find_correction(&self, index: usize, editor: &str) -> Option<&Edit> {
        let content = self.get_record();
        self.list_standing_edits().into_iter().rfind(|edit| {
            edit.changes_field(index)
                && !edit.is_import_of(editor)
                && get_field(&edit.after, index) == get_field(&content, index)
        })
    }

    /// Returns whether a standing correction since `editor`'s imports last changed the value replaced that of `row`.
    fn is_outdated_row(&self, row: &Record, editor: &str) -> bool {
        let changes = self.list_standing_edits().into_iter().rev().filter(|edit| edit.changes_field(0));
        changes
            .take_while(|edit| !edit.is_import_of(editor))
            .any(|edit| get_field(&edit.before, 0) == get_field(row, 0))
    }

    /// Returns each edit that wrote the value of `record`, with each of its reverts since `editor`'s imports last
    /// changed the value.
    fn list_reverted_edits(&self, record: &Record, editor: &str) -> Vec<(&Edit, &Edit)> {
        let standing_edits = self.list_standing_edits();
        let own_import = standing_edits.iter().rfind(|edit| edit.is_import_of(editor) && edit.changes_field(0));
        let edits =
            self.log.iter().filter(|edit| edit.changes_field(0) && get_field(&edit.after, 0) == get_field(record, 0));
        let pairs = edits.flat_map(|edit| self.list_reverts(edit).into_iter().map(move |revert| (edit, revert)));
        pairs.filter(|(_, revert)| own_import.is_none_or(|import| import.version < revert.version)).collect()
    }

    /// Returns the record without the imports after `version`.
    fn restore_record(&self, version: u64) -> Record {
        let edits = self.list_standing_edits();
        let (older, newer) = edits.split_at(edits.partition_point(|edit| edit.version <= version));
        let mut record = older.last().and_then(|edit| edit.after.clone());
        for edit in newer.iter().filter(|edit| edit.import_id.is_none()) {
            record = match (record, &edit.after) {
                (Some(old), Some(new)) => {
                    Some([0, 1].map(|index| if edit.changes_field(index) { &new[index] } else { &old[index] }.clone()))
                }
                (None, Some(_)) if self.carries_reverted_value(edit) => None,
                (_, new) => new.clone(),
            };
        }
        record
    }

    /// Returns whether `edit` only carried over the value of a reverted edit, and the record has another value now.
    fn carries_reverted_value(&self, edit: &Edit) -> bool {
        let value = get_field(&edit.after, 0);
        let is_source = |older: &&Edit| {
            older.version <= edit.version && older.changes_field(0) && get_field(&older.after, 0) == value
        };
        self.log.iter().rfind(is_source).is_some_and(|source| !self.list_reverts(source).is_empty())
            && get_field(&self.get_record(), 0) != value
    }
}

impl<'a> Run<'a> {
    fn new(fixture: &'a Fixture, seed: u64) -> Self {
        let prefix = format!("seed{seed}/");
        Self {
            fixture,
            rng: StdRng::seed_from_u64(seed),
            keys: (0..KEY_COUNT).map(|index| (format!("{prefix}{index}"), KeyModel::default())).collect(),
            prefix,
            targets: Vec::new(),
            export_versions: Vec::new(),
            step_versions: Vec::new(),
            version: 0,
            text_count: 0,
            has_formats: false,
            stated_format: None,
            outcomes: BTreeSet::new(),
        }
    }

    /// Returns the report, or the error output of a refusal.
    fn run_command(&mut self, editor: &str, arguments: &str) -> Result<Value, String> {
        let output =
            self.fixture.create_command(&format!("{arguments} --json --config {editor}.toml")).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        eprint!("{} {editor}: {arguments}: {stdout}", self.prefix);
        if output.status.code() == Some(3) {
            return Err(stderr);
        }
        assert!(output.status.success(), "{stderr}");
        let report: Value = serde_json::from_str(&stdout).unwrap();
        self.version = report["version"].as_u64().unwrap();
        Ok(report)
    }

    fn read_export(&self) -> Vec<Value> {
        let lines = self.fixture.run_command(&format!("export --prefix {} --config editor.toml", self.prefix));
        serde_json::Deserializer::from_slice(&lines).into_iter().map(Result::unwrap).collect()
    }

    fn read_records(&self) -> BTreeMap<String, Record> {
        let mut records = BTreeMap::from_iter(self.keys.keys().map(|key| (key.clone(), None)));
        for line in self.read_export() {
            let [key, value, title] = ["key", "value", "title"].map(|name| line[name].as_str().unwrap().to_owned());
            records.insert(key, Some([value, title]));
        }
        records
    }

    fn create_origin(&self, editor: &'static str, import_id: Option<&str>) -> Edit {
        Edit {
            version: self.version,
            editor,
            import_id: import_id.map(Into::into),
            target: None,
            omits_title: false,
            before: None,
            after: None,
            stated_format: self.stated_format,
            formats: ["none"; 2],
            is_declaration: false,
            parent_version: None,
        }
    }

    fn create_text(&mut self) -> String {
        self.text_count += 1;
        format!("text{}", self.text_count)
    }

    /// Gives one field of the record new content, or both if it is absent.
    fn change_record(&mut self, key: &str) -> [String; 2] {
        let mut fields = self.keys[key].get_record().unwrap_or_else(|| [(); 2].map(|()| self.create_text()));
        fields[usize::from(self.rng.random_bool(0.3))] = self.create_text();
        fields
    }

    fn edit_record(&mut self, editor: &'static str) {
        let key = format!("{}{}", self.prefix, self.rng.random_range(0..KEY_COUNT));
        let record = self.rng.random_bool(0.8).then(|| self.change_record(&key));
        let command = match &record {
            Some([value, title]) => {
                format!("put {key} --value {value} --title {title} {}", self.choose_format_option())
            }
            None => format!("delete {key}"),
        };
        self.run_command(editor, &command).unwrap();
        let origin = self.create_origin(editor, None);
        self.keys.get_mut(&key).unwrap().add_edit(&origin, record);
    }

    fn run_import(&mut self, editor: &'static str, arguments: &str) -> (Result<Value, String>, Edit) {
        let name = if self.rng.random_bool(0.2) { "weekly".into() } else { self.create_text() };
        let (import_id, prefix) = (format!("{name}-{}", self.prefix.trim_end_matches('/')), &self.prefix);
        let options = format!("--prefix {prefix} --delete-missing --max-delete-percent 100 --import-id {import_id}");
        let result = self.run_command(editor, &format!("import {arguments} {options}"));
        if result.as_ref().is_ok_and(|report| report["import_id"].is_string()) {
            self.targets.push((Target::Import(editor, import_id.clone()), format!("{import_id} --editor {editor}")));
        }
        (result, self.create_origin(editor, Some(&import_id)))
    }

    fn import_feed(&mut self, editor: &'static str) {
        let mut rows = BTreeMap::new();
        for key in Vec::from_iter(self.keys.keys().cloned()) {
            let row = match self.rng.random_range(0..3) {
                0 => Some(self.change_record(&key)),
                1 => self.keys[&key].log.choose(&mut self.rng).and_then(|edit| edit.after.clone()),
                _ => self.keys[&key].get_record(),
            };
            rows.insert(key, row);
        }
        let option = *["", "", "--keep-corrections", "--overwrite-corrections"].choose(&mut self.rng).unwrap();
        self.import_rows(editor, &rows, option);
    }

    /// Imports some releases, has any editors revert them in any order, and imports one of them again.
    fn revert_releases(&mut self, editor: &'static str) {
        let (keys, mut releases) = (Vec::from_iter(self.keys.keys().cloned()), Vec::new());
        for _ in 0..self.rng.random_range(2..4) {
            let rows = BTreeMap::from_iter(keys.iter().map(|key| (key.clone(), Some(self.change_record(key)))));
            self.import_rows(editor, &rows, "--overwrite-corrections");
            releases.push((self.targets.last().unwrap().clone(), rows));
        }
        releases.shuffle(&mut self.rng);
        for (target, _) in &releases {
            let reverting_editor = *EDITORS.choose(&mut self.rng).unwrap();
            self.revert_edits(reverting_editor, target.clone());
        }
        let (_, rows) = releases.choose(&mut self.rng).unwrap();
        let option = *["", "--keep-corrections"].choose(&mut self.rng).unwrap();
        self.import_rows(editor, rows, option);
    }

    /// Another editor changes the records several times. `editor` confirms them with or without their titles, sends
    /// the first values again, and then changes the values and the titles.
    fn catch_up_with_releases(&mut self, editor: &'static str) {
        let other_editor = EDITORS.into_iter().filter(|&other| other != editor).choose(&mut self.rng).unwrap();
        let (keys, mut releases) = (Vec::from_iter(self.keys.keys().cloned()), Vec::new());
        for _ in 0..self.rng.random_range(3..10) {
            let rows = BTreeMap::from_iter(keys.iter().map(|key| (key.clone(), Some(self.change_record(key)))));
            self.import_rows(other_editor, &rows, "--overwrite-corrections");
            releases.push(rows);
        }
        let (mut rows, omits_title) = (releases.pop().unwrap(), self.rng.random_bool(0.5));
        self.import_fields(editor, &rows, "", omits_title);
        let mut outdated_rows = rows.clone();
        for (fields, old_fields) in outdated_rows.values_mut().flatten().zip(releases[0].values().flatten()) {
            fields[0] = old_fields[0].clone();
        }
        self.import_fields(editor, &outdated_rows, "", omits_title);
        for index in [0, 1] {
            rows.values_mut().flatten().for_each(|fields| fields[index] = self.create_text());
            self.import_fields(editor, &rows, "", omits_title && index == 0);
            if index == 0 || !omits_title {
                self.outcomes.insert(if omits_title { "catch up with values" } else { "catch up" });
                assert!(rows.iter().all(|(key, row)| self.keys[key].get_record() == *row), "a false conflict");
            }
        }
    }

    fn import_rows(&mut self, editor: &'static str, rows: &BTreeMap<String, Record>, option: &str) {
        self.import_fields(editor, rows, option, false);
    }

    /// With `omits_title`, the titles of `rows` must be those of the records.
    fn import_fields(
        &mut self,
        editor: &'static str,
        rows: &BTreeMap<String, Record>,
        option: &str,
        omits_title: bool,
    ) {
        let mut lines = format!("{}\n", create_constant_row(&self.prefix));
        for (key, row) in rows {
            let Some([value, title]) = row else { continue };
            let mut line = json!({"key": key, "value": value});
            if !omits_title {
                line["title"] = json!(title);
            }
            lines += &format!("{line}\n");
        }
        eprint!("{lines}");
        self.fixture.write_file("feed.jsonl", lines);
        let format_option = self.choose_format_option();
        let (result, origin) = self.run_import(editor, &format!("feed.jsonl {option} {format_option}"));
        let origin = Edit { omits_title, ..origin };
        let report = match result {
            Ok(report) => report,
            Err(error) => {
                assert!(option.is_empty() && rows.keys().any(|key| error.contains(key)), "{error}");
                self.outcomes.insert("conflict");
                return;
            }
        };
        let records = self.read_records();
        for (key, model) in &mut self.keys {
            let (row, old_record) = (&rows[key], model.get_record());
            let indices = [0, 1].into_iter().filter(|&index| get_field(row, index) != get_field(&old_record, index));
            let corrections =
                Vec::from_iter(indices.filter_map(|index| Some((index, model.find_correction(index, editor)?))));
            if is_listed(&report, "confirmed_edits", key) {
                self.outcomes.insert("confirm");
                model.add_edit(&origin, old_record);
            } else if records[key] != *row {
                self.outcomes.insert("keep");
                assert!(option != "--overwrite-corrections" && is_listed(&report, "later_edits", key), "{key}");
                let listed = report["later_edits"].as_array().unwrap().iter().find(|edit| edit["key"] == *key).unwrap();
                let named_edit = model.log.iter().find(|edit| listed["origin"]["version"] == edit.version);
                if let Some(named) =
                    named_edit.filter(|edit| edit.target.is_some() && model.list_reverts(edit).is_empty())
                {
                    let wrote_row = |edit: &&Edit| {
                        (0..2).any(|index| {
                            edit.changes_field(index) && get_field(&edit.after, index) == get_field(row, index)
                        })
                    };
                    let mut reverts = model.log.iter().filter(wrote_row).flat_map(|edit| model.list_reverts(edit));
                    assert!(reverts.any(|revert| revert.version == named.version), "{key}: {model:?}");
                }
                let has_reverted_edit = model.log.iter().any(|edit| edit.target.is_some());
                assert!(!corrections.is_empty() || has_reverted_edit, "{key} has no correction: {model:?}");
            } else if old_record != *row {
                let changes_value = get_field(row, 0) != get_field(&old_record, 0);
                let is_outdated = changes_value && model.is_outdated_row(row, editor);
                assert!(!is_outdated || option == "--overwrite-corrections", "{key}: {model:?}");
                let reverted_edits = if changes_value { model.list_reverted_edits(row, editor) } else { Vec::new() };
                if corrections.len() + reverted_edits.len() > 0 && option != "--overwrite-corrections" {
                    self.outcomes.insert("overwrite");
                    assert!(option.is_empty() && is_listed(&report, "overwritten_edits", key), "{key}: {model:?}");
                    for (index, correction) in corrections.into_iter().filter(|(_, edit)| edit.editor != editor) {
                        let mut edits =
                            model.log.iter().filter(|edit| edit.version > correction.version && edit.editor == editor);
                        assert!(
                            edits.any(|edit| edit.is_confirmation()
                                && !edit.is_declaration
                                && (index == 0 || !edit.omits_title)
                                && model.list_reverts(edit).is_empty()),
                            "{key}: {model:?}"
                        );
                    }
                    for (edit, revert) in reverted_edits {
                        assert!(edit.is_import_of(editor) && revert.editor == editor, "{key}: {model:?}");
                    }
                }
                let stated_format = origin.stated_format.or_else(|| model.find_former_format(row));
                self.outcomes.extend(
                    (origin.stated_format.is_none()
                        && stated_format.is_some_and(|format| format != model.get_format()))
                    .then_some("former format"),
                );
                model.add_edit(&Edit { stated_format, ..origin.clone() }, row.clone());
            } else if row.is_some() && origin.stated_format.is_some_and(|format| format != model.get_format()) {
                model.add_edit(&origin, old_record);
            }
        }
    }

    fn restore_export(&mut self, editor: &'static str) {
        let Some(&version) = self.export_versions.choose(&mut self.rng) else { return };
        let (result, origin) = self.run_import(editor, &format!("{version}.jsonl --keep-edits-after {version}"));
        let (report, formats) = (result.unwrap(), self.check_restored_formats(version));
        for (key, model) in &mut self.keys {
            let record = model.restore_record(version);
            self.outcomes.extend(is_listed(&report, "repeated_edits", key).then_some("repeat"));
            if record != model.get_record() || formats[key] != model.get_format() {
                let (stated_format, is_declaration) = (Some(formats[key]), is_listed(&report, "later_edits", key));
                model.add_edit(&Edit { stated_format, is_declaration, ..origin.clone() }, record);
            }
        }
    }

    /// Prefers recent imports and reverts, and the versions of a recent revert of an editor.
    fn choose_target(&mut self) -> (Target, String) {
        let recent_targets = &self.targets[self.targets.len().saturating_sub(4)..];
        let (editor, after_version) = match recent_targets.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.7)) {
            Some((Target::Editor(editor, versions), _)) => (*editor, versions.start - 1),
            Some(target) => return target.clone(),
            None => (*EDITORS.choose(&mut self.rng).unwrap(), *self.step_versions.choose(&mut self.rng).unwrap()),
        };
        let last_version = self.step_versions.choose(&mut self.rng).filter(|&&version| version > after_version);
        let before_version = last_version.map(|version| version + 1);
        let mut arguments = format!("--editor {editor} --after-version {after_version}");
        arguments.extend(before_version.map(|version| format!(" --before-version {version}")));
        let target = (Target::Editor(editor, after_version + 1..before_version.unwrap_or(u64::MAX)), arguments);
        self.targets.push(target.clone());
        target
    }

    fn revert_edits(&mut self, editor: &'static str, (target, arguments): (Target, String)) {
        let report = self.run_command(editor, &format!("revert {arguments}")).unwrap();
        let revert = Edit { target: Some(target.clone()), ..self.create_origin(editor, report["revert_id"].as_str()) };
        for (key, model) in &mut self.keys {
            let old_record = model.get_record();
            let is_selected = |edit: &&Edit| edit.is_selected_by(&target);
            let oldest_edit = model.find_oldest_effective_edit(&target).cloned();
            let has_standing_edit = model.list_standing_edits().iter().any(is_selected);
            // An editor that repeats its revert adds nothing to it.
            let is_same_revert = |other: &&Edit| other.target == revert.target && other.editor == revert.editor;
            let is_new = |edit| !model.list_reverts(edit).iter().any(is_same_revert);
            if model.log.iter().filter(is_selected).any(is_new) {
                model.log.push(revert.clone());
            }
            // A record that is what preceded the target counts as "already as before".
            let covers_edit = |newer: &&Edit| {
                oldest_edit.iter().any(|edit| newer.version > edit.version && newer.after != edit.before)
            };
            if model.list_standing_edits().iter().any(covers_edit) {
                self.outcomes.insert("partial revert");
                assert!(is_listed(&report, "later_edits", key), "{key}: {model:?}");
            }
            if old_record != model.get_record() {
                self.outcomes.insert(if has_standing_edit { "revert" } else { "undo" });
            }
        }
        self.check_reverted_formats();
        if let Some(revert_id) = revert.import_id {
            let mut edits = self.keys.values().flat_map(|model| &model.log);
            assert!(edits.all(|edit| edit.import_id.as_ref() != Some(&revert_id) || edit.target == revert.target));
            let arguments = format!("{} --editor {editor}", format_name(&revert_id, &target));
            self.targets.push((Target::Import(editor, revert_id), arguments));
        }
    }

    /// Changes every record.
    fn import_release(&mut self, editor: &'static str, import_id: &str) {
        let keys = Vec::from_iter(self.keys.keys().cloned());
        let rows = Vec::from_iter(keys.iter().map(|key| (key, self.change_record(key))));
        let lines = rows.iter().map(|(key, [value, title])| json!({"key": key, "value": value, "title": title}));
        self.fixture.write_file("feed.jsonl", String::from_iter(lines.map(|line| format!("{line}\n"))));
        self.run_command(editor, &format!("import feed.jsonl --overwrite-corrections --import-id {import_id}"))
            .unwrap();
        let origin = self.create_origin(editor, Some(import_id));
        for (key, fields) in rows {
            self.keys.get_mut(key).unwrap().add_edit(&origin, Some(fields));
        }
    }

    /// Sends the first page of a revert, or all. The model takes it as complete either way. Returns what undoes it.
    fn send_revert(
        &mut self,
        editor: &'static str,
        (target, name): (Target, String),
        is_interrupted: bool,
    ) -> (Target, String) {
        eprintln!("{} {editor}: revert {target:?}, is_interrupted: {is_interrupted}", self.prefix);
        let Target::Import(target_editor, _) = target else { panic!("{target:?} is no import") };
        let config = tpir_files::load_config(&self.fixture.get_path(&format!("{editor}.toml"))).unwrap();
        let (client, runtime) = (ApiClient::new(&config).unwrap(), tokio::runtime::Runtime::new().unwrap());
        let request = RevertRequest { import_id: name, editor: Some(target_editor.into()), ..Default::default() };
        let send_page =
            |cursor| runtime.block_on(client.revert_page(&RevertRequest { cursor, ..request.clone() })).unwrap();
        let mut page = send_page(None);
        // The first pages of a repeated undo write nothing.
        while page.revert_id.is_empty() {
            page = send_page(Some(page.next_cursor.unwrap()));
        }
        let revert_id = page.revert_id.clone();
        while !is_interrupted && page.next_cursor.is_some() {
            page = send_page(page.next_cursor);
        }
        self.version = page.version;
        let name = format_name(&revert_id, &target);
        let revert = Edit { target: Some(target), ..self.create_origin(editor, Some(&revert_id)) };
        self.keys.values_mut().for_each(|model| model.log.push(revert.clone()));
        (Target::Import(editor, revert_id), name)
    }

    fn run_step(&mut self) {
        self.step_versions.push(self.version);
        let editor = *EDITORS.choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..16) {
            0..3 => self.edit_record(editor),
            3..7 => self.import_feed(editor),
            7..12 => {
                let target = self.choose_target();
                self.revert_edits(editor, target);
            }
            12..14 => self.restore_export(editor),
            14 => self.revert_releases(editor),
            _ => self.export_records(),
        }
        self.assert_records();
    }

    fn assert_records(&self) {
        let expected = self.keys.iter().map(|(key, model)| (key.clone(), model.get_record()));
        let mut records = self.read_records();
        records.retain(|key, _| self.keys.contains_key(key));
        assert_eq!(records, BTreeMap::from_iter(expected));
    }

    fn export_records(&mut self) {
        self.run_command("editor", &format!("export backup.jsonl --prefix {}", self.prefix)).unwrap();
        self.fixture.write_file(&format!("{}.jsonl", self.version), self.fixture.read_file("backup.jsonl"));
        self.export_versions.push(self.version);
    }
}

/// Every feed has this row, so none is empty, and each has an unchanged row.
fn create_constant_row(prefix: &str) -> Value {
    json!({"key": format!("{prefix}constant"), "value": "text", "title": "Constant"})
}

/// `TPIR_MODEL_SEEDS=9..24` selects other seeds than those of CI.
fn list_seeds() -> Range<u64> {
    let Ok(range) = std::env::var("TPIR_MODEL_SEEDS") else { return 0..SEED_COUNT };
    let (start, end) = range.split_once("..").expect("TPIR_MODEL_SEEDS must have the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

fn start_fixture() -> Fixture {
    let fixture = Fixture::new();
    let prefixes = Vec::from_iter((0..SEED_COUNT.max(list_seeds().end)).map(|seed| format!("seed{seed}/")));
    let rows = prefixes.iter().map(|prefix| format!("{}\n", create_constant_row(prefix)));
    fixture.write_file("table.jsonl", String::from_iter(rows));
    fixture.start_cluster("--import table.jsonl");
    for editor in EDITORS {
        fixture.run_command(&format!("editor add {editor} --output {editor}.toml --config publisher-0/config.toml"));
    }
    fixture
}

#[test]
fn no_standing_edit_disappears_unlisted_and_no_reverted_edit_returns_unasked() {
    let fixture = start_fixture();
    let run_seed = |seed: u64| {
        let mut run = Run::new(&fixture, seed);
        run.export_records();
        (0..STEP_COUNT).for_each(|_| run.run_step());
        run.catch_up_with_releases(EDITORS[seed as usize % EDITORS.len()]);
        run.assert_records();
        (0..STEP_COUNT / 8).for_each(|_| run.run_step());
        run.outcomes
    };
    let outcomes = BTreeSet::from_iter(list_seeds().flat_map(run_seed));
    let expected = [
        "catch up",
        "catch up with values",
        "confirm",
        "conflict",
        "keep",
        "overwrite",
        "partial revert",
        "repeat",
        "revert",
        "undo",
    ];
    assert_eq!(outcomes, BTreeSet::from(expected));
}

#[test]
fn after_interrupted_reverts_a_record_is_as_if_they_were_complete_or_is_kept_and_listed() {
    // `r` reverts the first import, `u` undoes the previous revert, and `i` is the second import. A capital is
    // interrupted. The flag is whether completing the reverts would change the result.
    let cases: [_; SEED_COUNT as usize] = [
        ("iruR", true),
        ("riU", true),
        ("irU", true),
        ("iRuu", true),
        ("ruiU", true),
        ("riUr", false),
        ("iruRu", false),
        ("irUu", false),
    ];
    let fixture = start_fixture();
    for (seed, (steps, is_undecided)) in (0..).zip(cases) {
        let mut run = Run::new(&fixture, seed);
        let [importer, editor] = [(); 2].map(|()| *EDITORS.choose(&mut run.rng).unwrap());
        let [base_id, first_id, second_id] = ["base", "first", "second"].map(|name| format!("{name}-{seed}"));
        run.import_release(importer, &base_id);
        // These rows fill the first page of each revert.
        let rows = String::from_iter((0..3000).map(|index| format!("filler/{index},{seed}\n")));
        fixture.write_file("filler.csv", format!("key,value\n{rows}"));
        run.run_command(importer, &format!("import filler.csv --overwrite-corrections --import-id {first_id}"))
            .unwrap();
        run.import_release(importer, &first_id);
        let first_target = (Target::Import(importer, first_id.clone()), first_id);
        let mut previous_target = first_target.clone();
        for step in steps.chars() {
            if step == 'i' {
                run.export_records();
                run.import_release(importer, &second_id);
            } else {
                let target = if step.eq_ignore_ascii_case(&'r') { first_target.clone() } else { previous_target };
                previous_target = run.send_revert(editor, target.clone(), step.is_uppercase());
                run.targets.extend(step.is_uppercase().then_some(target));
            }
        }

        let (old_records, version) = (run.read_records(), run.export_versions[0]);
        let restore = format!("import {version}.jsonl --keep-edits-after {version} --dry-run --config editor.toml");
        fixture.assert_exit_code(&restore, if is_undecided { 2 } else { 0 });
        let report = run.run_command(editor, &format!("revert {second_id}")).unwrap();
        let revert = Edit { target: Some(Target::Import(importer, second_id)), ..run.create_origin(editor, None) };
        run.keys.values_mut().for_each(|model| model.log.push(revert.clone()));
        if is_undecided {
            assert_eq!(run.read_records(), old_records, "{steps}");
            assert!(run.keys.keys().all(|key| is_listed(&report, "later_edits", key)), "{steps}");
            let target = run.targets.pop().unwrap();
            run.send_revert(editor, target, false);
        }
        run.assert_records();
    }
}

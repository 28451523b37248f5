//! Random puts, deletions, imports, reverts and restores by three credentials, against a model.
//!
//! The model shares no code with the product. It runs forward, and keeps the whole state of a key before each edit.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::fixture::Fixture;

const EDITORS: [&str; 3] = ["cms", "pharmacy", "safety"];
const KEY_COUNT: usize = 3;
const SEED_COUNT: u64 = 6;
const STEP_COUNT: usize = 40;

/// The value and the title.
type Record = Option<[String; 2]>;

#[derive(Clone, Debug, PartialEq)]
struct Edit {
    version: u64,
    editor: &'static str,
    import_id: Option<String>,
    before: Record,
    after: Record,
}

#[derive(Debug, Default)]
struct KeyModel {
    /// Oldest first. A revert is never among them.
    standing: Vec<Edit>,
    /// Every edit, with the edits that stood before and after it.
    log: Vec<(Edit, [Vec<Edit>; 2])>,
}

struct Run<'a> {
    fixture: &'a Fixture,
    rng: StdRng,
    prefix: String,
    keys: BTreeMap<String, KeyModel>,
    /// Each import and revert, and its editor.
    import_ids: Vec<(String, &'static str)>,
    export_versions: Vec<u64>,
    /// The version before each step.
    step_versions: Vec<u64>,
    version: u64,
    text_count: usize,
    /// What the steps of all runs have exercised.
    outcomes: &'a mut BTreeSet<&'static str>,
}

fn get_field(record: &Record, index: usize) -> Option<&String> {
    record.as_ref().map(|fields| &fields[index])
}

fn get_result(edits: &[Edit]) -> Record {
    edits.last().and_then(|edit| edit.after.clone())
}

/// Gives the id of a revert's first run its number.
fn format_name(import_id: &str) -> String {
    match import_id.strip_prefix("revert:") {
        Some(rest) if !rest.starts_with(char::is_numeric) => format!("revert:1:{rest}"),
        _ => import_id.into(),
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
        self.editor == editor && self.import_id.is_some()
    }
}

impl KeyModel {
    /// `standing` is what a revert leaves, and `None` for another edit.
    fn add_edit(&mut self, origin: &Edit, after: Record, standing: Option<Vec<Edit>>) {
        let edit = Edit { before: get_result(&self.standing), after, ..origin.clone() };
        let standing = standing.unwrap_or_else(|| [&self.standing[..], std::slice::from_ref(&edit)].concat());
        self.log.push((edit, [std::mem::replace(&mut self.standing, standing.clone()), standing]));
    }

    /// Returns the edits that stand once those of a target are undone, as far as no other edit follows them.
    fn undo_edits(&self, is_target: impl Fn(&Edit) -> bool) -> Vec<Edit> {
        let mut standing = &self.standing;
        for (edit, [before, after]) in self.log.iter().rev() {
            if is_target(edit) && after == standing {
                standing = before;
            }
        }
        standing.clone()
    }

    /// Returns the edit that the field's content comes from, unless that is an import of `editor`.
    fn find_correction(&self, index: usize, editor: &str) -> Option<&Edit> {
        let content = get_result(&self.standing);
        self.standing.iter().rev().find(|edit| {
            edit.changes_field(index)
                && !edit.is_import_of(editor)
                && get_field(&edit.after, index) == get_field(&content, index)
        })
    }

    /// Returns whether a reverted edit wrote the value of `record`, after the last change by `editor`'s imports.
    fn is_reverted_value(&self, record: &Record, editor: &str) -> bool {
        let own_import = self.standing.iter().rfind(|edit| edit.is_import_of(editor) && edit.changes_field(0));
        self.log.iter().any(|(edit, [_, after])| {
            after.last() == Some(edit)
                && !self.standing.contains(edit)
                && own_import.is_none_or(|import| import.version < edit.version)
                && edit.changes_field(0)
                && get_field(&edit.after, 0) == get_field(record, 0)
        })
    }

    /// Returns the record without the imports after `version`.
    fn restore_record(&self, version: u64) -> Record {
        let (older, newer) = self.standing.split_at(self.standing.partition_point(|edit| edit.version <= version));
        let mut record = get_result(older);
        for edit in newer.iter().filter(|edit| edit.import_id.is_none()) {
            record = match (record, &edit.after) {
                (Some(old), Some(new)) => {
                    Some([0, 1].map(|index| if edit.changes_field(index) { &new[index] } else { &old[index] }.clone()))
                }
                (_, new) => new.clone(),
            };
        }
        record
    }
}

impl Run<'_> {
    /// Returns the report, or the error output of a refusal.
    fn run_command(&mut self, editor: &str, arguments: &str) -> Result<Value, String> {
        let output =
            self.fixture.create_command(&format!("{arguments} --json --config {editor}.toml")).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        eprintln!("{editor}: {arguments}\n{stdout}");
        if output.status.code() == Some(3) {
            return Err(stderr);
        }
        assert!(output.status.success(), "{stderr}");
        let report: Value = serde_json::from_str(&stdout).unwrap();
        self.version = report["version"].as_u64().unwrap();
        Ok(report)
    }

    fn read_records(&self) -> BTreeMap<String, Record> {
        let lines = self.fixture.run_command(&format!("export --prefix {} --config editor.toml", self.prefix));
        let mut records = BTreeMap::from_iter(self.keys.keys().map(|key| (key.clone(), None)));
        for line in serde_json::Deserializer::from_slice(&lines).into_iter::<Value>().map(Result::unwrap) {
            let [key, value, title] = ["key", "value", "title"].map(|name| line[name].as_str().unwrap().to_owned());
            records.insert(key, Some([value, title]));
        }
        records
    }

    fn create_origin(&self, editor: &'static str, import_id: Option<&str>) -> Edit {
        Edit { version: self.version, editor, import_id: import_id.map(Into::into), before: None, after: None }
    }

    fn create_text(&mut self) -> String {
        self.text_count += 1;
        format!("text{}", self.text_count)
    }

    /// Gives one field of the record new content, or both if it is absent.
    fn change_record(&mut self, key: &str) -> [String; 2] {
        let mut fields = get_result(&self.keys[key].standing).unwrap_or_else(|| [(); 2].map(|()| self.create_text()));
        fields[usize::from(self.rng.random_bool(0.3))] = self.create_text();
        fields
    }

    fn edit_record(&mut self, editor: &'static str) {
        let key = format!("{}{}", self.prefix, self.rng.random_range(0..KEY_COUNT));
        let record = self.rng.random_bool(0.8).then(|| self.change_record(&key));
        let command = match &record {
            Some([value, title]) => format!("put {key} --value {value} --title {title}"),
            None => format!("delete {key}"),
        };
        self.run_command(editor, &command).unwrap();
        let origin = self.create_origin(editor, None);
        self.keys.get_mut(&key).unwrap().add_edit(&origin, record, None);
    }

    fn run_import(&mut self, editor: &'static str, arguments: &str) -> (Result<Value, String>, Edit) {
        let (import_id, prefix) = (format!("{}-{}", self.create_text(), self.step_versions[0]), &self.prefix);
        let options = format!("--prefix {prefix} --delete-missing --max-delete-percent 100 --import-id {import_id}");
        let result = self.run_command(editor, &format!("import {arguments} {options}"));
        if result.as_ref().is_ok_and(|report| report["import_id"].is_string()) {
            self.import_ids.push((import_id.clone(), editor));
        }
        (result, self.create_origin(editor, Some(&import_id)))
    }

    fn import_feed(&mut self, editor: &'static str) {
        let (mut rows, mut lines) = (BTreeMap::new(), format!("{}\n", create_constant_row(&self.prefix)));
        for key in Vec::from_iter(self.keys.keys().cloned()) {
            let row = match self.rng.random_range(0..3) {
                0 => Some(self.change_record(&key)),
                1 => self.keys[&key].log.choose(&mut self.rng).and_then(|(edit, _)| edit.before.clone()),
                _ => get_result(&self.keys[&key].standing),
            };
            lines.extend(
                row.iter().map(|[value, title]| format!("{}\n", json!({"key": key, "value": value, "title": title}))),
            );
            rows.insert(key, row);
        }
        eprint!("{lines}");
        self.fixture.write_file("feed.jsonl", lines);
        let option = *["", "", "--keep-corrections", "--overwrite-corrections"].choose(&mut self.rng).unwrap();
        let (result, origin) = self.run_import(editor, &format!("feed.jsonl {option}"));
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
            let (row, old_record) = (&rows[key], get_result(&model.standing));
            let indices = [0, 1].into_iter().filter(|&index| get_field(row, index) != get_field(&old_record, index));
            let corrections = Vec::from_iter(indices.filter_map(|index| model.find_correction(index, editor)));
            if is_listed(&report, "confirmed_edits", key) {
                self.outcomes.insert("confirm");
                model.add_edit(&origin, old_record, None);
            } else if records[key] != *row {
                self.outcomes.insert("keep");
                assert!(option != "--overwrite-corrections" && is_listed(&report, "later_edits", key), "{key}");
                let has_reverted_edit = model.log.len() > model.standing.len();
                assert!(!corrections.is_empty() || has_reverted_edit, "{key} has no correction: {model:?}");
            } else if old_record != *row {
                let changes_value = get_field(row, 0) != get_field(&old_record, 0);
                let is_protected = !corrections.is_empty() || (changes_value && model.is_reverted_value(row, editor));
                if is_protected && option != "--overwrite-corrections" {
                    self.outcomes.insert("overwrite");
                    assert!(option.is_empty() && is_listed(&report, "overwritten_edits", key), "{key}: {model:?}");
                    for correction in corrections.into_iter().filter(|edit| edit.editor != editor) {
                        let is_confirmation = |edit: &Edit| {
                            edit.version > correction.version && edit.is_import_of(editor) && edit.before == edit.after
                        };
                        assert!(model.standing.iter().any(is_confirmation), "{key}: {model:?}");
                    }
                }
                model.add_edit(&origin, row.clone(), None);
            }
        }
    }

    fn restore_export(&mut self, editor: &'static str) {
        let Some(&version) = self.export_versions.choose(&mut self.rng) else { return };
        let (result, origin) = self.run_import(editor, &format!("{version}.jsonl --keep-edits-after {version}"));
        let report = result.unwrap();
        for (key, model) in &mut self.keys {
            let record = model.restore_record(version);
            self.outcomes.extend(is_listed(&report, "repeated_edits", key).then_some("repeat"));
            if record != get_result(&model.standing) {
                model.add_edit(&origin, record, None);
            }
        }
    }

    fn revert_edits(&mut self, editor: &'static str) {
        let recent_ids = &self.import_ids[self.import_ids.len().saturating_sub(3)..];
        let import = recent_ids.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.6)).cloned();
        let target_editor = import.as_ref().map_or(*EDITORS.choose(&mut self.rng).unwrap(), |import| import.1);
        let after_version = *self.step_versions.choose(&mut self.rng).unwrap();
        let selection =
            import.as_ref().map_or(format!("--after-version {after_version}"), |import| format_name(&import.0));
        let report = self.run_command(editor, &format!("revert {selection} --editor {target_editor}")).unwrap();
        let own_suffix = format!(":@{target_editor}:{after_version}");
        let is_own_id = |id: &String| id.ends_with(&own_suffix) && id.matches("revert:").count() == 1;
        let is_target = |edit: &Edit| {
            edit.editor == target_editor
                && match &import {
                    Some((import_id, _)) => edit.import_id.as_ref() == Some(import_id),
                    None => edit.version > after_version && !edit.import_id.as_ref().is_some_and(is_own_id),
                }
        };
        let origin = self.create_origin(editor, report["revert_id"].as_str());
        for (key, model) in &mut self.keys {
            let standing = model.undo_edits(is_target);
            let record = get_result(&standing);
            if standing.iter().find(|edit| is_target(edit)).is_some_and(|edit| edit.before != record) {
                self.outcomes.insert("partial revert");
                assert!(is_listed(&report, "later_edits", key), "{key}: {model:?}");
            }
            if record != get_result(&model.standing) {
                self.outcomes.insert(if standing.len() > model.standing.len() { "undo" } else { "revert" });
                model.add_edit(&origin, record, Some(standing));
            }
        }
        self.import_ids.extend(origin.import_id.map(|import_id| (import_id, editor)));
    }

    fn run_step(&mut self) {
        self.step_versions.push(self.version);
        let editor = *EDITORS.choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..13) {
            0..3 => self.edit_record(editor),
            3..7 => self.import_feed(editor),
            7..10 => self.revert_edits(editor),
            10..12 => self.restore_export(editor),
            _ => self.export_records(),
        }
        let expected = self.keys.iter().map(|(key, model)| (key.clone(), get_result(&model.standing)));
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

#[test]
fn no_standing_edit_disappears_unlisted_and_no_reverted_edit_returns_unasked() {
    let fixture = Fixture::new();
    let prefixes = Vec::from_iter((0..SEED_COUNT).map(|seed| format!("seed{seed}/")));
    let rows = prefixes.iter().map(|prefix| format!("{}\n", create_constant_row(prefix)));
    fixture.write_file("table.jsonl", String::from_iter(rows));
    fixture.start_cluster("--import table.jsonl");
    for editor in EDITORS {
        fixture.run_command(&format!("editor add {editor} --output {editor}.toml --config publisher-0/config.toml"));
    }
    let mut outcomes = BTreeSet::new();
    for (seed, prefix) in (0..).zip(prefixes) {
        let mut run = Run {
            fixture: &fixture,
            rng: StdRng::seed_from_u64(seed),
            keys: (0..KEY_COUNT).map(|index| (format!("{prefix}{index}"), KeyModel::default())).collect(),
            prefix,
            import_ids: Vec::new(),
            export_versions: Vec::new(),
            step_versions: Vec::new(),
            version: 0,
            text_count: 0,
            outcomes: &mut outcomes,
        };
        run.export_records();
        (0..STEP_COUNT).for_each(|_| run.run_step());
    }
    let expected = ["confirm", "conflict", "keep", "overwrite", "partial revert", "repeat", "revert", "undo"];
    assert_eq!(outcomes, BTreeSet::from(expected));
}

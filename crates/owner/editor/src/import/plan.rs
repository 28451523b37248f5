//! The difference between a table file and the table.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{
    Action, HexHash, HintChanges, KeyEntry, Operation, UserRecord, compute_content_hash, compute_quota_bytes,
    compute_value_hash,
};
use tpir_protocol::history::LaterEdit;
use tpir_protocol::scope::KeyScope;
use tpir_table::{Declaration, SearchHints, ValueFormat};

use super::keyword_limit::is_near_keyword_limit;
use crate::links::is_markup;
use crate::markup::{UndeclaredMarkup, find_markup};
use crate::table_file::TableRow;
use crate::{ApiClient, ApiError, ReadingOrderCheck, RecordLocation, TableFile};

/// What the history stores for an edit besides the key and the previous value.
const HISTORY_ENTRY_BYTES: u64 = 100;

/// The keys, titles and value hashes of a valid table file.
pub struct ScannedFile {
    pub warnings: Vec<String>,
    records: HashMap<Box<str>, ScannedRecord>,
}

struct ScannedRecord {
    location: RecordLocation,
    title: Option<Box<str>>,
    /// Those that the row has, until [`ScannedFile::new`] adds those that it clears.
    hint_changes: HintChanges,
    declaration_changes: DeclarationChanges,
    /// See [`find_markup`]. `None` if the row sets the format.
    markup: Option<ValueFormat>,
    value_hash: HexHash,
    value_bytes: u32,
    content_bytes: u32,
}

/// By default, an import deletes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct ImportOptions {
    /// Deletes the records whose keys are not in the file.
    pub delete_missing: bool,
    /// Removes the title of each record whose row has none, with the keywords and the rank that the row lacks.
    pub delete_missing_titles: bool,
    /// See [`tpir_protocol::edit::Operation::allow_wider_rows`].
    pub allow_wider_rows: bool,
    /// Also writes the records that are corrected while the import runs.
    pub overwrite_corrections: bool,
}

pub struct ImportPlan {
    /// The version that the file was compared with.
    pub base_version: u64,
    pub counts: ImportCounts,
    /// An estimate of what the history stores for the edits, before compression.
    pub history_bytes: u64,
    pub undeclared_markup: UndeclaredMarkup,
    pub(super) options: ImportOptions,
    pub(super) puts: Vec<PendingEdit>,
    pub(super) deletions: Vec<PendingEdit>,
    pub(super) unchanged_rows: Vec<PendingEdit>,
    pub(super) inheriting_rows: HashMap<Box<str>, InheritingRow>,
    /// The rows that change at most the declaration of their record.
    pub(super) same_content_count: u64,
    /// Unchanged rows that are written to show that the file has a correction.
    pub(super) confirmations: Vec<PendingEdit>,
    /// The net growth of the table that `puts` cause, before compression.
    pub(super) added_bytes: u64,
    /// The first listed key whose record has a title.
    pub(super) titled_key: Option<String>,
    /// The keys of `deletions` whose records are declared as Markdown.
    pub(super) deleted_markdown_keys: HashSet<String>,
    /// The keys whose row or record satisfies [`is_near_keyword_limit`].
    pub(super) long_keyword_keys: HashSet<Box<str>>,
}

/// A row that changes its record's value, and omits a format or a language that the record declares.
pub(super) struct InheritingRow {
    pub value_hash: HexHash,
    pub declaration_changes: DeclarationChanges,
    /// Whether the omitted format is Markdown or HTML.
    pub inherits_markup: bool,
}

/// Numbers of records, by what the import does with them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ImportCounts {
    pub added: u64,
    pub changed: u64,
    pub unchanged: u64,
    pub deleted: u64,
    /// Absent from the file and left in the table.
    pub kept: u64,
    /// Changed or unchanged records that keep a title which their row lacks.
    pub kept_titles: u64,
    /// With `delete_missing_titles`, the records that keep keywords or a rank because the file has no such field.
    pub kept_hints: u64,
}

/// The keys that an import writes, each list sorted.
#[derive(Debug, Default, Serialize)]
pub struct ChangedKeys<'a> {
    pub added: Vec<&'a str>,
    pub changed: Vec<&'a str>,
    pub deleted: Vec<&'a str>,
}

#[derive(Clone)]
pub(super) struct PendingEdit {
    pub key: Box<str>,
    pub source: EditSource,
    pub is_addition: bool,
    /// The length of the key, the title and the value.
    pub content_bytes: u32,
    /// The number of titles that the edit adds to or removes from the search index.
    pub title_change_count: u8,
    /// Whether the edit changes the value of a titled record, and keeps its title and hints.
    pub replaces_indexed_text: bool,
    /// The change of the record's [`compute_quota_bytes`].
    pub added_quota_bytes: i64,
}

#[derive(Clone)]
pub(super) enum EditSource {
    Row(RecordLocation),
    /// A record from the history.
    Record(Box<UserRecord>),
    /// A row with the declaration that the history gives it.
    RestoredRow(RecordLocation, Declaration),
    /// See [`Action::Declare`].
    Declaration {
        changes: DeclarationChanges,
        keep_declared: bool,
    },
    Deletion,
}

impl ScannedFile {
    /// Validates and hashes every record. `report_progress` receives the offset reached in the file.
    pub fn new(file: &TableFile, max_value_bytes: u32, report_progress: impl Fn(u64)) -> Result<Self> {
        let mut records = HashMap::new();
        let mut order_check = ReadingOrderCheck::default();
        let summary = file.scan_rows(max_value_bytes, |location, TableRow { record, declaration_changes, .. }| {
            let declaration = declaration_changes.apply_to(Default::default());
            order_check.check_value(&String::from_utf8_lossy(&record.key), &record.value, declaration);
            let scanned_record = ScannedRecord {
                location,
                title: record.title.as_deref().map(Box::from),
                hint_changes: file.get_hint_changes(record.hints),
                declaration_changes,
                markup: declaration_changes.format.is_none().then(|| find_markup(&record.value)).flatten(),
                value_hash: compute_value_hash(&record.value),
                value_bytes: record.value.len() as u32,
                content_bytes: (record.key.len() + record.title.as_ref().map_or(0, String::len) + record.value.len())
                    as u32,
            };
            records.insert(String::from_utf8_lossy(&record.key).into(), scanned_record);
            report_progress(location.offset());
        })?;
        // Any row may be the first with a keywords or rank field.
        for record in records.values_mut() {
            record.hint_changes = file.get_hint_changes(record.hint_changes.apply_to(&SearchHints::default()));
        }
        Ok(Self { warnings: [summary.warnings, order_check.into_warnings()].concat(), records })
    }

    /// Fails if a key is outside `scope`, which the error calls `scope_name`.
    pub fn check_scope(&self, scope: &KeyScope, scope_name: &str) -> Result<()> {
        let outside_keys = self.records.keys().filter(|key| !scope.contains_key(key.as_bytes()));
        let Some(key) = outside_keys.clone().min() else { return Ok(()) };
        let (key_count, prefixes) = (outside_keys.count(), scope.get_prefixes());
        bail!("{key_count} keys of the file, such as {key:?}, are outside {scope_name} {prefixes:?}")
    }
}

impl ImportPlan {
    /// Compares `file` with the table's newest version. Writes nothing.
    pub async fn new(client: &ApiClient, file: ScannedFile, options: ImportOptions) -> Result<Self, ApiError> {
        let mut records = file.records;
        let (mut counts, mut puts, mut deletions) = (ImportCounts::default(), Vec::new(), Vec::new());
        let (mut written_bytes, mut replaced_bytes, mut deleted_bytes) = (0, 0, 0);
        let (mut unchanged_rows, mut same_content_count) = (Vec::new(), 0);
        let (mut undeclared_markup, mut inheriting_rows) = (UndeclaredMarkup::default(), HashMap::new());
        let (mut titled_key, mut deleted_markdown_keys) = (None, HashSet::new());
        let has_long_keywords =
            |record: &ScannedRecord| record.hint_changes.keywords.as_deref().is_some_and(is_near_keyword_limit);
        let long_keyword_rows = records.iter().filter(|(_, record)| has_long_keywords(record));
        let mut long_keyword_keys = HashSet::from_iter(long_keyword_rows.map(|(key, _)| key.clone()));
        let mut entries = client.list_keys().await?;
        while let Some(entry) = entries.next().await? {
            titled_key = titled_key.or_else(|| has_title(&entry).then(|| entry.key.clone()));
            long_keyword_keys.extend(is_near_keyword_limit(&entry.keywords).then(|| entry.key.as_str().into()));
            match records.remove_entry(entry.key.as_str()) {
                Some((key, record)) => {
                    undeclared_markup.add_value(&key, record.markup.filter(|_| entry.declaration.format.is_none()));
                    let is_title_kept = record.title.is_none() && has_title(&entry) && !options.delete_missing_titles;
                    counts.kept_titles += u64::from(is_title_kept);
                    counts.kept_hints += u64::from(options.delete_missing_titles && record.keeps_hints(&entry));
                    let title_change_count = match record.count_title_changes(Some(&entry)) {
                        count if count > 0 && !is_title_kept => count,
                        _ => 2 * u8::from(record.changes_hints(&entry, options)),
                    };
                    let is_content_unchanged = record.value_hash == entry.value_hash && title_change_count == 0;
                    same_content_count += u64::from(is_content_unchanged);
                    if is_content_unchanged
                        && record.declaration_changes.apply_to(entry.declaration) == entry.declaration
                    {
                        counts.unchanged += 1;
                        unchanged_rows.push(record.to_edit(key, 0));
                        continue;
                    }
                    counts.changed += 1;
                    let ScannedRecord { value_hash, declaration_changes, .. } = record;
                    if value_hash != entry.value_hash
                        && declaration_changes.apply_to(entry.declaration)
                            != declaration_changes.apply_to(Declaration::default())
                    {
                        let inherits_markup =
                            declaration_changes.format.is_none() && is_markup(entry.declaration.format);
                        inheriting_rows
                            .insert(key.clone(), InheritingRow { value_hash, declaration_changes, inherits_markup });
                    }
                    written_bytes += u64::from(record.value_bytes);
                    replaced_bytes += entry.value_bytes;
                    let added_quota_bytes =
                        record.measure_quota_bytes(&key, Some(&entry), options) - measure_entry(&entry);
                    let replaces_indexed_text = !is_content_unchanged && title_change_count == 0 && has_title(&entry);
                    puts.push(PendingEdit {
                        added_quota_bytes,
                        replaces_indexed_text,
                        ..record.to_edit(key, title_change_count)
                    });
                }
                None if options.delete_missing => {
                    counts.deleted += 1;
                    deleted_bytes += entry.value_bytes;
                    let is_markdown = entry.declaration.format == Some(ValueFormat::Markdown);
                    deleted_markdown_keys.extend(is_markdown.then(|| entry.key.clone()));
                    deletions.push(PendingEdit {
                        content_bytes: entry.key.len() as u32,
                        title_change_count: has_title(&entry).into(),
                        added_quota_bytes: -measure_entry(&entry),
                        key: entry.key.into(),
                        source: EditSource::Deletion,
                        is_addition: false,
                        replaces_indexed_text: false,
                    });
                }
                None => counts.kept += 1,
            }
        }
        for (key, record) in records {
            counts.added += 1;
            undeclared_markup.add_value(&key, record.markup);
            written_bytes += u64::from(record.content_bytes);
            let added_quota_bytes = record.measure_quota_bytes(&key, None, options);
            let edit = record.to_edit(key, record.count_title_changes(None));
            puts.push(PendingEdit { is_addition: true, added_quota_bytes, ..edit });
        }
        let entry_bytes: u64 = puts.iter().chain(&deletions).map(|edit| estimate_history_bytes(&edit.key)).sum();
        Ok(Self {
            history_bytes: entry_bytes + replaced_bytes + deleted_bytes,
            base_version: entries.version,
            counts,
            undeclared_markup,
            options,
            puts,
            deletions,
            unchanged_rows,
            inheriting_rows,
            same_content_count,
            confirmations: Vec::new(),
            added_bytes: written_bytes.saturating_sub(replaced_bytes),
            titled_key,
            deleted_markdown_keys,
            long_keyword_keys,
        })
    }

    pub fn has_writes(&self) -> bool {
        self.counts.count_edits() > 0 || !self.confirmations.is_empty()
    }

    pub fn list_changed_keys(&self) -> ChangedKeys<'_> {
        let mut keys = ChangedKeys::default();
        for put in &self.puts {
            if put.is_addition { &mut keys.added } else { &mut keys.changed }.push(&put.key);
        }
        keys.deleted.extend(self.deletions.iter().map(|deletion| &*deletion.key));
        [&mut keys.added, &mut keys.changed, &mut keys.deleted].into_iter().for_each(|list| list.sort_unstable());
        keys
    }

    /// Leaves the records of `later_edits` as they are. Returns those of their keys that were planned.
    pub fn remove_edits(&mut self, later_edits: &[LaterEdit]) -> HashSet<Box<str>> {
        let keys = HashSet::<&str>::from_iter(later_edits.iter().map(|edit| &*edit.key));
        let mut removed_keys = HashSet::new();
        for edits in [&mut self.puts, &mut self.deletions] {
            for edit in edits.extract_if(.., |edit| keys.contains(&*edit.key)) {
                *self.counts.get_count_mut(&edit) -= 1;
                removed_keys.insert(edit.key);
            }
        }
        removed_keys
    }

    pub(super) fn add_edit(&mut self, edit: PendingEdit) {
        *self.counts.get_count_mut(&edit) += 1;
        if let EditSource::Deletion = edit.source { &mut self.deletions } else { &mut self.puts }.push(edit);
    }

    pub(super) fn list_edits(&self) -> impl Iterator<Item = &PendingEdit> {
        self.puts.iter().chain(&self.deletions)
    }
}

impl PendingEdit {
    /// Returns an edit of an existing record that costs nothing.
    pub fn new(key: Box<str>, source: EditSource) -> Self {
        Self {
            key,
            source,
            is_addition: false,
            content_bytes: 0,
            title_change_count: 0,
            replaces_indexed_text: false,
            added_quota_bytes: 0,
        }
    }

    /// `file` is needed for a row.
    pub fn build_operation(&self, file: Option<&TableFile>, options: ImportOptions) -> Result<Operation> {
        let build_put = |location| {
            let file = file.context("the edit is a row, but there is no file")?;
            let TableRow { record, declaration_changes, .. } = file.read_row(location)?;
            let operation = match record.title {
                None if !options.delete_missing_titles => Operation::put_value(&*self.key, record.value),
                title => Operation::put(&*self.key, title, record.value),
            };
            anyhow::Ok(operation.with_hints(file.get_hint_changes(record.hints)).with_declaration(declaration_changes))
        };
        Ok(match self.source {
            EditSource::Row(location) => build_put(location)?,
            EditSource::RestoredRow(location, declaration) => {
                build_put(location)?.with_declaration(DeclarationChanges::replace_with(declaration))
            }
            EditSource::Record(ref record) => Operation::put_exact(UserRecord::clone(record)),
            EditSource::Declaration { changes, keep_declared } => {
                Operation::new(&*self.key, Action::Declare { declaration: changes, keep_declared })
            }
            EditSource::Deletion => Operation::delete(&*self.key),
        })
    }
}

impl ImportCounts {
    pub(super) fn get_count_mut(&mut self, edit: &PendingEdit) -> &mut u64 {
        match edit.source {
            EditSource::Deletion => &mut self.deleted,
            _ if edit.is_addition => &mut self.added,
            _ => &mut self.changed,
        }
    }

    pub fn count_edits(&self) -> u64 {
        self.added + self.changed + self.deleted
    }

    pub fn count_existing_records(&self) -> u64 {
        self.changed + self.unchanged + self.deleted + self.kept
    }
}

impl ScannedRecord {
    fn has_same_title(&self, entry: &KeyEntry) -> bool {
        compute_content_hash(self.title.as_deref(), &get_hints(entry), entry.value_hash) == entry.content_hash
    }

    /// Returns the hints of the record after this row has replaced `entry`.
    fn resolve_hints(&self, entry: Option<&KeyEntry>, options: ImportOptions) -> SearchHints {
        let removes_title = self.title.is_none() && options.delete_missing_titles;
        self.hint_changes.apply_to(&entry.filter(|_| !removes_title).map(get_hints).unwrap_or_default())
    }

    fn changes_hints(&self, entry: &KeyEntry, options: ImportOptions) -> bool {
        self.resolve_hints(Some(entry), options) != get_hints(entry)
    }

    /// Includes the fields that the row inherits from `entry`.
    fn measure_quota_bytes(&self, key: &str, entry: Option<&KeyEntry>, options: ImportOptions) -> i64 {
        let kept_title_bytes = entry.filter(|_| !options.delete_missing_titles).map_or(0, |entry| entry.title_bytes);
        let title_bytes = self.title.as_deref().map_or(kept_title_bytes as usize, str::len);
        compute_quota_bytes(
            key.len(),
            title_bytes,
            &self.resolve_hints(entry, options).keywords,
            self.value_bytes as usize,
        )
    }

    fn keeps_hints(&self, entry: &KeyEntry) -> bool {
        let [kept_hints, own_hints] =
            [get_hints(entry), SearchHints::default()].map(|hints| self.hint_changes.apply_to(&hints));
        self.title.is_some() && kept_hints != own_hints
    }

    fn count_title_changes(&self, replaced_entry: Option<&KeyEntry>) -> u8 {
        match replaced_entry {
            Some(entry) if self.has_same_title(entry) => 0,
            _ => u8::from(replaced_entry.is_some_and(has_title)) + u8::from(self.title.is_some()),
        }
    }

    fn to_edit(&self, key: Box<str>, title_change_count: u8) -> PendingEdit {
        let edit = PendingEdit::new(key, EditSource::Row(self.location));
        PendingEdit { content_bytes: self.content_bytes, title_change_count, ..edit }
    }
}

/// Returns what the history stores for an edit of `key` besides the previous value.
pub(super) fn estimate_history_bytes(key: &str) -> u64 {
    key.len() as u64 + HISTORY_ENTRY_BYTES
}

fn measure_entry(entry: &KeyEntry) -> i64 {
    compute_quota_bytes(entry.key.len(), entry.title_bytes as usize, &entry.keywords, entry.value_bytes as usize)
}

fn has_title(entry: &KeyEntry) -> bool {
    compute_content_hash(None, &get_hints(entry), entry.value_hash) != entry.content_hash
}

pub(super) fn get_hints(entry: &KeyEntry) -> SearchHints {
    SearchHints { keywords: entry.keywords.clone(), rank: entry.rank }
}

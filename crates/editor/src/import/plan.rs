//! The difference between a table file and the table.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use serde::Serialize;
use tpir_protocol::edit::{
    HexHash, HintChanges, KeyEntry, MAX_OPERATION_COUNT, compute_content_hash, compute_value_hash,
};
use tpir_protocol::history::{LaterEdit, LaterEditsRequest};
use tpir_protocol::scope::KeyScope;
use tpir_table::SearchHints;

use crate::{ApiClient, ApiError, RecordLocation, TableFile};

/// The keys, titles and value hashes of a valid table file.
pub struct ScannedFile {
    pub warnings: Vec<String>,
    records: HashMap<Box<str>, ScannedRecord>,
}

struct ScannedRecord {
    location: RecordLocation,
    title: Option<Box<str>>,
    hint_changes: HintChanges,
    value_hash: HexHash,
    value_bytes: u32,
    content_bytes: u32,
}

/// By default, an import deletes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct ImportOptions {
    /// Deletes the records whose keys are not in the file.
    pub delete_missing: bool,
    /// Removes the title, the keywords and the rank of each record whose row lacks them.
    pub delete_missing_titles: bool,
    /// See [`tpir_protocol::edit::Operation::allow_wider_rows`].
    pub allow_wider_rows: bool,
}

pub struct ImportPlan {
    /// The version that the file was compared with.
    pub base_version: u64,
    pub counts: ImportCounts,
    pub(super) options: ImportOptions,
    pub(super) puts: Vec<PendingEdit>,
    pub(super) deletions: Vec<PendingEdit>,
    /// The net growth of the table that `puts` cause, before compression.
    pub(super) added_bytes: u64,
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
}

/// The keys that an import writes, each list sorted.
#[derive(Debug, Default, Serialize)]
pub struct ChangedKeys<'a> {
    pub added: Vec<&'a str>,
    pub changed: Vec<&'a str>,
    pub deleted: Vec<&'a str>,
}

pub(super) struct PendingEdit {
    pub key: Box<str>,
    /// `None` deletes the key.
    pub location: Option<RecordLocation>,
    pub is_addition: bool,
    /// The length of the key, the title and the value.
    pub content_bytes: u32,
    /// The number of titles that the edit adds to or removes from the search index.
    pub title_change_count: u8,
}

impl ScannedFile {
    /// Validates and hashes every record. `report_progress` receives the offset reached in the file.
    pub fn new(file: &TableFile, max_value_bytes: u32, report_progress: impl Fn(u64)) -> Result<Self> {
        let mut records = HashMap::new();
        let summary = file.scan(max_value_bytes, |location, record| {
            let scanned_record = ScannedRecord {
                location,
                title: record.title.as_deref().map(Box::from),
                hint_changes: file.get_hint_changes(record.hints),
                value_hash: compute_value_hash(&record.value),
                value_bytes: record.value.len() as u32,
                content_bytes: (record.key.len() + record.title.as_ref().map_or(0, String::len) + record.value.len())
                    as u32,
            };
            records.insert(String::from_utf8_lossy(&record.key).into(), scanned_record);
            report_progress(location.offset());
        })?;
        Ok(Self { warnings: summary.warnings, records })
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
        let (mut written_bytes, mut replaced_bytes) = (0, 0);
        let mut entries = client.list_keys().await?;
        while let Some(entry) = entries.next().await? {
            match records.remove_entry(entry.key.as_str()) {
                Some((key, record)) => {
                    let is_title_kept = record.title.is_none() && has_title(&entry) && !options.delete_missing_titles;
                    counts.kept_titles += u64::from(is_title_kept);
                    let title_change_count = match record.count_title_changes(Some(&entry)) {
                        count if count > 0 && !is_title_kept => count,
                        _ => 2 * u8::from(record.changes_hints(&entry, options)),
                    };
                    if record.value_hash == entry.value_hash && title_change_count == 0 {
                        counts.unchanged += 1;
                        continue;
                    }
                    counts.changed += 1;
                    written_bytes += u64::from(record.value_bytes);
                    replaced_bytes += entry.value_bytes;
                    puts.push(record.to_edit(key, title_change_count));
                }
                None if options.delete_missing => {
                    counts.deleted += 1;
                    deletions.push(PendingEdit {
                        content_bytes: entry.key.len() as u32,
                        title_change_count: has_title(&entry).into(),
                        key: entry.key.into(),
                        location: None,
                        is_addition: false,
                    });
                }
                None => counts.kept += 1,
            }
        }
        for (key, record) in records {
            counts.added += 1;
            written_bytes += u64::from(record.content_bytes);
            puts.push(PendingEdit { is_addition: true, ..record.to_edit(key, record.count_title_changes(None)) });
        }
        Ok(Self {
            base_version: entries.version,
            counts,
            options,
            puts,
            deletions,
            added_bytes: written_bytes.saturating_sub(replaced_bytes),
        })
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

    /// Removes the keys that were edited after `after_version` other than by an import, and returns those edits.
    /// Fails if the history has a gap after that version.
    pub async fn keep_later_edits(&mut self, client: &ApiClient, after_version: u64) -> Result<Vec<LaterEdit>> {
        let mut later_edits = Vec::new();
        for edits in [&self.puts, &self.deletions].into_iter().flat_map(|edits| edits.chunks(MAX_OPERATION_COUNT)) {
            let keys = edits.iter().map(|edit| edit.key.to_string()).collect();
            let reply =
                client.find_later_edits(&LaterEditsRequest { keys, after_version, ..Default::default() }).await?;
            if let Some(gap) = reply.gaps.last() {
                bail!(
                    "the history lacks edits between versions {} and {}, so corrections after version {after_version} cannot all be found",
                    gap.after_version,
                    gap.before_version
                );
            }
            later_edits.extend(reply.later_edits);
        }
        let kept_keys = HashSet::<&str>::from_iter(later_edits.iter().map(|edit| &*edit.key));
        self.puts.retain(|put| !kept_keys.contains(&*put.key));
        self.deletions.retain(|deletion| !kept_keys.contains(&*deletion.key));
        self.counts.added = self.puts.iter().filter(|put| put.is_addition).count() as u64;
        self.counts.changed = self.puts.len() as u64 - self.counts.added;
        self.counts.deleted = self.deletions.len() as u64;
        later_edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        Ok(later_edits)
    }
}

impl ImportOptions {
    /// Adds the removal of the hints that a row lacks, if these options ask for it.
    pub(super) fn complete_hint_changes(self, mut changes: HintChanges) -> HintChanges {
        if self.delete_missing_titles {
            changes.keywords.get_or_insert_default();
            changes.rank.get_or_insert_default();
        }
        changes
    }
}

impl ImportCounts {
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

    fn changes_hints(&self, entry: &KeyEntry, options: ImportOptions) -> bool {
        let old_hints = get_hints(entry);
        options.complete_hint_changes(self.hint_changes.clone()).apply_to(&old_hints) != old_hints
    }

    fn count_title_changes(&self, replaced_entry: Option<&KeyEntry>) -> u8 {
        match replaced_entry {
            Some(entry) if self.has_same_title(entry) => 0,
            _ => u8::from(replaced_entry.is_some_and(has_title)) + u8::from(self.title.is_some()),
        }
    }

    fn to_edit(&self, key: Box<str>, title_change_count: u8) -> PendingEdit {
        PendingEdit {
            key,
            location: Some(self.location),
            is_addition: false,
            content_bytes: self.content_bytes,
            title_change_count,
        }
    }
}

fn has_title(entry: &KeyEntry) -> bool {
    compute_content_hash(None, &get_hints(entry), entry.value_hash) != entry.content_hash
}

fn get_hints(entry: &KeyEntry) -> SearchHints {
    SearchHints { keywords: entry.keywords.clone(), rank: entry.rank }
}

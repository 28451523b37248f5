//! Consistent reads of the history up to one version. All calls block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use anyhow::{Context, Result};
use redb::{ReadTransaction, ReadableTable};
use tpir_protocol::edit::UserRecord;
use tpir_protocol::history::{EditNote, HistoryGap, HistoryReply, ImportList, ImportSummary, PastEdit};

use super::batch::{BatchHeader, Chunk, HistoryBatch, ImportPart};
use super::progress::ReadProgress;
use super::tables::{ChunkId, Tables, read_headers};
use crate::checked_value::decode_value;

/// A page of a key's history ends with the version that reaches either limit.
const PAGE_EDIT_COUNT: usize = 100;
const PAGE_BYTES: usize = 1 << 20;
const MAX_LISTED_IMPORT_COUNT: usize = 1000;

pub struct HistoryReader {
    pub version: u64,
    /// That of the manifest of `version`.
    pub(super) request_count: u64,
    pub(super) tables: Tables<ReadTransaction>,
    pub progress: Arc<ReadProgress>,
}

/// A request of an import, with the fields of its batch.
pub(super) struct LocatedPart {
    pub part: ImportPart,
    pub batch: u64,
    pub version: u64,
    pub unix_time_ms: u64,
}

impl LocatedPart {
    pub fn get_first_chunk_id(&self) -> ChunkId {
        (self.batch, self.part.chunk_indices.start)
    }
}

impl HistoryReader {
    pub(super) fn open(transaction: &ReadTransaction, version: u64, request_count: u64) -> Result<Self> {
        Ok(Self { version, request_count, tables: Tables::open(transaction)?, progress: Arc::default() })
    }

    /// Returns one page of the edits of `key`.
    pub fn read_key_history(&self, key: &str, before_version: Option<u64>) -> Result<HistoryReply> {
        let (mut edits, mut byte_count, mut next_before_version) = (Vec::<PastEdit>::new(), 0, None);
        self.visit_entries(&[key], 0..before_version.unwrap_or(u64::MAX), |_, origin, entry| {
            let is_full = edits.len() >= PAGE_EDIT_COUNT || byte_count >= PAGE_BYTES;
            if let Some(last) = edits.last().filter(|last| is_full && last.origin.version != origin.version) {
                next_before_version = Some(last.origin.version);
                return ControlFlow::Break(());
            }
            byte_count += entry.estimate_bytes();
            let previous = entry.previous.map(|record| UserRecord::new(entry.key, record));
            edits.push(PastEdit { origin: origin.clone(), previous, content_hash: entry.content_hash });
            ControlFlow::Continue(())
        })?;
        Ok(HistoryReply { version: self.version, edits, next_before_version, gaps: self.list_gaps_after(0)? })
    }

    /// Returns the keys that imports deleted after `after_version`.
    pub fn list_deleted_keys(&self, after_version: u64) -> Result<BTreeSet<String>> {
        let mut keys = BTreeSet::new();
        for header in self.list_headers(0..u64::MAX)?.rev() {
            let header = header?;
            self.progress.record_step()?;
            if header.version <= after_version {
                break;
            }
            let parts = header.import_parts.into_iter().filter(|part| part.deleted > 0);
            for chunk_index in parts.flat_map(|part| part.chunk_indices) {
                let Some(chunk) = self.find_chunk((header.requests.start, chunk_index))? else { continue };
                let deletions = chunk.decode_entries()?.into_iter().filter(|entry| entry.content_hash.is_none());
                keys.extend(deletions.map(|entry| entry.key));
            }
        }
        Ok(keys)
    }

    /// Lists all imports, or only those of `editor`.
    pub fn list_imports(&self, editor: Option<&str>) -> Result<ImportList> {
        let (mut imports, mut min_id) = (Vec::new(), String::new());
        while let Some(item) = self.tables.import_parts.range((&*min_id, 0, 0)..)?.next() {
            let import_id = item?.0.value().0.to_owned();
            let parts_by_editor = self.read_imports(&import_id)?.into_values();
            let summaries =
                parts_by_editor.filter_map(|parts| Some((summarize_import(&parts)?, parts[0].get_first_chunk_id())));
            imports.extend(summaries.filter(|(import, _)| editor.is_none() || import.editor.as_deref() == editor));
            min_id = import_id + "\0";
        }
        imports.sort_by_key(|(import, _)| Reverse(import.last_version));
        let omitted_count = imports.len().saturating_sub(MAX_LISTED_IMPORT_COUNT) as u64;
        imports.truncate(MAX_LISTED_IMPORT_COUNT);
        let add_note = |(import, chunk_id): (ImportSummary, ChunkId)| {
            let note = self.find_chunk(chunk_id)?.context("a history chunk is missing")?.decode_note()?;
            Ok(ImportSummary { note, ..import })
        };
        let imports = imports.into_iter().map(add_note).collect::<Result<_>>()?;
        Ok(ImportList { imports, omitted_count, gaps: self.list_gaps_after(0)? })
    }

    /// Returns the gaps that may hold a request of a later version than `version`.
    pub(super) fn list_gaps_after(&self, version: u64) -> Result<Vec<HistoryGap>> {
        let gaps = self.list_gaps()?.into_iter().map(|(_, gap)| gap);
        Ok(gaps.filter(|gap| gap.before_version - 1 > version).collect())
    }

    /// Returns each gap with its range of requests, oldest first.
    pub(super) fn list_gaps(&self) -> Result<Vec<(Range<u64>, HistoryGap)>> {
        let mut successors = Vec::new();
        for item in self.tables.run_starts.range(..self.request_count)? {
            successors.extend(self.find_header(item?.0.value())?.map(|header| (header.requests.start, header.version)));
        }
        successors.push((self.request_count, self.version + 1));
        let mut gaps = Vec::new();
        for (end, before_version) in successors {
            let mut predecessors = self.list_headers(0..end)?.rev();
            let predecessor = predecessors.next().transpose()?;
            let (start, after_version) = predecessor.map_or((0, 0), |header| (header.requests.end, header.version));
            if start < end {
                let before_version = self.bound_gap(end, before_version)?;
                gaps.push((start..end, HistoryGap { after_version, before_version, request_count: end - start }));
            }
        }
        Ok(gaps)
    }

    /// Returns the newest batches that overlap `requests`, until they exceed `max_bytes`.
    pub(super) fn read_batches(&self, requests: Range<u64>, max_bytes: usize) -> Result<Vec<HistoryBatch>> {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        for header in self.list_headers(0..requests.end)?.rev() {
            let header = header?;
            if byte_count >= max_bytes || header.requests.end <= requests.start {
                break;
            }
            let batch = self.tables.read_batch(header)?;
            byte_count += size_of_val(&batch) + batch.count_bytes();
            batches.push(batch);
        }
        Ok(batches)
    }

    /// Returns the size of the stored batches that hold a part of the import.
    pub fn count_import_bytes(&self, import_id: &str, editor: Option<&str>) -> Result<u64> {
        Ok(self.tables.import_bytes.get((import_id, editor))?.map_or(0, |stored| stored.value()))
    }

    /// Includes the edits that precede the stored ones.
    pub(super) fn count_import_edits(&self, import_id: &str, editor: Option<&str>) -> Result<u64> {
        for located in self.list_import_parts(import_id)?.rev() {
            let LocatedPart { part, .. } = located?;
            if part.editor.as_deref() == editor {
                return Ok(part.preceding_count + part.count_edits());
            }
        }
        Ok(0)
    }

    /// Returns the parts of the imports with `import_id`, by editor.
    pub(super) fn read_imports(&self, import_id: &str) -> Result<BTreeMap<Option<String>, Vec<LocatedPart>>> {
        let mut imports = BTreeMap::<_, Vec<_>>::new();
        for located in self.list_import_parts(import_id)? {
            let located = located?;
            imports.entry(located.part.editor.clone()).or_default().push(located);
        }
        Ok(imports)
    }

    pub(super) fn find_chunk(&self, chunk_id: ChunkId) -> Result<Option<Chunk>> {
        self.tables.chunks.get(chunk_id)?.map(|value| decode_value(value.value())).transpose()
    }

    fn list_import_parts(&self, import_id: &str) -> Result<impl DoubleEndedIterator<Item = Result<LocatedPart>>> {
        let items = self.tables.import_parts.range((import_id, 0, 0)..(import_id, self.request_count, 0))?;
        let locate_part = |(_, batch, part_index): (&str, u64, u32)| {
            let Some(header) = self.find_header(batch)? else { return Ok(None) };
            let part = header.import_parts.into_iter().nth(part_index as usize).context("an import part is missing")?;
            Ok(Some(LocatedPart { part, batch, version: header.version, unix_time_ms: header.unix_time_ms }))
        };
        Ok(items.map(move |item| locate_part(item?.0.value())).filter_map(Result::transpose))
    }

    pub(super) fn find_header(&self, batch: u64) -> Result<Option<BatchHeader>> {
        self.list_headers(batch..batch + 1)?.next().transpose()
    }

    /// Omits the batches that this reader's version does not include.
    pub(super) fn list_headers(
        &self,
        starts: Range<u64>,
    ) -> Result<impl DoubleEndedIterator<Item = Result<BatchHeader>>> {
        let is_newer = |header: &BatchHeader| header.requests.end > self.request_count || header.version > self.version;
        let headers = read_headers(&self.tables.headers, starts)?.map(|stored| Ok(stored?.header));
        Ok(headers.filter(move |header| !header.as_ref().is_ok_and(is_newer)))
    }
}

/// Returns `None` if there are no `parts`. Omits the note.
pub(super) fn summarize_import(parts: &[LocatedPart]) -> Option<ImportSummary> {
    let (first, last) = (parts.first()?, parts.last()?);
    let sum_parts = |count: fn(&ImportPart) -> u64| parts.iter().map(|located| count(&located.part)).sum();
    let edit_count = last.part.preceding_count + last.part.count_edits();
    Some(ImportSummary {
        import_id: first.part.import_id.clone(),
        editor: first.part.editor.clone(),
        unix_time_ms: first.unix_time_ms,
        first_version: first.version,
        last_version: last.version,
        added: sum_parts(|part| part.added),
        changed: sum_parts(|part| part.changed),
        deleted: sum_parts(|part| part.deleted),
        missing: edit_count.saturating_sub(sum_parts(ImportPart::count_edits)),
        note: EditNote::default(),
    })
}

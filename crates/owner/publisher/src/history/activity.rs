//! The edits of one editor. No index holds them, so each page reads a range of all editors' chunks. Blocks.

use std::ops::Range;

use anyhow::Result;
use redb::ReadableTable;
use tpir_protocol::edit::ErrorReply;
use tpir_protocol::history::{ActivityReply, ActivityRequest, ChangeKind, EditOrigin, KeyActivity};
use tpir_protocol::scope::KeyScope;

use super::batch::Entry;
use super::reader::HistoryReader;
use super::selection::Selection;
use super::tables::ChunkId;
use crate::rejection::create_invalid_error;

/// A page ends with the chunk that reaches one of these limits.
const PAGE_EDIT_COUNT: usize = 2000;
const PAGE_BYTES: usize = 4 << 20;
const PAGE_SCANNED_BYTES: usize = 64 << 20;
/// What reading a chunk costs besides its content.
const CHUNK_OVERHEAD_BYTES: usize = 1024;

pub(super) struct EntryPage {
    pub chunks: Vec<(ChunkId, EditOrigin, Vec<Entry>)>,
    /// Names the first chunk that was not read.
    pub next_cursor: Option<String>,
}

impl HistoryReader {
    pub fn read_activity(
        &self,
        request: &ActivityRequest,
        scope: &KeyScope,
    ) -> Result<Result<ActivityReply, ErrorReply>> {
        let selection = Selection::for_editor(&request.editor, request.after_version, request.before_version);
        let (selection, cursor) = match selection.and_then(|selection| Ok((selection, parse_cursor(&request.cursor)?)))
        {
            Ok(parsed) => parsed,
            Err(error) => return Ok(Err(error)),
        };
        let Range { start, end } = self.find_chunk_range(&selection.versions)?;
        let end = cursor.map_or(end, |(batch, index)| end.min((batch, index.saturating_add(1))));
        let page = self.read_entry_page(self.list_chunk_ids(start..end)?.rev(), |origin| selection.contains(origin))?;
        let mut edits = Vec::new();
        for (_, origin, entries) in page.chunks {
            let entries = entries.into_iter().rev().filter(|entry| scope.contains_key(entry.key.as_bytes()));
            edits.extend(entries.map(|Entry { key, previous, content_hash, .. }| KeyActivity {
                key,
                change: ChangeKind::new(previous.is_some(), content_hash),
                origin: origin.clone(),
            }));
        }
        let mut gaps = self.list_gaps_after(request.after_version)?;
        gaps.retain(|gap| gap.after_version + 1 < selection.versions.end);
        Ok(Ok(ActivityReply { version: self.version, edits, next_cursor: page.next_cursor, gaps }))
    }

    /// Reads the first of `chunk_ids`, and returns the entries of those that pass `is_selected`.
    pub(super) fn read_entry_page(
        &self,
        mut chunk_ids: impl Iterator<Item = Result<ChunkId>>,
        is_selected: impl Fn(&EditOrigin) -> bool,
    ) -> Result<EntryPage> {
        let (mut chunks, mut edit_count, mut byte_count, mut scanned_bytes) = (Vec::new(), 0, 0, 0);
        while edit_count < PAGE_EDIT_COUNT
            && byte_count < PAGE_BYTES
            && scanned_bytes < PAGE_SCANNED_BYTES
            && let Some(chunk_id) = chunk_ids.next().transpose()?
        {
            self.progress.record_step()?;
            let Some((header, chunk)) = self.find_header(chunk_id.0)?.zip(self.find_chunk(chunk_id)?) else { continue };
            let origin = chunk.decode_origin(&header)?;
            scanned_bytes += chunk.count_bytes() + CHUNK_OVERHEAD_BYTES;
            if is_selected(&origin) {
                let entries = chunk.decode_entries()?;
                edit_count += entries.len();
                byte_count += entries.iter().map(Entry::estimate_bytes).sum::<usize>();
                chunks.push((chunk_id, origin, entries));
            }
        }
        let next_cursor = chunk_ids.next().transpose()?.map(format_cursor);
        Ok(EntryPage { chunks, next_cursor })
    }

    pub(super) fn list_chunk_ids(
        &self,
        range: Range<ChunkId>,
    ) -> Result<impl DoubleEndedIterator<Item = Result<ChunkId>>> {
        Ok(self.tables.chunks.range(range.start.min(range.end)..range.end)?.map(|item| Ok(item?.0.value())))
    }

    pub(super) fn find_chunk_range(&self, versions: &Range<u64>) -> Result<Range<ChunkId>> {
        Ok((self.find_first_batch(versions.start)?, 0)..(self.find_first_batch(versions.end)?, 0))
    }

    /// Returns the lowest request number from which every batch has at least `min_version`.
    fn find_first_batch(&self, min_version: u64) -> Result<u64> {
        let (mut low, mut high) = (0, self.request_count);
        while low < high {
            let middle = low.midpoint(high);
            match self.list_headers(middle..self.request_count)?.next().transpose()? {
                Some(header) if header.version < min_version => low = middle + 1,
                _ => high = middle,
            }
        }
        Ok(low)
    }
}

pub(super) fn format_cursor((batch, chunk_index): ChunkId) -> String {
    format!("{batch}-{chunk_index}")
}

pub(super) fn parse_cursor(cursor: &Option<String>) -> Result<Option<ChunkId>, ErrorReply> {
    let parse_text = |text: &str| {
        let (batch, chunk_index) = text.split_once('-')?;
        Some((batch.parse().ok()?, chunk_index.parse().ok()?))
    };
    let create_error = || create_invalid_error("cursor is not the next_cursor of a reply");
    cursor.as_deref().map(|text| parse_text(text).ok_or_else(create_error)).transpose()
}

//! Recording the batch of the version that the leader plans.

use std::collections::HashSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_protocol::history::EditNote;
use tpir_table::Record;

use super::batch::{
    Attribution, BatchHeader, Chunk, Entry, HistoryBatch, ImportPart, count_record_bytes, get_unix_time_ms,
};
use super::reader::HistoryReader;
use super::tables::ROW_OVERHEAD_BYTES;

/// The limit on a chunk of several entries, before compression. redb rounds a page up to a power of two, so an
/// incompressible chunk must stay below 32 KiB with its note and header.
const CHUNK_BYTES: usize = 31 << 10;
/// What the encoding and the fingerprint add to [`Entry::estimate_bytes`].
const ENTRY_OVERHEAD_BYTES: usize = 56;
/// The limit on the records that one request replaces or deletes, before compression.
const MAX_REPLACED_BYTES: usize = 96 << 20;
/// A version takes no more requests once its entries have this size before compression.
const FULL_BATCH_BYTES: usize = 16 << 20;
/// Leaves room for the keys and hashes of the last request.
pub const MAX_HISTORY_BATCH_BYTES: usize = FULL_BATCH_BYTES + MAX_REPLACED_BYTES + (16 << 20);

/// The file's pages for an entry have at most this many times its size.
pub const MAX_STORED_SIZE_RATIO: u64 = 2;
/// What a request adds to the file besides its entries: a note, a chunk's header and a batch's header.
const MAX_REQUEST_OVERHEAD_BYTES: u64 = 3 << 10;

/// Collects the batch of a version.
#[derive(Default)]
pub struct Recorder {
    requests: Vec<(Attribution, EditNote, Vec<Entry>)>,
    byte_count: usize,
}

/// Counts what the operations of one request replace, from several threads.
#[derive(Default)]
pub struct ReplacedBytes(AtomicUsize);

impl Recorder {
    pub fn is_full(&self) -> bool {
        self.byte_count >= FULL_BATCH_BYTES
    }

    pub fn list_keys(&self) -> HashSet<&str> {
        self.requests.iter().flat_map(|(.., entries)| entries).map(|entry| &*entry.key).collect()
    }

    /// Returns the size that the batch would have with `entries` in the history's file, without compression.
    pub fn estimate_bytes_with(&self, entries: &[Entry]) -> u64 {
        let entry_count = entries.len() + self.requests.iter().map(|(.., entries)| entries.len()).sum::<usize>();
        let byte_count = self.byte_count + entries.iter().map(Entry::estimate_bytes).sum::<usize>();
        byte_count as u64 + ROW_OVERHEAD_BYTES * entry_count as u64
    }

    /// An editor's request without `entries` gets an empty chunk, by which the batch counts toward its share.
    pub fn add_request(&mut self, mut attribution: Attribution, note: EditNote, entries: Vec<Entry>) {
        if entries.is_empty() && attribution.editor.is_none() {
            return;
        }
        attribution.import_id.take_if(|_| entries.is_empty());
        self.byte_count += entries.iter().map(Entry::estimate_bytes).sum::<usize>();
        self.requests.push((attribution, note, entries));
    }

    /// Compresses the entries. It uses no thread pool, where it would wait behind the compression of queued requests.
    ///
    /// `history` is that of the previous version. Returns `None` if `request_count`, the version's own, is zero.
    pub fn finish(self, history: &HistoryReader, version: u64, request_count: u64) -> Result<Option<HistoryBatch>> {
        let (mut chunks, mut import_parts) = (Vec::new(), Vec::<ImportPart>::new());
        for (attribution, note, entries) in self.requests {
            let first_index = chunks.len() as u32;
            chunks.extend(split_into_chunks(&entries).map(|group| Chunk::encode(&attribution, &note, group)));
            let Attribution { editor, import_id: Some(import_id) } = attribution else { continue };
            let is_same_import = |other: &&ImportPart| other.import_id == import_id && other.editor == editor;
            let preceding_count = match import_parts.iter().rfind(is_same_import) {
                Some(other) => other.preceding_count + other.count_edits(),
                None => history.count_import_edits(&import_id, editor.as_deref())?,
            };
            let puts = entries.iter().filter(|entry| entry.content_hash.is_some());
            let (put_count, added) = (puts.clone().count(), puts.filter(|entry| entry.previous.is_none()).count());
            import_parts.push(ImportPart {
                import_id,
                editor,
                chunk_indices: first_index..chunks.len() as u32,
                preceding_count,
                added: added as u64,
                changed: (put_count - added) as u64,
                deleted: (entries.len() - put_count) as u64,
            });
        }
        let requests = history.request_count..history.request_count + request_count;
        let header = BatchHeader { requests, version, unix_time_ms: get_unix_time_ms(), import_parts };
        Ok((!header.requests.is_empty()).then_some(HistoryBatch { header, chunks }))
    }
}

impl ReplacedBytes {
    pub fn add_record(&self, record: &Record) -> Result<(), ErrorReply> {
        let byte_count = count_record_bytes(record);
        if self.0.fetch_add(byte_count, Ordering::Relaxed) + byte_count <= MAX_REPLACED_BYTES {
            return Ok(());
        }
        let message = format!("the request replaces or deletes more than {MAX_REPLACED_BYTES} bytes of records");
        Err(ErrorReply::new(ErrorCode::TooLarge, message))
    }
}

fn split_into_chunks(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    let count_bytes = |entry: &Entry| entry.estimate_bytes() + ENTRY_OVERHEAD_BYTES;
    let mut chunk_bytes = 0;
    entries
        .chunk_by(move |entry, next| {
            chunk_bytes += count_bytes(entry);
            let does_next_fit = chunk_bytes + count_bytes(next) <= CHUNK_BYTES;
            if !does_next_fit {
                chunk_bytes = 0;
            }
            does_next_fit
        })
        .chain(entries.is_empty().then_some(entries))
}

/// Returns an upper bound on what a request with `entries` adds to the history's file.
pub fn bound_stored_bytes(entries: &[Entry]) -> u64 {
    let entry_bytes = entries.iter().map(|entry| (entry.estimate_bytes() + ENTRY_OVERHEAD_BYTES) as u64);
    MAX_REQUEST_OVERHEAD_BYTES
        + entry_bytes.map(|bytes| MAX_STORED_SIZE_RATIO * bytes + ROW_OVERHEAD_BYTES).sum::<u64>()
}

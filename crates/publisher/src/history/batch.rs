//! The history of one version, as the leader records it and the replicas exchange it.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tpir_protocol::edit::{ErrorCode, ErrorReply, HexHash};
use tpir_protocol::{decode, encode};
use tpir_table::Record;

use super::reader::HistoryReader;

/// A chunk ends with the entry that reaches this size before compression.
const CHUNK_BYTES: usize = 32 << 10;
const COMPRESSION_LEVEL: i32 = 1;
/// The limit on the records that one request replaces or deletes, before compression.
const MAX_REPLACED_BYTES: usize = 96 << 20;
/// A version takes no more requests once its batch has this size.
const FULL_BATCH_BYTES: usize = 16 << 20;
/// Leaves room for the keys and hashes of the last request.
pub const MAX_HISTORY_BATCH_BYTES: usize = FULL_BATCH_BYTES + MAX_REPLACED_BYTES + (16 << 20);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryBatch {
    pub(super) header: BatchHeader,
    pub(super) chunks: Vec<Chunk>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BatchHeader {
    /// From the `request_count` of the previous manifest to that of this version's. Its start identifies the batch.
    pub requests: Range<u64>,
    pub version: u64,
    pub unix_time_ms: u64,
    pub import_parts: Vec<ImportPart>,
}

/// One request of an import.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ImportPart {
    pub import_id: String,
    pub editor: Option<String>,
    pub chunk_indices: Range<u32>,
    /// The number of the import's earlier edits, which shows whether a replica has them all.
    pub preceding_count: u64,
    pub added: u64,
    pub changed: u64,
    pub deleted: u64,
}

/// Entries of one request. They are compressed without a dictionary, so they do not depend on a layout.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub attribution: Attribution,
    /// Of each entry's key, so that a replica indexes the chunk without decompressing it.
    pub fingerprints: Vec<u64>,
    content_bytes: u32,
    frame: Bytes,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribution {
    /// `None` for the owner.
    pub editor: Option<String>,
    pub import_id: Option<String>,
}

/// One operation.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub key: String,
    pub previous: Option<Record>,
    /// That of the new record. `None` for a deletion.
    pub content_hash: Option<HexHash>,
}

/// Collects the batch of a version.
#[derive(Default)]
pub struct Recorder {
    chunks: Vec<Chunk>,
    import_parts: Vec<ImportPart>,
    byte_count: usize,
}

/// Counts what the operations of one request replace, from several threads.
#[derive(Default)]
pub struct ReplacedBytes(AtomicUsize);

impl HistoryBatch {
    pub fn count_bytes(&self) -> usize {
        self.chunks.iter().map(Chunk::count_bytes).sum()
    }
}

impl ImportPart {
    pub fn count_edits(&self) -> u64 {
        self.added + self.changed + self.deleted
    }
}

impl Chunk {
    fn encode(attribution: &Attribution, entries: &[Entry]) -> Self {
        let content = encode(entries);
        let mut frame = Vec::with_capacity(zstd_safe::compress_bound(content.len()));
        zstd_safe::compress(&mut frame, &content, COMPRESSION_LEVEL).expect("the buffer has the worst-case size");
        Self {
            attribution: attribution.clone(),
            fingerprints: entries.iter().map(|entry| compute_fingerprint(&entry.key)).collect(),
            content_bytes: content.len() as u32,
            frame: Bytes::copy_from_slice(&frame),
        }
    }

    pub fn decode_entries(&self) -> Result<Vec<Entry>> {
        let mut content = Vec::with_capacity(self.content_bytes as usize);
        zstd_safe::decompress(&mut content, &self.frame)
            .map_err(|code| anyhow!("cannot decompress a history chunk: {}", zstd_safe::get_error_name(code)))?;
        Ok(decode(&content)?)
    }

    fn count_bytes(&self) -> usize {
        self.frame.len() + size_of_val(&*self.fingerprints)
    }
}

impl Entry {
    pub(super) fn estimate_bytes(&self) -> usize {
        self.key.len() + size_of::<HexHash>() + self.previous.as_ref().map_or(0, count_record_bytes)
    }
}

impl Recorder {
    pub fn is_full(&self) -> bool {
        self.byte_count >= FULL_BATCH_BYTES
    }

    pub fn add_request(&mut self, attribution: Attribution, entries: &[Entry]) {
        let mut chunk_bytes = 0;
        let groups = entries.split_inclusive(|entry| {
            chunk_bytes = if chunk_bytes < CHUNK_BYTES { chunk_bytes } else { 0 } + entry.estimate_bytes();
            chunk_bytes >= CHUNK_BYTES
        });
        let first_index = self.chunks.len();
        self.chunks.par_extend(Vec::from_iter(groups).into_par_iter().map(|group| Chunk::encode(&attribution, group)));
        self.byte_count += self.chunks[first_index..].iter().map(Chunk::count_bytes).sum::<usize>();
        if let Attribution { editor, import_id: Some(import_id) } = attribution {
            let puts = entries.iter().filter(|entry| entry.content_hash.is_some());
            let (put_count, added) = (puts.clone().count(), puts.filter(|entry| entry.previous.is_none()).count());
            self.import_parts.push(ImportPart {
                import_id,
                editor,
                chunk_indices: first_index as u32..self.chunks.len() as u32,
                preceding_count: 0,
                added: added as u64,
                changed: (put_count - added) as u64,
                deleted: (entries.len() - put_count) as u64,
            });
        }
    }

    /// `history` is that of the previous version. Returns `None` for a version without requests.
    pub fn finish(self, history: &HistoryReader, version: u64, request_count: u64) -> Result<Option<HistoryBatch>> {
        let mut import_parts: Vec<ImportPart> = Vec::new();
        for part in self.import_parts {
            let preceding_count = match import_parts.iter().rfind(|other| other.import_id == part.import_id) {
                Some(other) => other.preceding_count + other.count_edits(),
                None => history.count_import_edits(&part.import_id)?,
            };
            import_parts.push(ImportPart { preceding_count, ..part });
        }
        let requests = history.request_count..request_count;
        let header = BatchHeader { requests, version, unix_time_ms: get_unix_time_ms(), import_parts };
        Ok((!header.requests.is_empty()).then_some(HistoryBatch { header, chunks: self.chunks }))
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

fn count_record_bytes(Record { key, title, value, hints }: &Record) -> usize {
    let keyword_bytes: usize = hints.keywords.iter().map(|keyword| keyword.len() + 1).sum();
    key.len() + title.as_ref().map_or(0, String::len) + value.len() + keyword_bytes
}

pub(super) fn compute_fingerprint(key: &str) -> u64 {
    let hash = blake3::hash(key.as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

pub(super) fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

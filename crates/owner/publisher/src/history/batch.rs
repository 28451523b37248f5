//! The history of one version, as the leader records it and the replicas exchange it.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tpir_protocol::StorageFormat;
use tpir_protocol::edit::HexHash;
use tpir_protocol::history::{EditNote, EditOrigin};
use tpir_protocol::provenance::FieldMask;
use tpir_protocol::scope::KeyScope;
use tpir_table::Record;

const COMPRESSION_LEVEL: i32 = 1;
/// Starts a Zstandard skippable frame, and is followed by its length. A chunk's note is one, so a replica of a release
/// without notes stores, copies and decompresses the chunk like any other.
const NOTE_FRAME_MAGIC: [u8; 4] = 0x184D_2A50u32.to_le_bytes();
/// The same for the frame with each entry's `inherited_fields`, which follows any note. It is omitted if all are empty.
const MASKS_FRAME_MAGIC: [u8; 4] = 0x184D_2A51u32.to_le_bytes();
/// The same for the frame with [`Entry::revert_scope`], which follows both.
const SCOPE_FRAME_MAGIC: [u8; 4] = 0x184D_2A52u32.to_le_bytes();
/// Of the decompressed entries of a [`Chunk`].
const ENTRIES_FORMAT: StorageFormat = StorageFormat(2);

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
    /// See [`tpir_protocol::provenance::EditDigest::inherited_fields`]. Only an import's chunks store it.
    #[serde(skip)]
    pub inherited_fields: FieldMask,
    /// In the first entry of a revert's request, the key prefixes of its credential. Release 0.3.0 stored none.
    #[serde(skip)]
    pub revert_scope: Option<KeyScope>,
}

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
    pub fn encode(attribution: &Attribution, note: &EditNote, entries: &[Entry]) -> Self {
        let content = ENTRIES_FORMAT.encode(entries);
        let mut frame = Vec::with_capacity(zstd_safe::compress_bound(content.len()));
        zstd_safe::compress(&mut frame, &content, COMPRESSION_LEVEL).expect("the buffer has the worst-case size");
        if let Some(scope) = entries.first().and_then(|entry| entry.revert_scope.as_ref()) {
            let scope = Some(scope).filter(|scope| !scope.is_unrestricted());
            frame = prepend_skippable_frame(SCOPE_FRAME_MAGIC, &ENTRIES_FORMAT.encode(&scope), &frame);
        }
        let masks = Vec::from_iter(entries.iter().map(|entry| entry.inherited_fields.0));
        if attribution.import_id.is_some() && masks.iter().any(|&mask| mask != 0) {
            frame = prepend_skippable_frame(MASKS_FRAME_MAGIC, &masks, &frame);
        }
        if *note != EditNote::default() {
            let note = ENTRIES_FORMAT.encode(&(&note.author, &note.reason));
            frame = prepend_skippable_frame(NOTE_FRAME_MAGIC, &note, &frame);
        }
        Self {
            attribution: attribution.clone(),
            fingerprints: entries.iter().map(|entry| compute_fingerprint(&entry.key)).collect(),
            content_bytes: content.len() as u32,
            frame: Bytes::copy_from_slice(&frame),
        }
    }

    /// `header` is that of the chunk's batch.
    pub fn decode_origin(&self, header: &BatchHeader) -> Result<EditOrigin> {
        let (Attribution { editor, import_id }, note) = (self.attribution.clone(), self.decode_note()?);
        Ok(EditOrigin { version: header.version, unix_time_ms: header.unix_time_ms, editor, import_id, note })
    }

    pub fn decode_note(&self) -> Result<EditNote> {
        let Some(bytes) = take_skippable_frame(NOTE_FRAME_MAGIC, &mut &*self.frame)? else {
            return Ok(EditNote::default());
        };
        let (author, reason) = ENTRIES_FORMAT.decode(bytes)?;
        Ok(EditNote { author, reason })
    }

    pub fn decode_entries(&self) -> Result<Vec<Entry>> {
        let mut content = Vec::with_capacity(self.content_bytes as usize);
        zstd_safe::decompress(&mut content, &self.frame)
            .map_err(|code| anyhow!("cannot decompress a history chunk: {}", zstd_safe::get_error_name(code)))?;
        let (mut entries, mut frames) = (ENTRIES_FORMAT.decode::<Vec<Entry>>(&content)?, &*self.frame);
        take_skippable_frame(NOTE_FRAME_MAGIC, &mut frames)?;
        let masks = take_skippable_frame(MASKS_FRAME_MAGIC, &mut frames)?.unwrap_or_default();
        for (entry, &mask) in entries.iter_mut().zip(masks) {
            entry.inherited_fields = FieldMask(mask);
        }
        if let Some((entry, bytes)) = entries.first_mut().zip(take_skippable_frame(SCOPE_FRAME_MAGIC, &mut frames)?) {
            entry.revert_scope = Some(ENTRIES_FORMAT.decode::<Option<KeyScope>>(bytes)?.unwrap_or_default());
        }
        Ok(entries)
    }

    pub fn count_bytes(&self) -> usize {
        self.frame.len() + size_of_val(&*self.fingerprints)
    }
}

impl Entry {
    pub(super) fn estimate_bytes(&self) -> usize {
        self.key.len() + size_of::<HexHash>() + self.previous.as_ref().map_or(0, count_record_bytes)
    }
}

fn prepend_skippable_frame(magic: [u8; 4], content: &[u8], frames: &[u8]) -> Vec<u8> {
    [&magic, &(content.len() as u32).to_le_bytes(), content, frames].concat()
}

/// If `frames` starts with `magic`, advances it past that frame, and returns the frame's content.
fn take_skippable_frame<'a>(magic: [u8; 4], frames: &mut &'a [u8]) -> Result<Option<&'a [u8]>> {
    let Some((length, rest)) = frames.strip_prefix(&magic).and_then(<[u8]>::split_first_chunk) else { return Ok(None) };
    *frames = rest;
    frames
        .split_off(..u32::from_le_bytes(*length) as usize)
        .context("a frame of a history chunk is truncated")
        .map(Some)
}

pub(super) fn count_record_bytes(Record { key, title, value, hints, .. }: &Record) -> usize {
    let keyword_bytes: usize = hints.keywords.iter().map(|keyword| keyword.len() + 1).sum();
    key.len() + title.as_ref().map_or(0, String::len) + value.len() + keyword_bytes
}

pub(super) fn compute_fingerprint(key: &str) -> u64 {
    let hash = blake3::hash(key.as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

pub fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

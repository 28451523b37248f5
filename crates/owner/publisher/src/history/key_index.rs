//! Finding the stored edits of given keys. Blocks.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::{ControlFlow, Range};

use anyhow::Result;
use rayon::prelude::*;
use redb::ReadableTable;
use tpir_protocol::history::EditOrigin;

use super::batch::{BatchHeader, Entry, compute_fingerprint};
use super::reader::HistoryReader;
use super::tables::ChunkId;

/// From this many keys, reading a partition of the index is faster than searching it for each.
const MIN_SCANNED_KEY_COUNT: usize = 4096;
/// The number of chunks that are decompressed in parallel.
const GROUP_CHUNK_COUNT: usize = 64;

impl HistoryReader {
    /// Calls `visit` for each entry of `keys` in `versions`, newest first.
    pub(super) fn visit_entries(
        &self,
        keys: &[&str],
        versions: Range<u64>,
        mut visit: impl FnMut(ChunkId, &EditOrigin, Entry) -> ControlFlow<()>,
    ) -> Result<()> {
        let convert = |chunk_id, origin: &EditOrigin, entry| (chunk_id, origin.clone(), entry);
        self.visit_converted_entries(keys, versions, convert, |(chunk_id, origin, entry)| {
            visit(chunk_id, &origin, entry)
        })
    }

    /// Like [`Self::visit_entries`], after `convert` has run on several threads.
    pub(super) fn visit_converted_entries<T: Send>(
        &self,
        keys: &[&str],
        versions: Range<u64>,
        convert: impl Fn(ChunkId, &EditOrigin, Entry) -> T + Sync,
        mut visit: impl FnMut(T) -> ControlFlow<()>,
    ) -> Result<()> {
        let (chunk_ids, keys) = (self.find_chunk_ids(keys, versions.start)?, HashSet::<&&str>::from_iter(keys));
        let read_chunk = |&chunk_id: &ChunkId| {
            self.progress.record_step()?;
            let header = self.find_header(chunk_id.0)?.filter(|header| versions.contains(&header.version));
            let Some(header) = header else { return Ok(Vec::new()) };
            let Some(chunk) = self.find_chunk(chunk_id)? else { return Ok(Vec::new()) };
            let origin = chunk.decode_origin(&header)?;
            let entries = chunk.decode_entries()?.into_iter().filter(|entry| keys.contains(&&*entry.key));
            Ok(entries.map(|entry| convert(chunk_id, &origin, entry)).collect())
        };
        for group in chunk_ids.rchunks(GROUP_CHUNK_COUNT) {
            let chunks: Vec<Vec<T>> = group.par_iter().with_min_len(4).map(read_chunk).collect::<Result<_>>()?;
            if chunks.into_iter().rev().flatten().try_for_each(&mut visit).is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Calls `visit` for the entries of each of `keys` before `end_version`, newest first, until it returns false.
    pub(super) fn visit_older_entries(
        &self,
        keys: &[&str],
        end_version: u64,
        mut visit: impl FnMut(ChunkId, &EditOrigin, Entry) -> bool,
    ) -> Result<()> {
        let mut open_keys = HashMap::<u64, Vec<&str>>::new();
        keys.iter().for_each(|key| open_keys.entry(compute_fingerprint(key)).or_default().push(key));
        let end = self.find_chunk_range(&(0..end_version))?.end;
        let matches = self.search_index(keys, 0, |chunk_id, fingerprint| (chunk_id, fingerprint))?;
        for matches in matches.chunk_by(|left, right| left.0 == right.0).rev() {
            let chunk_id = matches[0].0;
            if chunk_id >= end || !matches.iter().any(|(_, fingerprint)| open_keys.contains_key(fingerprint)) {
                continue;
            }
            self.progress.record_step()?;
            let Some((header, chunk)) = self.find_header(chunk_id.0)?.zip(self.find_chunk(chunk_id)?) else { continue };
            let origin = chunk.decode_origin(&header)?;
            for entry in chunk.decode_entries()? {
                let fingerprint = compute_fingerprint(&entry.key);
                let Some(keys) = open_keys.get_mut(&fingerprint) else { continue };
                let Some(index) = keys.iter().position(|&key| key == entry.key) else { continue };
                if !visit(chunk_id, &origin, entry) {
                    keys.swap_remove(index);
                }
                if keys.is_empty() {
                    open_keys.remove(&fingerprint);
                }
            }
        }
        Ok(())
    }

    /// Returns a superset of those of `keys` with a stored edit after `after_version` that passes `is_selected`, which
    /// sees no note. Decompresses nothing, and reads no chunk of an import that does not pass.
    pub(super) fn select_edited_keys<'a>(
        &self,
        keys: &[&'a str],
        after_version: u64,
        is_selected: impl Fn(&EditOrigin) -> bool,
    ) -> Result<HashSet<&'a str>> {
        let mut unedited_fingerprints = HashSet::<_>::from_iter(keys.iter().map(|key| compute_fingerprint(key)));
        let chunk_ids = self.find_chunk_ids(keys, after_version.saturating_add(1))?;
        for chunk_ids in chunk_ids.chunk_by(|left, right| left.0 == right.0) {
            self.progress.record_step()?;
            if unedited_fingerprints.is_empty() {
                break;
            }
            let header = self.find_header(chunk_ids[0].0)?.filter(|header| header.version > after_version);
            let Some(header) = header else { continue };
            for &chunk_id in chunk_ids {
                if find_import_origin(&header, chunk_id.1).is_none_or(|origin| is_selected(&origin))
                    && let Some(chunk) = self.find_chunk(chunk_id)?
                    && is_selected(&chunk.decode_origin(&header)?)
                {
                    chunk.fingerprints.iter().for_each(|fingerprint| _ = unedited_fingerprints.remove(fingerprint));
                }
            }
        }
        Ok(keys.iter().copied().filter(|key| !unedited_fingerprints.contains(&compute_fingerprint(key))).collect())
    }

    /// Returns an upper bound on the chunks that hold `key`. Decompresses nothing.
    pub fn count_chunks(&self, key: &str) -> Result<usize> {
        Ok(self.find_chunk_ids(&[key], 0)?.len())
    }

    /// Returns a superset of the chunks that hold one of `keys` from `min_version` on, oldest first.
    fn find_chunk_ids(&self, keys: &[&str], min_version: u64) -> Result<Vec<ChunkId>> {
        self.search_index(keys, min_version, |chunk_id, _| chunk_id)
    }

    /// Returns the distinct results of `convert` for those chunks and the fingerprints of their keys, sorted.
    fn search_index<T: Ord + Send>(
        &self,
        keys: &[&str],
        min_version: u64,
        convert: impl Fn(ChunkId, u64) -> T + Sync,
    ) -> Result<Vec<T>> {
        let fingerprints = HashSet::<_>::from_iter(keys.iter().map(|key| compute_fingerprint(key)));
        let mut fingerprint_ranges = vec![(0, u64::MAX)];
        if fingerprints.len() < MIN_SCANNED_KEY_COUNT {
            fingerprint_ranges = fingerprints.iter().map(|&fingerprint| (fingerprint, fingerprint)).collect();
            fingerprint_ranges.sort_unstable();
        }
        let mut partitions = Vec::new();
        for item in self.tables.partitions.iter()? {
            let (partition, max_version) = item?;
            partitions.extend((max_version.value() >= min_version).then(|| partition.value()));
        }
        let search_partition = |partition: u32| {
            self.progress.record_step()?;
            let mut chunk_ids = BTreeSet::new();
            for &(first, last) in &fingerprint_ranges {
                let range = (partition, first, 0, 0)..=(partition, last, u64::MAX, u32::MAX);
                for item in self.tables.key_index.range(range)? {
                    let (_, fingerprint, batch, chunk_index) = item?.0.value();
                    chunk_ids.extend(
                        fingerprints.contains(&fingerprint).then(|| convert((batch, chunk_index), fingerprint)),
                    );
                }
            }
            Ok(chunk_ids)
        };
        let chunk_ids: Vec<_> = partitions.into_par_iter().map(search_partition).collect::<Result<_>>()?;
        Ok(Vec::from_iter(BTreeSet::from_iter(chunk_ids.into_iter().flatten())))
    }
}

/// Returns the origin of a chunk, without its note, if it belongs to an import.
fn find_import_origin(header: &BatchHeader, chunk_index: u32) -> Option<EditOrigin> {
    let part = header.import_parts.iter().find(|part| part.chunk_indices.contains(&chunk_index))?;
    let (editor, import_id) = (part.editor.clone(), Some(part.import_id.clone()));
    Some(EditOrigin { version: header.version, editor, import_id, ..EditOrigin::default() })
}

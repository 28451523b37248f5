//! The archive: the [`Digest`]s of expired batches by key, and the requests that they cover. Blocks.
//!
//! Digests merge in any order and any number of times, so a replica can copy an archive that is still changing.
//!
//! It grows with every key that is ever edited. At its size limit, its older half is discarded and becomes a gap.

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeInclusive};

use anyhow::Result;
use redb::ReadableTable;
use serde::{Deserialize, Serialize};
use tpir_protocol::history::HistoryGap;

use super::batch::{BatchHeader, Chunk};
use super::digest::{Digest, compact_archived_digests};
use super::reader::HistoryReader;
use super::tables::{Access, ArchiveState, Boundary, Tables, Writer, estimate_stored_bytes};
use crate::checked_value::{decode_value, encode_value};
use crate::config::HistorySettings;

/// The archive may have `history.max_bytes` divided by this, or [`MIN_LIMIT_BYTES`] if that is more.
const LIMIT_DIVISOR: u64 = 4;
const MIN_LIMIT_BYTES: u64 = 4 << 20;
/// The keys whose discarded digests one step removes. A request has at most 10,000.
const SHRINK_STEP_KEY_COUNT: usize = 1 << 15;

/// Consecutive requests whose edits are all in the archive.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ArchivedRange {
    pub requests: Range<u64>,
    pub versions: RangeInclusive<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ArchiveRequest {
    /// The page has no keys unless the archive covers some of these requests.
    pub missing_requests: Vec<Range<u64>>,
    /// Empty for the first page.
    pub after_key: String,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ArchivePage {
    /// Those that overlap `missing_requests`.
    pub ranges: Vec<ArchivedRange>,
    /// Empty after the last key.
    pub digests: BTreeMap<String, Vec<Digest>>,
}

impl ArchivedRange {
    pub fn contains_requests(&self, requests: &Range<u64>) -> bool {
        self.requests.start <= requests.start && requests.end <= self.requests.end
    }

    fn overlaps_requests(&self, requests: &Range<u64>) -> bool {
        self.requests.start < requests.end && requests.start < self.requests.end
    }
}

impl<A: Access> Tables<A> {
    pub(super) fn read_digests(&self, key: &str) -> Result<Vec<Digest>> {
        self.digests.get(key)?.map_or(Ok(Vec::new()), |value| decode_value(value.value()))
    }

    pub(super) fn list_archived_ranges(&self) -> Result<Vec<ArchivedRange>> {
        self.archived_ranges.iter()?.map(|item| decode_value(item?.1.value())).collect()
    }
}

impl Writer<'_> {
    /// The batch of `header` must still be stored.
    pub(super) fn archive_batch(&mut self, header: &BatchHeader) -> Result<()> {
        let BatchHeader { requests, version, .. } = header;
        if self.list_archived_ranges()?.iter().any(|range| range.contains_requests(requests)) {
            return Ok(());
        }
        let mut digests = BTreeMap::<String, Vec<Digest>>::new();
        for item in self.chunks.range((requests.start, 0)..=(requests.start, u32::MAX))? {
            let (chunk_id, value) = item?;
            let chunk: Chunk = decode_value(value.value())?;
            let origin = chunk.decode_origin(header)?;
            for entry in chunk.decode_entries()? {
                let digest = Digest::new(origin.clone(), chunk_id.value().1, &entry);
                digests.entry(entry.key).or_default().push(digest);
            }
        }
        self.merge_archive_page(ArchivePage { ranges: Vec::new(), digests })?;
        self.add_archived_range(ArchivedRange { requests: requests.clone(), versions: *version..=*version })
    }

    /// Does not add the page's ranges, which are complete only after the last page.
    pub(super) fn merge_archive_page(&mut self, ArchivePage { ranges, digests }: ArchivePage) -> Result<()> {
        let is_covered =
            |digest: &Digest| ranges.iter().any(|range| range.versions.contains(&digest.edit.origin.version));
        for (key, new_digests) in digests {
            let mut digests = self.read_digests(&key)?;
            // The page has the same edit if it is still needed, and perhaps no longer the one that resolves it.
            digests.retain(|digest| digest.is_resolved() || !is_covered(digest));
            digests.extend(new_digests);
            compact_archived_digests(&mut digests, None);
            self.replace_digests(&key, digests)?;
        }
        Ok(())
    }

    pub(super) fn add_archived_range(
        &mut self,
        ArchivedRange { mut requests, mut versions }: ArchivedRange,
    ) -> Result<()> {
        let start = self.extended_state.archive.start;
        if requests.end <= start.request_count {
            return Ok(());
        } else if requests.start < start.request_count {
            (requests.start, versions) = (start.request_count, start.version + 1..=*versions.end());
        }
        for other in self.list_archived_ranges()? {
            if other.requests.start <= requests.end && requests.start <= other.requests.end {
                self.archived_ranges.remove(other.requests.start)?;
                requests = requests.start.min(other.requests.start)..requests.end.max(other.requests.end);
                versions = *versions.start().min(other.versions.start())..=*versions.end().max(other.versions.end());
            }
        }
        self.archived_ranges.insert(requests.start, &*encode_value(&ArchivedRange { requests, versions }))?;
        Ok(())
    }

    /// Discards the older half of an archive that exceeds its limit, in steps of a bounded duration.
    pub(super) fn limit_archive(&mut self, settings: HistorySettings) -> Result<()> {
        let max_bytes = (settings.max_bytes.get() / LIMIT_DIVISOR).max(MIN_LIMIT_BYTES);
        let (ranges, archive) = (self.list_archived_ranges()?, &mut self.extended_state.archive);
        if !archive.is_shrinking() && archive.stored_bytes > max_bytes / 2 {
            let end =
                ranges.last().map(|last| Boundary { request_count: last.requests.end, version: *last.versions.end() });
            archive.midpoint = archive.midpoint.or(end);
            if let Some(midpoint) = archive.midpoint.take_if(|_| archive.stored_bytes > max_bytes) {
                tracing::warn!(
                    last_version = midpoint.version,
                    "the history's archive exceeds a quarter of history.max_bytes; its oldest edits become a gap"
                );
                (archive.start, archive.shrink_cursor) = (midpoint, Some(String::new()));
                self.archived_ranges.retain(|_, _| false)?;
                ranges.into_iter().try_for_each(|range| self.add_archived_range(range))?;
            }
        }
        let Some(cursor) = self.extended_state.archive.shrink_cursor.take() else { return Ok(()) };
        let items = self.digests.range((Bound::Excluded(&*cursor), Bound::Unbounded))?.take(SHRINK_STEP_KEY_COUNT);
        let mut keys: Vec<String> = items.map(|item| Ok(item?.0.value().to_owned())).collect::<Result<_>>()?;
        let start_version = self.extended_state.archive.start.version;
        for key in &keys {
            let digests = self.read_digests(key)?;
            if digests.iter().any(|digest| digest.edit.origin.version <= start_version) {
                self.replace_digests(key, digests)?;
            }
        }
        if keys.len() == SHRINK_STEP_KEY_COUNT {
            self.extended_state.archive.shrink_cursor = keys.pop();
        }
        Ok(())
    }

    /// Also lets the expired batches be stored again.
    pub(super) fn clear_archive(&mut self) -> Result<()> {
        self.digests.retain(|_, _| false)?;
        self.archived_ranges.retain(|_, _| false)?;
        self.extended_state.archive = ArchiveState::default();
        self.extended_state.lost_requests.clear();
        self.state.expired_request_count = 0;
        Ok(())
    }

    /// Counts the digests of a release without [`ArchiveState`].
    pub(super) fn initialize_archive_bytes(&mut self) -> Result<()> {
        if self.extended_state.archive.stored_bytes == 0 {
            for item in self.digests.iter()? {
                let (key, value) = item?;
                self.extended_state.archive.stored_bytes += estimate_row_bytes(key.value(), value.value());
            }
        }
        Ok(())
    }

    /// Omits those of `digests` that precede the archive's start.
    fn replace_digests(&mut self, key: &str, mut digests: Vec<Digest>) -> Result<()> {
        let archive = &mut self.extended_state.archive;
        digests.retain(|digest| digest.edit.origin.version > archive.start.version);
        let old_value = if digests.is_empty() {
            self.digests.remove(key)?
        } else {
            let value = encode_value(&digests);
            archive.stored_bytes += estimate_row_bytes(key, &value);
            self.digests.insert(key, &*value)?
        };
        let old_bytes = old_value.map_or(0, |value| estimate_row_bytes(key, value.value()));
        archive.stored_bytes = archive.stored_bytes.saturating_sub(old_bytes);
        Ok(())
    }
}

fn estimate_row_bytes(key: &str, value: &[u8]) -> u64 {
    2 * key.len() as u64 + estimate_stored_bytes(value)
}

impl HistoryReader {
    /// Like [`Self::list_gaps`], without the requests that the archive covers.
    pub(super) fn list_unarchived_gaps(&self) -> Result<Vec<(Range<u64>, HistoryGap)>> {
        let (ranges, mut gaps) = (self.tables.list_archived_ranges()?, Vec::new());
        let mut add_gap = |requests: Range<u64>, after_version, before_version| {
            if let request_count @ 1.. = requests.end.saturating_sub(requests.start) {
                gaps.push((requests, HistoryGap { after_version, before_version, request_count }));
            }
        };
        for (requests, gap) in self.list_gaps()? {
            let (mut start, mut after_version) = (requests.start, gap.after_version);
            for range in ranges.iter().filter(|range| range.overlaps_requests(&requests)) {
                let before_version = self.bound_gap(range.requests.start, *range.versions.start())?;
                add_gap(start..range.requests.start, after_version, before_version);
                (start, after_version) = (range.requests.end, *range.versions.end());
            }
            add_gap(start..requests.end, after_version, gap.before_version);
        }
        Ok(gaps)
    }

    /// Returns the `before_version` of the gap that ends at `end`. Versions without requests do not extend a gap, so that
    /// is below `next_version`, the version of whatever follows, if the gap's last version is known.
    pub(super) fn bound_gap(&self, end: u64, next_version: u64) -> Result<u64> {
        let archived_range = self.tables.list_archived_ranges()?.into_iter().find(|range| range.requests.end == end);
        let recorded_version = self.tables.gap_versions.get(end)?.map(|stored| stored.value());
        let last_version = recorded_version.or(archived_range.map(|range| *range.versions.end()));
        Ok(last_version.map_or(next_version, |version| next_version.min(version + 1)))
    }

    /// The page ends with the key that reaches `max_bytes`.
    pub(super) fn read_archive_page(&self, request: &ArchiveRequest, max_bytes: usize) -> Result<ArchivePage> {
        let mut ranges = self.tables.list_archived_ranges()?;
        ranges.retain(|range| request.missing_requests.iter().any(|requests| range.overlaps_requests(requests)));
        let mut items = self.tables.digests.range((Bound::Excluded(&*request.after_key), Bound::Unbounded))?;
        let (mut digests, mut byte_count) = (BTreeMap::new(), 0);
        while !ranges.is_empty()
            && byte_count < max_bytes
            && let Some((key, value)) = items.next().transpose()?
        {
            byte_count += key.value().len() + value.value().len();
            digests.insert(key.value().to_owned(), decode_value(value.value())?);
        }
        Ok(ArchivePage { ranges, digests })
    }
}

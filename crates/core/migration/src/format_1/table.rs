//! The newest version of a format 1 table directory.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde_bytes::ByteBuf;
use tpir_protocol::replication::{RETAINED_REQUEST_COUNT, RequestBatch};
use tpir_table::{Hash, INDEX_KEY_PREFIX, ManifestVerifier, MerkleTree, Record, chain_requests, hash_row};

use super::Damage;
use super::log::{Extent, Log};
use super::manifest::{Head, Manifest};
use super::row::{apply_patches, decode_row};
use super::segment::{SEGMENT_ROW_COUNT, Segment};

/// Holds its files open, so it stays readable when they are renamed.
pub struct Table {
    pub(crate) manifest: Manifest,
    /// The manifest hashes of the versions in the log, ending with this one's.
    pub(crate) manifest_hashes: Vec<Hash>,
    /// The retained batches, newest first, each with the manifest's `request_count` after it.
    pub(crate) request_batches: Vec<(u64, RequestBatch)>,
    /// Without the search index.
    pub(crate) record_count: u64,
    rows: Rows,
    leaves: Vec<Hash>,
}

struct Rows {
    segments: Vec<Option<Segment>>,
    /// By row index.
    updates: Vec<RowUpdates>,
    log: Log,
}

/// What the log adds to a segment's copy of a row. Each item is a version and a value in its chunks.
#[derive(Clone, Default)]
struct RowUpdates {
    image: Option<(u64, Extent)>,
    patches: Vec<(u64, Extent)>,
}

impl Table {
    /// Checks the signature, every row and every request id. Blocks.
    pub fn open(path: &Path, verifier: &ManifestVerifier) -> Result<Self> {
        Self::load(path, verifier).with_context(|| format!("cannot read the format 1 table {}", path.display()))
    }

    pub fn get_head(&self) -> Head {
        self.manifest.to_head()
    }

    pub fn get_max_value_bytes(&self) -> u32 {
        self.manifest.max_value_bytes
    }

    pub fn get_row_count(&self) -> usize {
        self.leaves.len()
    }

    /// Returns a row's records and credentials, without the search index. Blocks.
    pub fn read_records(&self, row_index: usize) -> Result<Vec<Record>> {
        let row = self.rows.read_row(row_index)?;
        ensure!(hash_row(&row) == self.leaves[row_index], Damage("a row has changed since it was verified"));
        decode_migrated_records(&row)
    }

    fn load(path: &Path, verifier: &ManifestVerifier) -> Result<Self> {
        let log = Log::open(path)?;
        let manifest = log.read_newest_manifest()?.verify(verifier)?;
        let row_count = 2 * manifest.pair_count as usize;
        let segments = (0..row_count.div_ceil(SEGMENT_ROW_COUNT)).map(|index| Segment::open(path, index));
        let segments = segments.collect::<Result<_>>()?;
        let mut rows = Rows { segments, updates: vec![RowUpdates::default(); row_count], log };
        let manifest_hashes = rows.index_log()?;

        let summarize_row = |row_index| {
            let row = rows.read_row(row_index)?;
            Ok((hash_row(&row), decode_migrated_records(&row)?.len() as u64))
        };
        let summaries = (0..row_count).into_par_iter().map(summarize_row);
        let (leaves, record_counts): (Vec<Hash>, Vec<u64>) = summaries.collect::<Result<_>>()?;
        let compute_root =
            |half| MerkleTree::from_leaves(leaves.iter().skip(half).step_by(2).copied().collect()).root();
        ensure!([0, 1].map(compute_root) == manifest.roots, Damage("the rows do not match the manifest"));
        let request_batches = read_verified_requests(&rows.log, &manifest)?;
        Ok(Self { manifest, manifest_hashes, request_batches, record_count: record_counts.iter().sum(), rows, leaves })
    }
}

impl Rows {
    /// Fills `updates`, and returns the manifest hashes in version order.
    fn index_log(&mut self) -> Result<Vec<Hash>> {
        let mut manifest_hashes = vec![self.log.read_checkpoint_manifest()?.manifest.compute_hash()];
        for entry in self.log.read_entries()? {
            let entry = entry?;
            let manifest = &entry.manifest.manifest;
            ensure!(manifest_hashes.last() == Some(&manifest.previous_hash), Damage("the log skips a version"));
            manifest_hashes.push(manifest.compute_hash());
            for row in &entry.rows {
                let row_index = row.row_index as usize;
                let updates = self.updates.get_mut(row_index).ok_or(Damage("a logged row is out of range"))?;
                let segment = self.segments[row_index / SEGMENT_ROW_COUNT].as_ref();
                match row.image {
                    _ if segment.is_some_and(|segment| segment.base_version >= manifest.version) => {}
                    Some(image) => {
                        *updates = RowUpdates { image: Some((manifest.version, image)), patches: Vec::new() }
                    }
                    None => updates.patches.push((manifest.version, row.patch)),
                }
            }
        }
        Ok(manifest_hashes)
    }

    fn read_row(&self, row_index: usize) -> Result<Vec<u8>> {
        let RowUpdates { image, patches } = &self.updates[row_index];
        let row = match (image, &self.segments[row_index / SEGMENT_ROW_COUNT]) {
            (&Some((version, extent)), _) => self.log.read_value::<ByteBuf>(version, extent)?.into_vec(),
            (None, Some(segment)) => segment.read_row(row_index % SEGMENT_ROW_COUNT)?,
            (None, None) => Vec::new(),
        };
        if patches.is_empty() {
            return Ok(row);
        }
        let patches = patches.iter().map(|&(version, extent)| self.log.read_value(version, extent));
        apply_patches(&row, patches.collect::<Result<_>>()?)
    }
}

fn decode_migrated_records(row: &[u8]) -> Result<Vec<Record>> {
    let mut records = decode_row(row)?;
    records.retain(|record| !record.key.starts_with(&[INDEX_KEY_PREFIX]));
    Ok(records)
}

/// Follows the request chain back from `manifest`.
fn read_verified_requests(log: &Log, manifest: &Manifest) -> Result<Vec<(u64, RequestBatch)>> {
    let (mut request_count, mut requests_hash) = (manifest.request_count, manifest.requests_hash);
    let (mut stored_batches, mut batches) = (log.read_request_batches()?, Vec::new());
    while request_count > manifest.request_count.saturating_sub(RETAINED_REQUEST_COUNT) {
        let (_, batch) = stored_batches.next_back().ok_or(Damage("a request batch is missing"))??;
        let batch_hash = chain_requests(batch.previous_requests_hash, batch.version, &batch.requests);
        ensure!(batch_hash == requests_hash, Damage("the request ids do not match the manifest"));
        let previous_count = request_count.saturating_sub(batch.requests.len() as u64);
        requests_hash = batch.previous_requests_hash;
        batches.push((std::mem::replace(&mut request_count, previous_count), batch));
    }
    Ok(batches)
}

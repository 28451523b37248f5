//! How a format 2 table continues a format 1 table, and when a mirror accepts it.
//!
//! A *migrated version* is signed, but nobody serves it yet: it is in no Raft log, so the publisher's leader first waits
//! until all seven mirrors agree with it. An acknowledged edit is on five mirrors, and each of them withholds its
//! agreement from a migrated version whose source precedes the edit. See `journal/migration.md`.

use anyhow::{Result, ensure};
use tpir_protocol::replication::RequestBatch;
use tpir_store::{TableBuilder, View};
use tpir_table::{
    GENESIS_VERSION, LayoutId, Manifest, MatrixManifest, PerMatrix, RequestRecord, ZERO_HASH, chain_requests,
};

use crate::{Head, Table};

/// The difference between a migrated version's number and its source's. It exceeds the epochs that the old replicas
/// begin while they are stopped one after the other.
pub const MIGRATION_GAP: u64 = 1000;
/// The number of the source's newest versions that a migrated version lists.
const LISTED_VERSION_COUNT: usize = 1000;

/// What a migrated version takes from its source, other than the records.
pub struct Succession<'a> {
    source: &'a Table,
    /// The migrated version's own requests.
    batch: RequestBatch,
    request_count: u64,
}

impl<'a> Succession<'a> {
    /// Adds the request ids of `source` and of the migrated version to `builder`.
    ///
    /// The latter are the hashes of the source's content and of its newest manifests. They prove, at any later version,
    /// which format 1 versions the table contains. The former cannot, since an edit without an idempotency key has none.
    pub fn new(source: &'a Table, builder: &mut TableBuilder) -> Result<Self> {
        for (request_count, batch) in &source.request_batches {
            builder.push_request_batch(*request_count, batch)?;
        }
        let head = source.get_head();
        let ids = source.manifest_hashes.iter().rev().take(LISTED_VERSION_COUNT).chain([&head.content_hash]);
        let batch = RequestBatch {
            version: head.version + MIGRATION_GAP,
            previous_requests_hash: source.manifest.requests_hash,
            requests: ids.map(|&id| RequestRecord { id, body_hash: ZERO_HASH }).collect(),
        };
        let request_count = source.manifest.request_count + batch.requests.len() as u64;
        builder.push_request_batch(request_count, &batch)?;
        Ok(Self { source, batch, request_count })
    }

    /// `matrices` hold the source's records.
    pub fn create_manifest(self, layout_id: LayoutId, matrices: PerMatrix<MatrixManifest>) -> Result<Manifest> {
        let (Self { source, batch, request_count }, actual_count) = (self, matrices.records.record_count);
        let expected_count = source.record_count;
        ensure!(actual_count == expected_count, "the new table has {actual_count} records; expected {expected_count}");
        Ok(Manifest {
            version: batch.version,
            previous_hash: source.get_head().content_hash,
            request_count,
            requests_hash: chain_requests(batch.previous_requests_hash, batch.version, &batch.requests),
            ..Manifest::create_genesis(source.manifest.table_id, layout_id, source.get_max_value_bytes(), matrices)
        })
    }
}

/// Returns whether a leader signed `manifest`, which it does only after five mirrors have accepted the table.
pub fn is_confirmed(manifest: &Manifest) -> bool {
    manifest.changes_hash != ZERO_HASH
}

/// Succeeds if a mirror that holds the format 1 version `head` may serve the table of `manifest`.
///
/// As in format 1, a version with a higher number has all acknowledged edits of a lower one.
pub fn check_replacement(manifest: &Manifest, head: &Head) -> Result<()> {
    let (version, old_version) = (manifest.version, head.version);
    let source_version = version.saturating_sub(MIGRATION_GAP);
    ensure!(
        is_confirmed(manifest) || source_version > old_version || manifest.previous_hash == head.content_hash,
        "version {version} was migrated from version {source_version}, but this mirror holds version {old_version} with \
         other edits. The owner must run `tpir migrate publisher --from` on a copy of this mirror's data directory"
    );
    ensure!(version > old_version, "version {version} does not exceed this mirror's format 1 version {old_version}");
    Ok(())
}

/// Succeeds if the migrated version of `source` may be signed although the format 2 version `existing` exists.
///
/// That needs a mirror that refuses `existing`. Otherwise a leader could confirm it and acknowledge edits, which the
/// second migration would supersede. (An override confirms it too, but continues at a far higher version number.)
pub fn check_second_migration(existing: &Manifest, source: &Head, is_source_a_mirror: bool) -> Result<()> {
    let (version, source_version) = (existing.version, source.version);
    ensure!(version != GENESIS_VERSION, "`tpir table create` has written version 1 of another format 2 table");
    ensure!(!is_confirmed(existing), "the table has been migrated, and has reached version {version}");
    ensure!(
        is_source_a_mirror && source_version + MIGRATION_GAP > version && check_replacement(existing, source).is_err(),
        "the table has been migrated to version {version}. Only `--from` with the data directory of a mirror that \
         refuses that version can replace it"
    );
    Ok(())
}

/// Returns whether `view` provably has every edit of the format 1 version `head`. Blocks.
pub(crate) fn contains_version(view: &View, head: &Head) -> Result<bool> {
    Ok(view.find_request(&head.content_hash)?.is_some() || view.find_request(&head.manifest_hash)?.is_some())
}

//! The search index as the content of the index matrix.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::time::timeout;
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};
use tpir_replication::run_blocking;
use tpir_search::{INDEX_REVISION, Indexer, STATISTICS_KEY, Vocabulary};
use tpir_store::View;
use tpir_table::{Blob, INDEX_KEY_PREFIX, MatrixId, decode_row};

use crate::credentials::{parse_credential_key, parse_grant};
use crate::index_backlog::IndexBacklog;
use crate::replica::Replica;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_STATUS_BYTES: usize = 4096;

/// A record of the index matrix with the row width that the owner chose for the records matrix, as a little-endian `u32`.
/// Releases up to 0.3.0 left its value empty.
pub const MANUAL_WIDTH_KEY: [u8; 2] = [INDEX_KEY_PREFIX, 0xFE];

/// Keeps the indexer of the last public page, which rarely changes. Clones share it.
#[derive(Clone, Default)]
pub struct IndexerCache(Arc<Mutex<Option<CachedIndexer>>>);

type CachedIndexer = (Blob, Arc<Indexer>);

impl IndexerCache {
    pub fn load_indexer(&self, view: &View) -> Result<Arc<Indexer>> {
        let (public_page, mut cached) = (&view.get_metadata().index.public_page, self.0.lock());
        let indexer = match cached.take() {
            Some((page, indexer)) if page == *public_page => indexer,
            _ => Arc::new(Indexer::new(Vocabulary::decode(&public_page.unpack()?)?)),
        };
        *cached = Some((public_page.clone(), indexer.clone()));
        Ok(indexer)
    }
}

/// Returns the key prefixes of each credential that the search index knows, revoked ones included.
pub fn read_indexed_scopes(view: &View) -> Result<Vec<Vec<String>>> {
    Ok(Vocabulary::decode(&view.get_metadata().index.public_page.unpack()?)?.get_scopes().list_scopes())
}

/// Prepends those of the stored credentials, whose edits an earlier release may have indexed. Reads every row. Blocks.
pub fn read_all_scopes(view: &View) -> Result<Vec<Vec<String>>> {
    let metadata = &view.get_metadata().records;
    let read_row_scopes = |row_index| {
        let (row, mut scopes) = (view.read_row(MatrixId::Records, row_index)?, Vec::new());
        for record in decode_row(&row)?.into_iter().filter(|record| parse_credential_key(record.key).is_some()) {
            let grant = parse_grant(&metadata.dictionary.decode_record(record)?);
            scopes.extend(grant.map(|grant| grant.scope.get_prefixes().to_vec()));
        }
        Ok(scopes)
    };
    let rows: Vec<_> =
        (0..metadata.directory.row_count()).into_par_iter().map(read_row_scopes).collect::<Result<_>>()?;
    Ok([rows.concat(), read_indexed_scopes(view)?].concat())
}

/// Returns a version up to which searches find every record, as far as the index's revision allows. Blocks.
pub fn find_searchable_version(view: &View, backlog: &IndexBacklog) -> Result<u64> {
    let is_unknown = backlog.has_unqueued_records() && read_index_revision(view)? == INDEX_REVISION;
    if is_unknown { Ok(0) } else { backlog.find_indexed_version(view) }
}

/// Blocks.
pub fn read_index_revision(view: &View) -> Result<u8> {
    Ok(Vocabulary::decode(&view.get_metadata().index.public_page.unpack()?)?.get_revision())
}

/// Returns whether every replica reports that it maintains [`INDEX_REVISION`]. One that does not would, as the leader,
/// leave the postings of deleted records in the lists that it does not know.
pub async fn are_replicas_upgraded(replica: &Replica) -> bool {
    let requests = replica.member.get_clients().iter().map(async |client| {
        let body = timeout(STATUS_TIMEOUT, client.get(STATUS_PATH, MAX_STATUS_BYTES)).await.ok()?.ok()?;
        Some(serde_json::from_slice::<ReplicaStatus>(&body).ok()?.index_revision)
    });
    join_all(requests).await.into_iter().all(|revision| revision >= Some(INDEX_REVISION))
}

/// Returns the newest revision of the index of `view` that every replica can maintain. A relayout builds only
/// [`INDEX_REVISION`], so none is possible while this is lower.
pub async fn choose_index_revision(replica: &Replica, view: &View) -> Result<u8> {
    let view = view.clone();
    let revision = run_blocking(move || read_index_revision(&view)).await?;
    Ok(if revision >= INDEX_REVISION || are_replicas_upgraded(replica).await { INDEX_REVISION } else { revision })
}

/// Returns whether a relayout would improve the results of searches. Blocks.
pub fn is_index_outdated(view: &View) -> Result<bool> {
    if IndexBacklog::read(view)?.unindexed_count > 0 {
        return Ok(true);
    }
    let statistics = view.read_record(MatrixId::Index, &STATISTICS_KEY)?;
    let value = statistics.as_ref().map(|record| &record.value[..]);
    Ok(tpir_search::needs_rebuild(value, read_index_revision(view)?)?)
}

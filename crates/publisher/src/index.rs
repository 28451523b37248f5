//! The search index as the content of the index matrix.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tpir_search::{Indexer, STATISTICS_KEY, Vocabulary};
use tpir_store::View;
use tpir_table::{Blob, MatrixId};

/// Keeps the indexer of the last public page, which changes only in a relayout. Clones share it.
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

/// Returns whether so many titles have changed that a relayout would improve the results of searches. Blocks.
pub fn is_index_outdated(view: &View) -> Result<bool> {
    let statistics = view.read_record(MatrixId::Index, &STATISTICS_KEY)?;
    Ok(tpir_search::needs_rebuild(statistics.as_ref().map(|record| &record.value[..]))?)
}

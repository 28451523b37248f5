//! The search index work of one plan, kept for a later plan of the same requests on a newer version.
//!
//! A result is found only by its whole input, so a plan is the same with and without the cache.

use std::sync::Arc;

use parking_lot::Mutex;
use tpir_search::{MemoTable, UpdateCache, Vocabulary};
use tpir_table::{LayoutId, Record, StoredRecord};

#[derive(Default)]
pub struct IndexCache(Mutex<Vec<Arc<CachePartition>>>);

/// The results for one dictionary and one vocabulary.
pub struct CachePartition {
    layout_id: LayoutId,
    public_page: Vec<u8>,
    pub updates: UpdateCache,
    pub encodings: MemoTable<Record, StoredRecord>,
}

impl IndexCache {
    pub fn select_partition(&self, layout_id: LayoutId, vocabulary: &Vocabulary) -> Arc<CachePartition> {
        let (public_page, mut partitions) = (vocabulary.encode(), self.0.lock());
        let is_matching =
            |other: &&Arc<CachePartition>| other.layout_id == layout_id && other.public_page == public_page;
        partitions.iter().find(is_matching).cloned().unwrap_or_else(|| {
            let (updates, encodings) = Default::default();
            let partition = Arc::new(CachePartition { layout_id, public_page, updates, encodings });
            partitions.push(partition.clone());
            partition
        })
    }
}

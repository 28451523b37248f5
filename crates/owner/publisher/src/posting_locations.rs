//! Where a search index of another revision has the postings of each record.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tpir_search::{PostingLocations, Vocabulary};
use tpir_store::View;
use tpir_table::{MatrixId, decode_row};

/// Another leader can add postings, so a cache serves one leader's session only.
#[derive(Default)]
pub struct PostingLocationCache(Mutex<Option<Arc<PostingLocations>>>);

impl PostingLocationCache {
    /// Returns `None` if the index of `view`, which has `vocabulary`, is of the current revision. Otherwise the first
    /// call reads the whole index. Blocks.
    pub fn load_locations(&self, view: &View, vocabulary: &Vocabulary) -> Result<Option<Arc<PostingLocations>>> {
        let mut cached = self.0.lock();
        if vocabulary.has_current_revision() {
            *cached = None;
        } else if cached.is_none() {
            let metadata = &view.get_metadata().index;
            let read_row = |row_index: usize| {
                let row = view.read_row(MatrixId::Index, row_index as u32)?;
                let records = decode_row(&row)?.into_iter().map(|record| metadata.dictionary.decode_record(record));
                anyhow::Ok(records.collect::<Result<_, _>>()?)
            };
            let row_count = metadata.directory.row_count() as usize;
            *cached = Some(Arc::new(PostingLocations::scan_index(vocabulary, row_count, read_row)?));
        }
        Ok(cached.clone())
    }
}

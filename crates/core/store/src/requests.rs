//! Lookup of request ids. The log stores them in commit order, which keeps writes sequential. The index by id
//! lives in memory and is built on first use, so mirrors never pay for it.

use std::collections::BTreeSet;

use tpir_protocol::replication::RETAINED_REQUEST_COUNT;
use tpir_table::Hash;

use crate::Result;
use crate::log::LogReader;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredRequest {
    /// The version that applied the request.
    pub version: u64,
    pub body_hash: Hash,
}

#[derive(Default)]
pub(crate) struct RequestIndex {
    /// A fingerprint of each id, with the key of its batch.
    entries: BTreeSet<(u64, u64)>,
    indexed_count: u64,
    expired_count: u64,
}

impl RequestIndex {
    pub fn find_request(&mut self, log: &LogReader, id: &Hash) -> Result<Option<StoredRequest>> {
        self.index_new_batches(log)?;
        let fingerprint = compute_fingerprint(id);
        for &(_, request_count) in self.entries.range((fingerprint, 0)..=(fingerprint, u64::MAX)) {
            for item in log.read_request_batches(request_count..=request_count)? {
                let (_, batch) = item?;
                if let Some(request) = batch.requests.iter().find(|request| request.id == *id) {
                    return Ok(Some(StoredRequest { version: batch.version, body_hash: request.body_hash }));
                }
            }
        }
        Ok(None)
    }

    fn index_new_batches(&mut self, log: &LogReader) -> Result<()> {
        for item in log.read_request_batches(self.indexed_count + 1..)? {
            let (request_count, batch) = item?;
            self.entries.extend(batch.requests.iter().map(|request| (compute_fingerprint(&request.id), request_count)));
            self.indexed_count = request_count;
        }
        // The margin keeps the ids that an older view still holds, and amortises the scan.
        let margin = RETAINED_REQUEST_COUNT / 8;
        let expired_count = self.indexed_count.saturating_sub(RETAINED_REQUEST_COUNT + margin);
        if expired_count >= self.expired_count + margin {
            self.entries.retain(|&(_, request_count)| request_count > expired_count);
            self.expired_count = expired_count;
        }
        Ok(())
    }
}

fn compute_fingerprint(id: &Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| id[index]))
}

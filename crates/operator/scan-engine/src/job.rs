//! One query, shared by the stripes that each compute some of its answer's columns.

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tpir_protocol::feed::Shard;

use crate::count_guard::CountGuard;
use crate::part::PartLayout;
use crate::query::Query;

/// A job that some stripe drops without submitting its part closes the reply channel, which withholds the answer.
pub(crate) struct Job {
    pub version: u64,
    pub share: Bytes,
    /// The geometry is that of `version`.
    pub layout: PartLayout,
    pub progress: Mutex<Progress>,
}

pub(crate) struct Progress {
    pub answer: Vec<u8>,
    pub missing_part_count: usize,
    pub reply: Option<(oneshot::Sender<Vec<u8>>, CountGuard)>,
}

impl Job {
    /// Returns this job as a query that has scanned nothing yet.
    pub fn create_query<'a>(&'a self, answer: &'a mut [u8]) -> Query<'a> {
        Query {
            product: self.layout.product,
            version: self.version,
            first_span_index: u32::MAX,
            share: &self.share,
            answer,
        }
    }

    /// Records one stripe's `columns` of the row and, from one of the stripes, the `proof`.
    pub fn submit_part(&self, columns: Shard, items: &[u8], proof: &[u8]) {
        let mut progress = self.progress.lock();
        progress.answer.resize(self.layout.byte_count(), 0);
        progress.answer[..proof.len()].copy_from_slice(proof);
        self.layout.product.scatter_items(columns, items, &mut progress.answer[self.layout.proof_bytes()..]);
        progress.missing_part_count -= 1;
        if progress.missing_part_count == 0 {
            let answer = std::mem::take(&mut progress.answer);
            drop(progress);
            self.submit_answer(answer);
        }
    }

    /// Sends the whole `answer`, unless it is withheld.
    pub fn submit_answer(&self, answer: Vec<u8>) {
        if let Some((sender, _)) = self.progress.lock().reply.take() {
            // An error means that the client has gone away.
            let _ = sender.send(answer);
        }
    }

    /// Closes the reply channel.
    pub fn withhold_answer(&self) {
        self.progress.lock().reply = None;
    }
}

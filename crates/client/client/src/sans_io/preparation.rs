//! The requests that a client can make before it knows a key.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_pir::{OperatorSet, QUORUM_SIZE};
use tpir_table::MatrixId;

use super::lookup::LookupOptions;
use super::request::Request;
use super::session::Session;

impl Session {
    /// Returns the requests that connect to five operators and fetch the metadata of `matrices` that the session
    /// lacks, so that a later lookup starts sooner. `seed` selects endpoints and is not secret.
    ///
    /// The driver runs each request as it does a lookup's, and drops the event of its reply. Nothing is retried: a
    /// lookup, which may start at any time, fetches whatever is still missing.
    ///
    /// Operators see the time from this call to the next lookup. Do not call it when a reader starts to type, because
    /// that time would then show the length of the text.
    pub fn prepare(&self, matrices: &[MatrixId], seed: [u8; 32], now: Duration) -> Vec<Request> {
        let rng = &mut StdRng::from_seed(seed);
        let timeout = LookupOptions::default().timeout;
        let mut session = self.lock();
        let mut requests = Vec::new();
        if OperatorSet::ALL.filter(|id| session.statuses.get_range(id, now).is_some()).len() < QUORUM_SIZE {
            (_, requests) = session.start_head_round(None, Duration::ZERO, rng, now);
        }
        for &matrix in matrices {
            if session.matrices[matrix].cache.get_latest().is_none() {
                requests.extend(session.create_metadata_request(&mut None, matrix, None, timeout, rng, now));
            }
        }
        for request in &mut requests {
            request.timeout = request.timeout.max(timeout);
        }
        requests
    }
}

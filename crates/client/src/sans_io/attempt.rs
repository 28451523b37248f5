//! One sharing of a query. This is the only module that handles the secret row index.

use std::sync::Arc;

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{QUORUM_SIZE, Quorum, decode_answers, generate_shares};
use tpir_protocol::encode;
use tpir_protocol::lookup::QueryRequest;
use tpir_table::{Record, TableError, verify_answer};

use super::directory_cache::Snapshot;
use super::manifests::VerifiedManifest;
use super::request::{Request, Ticket};
use super::round::Round;

pub(super) struct Attempt {
    pub(super) manifest: Arc<VerifiedManifest>,
    pub(super) round: Round,
    row_index: u32,
    rejected_quorums: Vec<Quorum>,
}

impl Attempt {
    /// Shares the query for `key` with new randomness, and returns one request per ticket.
    pub(super) fn start(
        snapshot: Snapshot,
        key: &[u8],
        tickets: Vec<Ticket>,
        rng: &mut StdRng,
    ) -> (Self, Vec<Request>) {
        let Snapshot { manifest, directory } = snapshot;
        let round = Round::new(&tickets);
        let row_index = directory.locate(key);
        let (priority, version, manifest_hash) = (rng.random(), manifest.version(), manifest.hash());
        let shares = generate_shares(manifest.get().geometry.pair_count, row_index, rng);
        let create_request = |ticket: Ticket| {
            let share = shares[ticket.operator.index()].as_bytes();
            Request::new(ticket, encode(&QueryRequest { priority, version, manifest_hash, share }).into())
        };
        let requests = tickets.into_iter().map(create_request).collect();
        (Self { manifest, round, row_index, rejected_quorums: Vec::new() }, requests)
    }

    /// Decodes each untried quorum of the answers so far. Once one verifies, searches its row for `key`.
    pub(super) fn find_verified_record(&mut self, key: &[u8]) -> Option<Result<Option<Record>, TableError>> {
        if self.round.count_successes() < QUORUM_SIZE {
            return None;
        }
        for quorum in Quorum::all() {
            let answers = quorum.members().map(|operator| self.round.get_answer(operator));
            if answers.iter().any(Option::is_none) || self.rejected_quorums.contains(&quorum) {
                continue;
            }
            let decoded = decode_answers(quorum, answers.map(Option::unwrap_or_default), self.row_index);
            match verify_answer(self.manifest.get(), self.row_index, &decoded) {
                Some(row) => return Some(row.find_record(key).map(|found| found.map(|record| record.to_record()))),
                None => self.rejected_quorums.push(quorum),
            }
        }
        None
    }
}

//! One sharing of a query. This is the only module that handles the secret row index.

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{QUORUM_SIZE, Quorum, decode_answers, generate_shares};
use tpir_protocol::encode;
use tpir_protocol::lookup::{QueryKind, QueryRequest};
use tpir_table::{VerifiedRow, verify_half};

use super::metadata_cache::Snapshot;
use super::request::{Request, RequestContext};
use super::round::Round;

pub(super) struct Attempt {
    pub(super) snapshot: Snapshot,
    pub(super) round: Round,
    row_index: u32,
    rejected_quorums: Vec<Quorum>,
}

impl Attempt {
    /// Shares the query for `key` with new randomness, and returns one request per context.
    pub(super) fn start(
        snapshot: Snapshot,
        key: &[u8],
        contexts: Vec<RequestContext>,
        rng: &mut StdRng,
    ) -> (Self, Vec<Request>) {
        let Snapshot { manifest, matrix, metadata } = &snapshot;
        let mut round = Round::new(&contexts);
        let row_index = metadata.directory.locate(key);
        let (priority, version, manifest_hash) = (rng.random(), manifest.version, manifest.hash());
        let shares = generate_shares(snapshot.geometry().group_count, row_index, rng);
        let create_request = |context: RequestContext| {
            let share = shares[context.operator.index()].as_bytes();
            let kind = QueryKind::Full { is_fallback: false };
            Request::new(
                context,
                encode(&QueryRequest { priority, version, manifest_hash, matrix: *matrix, kind, share }).into(),
            )
        };
        let requests: Vec<_> = contexts.into_iter().map(create_request).collect();
        round.idle_timeout = requests[0].idle_timeout;
        (Self { snapshot, round, row_index, rejected_quorums: Vec::new() }, requests)
    }

    pub(super) fn version(&self) -> u64 {
        self.snapshot.manifest.version
    }

    /// Decodes each untried quorum of the answers so far, and returns the first row that verifies.
    pub(super) fn find_verified_row(&mut self) -> Option<VerifiedRow> {
        if self.round.count_successes() < QUORUM_SIZE {
            return None;
        }
        for quorum in Quorum::all() {
            let answers = quorum.members().map(|operator| self.round.get_answer(operator));
            if answers.iter().any(Option::is_none) || self.rejected_quorums.contains(&quorum) {
                continue;
            }
            let decoded = decode_answers(quorum, answers.map(Option::unwrap_or_default), self.row_index);
            if let Some(row) = verify_half(&self.snapshot.manifest, self.snapshot.matrix, self.row_index, &decoded) {
                return Some(row);
            }
            self.rejected_quorums.push(quorum);
        }
        None
    }
}

//! One sharing of a query. This is the only module that handles the secret row index.

use rand::rngs::StdRng;
use tpir_pir::{
    OperatorId, OperatorSet, QUORUM_SIZE, Quorum, Share, combine_mask_answers, decode_answers, generate_masks,
    generate_shares,
};
use tpir_protocol::encode;
use tpir_protocol::lookup::{QueryKind, QueryRequest};
use tpir_table::{VerifiedRow, verify_half, verify_row};

use super::metadata_cache::Snapshot;
use super::request::RequestKind;
use super::round::Round;

/// Which query an attempt sends. It is chosen without the key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Plan {
    Quorum(Quorum),
    Full { is_fallback: bool },
}

pub(super) struct Attempt {
    pub(super) snapshot: Snapshot,
    pub(super) plan: Plan,
    pub(super) round: Round,
    priority: u8,
    row_index: u32,
    /// Each operator only ever receives its own, however often it is sent.
    shares: Vec<(OperatorId, Share)>,
    rejected_quorums: Vec<Quorum>,
}

impl Attempt {
    /// Shares the query for `key` with new randomness. `round` has no members yet.
    pub(super) fn new(
        snapshot: Snapshot,
        key: &[u8],
        plan: Plan,
        priority: u8,
        round: Round,
        rng: &mut StdRng,
    ) -> Self {
        let (row_index, group_count) = (snapshot.metadata.directory.locate(key), snapshot.geometry().group_count);
        let shares = match plan {
            Plan::Quorum(quorum) => {
                quorum.members().into_iter().zip(generate_masks(quorum, group_count, row_index, rng)).collect()
            }
            Plan::Full { .. } => OperatorId::all().zip(generate_shares(group_count, row_index, rng)).collect(),
        };
        Self { snapshot, plan, round, priority, row_index, shares, rejected_quorums: Vec::new() }
    }

    pub(super) fn version(&self) -> u64 {
        self.snapshot.manifest.version
    }

    pub(super) fn list_members(&self) -> OperatorSet {
        self.shares.iter().map(|&(operator, _)| operator).collect()
    }

    /// Returns the kind and the body of the request to `member`.
    pub(super) fn encode_request(&self, member: OperatorId, is_resend: bool) -> (RequestKind, Vec<u8>) {
        let (_, share) = self.shares.iter().find(|(operator, _)| *operator == member).expect("a member has a share");
        let Snapshot { manifest, matrix, .. } = &self.snapshot;
        let (kind, answer_bytes) = match self.plan {
            Plan::Quorum(_) => (QueryKind::Quorum { is_resend }, self.snapshot.geometry().answer_bytes()),
            Plan::Full { is_fallback } => {
                (QueryKind::Full { is_fallback }, self.snapshot.geometry().full_answer_bytes())
            }
        };
        let (priority, version, manifest_hash) = (self.priority, manifest.version, manifest.hash());
        let request = QueryRequest { priority, version, manifest_hash, matrix: *matrix, kind, share: share.as_bytes() };
        (RequestKind::Query { manifest: manifest.clone(), answer_bytes, is_resend }, encode(&request))
    }

    /// Decodes each untried quorum of the answers so far, and returns the first that verifies, with its row.
    /// Begins with `likely_quorum`.
    pub(super) fn find_verified_row(&mut self, likely_quorum: Option<Quorum>) -> Option<(Quorum, VerifiedRow)> {
        if self.round.count_successes() < QUORUM_SIZE {
            return None;
        }
        let Snapshot { manifest, matrix, .. } = &self.snapshot;
        for quorum in likely_quorum.into_iter().chain(Quorum::all()) {
            let answers = quorum.members().map(|operator| self.round.get_answer(operator));
            if answers.iter().any(Option::is_none) || self.rejected_quorums.contains(&quorum) {
                continue;
            }
            let answers = answers.map(Option::unwrap_or_default);
            let row = match self.plan {
                Plan::Quorum(_) => verify_row(manifest, *matrix, self.row_index, combine_mask_answers(answers)),
                Plan::Full { .. } => {
                    verify_half(manifest, *matrix, self.row_index, &decode_answers(quorum, answers, self.row_index))
                }
            };
            if let Some(row) = row {
                return Some((quorum, row));
            }
            self.rejected_quorums.push(quorum);
        }
        None
    }
}

//! The P1 check on real traffic: the clients use no randomness twice, except to resend a mask to the same operator.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use tpir_pir::OperatorId;
use tpir_protocol::lookup::{QueryKind, QueryRequest};

const MAX_RESEND_COUNT: u8 = 2;

#[derive(Default)]
pub struct ShareLog {
    /// By the result of [`compute_fingerprint`].
    shares: HashMap<u64, SentShare>,
    pub counts: QueryCounts,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct QueryCounts {
    pub quorum: u64,
    pub resent: u64,
    pub full: u64,
    /// Requests that repeat an earlier share's randomness and are no permitted resend.
    pub repeated: u64,
}

struct SentShare {
    /// Covers the operator, the version, the matrix and the whole share.
    request_hash: blake3::Hash,
    remaining_resend_count: u8,
}

impl ShareLog {
    pub fn record_query(&mut self, operator: OperatorId, request: &QueryRequest) {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[operator.get(), request.matrix as u8]).update(&request.manifest_hash).update(request.share);
        let request_hash = hasher.finalize();
        let (count, is_resend, remaining_resend_count) = match request.kind {
            QueryKind::Quorum { is_resend: false } => (&mut self.counts.quorum, false, MAX_RESEND_COUNT),
            QueryKind::Quorum { is_resend: true } => (&mut self.counts.resent, true, 0),
            QueryKind::Full { .. } => (&mut self.counts.full, false, 0),
        };
        *count += 1;
        match self.shares.entry(compute_fingerprint(request.share)) {
            Entry::Vacant(entry) if !is_resend => {
                entry.insert(SentShare { request_hash, remaining_resend_count });
            }
            Entry::Occupied(mut entry)
                if is_resend && entry.get().request_hash == request_hash && entry.get().remaining_resend_count > 0 =>
            {
                entry.get_mut().remaining_resend_count -= 1;
            }
            _ => self.counts.repeated += 1,
        }
    }
}

impl std::ops::Add for QueryCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            quorum: self.quorum + other.quorum,
            resent: self.resent + other.resent,
            full: self.full + other.full,
            repeated: self.repeated + other.repeated,
        }
    }
}

/// Returns the least non-zero combination of the first span's three planes, which has about 61 random bits. A Lagrange
/// weight or a change of basis only permutes the combinations, so a share's masks for all quorums have one fingerprint.
fn compute_fingerprint(share: &[u8]) -> u64 {
    let [a, b, c] = [0, 1, 2].map(|index| u64::from_le_bytes(share.as_chunks().0[index]));
    [a, b, c, a ^ b, a ^ c, b ^ c, a ^ b ^ c].into_iter().fold(u64::MAX, u64::min)
}

#[cfg(test)]
mod tests {
    use tpir_table::MatrixId;

    use super::*;

    const FIRST: QueryKind = QueryKind::Quorum { is_resend: false };
    const RESEND: QueryKind = QueryKind::Quorum { is_resend: true };
    const FULL: QueryKind = QueryKind::Full { is_fallback: true };

    /// Each request is an operator, a kind, a version and the planes of the share.
    fn count_repeats(requests: &[(u8, QueryKind, u8, [u64; 3])]) -> u64 {
        let mut log = ShareLog::default();
        for &(operator, kind, version, planes) in requests {
            let (planes, manifest_hash, matrix) = (planes.map(u64::to_le_bytes), [version; 32], MatrixId::Records);
            let share = planes.as_flattened();
            let request = QueryRequest { priority: 0, version: version.into(), manifest_hash, matrix, kind, share };
            log.record_query(OperatorId::new(operator).unwrap(), &request);
        }
        log.counts.repeated
    }

    #[test]
    fn only_two_identical_resends_to_the_same_operator_are_permitted() {
        let (share, multiple, other) = ([1, 2, 4], [4, 5, 2], [8, 16, 32]);
        let (first, resend) = ((1, FIRST, 1, share), (1, RESEND, 1, share));
        assert_eq!(count_repeats(&[first, resend, resend, (1, FULL, 1, other)]), 0);
        assert_eq!(count_repeats(&[first, resend, resend, resend]), 1);
        for second in [
            first,
            (2, RESEND, 1, share),
            (1, RESEND, 2, share),
            (1, RESEND, 1, multiple),
            (1, RESEND, 1, other),
            (1, FIRST, 1, multiple),
            (1, FULL, 1, multiple),
        ] {
            assert_eq!(count_repeats(&[first, second]), 1, "{second:?}");
        }
    }
}

//! The P1 check on real traffic: the clients use no randomness twice, except to resend a mask to the same operator.

use std::collections::HashMap;

use tpir_pir::OperatorId;
use tpir_protocol::lookup::{QueryKind, QueryRequest};

use crate::evaluation::describe_failures;

/// Each further resend needs an endpoint that has not received the mask.
const MAX_RESEND_COUNT: u64 = 2;

/// The counts do not depend on the order of the requests, since concurrent tasks log them.
#[derive(Default)]
pub struct ShareLog {
    /// By the result of [`compute_fingerprint`].
    shares: HashMap<u64, SentShare>,
    /// The endpoints of the direct requests.
    endpoints: Vec<String>,
    counts: QueryCounts,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct QueryCounts {
    pub quorum: u64,
    pub resent: u64,
    pub full: u64,
    /// Sealed queries, counting each operator's. The three counts above are of the direct path.
    pub sealed: u64,
    /// The sealed shares that the harness has opened with the operators' keys.
    pub opened: u64,
    /// Shares whose requests are anything but one full query, or one mask and its permitted resends.
    pub repeated: u64,
}

/// The requests with one fingerprint.
#[derive(Debug)]
struct SentShare {
    /// Covers the operator, the version, the matrix and the whole share of the first request logged.
    request_hash: blake3::Hash,
    has_different_requests: bool,
    /// Has a bit for each index in [`ShareLog::endpoints`] that received the share.
    endpoint_bits: u64,
    counts: QueryCounts,
}

impl ShareLog {
    pub fn record_query(&mut self, operator: OperatorId, endpoint: &str, request: &QueryRequest) {
        self.counts.count_request(request.kind);
        let index = self.endpoints.iter().position(|known| known == endpoint).unwrap_or_else(|| {
            self.endpoints.push(endpoint.into());
            self.endpoints.len() - 1
        });
        // Endpoints that share a bit only make the check stricter.
        self.record_share(operator, request).endpoint_bits |= 1 << (index % u64::BITS as usize);
    }

    pub fn record_sealed_query(&mut self) {
        self.counts.sealed += 1;
    }

    pub fn record_opened_share(&mut self, operator: OperatorId, request: &QueryRequest) {
        self.counts.opened += 1;
        self.record_share(operator, request);
    }

    fn record_share(&mut self, operator: OperatorId, request: &QueryRequest) -> &mut SentShare {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[operator.get(), request.matrix as u8]).update(&request.manifest_hash).update(request.share);
        let request_hash = hasher.finalize();
        let share = self.shares.entry(compute_fingerprint(request.share)).or_insert(SentShare {
            request_hash,
            has_different_requests: false,
            endpoint_bits: 0,
            counts: QueryCounts::default(),
        });
        share.has_different_requests |= share.request_hash != request_hash;
        share.counts.count_request(request.kind);
        share
    }

    /// Call it after the clients have stopped: a resend whose original is not logged counts as repeated.
    pub fn count_queries(&self) -> QueryCounts {
        QueryCounts { repeated: self.iterate_repeated_shares().count() as u64, ..self.counts }
    }

    pub fn describe_repeated_shares(&self) -> Option<String> {
        describe_failures("shares were repeated", self.iterate_repeated_shares())
    }

    fn iterate_repeated_shares(&self) -> impl Iterator<Item = &SentShare> {
        self.shares.values().filter(|share| !share.is_permitted())
    }
}

impl SentShare {
    fn is_permitted(&self) -> bool {
        let QueryCounts { quorum, resent, full, .. } = self.counts;
        let max_resend_count = MAX_RESEND_COUNT + u64::from(self.endpoint_bits.count_ones().saturating_sub(1));
        let is_one_mask = (quorum, full) == (1, 0) && resent <= max_resend_count;
        !self.has_different_requests && (is_one_mask || (quorum, resent, full) == (0, 0, 1))
    }
}

impl QueryCounts {
    fn count_request(&mut self, kind: QueryKind) {
        *match kind {
            QueryKind::Quorum { is_resend: false } => &mut self.quorum,
            QueryKind::Quorum { is_resend: true } => &mut self.resent,
            QueryKind::Full { .. } => &mut self.full,
        } += 1;
    }
}

impl std::ops::Add for QueryCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            quorum: self.quorum + other.quorum,
            resent: self.resent + other.resent,
            full: self.full + other.full,
            sealed: self.sealed + other.sealed,
            opened: self.opened + other.opened,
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
        count_repeats_at_endpoints(requests, "a")
    }

    /// Each character of `endpoints` names the endpoint of one request, in a cycle.
    fn count_repeats_at_endpoints(requests: &[(u8, QueryKind, u8, [u64; 3])], endpoints: &str) -> u64 {
        let mut log = ShareLog::default();
        for (&(operator, kind, version, planes), endpoint) in requests.iter().zip(endpoints.chars().cycle()) {
            let (planes, manifest_hash, matrix) = (planes.map(u64::to_le_bytes), [version; 32], MatrixId::Records);
            let share = planes.as_flattened();
            let request = QueryRequest { priority: 0, version: version.into(), manifest_hash, matrix, kind, share };
            log.record_query(OperatorId::new(operator).unwrap(), &endpoint.to_string(), &request);
        }
        log.count_queries().repeated
    }

    #[test]
    fn each_further_resend_needs_another_endpoint_of_the_same_operator() {
        let (first, resend) = ((1, FIRST, 1, [1, 2, 4]), (1, RESEND, 1, [1, 2, 4]));
        assert_eq!(count_repeats_at_endpoints(&[first, resend, resend, resend], "aaab"), 0);
        assert_eq!(count_repeats_at_endpoints(&[first, resend, resend, resend, resend], "aaabb"), 1);
        assert_eq!(count_repeats_at_endpoints(&[first, resend, resend, resend, resend], "aaabc"), 0);
        for second in [first, (2, RESEND, 1, [1, 2, 4]), (1, RESEND, 2, [1, 2, 4]), (1, RESEND, 1, [4, 5, 2])] {
            assert_eq!(count_repeats_at_endpoints(&[first, second], "ab"), 1, "{second:?}");
        }
    }

    #[test]
    fn only_two_identical_resends_to_the_same_operator_are_permitted() {
        let (share, multiple, other) = ([1, 2, 4], [4, 5, 2], [8, 16, 32]);
        let (first, resend) = ((1, FIRST, 1, share), (1, RESEND, 1, share));
        assert_eq!(count_repeats(&[first, resend, resend, (1, FULL, 1, other)]), 0);
        assert_eq!(count_repeats(&[first, resend, resend, resend]), 1);
        assert_eq!(count_repeats(&[resend, resend, first]), 0);
        assert_eq!(count_repeats(&[resend, first, resend, resend]), 1);
        assert_eq!(count_repeats(&[resend]), 1);
        for second in [
            first,
            (2, RESEND, 1, share),
            (1, RESEND, 2, share),
            (1, RESEND, 1, multiple),
            (1, RESEND, 1, other),
            (1, FIRST, 1, multiple),
            (1, FULL, 1, multiple),
            (1, FULL, 1, share),
        ] {
            assert_eq!(count_repeats(&[first, second]), 1, "{second:?}");
            assert_eq!(count_repeats(&[second, first]), 1, "{second:?}");
        }
    }
}

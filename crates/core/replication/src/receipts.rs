//! The newest receipt of each operator.

use std::time::{Duration, Instant};

use tpir_pir::{OPERATOR_COUNT, OperatorId};

use crate::Position;

/// A receipt counts for this long after the source issued its token. A mirror that starts waits this long
/// before it counts the heads of other mirrors, so its lost receipts can complete no later acknowledgment.
pub const RECEIPT_LIFETIME: Duration = Duration::from_secs(4);

/// Issues tokens: readings of a monotonic millisecond clock with a random origin, so that they die with the process.
pub(crate) struct TokenClock {
    started_at: Instant,
    origin: u64,
}

impl TokenClock {
    pub fn new() -> Self {
        Self { started_at: Instant::now(), origin: rand::random() }
    }

    pub fn issue_token(&self) -> u64 {
        self.origin.wrapping_add(self.started_at.elapsed().as_millis() as u64)
    }

    /// Returns when a receipt with `token` expires, or `None` if this clock has not issued it.
    pub fn get_expiry(&self, token: u64) -> Option<Instant> {
        let uptime = Duration::from_millis(token.wrapping_sub(self.origin));
        (uptime <= self.started_at.elapsed()).then(|| self.started_at + uptime + RECEIPT_LIFETIME)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Receipt {
    pub position: Position,
    /// See [`tpir_protocol::replication::HeadRequest::acknowledged_version`].
    pub acknowledged_version: u64,
    pub expires_at: Instant,
    /// Whether the source's log contained `position` on arrival. Otherwise the source may merely have been behind.
    pub is_in_log: bool,
}

#[derive(Default)]
pub(crate) struct Receipts([Option<Receipt>; OPERATOR_COUNT]);

impl Receipts {
    /// A delayed request does not replace the receipt of a later one.
    pub fn insert(&mut self, operator: OperatorId, receipt: Receipt) {
        let current = &mut self.0[operator.index()];
        if current.is_none_or(|current| current.expires_at <= receipt.expires_at) {
            *current = Some(receipt);
        }
    }

    /// Returns each operator's receipt, if it is unexpired and on the chain that ends in `head`.
    pub fn list_valid(&self, head: Option<Position>, now: Instant) -> [Option<Receipt>; OPERATOR_COUNT] {
        let is_valid =
            |receipt: &Receipt| now < receipt.expires_at && (receipt.is_in_log || Some(receipt.position) == head);
        self.0.map(|receipt| receipt.filter(is_valid))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipt_counts_only_until_it_expires_and_only_for_a_known_hash() {
        let (now, position) = (Instant::now(), Position { version: 7, manifest_hash: [1; 32] });
        let mut receipts = Receipts::default();
        let receipt =
            Receipt { position, acknowledged_version: 0, expires_at: now + RECEIPT_LIFETIME, is_in_log: false };
        receipts.insert(OperatorId::new(1).unwrap(), receipt);
        assert_eq!(receipts.list_valid(Some(position), now)[0].unwrap().position, position);
        assert!(receipts.list_valid(Some(position), receipt.expires_at)[0].is_none());
        assert!(receipts.list_valid(Some(Position { manifest_hash: [2; 32], ..position }), now)[0].is_none());
    }

    #[test]
    fn future_and_foreign_tokens_are_rejected() {
        let clock = TokenClock::new();
        assert!(clock.get_expiry(clock.issue_token()).is_some());
        assert_eq!(clock.get_expiry(clock.issue_token().wrapping_add(3_600_000)), None);
        assert_eq!(clock.get_expiry(TokenClock::new().issue_token()), None);
    }
}

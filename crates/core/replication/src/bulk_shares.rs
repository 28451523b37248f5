//! The [`BulkShare`]s that a mirror's scan servers, or a source's operators, have stated recently.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use axum::http::HeaderMap;
use parking_lot::Mutex;
use tpir_protocol::bulk_share::{BULK_SHARE_HEADER, BulkShare};

/// A running sender polls at least once a second.
const STATEMENT_LIFETIME: Duration = Duration::from_secs(5);

/// The newest statement of each sender, and when it arrived.
#[derive(Debug, Default)]
pub struct BulkShares(Mutex<HashMap<u64, (BulkShare, Instant)>>);

impl BulkShares {
    pub fn record_request(&self, sender_id: u64, headers: &HeaderMap, now: Instant) {
        let share = BulkShare::parse_header(headers.get(BULK_SHARE_HEADER).map(|value| value.as_bytes()));
        let mut statements = self.0.lock();
        statements.retain(|_, &mut (_, received_at)| now < received_at + STATEMENT_LIFETIME);
        statements.insert(sender_id, (share, now));
    }

    /// Returns the lowest share after the `ignored_count` lowest ones.
    pub fn get_lowest_share(&self, ignored_count: usize, now: Instant) -> BulkShare {
        let statements = self.0.lock();
        let recent = statements.values().filter(|&&(_, received_at)| now < received_at + STATEMENT_LIFETIME);
        let mut shares = Vec::from_iter(recent.map(|&(share, _)| share));
        shares.sort_unstable();
        shares.get(ignored_count).copied().unwrap_or(BulkShare::FULL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignored_and_silent_senders_do_not_lower_the_share() {
        let (shares, start) = (BulkShares::default(), Instant::now());
        let record_percent = |sender_id, percent: u16| {
            let headers = HeaderMap::from_iter([(BULK_SHARE_HEADER.try_into().unwrap(), percent.into())]);
            shares.record_request(sender_id, &headers, start);
        };
        [1, 2, 2].into_iter().for_each(|sender_id| record_percent(sender_id, 10));
        assert_eq!([0, 2].map(|count| shares.get_lowest_share(count, start)), [BulkShare::MIN, BulkShare::FULL]);
        record_percent(3, 40);
        assert_eq!(shares.get_lowest_share(2, start).get_percent(), 40);
        assert_eq!(shares.get_lowest_share(0, start + STATEMENT_LIFETIME), BulkShare::FULL);
    }
}

//! The versions that a shard answers at. An operator answers only at those that all of its shards do.

use axum::http::HeaderMap;
use tpir_protocol::peer::{FEED_STALLED_HEADER, OLDEST_VERSION_HEADER};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ServedVersions {
    pub oldest: u64,
    pub newest: u64,
    /// Whether `newest` has stopped advancing.
    pub is_feed_stalled: bool,
}

impl ServedVersions {
    /// Returns the versions of both, of which there are none if `oldest` then exceeds `newest`.
    pub fn intersect(self, other: Self) -> Self {
        Self {
            oldest: self.oldest.max(other.oldest),
            newest: self.newest.min(other.newest),
            is_feed_stalled: self.is_feed_stalled || other.is_feed_stalled,
        }
    }

    /// Returns the headers of a heartbeat reply, whose body has `newest`.
    pub fn to_headers(self) -> HeaderMap {
        let mut headers = HeaderMap::new();
        headers.insert(OLDEST_VERSION_HEADER, self.oldest.into());
        headers.insert(FEED_STALLED_HEADER, u16::from(self.is_feed_stalled).into());
        headers
    }

    /// Returns `None` if a header is absent or invalid.
    pub fn from_headers(newest: u64, headers: &HeaderMap) -> Option<Self> {
        let get_number = |name| headers.get(name)?.to_str().ok()?.parse::<u64>().ok();
        Some(Self {
            oldest: get_number(OLDEST_VERSION_HEADER)?,
            newest,
            is_feed_stalled: get_number(FEED_STALLED_HEADER)? != 0,
        })
    }
}

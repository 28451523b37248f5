//! The reply to a request for a view that a page has made while its client was still loading.

use std::time::Duration;

use tpir_protocol::decode;

use super::relays::Relays;
use crate::sans_io::rate_limit::parse_retry_after;
use crate::sans_io::session::Session;

impl Session {
    /// Takes `body` as a view that has just arrived after `latency`, and keeps to that relay and its connection. Like any
    /// view it is verified or is only advice. A malformed one is ignored.
    pub fn import_view(&self, relay_url: &str, body: &[u8], latency: Duration, now: Duration) {
        self.update_relay(relay_url, |relays, index| {
            let Ok(reply) = decode(body) else { return };
            relays.insert_view(index, reply, now, now);
            relays.record_reply(index, 0, now.saturating_sub(latency), now);
            relays.current_index = Some(index);
        });
    }

    /// Records that the request had status 429, with the `Retry-After` header `retry_after`.
    pub fn import_rate_limit(&self, relay_url: &str, retry_after: Option<&str>, now: Duration) {
        self.update_relay(relay_url, |relays, index| {
            relays.record_overload(index, parse_retry_after(retry_after), true, now)
        });
    }

    fn update_relay(&self, relay_url: &str, update: impl FnOnce(&mut Relays, usize)) {
        let mut state = self.lock();
        let Some(relays) = &mut state.relays else { return };
        if let Some(index) = relays.relays.iter().position(|relay| *relay.url == *relay_url) {
            update(relays, index);
        }
    }
}

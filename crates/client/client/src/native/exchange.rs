//! Runs one request, to an operator or to a relay, until its reply, its deadline or its cancellation.

use std::mem;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::TransportReply;
use super::transport::{HandshakeObserver, ReplyByteCounter};
use crate::NetError;
use crate::sans_io::{Exchange, RelayExchange};

/// Progress is first checked after this long, and then at intervals of an eighth of the request's age.
const FIRST_PROGRESS_CHECK_DELAY: Duration = Duration::from_millis(140);
const MAX_PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// What [`Exchange`] and [`RelayExchange`] have in common.
pub(super) trait RunningExchange {
    fn is_permitted(&self) -> bool;
    /// Returns the deadline after `byte_count` more bytes have arrived.
    fn update_deadline(&mut self, byte_count: u64, now: Duration) -> Duration;
}

impl RunningExchange for Exchange {
    fn is_permitted(&self) -> bool {
        self.is_permitted()
    }

    fn update_deadline(&mut self, byte_count: u64, now: Duration) -> Duration {
        self.record_bytes(byte_count, now);
        self.get_deadline()
    }
}

/// The counter and the observer are those in the extensions of the exchange's request.
impl RunningExchange for (&mut RelayExchange, ReplyByteCounter, HandshakeObserver) {
    fn is_permitted(&self) -> bool {
        self.0.is_permitted()
    }

    fn update_deadline(&mut self, byte_count: u64, now: Duration) -> Duration {
        let (exchange, reply_byte_count) = (&mut *self.0, self.1.take_count());
        self.2.get_duration().into_iter().for_each(|duration| exchange.record_handshake(duration));
        exchange.record_bytes(reply_byte_count, now);
        exchange.record_connection_bytes(byte_count.saturating_sub(reply_byte_count), now);
        exchange.get_deadline()
    }
}

/// `trust_revisions` changes whenever `exchange` may have lost its permission. `count_received_bytes` reads its connection's counter.
pub(super) async fn await_reply<'a>(
    exchange: &mut impl RunningExchange,
    send_request: impl FnOnce() -> BoxFuture<'a, Result<TransportReply, NetError>>,
    count_received_bytes: impl Fn() -> u64,
    mut trust_revisions: watch::Receiver<u32>,
    clock_origin: Instant,
) -> Result<TransportReply, NetError> {
    let (sent_at, mut received_bytes) = (Instant::now(), count_received_bytes());
    let (mut reply, mut check_interval) = (send_request(), FIRST_PROGRESS_CHECK_DELAY);
    while exchange.is_permitted() {
        tokio::select! {
            biased;
            _ = trust_revisions.changed() => continue,
            result = &mut reply => return result,
            () = sleep(check_interval) => check_interval = MAX_PROGRESS_CHECK_INTERVAL.min(sent_at.elapsed() / 8),
        }
        let (previous_bytes, now) = (mem::replace(&mut received_bytes, count_received_bytes()), clock_origin.elapsed());
        if now >= exchange.update_deadline(received_bytes.abs_diff(previous_bytes), now) {
            return Err(NetError::Transport(format!("no complete reply within {:?}", sent_at.elapsed())));
        }
    }
    Err(NetError::Transport("a root document or a reply with status 429 has cancelled the request".into()))
}

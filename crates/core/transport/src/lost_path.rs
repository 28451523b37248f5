//! Detects an idle connection whose packets are now dropped, as by a NAT that has forgotten it.
//!
//! Silence alone may be a paused server or a slow link. The kernel of either acknowledges some bytes, so a connection counts
//! as lost only if none has been acknowledged since it was idle, while a new TCP handshake succeeds. Its requests have then
//! made no progress that closing it could discard.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::SocketDriver;

const FIRST_CHECK_DELAY: Duration = Duration::from_millis(500);
/// A probe whose handshake is dropped too is repeated by the kernel within this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// `resumed` is notified when a request starts while no other is open. Never completes where [`crate::read_tcp_info`]
/// returns `None`.
pub(crate) async fn wait_until_path_is_lost(resumed: &Notify, driver: &SocketDriver, peer_address: SocketAddr) {
    loop {
        resumed.notified().await;
        let Some(initial) = driver.read_tcp_info() else { continue };
        let read_silent_info = || {
            let info = driver.read_tcp_info().filter(|info| info.has_unacknowledged_bytes);
            info.filter(|info| info.delivered_segment_count == initial.delivered_segment_count)
        };
        let mut check_delay = FIRST_CHECK_DELAY;
        loop {
            sleep(check_delay).await;
            let Some(info) = read_silent_info() else { break };
            // The kernel's timeout follows the round trip, and a full receive window causes no retransmission.
            if info.is_retransmitting {
                let probe = timeout(PROBE_TIMEOUT, TcpStream::connect(peer_address)).await;
                if matches!(probe, Ok(Ok(_))) && read_silent_info().is_some() {
                    return;
                }
                check_delay = PROBE_TIMEOUT.min(2 * check_delay);
            }
        }
    }
}

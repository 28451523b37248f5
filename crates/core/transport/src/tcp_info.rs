//! The kernel's measurements of a TCP connection.

use std::time::Duration;

use tokio::net::TcpStream;

#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    pub round_trip: Duration,
    /// The least of the last five minutes.
    pub min_round_trip: Duration,
    /// The time since the last packet arrived.
    pub idle_time: Duration,
    /// Includes `retransmitted_bytes`.
    pub(crate) sent_bytes: u64,
    pub(crate) retransmitted_bytes: u64,
    /// An estimate that includes the bytes behind a lost packet.
    pub(crate) delivered_bytes: u64,
    pub(crate) delivered_segment_count: u32,
    pub(crate) has_unacknowledged_bytes: bool,
    /// Whether a retransmission timeout has expired since bytes were last acknowledged.
    pub(crate) is_retransmitting: bool,
}

/// Returns `None` where the operating system does not report it. Neither `socket2` nor `rustix` wraps `TCP_INFO`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub fn read_tcp_info(stream: &TcpStream) -> Option<TcpInfo> {
    use std::os::fd::AsRawFd;

    // SAFETY: the structure holds only integers.
    let mut info: linux_raw_sys::net::tcp_info = unsafe { std::mem::zeroed() };
    let mut byte_count = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the descriptor is open while `stream` is borrowed, and the kernel writes at most `byte_count` bytes.
    let status = unsafe {
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut byte_count)
    };
    let segment_bytes = info.tcpi_bytes_sent as f64 / f64::from(info.tcpi_data_segs_out.max(1));
    (status == 0).then(|| TcpInfo {
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        idle_time: Duration::from_millis(info.tcpi_last_ack_recv.into()),
        sent_bytes: info.tcpi_bytes_sent,
        retransmitted_bytes: info.tcpi_bytes_retrans,
        delivered_bytes: (segment_bytes * f64::from(info.tcpi_delivered)) as u64,
        delivered_segment_count: info.tcpi_delivered,
        has_unacknowledged_bytes: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
        is_retransmitting: info.tcpi_retransmits > 0,
    })
}

#[cfg(not(target_os = "linux"))]
pub fn read_tcp_info(_: &TcpStream) -> Option<TcpInfo> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn handshake_is_the_first_sample_of_both_round_trips() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let info = read_tcp_info(&stream).unwrap();
        assert!(!info.min_round_trip.is_zero() && info.min_round_trip == info.round_trip, "{info:?}");
    }
}

//! The kernel's measurements of a TCP connection's round trip.

use std::time::Duration;

use tokio::net::TcpStream;

#[derive(Clone, Copy, Debug)]
pub struct RoundTrip {
    pub smoothed: Duration,
    /// The least of the last five minutes.
    pub min: Duration,
}

/// Neither `socket2` nor `rustix` wraps `TCP_INFO`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn read_round_trip(stream: &TcpStream) -> Option<RoundTrip> {
    use std::os::fd::AsRawFd;

    // The positions of `tcpi_rtt` and `tcpi_min_rtt` in the kernel's `tcp_info`, to which fields are only appended.
    const SMOOTHED_INDEX: usize = 17;
    const MIN_INDEX: usize = 37;
    let mut words = [0u32; MIN_INDEX + 1];
    let mut byte_count = size_of_val(&words) as libc::socklen_t;
    // SAFETY: the descriptor is open while `stream` is borrowed, and the kernel writes at most `byte_count` bytes.
    let status = unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            words.as_mut_ptr().cast(),
            &mut byte_count,
        )
    };
    let [smoothed, min] = [SMOOTHED_INDEX, MIN_INDEX].map(|index| Duration::from_micros(words[index].into()));
    (status == 0 && byte_count as usize == size_of_val(&words)).then_some(RoundTrip { smoothed, min })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_round_trip(_: &TcpStream) -> Option<RoundTrip> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn handshake_is_the_first_sample_of_both_round_trips() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let RoundTrip { smoothed, min } = read_round_trip(&stream).unwrap();
        assert!(!min.is_zero() && min == smoothed, "{min:?}, {smoothed:?}");
    }
}

//! A TCP socket that needs few system calls and has no buffers while it is idle.
//!
//! rustls reads 4 KiB at a time and h2 flushes after every frame. This socket reads ahead, and sends everything that
//! one poll of the connection has written at once. `journal/io-cost.md` has the measurements.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::ClientId;
use crate::egress::{ClientSamples, Egress, EgressSample, SampledSocket};
use crate::round_trip::{Burst, RoundTripSample};
use crate::tcp_info::{TcpInfo, read_tcp_info};

const BUFFER_BYTES: usize = 64 << 10;
/// A connection yields after reading this much, so that a peer's flood of frames cannot occupy the thread.
const MAX_READ_BYTES_PER_POLL: u64 = 256 << 10;
const MAX_POOLED_BUFFER_COUNT: usize = 16;
/// A write of up to this size, such as an acknowledgment, is often followed by a message from another task.
const MAX_DEFERRED_BYTES: usize = 512;

thread_local! {
    /// Last in, first out, so that successive connections use memory that is in the CPU's cache.
    static BUFFER_POOL: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// A byte queue that takes its memory from [`BUFFER_POOL`] and returns it when it is empty.
#[derive(Default)]
struct PooledBuffer {
    bytes: Vec<u8>,
    consumed_bytes: usize,
}

impl PooledBuffer {
    fn get_remaining(&self) -> &[u8] {
        &self.bytes[self.consumed_bytes..]
    }

    fn acquire_storage(&mut self) -> &mut Vec<u8> {
        if self.bytes.capacity() == 0 {
            self.bytes = BUFFER_POOL.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES));
        }
        &mut self.bytes
    }

    fn consume_bytes(&mut self, byte_count: usize) {
        self.consumed_bytes += byte_count;
        if self.get_remaining().is_empty() && self.bytes.capacity() > 0 {
            let mut bytes = std::mem::take(self).bytes;
            bytes.clear();
            BUFFER_POOL.with_borrow_mut(|pool| pool.extend((pool.len() < MAX_POOLED_BUFFER_COUNT).then_some(bytes)));
        }
    }
}

struct SocketState {
    stream: TcpStream,
    write_buffer: PooledBuffer,
    received_bytes: u64,
    /// The value of `received_bytes` when the previous poll of the connection ended.
    yielded_at_bytes: u64,
    egress_share: Option<EgressShare>,
}

/// A socket's part in an [`Egress`].
struct EgressShare {
    egress: Arc<Egress>,
    client: ClientId,
    /// Present while the egress has the socket in its list.
    burst: Option<Burst>,
    sampled_info: TcpInfo,
    socket: Weak<Mutex<SocketState>>,
}

impl SocketState {
    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.write_buffer.get_remaining().is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, self.write_buffer.get_remaining()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.write_buffer.consume_bytes(byte_count),
            }
            if let Some(share) = &mut self.egress_share
                && share.burst.is_none()
            {
                share.burst = Some(Burst::new(Instant::now()));
                share.egress.add_active_socket(share.socket.clone());
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl SampledSocket for SocketState {
    fn add_to_sample(&mut self, sample: &mut EgressSample, clients: &mut ClientSamples) -> bool {
        let Some(share) = &mut self.egress_share else { return false };
        let info = read_tcp_info(&self.stream).unwrap_or_default();
        let (client, previous) = (share.client, std::mem::replace(&mut share.sampled_info, info));
        clients.lossy_clients.extend((info.retransmitted_bytes > previous.retransmitted_bytes).then_some(client));
        sample.add_socket(&previous, &info);
        let segment_count = info.delivered_segment_count.wrapping_sub(previous.delivered_segment_count);
        if let Some(burst) = &mut share.burst
            && let Some(round_trip) = burst.measure_round_trip(info.round_trip, segment_count, Instant::now())
        {
            clients.round_trips.push(RoundTripSample { client, round_trip, min_round_trip: info.min_round_trip });
        }
        share.burst.take_if(|_| !info.has_unacknowledged_bytes);
        info.has_unacknowledged_bytes
    }
}

/// `flush` does nothing, so use the socket only inside [`SocketDriver::run_connection`].
pub struct BufferedSocket {
    shared: Arc<Mutex<SocketState>>,
    read_buffer: PooledBuffer,
}

/// Sends what has been written to a [`BufferedSocket`].
pub struct SocketDriver(Arc<Mutex<SocketState>>);

impl BufferedSocket {
    /// Disables Nagle's algorithm on `stream`.
    pub fn new(stream: TcpStream) -> io::Result<(Self, SocketDriver)> {
        stream.set_nodelay(true)?;
        let shared = Arc::new(Mutex::new(SocketState {
            stream,
            write_buffer: PooledBuffer::default(),
            received_bytes: 0,
            yielded_at_bytes: 0,
            egress_share: None,
        }));
        Ok((Self { shared: shared.clone(), read_buffer: PooledBuffer::default() }, SocketDriver(shared)))
    }
}

impl SocketDriver {
    /// Polls `connection`, which owns the socket, and sends its output after each poll. Before a small write it
    /// yields to other tasks once. It uses no timer.
    pub async fn run_connection<T>(&self, mut connection: Pin<&mut impl Future<Output = T>>) -> T {
        let mut has_yielded = false;
        std::future::poll_fn(|context| {
            let result = connection.as_mut().poll(context);
            let mut shared = self.0.lock();
            shared.yielded_at_bytes = shared.received_bytes;
            let is_small = (1..=MAX_DEFERRED_BYTES).contains(&shared.write_buffer.get_remaining().len());
            has_yielded = is_small && !has_yielded && result.is_pending();
            if has_yielded {
                context.waker().wake_by_ref();
            } else {
                // A write error is permanent, so `connection` sees it in its next read or write.
                let _ = shared.poll_send(context);
            }
            result
        })
        .await
    }

    /// Makes the socket close with one packet, and without a time-wait state. Unsent bytes are then lost.
    pub fn reset_on_close(&self) {
        // A failure only costs the packets of an orderly close.
        _ = self.0.lock().stream.set_zero_linger();
    }

    /// Makes the socket count in the samples of an egress, as one of a client's sockets.
    pub fn set_egress(&self, egress: Option<(Arc<Egress>, ClientId)>) {
        // The TCP handshake already counts as a delivered segment.
        let (socket, sampled_info) = (Arc::downgrade(&self.0), self.read_tcp_info().unwrap_or_default());
        self.0.lock().egress_share =
            egress.map(|(egress, client)| EgressShare { egress, client, burst: None, sampled_info, socket });
    }

    /// See [`read_tcp_info`].
    pub fn read_tcp_info(&self) -> Option<TcpInfo> {
        read_tcp_info(&self.0.lock().stream)
    }

    pub(crate) fn get_received_bytes(&self) -> u64 {
        self.0.lock().received_bytes
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, target: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { shared, read_buffer } = self.get_mut();
        let mut result = Poll::Ready(Ok(()));
        if read_buffer.get_remaining().is_empty() {
            let SocketState { stream, received_bytes, yielded_at_bytes, .. } = &mut *shared.lock();
            if *received_bytes - *yielded_at_bytes >= MAX_READ_BYTES_PER_POLL {
                // Unlike a direct wake, this makes the runtime poll its other sockets and its timers first.
                let _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
                return Poll::Pending;
            }
            result = tokio_util::io::poll_read_buf(Pin::new(stream), context, read_buffer.acquire_storage())
                .map_ok(|byte_count| *received_bytes += byte_count as u64);
        }
        let byte_count = target.remaining().min(read_buffer.get_remaining().len());
        target.put_slice(&read_buffer.get_remaining()[..byte_count]);
        read_buffer.consume_bytes(byte_count);
        result
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let mut shared = self.shared.lock();
        if shared.write_buffer.bytes.len() == BUFFER_BYTES {
            ready!(shared.poll_send(context))?;
        }
        let bytes = shared.write_buffer.acquire_storage();
        let previous_length = bytes.len();
        for slice in slices {
            bytes.extend_from_slice(&slice[..slice.len().min(BUFFER_BYTES - bytes.len())]);
        }
        Poll::Ready(Ok(bytes.len() - previous_length))
    }

    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let mut shared = self.shared.lock();
        ready!(shared.poll_send(context))?;
        Pin::new(&mut shared.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    async fn connect_sockets() -> [(BufferedSocket, SocketDriver); 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        [client, listener.accept().await.unwrap().0].map(|stream| BufferedSocket::new(stream).unwrap())
    }

    #[tokio::test]
    async fn messages_of_any_size_arrive_without_a_flush_and_before_a_shutdown() {
        for byte_count in [1, MAX_DEFERRED_BYTES + 1, BUFFER_BYTES, BUFFER_BYTES + 1, (32 << 20) + 1] {
            let expected: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
            let [(mut client, client_driver), (mut server, server_driver)] = connect_sockets().await;
            let echo = async move {
                let mut message = vec![0; byte_count];
                server.read_exact(&mut message).await.unwrap();
                server.write_all(&message).await.unwrap();
                server.shutdown().await.unwrap();
            };
            tokio::spawn(async move { server_driver.run_connection(pin!(echo)).await });
            let mut reply = Vec::new();
            let exchange = async {
                client.write_all(&expected).await.unwrap();
                client.read_to_end(&mut reply).await.unwrap();
            };
            client_driver.run_connection(pin!(exchange)).await;
            assert!(reply == expected, "the reply to {byte_count} bytes differs");
            assert_eq!(client.read_buffer.bytes.capacity() + client.shared.lock().write_buffer.bytes.capacity(), 0);
        }
    }

    #[cfg(unix)]
    #[tokio::test]
    async fn flood_on_one_socket_does_not_delay_the_events_of_another() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut flooder = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::thread::spawn(move || io::copy(&mut io::repeat(0), &mut flooder));
        let (mut socket, driver) = BufferedSocket::new(listener.accept().await.unwrap().0).unwrap();
        let observer = SocketDriver(driver.0.clone());
        // Small reads keep the reader slower than the flood.
        let read_flood = async move { while socket.read(&mut [0; 8]).await.is_ok() {} };
        tokio::spawn(async move { driver.run_connection(pin!(read_flood)).await });
        let (mut sender, mut receiver) = tokio::net::UnixStream::pair().unwrap();
        while observer.get_received_bytes() < 64 * MAX_READ_BYTES_PER_POLL {
            let received_bytes = observer.get_received_bytes();
            sender.write_u8(0).await.unwrap();
            // A short read clears the socket's readiness, so the next one needs an event.
            assert_eq!(receiver.read(&mut [0; 2]).await.unwrap(), 1);
            assert!(observer.get_received_bytes() - received_bytes <= 8 * MAX_READ_BYTES_PER_POLL);
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn egress_counts_each_sent_byte_once() {
        let expected: Vec<u8> = (0..1_000_000).map(|index| (index % 251) as u8).collect();
        let [(mut client, client_driver), (mut server, server_driver)] = connect_sockets().await;
        let (egress, mut message) = (Arc::<Egress>::default(), Vec::new());
        server_driver.set_egress(Some((egress.clone(), ClientId::from_name(0))));
        {
            let send = pin!(async {
                server.write_all(&expected).await.unwrap();
                server.shutdown().await.unwrap();
            });
            let receive = pin!(client.read_to_end(&mut message));
            tokio::join!(server_driver.run_connection(send), client_driver.run_connection(receive)).1.unwrap();
        }
        for expected_bytes in [expected.len() as u64, 0] {
            let (sample, _) = egress.collect_sample(Instant::now());
            assert_eq!(sample.sent_bytes - sample.retransmitted_bytes, expected_bytes);
        }
    }
}

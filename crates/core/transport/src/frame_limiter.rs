//! Limits the rate at which a server can make a client decode HTTP/2 frames that no request reads.
//!
//! Flow control covers only the payload of DATA frames, and h2 reports no other frame. Closing a connection would only
//! lead to a new one, so reading pauses instead.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// RFC 9113, section 4.1.
const FRAME_HEADER_BYTES: usize = 9;
const DATA_FRAME_TYPE: u8 = 0;
/// Costs are in bytes of a header block, which is the slowest payload to decode. This is that of an empty frame.
const FRAME_COST: i64 = 32;
const DATA_BYTES_PER_COST: i64 = 256;
/// Covers a reply's headers, an empty last DATA frame and window updates.
const REQUEST_CREDIT: i64 = 1024;
const CREDIT_PER_MILLISECOND: i64 = 128;
/// Covers the frames of bodies that have arrived but have not been read.
const INITIAL_CREDIT: i64 = 256 << 10;
const MAX_CREDIT: i64 = 1 << 20;
const PAUSE_DURATION: Duration = Duration::from_millis(20);

/// The credit that requests have earned since the connection's previous read.
#[derive(Default)]
pub(crate) struct FrameCredit(AtomicI64);

impl FrameCredit {
    pub fn record_request(&self) {
        self.0.fetch_add(REQUEST_CREDIT, Ordering::Relaxed);
    }

    /// Refunds a DATA frame of `byte_count` bytes that a caller has read, unless it is empty.
    pub fn record_chunk(&self, byte_count: usize) {
        if byte_count > 0 {
            self.0.fetch_add(compute_frame_cost(DATA_FRAME_TYPE, byte_count), Ordering::Relaxed);
        }
    }
}

fn compute_frame_cost(frame_type: u8, payload_bytes: usize) -> i64 {
    FRAME_COST + payload_bytes as i64 / if frame_type == DATA_FRAME_TYPE { DATA_BYTES_PER_COST } else { 1 }
}

/// Wraps the plaintext stream of a client's connection. It is a token bucket that every frame draws from.
pub(crate) struct FrameLimiter<S> {
    stream: S,
    earned_credit: Arc<FrameCredit>,
    scanner: FrameScanner,
    credit: i64,
    refilled_at: Instant,
    pause: Option<Pin<Box<Sleep>>>,
}

#[derive(Default)]
struct FrameScanner {
    header: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
    remaining_payload_bytes: usize,
}

impl FrameScanner {
    /// Returns the cost of the frames whose headers end in `bytes`.
    fn compute_cost(&mut self, mut bytes: &[u8]) -> i64 {
        let mut cost = 0;
        loop {
            let skipped_bytes = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= skipped_bytes;
            let Some((&byte, remaining)) = bytes[skipped_bytes..].split_first() else { return cost };
            (self.header[self.header_length], bytes) = (byte, remaining);
            self.header_length = (self.header_length + 1) % FRAME_HEADER_BYTES;
            if self.header_length == 0 {
                let [high, middle, low, frame_type, ..] = self.header;
                self.remaining_payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                cost += compute_frame_cost(frame_type, self.remaining_payload_bytes);
            }
        }
    }
}

impl<S> FrameLimiter<S> {
    pub fn new(stream: S, earned_credit: Arc<FrameCredit>) -> Self {
        let scanner = FrameScanner::default();
        Self { stream, earned_credit, scanner, credit: INITIAL_CREDIT, refilled_at: Instant::now(), pause: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for FrameLimiter<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, target: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            if let Some(pause) = &mut this.pause {
                ready!(pause.as_mut().poll(context));
            }
            this.credit += this.earned_credit.0.swap(0, Ordering::Relaxed);
            if this.credit < 0 {
                let elapsed = std::mem::replace(&mut this.refilled_at, Instant::now()).elapsed();
                this.credit += CREDIT_PER_MILLISECOND * elapsed.as_millis() as i64;
            }
            this.credit = this.credit.min(MAX_CREDIT);
            this.pause = (this.credit < 0).then(|| Box::pin(sleep(PAUSE_DURATION)));
            if this.pause.is_none() {
                break;
            }
        }
        let previous_length = target.filled().len();
        ready!(Pin::new(&mut this.stream).poll_read(context, target))?;
        this.credit -= this.scanner.compute_cost(&target.filled()[previous_length..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for FrameLimiter<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    const HEADERS_FRAME_TYPE: u8 = 1;

    fn encode_frame(frame_type: u8, length: u32) -> Vec<u8> {
        [&length.to_be_bytes()[1..], &[frame_type, 0, 0, 0, 0, 1], &vec![0xff; length as usize]].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn frames_that_no_request_reads_arrive_at_a_limited_rate() {
        for (frame_type, length) in [(HEADERS_FRAME_TYPE, 300), (0xee, 0), (DATA_FRAME_TYPE, 100)] {
            for read_bytes in [7, 4096] {
                let expected = encode_frame(frame_type, length).repeat(20_000);
                let mut limiter = FrameLimiter::new(&expected[..], Arc::default());
                let (started_at, mut buffer, mut received) = (Instant::now(), vec![0; read_bytes], Vec::new());
                while let byte_count @ 1.. = limiter.read(&mut buffer).await.unwrap() {
                    received.extend_from_slice(&buffer[..byte_count]);
                }
                assert!(received == expected);
                assert!(started_at.elapsed() > Duration::from_secs(2), "frame_type {frame_type}, length {length}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn replies_that_are_read_cause_no_pause() {
        let frames = [(HEADERS_FRAME_TYPE, 300), (DATA_FRAME_TYPE, 0)].into_iter().chain([(DATA_FRAME_TYPE, 4); 100]);
        let mut reply = Vec::from_iter(frames.flat_map(|(frame_type, length)| encode_frame(frame_type, length)));
        let (replies, credit, started_at) = (reply.repeat(2000), Arc::<FrameCredit>::default(), Instant::now());
        let mut limiter = FrameLimiter::new(&replies[..], credit.clone());
        for _ in 0..2000 {
            credit.record_request();
            limiter.read_exact(&mut reply).await.unwrap();
            (0..100).for_each(|_| credit.record_chunk(4));
        }
        assert_eq!(started_at.elapsed(), Duration::ZERO);
    }
}

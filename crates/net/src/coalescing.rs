//! Sends a request's headers and body in one system call.
//!
//! hyper queues a body only after its connection task has opened the stream, and that task flushes the HEADERS frame
//! at once. Yielding before a small write lets the body join it. `journal/client-cost.md` has the measurements.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const MAX_DEFERRED_BYTES: usize = 1024;

/// A socket that yields to other tasks once before each small write. It uses no timer.
pub(crate) struct CoalescingSocket<S> {
    socket: S,
    has_yielded: bool,
}

impl<S> CoalescingSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, has_yielded: false }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CoalescingSocket<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CoalescingSocket<S> {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffers: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if !self.has_yielded && buffers.iter().map(|buffer| buffer.len()).sum::<usize>() <= MAX_DEFERRED_BYTES {
            self.has_yielded = true;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, buffers);
        self.has_yielded = result.is_pending();
        result
    }

    fn poll_write(self: Pin<&mut Self>, context: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

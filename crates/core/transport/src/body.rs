//! HTTP bodies.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use http_body::Frame;
use http_body_util::BodyExt;
use http_body_util::combinators::UnsyncBoxBody;

use crate::NetError;
use crate::connection::StreamSlot;
use crate::stall::ReplyTimer;

/// An outgoing body. In a server, wrap it with `axum::body::Body::new`.
pub type Body = UnsyncBoxBody<Bytes, NetError>;

/// The body of a reply. Dropping it resets the stream.
pub struct ReplyBody {
    pub(crate) stream: h2::RecvStream,
    pub(crate) slot: StreamSlot,
    pub(crate) timer: Option<ReplyTimer>,
    pub(crate) byte_counter: Option<Arc<AtomicU64>>,
}

impl ReplyBody {
    /// Adds the length of each chunk that is read from now on to `byte_counter`.
    pub fn count_bytes_in(&mut self, byte_counter: Arc<AtomicU64>) {
        self.byte_counter = Some(byte_counter);
    }
}

impl http_body::Body for ReplyBody {
    type Data = Bytes;
    type Error = NetError;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, NetError>>> {
        let Poll::Ready(chunk) = self.stream.poll_data(context)? else {
            let stall = self.timer.as_mut().map_or(Poll::Pending, |timer| timer.poll_stall(context));
            return stall.map(|error| Some(Err(error)));
        };
        let Some(chunk) = chunk else { return Poll::Ready(None) };
        if let Some(timer) = &mut self.timer {
            timer.record_progress();
        }
        if let Some(counter) = &self.byte_counter {
            counter.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        }
        self.slot.record_chunk(chunk.len());
        self.stream.flow_control().release_capacity(chunk.len())?;
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }
}

/// Reads a whole body of at most `max_bytes`. A body that arrives in one HTTP/2 frame is not copied.
pub async fn read_body<B>(mut body: B, max_bytes: usize) -> Result<Bytes, NetError>
where
    B: http_body::Body<Data = Bytes> + Unpin,
    B::Error: std::error::Error + Send + Sync + 'static,
{
    if body.size_hint().lower() > max_bytes as u64 {
        return Err(NetError::TooLarge { max_bytes });
    }
    let mut earlier_chunks = BytesMut::new();
    let mut last_chunk = Bytes::new();
    while let Some(frame) = body.frame().await {
        let Ok(chunk) = frame.map_err(NetError::from_transport)?.into_data() else { continue };
        if earlier_chunks.len() + last_chunk.len() + chunk.len() > max_bytes {
            return Err(NetError::TooLarge { max_bytes });
        }
        earlier_chunks.extend_from_slice(&last_chunk);
        last_chunk = chunk;
    }
    if earlier_chunks.is_empty() {
        return Ok(last_chunk);
    }
    earlier_chunks.extend_from_slice(&last_chunk);
    Ok(earlier_chunks.freeze())
}

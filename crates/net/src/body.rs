//! HTTP bodies that fit in memory.

use bytes::{Bytes, BytesMut};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};

use crate::NetError;

/// An outgoing body. In a server, wrap it with `axum::body::Body::new`.
pub type Body = UnsyncBoxBody<Bytes, NetError>;

pub fn create_body(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

/// Reads a whole body of at most `max_bytes`. A body that arrives in one HTTP/2 frame is not copied.
pub async fn read_body<B>(mut body: B, max_bytes: usize) -> Result<Bytes, NetError>
where
    B: hyper::body::Body<Data = Bytes> + Unpin,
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

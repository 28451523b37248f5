//! What the handlers that serve a store have in common.

use std::io;
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tokio::sync::mpsc;
use tpir_protocol::DecodeError;
use tpir_store::StoreError;

/// The limit on the request body of every replication and feed route.
pub const MAX_REQUEST_BYTES: usize = 1024;
const STALLED_READER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
pub enum RouteError {
    #[error("the client certificate is missing or does not grant access to this path")]
    Forbidden,
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    /// The sender must resolve the name again.
    #[error("the request has reached the wrong node: {0}")]
    Misdirected(String),
    #[error("this node does not hold the requested draft")]
    UnknownDraft,
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<DecodeError> for RouteError {
    fn from(error: DecodeError) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}

impl IntoResponse for RouteError {
    fn into_response(self) -> Response {
        let status = match self {
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::InvalidRequest(_) => StatusCode::BAD_REQUEST,
            Self::Misdirected(_) => StatusCode::MISDIRECTED_REQUEST,
            Self::UnknownDraft | Self::Store(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, self.to_string()).into_response()
    }
}

/// Returns a body of `frames`, which are read from a view.
///
/// A view keeps disk space from being reused. So a separate task drives `frames`, and drops them when the reader
/// stalls or `cancellation` completes. The body then ends in an error.
pub fn create_table_body(
    frames: impl Stream<Item = Result<Vec<u8>, StoreError>> + Send + 'static,
    cancellation: impl Future<Output = ()> + Send + 'static,
) -> Body {
    let (sender, receiver) = mpsc::channel(1);
    let send_frames = async move {
        let mut items = std::pin::pin!(frames.map(Some).chain(stream::iter([None])));
        while let Some(item) = items.next().await
            && sender.send_timeout(item, STALLED_READER_TIMEOUT).await.is_ok()
        {}
    };
    tokio::spawn(async {
        tokio::select! {
            () = send_frames => {}
            () = cancellation => {}
        }
    });
    let frames = stream::try_unfold(receiver, async |mut receiver| match receiver.recv().await {
        Some(Some(frame)) => Ok(Some((Bytes::from(frame.map_err(io::Error::other)?), receiver))),
        Some(None) => Ok(None),
        None => Err(io::Error::other("the stream was cancelled or timed out")),
    });
    Body::new(tpir_transport::create_frame_body(frames))
}

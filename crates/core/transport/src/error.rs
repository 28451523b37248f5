//! Errors of requests and streams.

use std::error::Error;
use std::io;
use std::time::Duration;

use http::StatusCode;

pub type BoxError = Box<dyn Error + Send + Sync>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum NetError {
    /// No connection was established, so the request was not sent.
    #[error("cannot connect to {address}: {reason}")]
    Connect { address: String, reason: String },
    /// Like `Connect`, if the server reset the connection during the handshake. Only a reader's transport tells them apart.
    #[error("{address} reset the connection during its handshake, as an overloaded server does")]
    Rejected { address: String },
    /// The connection or stream failed. The server may have processed the request.
    #[error("transport failed: {0}")]
    Transport(String),
    /// See [`crate::HttpClient::with_stall_timeout`]. The server may have processed the request.
    #[error("the request made no progress for {timeout:?}")]
    Stalled { timeout: Duration },
    /// The server replied with a status other than 2xx. `message` is its body and is untrusted.
    #[error("server replied {status}: {message:?}")]
    Status { status: StatusCode, message: String },
    /// Replaces `Status` for status 429 in a reader's transport. `retry_after` is the `Retry-After` header and is untrusted.
    #[error("server replied 429 Too Many Requests with Retry-After {retry_after:?}")]
    RateLimited { retry_after: Option<String> },
    #[error("message exceeds the limit of {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error("invalid request: {0}")]
    InvalidRequest(String),
}

impl NetError {
    pub(crate) fn from_transport(error: impl Into<BoxError>) -> Self {
        let error = error.into();
        let own_error = error.downcast_ref().or_else(|| error.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref());
        own_error.cloned().unwrap_or_else(|| Self::Transport(format_error_chain(&*error)))
    }
}

impl From<h2::Error> for NetError {
    fn from(error: h2::Error) -> Self {
        Self::from_transport(error)
    }
}

impl From<http::Error> for NetError {
    fn from(error: http::Error) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}

pub(crate) fn format_error_chain(error: &dyn Error) -> String {
    let messages: Vec<_> = std::iter::successors(Some(error), |&error| error.source()).map(|e| e.to_string()).collect();
    messages.join(": ")
}

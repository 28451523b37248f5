//! The exceptions that callers see.

use tpir_client::{ClientError, Refusal, RefusalReason, SearchError};

/// No field is named `message`, which Kotlin's exceptions reserve.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum TpirError {
    /// A lookup or search ended without a verified result. `code` is stable, such as `overloaded` or `timed_out`.
    /// `retry_after_ms` is present if the operators are busy or unreachable. `late_result_id` is present if only the
    /// decoding of the result was late: pass it to `wait_for_record` or `wait_for_search` instead of repeating the call.
    #[error("{reason}")]
    Refused { code: String, reason: String, retry_after_ms: Option<u64>, late_result_id: Option<u64> },
    /// The configuration or an option is invalid, or the client belongs to another process.
    #[error("{reason}")]
    InvalidUsage { reason: String },
    /// The publisher signed a search index that this release cannot read.
    #[error("{reason}")]
    UnreadableIndex { reason: String },
}

impl TpirError {
    /// The reason includes the causes of `error`.
    pub(crate) fn from_usage_error(error: impl Into<anyhow::Error>) -> Self {
        Self::InvalidUsage { reason: format!("{:#}", error.into()) }
    }
}

impl From<Refusal> for TpirError {
    fn from(refusal: Refusal) -> Self {
        let retry_after_ms = refusal.retry_after.map(|duration| duration.as_millis() as u64);
        Self::Refused {
            code: refusal.reason.get_code().into(),
            reason: refusal.to_string(),
            retry_after_ms,
            late_result_id: None,
        }
    }
}

impl From<SearchError> for TpirError {
    fn from(error: SearchError) -> Self {
        match error {
            SearchError::Refused(refusal) => refusal.into(),
            SearchError::Index(error) => Self::UnreadableIndex { reason: error.to_string() },
        }
    }
}

impl From<ClientError> for TpirError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::FloorStorage(message) => Refusal::new(RefusalReason::FloorStorage(message), 0).into(),
            error => Self::from_usage_error(error),
        }
    }
}

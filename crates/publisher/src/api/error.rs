//! Error replies.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_table::TableError;

pub type ApiResult<T> = Result<T, HttpError>;

pub struct HttpError(ErrorReply);

impl From<ErrorReply> for HttpError {
    fn from(reply: ErrorReply) -> Self {
        Self(reply)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let code = self.0.code;
        let status = StatusCode::from_u16(code.get_http_status()).expect("every code has a valid status");
        let mut response = (status, Json(self.0)).into_response();
        if code == ErrorCode::Unauthorized {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

pub fn create_unauthorized_error() -> ErrorReply {
    ErrorReply::new(ErrorCode::Unauthorized, "the bearer token is missing, invalid or revoked")
}

pub fn create_invalid_error(reason: impl Display) -> ErrorReply {
    ErrorReply::new(ErrorCode::InvalidRequest, reason)
}

/// For a failure before the request had any effect. The client tries again, possibly at another replica.
pub fn create_unavailable_error(reason: impl Display) -> ErrorReply {
    ErrorReply::new(ErrorCode::NotLeader, format!("this replica cannot serve the request: {reason:#}"))
}

pub fn convert_table_error(error: TableError) -> ErrorReply {
    match error {
        TableError::ValueTooLarge { .. } | TableError::TitleTooLarge(_) | TableError::ValueLimitTooLarge(_) => {
            ErrorReply::new(ErrorCode::TooLarge, error)
        }
        _ => create_invalid_error(error),
    }
}

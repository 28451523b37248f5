//! The HTTP form of an error reply.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use tpir_protocol::edit::{ErrorCode, ErrorReply};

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

//! The error replies that both the API's handlers and the leader's planning produce.

use std::fmt::Display;

use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_table::TableError;

pub fn create_unauthorized_error() -> ErrorReply {
    ErrorReply::new(ErrorCode::Unauthorized, "the bearer token is missing, invalid, expired or revoked")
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
        TableError::ValueTooLarge { .. }
        | TableError::TitleTooLarge(_)
        | TableError::KeywordsTooLarge(_)
        | TableError::NoRoomForDeclaration { .. }
        | TableError::ValueLimitTooLarge(_) => ErrorReply::new(ErrorCode::TooLarge, error),
        _ => create_invalid_error(error),
    }
}

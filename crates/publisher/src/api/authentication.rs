//! Identifying the caller, before any of the body is read.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use openraft::ReadPolicy;
use tpir_node::PeerIdentity;
use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_store::View;

use super::error::{ApiResult, HttpError, create_unauthorized_error, create_unavailable_error};
use super::router::{ApiState, run_blocking};
use crate::credentials::Credential;
use crate::leader::Session;
use crate::local_table::read_record;

/// An editor or the owner, whose request has reached the leader.
pub struct Caller {
    pub state: ApiState,
    pub session: Arc<Session>,
    /// `None` for the owner.
    pub credential: Option<Credential>,
}

impl FromRequestParts<ApiState> for Caller {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> ApiResult<Self> {
        let credential = match parts.extensions.get() {
            Some(PeerIdentity::Owner) => None,
            _ => Some(parse_bearer_token(parts).ok_or_else(create_unauthorized_error)?),
        };
        let session = state.replica.leadership.get_session();
        let session = session.ok_or_else(|| create_unavailable_error("it is not a leader that accepts edits"))?;
        let caller = Self { state: state.clone(), session, credential };
        if !caller.has_valid_credential().await? {
            // A deposed leader does not know a credential that its successor has issued.
            caller.session.confirm_leadership(ReadPolicy::LeaseRead).await.map_err(create_unavailable_error)?;
            return Err(create_unauthorized_error().into());
        }
        Ok(caller)
    }
}

impl Caller {
    pub fn require_owner(&self) -> Result<(), ErrorReply> {
        match self.credential {
            None => Ok(()),
            Some(_) => Err(ErrorReply::new(ErrorCode::Unauthorized, "this route requires a certificate of the owner")),
        }
    }

    /// Returns a version that includes every acknowledged edit.
    pub async fn read_current_view(&self) -> Result<View, ErrorReply> {
        self.session.confirm_leadership(ReadPolicy::ReadIndex).await.map_err(create_unavailable_error)?;
        self.state.replica.table.store.get_view().map_err(create_unavailable_error)
    }

    async fn has_valid_credential(&self) -> Result<bool, ErrorReply> {
        let Some(credential) = &self.credential else { return Ok(true) };
        let view = self.state.replica.table.store.get_view().map_err(create_unavailable_error)?;
        let (position, record) = (view.get_position(), credential.to_record());
        if self.state.verified_tokens.lock().get(&credential.token_hash) == Some(&position) {
            return Ok(true);
        }
        // The stored hash is public, so the comparison need not take constant time.
        let is_valid = run_blocking(move || Ok(read_record(&view, &record.key)?.as_ref() == Some(&record))).await?;
        if is_valid {
            self.state.verified_tokens.lock().insert(credential.token_hash, position);
        }
        Ok(is_valid)
    }
}

fn parse_bearer_token(parts: &Parts) -> Option<Credential> {
    let (scheme, token) = parts.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    Credential::from_token(token.trim()).ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

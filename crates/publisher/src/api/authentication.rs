//! Identifying the caller, before any of the body is read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use openraft::ReadPolicy;
use tpir_node::PeerIdentity;
use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_store::View;
use tpir_table::MatrixId;

use super::error::ApiResult;
use super::state::{ApiState, run_blocking};
use super::validation::discard_small_body;
use crate::credentials::Credential;
use crate::rejection::{create_unauthorized_error, create_unavailable_error};
use crate::session::Session;

const VERIFICATION_LIFETIME: Duration = Duration::from_secs(1);

/// An editor or the owner, whose request has reached the leader.
#[derive(Clone)]
pub struct Caller {
    pub state: ApiState,
    pub session: Arc<Session>,
    /// `None` for the owner.
    pub credential: Option<Credential>,
}

/// Middleware that attaches the [`Caller`] to `request`, or refuses it.
pub async fn authenticate_request(State(state): State<ApiState>, request: Request) -> ApiResult<Request> {
    let (mut parts, body) = request.into_parts();
    match Caller::identify(&parts, &state).await {
        Ok(caller) => {
            parts.extensions.insert(caller);
            Ok(Request::from_parts(parts, body))
        }
        Err(error) => {
            discard_small_body(body).await;
            Err(error)
        }
    }
}

impl Caller {
    async fn identify(parts: &Parts, state: &ApiState) -> ApiResult<Self> {
        let credential = match parts.extensions.get() {
            Some(PeerIdentity::Owner) => None,
            _ => Some(parse_bearer_token(parts).ok_or_else(create_unauthorized_error)?),
        };
        let session = state.replica.leadership.get_session();
        let session = session.ok_or_else(|| create_unavailable_error("it is not a leader that accepts edits"))?;
        let caller = Self { state: state.clone(), session, credential };
        if !caller.was_recently_valid().await? {
            // A deposed leader does not know a credential that its successor has issued.
            caller.session.confirm_leadership(ReadPolicy::LeaseRead).await.map_err(create_unavailable_error)?;
            return Err(create_unauthorized_error().into());
        }
        Ok(caller)
    }

    pub fn require_owner(&self) -> Result<(), ErrorReply> {
        match self.credential {
            None => Ok(()),
            Some(_) => Err(ErrorReply::new(ErrorCode::Unauthorized, "this route requires a certificate of the owner")),
        }
    }

    /// Returns a version that includes every acknowledged edit.
    pub async fn read_current_view(&self) -> Result<View, ErrorReply> {
        self.session.confirm_leadership(ReadPolicy::ReadIndex).await.map_err(create_unavailable_error)?;
        let view = self.get_view()?;
        if self.is_valid_at(view.clone()).await? { Ok(view) } else { Err(create_unauthorized_error()) }
    }

    /// Only guards admission. Each edit and read checks the credential again, at its own version.
    async fn was_recently_valid(&self) -> Result<bool, ErrorReply> {
        let Some(Credential { token_hash, .. }) = self.credential else { return Ok(true) };
        if let Some(verified_at) = self.state.verified_tokens.lock().get_mut(&token_hash) {
            if verified_at.elapsed() < VERIFICATION_LIFETIME {
                return Ok(true);
            }
            // Concurrent requests do not repeat this verification.
            *verified_at = Instant::now();
        }
        let is_valid = self.is_valid_at(self.get_view()?).await?;
        let mut verified_tokens = self.state.verified_tokens.lock();
        if is_valid {
            verified_tokens.insert(token_hash, Instant::now());
        } else {
            verified_tokens.remove(&token_hash);
        }
        Ok(is_valid)
    }

    async fn is_valid_at(&self, view: View) -> Result<bool, ErrorReply> {
        let Some(record) = self.credential.as_ref().map(Credential::to_record) else { return Ok(true) };
        // The stored hash is public, so the comparison need not take constant time.
        run_blocking(move || Ok(view.read_record(MatrixId::Records, &record.key)?.as_ref() == Some(&record))).await
    }

    fn get_view(&self) -> Result<View, ErrorReply> {
        self.state.replica.table.store.get_view().map_err(create_unavailable_error)
    }
}

fn parse_bearer_token(parts: &Parts) -> Option<Credential> {
    let (scheme, token) = parts.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    Credential::from_token(token.trim()).ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

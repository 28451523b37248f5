//! Identifying the caller, before any of the body is read.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use futures::FutureExt;
use openraft::ReadPolicy;
use tokio::sync::OwnedSemaphorePermit;
use tpir_protocol::edit::{EXPORT_PATH, ErrorCode, ErrorReply};
use tpir_protocol::scope::KeyScope;
use tpir_server_runtime::PeerIdentity;
use tpir_store::View;
use tpir_table::MatrixId;

use super::error::ApiResult;
use super::state::{ApiState, run_blocking};
use super::validation::discard_small_body;
use crate::credentials::Credential;
use crate::rejection::{create_unauthorized_error, create_unavailable_error};
use crate::session::{self, Change, Session};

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
        let export_session = state.replica.export_leadership.get_session().filter(|_| parts.uri.path() == EXPORT_PATH);
        let session = state.replica.leadership.get_session().or(export_session);
        let session = session.ok_or_else(|| create_unavailable_error("it is not a leader that accepts edits"))?;
        let state = if credential.is_some() { state.clone() } else { state.to_owner_state() };
        let caller = Self { state, session, credential };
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

    /// Like [`ApiState::read_body`], while the credential is valid.
    pub async fn read_body(&self, body: Body) -> Result<(Vec<u8>, OwnedSemaphorePermit), ErrorReply> {
        tokio::select! {
            result = self.state.read_body(body) => result,
            () = self.wait_until_revoked() => Err(create_unauthorized_error()),
        }
    }

    /// Also completes if the credential expires or is replaced.
    pub async fn wait_until_revoked(&self) {
        loop {
            tokio::time::sleep(VERIFICATION_LIFETIME).await;
            if self.was_recently_valid().await == Ok(false) {
                return;
            }
        }
    }

    /// Like [`Self::read_newest_view`], once that version is acknowledged. An editor that finds nothing to change in it
    /// may thus report success.
    pub async fn read_scoped_view(&self) -> Result<(View, KeyScope), ErrorReply> {
        let (view, scope) = self.read_newest_view().await?;
        let version = view.get_position().version;
        self.wait_for_acknowledgment(self.wait_for_receipts(version).map(Some))
            .await
            .map_err(|_| create_unavailable_error(format!("the mirrors have not acknowledged version {version}")))?;
        Ok((view, scope))
    }

    /// Completes once the requests that the sequencer has taken are committed. Those of a client that has disconnected
    /// then change nothing more, since the queue drops the others.
    pub async fn wait_for_planned_requests(&self) -> Result<(), ErrorReply> {
        let outcome = self.session.queue.push_back(session::Request::new(Change::Barrier));
        let result = self.wait_for_acknowledgment(outcome.map(Result::ok)).await;
        result.map(drop).map_err(|_| create_unavailable_error("earlier edits are still being committed"))
    }

    /// Completes when `version` is acknowledged.
    pub async fn wait_for_receipts(&self, version: u64) {
        if self.session.acknowledged_version.load(Ordering::SeqCst) < version {
            self.state.replica.wait_for_receipts(version).await;
            self.session.acknowledged_version.fetch_max(version, Ordering::SeqCst);
        }
    }

    /// Returns a version that includes every acknowledged edit, and the keys that the caller may read in it.
    pub async fn read_newest_view(&self) -> Result<(View, KeyScope), ErrorReply> {
        self.session.confirm_leadership(ReadPolicy::ReadIndex).await.map_err(create_unavailable_error)?;
        // Raft does not cover another group's leader, whose edits would have ended this one's receipts.
        let replica = &self.state.replica;
        let min_version = if replica.get_status().has_receipt_quorum() {
            0
        } else {
            replica.sources.fetch_acknowledged_version().await
        };
        let view = self.get_view()?;
        if view.get_position().version < min_version {
            return Err(create_unavailable_error(format!(
                "this leader lacks version {min_version}, which is acknowledged"
            )));
        }
        let scope = self.read_scope_at(view.clone()).await?.ok_or_else(create_unauthorized_error)?;
        Ok((view, scope))
    }

    /// Waits for `acknowledgment` until the session ends or `edits.timeout_ms` passes.
    pub async fn wait_for_acknowledgment<T>(
        &self,
        acknowledgment: impl Future<Output = Option<T>>,
    ) -> Result<T, ErrorReply> {
        let timeout = Duration::from_millis(self.state.replica.config.edits.timeout_ms.get().into());
        let create_error =
            |reason| ErrorReply::new(ErrorCode::OutcomeUnknown, format!("{reason}; it may have been applied"));
        tokio::time::timeout(timeout, self.session.end_token.run_until_cancelled(acknowledgment))
            .await
            .map_err(|_| create_error(format!("the mirrors did not acknowledge the edit within {timeout:?}")))?
            .flatten()
            .ok_or_else(|| create_error("the replica stopped leading before it acknowledged the edit".into()))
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
        let is_valid = self.read_scope_at(self.get_view()?).await?.is_some();
        let mut verified_tokens = self.state.verified_tokens.lock();
        if is_valid {
            verified_tokens.insert(token_hash, Instant::now());
        } else {
            verified_tokens.remove(&token_hash);
        }
        Ok(is_valid)
    }

    /// Returns `None` if the credential is invalid in `view`.
    async fn read_scope_at(&self, view: View) -> Result<Option<KeyScope>, ErrorReply> {
        let Some(credential) = self.credential.clone() else { return Ok(Some(KeyScope::default())) };
        run_blocking(move || Ok(credential.read_scope(|key| view.read_record(MatrixId::Records, key))?)).await
    }

    fn get_view(&self) -> Result<View, ErrorReply> {
        self.state.replica.table.store.get_view().map_err(create_unavailable_error)
    }
}

fn parse_bearer_token(parts: &Parts) -> Option<Credential> {
    let (scheme, token) = parts.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    Credential::from_token(token.trim()).ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

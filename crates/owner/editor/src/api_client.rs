//! A client for the publisher's edit API, with failover and idempotent retries.

mod leader_tracker;
mod record_stream;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};
use tpir_protocol::declaration::{
    FORMER_DECLARATIONS_PATH, FormerDeclarationsReply, FormerDeclarationsRequest, RESTORES_DECLARATIONS_HEADER,
};
use tpir_protocol::deployment::{Deployment, EditorConfig};
use tpir_protocol::edit::{
    self, AnnotatedEditRequest, CredentialRequest, EditReply, EditRequest, EditorList, ErrorCode, ErrorReply, KeyEntry,
    ReadReply, ReadRequest, ReserveRequest, TableInfo, UserRecord,
};
use tpir_protocol::history::{
    self, ActivityReply, ActivityRequest, EditNote, HistoryReply, HistoryRequest, ImportList, LaterEditsReply,
    LaterEditsRequest, RevertReply, RevertRequest,
};
use tpir_protocol::provenance::{PROVENANCE_PATH, ProvenanceReply, ProvenanceRequest};
use tpir_protocol::relayout::{RELAYOUT_PATH, RelayoutRequest, RelayoutStatus};
use tpir_protocol::scope::{KeyScope, ListingRequest};
use tpir_protocol::search_rules::{SEARCH_RULES_PATH, SearchRules, SearchRulesReply};
use tpir_transport::{HttpClient, Identity, NetError, ReplyBody, TlsClientConfig, TlsError, read_body};

use self::leader_tracker::LeaderTracker;
pub use self::record_stream::RecordStream;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// Far longer than an election. It ends a call with a longer timeout when the publishers have stopped.
const LEADER_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_REPLY_BYTES: usize = 64 << 20;
/// The upload of a larger body may outlast the timeout.
const MAX_SMALL_BODY_BYTES: usize = 64 << 10;
const READ_ONLY_PATHS: [&str; 8] = [
    PROVENANCE_PATH,
    FORMER_DECLARATIONS_PATH,
    edit::READ_PATH,
    edit::KEYS_PATH,
    edit::EXPORT_PATH,
    history::HISTORY_PATH,
    history::LATER_EDITS_PATH,
    history::ACTIVITY_PATH,
];

#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    /// A definite rejection: the request changed nothing.
    #[error("the publisher rejected the request: {0}")]
    Rejected(ErrorReply),
    /// The outcome is unknown, usually because no complete reply arrived within the timeout. An edit may have been applied.
    #[error("the publisher is unavailable: {0}")]
    Unavailable(String),
    /// The client's configuration or arguments are invalid. Nothing was sent.
    #[error("{0}")]
    InvalidArgument(String),
}

/// Clones share connections and the knowledge of the leader.
#[derive(Clone)]
pub struct ApiClient {
    replicas: Arc<[HttpClient]>,
    leader_tracker: Arc<LeaderTracker>,
    headers: HeaderMap,
    listing_scope: KeyScope,
    note: EditNote,
    timeout: Duration,
}

impl ApiClient {
    /// Returns a client that authenticates with an editor's token. Performs no I/O.
    pub fn new(config: &EditorConfig) -> Result<Self, ApiError> {
        let revocations = tpir_transport::Revocations::new(config.revoked_node_keys.iter().map(|key| key.0));
        let tls = TlsClientConfig::new(&config.owner_ca_certificate_pem, None)?.with_revocations(&revocations);
        let mut authorization = parse_header_value("token", &format!("Bearer {}", config.token))?;
        authorization.set_sensitive(true);
        let mut client = Self::with_tls(&config.publishers, &tls);
        client.headers.insert(AUTHORIZATION, authorization);
        Ok(client)
    }

    /// Returns a client that authenticates with a certificate of the owner, which credential management requires.
    pub fn for_owner(deployment: &Deployment, identity: &Identity) -> Result<Self, ApiError> {
        let revocations =
            tpir_transport::Revocations::new(deployment.create_verifier().get_root().revoked_node_keys.clone());
        let tls =
            TlsClientConfig::new(&deployment.owner_ca_certificate_pem, Some(identity))?.with_revocations(&revocations);
        Ok(Self::with_tls(&deployment.publishers, &tls))
    }

    fn with_tls(addresses: &[String], tls: &TlsClientConfig) -> Self {
        let create_clients = || addresses.iter().map(|address| HttpClient::new(address, tls));
        Self {
            replicas: create_clients().collect(),
            // Separate connections, so that status requests do not queue behind large request bodies.
            leader_tracker: Arc::new(LeaderTracker::new(create_clients().collect())),
            headers: HeaderMap::from_iter([
                (CONTENT_TYPE, HeaderValue::from_static("application/json")),
                (HeaderName::from_static(RESTORES_DECLARATIONS_HEADER), HeaderValue::from_static("true")),
            ]),
            listing_scope: KeyScope::default(),
            note: EditNote::default(),
            timeout: DEFAULT_TIMEOUT,
        }
    }

    /// Sets the limit on one call, retries included. A transfer that keeps moving may take longer. The default is 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub(crate) fn with_default_timeout(self) -> Self {
        self.with_timeout(DEFAULT_TIMEOUT)
    }

    /// Makes the history record this client's edits as one import.
    pub fn with_import_id(mut self, import_id: &str) -> Result<Self, ApiError> {
        history::validate_import_id(import_id).map_err(ApiError::InvalidArgument)?;
        self.headers.insert(history::IMPORT_ID_HEADER, parse_header_value("import id", import_id)?);
        Ok(self)
    }

    /// Makes the history record `note` with each request of [`Self::apply_edits`].
    pub fn with_note(self, note: EditNote) -> Result<Self, ApiError> {
        note.validate().map_err(ApiError::InvalidArgument)?;
        Ok(Self { note, ..self })
    }

    /// Confirms an import that fills more than half of the history, so that much older history expires.
    pub fn with_history_expiry_allowed(mut self) -> Self {
        self.headers.insert(history::ALLOW_HISTORY_EXPIRY_HEADER, HeaderValue::from_static("true"));
        self
    }

    /// Limits [`Self::list_keys`] and [`Self::export_records`]. The default is the scope of the credential.
    pub fn with_listing_scope(self, listing_scope: KeyScope) -> Self {
        Self { listing_scope, ..self }
    }

    /// Returns the name under which the history records this client's edits, or `None` for the owner.
    pub(crate) fn get_editor_name(&self) -> Option<&str> {
        let token = self.headers.get(AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")?;
        Some(token.trim().split_once('.')?.0)
    }

    /// Applies `request` once. Without an `idempotency_key`, a random one covers the retries of this call.
    pub async fn apply_edits(
        &self,
        request: &EditRequest,
        idempotency_key: Option<&str>,
    ) -> Result<EditReply, ApiError> {
        let EditNote { author, reason } = self.note.clone();
        let request = AnnotatedEditRequest { operations: &request.operations, author, reason };
        self.post(edit::EDITS_PATH, &request, idempotency_key).await
    }

    pub async fn reserve_capacity(&self, request: ReserveRequest) -> Result<EditReply, ApiError> {
        self.post(edit::RESERVE_PATH, &request, None).await
    }

    pub async fn index_records(&self, keys: &[String]) -> Result<EditReply, ApiError> {
        self.post(edit::INDEX_PATH, &edit::IndexRequest { keys: keys.to_vec() }, None).await
    }

    /// Reads the newest record with `key`. The publisher sees the key.
    pub async fn read_record(&self, key: &str) -> Result<ReadReply, ApiError> {
        self.post(edit::READ_PATH, &ReadRequest { key: key.into() }, None).await
    }

    pub async fn get_table_info(&self) -> Result<TableInfo, ApiError> {
        self.send(Method::GET, edit::TABLE_PATH, &self.headers, Bytes::new(), read_json).await
    }

    /// Starts a relayout, or joins the running one. It continues without the caller.
    pub async fn start_relayout(&self, request: RelayoutRequest) -> Result<RelayoutStatus, ApiError> {
        self.post(RELAYOUT_PATH, &request, None).await
    }

    pub async fn get_relayout_status(&self) -> Result<RelayoutStatus, ApiError> {
        self.send(Method::GET, RELAYOUT_PATH, &self.headers, Bytes::new(), read_json).await
    }

    /// Replaces all synonyms and pins.
    pub async fn set_search_rules(&self, rules: &SearchRules) -> Result<EditReply, ApiError> {
        self.post(SEARCH_RULES_PATH, rules, None).await
    }

    pub async fn get_search_rules(&self) -> Result<SearchRulesReply, ApiError> {
        self.send(Method::GET, SEARCH_RULES_PATH, &self.headers, Bytes::new(), read_json).await
    }

    pub async fn list_keys(&self) -> Result<RecordStream<KeyEntry>, ApiError> {
        self.open_stream(edit::KEYS_PATH).await
    }

    pub async fn export_records(&self) -> Result<RecordStream<UserRecord>, ApiError> {
        let leader_tracker = Arc::new(self.leader_tracker.create_export_tracker());
        Self { leader_tracker, ..self.clone() }.open_stream(edit::EXPORT_PATH).await
    }

    pub async fn update_credential(&self, request: &CredentialRequest) -> Result<EditReply, ApiError> {
        self.post(edit::EDITORS_PATH, request, None).await
    }

    pub async fn list_editors(&self) -> Result<EditorList, ApiError> {
        self.send(Method::GET, edit::EDITORS_PATH, &self.headers, Bytes::new(), read_json).await
    }

    pub async fn read_history(&self, request: &HistoryRequest) -> Result<HistoryReply, ApiError> {
        self.post(history::HISTORY_PATH, request, None).await
    }

    pub async fn find_later_edits(&self, request: &LaterEditsRequest) -> Result<LaterEditsReply, ApiError> {
        self.post(history::LATER_EDITS_PATH, request, None).await
    }

    pub async fn read_provenance(&self, request: &ProvenanceRequest) -> Result<ProvenanceReply, ApiError> {
        self.post(PROVENANCE_PATH, request, None).await
    }

    pub async fn find_former_declarations(
        &self,
        request: &FormerDeclarationsRequest,
    ) -> Result<FormerDeclarationsReply, ApiError> {
        self.post(FORMER_DECLARATIONS_PATH, request, None).await
    }

    pub async fn read_activity(&self, request: &ActivityRequest) -> Result<ActivityReply, ApiError> {
        self.post(history::ACTIVITY_PATH, request, None).await
    }

    pub async fn list_imports(&self) -> Result<ImportList, ApiError> {
        self.send(Method::GET, history::IMPORTS_PATH, &self.headers, Bytes::new(), read_json).await
    }

    /// Reverts one page of edits. A rejected request may have reverted a part of it.
    pub async fn revert_page(&self, request: &RevertRequest) -> Result<RevertReply, ApiError> {
        let mut client = self.clone();
        if let Some(version) = request.start_version {
            client.headers.insert(history::START_VERSION_HEADER, version.into());
        }
        client.post(history::REVERT_PATH, request, None).await
    }

    async fn open_stream<T: DeserializeOwned>(&self, path: &str) -> Result<RecordStream<T>, ApiError> {
        if self.listing_scope.is_unrestricted() {
            return self.send(Method::GET, path, &self.headers, Bytes::new(), RecordStream::open).await;
        }
        let request = ListingRequest { key_prefixes: self.listing_scope.clone() };
        let body = serde_json::to_vec(&request).expect("request types have only string keys");
        self.send(Method::POST, path, &self.headers, body.into(), RecordStream::open).await
    }

    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
        idempotency_key: Option<&str>,
    ) -> Result<T, ApiError> {
        let body = serde_json::to_vec(request).expect("request types have only string keys");
        if body.len() > edit::MAX_REQUEST_BYTES {
            let message = format!("request has {} bytes; the limit is {}", body.len(), edit::MAX_REQUEST_BYTES);
            return Err(ApiError::Rejected(ErrorReply::new(ErrorCode::TooLarge, message)));
        }
        let idempotency_key = idempotency_key.map_or_else(|| hex::encode(rand::random::<[u8; 16]>()), str::to_owned);
        let mut headers = self.headers.clone();
        headers.insert(edit::IDEMPOTENCY_KEY_HEADER, parse_header_value("idempotency key", &idempotency_key)?);
        self.send(Method::POST, path, &headers, body.into(), read_json).await
    }

    /// Sends the request to the leader until there is a definite outcome or the timeout expires.
    async fn send<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        method: Method,
        path: &str,
        headers: &HeaderMap,
        body: Bytes,
        read_reply: fn(ReplyBody) -> F,
    ) -> Result<T, ApiError> {
        let is_edit = method == Method::POST && !READ_ONLY_PATHS.contains(&path);
        let (mut deadline, mut may_extend_deadline) = (Instant::now() + self.timeout, true);
        let (mut last_failure, mut retry_delay, mut may_be_applied) = (None, MIN_RETRY_DELAY, false);
        let create_timeout_error =
            |reason| ApiError::Unavailable(format!("timed out after {:?}: {reason}", self.timeout));
        loop {
            let leader_deadline = deadline.min(Instant::now() + LEADER_TIMEOUT);
            let Ok(leader) = timeout_at(leader_deadline, self.leader_tracker.wait_for_leader(None)).await else {
                if leader_deadline < deadline {
                    return Err(ApiError::Unavailable(self.leader_tracker.describe_replicas()));
                }
                // A replica that has stopped shows only as a broken connection in the failure of the last attempt.
                let last_failure = last_failure.filter(|_| self.leader_tracker.has_reachable_leader());
                return Err(create_timeout_error(
                    last_failure.unwrap_or_else(|| self.leader_tracker.describe_replicas()),
                ));
            };
            let builder = Request::builder().method(&method).uri(path);
            let mut request = builder.body(body.clone()).map_err(NetError::from)?;
            request.headers_mut().clone_from(headers);
            let replica = self.replicas[leader.replica_index].with_stall_timeout(self.timeout);
            let (mut was_sent, mut is_transfer) = (true, body.len() > MAX_SMALL_BODY_BYTES);
            let attempt = async {
                let response = replica.send(request);
                let response = if is_transfer { response.await } else { timeout_at(deadline, response).await.ok()? };
                if matches!(response, Err(NetError::Stalled { .. })) {
                    return None;
                }
                was_sent = !matches!(response, Err(NetError::Connect { .. }));
                is_transfer |= response.as_ref().is_ok_and(|response| response.status().is_success());
                Some(async { read_reply(check_status(response?).await?).await }.await)
            };
            let result = tokio::select! {
                biased;
                result = attempt => result,
                () = self.leader_tracker.wait_until_replaced(leader) => {
                    // The time of a long transfer does not count against its repetition.
                    if is_transfer && std::mem::take(&mut may_extend_deadline) {
                        deadline = Instant::now() + self.timeout;
                    }
                    may_be_applied = is_edit;
                    continue;
                }
            };
            let Some(result) = result else {
                let reason =
                    last_failure.unwrap_or_else(|| format!("the leader at {} has not replied", replica.address()));
                return Err(create_timeout_error(reason));
            };
            let reason = match result {
                Err(ApiError::Rejected(reply)) if reply.code.is_retryable() => {
                    may_be_applied |= is_edit && reply.code == ErrorCode::OutcomeUnknown;
                    // The status request used another connection, which may have reached another replica.
                    if reply.code == ErrorCode::NotLeader {
                        replica.retire_connection();
                    }
                    reply.message
                }
                // The publisher checks the credential before it looks up the idempotency key.
                Err(ApiError::Rejected(reply)) if may_be_applied && reply.code == ErrorCode::Unauthorized => {
                    return Err(ApiError::Unavailable(format!("an earlier attempt may have been applied: {reply}")));
                }
                Err(ApiError::Unavailable(reason)) => {
                    may_be_applied |= is_edit && was_sent;
                    reason
                }
                outcome => return outcome,
            };
            if Instant::now() >= deadline {
                return Err(create_timeout_error(reason));
            }
            last_failure = Some(reason);
            self.leader_tracker.forget_leader(leader);
            tokio::time::sleep(retry_delay).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        }
    }
}

async fn check_status(response: Response<ReplyBody>) -> Result<ReplyBody, ApiError> {
    if response.status().is_success() {
        return Ok(response.into_body());
    }
    Err(ApiError::Rejected(read_json(response.into_body()).await?))
}

async fn read_json<T: DeserializeOwned>(body: ReplyBody) -> Result<T, ApiError> {
    parse_json(&read_body(body, MAX_REPLY_BYTES).await?)
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(bytes).map_err(|error| ApiError::Unavailable(format!("malformed reply: {error}")))
}

fn parse_header_value(name: &str, value: &str) -> Result<HeaderValue, ApiError> {
    value.parse().map_err(|_| ApiError::InvalidArgument(format!("the {name} contains a control character")))
}

impl From<NetError> for ApiError {
    fn from(error: NetError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<TlsError> for ApiError {
    fn from(error: TlsError) -> Self {
        Self::InvalidArgument(format!("invalid owner_ca_certificate_pem: {error}"))
    }
}

//! The routes from which other nodes pull a store's table, and the receipts that their requests carry.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::HeaderMap;
use axum::response::{AppendHeaders, IntoResponse};
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};
use tpir_protocol::bulk_share::BulkShare;
use tpir_protocol::replication::{
    ACKNOWLEDGED_VERSION_HEADER, ACKNOWLEDGMENT_HEADER, DETECTS_COPIES_HEADER, DRAFT_PATH, DraftOrder, DraftRequest,
    EVIDENCE_PATH, EncodedVersion, EvidenceReply, HEAD_PATH, HeadRequest, SNAPSHOT_PATH, VERSIONS_PATH,
    VersionsRequest,
};
use tpir_protocol::{decode, encode};
use tpir_server_runtime::PeerIdentity;
use tpir_store::{SnapshotExport, Store, StoreError, View};
use tpir_table::{Acknowledgment, ManifestSigner, ManifestVerifier};

use crate::http::{MAX_REQUEST_BYTES, RouteError, create_table_body};
use crate::receipts::{Receipt, Receipts, TokenClock};
use crate::{BulkShares, HeadReply, Position, SourceStatus, TransferPriority, VersionsReply, run_blocking};

/// Well below the receipt lifetime, so that an idle mirror renews its receipt in time.
pub(crate) const MAX_HEAD_WAIT: Duration = Duration::from_secs(1);
const VERSIONS_BATCH_BYTES: u64 = 4 << 20;
const VIEW_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Clones refer to the same source.
#[derive(Clone)]
pub struct Source(Arc<Shared>);

struct Shared {
    store: Store,
    get_status: Box<dyn Fn() -> BoxFuture<'static, SourceStatus> + Send + Sync>,
    draft_order: Mutex<Option<DraftOrder>>,
    clock: TokenClock,
    receipts: watch::Sender<Receipts>,
    bulk_shares: BulkShares,
    /// Has every organisation, and no entry for anonymous clients.
    peers: HashMap<PeerIdentity, Peer>,
}

/// Limits the work that one organisation can cause.
#[derive(Default)]
struct Peer {
    read_lock: Arc<tokio::sync::Mutex<()>>,
    snapshot_cancellation: Mutex<CancellationToken>,
    draft_cancellation: Mutex<CancellationToken>,
}

impl Source {
    /// `get_status` runs for each head request that asks for the status, before the head is read.
    pub fn new<F>(store: Store, get_status: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = SourceStatus> + Send + 'static,
    {
        let identities = OperatorId::all().map(PeerIdentity::Operator).chain([PeerIdentity::Owner]);
        Self(Arc::new(Shared {
            store,
            get_status: Box::new(move || get_status().boxed()),
            draft_order: Mutex::default(),
            clock: TokenClock::new(),
            receipts: watch::Sender::default(),
            bulk_shares: BulkShares::default(),
            peers: identities.map(|identity| (identity, Peer::default())).collect(),
        }))
    }

    /// The routes accept the owner and all operators.
    pub fn build_router(&self) -> Router {
        Router::new()
            .route(HEAD_PATH, post(serve_head))
            .route(EVIDENCE_PATH, post(serve_evidence))
            .route(VERSIONS_PATH, post(serve_versions))
            .route(SNAPSHOT_PATH, post(serve_snapshot))
            .route(DRAFT_PATH, post(serve_draft))
            .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
            .with_state(self.clone())
    }

    /// Returns whether `token` comes from a [`HeadReply`] of this source.
    pub fn has_issued_token(&self, token: u64) -> bool {
        self.0.clock.get_expiry(token).is_some()
    }

    /// Sets [`HeadReply::draft_order`].
    pub fn set_draft_order(&self, order: Option<DraftOrder>) {
        *self.0.draft_order.lock() = order;
    }

    /// Returns the third-lowest share that the operators state. Lookups can avoid two, and two liars cannot slow edits.
    pub fn get_bulk_share(&self) -> BulkShare {
        self.0.bulk_shares.get_lowest_share(OPERATOR_COUNT - QUORUM_SIZE, Instant::now())
    }

    /// Returns the version of each operator's current receipt, in operator order.
    pub fn get_receipt_versions(&self) -> [Option<u64>; OPERATOR_COUNT] {
        self.list_receipts().map(|receipt| Some(receipt?.position.version))
    }

    /// Completes when `quorum` operators have current receipts for `version` of this store, or for a successor.
    pub async fn wait_for_receipts(&self, version: u64, quorum: usize) {
        self.wait_for_quorum(quorum, |receipt| receipt.position.version >= version).await;
    }

    /// Like [`Self::wait_for_receipts`], but those operators must also have stored an acknowledgment that covers
    /// `version`. [`Self::sign_acknowledgments`] must be running.
    pub async fn wait_for_acknowledgment(&self, version: u64, quorum: usize) {
        let covers_version =
            |receipt: &Receipt| receipt.position.version >= version && receipt.acknowledged_version >= version;
        self.wait_for_quorum(quorum, covers_version).await;
    }

    /// Signs and stores an acknowledgment whenever a newer version has `quorum` receipts.
    pub async fn sign_acknowledgments(&self, signer: &ManifestSigner, quorum: usize) -> Result<Infallible, StoreError> {
        loop {
            let store = self.0.store.clone();
            let is_newer = |receipt: &Receipt| receipt.position.version > store.get_acknowledged_version();
            let version = self.wait_for_quorum(quorum, is_newer).await;
            let acknowledgment = Acknowledgment::sign(signer, store.get_verifier().get_root().table_id, version);
            run_blocking(move || store.record_acknowledgment(acknowledgment)).await?;
        }
    }

    /// Waits until `quorum` current receipts satisfy `is_counted`. Returns the highest version that `quorum` cover.
    async fn wait_for_quorum(&self, quorum: usize, is_counted: impl Fn(&Receipt) -> bool) -> u64 {
        let (mut receipts, mut position) = (self.0.receipts.subscribe(), self.0.store.subscribe());
        loop {
            let counted_receipts = self.list_receipts().into_iter().flatten().filter(&is_counted);
            let mut versions = Vec::from_iter(counted_receipts.map(|receipt| receipt.position.version));
            versions.sort_unstable();
            if let Some(index) = versions.len().checked_sub(quorum) {
                return versions[index];
            }
            tokio::select! {
                _ = receipts.changed() => {}
                _ = position.changed() => {}
            }
        }
    }

    fn list_receipts(&self) -> [Option<Receipt>; OPERATOR_COUNT] {
        self.0.receipts.borrow().list_valid(self.0.store.get_position(), Instant::now())
    }

    fn authorize_peer(&self, identity: PeerIdentity) -> Result<&Peer, RouteError> {
        self.0.peers.get(&identity).ok_or(RouteError::Forbidden)
    }

    async fn record_receipt(&self, operator: OperatorId, request: &HeadRequest, expires_at: Instant) {
        let &HeadRequest { position: Some(position), acknowledged_version: Some(acknowledged_version), .. } = request
        else {
            return;
        };
        let is_in_log = match self.0.store.get_view() {
            Ok(view) if view.get_position().version > position.version => {
                run_blocking(move || view.contains_position(position)).await.unwrap_or(false)
            }
            view => view.is_ok_and(|view| view.get_position() == position),
        };
        let receipt = Receipt { position, acknowledged_version, expires_at, is_in_log };
        self.0.receipts.send_modify(|receipts| receipts.insert(operator, receipt));
    }
}

async fn serve_head(
    State(source): State<Source>,
    Extension(identity): Extension<PeerIdentity>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<impl IntoResponse, RouteError> {
    source.authorize_peer(identity)?;
    let acknowledged_version = headers.get(ACKNOWLEDGED_VERSION_HEADER).map(|value| {
        let version = value.to_str().ok().and_then(|text| text.parse().ok());
        version.ok_or_else(|| RouteError::InvalidRequest(format!("{ACKNOWLEDGED_VERSION_HEADER} is no version number")))
    });
    let request = HeadRequest { acknowledged_version: acknowledged_version.transpose()?, ..decode(&body)? };
    let Shared { store, clock, get_status, .. } = &*source.0;
    if let Some(expires_at) = request.token.and_then(|token| clock.get_expiry(token)) {
        if let PeerIdentity::Operator(operator) = identity {
            source.0.bulk_shares.record_request(operator.get().into(), &headers, Instant::now());
            source.record_receipt(operator, &request, expires_at).await;
        }
        // With an old token, the sender needs a new one at once to keep its receipt current.
        if Instant::now() + 2 * MAX_HEAD_WAIT < expires_at {
            let wait = Duration::from_millis(request.wait_ms.into()).min(MAX_HEAD_WAIT);
            let _ = tokio::time::timeout(wait, wait_until_newer(store, &request)).await;
        }
    }
    let status = if request.needs_status { get_status().await } else { SourceStatus::default() };
    let draft_order = *source.0.draft_order.lock();
    let (position, acknowledgment) = (store.get_position(), store.get_acknowledgment());
    let header = acknowledgment.map(|acknowledgment| (ACKNOWLEDGMENT_HEADER, hex::encode(encode(&acknowledgment))));
    let reply = HeadReply { position, status, draft_order, token: clock.issue_token(), ..HeadReply::default() };
    Ok((AppendHeaders(header), [(DETECTS_COPIES_HEADER, "true")], encode(&reply)))
}

/// Completes when `store` has a newer version or acknowledgment than the sender of `request`.
async fn wait_until_newer(store: &Store, request: &HeadRequest) {
    let (mut positions, mut acknowledgments) = (store.subscribe(), store.subscribe_to_acknowledgments());
    let get_version = |position: Option<Position>| position.map(|position| position.version);
    while get_version(store.get_position()) <= get_version(request.position)
        && request.acknowledged_version.is_none_or(|version| store.get_acknowledged_version() <= version)
    {
        tokio::select! {
            _ = positions.changed() => {}
            _ = acknowledgments.changed() => {}
        }
    }
}

async fn serve_evidence(
    State(source): State<Source>,
    Extension(identity): Extension<PeerIdentity>,
) -> Result<Vec<u8>, RouteError> {
    source.authorize_peer(identity)?;
    let store = &source.0.store;
    let head = store.get_view().ok().map(|view| view.get_manifest().signed().clone());
    Ok(encode(&EvidenceReply { head, high_water_mark: store.get_high_water_mark().map(|mark| mark.signed().clone()) }))
}

async fn serve_versions(
    State(source): State<Source>,
    Extension(identity): Extension<PeerIdentity>,
    body: Bytes,
) -> Result<Vec<u8>, RouteError> {
    let peer = source.authorize_peer(identity)?;
    let VersionsRequest { after } = decode(&body)?;
    let guard = peer.read_lock.clone().lock_owned().await;
    let view = source.0.store.get_view()?;
    run_blocking(move || {
        let _guard = guard;
        Ok(encode(&read_versions(&view, after, source.0.store.get_verifier())?))
    })
    .await
}

fn read_versions(view: &View, after: Position, verifier: &ManifestVerifier) -> Result<VersionsReply, StoreError> {
    if after.version >= view.get_position().version {
        return Ok(VersionsReply::Versions(Vec::new()));
    }
    // No node accepts a retired key's versions, which it cannot tell from forgeries.
    let is_acceptable =
        |versions: &Vec<EncodedVersion>| !versions.iter().any(|version| verifier.has_retired_key(&version.manifest));
    Ok(match view.read_versions_after(after, VERSIONS_BATCH_BYTES)?.filter(is_acceptable) {
        Some(versions) => VersionsReply::Versions(versions),
        None => VersionsReply::SnapshotRequired { head: view.get_manifest().signed().clone() },
    })
}

async fn serve_snapshot(
    State(source): State<Source>,
    Extension(identity): Extension<PeerIdentity>,
) -> Result<Body, RouteError> {
    let peer = source.authorize_peer(identity)?;
    let store = source.0.store.clone();
    let guard = peer.read_lock.clone().lock_owned().await;
    let (export, _) = run_blocking(move || (store.export_snapshot(), guard)).await;
    Ok(create_snapshot_body(&source, export?, identity, &peer.snapshot_cancellation, TransferPriority::Normal))
}

async fn serve_draft(
    State(source): State<Source>,
    Extension(identity): Extension<PeerIdentity>,
    body: Bytes,
) -> Result<Body, RouteError> {
    let peer = source.authorize_peer(identity)?;
    let DraftRequest { draft_hash } = decode(&body)?;
    let draft =
        source.0.store.get_draft().filter(|draft| draft.get_hash() == draft_hash).ok_or(RouteError::UnknownDraft)?;
    let guard = peer.read_lock.clone().lock_owned().await;
    let (export, _) = run_blocking(move || (draft.export_snapshot(), guard)).await;
    Ok(create_snapshot_body(&source, export, identity, &peer.draft_cancellation, TransferPriority::Background))
}

fn create_snapshot_body(
    source: &Source,
    export: SnapshotExport,
    identity: PeerIdentity,
    previous: &Mutex<CancellationToken>,
    priority: TransferPriority,
) -> Body {
    let cancellation = CancellationToken::new();
    if identity != PeerIdentity::Owner {
        // An operator has one mirror, so its new stream replaces its previous one.
        std::mem::replace(&mut *previous.lock(), cancellation.clone()).cancel();
    }
    let view_expiry = wait_until_view_is_too_old(source.0.store.clone(), export.get_view().clone(), identity);
    let frames = stream::unfold(export, move |mut export| priority.run_step(move || Some((export.next()?, export))));
    create_table_body(frames, async move { _ = cancellation.run_until_cancelled(view_expiry).await })
}

/// A slow reader must not fill the disk.
async fn wait_until_view_is_too_old(store: Store, view: View, reader: PeerIdentity) {
    loop {
        tokio::time::sleep(VIEW_CHECK_INTERVAL).await;
        let (store, view) = (store.clone(), view.clone());
        if run_blocking(move || store.is_view_too_old(&view)).await.unwrap_or(true) {
            return tracing::warn!(%reader, "ending a snapshot whose reader is too slow for the edits since");
        }
    }
}

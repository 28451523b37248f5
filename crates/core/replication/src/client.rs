//! Requests to one source. Each has a time and size limit, and returns only data that a signed manifest commits to.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::Request;
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};
use tpir_protocol::bulk_share::BULK_SHARE_HEADER;
use tpir_protocol::replication::{
    ACKNOWLEDGED_VERSION_HEADER, ACKNOWLEDGMENT_HEADER, DRAFT_PATH, DraftRequest, EVIDENCE_PATH, EncodedVersion,
    EvidenceReply, GROUP_HEADER, GROUP_MEMBERS_HEADER, HEAD_PATH, HeadRequest, MAX_SNAPSHOT_FRAME_BYTES,
    MAX_VERSIONS_REPLY_BYTES, SNAPSHOT_PATH, VERSIONS_PATH, VersionsRequest,
};
use tpir_protocol::{DecodeError, decode, encode};
use tpir_store::{SnapshotImport, StagedTable, Store, StoreError};
use tpir_table::{GENESIS_VERSION, Hash, TableError, Transition, VersionRecord};
use tpir_transport::{FrameStream, HttpClient, NetError, read_body};

use crate::source::MAX_HEAD_WAIT;
use crate::{BulkShares, Evidence, HeadReply, Position, TransferPriority, VersionsReply, run_blocking};

const HEAD_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_HEAD_REPLY_BYTES: usize = 1024;
const MAX_EVIDENCE_REPLY_BYTES: usize = 8192;

#[derive(Debug, thiserror::Error)]
pub enum PullError {
    #[error(transparent)]
    Network(#[from] NetError),
    #[error("the source stalled or was too slow")]
    Timeout(#[from] Elapsed),
    #[error("the source sent an invalid message: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the source sent an invalid version: {0}")]
    InvalidVersion(#[from] TableError),
    #[error("the source offered version {version}; expected at least {min_version}")]
    TooOld { version: u64, min_version: u64 },
    #[error("the source sent another draft than the requested one")]
    WrongDraft,
    #[error("the publisher states no group; it must run release 0.3.1 or later")]
    MissingGroup,
    #[error(transparent)]
    Store(#[from] StoreError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PullOutcome {
    Advanced,
    NothingNewer,
    /// Only a snapshot leads to `min_version`, which provably exists.
    SnapshotRequired {
        min_version: u64,
    },
}

/// How slow a source may be. Each level doubles the timeout and divides the least throughput by four.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tolerance(u32);

impl Tolerance {
    /// 5 s and 16 MB/s, for a source that may be slow on purpose.
    pub const UNTRUSTED: Self = Self(0);
    /// 20 s and 1 MB/s.
    pub const TRUSTED: Self = Self(2);
    /// Two days and no least throughput, for a client that has [`HttpClient::with_stall_timeout`].
    pub const UNLIMITED: Self = Self(15);
    const MAX_LEVEL: u32 = 5;

    /// Moves to the next level if `error` is a timeout, since the link may simply be slow.
    pub fn adapt_to_error(&mut self, error: &PullError) {
        if matches!(error, PullError::Timeout(_)) {
            self.0 = (self.0 + 1).min(Self::MAX_LEVEL);
        }
    }

    fn get_timeout(self) -> Duration {
        Duration::from_secs(5 << self.0)
    }

    fn compute_transfer_time(self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / 16e6) * 4u32.pow(self.0)
    }
}

#[derive(Clone, Debug)]
pub struct SourceClient {
    tolerance: Tolerance,
    http: HttpClient,
    token: Arc<Mutex<Option<u64>>>,
    /// Those of the caller's scan servers. Only a mirror has any.
    bulk_shares: Arc<BulkShares>,
}

impl SourceClient {
    pub fn new(http: HttpClient) -> Self {
        Self { tolerance: Tolerance::TRUSTED, http, token: Arc::default(), bulk_shares: Arc::default() }
    }

    /// Returns a client that states the lowest of `bulk_shares` in its head requests, and paces drafts by it.
    pub fn with_bulk_shares(self, bulk_shares: Arc<BulkShares>) -> Self {
        Self { bulk_shares, ..self }
    }

    /// Returns a client on the same connection. The default is [`Tolerance::TRUSTED`].
    pub fn with_tolerance(&self, tolerance: Tolerance) -> Self {
        Self { tolerance, ..self.clone() }
    }

    pub fn address(&self) -> &str {
        self.http.address()
    }

    /// Asks for the head and the status, without waiting.
    pub async fn get_head(&self) -> Result<HeadReply, PullError> {
        self.send_head_request(HeadRequest { needs_status: true, ..HeadRequest::default() }).await
    }

    /// Asks for the source's signed manifests, and returns those that belong to the table of `store`.
    pub async fn fetch_evidence(&self, store: &Store) -> Result<Evidence, PullError> {
        let body =
            timeout(HEAD_TIMEOUT, self.http.post(EVIDENCE_PATH, Bytes::new(), MAX_EVIDENCE_REPLY_BYTES)).await??;
        let EvidenceReply { head, high_water_mark } = decode(&body)?;
        // An honest node that lags may hold a manifest whose key has been retired since.
        let verify_manifest =
            |manifest: Option<_>| Some(Position::from(&store.get_verifier().verify(&manifest?).ok()?));
        Ok(Evidence { head: verify_manifest(head), high_water_mark: verify_manifest(high_water_mark) })
    }

    /// Asks for the head and the evidence at once, and stores the source's acknowledgment. A request that fails leaves
    /// its part empty.
    pub async fn fetch_report(&self, store: &Store) -> (Option<HeadReply>, Evidence) {
        let fetch_head = async {
            let reply = self.get_head().await.ok()?;
            store_acknowledgment(store, &reply).await;
            Some(reply)
        };
        let (reply, evidence) = tokio::join!(fetch_head, self.fetch_evidence(store));
        (reply, evidence.unwrap_or_default())
    }

    /// Sends a receipt for `position` and the acknowledgment of `acknowledged_version`, which must both be fsynced.
    /// Unless `needs_status`, waits briefly for a newer one of either.
    pub async fn poll_head(
        &self,
        position: Option<Position>,
        acknowledged_version: u64,
        needs_status: bool,
    ) -> Result<HeadReply, PullError> {
        let wait_ms = if needs_status { 0 } else { MAX_HEAD_WAIT.as_millis() as u32 };
        let (token, acknowledged_version) = (*self.token.lock(), Some(acknowledged_version));
        self.send_head_request(HeadRequest { position, token, wait_ms, needs_status, acknowledged_version }).await
    }

    /// Copies versions, or a snapshot if need be, until the source has nothing newer than `store` or its head `is_sufficient`.
    pub async fn pull(
        &self,
        store: &Store,
        is_sufficient: impl Fn(Position) -> bool,
        on_append: impl Fn(&Transition) + Clone + Send + 'static,
    ) -> Result<(), PullError> {
        // Under steady edits, a distant source always has a newer version.
        while !store.get_position().is_some_and(&is_sufficient) {
            match self.fetch_versions(store).await?.append(on_append.clone()).await? {
                PullOutcome::Advanced => {}
                PullOutcome::NothingNewer => break,
                PullOutcome::SnapshotRequired { min_version } => {
                    // Boxed, because every caller's future would otherwise hold these tens of kilobytes.
                    let (table, store) = (Box::pin(self.download_snapshot(store, min_version)).await?, store.clone());
                    run_blocking(move || store.install(table)).await?;
                }
            }
        }
        Ok(())
    }

    /// Downloads one batch of the versions that follow the head of `store`.
    pub async fn fetch_versions(&self, store: &Store) -> Result<FetchedVersions, PullError> {
        let mut fetched = FetchedVersions { store: store.clone(), reply: None };
        if let Some(after) = store.get_position() {
            let request =
                self.http.post(VERSIONS_PATH, encode(&VersionsRequest { after }).into(), MAX_VERSIONS_REPLY_BYTES);
            fetched.reply = Some((after, timeout(self.tolerance.get_timeout(), request).await??));
        }
        Ok(fetched)
    }

    /// Stages the source's table in `store`.
    pub async fn download_snapshot(&self, store: &Store, min_version: u64) -> Result<StagedTable, PullError> {
        let mut frames = self.request_frames(SNAPSHOT_PATH, Bytes::new()).await?;
        let (store, header) = (store.clone(), frames.read_frame().await?);
        let import = run_blocking(move || store.import_snapshot(&header)).await?;
        let version = import.get_position().version;
        if version < min_version {
            return Err(PullError::TooOld { version, min_version });
        }
        frames.complete_import(import, TransferPriority::Normal).await
    }

    /// Stages the source's draft with `draft_hash` in `store`.
    pub async fn download_draft(&self, store: &Store, draft_hash: Hash) -> Result<StagedTable, PullError> {
        let mut frames = self.request_frames(DRAFT_PATH, encode(&DraftRequest { draft_hash }).into()).await?;
        let (store, header) = (store.clone(), frames.read_frame().await?);
        let import = run_blocking(move || store.import_draft(&header)).await?;
        if import.get_position().manifest_hash != draft_hash {
            return Err(PullError::WrongDraft);
        }
        frames.complete_import(import, TransferPriority::Background).await
    }

    async fn request_frames(&self, path: &str, body: Bytes) -> Result<TimedFrames, PullError> {
        let budget = self.tolerance.get_timeout();
        let frames = timeout(budget, self.http.post_streaming(path, body, MAX_SNAPSHOT_FRAME_BYTES)).await??;
        Ok(TimedFrames { frames, tolerance: self.tolerance, budget, bulk_shares: self.bulk_shares.clone() })
    }

    async fn send_head_request(&self, request: HeadRequest) -> Result<HeadReply, PullError> {
        let bulk_share = self.bulk_shares.get_lowest_share(0, Instant::now());
        let mut builder = Request::post(HEAD_PATH).header(BULK_SHARE_HEADER, u16::from(bulk_share.get_percent()));
        if let Some(version) = request.acknowledged_version {
            builder = builder.header(ACKNOWLEDGED_VERSION_HEADER, version);
        }
        let exchange = async {
            let (head, body) = self.http.send(builder.body(encode(&request).into())?).await?.into_parts();
            let body = read_body(body, MAX_HEAD_REPLY_BYTES).await?;
            if !head.status.is_success() {
                return Err(NetError::Status { status: head.status, message: String::from_utf8_lossy(&body).into() });
            }
            Ok((head.headers, body))
        };
        let (headers, body) = timeout(HEAD_TIMEOUT, exchange).await??;
        let acknowledgment =
            headers.get(ACKNOWLEDGMENT_HEADER).and_then(|value| decode(&hex::decode(value).ok()?).ok());
        let group = headers.get(GROUP_HEADER).and_then(|value| decode(&hex::decode(value).ok()?).ok());
        let members = headers.get(GROUP_MEMBERS_HEADER).and_then(|value| decode(&hex::decode(value).ok()?).ok());
        let reply = HeadReply { acknowledgment, group, group_members: members.unwrap_or_default(), ..decode(&body)? };
        *self.token.lock() = Some(reply.token);
        Ok(reply)
    }
}

/// Durably stores the acknowledgment in `reply` if it is newer than that of `store`. Returns false if it is newer but
/// does not verify, as happens between honest nodes with different root documents, or if the store has failed.
pub async fn store_acknowledgment(store: &Store, reply: &HeadReply) -> bool {
    let newer = reply.acknowledgment.filter(|acknowledgment| acknowledgment.version > store.get_acknowledged_version());
    let (Some(acknowledgment), store) = (newer, store.clone()) else { return true };
    run_blocking(move || store.record_acknowledgment(acknowledgment)).await.is_ok()
}

/// A reply that is not verified yet.
pub struct FetchedVersions {
    store: Store,
    /// The requested position and the reply's body. `None` if the store has no table.
    reply: Option<(Position, Bytes)>,
}

impl FetchedVersions {
    /// Verifies and appends the versions, calling `on_append` on a blocking thread for each that is durable. Skips
    /// those that another task has appended in the meantime.
    pub async fn append(self, on_append: impl Fn(&Transition) + Send + 'static) -> Result<PullOutcome, PullError> {
        let Self { store, reply: Some((after, body)) } = self else {
            return Ok(PullOutcome::SnapshotRequired { min_version: GENESIS_VERSION });
        };
        run_blocking(move || match decode(&body)? {
            VersionsReply::Versions(versions) => append_versions(&store, after, versions, on_append),
            VersionsReply::SnapshotRequired { head } => match store.get_verifier().verify(&head)?.version {
                min_version if min_version > after.version => Ok(PullOutcome::SnapshotRequired { min_version }),
                version => Err(PullError::TooOld { version, min_version: after.version + 1 }),
            },
        })
        .await
    }
}

fn append_versions(
    store: &Store,
    after: Position,
    versions: Vec<EncodedVersion>,
    on_append: impl Fn(&Transition),
) -> Result<PullOutcome, PullError> {
    let outcome = if versions.is_empty() { PullOutcome::NothingNewer } else { PullOutcome::Advanced };
    let (mut records, mut min_version) = (Vec::new(), after.version + 1);
    // The versions before a malformed one are appended all the same.
    let decode_result = versions.into_iter().try_for_each(|EncodedVersion { manifest, changes }| {
        let manifest = store.get_verifier().verify(&manifest)?;
        let version = manifest.version;
        if version < min_version {
            return Err(PullError::TooOld { version, min_version });
        }
        records.push(VersionRecord::decode(manifest, &changes)?);
        min_version = version + 1;
        Ok(())
    });
    let mut index = 0;
    while let Some(record) = records.get(index) {
        let version = record.manifest.version;
        index += match store.append_batch(record, &records[index + 1..], None) {
            Ok(transitions) => {
                transitions.iter().for_each(&on_append);
                transitions.len()
            }
            Err(StoreError::Invalid(_)) if store.get_position().is_some_and(|head| head.version >= version) => 1,
            Err(StoreError::Invalid(TableError::LayoutRequired { .. })) => {
                return Ok(PullOutcome::SnapshotRequired { min_version: version });
            }
            Err(error) => return Err(error.into()),
        };
    }
    decode_result.map(|()| outcome)
}

/// Enforces a least throughput. Only time spent waiting for the source counts, not time spent on the local disk.
struct TimedFrames {
    frames: FrameStream,
    tolerance: Tolerance,
    budget: Duration,
    bulk_shares: Arc<BulkShares>,
}

impl TimedFrames {
    async fn complete_import(
        mut self,
        mut import: SnapshotImport,
        priority: TransferPriority,
    ) -> Result<StagedTable, PullError> {
        while !import.is_complete() {
            let frame = self.read_frame().await?;
            if let TransferPriority::Background = priority {
                let pause = self.bulk_shares.get_lowest_share(0, Instant::now()).compute_draft_pause(frame.len());
                if !pause.is_zero() {
                    sleep(pause).await;
                }
            }
            import = priority.run_step(move || import.push_frame(&frame)).await?;
        }
        Ok(run_blocking(move || import.finish()).await?)
    }

    async fn read_frame(&mut self) -> Result<Bytes, PullError> {
        let started_at = Instant::now();
        let frame = timeout(self.budget, self.frames.try_next()).await??;
        let frame = frame.ok_or_else(|| NetError::Transport("the snapshot ended early".into()))?;
        let budget = self.budget + self.tolerance.compute_transfer_time(frame.len());
        self.budget = budget.saturating_sub(started_at.elapsed()).min(self.tolerance.get_timeout());
        Ok(frame)
    }
}

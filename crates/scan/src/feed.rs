//! Loads the matrix from the mirror, applies each new version and renews the freshness lease.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use tokio::time::{sleep, timeout};
use tpir_engine::{Engine, MatrixWriter};
use tpir_net::HttpClient;
use tpir_pir::OperatorId;
use tpir_protocol::feed::{
    LOAD_PATH, LoadHeader, LoadRequest, POLL_PATH, PollOutcome, PollReply, PollRequest, VersionDelta,
};
use tpir_protocol::{decode, encode};
use tpir_table::{PublisherKey, TableId};

use crate::lease::Timestamp;
use crate::local::{LoadedTable, LocalShard};
use crate::metrics::Metrics;
use crate::window::{Version, VersionWindow};

const MAX_MESSAGE_BYTES: usize = 1 << 30;
const POLL_WAIT_MS: u32 = 1000;
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(25);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Feed {
    pub mirror: HttpClient,
    pub operator: OperatorId,
    pub table_id: TableId,
    pub publisher_key: PublisherKey,
    pub engine: Engine,
    pub local: Arc<LocalShard>,
    pub metrics: Metrics,
}

/// Suppresses consecutive repetitions of one warning.
#[derive(Default)]
struct WarningLog(String);

impl WarningLog {
    fn log_error(&mut self, message: &str, error: &anyhow::Error) {
        let error = format!("{error:#}");
        if self.0 != error {
            tracing::warn!(error, "{message}");
            self.0 = error;
        }
    }
}

impl Feed {
    pub async fn run(self) -> Infallible {
        let mut warnings = WarningLog::default();
        loop {
            let Err(error) = self.serve_matrix().await;
            if self.local.table.send_replace(None).is_some() {
                warnings = WarningLog::default();
            }
            warnings.log_error("the matrix must be loaded from the mirror", &error);
            sleep(RETRY_DELAY).await;
        }
    }

    /// Loads one matrix and keeps it current until it must be rebuilt.
    async fn serve_matrix(&self) -> Result<Infallible> {
        let (table, writer) = self.load_table().await?;
        let failure_token = table.matrix.get_failure_token();
        self.local.table.send_replace(Some(table));
        failure_token.run_until_cancelled(self.follow_mirror(writer)).await.unwrap_or_else(|| {
            self.metrics.check_failures.inc();
            bail!("a known-answer check failed")
        })
    }

    async fn load_table(&self) -> Result<(LoadedTable, MatrixWriter)> {
        let started_at = Instant::now();
        let request = encode(&LoadRequest { shard: self.engine.settings().shard }).into();
        let mut frames =
            timeout(MESSAGE_TIMEOUT, self.mirror.post_streaming(LOAD_PATH, request, MAX_MESSAGE_BYTES)).await??;
        let mut read_frame =
            async || timeout(MESSAGE_TIMEOUT, frames.try_next()).await??.context("the load stream ended early");

        let header: LoadHeader = decode(&read_frame().await?)?;
        let version = Version::verify(header.manifest, Arc::new(header.directory), &self.publisher_key)?;
        let manifest = version.manifest();
        ensure!(manifest.table_id == self.table_id, "the mirror's table_id differs from the deployment file's");
        let mut loader = self.engine.create_matrix(self.operator, manifest.into()).await?;
        while !loader.is_complete() {
            loader.load_chunk(read_frame().await?).await?;
        }
        let writer = loader.finish().await?;
        self.metrics.matrix_loads.inc();
        tracing::info!(
            version = manifest.version,
            elapsed_ms = started_at.elapsed().as_millis() as u64,
            "matrix loaded"
        );
        Ok((LoadedTable { matrix: writer.matrix().clone(), window: VersionWindow::new(version) }, writer))
    }

    async fn follow_mirror(&self, mut writer: MatrixWriter) -> Result<Infallible> {
        let mut warnings = WarningLog::default();
        loop {
            let sent_at = Timestamp::now();
            let reply = match self.poll_mirror().await {
                Ok(reply) => reply,
                Err(error) => {
                    warnings.log_error("cannot renew the freshness lease", &error);
                    sleep(RETRY_DELAY).await;
                    continue;
                }
            };
            warnings = WarningLog::default();
            let deltas = match reply.outcome {
                PollOutcome::Deltas(deltas) => deltas,
                PollOutcome::DeltasAfterStaleHead(deltas) => {
                    self.modify_table(|table| table.window.revoke_lease());
                    deltas
                }
                PollOutcome::ReloadRequired => bail!("the mirror has no deltas for this version"),
            };
            let is_unchanged = deltas.is_empty();
            for delta in deltas {
                self.apply_delta(&mut writer, delta).await?;
            }
            self.modify_table(|table| {
                table.matrix.prune_versions(table.window.record_poll(sent_at, reply.head_version))
            });
            if is_unchanged && self.local.get_newest_served_version().is_none() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn poll_mirror(&self) -> Result<PollReply> {
        let newest = self.get_newest_version()?;
        let request = PollRequest {
            shard: self.engine.settings().shard,
            version: newest.manifest().version,
            manifest_hash: newest.manifest_hash,
            // Without a lease, the head is needed at once.
            wait_ms: self.local.get_newest_served_version().map_or(0, |_| POLL_WAIT_MS),
        };
        let reply = self.mirror.post(POLL_PATH, encode(&request).into(), MAX_MESSAGE_BYTES);
        Ok(decode(&timeout(MESSAGE_TIMEOUT, reply).await??)?)
    }

    async fn apply_delta(&self, writer: &mut MatrixWriter, delta: VersionDelta) -> Result<()> {
        let VersionDelta { manifest, directory_diff, leaves, pairs, checksums } = delta;
        let version = self.get_newest_version()?.verify_successor(manifest, &directory_diff, &self.publisher_key)?;
        writer.apply_version(version.manifest().into(), &leaves, pairs, checksums).await?;
        self.modify_table(|table| table.window.push_version(version, directory_diff));
        Ok(())
    }

    fn get_newest_version(&self) -> Result<Arc<Version>> {
        self.local.read_table(|table| table.window.newest().clone()).context("no table is loaded")
    }

    fn modify_table(&self, modify: impl FnOnce(&mut LoadedTable)) {
        self.local.table.send_if_modified(|table| table.as_mut().map(modify).is_some());
    }
}

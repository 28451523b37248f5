//! Loads the matrices from the mirror, applies each new version and renews the freshness lease.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use axum::http::Request;
use futures::future::select_all;
use tokio::time::sleep;
use tpir_device::DeviceError;
use tpir_protocol::bulk_share::BULK_SHARE_HEADER;
use tpir_protocol::feed::{
    DRAFT_ONLY_HEADER, MANIFEST_HEADER, POLL_PATH, PollOutcome, PollReply, PollRequest, TABLE_ID_HEADER, VersionDelta,
};
use tpir_protocol::{decode, encode};
use tpir_scan_engine::DeviceTooSmall;
use tpir_table::{Hash, VerifiedManifest};
use tpir_transport::read_body;

use crate::draft::DraftSlot;
use crate::layout::{LayoutLoader, LayoutWriter, MAX_MESSAGE_BYTES, OversizedVersion};
use crate::lease::Timestamp;
use crate::local::{LoadedTable, LocalShard};
use crate::metrics::Metrics;
use crate::window::VersionWindow;

const POLL_WAIT_MS: u32 = 1000;
/// A mirror that has not replied for this long hangs, and clients stop preferring this server's versions.
const STALL_TIMEOUT: Duration = Duration::from_millis(2500);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// While the table does not fit in memory, the mirror is polled at this interval, and so often between two loads.
const OVERSIZED_POLL_INTERVAL: Duration = Duration::from_secs(1);
const OVERSIZED_POLL_COUNT: usize = 3;

pub(crate) struct Feed {
    pub loader: Arc<LayoutLoader>,
    pub instance_id: u64,
    pub local: Arc<LocalShard>,
    pub metrics: Metrics,
}

/// Suppresses consecutive repetitions of one warning.
#[derive(Default)]
pub(crate) struct WarningLog(String);

impl WarningLog {
    pub fn log_error(&mut self, message: &str, error: &anyhow::Error) {
        let error = format!("{error:#}");
        if self.0 != error {
            tracing::warn!(error, "{message}");
            self.0 = error;
        }
    }
}

impl Feed {
    /// Returns only if the first table does not fit on the device. Later ones go to the CPU.
    pub async fn run(self) -> anyhow::Error {
        let (mut draft, mut warnings) = (DraftSlot::default(), WarningLog::default());
        loop {
            let requires_device = self.metrics.matrix_loads.get() == 0;
            let Err(error) = self.serve_table(requires_device, &mut draft).await;
            if error.is::<DeviceTooSmall>() {
                return error;
            }
            if self.local.table.send_replace(None).is_some() {
                warnings = WarningLog::default();
            }
            warnings.log_error("the matrix must be loaded from the mirror", &error);
            if let Some(OversizedVersion(manifest)) = error.downcast_ref() {
                self.follow_draft(manifest, &mut draft).await;
            } else {
                draft = DraftSlot::default();
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Takes part in a relayout without holding the table of `manifest`, so that a smaller layout can replace it.
    async fn follow_draft(&self, manifest: &VerifiedManifest, draft: &mut DraftSlot) {
        for _ in 0..OVERSIZED_POLL_COUNT {
            sleep(OVERSIZED_POLL_INTERVAL).await;
            if let Ok(reply) = self.poll_mirror(manifest, draft.get_loaded_hash()).await {
                draft.follow_announcement(&self.loader, reply.draft_hash);
            }
        }
    }

    /// Loads the table and keeps it current until it must be rebuilt.
    async fn serve_table(&self, requires_device: bool, draft: &mut DraftSlot) -> Result<Infallible> {
        let mut writer = self.loader.load_layout(None, requires_device).await?;
        self.metrics.matrix_loads.inc();
        let window = VersionWindow::new(writer.newest.clone());
        self.local.table.send_replace(Some(LoadedTable { window, layouts: [writer.get_layout()].into() }));
        let mut warnings = WarningLog::default();
        loop {
            tokio::select! {
                biased;
                () = self.wait_for_failure() => {
                    if let Some(error) = self.get_device_error() {
                        self.metrics.device_errors.inc();
                        bail!("the device failed: {error}")
                    }
                    self.metrics.check_failures.inc();
                    bail!("a known-answer check failed")
                }
                result = self.follow_mirror(&mut writer, draft, &mut warnings) => result?,
            }
        }
    }

    /// Watches the matrices that are loaded now.
    async fn wait_for_failure(&self) {
        let futures = self.local.read_table(|table| {
            Vec::from_iter(
                table.iterate_matrices().map(|matrix| Box::pin(matrix.get_failure_token().cancelled_owned())),
            )
        });
        select_all(futures.expect("only the feed unloads the table")).await;
    }

    fn get_device_error(&self) -> Option<DeviceError> {
        self.local.read_table(|table| table.iterate_matrices().find_map(|matrix| matrix.get_device_error().cloned()))?
    }

    /// Polls the mirror once and applies its reply.
    async fn follow_mirror(
        &self,
        writer: &mut LayoutWriter,
        draft: &mut DraftSlot,
        warnings: &mut WarningLog,
    ) -> Result<()> {
        // The mirror would wait for a forged version that this server reports.
        self.loader.verifier.check_retirement(writer.newest.manifest.signed())?;
        let sent_at = Timestamp::now();
        let reply = match self.poll_mirror(&writer.newest.manifest, draft.get_loaded_hash()).await {
            Ok(reply) => reply,
            Err(error) => {
                warnings.log_error("cannot renew the freshness lease", &error);
                self.modify_table(|table| table.window.feed_deadline = None);
                sleep(RETRY_DELAY).await;
                return Ok(());
            }
        };
        *warnings = WarningLog::default();
        let deltas = match reply.outcome {
            PollOutcome::Deltas(deltas) => deltas,
            PollOutcome::DeltasAfterStaleHead(deltas) => {
                self.modify_table(|table| table.window.revoke_lease());
                deltas
            }
            PollOutcome::ReloadRequired => bail!("the mirror has no deltas for this version"),
        };
        let (is_unchanged, layout_id) = (deltas.is_empty(), writer.newest.manifest.layout_id);
        for delta in deltas {
            self.apply_delta(writer, draft, delta).await?;
        }
        if writer.newest.manifest.layout_id == layout_id {
            draft.follow_announcement(&self.loader, reply.draft_hash);
        }
        let is_advancing = reply.head_version.is_some() && !reply.is_isolated;
        self.modify_table(|table| {
            table.record_poll(sent_at, reply.head_version);
            table.window.feed_deadline = is_advancing.then(|| Instant::now() + STALL_TIMEOUT);
        });
        if is_unchanged && self.local.get_newest_served_version().is_none() {
            sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    async fn poll_mirror(&self, manifest: &VerifiedManifest, loaded_draft_hash: Option<Hash>) -> Result<PollReply> {
        let request = PollRequest {
            shard: self.loader.shard,
            version: manifest.version,
            manifest_hash: manifest.hash(),
            instance_id: self.instance_id,
            loaded_draft_hash,
            // Without a lease, the head is needed at once.
            wait_ms: self.local.get_newest_served_version().map_or(0, |_| POLL_WAIT_MS),
        };
        let mirror = self.loader.mirror.get_client();
        let mut builder = Request::post(POLL_PATH)
            .header(BULK_SHARE_HEADER, u16::from(self.local.get_bulk_share().get_percent()))
            .header(TABLE_ID_HEADER, manifest.table_id.to_string())
            .header(MANIFEST_HEADER, hex::encode(manifest.signed().as_bytes()));
        if self.local.table.borrow().is_none() {
            builder = builder.header(DRAFT_ONLY_HEADER, "1");
        }
        let reply = mirror.send_checked(builder.body(encode(&request).into())?).await?;
        Ok(decode(&read_body(reply, MAX_MESSAGE_BYTES).await?)?)
    }

    async fn apply_delta(&self, writer: &mut LayoutWriter, draft: &mut DraftSlot, delta: VersionDelta) -> Result<()> {
        let manifest = self.loader.verifier.verify(&delta.manifest)?;
        let (version, previous) = (manifest.version, writer.newest.manifest.clone());
        ensure!(version > previous.version, "version {version} does not follow version {}", previous.version);
        let is_relayout = manifest.layout_id != previous.layout_id;
        if is_relayout {
            *writer = draft.take_layout(manifest.layout_id).await?;
            tracing::info!(version, "switching to a new layout");
        }
        let diffs = delta.matrices.each_ref().map(|delta| delta.metadata_diff.directory_diff.clone());
        writer.apply_version(manifest, delta.matrices).await?;
        self.modify_table(|table| {
            table.layouts.extend(is_relayout.then(|| writer.get_layout()));
            table.window.push_version(writer.newest.clone(), diffs);
        });
        Ok(())
    }

    fn modify_table(&self, modify: impl FnOnce(&mut LoadedTable)) {
        self.local.table.send_if_modified(|table| table.as_mut().map(modify).is_some());
    }
}

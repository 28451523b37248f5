//! Refusing edits before the disk is full. Every replica writes the same data, so all would fail at the same version.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio_util::task::AbortOnDropHandle;
use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_replication::run_blocking;

use crate::config::{Config, EditSettings};
use crate::session::RequestClass;

/// The default of `edits.min_free_disk_bytes` is this, or the size of the file system divided by the divisor.
const MAX_DEFAULT_RESERVE_BYTES: u64 = 1 << 30;
const DEFAULT_RESERVE_DIVISOR: u64 = 4;
/// Single edits need only the reserve divided by this, so that corrections continue while imports are refused.
const INTERACTIVE_RESERVE_DIVISOR: u64 = 4;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct DiskSpace {
    pub available_bytes: u64,
    total_bytes: u64,
}

impl DiskSpace {
    /// Describes the file system that holds `path`.
    pub fn measure(path: &Path) -> Result<Self> {
        let status =
            rustix::fs::statvfs(path).with_context(|| format!("cannot query the disk of {}", path.display()))?;
        Ok(Self { available_bytes: status.f_bavail * status.f_frsize, total_bytes: status.f_blocks * status.f_frsize })
    }

    /// Fails unless the reserve for requests of `class` remains after `added_bytes` are written.
    pub fn check_reserve(
        self,
        settings: &EditSettings,
        class: RequestClass,
        added_bytes: u64,
    ) -> Result<(), ErrorReply> {
        let default_bytes = MAX_DEFAULT_RESERVE_BYTES.min(self.total_bytes / DEFAULT_RESERVE_DIVISOR);
        let divisor = if class == RequestClass::Interactive { INTERACTIVE_RESERVE_DIVISOR } else { 1 };
        let required_bytes =
            (settings.min_free_disk_bytes.unwrap_or(default_bytes) / divisor).saturating_add(added_bytes);
        // Some network file systems report no size.
        if self.available_bytes >= required_bytes || self.total_bytes == 0 {
            return Ok(());
        }
        let message = format!(
            "the publisher's disk is nearly full: {} bytes are free, and this request needs {required_bytes}; enlarge \
             the disk, or lower history.max_bytes and restart each publisher",
            self.available_bytes
        );
        Err(ErrorReply::new(ErrorCode::TableFull, message))
    }
}

/// Measures the disk in the background, so that reading a replica's status never waits for a disk that hangs.
pub struct DiskSpaceMonitor {
    is_full: Arc<AtomicBool>,
    _task: AbortOnDropHandle<()>,
}

impl DiskSpaceMonitor {
    pub fn start(config: &Config) -> Self {
        let (config, is_full) = (config.clone(), Arc::<AtomicBool>::default());
        let result = is_full.clone();
        let task = tokio::spawn(async move {
            loop {
                let path = config.data_directory.clone();
                if let Ok(space) = run_blocking(move || DiskSpace::measure(&path)).await {
                    result.store(space.check_reserve(&config.edits, RequestClass::Interactive, 0).is_err(), Relaxed);
                }
                tokio::time::sleep(MEASUREMENT_INTERVAL).await;
            }
        });
        Self { is_full, _task: AbortOnDropHandle::new(task) }
    }

    /// Returns whether even a single edit would be refused.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }
}

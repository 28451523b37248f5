//! The background thread, which merges the log into the segments and verifies their checksums.
//!
//! Segments are rewritten one at a time, oldest first, each after the log has grown by a third of its size. That
//! spreads the writes evenly and keeps the log near a third of the table (journal/storage.md).

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::entry_sizes::EntrySizes;
use crate::segment_file::{SEGMENT_ROW_COUNT, SegmentFile, SegmentId, SegmentWriter};
use crate::shared::{Shared, Writer};
use crate::{Result, StoreOptions, View};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);
const SEGMENT_TO_LOG_RATIO: u64 = 3;
/// The least log growth between two compactions.
const MIN_GROWTH_BYTES: u64 = 256 << 10;
/// The log retains versions of half the table's size, within these limits. A node that lags further copies the table.
const MIN_RETAINED_BYTES: u64 = 32 << 20;
const MAX_RETAINED_BYTES: u64 = 256 << 20;
/// Bounds the dirty data for which a commit's fsync may have to wait.
const SYNC_INTERVAL_BYTES: u64 = 2 << 20;
/// The pace of compaction while the log is within its budget.
const PACED_BYTES_PER_SECOND: f64 = 4e6;

pub(crate) struct MaintenanceThread {
    stop_sender: mpsc::Sender<()>,
    handle: Option<JoinHandle<()>>,
}

impl MaintenanceThread {
    pub fn spawn(shared: Arc<Shared>) -> std::io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let builder = thread::Builder::new().name("store".into());
        Ok(Self { stop_sender, handle: Some(builder.spawn(move || run_maintenance(&shared, &stop_receiver))?) })
    }
}

impl Drop for MaintenanceThread {
    fn drop(&mut self) {
        let _ = self.stop_sender.send(());
        let _ = self.handle.take().map(JoinHandle::join);
    }
}

/// Errors need no handling here: damage withdraws the table, and a failed write stops the store.
fn run_maintenance(shared: &Shared, stop_receiver: &mpsc::Receiver<()>) {
    let (mut compacted_at, mut scrubbed_at, mut scrub_count) = (Instant::now(), Instant::now(), 0);
    while stop_receiver.recv_timeout(TICK_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
        stop_if_disowned(shared);
        if let Ok(true) = compact_segment(shared, |plan| plan.is_due(compacted_at.elapsed())) {
            compacted_at = Instant::now();
        }
        if scrubbed_at.elapsed() >= SCRUB_INTERVAL
            && let Ok(view) = shared.head.get_view()
        {
            let segment = view.segments().values().nth(scrub_count % view.segments().len());
            let _ = view.detect_damage(|| segment.map_or(Ok(()), |segment| segment.verify_checksums()));
            (scrubbed_at, scrub_count) = (Instant::now(), scrub_count + 1);
        }
    }
}

/// Stops the store if a new root document rules out its head. The next opening sets the table and its mark aside.
fn stop_if_disowned(shared: &Shared) {
    if let Ok(view) = shared.head.get_view()
        && let Err(error) = shared.verifier.check_retirement(view.get_manifest().signed())
    {
        shared.failure.send_replace(Some(format!(
            "a retirement: {error}; restart the node, which then copies the genuine table"
        )));
    }
}

pub(crate) fn compute_retained_bytes(table_bytes: u64) -> u64 {
    (table_bytes / 2).clamp(MIN_RETAINED_BYTES, MAX_RETAINED_BYTES)
}

pub(crate) fn compact_all(shared: &Shared) -> Result<()> {
    let segment_count = shared.head.get_view()?.segments().len();
    (0..segment_count).try_for_each(|_| compact_segment(shared, |_| true).map(drop))
}

/// The next segment to rewrite.
struct Plan {
    view: View,
    segment_id: SegmentId,
    /// The newest version that precedes the retained log.
    base_version: u64,
    /// The size of the entries up to `base_version` that no segment includes.
    growth_bytes: u64,
    is_log_over_budget: bool,
}

impl Plan {
    fn create(view: &View, entry_sizes: &EntrySizes, options: StoreOptions) -> Option<Self> {
        let table_bytes = view.count_segment_bytes();
        let retained_bytes = compute_retained_bytes(table_bytes);
        let base_version = entry_sizes.find_version_before(options.history_version_count.get(), retained_bytes)?;
        let base_versions = view.segments().values().map(|segment| segment.base_version());
        let (oldest_version, segment_id) = base_versions.clone().zip(view.segments().keys().copied()).min()?;
        let log_bytes = entry_sizes.sum_bytes_through(base_version);
        let growth_bytes = log_bytes.saturating_sub(entry_sizes.sum_bytes_through(base_versions.max()?));
        let is_log_over_budget = log_bytes >= MIN_GROWTH_BYTES && log_bytes * SEGMENT_TO_LOG_RATIO > table_bytes;
        (oldest_version < base_version).then(|| Self {
            view: view.clone(),
            segment_id,
            base_version,
            growth_bytes,
            is_log_over_budget,
        })
    }

    fn is_due(&self, idle_time: Duration) -> bool {
        let segment_bytes = self.view.segments()[&self.segment_id].byte_count();
        let is_paced_turn = self.growth_bytes * SEGMENT_TO_LOG_RATIO >= segment_bytes
            && idle_time.as_secs_f64() * PACED_BYTES_PER_SECOND >= segment_bytes as f64;
        self.growth_bytes >= MIN_GROWTH_BYTES && is_paced_turn || self.is_log_over_budget
    }

    fn write_file(&self) -> Result<SegmentFile> {
        let mut writer = SegmentWriter::create(&self.view.files().path)?;
        let (SegmentId { matrix, index }, mut synced_bytes) = (self.segment_id, 0);
        for row_index in index * SEGMENT_ROW_COUNT..(index + 1) * SEGMENT_ROW_COUNT {
            writer.push_row(&self.view.read_row_at(matrix, row_index as u32, self.base_version)?)?;
            if writer.byte_count() >= synced_bytes + SYNC_INTERVAL_BYTES {
                writer.sync_data()?;
                synced_bytes = writer.byte_count();
            }
        }
        Ok(writer.finish(self.segment_id, self.base_version)?)
    }
}

/// Returns whether it rewrote a segment. Commits continue while it writes the file.
fn compact_segment(shared: &Shared, is_due: impl FnOnce(&Plan) -> bool) -> Result<bool> {
    let _segment_guard = shared.segment_lock.lock();
    let plan = shared.with_writer(|view, writer| Ok(Plan::create(view, &writer.entry_sizes, shared.options)))?;
    let Some(plan) = plan.filter(is_due) else { return Ok(false) };
    let file = shared.record_failure(|| plan.write_file())?;
    shared.with_writer(|view, writer| {
        let mut segments = view.segments().clone();
        segments.insert(plan.segment_id, Arc::new(segments[&plan.segment_id].replace_file(file)));
        view.files().compacted_bytes.fetch_add(segments[&plan.segment_id].byte_count(), Ordering::Relaxed);
        truncate_log(view, writer, segments.values().map(|segment| segment.base_version()).min().unwrap_or(0))?;
        shared.head.expose_view(view.refresh(segments)?)
    })?;
    Ok(true)
}

/// Removes the entries up to `version`, which every segment includes.
fn truncate_log(view: &View, writer: &mut Writer, version: u64) -> Result<()> {
    if writer.entry_sizes.sum_bytes_through(version) == 0 {
        return Ok(());
    }
    let mut checkpoint = view.log().read_checkpoint()?;
    for entry in view.log().read_entries(..=version)? {
        checkpoint.advance(&entry?)?;
    }
    let log = view.files().log.begin_write()?;
    log.set_checkpoint(&checkpoint)?;
    log.remove_entries_through(version)?;
    log.commit()?;
    writer.entry_sizes.remove_through(version);
    Ok(())
}

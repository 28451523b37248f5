//! The Raft log: read from memory, written to disk in order by one thread.
//!
//! openraft's core task awaits `append`, and sends no heartbeat meanwhile. An fsync inside `append` would therefore
//! turn a slow disk into an election.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tpir_store::Position;
use tpir_table::TableId;

use super::disk_monitor::DiskMonitor;
use super::log_file::{Header, LogContent, LogFile};
use super::timeline::get_proposal;
use super::types::{Entry, LogId, TypeConfig, Vote};

const MAX_BATCH_BYTES: usize = 16 << 20;
/// After one replica has written a vote, the voters, the leader and its followers each write one, perhaps behind an entry.
const ELECTION_WRITE_COUNT: u32 = 4;
const MAX_ELECTION_TIME: Duration = Duration::from_secs(30);

/// Clones refer to the same log.
#[derive(Clone)]
pub struct LogStore {
    content: Arc<Mutex<LogContent>>,
    /// `None` closes the file.
    writes: mpsc::UnboundedSender<Option<Write>>,
    pub disk_monitor: DiskMonitor,
    /// When the election of the newest vote should have ended. `None` while that vote is written.
    election_end: Arc<Mutex<Option<Instant>>>,
}

struct Write {
    header: Header,
    new_entries: Vec<Entry>,
    on_flushed: Box<dyn FnOnce(io::Result<()>) + Send>,
}

impl LogStore {
    /// Blocks while the log is read.
    pub fn open(directory: &Path, table_id: TableId) -> Result<Self> {
        let (file, content) = LogFile::open(directory, table_id)?;
        let (writes, mut receiver) = mpsc::unbounded_channel();
        let disk_monitor = DiskMonitor::default();
        let writer_monitor = disk_monitor.clone();
        std::thread::Builder::new()
            .name("raft-log".into())
            .spawn(move || run_writer(file, &mut receiver, &writer_monitor))?;
        Ok(Self {
            content: Arc::new(Mutex::new(content)),
            writes,
            disk_monitor,
            election_end: Arc::new(Some(Instant::now()).into()),
        })
    }

    /// Returns whether the checkpoint or an entry names `position`.
    pub fn contains_position(&self, position: Position) -> bool {
        self.read_content(|LogContent { header, entries }| {
            let mut proposals = entries.values().filter_map(get_proposal);
            header.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.committed_position == Some(position))
                || proposals.any(|proposal| Position::from(&*proposal.manifest) == position)
        })
    }

    /// Completes the queued writes and releases the file. Later writes fail.
    pub async fn close(&self) {
        let _ = self.writes.send(None);
        self.writes.closed().await;
    }

    /// Includes changes that are not yet durable.
    pub fn get_header(&self) -> Header {
        self.content.lock().header.clone()
    }

    /// Returns whether the other replicas, on disks as slow as this one, may still be writing the newest vote.
    pub fn is_election_in_progress(&self) -> bool {
        self.election_end.lock().is_none_or(|end| Instant::now() < end)
    }

    /// Calls `read` with the header and the entries, durable or not. Writes wait until it returns.
    pub fn read_content<T>(&self, read: impl FnOnce(&LogContent) -> T) -> T {
        read(&self.content.lock())
    }

    /// Returns the index of the newest entry that is followed by more than `byte_count` bytes of proposals.
    pub fn find_index_before(&self, byte_count: usize) -> Option<u64> {
        let mut later_bytes = 0;
        self.content.lock().entries.iter().rev().find_map(|(&index, entry)| {
            let is_beyond = later_bytes > byte_count;
            later_bytes += count_entry_bytes(entry);
            is_beyond.then_some(index)
        })
    }

    /// Applies `update` to the header, appends `new_entries`, and waits until both are durable.
    pub async fn write_durably(&self, update: impl FnOnce(&mut Header), new_entries: Vec<Entry>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.start_write(update, new_entries, move |result| drop(sender.send(result)))?;
        receiver.await.map_err(|_| create_closed_error())?
    }

    fn start_write(
        &self,
        update: impl FnOnce(&mut Header),
        new_entries: Vec<Entry>,
        on_flushed: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let mut content = self.content.lock();
        let mut header = content.header.clone();
        update(&mut header);
        for entry in &new_entries {
            let expected_index = header.last_log_id.map_or(entry.log_id.index, |log_id| log_id.index + 1);
            if entry.log_id.index != expected_index {
                return Err(io::Error::other(format!(
                    "appended entry {}; expected index {expected_index}",
                    entry.log_id
                )));
            }
            header.last_log_id = Some(entry.log_id);
        }
        content.entries.retain(|index, _| header.get_index_range().contains(index));
        content.entries.extend(new_entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        content.header = header.clone();
        let write = Write { header, new_entries, on_flushed: Box::new(on_flushed) };
        self.writes.send(Some(write)).map_err(|_| create_closed_error())
    }
}

/// Stops at the first error, since a later write would leave a gap in the file.
fn run_writer(file: LogFile, writes: &mut mpsc::UnboundedReceiver<Option<Write>>, disk_monitor: &DiskMonitor) {
    while let Some(Write { header, new_entries, on_flushed }) = writes.blocking_recv().flatten() {
        let _guard = disk_monitor.track_write();
        if let Err(error) = file.write(&header, &new_entries) {
            tracing::error!(%error, "cannot write the Raft log");
            return on_flushed(Err(io::Error::other(error)));
        }
        on_flushed(Ok(()));
    }
}

fn count_entry_bytes(entry: &Entry) -> usize {
    if let EntryPayload::Normal(proposal) = &entry.payload { proposal.count_bytes() } else { 0 }
}

fn create_closed_error() -> io::Error {
    io::Error::other("the Raft log is closed")
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        // `BTreeMap::range` would panic on a reversed range, and the log is short.
        Ok(self.content.lock().entries.values().filter(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    /// openraft limits an RPC by entry count only, and one entry may have many megabytes.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut byte_count = 0;
        let fitting_entries = entries.iter().take_while(|entry| {
            byte_count += count_entry_bytes(entry);
            byte_count <= MAX_BATCH_BYTES
        });
        entries.truncate(fitting_entries.count().max(1));
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.content.lock().header.vote)
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let Header { last_purged, last_log_id, .. } = self.get_header();
        Ok(LogState { last_purged_log_id: last_purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let started_at = Instant::now();
        *self.election_end.lock() = None;
        self.write_durably(|header| header.vote = Some(*vote), Vec::new()).await?;
        *self.election_end.lock() =
            Some(Instant::now() + (started_at.elapsed() * ELECTION_WRITE_COUNT).min(MAX_ELECTION_TIME));
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.start_write(|_| (), entries.into_iter().collect(), move |result| callback.io_completed(result))
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let truncate = |header: &mut Header| {
            if last_log_id.map(|log_id| log_id.index) < header.last_log_id.map(|log_id| log_id.index) {
                header.last_log_id = last_log_id.max(header.last_purged);
            }
        };
        self.write_durably(truncate, Vec::new()).await
    }

    /// Does not wait for the disk: a purge that is lost only leaves entries that the checkpoint covers.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let purge = |header: &mut Header| {
            header.last_purged = Some(log_id);
            if header.last_log_id.is_none_or(|last_log_id| last_log_id.index <= log_id.index) {
                header.last_log_id = Some(log_id);
            }
        };
        self.start_write(purge, Vec::new(), drop)
    }
}

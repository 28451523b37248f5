//! Applying committed entries: the only place where a version after genesis is signed.
//!
//! The checkpoint is stored only when the log is compacted. After a restart, entries are replayed from there, and
//! those whose version the store already has are skipped.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{io, iter};

use anyhow::{Context, Result};
use futures::{Stream, TryStreamExt};
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tpir_store::{Position, StoreError};
use tpir_table::{Manifest, ManifestSigner, TableError, VersionRecord};

use super::log_file::Header;
use super::log_store::LogStore;
use super::timeline::Timeline;
use super::types::{Checkpoint, LogId, Proposal, Snapshot, SnapshotMeta, TypeConfig};
use crate::catch_up::Sources;

/// The limits on the proposals that share the fsyncs of an earlier one.
const MAX_SUCCESSOR_COUNT: usize = 63;
const MAX_SUCCESSOR_BYTES: usize = 16 << 20;

pub type Raft = openraft::Raft<TypeConfig, StateMachine>;

#[derive(Clone)]
pub struct StateMachine {
    log: LogStore,
    sources: Arc<Sources>,
    signer: ManifestSigner,
    checkpoint: watch::Sender<Checkpoint>,
    /// openraft's shutdown does not wait for the state machine, which must not touch a replaced log.
    end_token: CancellationToken,
}

impl StateMachine {
    pub fn new(
        timeline: &Timeline,
        sources: Arc<Sources>,
        signer: ManifestSigner,
        end_token: CancellationToken,
    ) -> Self {
        Self { log: timeline.log.clone(), sources, signer, checkpoint: timeline.applied.clone(), end_token }
    }

    fn publish_checkpoint(&self, checkpoint: Checkpoint) -> io::Result<()> {
        let is_published = self.checkpoint.send_if_modified(|current| {
            let is_running = !self.end_token.is_cancelled();
            if is_running {
                *current = checkpoint;
            }
            is_running
        });
        is_published.then_some(()).ok_or_else(create_stopped_error)
    }

    /// Stores the history first, so that no version is signed while only Raft logs hold its history.
    ///
    /// `successors` are the next committed proposals. They share the fsyncs of `proposal` where possible, and their own
    /// turn then writes nothing. The history of a proposal is `None` once it is durable.
    async fn apply_proposal(&self, proposal: &mut Proposal, mut successors: Vec<&mut Proposal>) -> Result<()> {
        if proposal.history.is_some() {
            let proposals = iter::once(&mut *proposal).chain(successors.iter_mut().map(|successor| &mut **successor));
            let batches = proposals.filter_map(|proposal| Some((proposal.history.take()?, proposal.manifest.clone())));
            let (table, batches) = (self.sources.table.clone(), Vec::from_iter(batches));
            let write_guard = self.log.disk_monitor.track_write();
            let insert = move || {
                let _write_guard = write_guard;
                let batches = Vec::from_iter(batches.iter().map(|(batch, manifest)| (&**batch, &**manifest)));
                table.history.insert_committed_batches(&batches, table.store.get_view().ok().as_ref())
            };
            tokio::task::spawn_blocking(insert).await??;
        }
        let successors = successors.iter().map(|successor| &**successor);
        self.append_version(proposal, &Vec::from_iter(successors.take_while(|successor| successor.history.is_none())))
            .await
    }

    /// Returns once the store has the version of `proposal` or a later one, or is found to lack its draft.
    async fn append_version(&self, proposal: &Proposal, successors: &[&Proposal]) -> Result<()> {
        let is_applied = |head: Position| head.version >= proposal.manifest.version;
        let is_sufficient = |head: Position| is_applied(head) || head.manifest_hash == proposal.manifest.previous_hash;
        while !is_applied(self.sources.catch_up_until(&self.log, is_sufficient).await) {
            let sign_proposal = |proposal: &Proposal| {
                anyhow::Ok((self.signer.sign(Manifest::clone(&proposal.manifest))?, proposal.changes.clone()))
            };
            let versions = iter::once(proposal).chain(successors.iter().copied()).map(sign_proposal);
            let versions = versions.collect::<Result<Vec<_>>>()?;
            let (table, disk_monitor) = (self.sources.table.clone(), self.log.disk_monitor.clone());
            let append = move || {
                let records = versions.into_iter().map(|(manifest, changes)| VersionRecord::decode(manifest, &changes));
                let records = records.collect::<Result<Vec<_>, _>>()?;
                let (record, layout_id) = (&records[0], table.store.get_view()?.get_manifest().layout_id);
                table.append_version(record, &records[1..], disk_monitor.track_write())?;
                if record.manifest.layout_id != layout_id {
                    table.preload_planners();
                }
                Ok(())
            };
            match tokio::task::spawn_blocking(append).await? {
                // The store invalidated a damaged table, or a concurrent catch-up advanced it.
                Err(StoreError::Damaged(_) | StoreError::NoTable)
                | Err(StoreError::Invalid(TableError::InvalidSuccessor { .. })) => {}
                // The table is copied as for an installed checkpoint. Waiting here would block the next leader if no node
                // has the version.
                Err(StoreError::Invalid(TableError::LayoutRequired { version })) => {
                    tracing::warn!(version, "this replica lacks the draft of the new layout and copies the table");
                    break;
                }
                result => result.with_context(|| format!("cannot apply {proposal}"))?,
            }
        }
        Ok(())
    }

    async fn store_checkpoint(&self) -> io::Result<Checkpoint> {
        let checkpoint = self.checkpoint.borrow().clone();
        let update = |header: &mut Header| {
            // A snapshot that is built may finish after a newer one is installed.
            let is_newest =
                header.checkpoint.as_ref().is_none_or(|stored| stored.last_applied <= checkpoint.last_applied);
            if is_newest && !self.end_token.is_cancelled() {
                header.checkpoint = Some(checkpoint.clone());
            }
        };
        self.log.write_durably(update, Vec::new()).await?;
        Ok(checkpoint)
    }
}

/// Returns the leading proposals of `entries`, within [`MAX_SUCCESSOR_COUNT`] and [`MAX_SUCCESSOR_BYTES`].
fn select_successors(entries: &mut VecDeque<EntryResponder<TypeConfig>>) -> Vec<&mut Proposal> {
    let mut byte_count = 0;
    let proposals = entries.iter_mut().take(MAX_SUCCESSOR_COUNT).map_while(|(entry, _)| {
        let EntryPayload::Normal(proposal) = &mut entry.payload else { return None };
        byte_count += proposal.count_bytes();
        (byte_count <= MAX_SUCCESSOR_BYTES).then_some(proposal)
    });
    proposals.collect()
}

fn create_stopped_error() -> io::Error {
    io::Error::other("Raft has stopped")
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = Checkpoint;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<TypeConfig>)> {
        let checkpoint = self.checkpoint.borrow();
        Ok((checkpoint.last_applied, checkpoint.membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        // openraft has read all of them into memory already.
        let mut entries: VecDeque<_> = entries.try_collect().await?;
        while let Some((entry, responder)) = entries.pop_front() {
            let mut checkpoint = self.checkpoint.borrow().clone();
            checkpoint.last_applied = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(membership) => {
                    checkpoint.membership = StoredMembership::new(Some(entry.log_id), membership);
                }
                EntryPayload::Normal(mut proposal) => {
                    let apply_proposal = self.apply_proposal(&mut proposal, select_successors(&mut entries));
                    let result = self.end_token.run_until_cancelled(apply_proposal).await;
                    result.ok_or_else(create_stopped_error)?.map_err(|error| io::Error::other(format!("{error:#}")))?;
                    checkpoint.committed_position = Some(Position::from(&*proposal.manifest));
                }
            }
            self.publish_checkpoint(checkpoint)?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, checkpoint: Checkpoint) -> io::Result<()> {
        self.publish_checkpoint(checkpoint)?;
        self.store_checkpoint().await.map(drop)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.log.get_header().checkpoint.map(Checkpoint::into_snapshot))
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateMachine {
    type SnapshotData = Checkpoint;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.store_checkpoint().await.map(Checkpoint::into_snapshot)
    }
}

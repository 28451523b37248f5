//! Keeping a Raft log of another timeline out of the group. [`LogSummary`] decides.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use openraft::{EntryPayload, StoredMembership};
use tokio::sync::watch;
use tpir_replication::{EntryId, LogSummary, run_blocking};
use tpir_store::Position;

use super::log_file::{Header, LogContent};
use super::log_store::LogStore;
use super::types::{Checkpoint, Entry, LeaderId, LogId, Proposal, Vote, create_membership};
use crate::catch_up::Sources;

/// The log and what has been applied of it. Clones refer to the same ones.
#[derive(Clone)]
pub struct Timeline {
    pub log: LogStore,
    pub applied: watch::Sender<Checkpoint>,
    /// Set while Raft must stop, so that its log can be replaced.
    pub replacement: watch::Sender<Option<Replacement>>,
}

/// The decision to replace the log with another replica's checkpoint.
#[derive(Clone, Copy)]
pub struct Replacement {
    pub source: LogSummary,
    /// The decision holds only while the own vote and last entry are these.
    own_state: (Option<Vote>, EntryId),
}

impl Timeline {
    pub fn new(log: LogStore) -> Self {
        let applied = watch::Sender::new(log.get_header().checkpoint.unwrap_or_default());
        Self { log, applied, replacement: watch::Sender::default() }
    }

    /// Returns the vote and the summary of one moment.
    pub fn summarize_log(&self) -> (Option<Vote>, LogSummary) {
        self.log.read_content(|content| (content.header.vote, summarize_content(content, &self.applied.borrow())))
    }

    /// Fails if Raft must not see a vote request from `candidate`.
    pub fn check_candidate(&self, candidate: &LogSummary) -> Result<()> {
        let (own_vote, own) = self.summarize_log();
        check_versions(candidate, &own)?;
        if own.blocks_candidate(candidate) {
            return self.request_replacement(candidate, own_vote, &own);
        }
        Ok(())
    }

    /// Fails if Raft must not see the append or snapshot of `leader`, which has `vote` and names `log_ids`.
    pub fn check_leader(&self, leader: &LogSummary, vote: Vote, log_ids: impl Iterator<Item = LogId>) -> Result<()> {
        let (own_vote, own) = self.summarize_log();
        // Raft rejects it, and the reply deposes that leader.
        if Some(vote) < own_vote {
            return Ok(());
        }
        check_versions(leader, &own)?;
        if own.conflicts_with_leader(leader, log_ids.map(convert_to_entry_id)) {
            return self.request_replacement(leader, own_vote, &own);
        }
        Ok(())
    }

    /// Carries out `replacement` unless the log has changed since the decision. Raft must be stopped.
    pub async fn complete_replacement(&self, replacement: Replacement, sources: &Arc<Sources>) -> Result<()> {
        let (vote, own) = self.summarize_log();
        if (vote, own.last_entry) == replacement.own_state {
            self.replace_log(&replacement.source, sources).await?;
        }
        self.replacement.send_replace(None);
        Ok(())
    }

    /// Replaces every entry with the checkpoint of what `source` has committed. Raft must be stopped.
    ///
    /// The vote, the table and the history stay, and the entries' history batches are saved first.
    pub async fn replace_log(&self, source: &LogSummary, sources: &Arc<Sources>) -> Result<()> {
        let entries = self.log.read_content(|content| Vec::from_iter(content.entries.values().cloned()));
        let history = sources.table.history.clone();
        run_blocking(move || {
            let proposals = entries.iter().filter_map(get_proposal);
            let batches = proposals.filter_map(|proposal| Some((proposal.history.as_deref()?, &*proposal.manifest)));
            history.save_unverified_batches(batches)
        })
        .await?;

        let (logged_version, committed_version) =
            (self.summarize_log().1.logged_version, source.get_committed_version());
        tracing::info!(logged_version, committed_version, "replacing the Raft log with another replica's checkpoint");
        let log_id = convert_to_log_id(source.committed_entry);
        let membership = create_membership(sources.publishers.len() + 1);
        let checkpoint = Checkpoint {
            last_applied: Some(log_id),
            membership: StoredMembership::new(Some(convert_to_log_id(EntryId::default())), membership),
            committed_position: source.committed_position,
        };
        let replace = |header: &mut Header| {
            let vote = Some(Vote { leader_id: log_id.leader_id, committed: false });
            if vote > header.vote {
                header.vote = vote;
            }
            (header.last_purged, header.last_log_id) = (Some(log_id), Some(log_id));
            header.checkpoint = Some(checkpoint.clone());
            self.applied.send_replace(checkpoint);
        };
        Ok(self.log.write_durably(replace, Vec::new()).await?)
    }

    fn request_replacement(&self, source: &LogSummary, own_vote: Option<Vote>, own: &LogSummary) -> Result<()> {
        self.replacement.send_replace(Some(Replacement { source: *source, own_state: (own_vote, own.last_entry) }));
        bail!("this replica's Raft log belongs to another timeline, and is being replaced")
    }
}

fn check_versions(sender: &LogSummary, own: &LogSummary) -> Result<()> {
    ensure!(
        !sender.is_obsolete(own),
        "the sender's Raft log ends at version {}, but version {} is committed",
        sender.logged_version,
        own.get_committed_version()
    );
    Ok(())
}

/// A leader proposes a version only when all earlier entries are committed, so a log shows that much after a restart too.
fn summarize_content(LogContent { header, entries }: &LogContent, applied: &Checkpoint) -> LogSummary {
    let applied_entry = applied.last_applied.map(convert_to_entry_id).unwrap_or_default();
    let applied_version = applied.committed_position.map_or(0, |position| position.version);
    let mut summary = LogSummary {
        last_entry: applied_entry,
        logged_version: applied_version,
        committed_entry: applied_entry,
        committed_position: applied.committed_position,
    };
    let mut logged_position = applied.committed_position;
    for (&index, entry) in entries.range(applied_entry.index + 1..) {
        // While a snapshot is installed, the entries may not follow what has been applied.
        if index != summary.last_entry.index + 1 {
            break;
        }
        if let Some(proposal) = get_proposal(entry) {
            (summary.committed_entry, summary.committed_position) = (summary.last_entry, logged_position);
            logged_position = Some(Position::from(&*proposal.manifest));
        }
        summary.last_entry = convert_to_entry_id(entry.log_id);
    }
    let newest_proposal = entries.values().rev().find_map(get_proposal);
    summary.logged_version = applied_version.max(newest_proposal.map_or(0, |proposal| proposal.manifest.version));
    summary.last_entry = summary.last_entry.max(header.last_log_id.map(convert_to_entry_id).unwrap_or_default());
    summary
}

pub(super) fn get_proposal(entry: &Entry) -> Option<&Proposal> {
    if let EntryPayload::Normal(proposal) = &entry.payload { Some(proposal) } else { None }
}

fn convert_to_entry_id(log_id: LogId) -> EntryId {
    EntryId { leader: (log_id.leader_id.term, log_id.leader_id.node_id), index: log_id.index }
}

pub fn convert_to_log_id(EntryId { leader: (term, node_id), index }: EntryId) -> LogId {
    LogId::new(LeaderId { term, node_id }, index)
}

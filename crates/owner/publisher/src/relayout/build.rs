//! Building a draft from the newest version, and planning the version that switches to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use tokio_util::sync::CancellationToken;
use tpir_protocol::relayout::{LayoutFigures, RelayoutJob, RelayoutPhase};
use tpir_replication::{Position, run_blocking};
use tpir_search::INDEX_REVISION;
use tpir_store::{Draft, StagedTable, Store, View};
use tpir_table::{MatrixId, TableChange, Transition};

use super::policy::is_worth_switching;
use super::tail::Tail;
use crate::build::{RecordSource, RowWidth, TablePlan};
use crate::index::{MANUAL_WIDTH_KEY, choose_index_revision, is_index_outdated, read_all_scopes, read_indexed_scopes};
use crate::index_backlog::IndexBacklog;
use crate::leader::Growth;
use crate::local_table::{LocalTable, Planners, apply_transition, build_planners, read_row_records};
use crate::raft::Proposal;
use crate::replica::Replica;
use crate::session::{RequestClass, Session};
use crate::version_plan::{RowCache, VersionPlan};

pub struct BuiltDraft {
    pub draft: Draft,
    pub tail: Tail,
    planners: Planners,
}

/// Returns `None` after a dry run, and if an automatic job would gain too little. Dropping the future stops the work.
pub async fn build_draft(
    replica: &Arc<Replica>,
    session: &Arc<Session>,
    job: &RelayoutJob,
) -> Result<Option<BuiltDraft>> {
    let builder = &replica.draft_builder;
    let (store, replica, session, job) = (replica.table.store.clone(), replica.clone(), session.clone(), job.clone());
    ensure!(
        choose_index_revision(&replica, &store.get_view()?).await? == INDEX_REVISION,
        "this table's first relayout after the upgrade needs every publisher to be running and upgraded"
    );
    let stage_table = move |cancellation: &CancellationToken| {
        let tail = Tail::start(&replica.table.store)?;
        // The spill file and the draft each take about the size of the records.
        let added_bytes = 2 * tail.get_view().get_manifest().sum_record_bytes();
        replica.table.history.measure_disk_space()?.check_reserve(
            &replica.config.edits,
            RequestClass::Bulk,
            added_bytes,
        )?;
        let table = stage_draft(&replica, &session, &job, tail.get_view(), cancellation)?;
        anyhow::Ok(table.map(|table| (table, tail)))
    };
    let Some((table, tail)) = builder.run_build(stage_table).await? else { return Ok(None) };
    BuiltDraft::store_draft(store, table, tail).await.map(Some)
}

/// See [`tpir_protocol::relayout::RelayoutRequest::row_bytes`]. Blocks.
fn choose_row_width(requested_bytes: Option<u32>, view: &View) -> Result<RowWidth> {
    if let Some(row_bytes) = requested_bytes {
        return Ok(if row_bytes > 0 { RowWidth::Exact(row_bytes) } else { RowWidth::Automatic });
    }
    let Some(record) = view.read_record(MatrixId::Index, &MANUAL_WIDTH_KEY)? else { return Ok(RowWidth::Automatic) };
    let current_bytes = view.get_manifest().matrices.records.geometry.row_bytes() as u32;
    Ok(RowWidth::Inherited(record.value.try_into().map_or(current_bytes, u32::from_le_bytes)))
}

fn stage_draft(
    replica: &Replica,
    session: &Session,
    job: &RelayoutJob,
    view: &View,
    cancellation: &CancellationToken,
) -> Result<Option<StagedTable>> {
    let (manifest, read_count) = (view.get_manifest(), AtomicUsize::new(0));
    let chunk_count = manifest.matrices.records.geometry.row_count();
    let read_chunk = |row_index| {
        ensure!(!cancellation.is_cancelled(), "the relayout was cancelled");
        // Training reads some rows twice.
        let percent = (100 * read_count.fetch_add(1, Ordering::Relaxed) / chunk_count).min(99) as u8;
        session.relayout.update_job(job.layout_id, |job| job.phase = RelayoutPhase::Building { percent });
        read_row_records(view, row_index)
    };
    let source = RecordSource { chunk_count, read_chunk: &read_chunk };
    let row_width = choose_row_width(job.request.row_bytes, view)?;
    // Searches wait for a relayout that indexes deferred records. Any other one always trains the dictionary anew.
    let stored_view = (IndexBacklog::read(view)?.count_queued_keys() > 0).then_some(view);
    let (scopes, spill_directory) = (read_all_scopes(view)?, &replica.config.data_directory);
    let plan =
        TablePlan::with_stored_records(&source, stored_view, &scopes, INDEX_REVISION, row_width, spill_directory)?;
    let sizes = plan.get_sizes();
    ensure!(
        sizes.records.record_count == manifest.matrices.records.record_count,
        "the new layout has {} records; expected {}",
        sizes.records.record_count,
        manifest.matrices.records.record_count
    );
    let figures = LayoutFigures::new(sizes.records.record_bytes, plan.get_geometries());
    replica.config.edits.check_table_bytes(plan.get_geometries().records.matrix_bytes())?;
    let mut is_automatic = false;
    session
        .relayout
        .update_job(job.layout_id, |job| (job.new_layout, is_automatic) = (Some(figures), job.is_automatic));
    if job.request.dry_run
        || (is_automatic && !is_worth_switching(job.old_layout, figures) && !is_index_outdated(view)?)
    {
        return Ok(None);
    }
    ensure!(!cancellation.is_cancelled(), "the relayout was cancelled");
    let sign_manifest = |matrices| Ok(replica.signer.sign(manifest.create_draft(job.layout_id, matrices))?);
    plan.write_table(replica.table.store.create_table_builder()?, sign_manifest).map(Some)
}

impl BuiltDraft {
    /// Replaces the draft with a copy that includes the tail, which is then empty. Dropping the future stops the work.
    pub async fn merge_tail(mut self, replica: &Arc<Replica>) -> Result<Self> {
        let builder = &replica.draft_builder;
        let (store, replica) = (replica.table.store.clone(), replica.clone());
        let stage_table = move |cancellation: &_| Ok((self.stage_merged_draft(&replica, cancellation)?, self.tail));
        let (table, tail) = builder.run_build(stage_table).await?;
        Self::store_draft(store, table, tail).await
    }

    async fn store_draft(store: Store, table: StagedTable, tail: Tail) -> Result<Self> {
        run_blocking(move || {
            let draft = store.set_draft(table)?;
            Ok(Self { planners: build_planners(draft.get_view())?, draft, tail })
        })
        .await
    }

    fn stage_merged_draft(&mut self, replica: &Replica, cancellation: &CancellationToken) -> Result<StagedTable> {
        let (_, transition) = self.plan_tail(&replica.table)?;
        apply_transition(&self.planners, &transition).context("the merged draft is inconsistent")?;
        let mut builder = replica.table.store.create_table_builder()?;
        for (matrix, change) in transition.matrices.iter() {
            let old_row_count = self.draft.get_view().get_metadata()[matrix].directory.row_count();
            let mut changed_rows = change.rows.iter().peekable();
            for row_index in 0..change.metadata.directory.row_count() {
                ensure!(!cancellation.is_cancelled(), "the relayout was cancelled");
                match changed_rows.next_if(|row| row.row_index == row_index) {
                    Some(row) => builder.push_hashed_row(matrix, &row.new_row, row.new_leaf)?,
                    None if row_index >= old_row_count => builder.push_row(matrix, &[])?,
                    None => builder.push_row(matrix, &self.draft.get_view().read_row(matrix, row_index)?)?,
                }
            }
        }
        let Transition { manifest, matrices } = transition;
        let manifest = self.tail.get_view().get_manifest().create_draft(manifest.layout_id, manifest.matrices);
        Ok(builder.finish(replica.signer.sign(manifest)?, matrices.each_ref().map(|change| change.metadata.clone()))?)
    }

    /// Plans the successor of `head`, which is the store's version, with the same records in the draft's layout. Blocks.
    pub fn plan_switch(mut self, table: &LocalTable, head: Position) -> Result<Proposal> {
        self.tail.advance_to_head(&table.store)?;
        self.tail.check_load(1.0)?;
        ensure!(self.tail.get_view().get_position() == head, "the store no longer has version {}", head.version);
        let is_stored = table.store.get_draft().is_some_and(|draft| draft.get_hash() == self.draft.get_hash());
        ensure!(is_stored, "the store no longer has the draft");
        let (change, transition) = self.plan_tail(table)?;
        let proposal = Proposal::new(transition.manifest.clone(), &change)?;
        table.prepare_commit(&self.planners, transition).context("the planned version is inconsistent")?;
        Ok(proposal)
    }

    /// Empties the tail, and returns what applies it to the draft, as the successor of its newest version.
    fn plan_tail(&mut self, table: &LocalTable) -> Result<(TableChange, Transition)> {
        let (records, view) = (self.tail.take_changes(), self.tail.get_view());
        let rows = RowCache::new(self.draft.get_view());
        let indexer = table.indexers.load_indexer(self.draft.get_view())?;
        let mut plan = VersionPlan::new(&rows, &self.planners, &indexer);
        // A new index has no rules.
        plan.refreshes_rules = true;
        plan.add_scopes(&read_indexed_scopes(view)?);
        plan.max_value_bytes = view.get_manifest().max_value_bytes;
        plan.keep_manual_width()?;
        let old_geometry = plan.get_records_plan().get_geometry();
        plan.write_records(records).context("cannot apply the edits that arrived during the relayout")?;
        let (new_geometry, new_size) = (plan.get_records_plan().get_geometry(), plan.get_records_plan().get_size());
        ensure!(
            Growth { old_geometry, new_geometry, new_size }.check_matrix().is_ok(),
            "a record that arrived during the relayout is too large for the new rows"
        );
        let change = plan.finish(Vec::new())?;
        let read_row = |matrix, row_index| rows.read_row(matrix, row_index);
        let transition = self.draft.get_state().prepare_successor(
            view.get_manifest(),
            view.get_position().version + 1,
            &change,
            read_row,
        )?;
        let [old_count, new_count] =
            [&**view.get_manifest(), &transition.manifest].map(|manifest| manifest.matrices.records.record_count);
        ensure!(new_count == old_count, "the new layout has {new_count} records; expected {old_count}");
        Ok((change, transition))
    }
}

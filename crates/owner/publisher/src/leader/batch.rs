//! Planning one version from the queued requests. Blocks.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Add;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tokio::sync::oneshot;
use tpir_placement::{Edit, PlacementError, Reservation};
use tpir_protocol::edit::{ErrorCode, ErrorReply, Precondition, ReserveRequest, compute_record_hash};
use tpir_protocol::provenance::FieldMask;
use tpir_protocol::scope::KeyScope;
use tpir_search::{Indexer, PostingLocations, is_searchable};
use tpir_store::{Position, View};
use tpir_table::{Hash, MAX_VALUE_BYTES, MatrixId, Record, RequestRecord, StoredRecord, TableError};

use super::bulk_preparation::PreparedBulk;
use super::pacer::VersionCost;
use super::row_width::Growth;
use super::scope_limits::{check_rank, check_request, limit_reservation, register_scope};
use crate::bulk_pool::spawn_in_bulk_pool;
use crate::config::{EditSettings, HistorySettings};
use crate::credentials::{create_credential_key, parse_grant};
use crate::disk_space::DiskSpace;
use crate::history::{Attribution, Entry, HistoryReader, HistoryShare, Recorder, ReplacedBytes, bound_stored_bytes};
use crate::index_backlog::IndexBacklog;
use crate::index_cache::IndexCache;
use crate::local_table::{LocalTable, Planners};
use crate::quota::{Quota, Usage, create_quota_key};
use crate::raft::{OversizedVersion, Proposal};
use crate::rejection::{convert_table_error, create_unauthorized_error};
use crate::session::{Change, ConditionalEdit, Outcome, Request, RequestClass, ResolvedAction, Session};
use crate::version_plan::{PlanError, PreparedEdits, RecordEdit, RowCache, VersionPlan};

/// The limit on the rows that hold the keys of one request, times the row width. Every node holds a version's rows in
/// memory.
const MAX_REQUEST_ROW_BYTES: usize = 256 << 20;
/// The same for the search index. Its patches are nearly as large as its changed rows, and a version's size is limited.
const MAX_REQUEST_INDEX_BYTES: usize = 64 << 20;
/// The interactive requests of a version update the index together. Each change rewrites up to about 30 lists.
const MAX_PENDING_INDEX_CHANGE_COUNT: usize = 256;
/// Exceeds what a stored record has besides its value.
const MAX_METADATA_BYTES: u32 = 2 << 10;
/// A version takes no more requests of a class after this time, since bytes do not measure the cost of placement.
const MAX_PLANNING_TIME: Duration = Duration::from_millis(200);

pub struct BatchParameters {
    pub version: u64,
    /// Interactive requests are taken while they change fewer bytes.
    pub interactive_budget: usize,
    pub bulk: PreparedBulk,
    /// Produces a version even if no request is accepted.
    pub is_version_required: bool,
}

pub struct Batch {
    pub proposal: Option<Proposal>,
    /// To be sent once the proposal is committed.
    pub replies: Vec<(oneshot::Sender<Outcome>, Outcome)>,
    pub cost: VersionCost,
    /// See [`VersionPlan::compressed_list_count`].
    pub compressed_list_count: u64,
}

/// What planning reads of one committed version. It stays valid while later versions are committed.
pub struct PlanningBase {
    view: View,
    planners: Planners,
    indexer: Arc<Indexer>,
    posting_locations: Option<Arc<PostingLocations>>,
    history: Arc<HistoryReader>,
    history_settings: HistorySettings,
    disk_space: DiskSpace,
}

/// Where a version stops taking the requests of a class.
#[derive(Clone, Copy)]
struct PlanningLimit {
    max_changed_bytes: usize,
    deadline: Instant,
}

enum Decision {
    Applied {
        skipped_indices: Vec<usize>,
    },
    /// The request made progress and needs another version.
    Incomplete,
    Duplicate {
        version: u64,
    },
}

enum RequestError {
    Rejected(ErrorReply),
    /// The request is not at fault.
    Internal(anyhow::Error),
}

struct BatchBuilder<'a> {
    view: &'a View,
    settings: &'a EditSettings,
    plan: VersionPlan<'a>,
    version: u64,
    /// The body hash of each accepted request, by request id.
    body_hashes: BTreeMap<Hash, Hash>,
    history: Recorder,
    /// An upper bound on what all credentials with key prefixes have added to `history`.
    scoped_history_bytes: u64,
    /// Whether a small request has exceeded [`MAX_PENDING_INDEX_CHANGE_COUNT`] alone, which ends the version.
    is_index_full: bool,
    /// Up to the version of `view`.
    earlier_history: Arc<HistoryReader>,
    history_settings: HistorySettings,
    disk_space: DiskSpace,
}

impl PlanningBase {
    /// Only the sequencer may call it, between commits. During one, the planners would be rebuilt from every row.
    pub fn load(table: &LocalTable, session: &Session, head: Position) -> Result<Self> {
        let (view, planners) = table.load_planners()?;
        ensure!(view.get_position() == head, "the store no longer has version {}", head.version);
        let indexer = table.indexers.load_indexer(&view)?;
        Ok(Self {
            posting_locations: session.posting_locations.load_locations(&view, indexer.get_vocabulary())?,
            indexer,
            history: table.history.begin_read(&view)?.into(),
            history_settings: table.history.settings,
            disk_space: table.history.measure_disk_space()?,
            view,
            planners,
        })
    }
}

/// Plans the queued interactive requests, and then `bulk`, whose remaining requests return to the session's queue.
pub fn build_batch(
    table: &LocalTable,
    settings: &EditSettings,
    session: &Session,
    head: Position,
    BatchParameters { version, interactive_budget, bulk, mut is_version_required }: BatchParameters,
) -> Result<Batch> {
    let (base, queue) = (PlanningBase::load(table, session, head)?, &session.queue);
    let rows = RowCache::new(&base.view);
    let PreparedBulk { requests: mut bulk_requests, index_cache, .. } = bulk;
    let mut builder = BatchBuilder::new(&base, &rows, settings, version)?;

    let (mut replies, mut request_bytes, mut cumulative_bytes) = (Vec::new(), Vec::new(), [0; 2]);
    for class in RequestClass::ALL {
        let (limit, request_count) = match class {
            // Later arrivals wait for the next version, so that planning ends under any load.
            RequestClass::Interactive => (Some(PlanningLimit::new(interactive_budget)), queue.count_requests(class)),
            RequestClass::Bulk => (None, bulk_requests.len()),
        };
        builder.plan.index_cache = (class == RequestClass::Bulk).then_some(&index_cache);
        let pop_request = || match class {
            RequestClass::Interactive => queue.pop_front(class),
            RequestClass::Bulk => bulk_requests.pop_front().map(|queued| queue.replace_with_retry(queued)),
        };
        let mut requests = std::iter::from_fn(pop_request).take(request_count);
        while builder.has_room(limit)
            && let Some(mut queued) = requests.find(|queued| !queued.reply.is_closed())
        {
            let old_bytes = builder.plan.count_changed_bytes();
            let decision = builder.add_request(&mut queued.request);
            is_version_required |= matches!(decision, Ok(Decision::Applied { .. } | Decision::Incomplete));
            let newest_version = if is_version_required { version } else { head.version };
            let outcome = match decision {
                Ok(Decision::Applied { skipped_indices }) => Outcome { version, result: Ok(skipped_indices) },
                Ok(Decision::Duplicate { version }) => Outcome { version, result: Ok(Vec::new()) },
                Ok(Decision::Incomplete) => {
                    queued.request.is_partly_applied = true;
                    bulk_requests.push_front(queued);
                    break;
                }
                Err(RequestError::Rejected(mut error)) => {
                    if queued.request.is_partly_applied {
                        // Every other code promises that the request changed nothing.
                        let message = format!("the reservation stopped after it had grown the table: {error}");
                        error = ErrorReply::new(ErrorCode::OutcomeUnknown, message);
                    }
                    Outcome { version: newest_version, result: Err(error) }
                }
                Err(RequestError::Internal(error)) => return Err(error),
            };
            replies.push((queued.reply, outcome));
            request_bytes.push(builder.plan.count_changed_bytes().saturating_sub(old_bytes));
        }
        builder.plan.flush_index_changes()?;
        cumulative_bytes[class as usize] = builder.plan.count_changed_bytes();
    }
    bulk_requests.into_iter().rev().for_each(|queued| queue.push_front(queued));
    let compressed_list_count = *builder.plan.compressed_list_count.get_mut();
    let built = is_version_required.then(|| builder.build_proposal_with_history(table, &base.planners, &rows));
    let built = match built.transpose() {
        // Only the finished version shows how many records placement has moved.
        Err(error) if error.is::<OversizedVersion>() && !replies.is_empty() => {
            let outcomes = replies.iter_mut().map(|(_, outcome)| outcome);
            reject_oversized_version(outcomes.zip(request_bytes), head.version, &error.to_string());
            None
        }
        built => built?,
    };
    let (proposal, total_bytes) = built.map_or((None, 0), |(proposal, total_bytes)| (Some(proposal), total_bytes));
    // The plan's figures are upper bounds, so they only apportion the total.
    let [interactive_bound, total_bound] = cumulative_bytes;
    let interactive_bytes = (total_bytes * interactive_bound).checked_div(total_bound).unwrap_or(0);
    let cost = VersionCost { request_count: replies.len(), interactive_bytes, total_bytes };
    // Freeing a large cache takes long enough to delay the version.
    spawn_in_bulk_pool(move || drop(index_cache));
    Ok(Batch { proposal, replies, cost, compressed_list_count })
}

/// Replaces each outcome that depends on a version after `head_version`. `outcomes` have the bytes that their requests
/// changed. The largest request is too large, and the others may be repeated.
fn reject_oversized_version<'a>(
    outcomes: impl Iterator<Item = (&'a mut Outcome, usize)>,
    head_version: u64,
    reason: &str,
) {
    let mut outcomes = Vec::from_iter(outcomes.filter(|(outcome, _)| outcome.version > head_version));
    outcomes.sort_by_key(|&(_, byte_count)| Reverse(byte_count));
    for (index, (outcome, _)) in outcomes.into_iter().enumerate() {
        let error = match index {
            0 => ErrorReply::new(ErrorCode::TooLarge, format!("with the records that the request moves, {reason}")),
            _ => ErrorReply::new(ErrorCode::Overloaded, "another request of the same version was too large"),
        };
        *outcome = Outcome { version: head_version, result: Err(error) };
    }
}

/// Plans copies of the leading `requests` and discards the plan, which fills `index_cache`. Returns how many of them one
/// version holds, if it takes requests while they change fewer bytes than `budget`.
pub fn plan_trial<'a>(
    base: &PlanningBase,
    settings: &EditSettings,
    requests: impl Iterator<Item = &'a Request>,
    budget: usize,
    index_cache: &IndexCache,
) -> Result<usize> {
    let rows = RowCache::new(&base.view);
    let mut builder = BatchBuilder::new(base, &rows, settings, base.view.get_position().version + 1)?;
    builder.plan.index_cache = Some(index_cache);
    let (limit, mut request_count) = (PlanningLimit::new(budget), 0);
    for request in requests {
        request_count += 1;
        match builder.add_request(&mut request.clone()) {
            Err(RequestError::Internal(error)) => return Err(error),
            Ok(Decision::Incomplete) => break,
            _ if !builder.has_room(Some(limit)) => break,
            _ => {}
        }
    }
    builder.plan.flush_index_changes()?;
    Ok(request_count)
}

impl PlanningLimit {
    fn new(max_changed_bytes: usize) -> Self {
        Self { max_changed_bytes, deadline: Instant::now() + MAX_PLANNING_TIME }
    }
}

impl<'a> BatchBuilder<'a> {
    /// `rows` are those of the view of `base`.
    fn new(base: &'a PlanningBase, rows: &'a RowCache<'a>, settings: &'a EditSettings, version: u64) -> Result<Self> {
        let mut plan = VersionPlan::new(rows, &base.planners, &base.indexer);
        plan.posting_locations = base.posting_locations.clone();
        plan.keep_manual_width()?;
        Ok(Self {
            view: &base.view,
            settings,
            plan,
            version,
            body_hashes: BTreeMap::new(),
            history: Recorder::default(),
            scoped_history_bytes: 0,
            is_index_full: false,
            earlier_history: base.history.clone(),
            history_settings: base.history_settings,
            disk_space: base.disk_space,
        })
    }

    /// Returns whether the version takes another request.
    fn has_room(&self, limit: Option<PlanningLimit>) -> bool {
        let is_within = |limit: PlanningLimit| {
            self.plan.count_changed_bytes() < limit.max_changed_bytes && Instant::now() < limit.deadline
        };
        limit.is_none_or(is_within)
            && self.plan.count_pending_index_changes() < MAX_PENDING_INDEX_CHANGE_COUNT
            && !self.is_index_full
            && !self.history.is_full()
    }

    /// Like [`Self::build_proposal`], while another thread compresses the history.
    fn build_proposal_with_history(
        mut self,
        table: &LocalTable,
        planners: &Planners,
        rows: &RowCache,
    ) -> Result<(Proposal, usize)> {
        let (recorder, earlier_history) = (std::mem::take(&mut self.history), self.earlier_history.clone());
        let (version, request_count) = (self.version, self.body_hashes.len() as u64);
        let recording = std::thread::spawn(move || recorder.finish(&earlier_history, version, request_count));
        let (proposal, changed_bytes) = self.build_proposal(table, planners, rows)?;
        let history = recording.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        Ok((Proposal { history: history.map(Box::new), ..proposal }, changed_bytes))
    }

    /// Also returns the size of the changed rows without their padding.
    fn build_proposal(self, table: &LocalTable, planners: &Planners, rows: &RowCache) -> Result<(Proposal, usize)> {
        let requests = self.body_hashes.into_iter().map(|(id, body_hash)| RequestRecord { id, body_hash }).collect();
        let change = self.plan.finish(requests)?;
        let read_row = |matrix, row_index| rows.read_row(matrix, row_index);
        let transition =
            table.store.with_state(|_, state| state.prepare_version(self.version, &change, read_row))??;
        let manifest = transition.manifest.clone();
        let changed_rows = transition.matrices.values().flat_map(|matrix| &matrix.rows);
        let changed_bytes = changed_rows.map(|row| row.old_row.len().max(row.new_row.len())).sum();
        std::thread::scope(|scope| {
            let encoding = scope.spawn(move || Proposal::new(manifest, &change));
            table.prepare_commit(planners, transition).context("the planned version is inconsistent")?;
            Ok((encoding.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?, changed_bytes))
        })
    }

    /// A rejected request leaves the plan's records unchanged.
    fn add_request(&mut self, request: &mut Request) -> Result<Decision, RequestError> {
        let scope = match &request.credential {
            Some(credential) => credential
                .read_scope(|key| self.plan.get_record(MatrixId::Records, key))?
                .ok_or_else(create_unauthorized_error)?,
            None => KeyScope::default(),
        };
        if let Some(record) = request.record
            && let Some(version) = self.find_duplicate(record)?
        {
            return Ok(Decision::Duplicate { version });
        }
        check_request(request, &scope, self.plan.max_value_bytes)?;
        request.rejection.take().map_or(Ok(()), Err)?;
        // The owner can always revoke a credential.
        if request.credential.is_some() || matches!(request.change, Change::Index(_) | Change::IndexBacklog { .. }) {
            self.disk_space.check_reserve(self.settings, request.get_class(), 0)?;
        }
        let decision = match &mut request.change {
            Change::Edits(edits) => {
                let edits = std::mem::take(edits);
                register_scope(&mut self.plan, &scope)?;
                self.add_edits(edits, request, &scope)?
            }
            Change::Reserve(reservation) => {
                let editor = request.credential.as_ref().map(|credential| credential.name.clone());
                *reservation = limit_reservation(*reservation, &scope, &self.view.get_manifest().matrices.records);
                if !request.is_partly_applied {
                    self.check_reservation(*reservation, &scope)?;
                    if reservation.dry_run {
                        return Ok(Decision::Duplicate { version: self.view.get_position().version });
                    }
                    self.scoped_history_bytes += self.check_history_share(editor.as_deref(), &scope, &[], false)?;
                }
                let decision = self.add_reservation(*reservation)?;
                if let Decision::Applied { .. } = decision {
                    self.history.add_request(Attribution { editor, import_id: None }, Default::default(), Vec::new());
                }
                decision
            }
            Change::Index(keys) => {
                self.index_records(keys, &scope, request.credential.as_ref().map(|credential| credential.name.clone()))?
            }
            &mut Change::IndexBacklog { max_page_count, is_sweep_complete } => {
                self.index_backlog(max_page_count, is_sweep_complete)?
            }
            Change::SetQuota { editor, max_record_count, max_bytes } => {
                self.set_quota(editor, *max_record_count, *max_bytes)?
            }
            Change::Barrier => Decision::Duplicate { version: self.view.get_position().version },
        };
        if let Decision::Applied { .. } = decision {
            // Every version with an edit extends the request chain, by which a store tells that a table is superseded.
            let create_record = || RequestRecord { id: rand::random(), body_hash: Hash::default() };
            let record = request.record.or_else(|| self.body_hashes.is_empty().then(create_record));
            self.body_hashes.extend(record.map(|record| (record.id, record.body_hash)));
        }
        Ok(decision)
    }

    fn find_duplicate(&self, record: RequestRecord) -> Result<Option<u64>, RequestError> {
        let stored = self.view.find_request(&record.id).map_err(|error| RequestError::Internal(error.into()))?;
        let pending = self.body_hashes.get(&record.id).map(|&body_hash| (self.version, body_hash));
        match stored.map(|stored| (stored.version, stored.body_hash)).or(pending) {
            Some((version, body_hash)) if body_hash != record.body_hash => {
                let message = format!("version {version} applied another request with this idempotency key");
                Err(ErrorReply::new(ErrorCode::IdempotencyKeyReused, message).into())
            }
            original => Ok(original.map(|(version, _)| version)),
        }
    }

    /// Checks `if_unedited_since`. For a revert, removes the edits for which it fails, and returns their indices.
    fn remove_outdated_edits(
        &self,
        edits: &mut Vec<ConditionalEdit>,
        is_revert: bool,
    ) -> Result<Vec<usize>, RequestError> {
        let pending_keys = LazyCell::new(|| self.history.list_keys());
        let conditions = ConditionalEdit::list_unedited_conditions(edits);
        let find_pending_edit = |key: &str| pending_keys.contains(key).then_some(self.version);
        let errors =
            self.earlier_history.check_conditions(&conditions, find_pending_edit).map_err(RequestError::Internal)??;
        if let Some(error) = errors.first().filter(|_| !is_revert) {
            return Err(error.clone().into());
        }
        let (skipped_indices, mut indices) =
            (Vec::from_iter(errors.iter().flat_map(|error| error.operation_index)), 0..);
        edits.retain(|_| indices.next().is_some_and(|index| skipped_indices.binary_search(&index).is_err()));
        Ok(skipped_indices)
    }

    /// `edits` were taken from `request`.
    fn add_edits(
        &mut self,
        mut edits: Vec<ConditionalEdit>,
        request: &mut Request,
        scope: &KeyScope,
    ) -> Result<Decision, RequestError> {
        let class = RequestClass::from_operation_count(edits.len());
        let skipped_indices = self.remove_outdated_edits(&mut edits, request.is_revert)?;
        let editor = request.credential.as_ref().map(|credential| credential.name.clone());
        let limited_import_id =
            request.import_id.as_ref().filter(|_| !request.is_revert && !request.allow_history_expiry);
        let import_bytes = limited_import_id.map(|id| self.earlier_history.count_import_bytes(id, editor.as_deref()));
        let import_bytes = import_bytes.transpose().map_err(RequestError::Internal)?;
        let mut result =
            self.plan_edits(edits, class, scope, editor.as_deref(), import_bytes, request.reverted_editor.as_deref());
        if let Err(RequestError::Rejected(ErrorReply { operation_index: Some(index), .. })) = &mut result {
            // The reply counts the skipped operations too.
            skipped_indices.iter().for_each(|&skipped_index| *index += usize::from(skipped_index <= *index));
        }
        if let Some(entry) = result.iter_mut().flatten().next() {
            entry.revert_scope = request.is_revert.then(|| scope.clone());
        }
        self.history.add_request(
            Attribution { editor, import_id: request.import_id.take() },
            std::mem::take(&mut request.note),
            result?,
        );
        Ok(Decision::Applied { skipped_indices })
    }

    /// Returns the history of the edits. `import_bytes` is the size of their import's history, if that is limited.
    fn plan_edits(
        &mut self,
        conditional_edits: Vec<ConditionalEdit>,
        class: RequestClass,
        scope: &KeyScope,
        editor: Option<&str>,
        import_bytes: Option<u64>,
        reverted_editor: Option<&str>,
    ) -> Result<Vec<Entry>, RequestError> {
        self.check_row_bytes(conditional_edits.iter().map(ConditionalEdit::get_key))?;
        let is_confirmed = |edit: &ConditionalEdit| edit.allow_wider_rows && scope.is_unrestricted();
        let confirmations = Vec::from_iter(conditional_edits.iter().map(is_confirmed));
        let edits = conditional_edits.into_par_iter().with_min_len(16).enumerate();
        let replaced_bytes = ReplacedBytes::default();
        // A credential may put back a rank that it has replaced.
        let rank_scope = if reverted_editor == editor { &KeyScope::default() } else { scope };
        let edits: Vec<_> = edits
            .map(|(operation_index, edit)| self.resolve_edit(edit, operation_index, rank_scope, &replaced_bytes))
            .collect();
        // Collected in order, so that the error is that of the first invalid operation.
        let (mut edits, entries, usages): (Vec<RecordEdit>, Vec<_>, Vec<Usage>) =
            edits.into_iter().collect::<Result<_, _>>()?;
        let entries = Vec::from_iter(entries.into_iter().flatten());
        let history_bytes = self.check_history_share(editor, scope, &entries, import_bytes.is_some())?;
        if let Some(import_bytes) = import_bytes {
            self.history_settings.check_import_bytes(import_bytes + self.history.estimate_bytes_with(&entries))?;
        }
        let puts = edits.iter().enumerate().filter_map(|(index, edit)| match &edit.edit {
            Edit::Put(stored) => Some((stored.encoded_bytes(), index)),
            Edit::Delete(_) => None,
        });
        let largest_unconfirmed_put = puts.clone().filter(|&(_, index)| !confirmations[index]).max();
        let largest_put = puts.max();
        let usage = usages.into_iter().fold(Usage::default(), Add::add);
        if let Some(editor) = editor.filter(|_| !scope.is_unrestricted()) {
            edits.extend(self.charge_quota(editor, usage)?);
        } else if let Some(editor) = reverted_editor {
            edits.extend(self.refund_quota(editor, usage)?);
        }

        let mut prepared = self.plan.prepare_edits(edits)?;
        let old_plan = self.plan.get_records_plan();
        let new_size = prepared.records.get_size();
        if new_size.record_bytes > old_plan.get_record_bytes() {
            self.check_table_bytes(new_size.record_bytes)?;
        }
        let growth =
            Growth { old_geometry: old_plan.get_geometry(), new_geometry: prepared.records.get_geometry(), new_size };
        // Deletions are always accepted.
        if let Some((_, operation_index)) = largest_put {
            growth.check_matrix().map_err(|error| error.with_operation_index(operation_index))?;
            growth.check_limit(self.settings)?;
        }
        if let Some((stored_bytes, operation_index)) = largest_unconfirmed_put {
            let check_record = if scope.is_unrestricted() { Growth::check_record } else { Growth::check_scoped_record };
            check_record(&growth, stored_bytes).map_err(|error| error.with_operation_index(operation_index))?;
        }
        if class == RequestClass::Bulk {
            self.check_index_bytes(&mut prepared)?;
        } else if prepared.count_index_changes() > MAX_PENDING_INDEX_CHANGE_COUNT {
            self.plan.flush_index_changes()?;
            self.plan.prepare_index(&mut prepared)?;
            // As many bytes may move to make room.
            let byte_count = prepared.count_written_index_bytes();
            check_rewritten_bytes("search index lists", byte_count, MAX_REQUEST_INDEX_BYTES / 2)?;
            self.is_index_full = true;
        }
        self.plan.commit_edits(prepared);
        self.scoped_history_bytes += history_bytes;
        Ok(entries)
    }

    /// Checks `edit` against the record that it replaces. A credential has no history entry.
    fn resolve_edit(
        &self,
        edit: ConditionalEdit,
        operation_index: usize,
        rank_scope: &KeyScope,
        replaced_bytes: &ReplacedBytes,
    ) -> Result<(RecordEdit, Option<Entry>, Usage), RequestError> {
        let old_record = self.plan.get_record(MatrixId::Records, edit.get_key())?;
        check_precondition(edit.precondition, old_record.as_ref())
            .map_err(|error| error.with_operation_index(operation_index))?;
        old_record.iter().try_for_each(|record| replaced_bytes.add_record(record))?;
        let (defer_index, user_key) = (edit.defer_index, String::from_utf8(edit.get_key().to_vec()).ok());
        let user_key = user_key.filter(|_| old_record.is_some() || !edit.action.is_declare());
        let (edit, new_record, content_hash, usage, inherited_fields) =
            match edit.action.resolve_against(old_record.as_ref()) {
                ResolvedAction::Put { put, inherited_fields } => {
                    let convert_error = |error| convert_table_error(error).with_operation_index(operation_index);
                    put.record.validate(self.plan.max_value_bytes).map_err(convert_error)?;
                    check_rank(&put.record, old_record.as_ref(), rank_scope)
                        .map_err(|error| error.with_operation_index(operation_index))?;
                    let new_record = is_searchable(&put.record).then(|| put.record.clone());
                    let content_hash = compute_record_hash(&put.record);
                    let usage = Usage::from_edit(old_record.as_ref(), Some(&put.record));
                    let stored = put.into_stored_record(self.view).map_err(convert_error)?;
                    (Edit::Put(stored), new_record, Some(content_hash), usage, inherited_fields)
                }
                ResolvedAction::Delete(key) => {
                    (Edit::Delete(key), None, None, Usage::from_edit(old_record.as_ref(), None), FieldMask::default())
                }
            };
        let searchable_record = old_record.as_ref().filter(|record| is_searchable(record)).cloned();
        let entry =
            user_key.map(|key| Entry { key, previous: old_record, content_hash, inherited_fields, revert_scope: None });
        Ok((RecordEdit { edit, old_record: searchable_record, new_record, defer_index }, entry, usage))
    }

    /// Returns what the request adds to `scoped_history_bytes` if it is applied.
    fn check_history_share(
        &self,
        editor: Option<&str>,
        scope: &KeyScope,
        entries: &[Entry],
        is_import: bool,
    ) -> Result<u64, RequestError> {
        let Some(editor) = editor.filter(|_| !scope.is_unrestricted()) else { return Ok(0) };
        let share = HistoryShare::read(&self.earlier_history, self.view, self.history_settings, editor);
        let byte_count = bound_stored_bytes(entries);
        share.map_err(RequestError::Internal)?.check_bytes(self.scoped_history_bytes + byte_count, is_import)?;
        Ok(byte_count)
    }

    fn index_records(
        &mut self,
        keys: &BTreeSet<String>,
        scope: &KeyScope,
        editor: Option<String>,
    ) -> Result<Decision, RequestError> {
        let history_bytes = self.check_history_share(editor.as_deref(), scope, &[], false)?;
        register_scope(&mut self.plan, scope)?;
        let mut prepared = self.prepare_indexing(keys.iter().map(String::as_bytes))?;
        self.check_index_bytes(&mut prepared)?;
        self.plan.commit_edits(prepared);
        self.scoped_history_bytes += history_bytes;
        self.history.add_request(Attribution { editor, import_id: None }, Default::default(), Vec::new());
        Ok(Decision::Applied { skipped_indices: Vec::new() })
    }

    /// A version has at most one such request.
    fn index_backlog(&mut self, max_page_count: usize, is_sweep_complete: bool) -> Result<Decision, RequestError> {
        let pages = IndexBacklog::read(self.view).and_then(|backlog| backlog.read_pages(self.view, max_page_count));
        let pages = pages.map_err(RequestError::Internal)?;
        // A key that was deleted and deferred again is queued twice.
        let keys = BTreeSet::from_iter(pages.iter().flatten().map(Vec::as_slice));
        let mut prepared = self.prepare_indexing(keys.iter().copied())?;
        if pages.len() > 1 {
            self.check_index_bytes(&mut prepared)?;
        }
        self.plan.commit_edits(prepared);
        let change = &mut self.plan.backlog_change;
        change.indexed_page_count = pages.len() as u64;
        change.indexed_key_count = pages.iter().flatten().count() as u64;
        change.is_sweep_complete = is_sweep_complete;
        Ok(Decision::Applied { skipped_indices: Vec::new() })
    }

    /// Returns edits that add the records of the distinct `keys` to the search index. Absent keys are ignored.
    fn prepare_indexing<'b>(
        &self,
        keys: impl Iterator<Item = &'b [u8]> + Clone,
    ) -> Result<PreparedEdits, RequestError> {
        self.check_row_bytes(keys.clone())?;
        let (mut records, read_bytes) = (Vec::new(), ReplacedBytes::default());
        for key in keys {
            let Some(record) = self.plan.get_record(MatrixId::Records, key)? else { continue };
            read_bytes.add_record(&record)?;
            records.push(record);
        }
        Ok(self.plan.prepare_indexing(records)?)
    }

    /// Returns the edit that adds the `usage` of another credential's revert to the quota of `editor`, if it has one.
    fn refund_quota(&self, editor: &str, usage: Usage) -> Result<Option<RecordEdit>, RequestError> {
        if self.plan.get_record(MatrixId::Records, &create_quota_key(editor))?.is_none() {
            return Ok(None);
        }
        Ok(Some(create_quota_edit(editor, self.read_quota(editor)?.add_usage(usage))))
    }

    fn read_quota(&self, editor: &str) -> Result<Quota, RequestError> {
        let record = self.plan.get_record(MatrixId::Records, &create_quota_key(editor))?;
        Quota::load(record, self.view.get_manifest()).map_err(RequestError::Internal)
    }

    /// Returns the edit that adds `usage` to the quota of `editor`, if that changes it.
    fn charge_quota(&self, editor: &str, usage: Usage) -> Result<Option<RecordEdit>, RequestError> {
        if usage == Usage::default() {
            return Ok(None);
        }
        Ok(Some(create_quota_edit(editor, self.read_quota(editor)?.charge_usage(usage, editor)?)))
    }

    fn set_quota(
        &mut self,
        editor: &str,
        max_record_count: Option<u64>,
        max_bytes: Option<u64>,
    ) -> Result<Decision, RequestError> {
        let credential = self.plan.get_record(MatrixId::Records, &create_credential_key(editor))?;
        if credential.as_ref().and_then(parse_grant).is_none_or(|grant| grant.scope.is_unrestricted()) {
            let message = format!("no editor named {editor} has a credential with key prefixes");
            return Err(ErrorReply::new(ErrorCode::PreconditionFailed, message).into());
        }
        let mut quota = self.read_quota(editor)?;
        quota.max_record_count = max_record_count.unwrap_or(quota.max_record_count);
        quota.max_bytes = max_bytes.unwrap_or(quota.max_bytes);
        self.plan.write_records(vec![(create_quota_key(editor), Some(quota.to_record(editor)))])?;
        Ok(Decision::Applied { skipped_indices: Vec::new() })
    }

    /// Runs before the first step only, since the steps themselves raise the row count.
    fn check_reservation(&self, reservation: ReserveRequest, scope: &KeyScope) -> Result<(), RequestError> {
        if let Some(limit) = reservation.max_value_bytes.filter(|&limit| limit > MAX_VALUE_BYTES) {
            return Err(convert_table_error(TableError::ValueLimitTooLarge(limit)).into());
        }
        let header_bytes = reservation.record_count.saturating_mul(tpir_table::RECORD_HEADER_BYTES as u64);
        let record_bytes = self.plan.get_records_plan().get_record_bytes();
        self.check_table_bytes(record_bytes.saturating_add(reservation.total_bytes).saturating_add(header_bytes))?;

        let plan = self.plan.get_records_plan();
        let preview = plan.preview_reservation(self.convert_reservation(reservation));
        let (new_size, new_geometry) = preview.map_err(PlanError::from)?;
        let growth = Growth { old_geometry: plan.get_geometry(), new_geometry, new_size };
        growth.check_matrix()?;
        growth.check_limit(self.settings)?;
        if !scope.is_unrestricted() {
            growth.check_scoped_record(reservation.largest_record_bytes.unwrap_or(0) as usize)?;
        } else if !reservation.allow_wider_rows {
            growth.check_reservation()?;
        }
        Ok(())
    }

    /// No record is larger than the value limit allows, so enough of them are needed to hold the reserved bytes.
    fn convert_reservation(&self, request: ReserveRequest) -> Reservation {
        let max_value_bytes = self.plan.max_value_bytes.max(request.max_value_bytes.unwrap_or(0));
        let (max_record_bytes, size) = (max_value_bytes + MAX_METADATA_BYTES, self.plan.get_records_plan().get_size());
        let min_record_count = size.record_bytes.saturating_add(request.total_bytes) / u64::from(max_record_bytes);
        Reservation {
            record_count: request.record_count.max(min_record_count.saturating_sub(size.record_count)),
            content_bytes: request.total_bytes,
            largest_record_bytes: request.largest_record_bytes.unwrap_or(0).min(max_record_bytes),
        }
    }

    fn add_reservation(&mut self, reservation: ReserveRequest) -> Result<Decision, RequestError> {
        if !self.plan.reserve_records(self.convert_reservation(reservation))? {
            return Ok(Decision::Incomplete);
        }
        self.plan.max_value_bytes = self.plan.max_value_bytes.max(reservation.max_value_bytes.unwrap_or(0));
        Ok(Decision::Applied { skipped_indices: Vec::new() })
    }

    fn check_table_bytes(&self, table_bytes: u64) -> Result<(), ErrorReply> {
        self.settings.check_table_bytes(table_bytes).map_err(|error| ErrorReply::new(ErrorCode::TableFull, error))
    }

    fn check_index_bytes(&self, edits: &mut PreparedEdits) -> Result<(), RequestError> {
        Ok(check_rewritten_bytes("search index rows", self.plan.prepare_index(edits)?, MAX_REQUEST_INDEX_BYTES)?)
    }

    fn check_row_bytes<'b>(&self, keys: impl Iterator<Item = &'b [u8]>) -> Result<(), ErrorReply> {
        let directory = &self.view.get_metadata().records.directory;
        let rows: HashSet<u32> = keys.map(|key| directory.locate_variable_time(key)).collect();
        let row_bytes = rows.len() * self.view.get_manifest().matrices.records.geometry.row_bytes();
        check_rewritten_bytes("rows", row_bytes, MAX_REQUEST_ROW_BYTES)
    }
}

fn create_quota_edit(editor: &str, quota: Quota) -> RecordEdit {
    let edit = Edit::Put(StoredRecord::from_uncompressed(&quota.to_record(editor)));
    RecordEdit { edit, old_record: None, new_record: None, defer_index: false }
}

fn check_rewritten_bytes(subject: &str, byte_count: usize, max_bytes: usize) -> Result<(), ErrorReply> {
    if byte_count <= max_bytes {
        return Ok(());
    }
    let message = format!("the request rewrites {byte_count} bytes of {subject}; the limit is {max_bytes}");
    Err(ErrorReply::new(ErrorCode::TooLarge, message))
}

fn check_precondition(precondition: Option<Precondition>, record: Option<&Record>) -> Result<(), ErrorReply> {
    let Some(precondition) = precondition else { return Ok(()) };
    let actual = record.map(compute_record_hash);
    let message = match actual {
        _ if precondition == actual.map_or(Precondition::Absent, Precondition::ContentHash) => return Ok(()),
        Some(_) if precondition == Precondition::Present => return Ok(()),
        Some(hash) => format!("precondition failed: the record exists with content hash {}", hex::encode(hash.0)),
        None => "precondition failed: the record does not exist".into(),
    };
    Err(ErrorReply::new(ErrorCode::PreconditionFailed, message))
}

impl From<ErrorReply> for RequestError {
    fn from(error: ErrorReply) -> Self {
        Self::Rejected(error)
    }
}

impl From<PlanError> for RequestError {
    fn from(error: PlanError) -> Self {
        match error {
            PlanError::Placement(PlacementError::Invalid(error)) => convert_table_error(error).into(),
            PlanError::Placement(PlacementError::TableFull) => ErrorReply::new(ErrorCode::TableFull, error).into(),
            PlanError::Placement(PlacementError::Storage { .. }) | PlanError::Storage(_) => {
                Self::Internal(error.into())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_oversized_version_rejects_its_largest_request_and_lets_the_others_be_repeated() {
        let mut outcomes = [8, 5, 8, 8].map(|version| Outcome { version, result: Ok(Vec::new()) });
        reject_oversized_version(outcomes.iter_mut().zip([10, 0, 900, 20]), 7, "too large");
        let (overloaded, too_large) = (Some(ErrorCode::Overloaded), Some(ErrorCode::TooLarge));
        let actual = outcomes.map(|outcome| (outcome.version, outcome.result.err().map(|error| error.code)));
        assert_eq!(actual, [(7, overloaded), (5, None), (7, too_large), (7, overloaded)]);
    }
}

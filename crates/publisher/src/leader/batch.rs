//! Planning one version from the queued requests. Blocks.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::sync::oneshot;
use tpir_placement::{Edit, PlacementError, Plan, Planner, RowReader};
use tpir_protocol::edit::{
    ErrorCode, ErrorReply, Precondition, ReserveRequest, compute_content_hash, compute_value_hash,
};
use tpir_search::{IndexError, TitleChange, update_index};
use tpir_store::{Position, View};
use tpir_table::{Hash, Manifest, Record, RequestRecord};

use crate::config::EditSettings;
use crate::local_table::{LocalTable, RowCache};
use crate::raft::Proposal;
use crate::rejection::{convert_table_error, create_unauthorized_error};
use crate::session::{Change, ConditionalEdit, Outcome, Request, RequestClass, RequestQueue};

/// The limit on the rows that hold the keys of one request, times the row width. Every node holds a version's rows in
/// memory.
const MAX_REQUEST_ROW_BYTES: usize = 256 << 20;
/// A version takes no more requests of a class after this time, since bytes do not measure the cost of placement.
const MAX_PLANNING_TIME: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct BatchParameters {
    pub version: u64,
    /// By [`RequestClass`]: requests of the class are taken while they change fewer bytes.
    pub budgets: [usize; 2],
    /// Produces a version even if no request is accepted.
    pub is_version_required: bool,
}

pub struct Batch {
    pub proposal: Option<Proposal>,
    /// To be sent once the proposal is committed.
    pub replies: Vec<(oneshot::Sender<Outcome>, Outcome)>,
    pub interactive_bytes: usize,
    pub changed_bytes: usize,
}

enum Decision {
    Applied,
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
    plan: Plan<'a>,
    version: u64,
    /// The body hash of each accepted request, by request id.
    body_hashes: BTreeMap<Hash, Hash>,
    /// The size of the records, with the accepted requests.
    record_bytes: u64,
}

pub fn build_batch(
    table: &LocalTable,
    settings: &EditSettings,
    queue: &RequestQueue,
    head: Position,
    BatchParameters { version, budgets, mut is_version_required }: BatchParameters,
) -> Result<Batch> {
    let (view, planner) = table.load_planner()?;
    ensure!(view.get_position() == head, "the store no longer has version {}", head.version);
    let row_cache = RowCache::new(&view);
    let read_row = |row_index| row_cache.read_row(row_index);
    let (plan, record_bytes) = (planner.start_plan(&read_row), view.get_manifest().get_unverified().record_bytes);
    let mut builder = BatchBuilder { view: &view, settings, plan, version, body_hashes: BTreeMap::new(), record_bytes };

    let (mut replies, mut cumulative_bytes) = (Vec::new(), [0; 2]);
    for class in RequestClass::ALL {
        // Later arrivals wait for the next version, so that planning ends under any load.
        let mut requests = std::iter::from_fn(|| queue.pop_front(class)).take(queue.count_requests(class));
        let byte_limit = builder.plan.changed_bytes() + budgets[class as usize];
        let deadline = Instant::now() + MAX_PLANNING_TIME;
        while builder.plan.changed_bytes() < byte_limit
            && Instant::now() < deadline
            && let Some(mut queued) = requests.next()
        {
            let decision = builder.add_request(&mut queued.request);
            is_version_required |= matches!(decision, Ok(Decision::Applied | Decision::Incomplete));
            let newest_version = if is_version_required { version } else { head.version };
            let outcome = match decision {
                Ok(Decision::Applied) => Outcome { version, rejection: None },
                Ok(Decision::Duplicate { version }) => Outcome { version, rejection: None },
                Ok(Decision::Incomplete) => {
                    queued.request.is_partly_applied = true;
                    queue.push_front(queued);
                    break;
                }
                Err(RequestError::Rejected(mut error)) => {
                    if queued.request.is_partly_applied {
                        // Every other code promises that the request changed nothing.
                        let message = format!("the reservation stopped after it had grown the table: {error}");
                        error = ErrorReply::new(ErrorCode::OutcomeUnknown, message);
                    }
                    Outcome { version: newest_version, rejection: Some(error) }
                }
                Err(RequestError::Internal(error)) => return Err(error),
            };
            replies.push((queued.reply, outcome));
        }
        cumulative_bytes[class as usize] = builder.plan.changed_bytes();
    }
    let [interactive_bytes, changed_bytes] = cumulative_bytes;
    let proposal = is_version_required.then(|| builder.build_proposal(table, &planner, &read_row)).transpose()?;
    Ok(Batch { proposal, replies, interactive_bytes, changed_bytes })
}

impl BatchBuilder<'_> {
    fn get_manifest(&self) -> &Manifest {
        self.view.get_manifest().get_unverified()
    }

    fn build_proposal(self, table: &LocalTable, planner: &Planner, read_row: &RowReader) -> Result<Proposal> {
        let requests: Vec<_> =
            self.body_hashes.into_iter().map(|(id, body_hash)| RequestRecord { id, body_hash }).collect();
        let change = self.plan.finish()?;
        let transition =
            table.store.with_state(|_, state| state.prepare_version(self.version, &change, &requests, read_row))??;
        // Mirrors check only the changed rows, so a record lost from another row must be detected before signing.
        planner.clone().apply(&transition).context("the planned version is inconsistent")?;
        let changes = tpir_table::encode_changes(&change.directory_diff, &change.row_patches, &requests);
        // A committed version that cannot be replicated would stop the table for good.
        let max_bytes = tpir_protocol::replication::MAX_VERSIONS_REPLY_BYTES / 4 * 3;
        ensure!(changes.len() <= max_bytes, "the version has {} bytes; the limit is {max_bytes}", changes.len());
        Ok(Proposal { manifest: transition.manifest, changes: changes.into() })
    }

    /// A rejected request leaves the plan unchanged.
    fn add_request(&mut self, request: &mut Request) -> Result<Decision, RequestError> {
        if let Some(record) = request.credential.as_ref().map(|credential| credential.to_record())
            && self.plan.get_record(&record.key)?.as_ref() != Some(&record)
        {
            return Err(create_unauthorized_error().into());
        }
        if let Some(record) = request.record
            && let Some(version) = self.find_duplicate(record)?
        {
            return Ok(Decision::Duplicate { version });
        }
        let decision = match &mut request.change {
            Change::Edits(edits) => self.add_edits(std::mem::take(edits))?,
            Change::Reserve(reservation) => {
                if !request.is_partly_applied {
                    self.check_reservation(*reservation)?;
                }
                self.add_reservation(*reservation)?
            }
        };
        if let (Decision::Applied, Some(record)) = (&decision, request.record) {
            self.body_hashes.insert(record.id, record.body_hash);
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

    fn add_edits(&mut self, mut conditional_edits: Vec<ConditionalEdit>) -> Result<Decision, RequestError> {
        let (mut title_changes, mut record_bytes) = (Vec::new(), self.record_bytes);
        for (operation_index, conditional_edit) in conditional_edits.iter_mut().enumerate() {
            let old_record = self.plan.get_record(conditional_edit.get_key())?;
            check_precondition(conditional_edit.precondition, old_record.as_ref())
                .map_err(|error| error.with_operation_index(operation_index))?;
            let mut new_title = None;
            if let Edit::Put(record) = &mut conditional_edit.edit {
                if conditional_edit.keep_title {
                    record.title = old_record.as_ref().and_then(|old_record| old_record.title.clone());
                }
                let validation = record.validate(self.get_manifest().max_value_bytes);
                validation.map_err(|error| convert_table_error(error).with_operation_index(operation_index))?;
                record_bytes += record.encoded_bytes() as u64;
                new_title = record.title.clone();
            }
            record_bytes -= old_record.as_ref().map_or(0, Record::encoded_bytes) as u64;
            let old_title = old_record.and_then(|record| record.title);
            if old_title != new_title {
                title_changes.push(TitleChange { key: conditional_edit.get_key().to_vec(), old_title, new_title });
            }
        }
        if record_bytes > self.record_bytes {
            self.check_table_bytes(record_bytes)?;
        }
        let index_edits = self.compute_index_edits(&title_changes)?;
        self.check_row_bytes(conditional_edits.iter().chain(&index_edits))?;
        self.plan.add_request(conditional_edits.into_iter().chain(index_edits).map(|conditional| conditional.edit))?;
        self.record_bytes = record_bytes;
        Ok(Decision::Applied)
    }

    fn compute_index_edits(&self, title_changes: &[TitleChange]) -> Result<Vec<ConditionalEdit>, RequestError> {
        let read_value = |key: &[u8]| Ok::<_, RequestError>(self.plan.get_record(key)?.map(|record| record.value));
        let edits = update_index(title_changes, read_value)?.into_iter().map(|page| match page.value {
            Some(value) => Edit::Put(Record { key: page.key, title: None, value }),
            None => Edit::Delete(page.key),
        });
        Ok(edits.map(|edit| ConditionalEdit::new(edit, None)).collect())
    }

    /// Runs before the first step only, since the steps themselves raise the row count.
    fn check_reservation(&self, reservation: ReserveRequest) -> Result<(), ErrorReply> {
        let max_value_bytes = reservation.max_value_bytes.unwrap_or(0);
        let header_bytes = reservation.record_count.saturating_mul(tpir_table::RECORD_HEADER_BYTES as u64);
        self.check_table_bytes(self.record_bytes.saturating_add(reservation.total_bytes).saturating_add(header_bytes))?;
        self.check_table_bytes(self.get_manifest().geometry.row_count() as u64 * u64::from(max_value_bytes))
    }

    fn add_reservation(&mut self, reservation: ReserveRequest) -> Result<Decision, RequestError> {
        let ReserveRequest { record_count, total_bytes, max_value_bytes } = reservation;
        let is_reached = self.plan.reserve_with_value_limit(record_count, total_bytes, max_value_bytes.unwrap_or(0))?;
        Ok(if is_reached { Decision::Applied } else { Decision::Incomplete })
    }

    fn check_table_bytes(&self, table_bytes: u64) -> Result<(), ErrorReply> {
        self.settings.check_table_bytes(table_bytes).map_err(|error| ErrorReply::new(ErrorCode::TableFull, error))
    }

    fn check_row_bytes<'a>(&self, edits: impl Iterator<Item = &'a ConditionalEdit>) -> Result<(), ErrorReply> {
        let rows: HashSet<u32> =
            edits.map(|edit| self.view.get_directory().locate_variable_time(edit.get_key())).collect();
        let row_bytes = rows.len() * self.get_manifest().geometry.row_bytes();
        if row_bytes <= MAX_REQUEST_ROW_BYTES {
            return Ok(());
        }
        let message = format!("the request rewrites {row_bytes} bytes of rows; the limit is {MAX_REQUEST_ROW_BYTES}");
        Err(ErrorReply::new(ErrorCode::TooLarge, message))
    }
}

fn check_precondition(precondition: Option<Precondition>, record: Option<&Record>) -> Result<(), ErrorReply> {
    let Some(precondition) = precondition else { return Ok(()) };
    let actual = record.map(|record| compute_content_hash(record.title.as_deref(), compute_value_hash(&record.value)));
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

impl From<PlacementError> for RequestError {
    fn from(error: PlacementError) -> Self {
        match error {
            PlacementError::Invalid(error) => convert_table_error(error).into(),
            PlacementError::TableFull => ErrorReply::new(ErrorCode::TableFull, error).into(),
            PlacementError::Storage { .. } => Self::Internal(error.into()),
        }
    }
}

impl From<IndexError> for RequestError {
    fn from(error: IndexError) -> Self {
        ErrorReply::new(ErrorCode::InvalidRequest, format!("cannot update the search index: {error}")).into()
    }
}

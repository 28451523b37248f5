//! A parsed request that changes the table.

use std::collections::BTreeSet;

use tpir_protocol::edit::{ErrorReply, ReserveRequest};
use tpir_protocol::history::EditNote;
use tpir_table::RequestRecord;

use super::edit::{ConditionalEdit, EditAction};
use crate::credentials::Credential;

/// A request with more operations is a bulk request.
const MAX_INTERACTIVE_OPERATION_COUNT: usize = 16;

#[derive(Clone)]
pub struct Request {
    pub change: Change,
    /// Present if the request has an idempotency key.
    pub record: Option<RequestRecord>,
    /// Checked again when the request is planned, so that no edit follows its editor's revocation. `None` for the owner.
    pub credential: Option<Credential>,
    /// Recorded in the history, as is `note`.
    pub import_id: Option<String>,
    pub note: EditNote,
    pub allow_history_expiry: bool,
    /// The operations whose `if_unedited_since` fails are skipped, and the others applied.
    pub is_revert: bool,
    /// The editor whose edits a revert undoes, unless that is the owner.
    pub reverted_editor: Option<String>,
    /// Found before the request was queued. It counts only if the request is authorized and no duplicate.
    pub rejection: Option<ErrorReply>,
    /// Set once a version holds a step of this request, which is then a reservation.
    pub is_partly_applied: bool,
    /// Indexing its titles and keywords takes as long as a bulk request.
    pub has_long_titles: bool,
}

#[derive(Clone)]
pub enum Change {
    /// The keys are distinct.
    Edits(Vec<ConditionalEdit>),
    Reserve(ReserveRequest),
    Index(BTreeSet<String>),
    /// The leader's own request, which indexes the first pages of the [`crate::index_backlog::IndexBacklog`].
    IndexBacklog {
        max_page_count: usize,
        /// See [`crate::index_backlog::BacklogChange::is_sweep_complete`].
        is_sweep_complete: bool,
    },
    /// An absent limit stays as it is.
    SetQuota {
        editor: String,
        max_record_count: Option<u64>,
        max_bytes: Option<u64>,
    },
    /// Changes nothing. Its outcome follows the commit of every version that was planned before it.
    Barrier,
}

/// Requests are queued and paced by class, so that a bulk release does not delay single edits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    Interactive,
    Bulk,
}

impl RequestClass {
    /// In order of priority.
    pub const ALL: [Self; 2] = [Self::Interactive, Self::Bulk];

    pub fn from_operation_count(operation_count: usize) -> Self {
        if operation_count <= MAX_INTERACTIVE_OPERATION_COUNT { Self::Interactive } else { Self::Bulk }
    }
}

impl Request {
    /// Returns a request of the owner.
    pub fn new(change: Change) -> Self {
        Self {
            change,
            record: None,
            credential: None,
            import_id: None,
            note: EditNote::default(),
            allow_history_expiry: false,
            is_revert: false,
            reverted_editor: None,
            rejection: None,
            is_partly_applied: false,
            has_long_titles: false,
        }
    }

    /// Returns a request that fails with `rejection`, unless an earlier attempt with its idempotency key was applied.
    pub fn from_rejection(rejection: ErrorReply) -> Self {
        Self { rejection: Some(rejection), ..Self::new(Change::Barrier) }
    }

    pub fn count_deferring_puts(&self) -> usize {
        let Change::Edits(edits) = &self.change else { return 0 };
        edits.iter().filter(|edit| edit.defer_index && matches!(edit.action, EditAction::Put(_))).count()
    }

    pub fn get_class(&self) -> RequestClass {
        match &self.change {
            Change::Edits(_) if self.has_long_titles => RequestClass::Bulk,
            // A part of an import has few operations if its values or the table's rows are large.
            Change::Edits(edits) if edits.len() > 1 && self.import_id.is_some() => RequestClass::Bulk,
            Change::Edits(edits) => RequestClass::from_operation_count(edits.len()),
            Change::Reserve(_) | Change::Index(_) | Change::IndexBacklog { .. } => RequestClass::Bulk,
            Change::SetQuota { .. } | Change::Barrier => RequestClass::Interactive,
        }
    }
}

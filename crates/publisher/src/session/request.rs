//! A parsed request that changes the table.

use tpir_protocol::edit::ReserveRequest;
use tpir_table::RequestRecord;

use super::edit::ConditionalEdit;
use crate::credentials::Credential;

/// A request with more operations is a bulk request.
const MAX_INTERACTIVE_OPERATION_COUNT: usize = 16;

pub struct Request {
    pub change: Change,
    /// Present if the request has an idempotency key.
    pub record: Option<RequestRecord>,
    /// Checked again when the request is planned, so that no edit follows its editor's revocation. `None` for the owner.
    pub credential: Option<Credential>,
    /// Recorded in the history.
    pub import_id: Option<String>,
    /// Set once a version holds a step of this request, which is then a reservation.
    pub is_partly_applied: bool,
}

pub enum Change {
    /// The keys are distinct.
    Edits(Vec<ConditionalEdit>),
    Reserve(ReserveRequest),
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
}

impl Request {
    pub fn get_class(&self) -> RequestClass {
        match &self.change {
            Change::Edits(edits) if edits.len() <= MAX_INTERACTIVE_OPERATION_COUNT => RequestClass::Interactive,
            _ => RequestClass::Bulk,
        }
    }
}

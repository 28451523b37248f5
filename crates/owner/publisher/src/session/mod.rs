//! What the API's handlers share with the leader's loop: the current session and its queue of requests.

mod edit;
mod leadership;
mod queue;
mod relayout_slot;
mod request;

pub use edit::{ConditionalEdit, EditAction, Put, ResolvedAction};
pub use leadership::{Leadership, Session};
pub use queue::{Outcome, QueuedRequest, RequestQueue};
pub use request::{Change, Request, RequestClass};

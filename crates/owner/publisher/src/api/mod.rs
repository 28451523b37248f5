//! The HTTP JSON API for editors. See `docs/edit-api.md`.

mod authentication;
mod declarations;
mod edits;
mod error;
mod history;
mod long_reply;
mod reads;
mod relayout;
mod revert;
mod router;
mod scans;
mod search_rules;
mod state;
mod validation;

pub use router::build_router;

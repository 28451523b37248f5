//! The HTTP JSON API for editors. See `docs/edit-api.md`.

mod authentication;
mod edits;
mod error;
mod reads;
mod router;
mod scans;
mod state;

pub use error::{convert_table_error, create_unauthorized_error};
pub use router::build_router;

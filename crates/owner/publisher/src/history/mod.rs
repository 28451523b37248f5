//! The history of edits. See `docs/editing.md`.
//!
//! The leader records a [`HistoryBatch`] for each version. It travels in the version's Raft entry, so it is committed
//! with the version and never reaches an operator. A batch names a range of the table's edit requests, which the
//! manifest counts, so each replica knows exactly which batches it lacks.

mod activity;
mod archive;
mod backfill;
mod batch;
mod copying;
mod declaration;
mod digest;
mod expiry;
mod former_value;
mod key_index;
mod key_revert;
mod maintenance;
mod peers;
mod precondition;
mod progress;
mod provenance;
mod quarantine;
mod reader;
mod recorder;
mod revert;
mod selection;
mod share;
mod store;
mod tables;
#[cfg(test)]
mod tests;
mod timeline;
#[cfg(test)]
mod timeline_tests;
mod unmarked;

pub use batch::{Attribution, Entry, HistoryBatch, get_unix_time_ms};
pub use maintenance::maintain_history;
pub use peers::build_router;
pub use precondition::UneditedCondition;
pub use progress::ReadProgress;
pub use provenance::truncate_later_edits;
pub use reader::HistoryReader;
pub use recorder::{MAX_HISTORY_BATCH_BYTES, MAX_STORED_SIZE_RATIO, Recorder, ReplacedBytes, bound_stored_bytes};
pub use revert::{PageRetry, RevertPage, find_added_page, plan_revert_page};
pub use share::HistoryShare;
pub use store::History;

//! Both ends of [`tpir_protocol::replication`], shared by publishers and mirrors.

mod background;
mod bulk_shares;
mod client;
mod draft_follower;
mod draft_readiness;
mod evidence;
mod head_claims;
pub mod http;
mod lease_withdrawal;
mod log_summary;
mod mirror_tally;
mod receipts;
mod source;
mod store_opening;

pub use background::{TransferPriority, create_background_pool};
pub use bulk_shares::BulkShares;
pub use client::{FetchedVersions, PullError, PullOutcome, SourceClient, Tolerance, store_acknowledgment};
pub use draft_follower::DraftFollower;
pub use draft_readiness::DraftReadiness;
pub use evidence::Evidence;
pub use head_claims::{CatchUpStatus, HeadClaims};
pub use lease_withdrawal::LeaseWithdrawal;
pub use log_summary::{EntryId, LogSummary};
pub use mirror_tally::{MirrorTally, PublisherLog};
pub use receipts::RECEIPT_LIFETIME;
pub use source::Source;
pub use store_opening::retry_until_key_is_known;
pub use tpir_protocol::replication::{HeadReply, Position, SourceStatus, VersionsReply};

/// Runs `action` on the blocking thread pool. It runs to completion even if the future is dropped.
pub async fn run_blocking<T: Send + 'static>(action: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(action).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}

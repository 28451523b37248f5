//! The publisher: a Raft group that orders edits into signed versions. See `docs/replication.md`.

mod api;
mod build;
mod catch_up;
mod checked_value;
mod config;
mod credentials;
mod damaged_file;
mod disk_space;
mod first_start;
mod genesis;
mod history;
mod index;
mod leader;
mod local_table;
mod metrics;
mod owner_deployment;
mod quota;
mod raft;
mod readiness;
mod recovery_override;
mod rejection;
mod relayout;
mod replica;
mod replica_addresses;
mod search_rules;
mod server;
mod session;
mod version_plan;

pub use build::{RecordSource, TablePlan};
pub use config::{Config, EditSettings, HistorySettings, RaftSettings, load_signing_key};
pub use credentials::generate_editor_token;
pub use genesis::{TableOptions, create_table, initialize_data_directory};
pub use owner_deployment::fetch_owner_deployment;
pub use recovery_override::request_recovery;
pub use server::run;
pub use tpir_search::INDEX_REVISION;

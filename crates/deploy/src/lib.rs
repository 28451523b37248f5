//! Creating the keys, configuration files and data directories of a deployment. See `docs/deployment.md`.

mod addresses;
pub mod apply;
pub mod authority;
mod benchmark_chain;
mod deployment_file;
mod files;
mod keys;
pub mod local;
mod migration;
mod new_table;
mod node_directory;
mod operator;
mod owner;
mod relays;
mod retirement;
mod revocation;
mod role;
mod root;
mod root_publication;
mod suspension;

pub use benchmark_chain::install_benchmark_chain;
pub use keys::CertificateOptions;
pub use migration::{MigrationOptions, MigrationReport, fetch_existing_manifests, migrate_table};
pub use new_table::check_table_is_unused;
pub use node_directory::{NodeOptions, create_node_directory, renew_certificate};
pub use operator::{OperatorOptions, create_operator, load_descriptor};
pub use owner::{create_owner, describe_descriptor_change, update_deployment};
pub use relays::set_relay_urls;
pub use retirement::{fetch_retirement_position, read_retirement_position};
pub use revocation::Revocation;
pub use role::{Role, RoleConfig, RoleOptions};
pub use root::RootSigner;
pub use root_publication::{Publication, publish_root};
pub use suspension::{SuspensionResult, send_suspension};
pub use tpir_relay::RelaySettings;

/// File names within the directories that this crate creates.
pub mod file_names {
    pub const BENCHMARK_CERTIFICATE: &str = "benchmark.crt";
    pub const BENCHMARK_KEY: &str = "benchmark.key";
    pub const CA_CERTIFICATE: &str = "ca.crt";
    pub const CA_KEY: &str = "ca.key";
    pub const CLIENT_CONFIG: &str = "client.toml";
    pub const DATA_DIRECTORY: &str = "data";
    pub const DEPLOYMENT: &str = "deployment.toml";
    pub const DESCRIPTOR: &str = "descriptor.toml";
    pub const DIRECT_CLIENT_CONFIG: &str = "client-direct.toml";
    pub const EDITOR_CONFIG: &str = "editor.toml";
    pub const NEXT_SIGNING_KEY: &str = "signing.key.next";
    pub const NODE_CERTIFICATE: &str = "node.crt";
    pub const NODE_CONFIG: &str = "config.toml";
    pub const NODE_KEY: &str = "node.key";
    pub const PREVIOUS_CERTIFICATE: &str = "previous.crt";
    pub const PUBLIC_CERTIFICATE: &str = "public.crt";
    pub const PUBLIC_KEY_FILE: &str = "public.key";
    pub const RELAY_KEY_DIRECTORY: &str = "relays";
    pub const REVOCATION_LEDGER: &str = "revocations.toml";
    pub const ROOT_KEY: &str = "root.key";
    pub const SIGNING_KEY: &str = "signing.key";
}

//! `tpir migrate`: the owner's and the operators' steps of the upgrade from release 0.1.0.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tpir_deploy::{MigrationOptions, MigrationReport, fetch_existing_manifests, migrate_table};

use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Build the format 2 table on one stopped publisher replica, while all the others run this release.
    Publisher {
        /// The replica's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Another node's format 1 data directory, or a copy. May be repeated. The newest version is migrated.
        #[arg(long = "from", value_name = "DIR")]
        source_directories: Vec<PathBuf>,
        /// The row width [default: automatic].
        #[arg(long, value_name = "BYTES")]
        row_bytes: Option<u32>,
    },
    /// Download the format 2 table beside the running old mirror, so that the mirror restarts quickly.
    Mirror {
        /// The mirror's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments {
        Arguments::Publisher { config, source_directories, row_bytes } => {
            let (config, options) =
                (tpir_files::load_settings(&config)?, MigrationOptions { source_directories, row_bytes });
            let report = migrate_table(&config, &options, || block_on(fetch_existing_manifests(&config)))?;
            println!("{}", describe_migration(&report));
        }
        Arguments::Mirror { config } => {
            let config: tpir_mirror::Config = tpir_files::load_settings(&config)?;
            let version = block_on(tpir_migration::prepare_mirror(&config.node, &config.data_directory))?;
            println!("Downloaded version {version}. The mirror switches to it when it starts with this release.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub fn describe_migration(MigrationReport { source_path, source_version, manifest }: &MigrationReport) -> String {
    format!(
        "Migrated version {source_version} in {} to version {}: {} records, credentials included.",
        source_path.display(),
        manifest.version,
        manifest.matrices.records.record_count
    )
}

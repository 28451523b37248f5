//! Migrating a local cluster that release 0.1.0 created.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tpir_files::LockedFile;
use tpir_migration::{Format1Files, has_format_2_table};

use super::{Cluster, Process};
use crate::{MigrationOptions, MigrationReport, RoleConfig, migrate_table};

impl Cluster {
    /// Stops the cluster, and migrates the newest version on any of its disks into the first publisher. The other nodes
    /// copy that when they start. Does nothing if some node has a format 2 table, or none has format 1 data.
    pub fn migrate(&self, on_start: impl FnOnce()) -> Result<Option<MigrationReport>> {
        let configs = self.processes.iter().map(Process::load_config).collect::<Result<Vec<_>>>()?;
        if list_source_directories(&configs)?.is_empty() {
            return Ok(None);
        }
        let _lock = LockedFile::try_lock(File::open(&self.directory)?)
            .with_context(|| format!("another process is migrating {}", self.directory.display()))?;
        let source_directories = list_source_directories(&configs)?;
        if source_directories.is_empty() {
            return Ok(None);
        }
        for config in &configs {
            if let Some(path) = config.locate_high_water_mark()? {
                ensure!(
                    path.metadata().map_or(true, |metadata| metadata.len() == 0),
                    "every data directory is from before the migration, but {} shows that the migrated table was used. \
                     Restore a newer backup. To give up the later edits instead, delete all high-water marks and floor \
                     files",
                    path.display()
                );
            }
        }
        on_start();
        self.stop()?;
        let Some(RoleConfig::Publisher(config)) = configs.first() else { bail!("the first process is no publisher") };
        if !config.data_directory.exists() {
            tpir_publisher::initialize_data_directory(config)?;
        }
        let options = MigrationOptions { source_directories, row_bytes: None };
        migrate_table(config, &options, || Ok(Vec::new())).map(Some)
    }
}

/// Returns the data directories with format 1 data, or none if any has a format 2 table.
fn list_source_directories(configs: &[RoleConfig]) -> Result<Vec<PathBuf>> {
    let mut source_directories = Vec::new();
    for directory in configs.iter().filter_map(RoleConfig::get_data_directory) {
        if has_format_2_table(directory)? {
            return Ok(Vec::new());
        }
        source_directories.extend(Format1Files::find(directory)?.map(|_| directory.into()));
    }
    Ok(source_directories)
}

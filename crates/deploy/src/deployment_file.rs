//! The deployment file and its revision, which orders the changes that raise no root serial.
//!
//! The revision is in a comment, because nodes of release 0.3.1 reject an unknown key.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use tpir_protocol::deployment::Deployment;

use crate::file_names::DEPLOYMENT;
use crate::files::{FileMode, read_text, write_text};

const REVISION_PREFIX: &str = "# Revision: ";

pub(crate) struct DeploymentFile {
    pub deployment: Deployment,
    /// 0 if the file states none.
    pub revision: u64,
}

impl DeploymentFile {
    pub fn load(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        let revision = text.lines().find_map(|line| line.trim_start_matches('\u{feff}').strip_prefix(REVISION_PREFIX));
        let revision = revision.map_or(Ok(0), |revision| revision.trim().parse());
        let revision = revision.with_context(|| format!("the revision in {} is not a number", path.display()))?;
        Ok(Self { deployment: tpir_files::load_toml(path)?, revision })
    }

    /// Returns `None` if `path` does not exist.
    pub fn load_optional(path: &Path) -> Result<Option<Self>> {
        path.exists().then(|| Self::load(path)).transpose()
    }

    pub fn format_text(&self) -> Result<String> {
        let header = if self.revision == 0 { String::new() } else { format!("{REVISION_PREFIX}{}\n", self.revision) };
        Ok(header + &toml::to_string(&self.deployment)?)
    }
}

/// Replaces the file in the owner's `key_directory`. The revision is at least the Unix time in seconds, so that it also
/// rises after that directory has been restored from a backup.
pub(crate) fn write_next_revision(key_directory: &Path, deployment: &Deployment) -> Result<()> {
    let path = key_directory.join(DEPLOYMENT);
    let former_revision = DeploymentFile::load_optional(&path)?.map_or(0, |former| former.revision);
    let revision = former_revision.saturating_add(1).max(SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs());
    write_text(&path, &DeploymentFile { deployment: deployment.clone(), revision }.format_text()?, FileMode::Public)
}

//! A whole deployment on one machine, for trials, tests and benchmarks. It gives no privacy: one user runs all seven
//! operators.

mod layout;
mod lifecycle;
mod migration;
mod process;

use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::files::{FileMode, write_toml};

pub use layout::ClusterOptions;
pub use lifecycle::Launcher;
pub use process::Process;

/// Lists the processes. Written last, so its presence means that the directory is complete.
const CLUSTER_FILE: &str = "cluster.toml";

#[derive(Debug, Serialize, Deserialize)]
pub struct Cluster {
    #[serde(skip)]
    pub directory: PathBuf,
    pub processes: Vec<Process>,
    /// Keeps other new clusters from choosing this one's ports before its processes listen.
    #[serde(skip)]
    _port_reservation: Vec<UdpSocket>,
}

impl Cluster {
    pub fn exists(directory: &Path) -> bool {
        directory.join(CLUSTER_FILE).exists()
    }

    /// Records `processes`, whose node directories are in `directory`, as a cluster.
    pub(crate) fn save(directory: &Path, processes: Vec<Process>) -> Result<()> {
        let cluster = Self { directory: directory.into(), processes, _port_reservation: Vec::new() };
        write_toml(&directory.join(CLUSTER_FILE), &cluster, FileMode::Public)
    }

    pub fn open(directory: &Path) -> Result<Self> {
        ensure!(Self::exists(directory), "{} holds no cluster; `tpir cluster up` creates one", directory.display());
        let mut cluster: Self = tpir_files::load_toml(&directory.join(CLUSTER_FILE))?;
        cluster.directory = std::path::absolute(directory)?;
        for process in &mut cluster.processes {
            process.directory = cluster.directory.join(&process.name);
        }
        Ok(cluster)
    }
}

//! One file for each organisation, from which one command creates or updates its keys and all of its node directories.

mod directory;
mod node;
mod operator;
mod owner;
pub(crate) mod public_certificate;
mod relay;

use std::path::PathBuf;

use anyhow::{Result, ensure};

pub use directory::Change;
pub use operator::apply_operator_file;
pub use owner::apply_owner_file;

use crate::local::{Cluster, Process};

pub struct Outcome {
    nodes_directory: PathBuf,
    /// Empty while an operator lacks the deployment file.
    pub nodes: Vec<(Process, Change)>,
    /// What the user must do now, in sentences.
    pub next_steps: Vec<String>,
}

impl Outcome {
    /// Records the nodes as a local cluster, and returns it with only the nodes in `names`, or with all if that is empty.
    pub fn create_cluster(self, names: &[String]) -> Result<Cluster> {
        ensure!(!self.nodes.is_empty(), "no node can start without the deployment file");
        let mut processes = Vec::from_iter(self.nodes.into_iter().map(|(process, _)| process));
        let has_process = |processes: &[Process], name: &str| processes.iter().any(|process| process.name == name);
        for name in names {
            ensure!(has_process(&processes, name), "the file has no node named {name:?}");
        }
        let selected_names = Vec::from_iter(processes.iter().map(|process| process.name.clone()));
        let selected_names = if names.is_empty() { &selected_names } else { names };
        // A node that has left the file may still run, and must remain stoppable.
        if Cluster::exists(&self.nodes_directory) {
            let mut former_processes = Cluster::open(&self.nodes_directory)?.processes;
            former_processes.retain(|former| former.directory.exists() && !has_process(&processes, &former.name));
            processes.extend(former_processes);
        }
        Cluster::save(&self.nodes_directory, processes)?;
        let mut cluster = Cluster::open(&self.nodes_directory)?;
        cluster.processes.retain(|process| selected_names.contains(&process.name));
        Ok(cluster)
    }
}

fn get_default_key_directory() -> PathBuf {
    "keys".into()
}

fn get_default_nodes_directory() -> PathBuf {
    "nodes".into()
}

/// Keeps the first of equal values.
fn remove_duplicates(values: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut seen = std::collections::HashSet::new();
    values.into_iter().filter(|value| seen.insert(value.clone())).collect()
}

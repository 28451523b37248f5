//! Simulated power loss. A killed process keeps its page cache, so a kill alone cannot reveal a missing fsync.
//!
//! A preloaded library saves each file's contents at every fsync, and a power loss restores those contents.
//! Directory operations are treated as durable at once, and writes are never torn.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::state_files::read_state_files;
use crate::cluster::NodeProcess;

/// Makes the nodes that have a disk record their fsyncs from their next start. Builds the library in `directory`.
pub fn enable_tracking(nodes: &mut [NodeProcess], directory: &Path) -> Result<()> {
    let (source, library) = (directory.join("power_loss.c"), directory.join("power_loss.so"));
    fs::write(&source, include_str!("power_loss.c"))?;
    let status = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    ensure!(status.context("simulated power loss needs cc")?.success(), "cannot compile {}", source.display());
    for node in nodes.iter_mut().filter(|node| node.config.get_data_directory().is_some()) {
        fs::create_dir(get_durable_directory(node))?;
        node.preloaded_libraries.push(library.clone());
        node.environment.push(("TPIR_DURABLE_DIRECTORY", get_durable_directory(node)));
        mark_files_durable(node)?;
    }
    Ok(())
}

/// Treats the current contents of a stopped node's files as fsynced. Does nothing unless tracking is enabled.
pub fn mark_files_durable(node: &NodeProcess) -> Result<()> {
    if get_durable_directory(node).exists() {
        for (path, bytes) in read_state_files(node)? {
            let copy_path = get_copy_path(node, &path)?;
            let link_path = copy_path.with_extension("link");
            if !link_path.exists() {
                fs::hard_link(path, link_path)?;
            }
            fs::write(copy_path, bytes)?;
        }
    }
    Ok(())
}

/// Reverts each of a stopped node's files to its last fsync. A file that was never fsynced becomes empty.
pub fn discard_unsynced_writes(node: &NodeProcess) -> Result<()> {
    for (path, bytes) in read_state_files(node)? {
        let durable_bytes = match fs::read(get_copy_path(node, &path)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        // A power loss leaves the change time of a fsynced file as it is.
        if bytes != durable_bytes {
            fs::write(path, durable_bytes)?;
        }
    }
    Ok(())
}

fn get_durable_directory(node: &NodeProcess) -> PathBuf {
    node.layout.directory.join("durable")
}

fn get_copy_path(node: &NodeProcess, path: &Path) -> Result<PathBuf> {
    Ok(get_durable_directory(node).join(path.metadata()?.ino().to_string()))
}

//! Reads the files in which a node keeps its state.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::cluster::NodeProcess;

/// Lists `directory` recursively, in sorted order. Omits entries that a running node removes meanwhile.
pub fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path()).collect();
    paths.sort();
    paths.into_iter().flat_map(|path| [vec![path.clone()], list_paths(&path)].concat()).collect()
}

/// Lists the node's data directory, its contents, the high-water mark and the root document, as far as they exist.
pub fn list_state_paths(node: &NodeProcess) -> Result<Vec<PathBuf>> {
    let directory = node.get_data_directory()?;
    let mut paths = vec![node.get_high_water_mark_file()?, node.get_root_document_file()?, directory.into()];
    paths.retain(|path| path.exists());
    Ok([paths, list_paths(directory)].concat())
}

/// Returns the files of the node's data directory, its high-water mark and its root document.
pub fn read_state_files(node: &NodeProcess) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let mut files = read_files(node.get_data_directory()?);
    for path in [node.get_high_water_mark_file()?, node.get_root_document_file()?] {
        files.extend(fs::read(&path).ok().map(|bytes| (path, bytes)));
    }
    Ok(files)
}

pub fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    list_paths(directory).into_iter().filter_map(|path| fs::read(&path).ok().map(|bytes| (path, bytes))).collect()
}

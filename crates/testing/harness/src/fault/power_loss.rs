//! Simulated power loss. A killed process keeps its page cache, so a kill alone cannot reveal a missing fsync.
//!
//! A preloaded library saves each file's contents at every fsync, and a power loss restores those contents.
//! Directory operations are durable at once, except to [`undo_unsynced_entries`]. That needs a file system which does not
//! reuse the inode numbers of directories, such as tmpfs.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::RngExt;

use super::state_files::{list_state_paths, read_state_files};
use crate::cluster::NodeProcess;
use crate::random::SeededRng;

/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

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
        let mut listings = BTreeMap::<_, String>::new();
        for path in list_state_paths(node)? {
            let (parent, name) = path.parent().zip(path.file_name()).context("a state path has no parent")?;
            let line = format!("{} {}\n", path.metadata()?.ino(), name.display());
            listings.entry(get_listing_path(node, parent)?).or_default().push_str(&line);
        }
        listings.into_iter().try_for_each(|(path, listing)| fs::write(path, listing))?;
    }
    Ok(())
}

/// Reverts each of a stopped node's files to its last fsync. A file that was never fsynced becomes empty.
pub fn discard_unsynced_writes(node: &NodeProcess) -> Result<()> {
    replace_unsynced_files(node, |durable_bytes, _| durable_bytes)
}

/// Gives each sector of a stopped node's files, and each file's length, either its fsynced or its newest state.
pub fn tear_unsynced_writes(node: &NodeProcess, rng: &mut SeededRng) -> Result<()> {
    replace_unsynced_files(node, |mut torn_bytes, newest_bytes| {
        if rng.random() {
            torn_bytes.resize(newest_bytes.len(), 0);
        }
        for (sector, newest_sector) in torn_bytes.chunks_mut(SECTOR_BYTES).zip(newest_bytes.chunks(SECTOR_BYTES)) {
            if rng.random() {
                let length = sector.len().min(newest_sector.len());
                sector[..length].copy_from_slice(&newest_sector[..length]);
            }
        }
        torn_bytes
    })?;
    mark_files_durable(node)
}

/// Undoes each creation, renaming and deletion among a stopped node's files that no fsync of the directory has followed.
/// Returns the affected paths.
pub fn undo_unsynced_entries(node: &NodeProcess) -> Result<Vec<PathBuf>> {
    let paths = list_state_paths(node)?;
    let mut durable_inodes = BTreeMap::new();
    for directory in paths.iter().filter_map(|path| path.parent()) {
        durable_inodes.extend(read_listing(&get_listing_path(node, directory)?, directory)?);
    }
    let mut undone_paths = Vec::new();
    for path in paths.into_iter().rev() {
        let inode = path.metadata()?.ino();
        if durable_inodes.get(&path) == Some(&inode) {
            continue;
        }
        match durable_inodes.iter().find(|&(old_path, &old_inode)| old_inode == inode && !old_path.exists()) {
            Some((old_path, _)) if old_path.parent().is_some_and(Path::exists) => fs::rename(&path, old_path)?,
            _ if path.is_dir() => fs::remove_dir_all(&path)?,
            _ => fs::remove_file(&path)?,
        }
        let replaced_file =
            durable_inodes.get(&path).map(|inode| get_durable_directory(node).join(format!("{inode}.link")));
        if let Some(link_path) = replaced_file.filter(|link_path| link_path.exists()) {
            fs::hard_link(link_path, &path)?;
        }
        undone_paths.push(path);
    }
    let data_directory = node.get_data_directory()?;
    for (path, inode) in durable_inodes {
        if path.starts_with(data_directory) && !path.exists() && path.parent().is_some_and(Path::exists) {
            restore_entry(&get_durable_directory(node), &path, inode)?;
            undone_paths.push(path);
        }
    }
    Ok(undone_paths)
}

/// Recreates the deleted file or directory `inode` at `path`, unless it was never fsynced.
fn restore_entry(durable_directory: &Path, path: &Path, inode: u64) -> Result<()> {
    let [listing_path, link_path] =
        ["entries", "link"].map(|suffix| durable_directory.join(format!("{inode}.{suffix}")));
    if listing_path.exists() {
        fs::create_dir(path)?;
        for (entry_path, entry_inode) in read_listing(&listing_path, path)? {
            restore_entry(durable_directory, &entry_path, entry_inode)?;
        }
    } else if link_path.exists() {
        fs::hard_link(link_path, path)?;
    }
    Ok(())
}

/// Returns the path under `directory` and the inode number of each entry in the file `listing_path`.
fn read_listing(listing_path: &Path, directory: &Path) -> Result<Vec<(PathBuf, u64)>> {
    let listing = String::from_utf8(read_or_empty(listing_path)?)?;
    let entries =
        listing.lines().filter_map(|line| line.split_once(' ')).filter(|(_, name)| !matches!(*name, "." | ".."));
    entries.map(|(inode, name)| Ok((directory.join(name), inode.parse()?))).collect()
}

/// `choose_content` takes a file's fsynced and newest contents.
fn replace_unsynced_files(node: &NodeProcess, mut choose_content: impl FnMut(Vec<u8>, &[u8]) -> Vec<u8>) -> Result<()> {
    for (path, bytes) in read_state_files(node)? {
        let durable_bytes = read_or_empty(&get_copy_path(node, &path)?)?;
        // A power loss leaves the change time of a fsynced file as it is.
        if bytes != durable_bytes {
            fs::write(path, choose_content(durable_bytes, &bytes))?;
        }
    }
    Ok(())
}

fn read_or_empty(path: &Path) -> Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => Ok(result?),
    }
}

fn get_listing_path(node: &NodeProcess, directory: &Path) -> Result<PathBuf> {
    Ok(get_copy_path(node, directory)?.with_extension("entries"))
}

fn get_durable_directory(node: &NodeProcess) -> PathBuf {
    node.layout.directory.join("durable")
}

fn get_copy_path(node: &NodeProcess, path: &Path) -> Result<PathBuf> {
    Ok(get_durable_directory(node).join(path.metadata()?.ino().to_string()))
}

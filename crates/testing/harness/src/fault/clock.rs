//! Steps a node's wall clock with libfaketime. Its monotonic clocks stay true.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::cluster::NodeProcess;

/// A step takes effect within this time, because libfaketime caches the offset file for whole seconds.
pub const STEP_DELAY: Duration = Duration::from_millis(2500);

/// Makes `node` read its clock offset from a file from its next start.
pub fn enable_steps(node: &mut NodeProcess) -> Result<()> {
    let offset_file = get_offset_file(node);
    node.preloaded_libraries.push(find_library()?);
    node.environment.extend([
        ("FAKETIME_TIMESTAMP_FILE", offset_file),
        ("FAKETIME_CACHE_DURATION", "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ]);
    set_offset(node, 0)
}

pub fn set_offset(node: &NodeProcess, offset_seconds: i64) -> Result<()> {
    let temporary_path = get_offset_file(node).with_extension("tmp");
    fs::write(&temporary_path, format!("{offset_seconds:+}\n"))?;
    Ok(fs::rename(temporary_path, get_offset_file(node))?)
}

fn get_offset_file(node: &NodeProcess) -> PathBuf {
    node.layout.directory.join("clock-offset")
}

fn find_library() -> Result<PathBuf> {
    let multiarch_directory = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let directories = [&multiarch_directory, "/usr/lib64", "/usr/lib", "/usr/local/lib"];
    let mut paths = directories.iter().map(|directory| PathBuf::from(directory).join("faketime/libfaketimeMT.so.1"));
    paths.find(|path| path.exists()).context("clock steps need libfaketimeMT.so.1; install the libfaketime package")
}

//! Telling an ordinary restart from one with a Raft log that may have lost what the replica told the others.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use tpir_replication::{Evidence, LogSummary, run_blocking};
use tpir_store::Store;

use super::log_file;
use crate::first_start::describe_inode;

/// Names the inode of the log, and whether the high-water mark was complete, when the replica had last caught up.
const FILE_NAME: &str = "raft-origin";

pub struct LogOrigin {
    path: PathBuf,
    log_inode: String,
    may_have_lost_replies: AtomicBool,
}

impl LogOrigin {
    /// `log` and `store` must be as they were found on the disk. Blocks.
    pub fn check(data_directory: &Path, log: &LogSummary, store: &Store) -> Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let log_inode = describe_inode(&File::open(data_directory.join(log_file::FILE_NAME))?)?;
        let is_mark_complete = store.is_high_water_mark_complete();
        // A mark that was never complete shows nothing. Release 0.3.0 wrote no file.
        let is_original = fs::read(&path).map_or(is_mark_complete, |origin| {
            [false, is_mark_complete].iter().any(|&was_complete| origin == encode_origin(&log_inode, was_complete))
        });
        let Evidence { head, high_water_mark } = Evidence::from(store);
        let stored_version = log.logged_version.max(head.map_or(0, |head| head.version));
        let is_behind_mark = high_water_mark.is_some_and(|mark| mark.version > stored_version);
        // The replica writes entry 0 by itself.
        let is_empty = log.last_entry.index == 0;
        let may_have_lost_replies = is_empty || !is_original || is_behind_mark;
        if may_have_lost_replies {
            // Catching up removes these signs before the log has reached the vote bound.
            write_origin(&path, &[])?;
        }
        Ok(Self { path, log_inode, may_have_lost_replies: may_have_lost_replies.into() })
    }

    pub fn may_have_lost_replies(&self) -> bool {
        self.may_have_lost_replies.load(Ordering::SeqCst)
    }

    /// Durably records that the log has reached the vote bound, so nothing that it has lost matters.
    pub async fn record_catch_up(&self, store: &Store) -> Result<()> {
        let (path, origin) = (self.path.clone(), encode_origin(&self.log_inode, store.is_high_water_mark_complete()));
        run_blocking(move || write_origin(&path, &origin)).await?;
        self.may_have_lost_replies.store(false, Ordering::SeqCst);
        Ok(())
    }
}

fn write_origin(path: &Path, origin: &[u8]) -> Result<()> {
    if fs::read(path).is_ok_and(|stored| stored == origin) {
        return Ok(());
    }
    tpir_files::replace_file(path, tpir_files::DEFAULT_MODE, |file| file.write_all(origin))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn encode_origin(log_inode: &str, is_mark_complete: bool) -> Vec<u8> {
    format!("{log_inode}{is_mark_complete}\n").into_bytes()
}

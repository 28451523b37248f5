//! Properties of a file that no copy can reproduce.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// The time that one write may take until it is repeated with a later `max_change_time`.
const WRITE_MARGIN: Duration = Duration::from_millis(100);

/// A copy to a new file changes the inode number or the birth time. A copy over the original keeps both, but sets the
/// change time, which also covers file systems that reuse inode numbers and have no birth time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileIdentity {
    inode: u64,
    birth_time: Option<Duration>,
    /// An upper bound, since writing the identity to its file sets the change time.
    max_change_time: Duration,
}

impl FileIdentity {
    /// Calls `write`, which stores its argument in `file`, until that argument describes `file`.
    pub fn write_to(file: &File, mut write: impl FnMut(Self) -> io::Result<()>) -> io::Result<()> {
        let (mut current, mut margin) = (Self::read_from(file)?, WRITE_MARGIN);
        loop {
            // A network file system has a clock of its own.
            let now = current.max_change_time.max(get_unix_time(SystemTime::now()));
            let identity = Self { max_change_time: now + margin, ..current };
            write(identity)?;
            current = Self::read_from(file)?;
            if current.max_change_time <= identity.max_change_time {
                return Ok(());
            }
            margin *= 2;
        }
    }

    /// Returns whether `file` is the one that this identity was written to, and has not changed since.
    pub fn describes(self, file: &File) -> io::Result<bool> {
        let current = Self::read_from(file)?;
        Ok((current.inode, current.birth_time) == (self.inode, self.birth_time)
            && current.max_change_time <= self.max_change_time)
    }

    fn read_from(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self {
            inode: metadata.ino(),
            birth_time: metadata.created().ok().map(get_unix_time),
            max_change_time: Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32),
        })
    }
}

fn get_unix_time(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}

//! Properties of a file that no copy can reproduce.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use serde::{Deserialize, Serialize};

use crate::checksum::{decode_checked, encode_checked};

/// The time that one write may take until it is repeated with a later `max_change_time`.
const WRITE_MARGIN: Duration = Duration::from_millis(100);
const ATTRIBUTE_NAME: &str = "user.tpir";

/// A copy to a new file changes the inode number or the birth time. A copy over the original keeps both, but sets the
/// change time, which also covers file systems that reuse inode numbers and have no birth time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileIdentity {
    inode: u64,
    birth_time: Option<Duration>,
    /// An upper bound, since writing the identity to its file sets the change time.
    max_change_time: Duration,
}

/// The file's newest change by its owner, in an extended attribute.
///
/// A power loss can keep the change time of a write and lose its data. The attribute is metadata like the change time and
/// is set first, so it survives whenever that does, with no fsync of its own.
#[derive(Serialize, Deserialize)]
struct OwnChange {
    max_change_time: Duration,
    /// Content with a lower number had been durably replaced before the change.
    min_sequence_number: u64,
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

    /// Lets the identities of the contents from `min_sequence_number` on describe `file` as long as this one does.
    ///
    /// Without extended attributes, it does nothing, and a power loss during a write makes the file count as a copy.
    pub fn record_own_change(self, file: &File, min_sequence_number: u64) {
        let change = OwnChange { max_change_time: self.max_change_time, min_sequence_number };
        let _ = fsetxattr(file, ATTRIBUTE_NAME, &encode_checked(&change), XattrFlags::empty());
    }

    /// Returns whether `file` is the one that this identity was written to, with the content `sequence_number`, and has
    /// had no change since but a write by its owner that never completed.
    pub fn describes(self, file: &File, sequence_number: u64) -> io::Result<bool> {
        let (current, mut buffer) = (Self::read_from(file)?, [0; 64]);
        let length = fgetxattr(file, ATTRIBUTE_NAME, &mut buffer).ok();
        let max_change_time = match length.and_then(|length| decode_checked::<OwnChange>(&buffer[..length]).ok()) {
            Some(change) if sequence_number < change.min_sequence_number => return Ok(false),
            Some(change) => self.max_change_time.max(change.max_change_time),
            None => self.max_change_time,
        };
        Ok((current.inode, current.birth_time) == (self.inode, self.birth_time)
            && current.max_change_time <= max_change_time)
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

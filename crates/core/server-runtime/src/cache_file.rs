//! A file that a process can do without, so that a failed or hung write must not stop it.

use std::io::Write;
use std::path::PathBuf;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use tpir_files::{DEFAULT_MODE, replace_file};

const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

/// Sends each content, with a signal for the end of its write, to a thread that writes them in order.
pub(crate) struct CacheFile(Sender<(Vec<u8>, Sender<()>)>);

impl CacheFile {
    pub fn new(path: PathBuf) -> Self {
        Self::with_writer(move |bytes| {
            if let Err(error) = replace_file(&path, DEFAULT_MODE, |file| file.write_all(&bytes)) {
                tracing::warn!(%error, ?path, "cannot store the root document");
            }
        })
    }

    fn with_writer(write_bytes: impl Fn(Vec<u8>) + Send + 'static) -> Self {
        let (sender, receiver) = channel::<(Vec<u8>, Sender<()>)>();
        std::thread::spawn(move || {
            for (bytes, completion) in receiver {
                write_bytes(bytes);
                _ = completion.send(());
            }
        });
        Self(sender)
    }

    /// Blocks until the write has ended, or for [`WRITE_TIMEOUT`]. The write continues after that.
    pub fn replace_content(&self, bytes: Vec<u8>) {
        let (sender, completion) = channel();
        if self.0.send((bytes, sender)).is_err() || completion.recv_timeout(WRITE_TIMEOUT).is_err() {
            tracing::warn!(timeout = ?WRITE_TIMEOUT, "the write of the root document has not completed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hung_write_blocks_no_caller_and_completes_in_order() {
        let (sender, writes) = std::sync::mpsc::sync_channel(0);
        let file = CacheFile::with_writer(move |bytes| sender.send(bytes).unwrap());
        [1, 2].into_iter().for_each(|byte| file.replace_content(vec![byte]));
        drop(file);
        assert_eq!(Vec::from_iter(writes), [[1], [2]]);
    }
}

//! The newest manifest that a node has ever stored, in a file outside its data directory. A data directory that is
//! behind this file has been restored from a backup, erased or damaged.
//!
//! The file has two slots that are written alternately, so an update needs one fsync and a torn write loses only itself.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tpir_table::SignedManifest;

use crate::checksum::{decode_checked, encode_checked};
use crate::data_directory::sync_directory;
use crate::store::TableIdentity;
use crate::{Result, StoreError};

const SLOT_BYTES: usize = 4096;
const SLOT_COUNT: usize = 2;
const FILE_NAME: &str = "high-water-mark";
/// The systemd units set it, because they can write to no other directory outside the data directory.
const STATE_DIRECTORY_VARIABLE: &str = "TPIR_STATE_DIRECTORY";

pub(crate) struct HighWaterMark {
    /// Holds the exclusive lock.
    file: File,
    /// Held during a write.
    next_slot_index: Mutex<usize>,
    manifest: Mutex<Option<SignedManifest>>,
}

/// Returns `configured_path`, or else a file in `$TPIR_STATE_DIRECTORY`, or else a file beside `data_directory`.
pub fn locate_high_water_mark(configured_path: Option<&Path>, data_directory: &Path) -> io::Result<PathBuf> {
    Ok(match (configured_path, std::env::var_os(STATE_DIRECTORY_VARIABLE)) {
        (Some(path), _) => path.into(),
        (None, Some(directory)) => Path::new(&directory).join(FILE_NAME),
        (None, None) => std::path::absolute(data_directory)?.with_added_extension(FILE_NAME),
    })
}

impl HighWaterMark {
    /// Creates the file if it is absent. A file without a valid slot holds no manifest.
    pub fn open(path: &Path, data_directory: &Path, identity: TableIdentity) -> Result<Self> {
        let create_error = |reason: String| StoreError::HighWaterMark { path: path.into(), reason };
        let (file, bytes) = read_locked_file(path, data_directory).map_err(|error| create_error(error.to_string()))?;
        let slots = bytes.chunks(SLOT_BYTES).enumerate();
        let slots = slots.filter_map(|(slot_index, slot)| Some((slot_index, decode_slot(slot)?)));
        let (next_slot_index, manifest) = match slots.max_by_key(|(_, manifest)| manifest.get_unverified().version) {
            Some((slot_index, manifest)) => {
                identity.verify_manifest(&manifest).map_err(|error| create_error(error.to_string()))?;
                ((slot_index + 1) % SLOT_COUNT, Some(manifest))
            }
            None if bytes.is_empty() => (0, None),
            None => {
                tracing::error!(path = %path.display(), "the high-water mark is damaged and will be rewritten");
                (0, None)
            }
        };
        Ok(Self { file, next_slot_index: next_slot_index.into(), manifest: manifest.into() })
    }

    /// Does not block.
    pub fn get_manifest(&self) -> Option<SignedManifest> {
        self.manifest.lock().clone()
    }

    /// Durably stores `manifest` if its version is the highest so far.
    pub fn raise_to(&self, manifest: &SignedManifest) -> io::Result<()> {
        let mut slot_index = self.next_slot_index.lock();
        let version = manifest.get_unverified().version;
        if self.get_manifest().is_none_or(|current| current.get_unverified().version < version) {
            self.file.write_all_at(&encode_slot(manifest), (*slot_index * SLOT_BYTES) as u64)?;
            self.file.sync_data()?;
            *slot_index = (*slot_index + 1) % SLOT_COUNT;
            *self.manifest.lock() = Some(manifest.clone());
        }
        Ok(())
    }
}

fn read_locked_file(path: &Path, data_directory: &Path) -> io::Result<(File, Vec<u8>)> {
    let directory = std::path::absolute(path)?.with_file_name("").canonicalize()?;
    if directory.starts_with(data_directory.canonicalize()?) {
        return Err(io::Error::other("it is inside the data directory"));
    }
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.try_lock().map_err(|error| io::Error::other(format!("another node may be using it: {error}")))?;
    if file.metadata()?.len() > (SLOT_COUNT * SLOT_BYTES) as u64 {
        return Err(io::Error::other("it is too large to be a high-water mark"));
    }
    file.sync_all()?;
    sync_directory(&directory)?;
    let mut bytes = Vec::new();
    (&file).read_to_end(&mut bytes)?;
    Ok((file, bytes))
}

/// A slot is a 16-bit length, the manifest with its checksum, and zeros.
fn encode_slot(manifest: &SignedManifest) -> Vec<u8> {
    let content = encode_checked(manifest);
    let mut slot = [&(content.len() as u16).to_le_bytes()[..], &content].concat();
    assert!(slot.len() <= SLOT_BYTES, "a manifest of {} bytes does not fit in a slot", content.len());
    slot.resize(SLOT_BYTES, 0);
    slot
}

fn decode_slot(slot: &[u8]) -> Option<SignedManifest> {
    let (length, content) = slot.split_first_chunk()?;
    decode_checked(content.get(..u16::from_le_bytes(*length).into())?).ok()
}

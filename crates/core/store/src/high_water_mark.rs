//! The newest manifest and acknowledgment that a node has ever stored, in a file outside its data directory. A data
//! directory that is behind this file has been restored from a backup, erased or damaged.
//!
//! The mark is *complete* if the node has never held a newer version. A new file is not, nor is a copy.
//!
//! The file has two slots that are written alternately, so an update needs one fsync and a torn write loses only itself.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tpir_files::{LockedFile, STATE_DIRECTORY_VARIABLE, sync_directory};
use tpir_table::{Acknowledgment, ManifestVerifier, SignedManifest, TableError, VerifiedManifest};

use crate::checksum::{decode_checked, encode_checked};
use crate::error::is_unreadable_sector;
use crate::file_identity::FileIdentity;
use crate::{Result, StoreError};

const SLOT_BYTES: usize = 4096;
const SLOT_COUNT: usize = 2;
const FILE_NAME: &str = "high-water-mark";

pub(crate) struct HighWaterMark {
    file: LockedFile,
    /// The index and the sequence number of the next slot. Held during a write.
    next_slot: Mutex<(usize, u64)>,
    content: Mutex<Content>,
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Content {
    pub manifest: Option<VerifiedManifest>,
    pub acknowledgment: Option<Acknowledgment>,
    pub is_complete: bool,
}

/// Follows the manifest in a slot. Release 0.2.0 writes none, and ignores it.
#[derive(Default, Serialize, Deserialize)]
struct Trailer {
    sequence_number: u64,
    acknowledgment: Option<Acknowledgment>,
    /// `None` unless the mark is complete.
    identity: Option<FileIdentity>,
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
    pub fn open(path: &Path, data_directory: &Path, verifier: &ManifestVerifier) -> Result<Self> {
        let create_error = |reason: String| StoreError::HighWaterMark { path: path.into(), reason };
        let (file, bytes) = read_locked_file(path, data_directory).map_err(|error| create_error(error.to_string()))?;
        let slots = bytes.chunks(SLOT_BYTES).enumerate();
        let slots = slots.filter_map(|(slot_index, slot)| Some((slot_index, decode_slot(slot)?)));
        let is_disowned = |signed: &SignedManifest| verifier.is_disowned(signed);
        let slots = slots.filter(|(_, (manifest, _))| !manifest.as_ref().is_some_and(is_disowned));
        let newest_slot = slots.max_by_key(|(_, (manifest, trailer))| {
            (manifest.as_ref().map(SignedManifest::get_claimed_version), trailer.sequence_number)
        });
        let Some((slot_index, (manifest, trailer))) = newest_slot else {
            if !bytes.is_empty() {
                tracing::error!(path = %path.display(), "the high-water mark is damaged and will be rewritten");
            }
            return Ok(Self { file, next_slot: Mutex::default(), content: Mutex::default() });
        };
        let manifest = manifest.map(|manifest| verifier.verify_stored(&manifest)).transpose();
        let manifest = manifest.map_err(|error| match error {
            TableError::UnknownSigningKey { .. } => error.into(),
            _ => create_error(error.to_string()),
        })?;
        let is_complete =
            trailer.identity.map_or(Ok(false), |identity| identity.describes(&file, trailer.sequence_number))?;
        if trailer.identity.is_some() && !is_complete {
            tracing::warn!(path = %path.display(), "the high-water mark was copied or changed; the disk counts as lost");
        }
        let acknowledgment = trailer.acknowledgment.filter(|acknowledgment| acknowledgment.verify(verifier).is_ok());
        Ok(Self {
            file,
            next_slot: ((slot_index + 1) % SLOT_COUNT, trailer.sequence_number + 1).into(),
            content: Content { manifest, acknowledgment, is_complete }.into(),
        })
    }

    /// Does not block.
    pub fn get_content(&self) -> Content {
        self.content.lock().clone()
    }

    pub fn wait_for_write(&self) {
        drop(self.next_slot.lock());
    }

    /// Durably stores `manifest` if its version is the highest so far.
    pub fn raise_to(&self, manifest: &VerifiedManifest) -> io::Result<()> {
        self.update_content(|content| {
            if content.manifest.as_ref().is_none_or(|current| current.version < manifest.version) {
                content.manifest = Some(manifest.clone());
            }
        })
    }

    /// Exposes the result of `update` once it is durable. Writes nothing if the content stays the same.
    pub fn update_content(&self, update: impl FnOnce(&mut Content)) -> io::Result<()> {
        self.update_content_with(update, |slot, offset| self.file.write_all_at(slot, offset))
    }

    fn update_content_with(
        &self,
        update: impl FnOnce(&mut Content),
        write_slot: impl Fn(&[u8], u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut next_slot = self.next_slot.lock();
        let ((slot_index, sequence_number), mut content) = (*next_slot, self.get_content());
        update(&mut content);
        if content == self.get_content() {
            return Ok(());
        }
        // The previous slot stays complete if this write is lost, but never becomes so.
        let min_sequence_number = sequence_number.saturating_sub(self.get_content().is_complete.into());
        FileIdentity::write_to(&self.file, |identity| {
            identity.record_own_change(&self.file, min_sequence_number);
            let identity = content.is_complete.then_some(identity);
            let trailer = Trailer { sequence_number, acknowledgment: content.acknowledgment, identity };
            let slot = encode_slot(content.manifest.as_ref().map(VerifiedManifest::signed), &trailer);
            write_slot(&slot, (slot_index * SLOT_BYTES) as u64)
        })?;
        self.file.sync_data()?;
        FileIdentity::write_to(&self.file, |identity| {
            identity.record_own_change(&self.file, sequence_number);
            Ok(())
        })?;
        *next_slot = ((slot_index + 1) % SLOT_COUNT, sequence_number + 1);
        *self.content.lock() = content;
        Ok(())
    }
}

fn read_locked_file(path: &Path, data_directory: &Path) -> io::Result<(LockedFile, Vec<u8>)> {
    let directory = std::path::absolute(path)?.with_file_name("").canonicalize()?;
    if directory.starts_with(data_directory.canonicalize()?) {
        return Err(io::Error::other("it is inside the data directory"));
    }
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let file = LockedFile::try_lock(file)
        .map_err(|error| io::Error::other(format!("another node may be using it: {error}")))?;
    let file_bytes = file.metadata()?.len();
    if file_bytes > (SLOT_COUNT * SLOT_BYTES) as u64 {
        return Err(io::Error::other("it is too large to be a high-water mark"));
    }
    file.sync_all()?;
    sync_directory(&directory)?;
    let mut bytes = vec![0; file_bytes as usize];
    for (slot_index, slot) in bytes.chunks_mut(SLOT_BYTES).enumerate() {
        match file.read_exact_at(slot, (slot_index * SLOT_BYTES) as u64) {
            Err(error) if is_unreadable_sector(&error) => slot.fill(0),
            result => result?,
        }
    }
    Ok((file, bytes))
}

/// A slot is two fields and zeros. A field is a 16-bit length and a value with its checksum, or the length 0.
fn encode_slot(manifest: Option<&SignedManifest>, trailer: &Trailer) -> Vec<u8> {
    let mut slot = Vec::with_capacity(SLOT_BYTES);
    for field in [manifest.map(encode_checked).unwrap_or_default(), encode_checked(trailer)] {
        slot.extend((field.len() as u16).to_le_bytes());
        slot.extend(field);
    }
    assert!(slot.len() <= SLOT_BYTES, "{} bytes do not fit in a slot", slot.len());
    slot.resize(SLOT_BYTES, 0);
    slot
}

/// Returns `None` if the slot is damaged or unused.
fn decode_slot(mut slot: &[u8]) -> Option<(Option<SignedManifest>, Trailer)> {
    let (manifest, trailer) = (decode_field(&mut slot)?, decode_field(&mut slot)?);
    (manifest.is_some() || trailer.is_some()).then(|| (manifest, trailer.unwrap_or_default()))
}

fn decode_field<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<Option<T>> {
    let length = u16::from_le_bytes(bytes.split_off(..2)?.try_into().ok()?);
    let field = bytes.split_off(..usize::from(length))?;
    if field.is_empty() { Some(None) } else { decode_checked(field).ok().map(Some) }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tpir_fixtures::table::{get_verifier, sign_acknowledgment};

    use super::*;

    /// Returns the acknowledged version of a mark and whether it is complete, after `prepare` and then a power loss that
    /// keeps `kept_bytes` of the next update.
    fn lose_power_during_update(kept_bytes: usize, prepare: impl FnOnce(&Path)) -> (u64, bool) {
        let [directory, data_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = directory.path().join(FILE_NAME);
        let open_mark = || HighWaterMark::open(&path, data_directory.path(), &get_verifier()).unwrap();
        for version in [2, 3] {
            let acknowledgment = Some(sign_acknowledgment(version));
            let content = Content { manifest: None, acknowledgment, is_complete: true };
            open_mark().update_content(|current| *current = content).unwrap();
        }
        // Exceeds the margin of a slow write.
        std::thread::sleep(Duration::from_millis(1000));
        prepare(&path);
        let mark = open_mark();
        let write_part = |slot: &[u8], offset| {
            mark.file.write_all_at(&slot[..kept_bytes], offset)?;
            Err(io::Error::other("the power is lost"))
        };
        let update = |content: &mut Content| content.acknowledgment = Some(sign_acknowledgment(4));
        assert!(mark.update_content_with(update, write_part).is_err());
        drop(mark);
        let content = open_mark().get_content();
        (content.acknowledgment.unwrap().version, content.is_complete)
    }

    #[test]
    fn a_lost_or_torn_update_leaves_the_mark_as_it_was() {
        // The first byte of a slot without a manifest never changes.
        assert_eq!([1, 50].map(|kept_bytes| lose_power_during_update(kept_bytes, |_| ())), [(3, true); 2]);
        let overwrite_file = |path: &Path| std::fs::write(path, std::fs::read(path).unwrap()).unwrap();
        assert_eq!(lose_power_during_update(1, overwrite_file), (3, false));
    }
}

//! The values of the version log.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use tpir_table::{
    Hash, MatrixChange, MatrixId, MatrixMetadata, PerMatrix, SignedManifest, TableChange, Transition, VersionRecord,
};

use crate::checksum::encode_checked;
use crate::{Position, Result, StoreError};

/// The version or draft that the first entry changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub manifest: SignedManifest,
    pub metadata: PerMatrix<MatrixMetadata>,
}

/// A version without its patches, which are in the entry's payload.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub version: u64,
    pub manifest_hash: Hash,
    pub previous_hash: Hash,
    pub manifest: SignedManifest,
    /// Has no row patches.
    pub change: TableChange,
    pub rows: PerMatrix<Vec<LoggedRow>>,
    payload_bytes: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LoggedRow {
    pub row_index: u32,
    pub leaf: Hash,
    pub patch: Extent,
    /// The whole patched row.
    pub image: Option<Extent>,
}

/// A byte range of an entry's payload.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub start: u32,
    pub end: u32,
}

impl Checkpoint {
    pub fn advance(&mut self, entry: &Entry) -> Result<()> {
        self.manifest = entry.manifest.clone();
        for (matrix, change) in entry.change.matrices.iter() {
            self.metadata[matrix].apply(&change.metadata_diff).map_err(StoreError::from_damage)?;
        }
        Ok(())
    }
}

impl Entry {
    /// Returns the entry and the payload for `record`, whose patches produce `transition`.
    pub fn encode(
        record: &VersionRecord,
        transition: &Transition,
        needs_image: impl Fn(MatrixId, u32) -> bool,
    ) -> (Self, Vec<u8>) {
        let mut payload = Vec::new();
        let mut push_value = |bytes: Vec<u8>| {
            let start = payload.len() as u32;
            payload.extend_from_slice(&bytes);
            Extent { start, end: payload.len() as u32 }
        };
        let VersionRecord { manifest, change } = record;
        let rows = PerMatrix::from_fn(|matrix| {
            let rows = std::iter::zip(&change.matrices[matrix].row_patches, &transition.matrices[matrix].rows);
            Vec::from_iter(rows.map(|(patch, row)| LoggedRow {
                row_index: row.row_index,
                leaf: row.new_leaf,
                patch: push_value(encode_checked(patch)),
                image: needs_image(matrix, row.row_index).then(|| push_value(encode_checked(Bytes::new(&row.new_row)))),
            }))
        });
        let matrices = change.matrices.each_ref().map(|change| MatrixChange {
            geometry: change.geometry,
            metadata_diff: change.metadata_diff.clone(),
            row_patches: Vec::new(),
        });
        let entry = Self {
            version: manifest.version,
            manifest_hash: manifest.hash(),
            previous_hash: manifest.previous_hash,
            manifest: manifest.signed().clone(),
            change: TableChange {
                max_value_bytes: change.max_value_bytes,
                matrices,
                requests: change.requests.clone(),
            },
            rows,
            payload_bytes: payload.len() as u32,
        };
        (entry, payload)
    }

    pub fn get_position(&self) -> Position {
        Position { version: self.version, manifest_hash: self.manifest_hash }
    }

    /// Returns the approximate stored size, payload included.
    pub fn estimate_bytes(&self) -> u64 {
        let pages = self.change.matrices.values().filter_map(|change| change.metadata_diff.public_page.as_ref());
        let byte_count = size_of::<Self>()
            + self.manifest.as_bytes().len()
            + size_of_val(&*self.change.requests)
            + self.rows.values().map(|rows| size_of_val(&**rows)).sum::<usize>()
            + pages.map(|page| page.byte_count()).sum::<usize>();
        byte_count as u64 + u64::from(self.payload_bytes)
    }
}

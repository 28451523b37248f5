//! The public part of a matrix.

use serde::{Deserialize, Serialize};

use crate::{Blob, Dictionary, Directory, DirectoryDiff, MatrixManifest, Record, TableError, find_record};

/// What a client downloads before it queries a matrix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatrixMetadata {
    pub directory: Directory,
    /// Constant within a layout.
    pub dictionary: Dictionary,
    /// Data that every reader of the matrix needs, such as the top of the search index.
    pub public_page: Blob,
}

/// The change of a [`MatrixMetadata`] in one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataDiff {
    pub directory_diff: DirectoryDiff,
    /// `None` if the page is unchanged.
    pub public_page: Option<Blob>,
}

impl MatrixMetadata {
    /// Checks that `manifest` commits to this, and that the directory maps every key to a row of the matrix.
    pub fn verify(&self, manifest: &MatrixManifest) -> Result<(), TableError> {
        manifest.verify_directory(&self.directory)?;
        if self.dictionary.as_blob().compute_hash() != manifest.dictionary_hash {
            return Err(TableError::MatrixMismatch("dictionary"));
        }
        if self.public_page.compute_hash() != manifest.public_page_hash {
            return Err(TableError::MatrixMismatch("public page"));
        }
        Ok(())
    }

    /// On error, nothing changes.
    pub fn apply(&mut self, diff: &MetadataDiff) -> Result<(), TableError> {
        self.directory.apply(&diff.directory_diff)?;
        if let Some(public_page) = &diff.public_page {
            self.public_page = public_page.clone();
        }
        Ok(())
    }

    /// Returns the record with `key`, which must not be secret. `read_row` returns a row of the same version.
    pub fn read_record<E: From<TableError>>(
        &self,
        key: &[u8],
        read_row: impl FnOnce(u32) -> Result<Vec<u8>, E>,
    ) -> Result<Option<Record>, E> {
        let row = read_row(self.directory.locate_variable_time(key))?;
        Ok(find_record(&row, key)?.map(|record| self.dictionary.decode_record(record)).transpose()?)
    }
}

impl MatrixManifest {
    /// Returns whether both commit to the same [`MatrixMetadata`], as versions do whose edits moved no record.
    pub fn has_same_metadata(&self, other: &Self) -> bool {
        (self.directory_hash, self.dictionary_hash, self.public_page_hash)
            == (other.directory_hash, other.dictionary_hash, other.public_page_hash)
    }

    /// Checks that `directory` is this version's, and that it maps every key to a row of the matrix.
    pub fn verify_directory(&self, directory: &Directory) -> Result<(), TableError> {
        if directory.compute_hash() != self.directory_hash {
            return Err(TableError::MatrixMismatch("directory"));
        }
        if directory.row_count() as usize > self.geometry.row_count() {
            return Err(TableError::MalformedDirectory("row_count exceeds the geometry's"));
        }
        Ok(())
    }
}

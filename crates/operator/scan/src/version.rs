//! One verified version with its metadata.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};
use tpir_table::{MatrixMetadata, MetadataDiff, PackedDirectory, PerMatrix, VerifiedManifest};

/// Versions that leave a matrix's metadata unchanged share it.
pub(crate) struct Metadata {
    pub content: MatrixMetadata,
    packed_directory: OnceLock<PackedDirectory>,
}

impl Metadata {
    pub fn get_packed_directory(&self) -> &PackedDirectory {
        self.packed_directory.get_or_init(|| self.content.directory.pack())
    }
}

/// A version or draft whose signature and metadata have been verified.
pub(crate) struct Version {
    pub manifest: VerifiedManifest,
    pub metadata: PerMatrix<Arc<Metadata>>,
}

impl Version {
    pub fn new(manifest: VerifiedManifest, metadata: PerMatrix<MatrixMetadata>) -> Result<Self> {
        let metadata = metadata.try_map(|matrix, content| {
            content.verify(&manifest.matrices[matrix])?;
            anyhow::Ok(Arc::new(Metadata { content, packed_directory: OnceLock::new() }))
        })?;
        Ok(Self { manifest, metadata })
    }

    /// The successor of a draft names the version that precedes it, not the draft. The roots tie it to the draft.
    pub fn create_successor(&self, manifest: VerifiedManifest, diffs: PerMatrix<&MetadataDiff>) -> Result<Self> {
        let current = &self.manifest;
        ensure!(
            (current.is_draft || manifest.previous_hash == current.hash())
                && manifest.version > current.version
                && manifest.matrices.iter().all(|(id, next)| next.geometry.contains(current.matrices[id].geometry)),
            "version {} is not a successor of version {}",
            manifest.version,
            current.version
        );
        let metadata = diffs.try_map(|matrix, diff| {
            let [old, new] = [current, &manifest].map(|manifest| &manifest.matrices[matrix]);
            if old.has_same_metadata(new) {
                return Ok(self.metadata[matrix].clone());
            }
            let mut content = self.metadata[matrix].content.clone();
            content.apply(diff)?;
            content.verify(new)?;
            anyhow::Ok(Arc::new(Metadata { content, packed_directory: OnceLock::new() }))
        })?;
        Ok(Self { manifest, metadata })
    }
}

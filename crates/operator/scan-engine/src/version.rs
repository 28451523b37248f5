//! What the engine needs of a manifest.

use tpir_table::{GROUP_ROW_COUNT, Geometry, Hash, MatrixId, MatrixManifest, VerifiedManifest};

/// One version of one matrix.
#[derive(Clone, Copy, Debug)]
pub struct MatrixVersion {
    pub version: u64,
    pub geometry: Geometry,
    pub roots: [Hash; GROUP_ROW_COUNT],
}

impl MatrixVersion {
    pub fn new(manifest: &VerifiedManifest, matrix: MatrixId) -> Self {
        let MatrixManifest { geometry, roots, .. } = manifest.matrices[matrix];
        Self { version: manifest.version, geometry, roots }
    }
}

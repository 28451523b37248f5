//! What the engine needs of a manifest.

use tpir_table::{Geometry, Hash, Manifest};

/// One version of one matrix. The caller has verified the manifest that it comes from.
#[derive(Clone, Copy, Debug)]
pub struct MatrixVersion {
    pub version: u64,
    pub geometry: Geometry,
    pub roots: [Hash; 2],
}

impl From<&Manifest> for MatrixVersion {
    fn from(&Manifest { version, geometry, roots, .. }: &Manifest) -> Self {
        Self { version, geometry, roots }
    }
}

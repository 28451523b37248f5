//! A signed table without records, whose every correct answer is zero.

use tpir_table::{
    DEFAULT_MAX_VALUE_BYTES, Directory, Geometry, LayoutId, Manifest, ManifestSigner, MatrixMetadata, MatrixSize,
    MatrixState, OPEN_SEPARATOR, PerMatrix, SigningKey, TableError, TableId, VerifiedManifest,
};

pub const TABLE_ID: TableId = TableId([1; 16]);

/// The geometry is that of `record_count` incompressible records of `value_bytes`.
pub fn create_empty_table(
    signing_key: &SigningKey,
    record_count: u64,
    value_bytes: u32,
) -> Result<(VerifiedManifest, MatrixMetadata), TableError> {
    let geometry = Geometry::choose(MatrixSize::from_uniform_records(record_count, 10, value_bytes), None)?;
    let directory = Directory::new([0; 32], vec![OPEN_SEPARATOR; geometry.row_count()])?;
    let metadata = MatrixMetadata { directory, dictionary: Default::default(), public_page: Default::default() };
    let state = MatrixState::create(geometry, 0, 0, metadata.clone(), &[])?;
    let matrices = PerMatrix::from_fn(|_| state.manifest().clone());
    let manifest = Manifest::create_genesis(TABLE_ID, LayoutId([0; 16]), DEFAULT_MAX_VALUE_BYTES, matrices);
    Ok((ManifestSigner::new(signing_key.clone()).sign(manifest)?, metadata))
}

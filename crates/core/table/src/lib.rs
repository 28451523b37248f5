//! The table's data formats: records, rows, key directories, Merkle trees, manifests and versions.
//!
//! This crate performs no I/O and builds for WebAssembly. `docs/protocol.md` specifies the byte layouts.

mod acknowledgment;
mod blob;
mod compression;
mod constant_time;
mod declaration;
mod dictionary;
mod directory;
mod error;
mod fixed_bytes;
mod geometry;
mod manifest;
mod matrix;
mod matrix_state;
mod merkle;
mod metadata;
mod parallel;
mod probe;
mod proof;
mod record;
mod root;
mod row;
mod signature;
mod state;
mod stored_record;
pub mod synthetic;
mod version;

pub use acknowledgment::Acknowledgment;
pub use blob::{Blob, MAX_BLOB_BYTES};
pub use declaration::{Declaration, LanguageTag, MAX_LANGUAGE_BYTES, ValueFormat};
pub use dictionary::{Dictionary, MAX_DICTIONARY_BYTES};
pub use directory::{Directory, DirectoryDiff, PackedDirectory};
pub use ed25519_dalek::SigningKey;
pub use error::TableError;
pub use geometry::{Geometry, MAX_GROUP_COUNT, MAX_ROW_BLOCK_COUNT, MAX_ROW_COUNT, MatrixSize};
pub use manifest::{EPOCH_GAP, FORMAT_VERSION, GENESIS_VERSION, LayoutId, Manifest, MatrixManifest, TableId};
pub use matrix::{MatrixId, PerMatrix};
pub use matrix_state::{MatrixState, MatrixTransition, RowChange};
pub use merkle::{
    LEVELS_PER_TIER, MerkleForest, MerkleTree, NodeChange, PROOF_BYTES, TIER_BYTES, TIER_COUNT, TREE_DEPTH,
};
pub use metadata::{MatrixMetadata, MetadataDiff};
pub use probe::{KeyHash, OPEN_SEPARATOR, PROBE_COUNT, Probe};
pub use proof::{VerifiedRow, verify_half, verify_row};
pub use record::{
    CREDENTIAL_KEY_PREFIX, DEFAULT_MAX_VALUE_BYTES, INDEX_KEY_PREFIX, LAY_PHRASES_PREFIX, MAX_INDEX_VALUE_BYTES,
    MAX_KEY_BYTES, MAX_KEYWORD_BYTES, MAX_TITLE_BYTES, MAX_VALUE_BYTES, Record, SearchHints, is_user_key, validate_key,
};
pub use root::{Delegation, RootChain, RootDocument, VerifiedChain};
pub use row::{decode_row, encode_row, find_record, hash_row};
pub use signature::{ManifestSigner, ManifestVerifier, PublisherKey, SignedManifest, VerifiedManifest};
pub use state::{TableState, Transition};
pub use stored_record::{RECORD_HEADER_BYTES, StoredRecord, StoredRecordRef};
pub use tpir_pir::{BLOCK_BYTES, GROUP_ROW_COUNT, PLANE_BYTES};
pub use version::{MatrixChange, RequestRecord, RowPatch, TableChange, VersionRecord, chain_requests};

/// A BLAKE3 digest.
pub type Hash = [u8; 32];

/// The hash of an empty row or subtree, and the `previous_hash` of the genesis manifest.
pub const ZERO_HASH: Hash = [0; 32];

/// Returns the postcard encoding of `value`.
fn serialize<T: serde::Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("sequences of known length always serialise")
}

//! The table's data formats: records, rows, the key directory, Merkle trees, manifests and versions.
//!
//! This crate performs no I/O and builds for WebAssembly. `docs/formats.md` specifies the byte layouts.

mod directory;
mod error;
mod fixed_bytes;
mod geometry;
mod manifest;
mod merkle;
mod probe;
mod proof;
mod record;
mod row;
mod signature;
mod state;
pub mod synthetic;
mod version;

pub use directory::{Directory, DirectoryDiff, OPEN_SEPARATOR};
pub use ed25519_dalek::SigningKey;
pub use error::TableError;
pub use geometry::{
    BLOCK_BYTES, Geometry, MAX_PAIR_COUNT, MAX_ROW_BLOCK_COUNT, MAX_ROW_COUNT, PAIRS_PER_GROUP, TableSize,
};
pub use manifest::{EPOCH_GAP, FORMAT_VERSION, GENESIS_VERSION, Manifest, TableId};
pub use merkle::{LEVELS_PER_TIER, MerkleTree, NodeChange, PROOF_BYTES, TIER_COUNT, TREE_DEPTH};
pub use probe::{KeyHash, PROBE_COUNT, Probe};
pub use proof::{VerifiedRow, verify_answer};
pub use record::{
    CREDENTIAL_KEY_PREFIX, DEFAULT_MAX_VALUE_BYTES, INDEX_KEY_PREFIX, MAX_KEY_BYTES, MAX_TITLE_BYTES, MAX_VALUE_BYTES,
    RECORD_HEADER_BYTES, Record, RecordRef, compute_max_record_bytes, is_user_key, validate_key,
};
pub use row::{decode_row, encode_row, find_record, hash_row};
pub use signature::{PublisherKey, SignedManifest};
pub use state::{RowChange, RowSummary, TableState, Transition, summarize_row};
pub use version::{RequestRecord, RowPatch, TableChange, VersionRecord, chain_requests, encode_changes};

/// A BLAKE3 digest.
pub type Hash = [u8; 32];

/// The hash of an empty row or subtree, and the `previous_hash` of the genesis manifest.
pub const ZERO_HASH: Hash = [0; 32];

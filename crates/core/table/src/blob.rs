//! Bytes that every client of a matrix downloads in the clear.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::compression::{Effort, pack_bytes, unpack_bytes};
use crate::{Hash, TableError};

/// The limit on the content of a [`Blob`].
pub const MAX_BLOB_BYTES: usize = 256 << 10;

const HASH_DOMAIN: &[u8; 32] = b"tpir 2 blob                     ";

/// Content that the publisher compresses once, and that other nodes pass on as it is. Clones are cheap.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob(Bytes);

impl Blob {
    pub fn pack(content: &[u8]) -> Result<Self, TableError> {
        match content.len() {
            0 => Ok(Self::default()),
            1..=MAX_BLOB_BYTES => Ok(Self(pack_bytes(content, Effort::Maximum).into())),
            _ => Err(TableError::MalformedBlob),
        }
    }

    pub fn unpack(&self) -> Result<Vec<u8>, TableError> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        unpack_bytes(&self.0, MAX_BLOB_BYTES).ok_or(TableError::MalformedBlob)
    }

    /// Returns `None` for the empty blob.
    pub fn compute_hash(&self) -> Option<Hash> {
        (!self.0.is_empty()).then(|| blake3::keyed_hash(HASH_DOMAIN, &self.0).into())
    }

    /// The size of the download.
    pub fn byte_count(&self) -> usize {
        self.0.len()
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Blob").field("byte_count", &self.byte_count()).finish_non_exhaustive()
    }
}

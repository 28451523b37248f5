//! The result of a lookup's network phase, and the one step that depends on the key.

use std::fmt;

use tpir_protocol::{decode, encode};
use tpir_table::{PROOF_BYTES, find_record};

use crate::{Outcome, Refusal, RefusalReason};

/// The verified row that holds the requested key if any row does. Nothing has parsed it yet.
///
/// Its size, and all work that produced it, are the same for every key.
#[derive(Clone)]
pub struct FetchedRow {
    pub(super) version: u64,
    pub(super) attempt_count: u32,
    pub(super) key: Vec<u8>,
    /// The Merkle path and the padded row, as verified.
    pub(super) answer: Vec<u8>,
}

impl FetchedRow {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// See [`Outcome::attempt_count`].
    pub fn attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Finds the requested key in the row. The running time depends on the key, so do not call this on a thread that
    /// serves connections, and let no request or close wait for it.
    ///
    /// An error means that the publisher signed a malformed row. Do not retry: only that row's keys fail.
    pub fn find_record(self) -> Result<Outcome, Refusal> {
        let Self { version, attempt_count, key, answer } = self;
        let record = find_record(&answer[PROOF_BYTES..], &key)
            .map_err(|_| Refusal { reason: RefusalReason::Unverifiable, attempt_count })?;
        Ok(Outcome { version, record: record.map(|record| record.to_record()), attempt_count })
    }

    /// Serialises the row with its key, for a thread that shares no memory with this one, such as a Web Worker.
    pub fn to_bytes(&self) -> Vec<u8> {
        let [key, answer] = [&self.key, &self.answer].map(|bytes| serde_bytes::Bytes::new(bytes));
        encode(&(self.version, self.attempt_count, key, answer))
    }

    /// Restores the output of [`Self::to_bytes`]. It does not verify the row again, so `bytes` must be trusted.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (version, attempt_count, key, answer): (u64, u32, &[u8], &[u8]) = decode(bytes).ok()?;
        (answer.len() >= PROOF_BYTES).then(|| Self { version, attempt_count, key: key.into(), answer: answer.into() })
    }
}

/// Omits the key and the row.
impl fmt::Debug for FetchedRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("FetchedRow");
        fields.field("version", &self.version).field("attempt_count", &self.attempt_count).finish_non_exhaustive()
    }
}

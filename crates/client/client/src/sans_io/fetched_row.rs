//! The result of a lookup's network phase, and the one step that depends on the key.

use std::cell::RefCell;
use std::fmt;
use std::time::Duration;

use serde_bytes::Bytes;
use tpir_protocol::{decode, encode};
use tpir_table::{Blob, Dictionary, INDEX_KEY_PREFIX, PROOF_BYTES, Record, VerifiedRow};

use crate::{Outcome, Refusal, RefusalReason};

/// The lookup of this key sends no query. Its record's value is the public page of the index matrix.
pub const PUBLIC_PAGE_KEY: [u8; 1] = [INDEX_KEY_PREFIX];

/// The assumed rate at which a slow phone parses a row and decompresses a record: 50 MB/s.
const DECODED_BYTES_PER_MILLISECOND: u64 = 50_000;

const SAMPLE_KEY: &[u8] = b"sample";
/// A row with one record of 27 saved bytes. Its payload is one Zstandard block that repeats a zero byte 31 times, which
/// is an untitled record under any dictionary.
const SAMPLE_ROW: &[u8] = b"\x06sample\x1B\x04\xFB\0\0\0";

/// The verified row that holds the requested key if any row does. Nothing has parsed it yet.
///
/// Its size, and all work that produced it, are the same for every key of a matrix.
#[derive(Clone)]
pub struct FetchedRow {
    pub(super) version: u64,
    pub(super) attempt_count: u32,
    pub(super) max_value_bytes: u32,
    pub(super) key: Vec<u8>,
    pub(super) content: Content,
}

#[derive(Clone)]
pub(super) enum Content {
    Row(VerifiedRow, Dictionary),
    PublicPage(Blob),
}

/// The version, attempt count, value limit and key, then a row with its dictionary or else a public page.
type Encoding<'a> = (u64, u32, u32, &'a Bytes, Result<(&'a Bytes, Dictionary), Blob>);

impl FetchedRow {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// See [`Outcome::attempt_count`].
    pub fn attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// The table's limit on the length of a value.
    pub fn max_value_bytes(&self) -> u32 {
        self.max_value_bytes
    }

    /// Returns how long a driver waits, besides its fixed margin, to hide the duration of [`Self::find_record`].
    /// It depends only on the table's row width and value limit.
    pub fn compute_decoding_delay(&self) -> Duration {
        let Content::Row(row, _) = &self.content else { return Duration::ZERO };
        let byte_count = row.as_bytes().len() as u64 + u64::from(self.max_value_bytes);
        Duration::from_millis(byte_count / DECODED_BYTES_PER_MILLISECOND)
    }

    /// Unpacks the dictionary, which is the same work for every key. [`Self::find_record`] reports any error.
    #[must_use]
    pub fn prepare_decoder(self) -> Self {
        if let Content::Row(_, dictionary) = &self.content {
            _ = dictionary.prepare_decoder();
        }
        self
    }

    pub(super) fn has_same_public_page(&self, other: &Self) -> bool {
        matches!((&self.content, &other.content), (Content::PublicPage(left), Content::PublicPage(right)) if left == right)
    }

    /// Finds the requested key in the row and decompresses its record. The running time depends on the key, so do not
    /// call this on a thread that serves connections, and let no request or close wait for it.
    ///
    /// An error means that the publisher signed a malformed row. Do not retry: only that row's keys fail.
    pub fn find_record(self) -> Result<Outcome, Refusal> {
        let Self { version, attempt_count, key, content, .. } = self;
        let record = match content {
            Content::Row(row, dictionary) => row.find_record(&key, &dictionary),
            Content::PublicPage(page) => page.unpack().map(|page| (!page.is_empty()).then(|| Record::new(key, page))),
        };
        let record = record.map_err(|_| Refusal::new(RefusalReason::Unverifiable, attempt_count))?;
        Ok(Outcome { version, record, attempt_count })
    }

    /// Replaces the key and the row with a fixed compressed record, and keeps the dictionary. Finding that record makes
    /// a host that compiles code lazily do so in a time that does not depend on the key.
    #[must_use]
    pub fn into_sample(self) -> Self {
        let Content::Row(_, dictionary) = self.content else { return self };
        let answer = [&[0; PROOF_BYTES][..], SAMPLE_ROW].concat();
        let row = VerifiedRow::from_trusted_bytes(&answer).expect("the answer has a path");
        Self { key: SAMPLE_KEY.to_vec(), content: Content::Row(row, dictionary), ..self }
    }

    /// Serialises the row with its key, for a thread that shares no memory with this one, such as a Web Worker.
    pub fn to_bytes(&self) -> Vec<u8> {
        let content = match &self.content {
            Content::Row(row, dictionary) => Ok((Bytes::new(row.as_bytes()), dictionary.clone())),
            Content::PublicPage(page) => Err(page.clone()),
        };
        encode::<Encoding>(&(self.version, self.attempt_count, self.max_value_bytes, Bytes::new(&self.key), content))
    }

    /// Restores the output of [`Self::to_bytes`]. It does not verify the row again, so `bytes` must be trusted.
    ///
    /// It unpacks the dictionary unless this thread's previous row had the same, in a time independent of the key.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (version, attempt_count, max_value_bytes, key, content) = decode::<Encoding>(bytes).ok()?;
        let content = match content {
            Ok((row, dictionary)) => Content::Row(VerifiedRow::from_trusted_bytes(row)?, load_dictionary(dictionary)),
            Err(page) => Content::PublicPage(page),
        };
        Some(Self { version, attempt_count, max_value_bytes, key: key.to_vec(), content })
    }
}

/// Returns a dictionary equal to `dictionary` whose decoder is prepared.
fn load_dictionary(dictionary: Dictionary) -> Dictionary {
    thread_local!(static PREVIOUS: RefCell<Dictionary> = RefCell::default());
    if dictionary.is_empty() {
        return dictionary;
    }
    PREVIOUS.with_borrow_mut(|previous| {
        if *previous != dictionary {
            // `find_record` reports the same error.
            _ = dictionary.prepare_decoder();
            *previous = dictionary;
        }
        previous.clone()
    })
}

/// Omits the key and the row.
impl fmt::Debug for FetchedRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("FetchedRow");
        fields.field("version", &self.version).field("attempt_count", &self.attempt_count).finish_non_exhaustive()
    }
}

//! Conversion between logical and stored records, with the compression dictionary of a layout.

use std::fmt;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zstd_safe::{CDict, DDict};

use crate::compression::{Effort, LEVEL, MODERATE_LEVEL, compress, decompress};
use crate::{Blob, MAX_VALUE_BYTES, Record, StoredRecord, StoredRecordRef, TableError};

pub const MAX_DICTIONARY_BYTES: usize = 64 << 10;

const MIN_DICTIONARY_BYTES: usize = 1 << 10;
/// Every new client downloads the dictionary, so a small table gets a small one.
const SAMPLE_BYTES_PER_DICTIONARY_BYTE: usize = 100;
/// Training sees only the start of a longer record.
const MAX_SAMPLE_RECORD_BYTES: usize = 32 << 10;
/// One sample in this many is withheld from training, to measure the gain.
const TEST_SAMPLE_INTERVAL: usize = 32;
/// A dictionary that saves a smaller fraction of the stored bytes is not worth its download.
const MIN_GAIN: f64 = 0.03;

/// The default is the empty dictionary, with which each record is compressed on its own. Clones are cheap.
#[derive(Clone, Default)]
pub struct Dictionary(Arc<Inner>);

/// Each form is loaded on first use. It is `None` if the blob is malformed.
#[derive(Default)]
struct Inner {
    blob: Blob,
    encoder: OnceLock<Option<CDict<'static>>>,
    moderate_encoder: OnceLock<Option<CDict<'static>>>,
    decoder: OnceLock<Option<DDict<'static>>>,
}

impl Dictionary {
    /// [`Self::train`] gains little from samples beyond this total size.
    pub const SAMPLE_BYTES: usize = 16 << 20;

    /// Returns a dictionary for records like `samples`, or the empty one if that stores them nearly as well.
    pub fn train(samples: &[Record]) -> Self {
        Self::train_with_limit(samples, MAX_DICTIONARY_BYTES)
    }

    /// As [`Self::train`], with at most `max_content_bytes` before compression.
    pub fn train_with_limit(samples: &[Record], max_content_bytes: usize) -> Self {
        let (mut contents, mut lengths, mut test_samples) = (Vec::new(), Vec::new(), Vec::new());
        for (index, record) in samples.iter().enumerate() {
            if index.is_multiple_of(TEST_SAMPLE_INTERVAL) {
                test_samples.push(record);
            } else {
                let content = record.encode_content();
                lengths.push(content.len().min(MAX_SAMPLE_RECORD_BYTES));
                contents.extend(content.into_iter().take(MAX_SAMPLE_RECORD_BYTES));
            }
        }
        let max_content_bytes = max_content_bytes.min(MAX_DICTIONARY_BYTES);
        let mut buffer = vec![0; max_content_bytes.min(contents.len() / SAMPLE_BYTES_PER_DICTIONARY_BYTE)];
        if buffer.len() < MIN_DICTIONARY_BYTES {
            return Self::default();
        }
        let measure = |dictionary: &Self| -> Option<f64> {
            test_samples.iter().map(|record| Some(dictionary.encode_record(record).ok()?.payload.len() as f64)).sum()
        };
        // Training fails if there are too few samples.
        let trained = zstd_safe::train_from_buffer(&mut buffer[..], &contents, &lengths).ok();
        let trained = trained.and_then(|length| Blob::pack(&buffer[..length]).ok()).map(Self::from);
        let max_bytes = measure(&Self::default()).map(|plain_bytes| (1.0 - MIN_GAIN) * plain_bytes);
        trained.filter(|trained| measure(trained).is_some_and(|bytes| Some(bytes) < max_bytes)).unwrap_or_default()
    }

    pub fn as_blob(&self) -> &Blob {
        &self.0.blob
    }

    pub fn is_empty(&self) -> bool {
        self.0.blob.byte_count() == 0
    }

    /// Compresses `record` if that shrinks it, at a few megabytes a second.
    pub fn encode_record(&self, record: &Record) -> Result<StoredRecord, TableError> {
        let encoder = self.load(&self.0.encoder, |content| CDict::try_create(content, LEVEL))?;
        compress_record(record, encoder, if encoder.is_some() { Effort::Full } else { Effort::Moderate })
    }

    /// Like [`Self::encode_record`], but several times as fast with a dictionary, and a few percent larger.
    pub fn encode_record_quickly(&self, record: &Record) -> Result<StoredRecord, TableError> {
        let encoder = self.load(&self.0.moderate_encoder, |content| CDict::try_create(content, MODERATE_LEVEL))?;
        compress_record(record, encoder, Effort::Moderate)
    }

    /// Allocates only the record's stated length, which is bounded, and accepts no other length.
    pub fn decode_record(&self, record: StoredRecordRef) -> Result<Record, TableError> {
        record.validate()?;
        if record.saved_bytes == 0 {
            return Record::decode_content(record.key, record.payload);
        }
        let decoder = self.load(&self.0.decoder, DDict::try_create)?;
        let content = decompress(record.payload, record.content_bytes(), decoder)
            .ok_or(TableError::MalformedRecord("the payload does not decompress to its stated length"))?;
        Record::decode_content(record.key, &content)
    }

    /// Unpacks the dictionary now, instead of in the first [`Self::decode_record`] of a compressed record. Clones share
    /// the result.
    pub fn prepare_decoder(&self) -> Result<(), TableError> {
        self.load(&self.0.decoder, DDict::try_create).map(drop)
    }

    /// Returns `None` for the empty dictionary.
    fn load<'a, T>(
        &self,
        cell: &'a OnceLock<Option<T>>,
        create: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<Option<&'a T>, TableError> {
        if self.is_empty() {
            return Ok(None);
        }
        let read_content = || self.0.blob.unpack().ok().filter(|content| content.len() <= MAX_DICTIONARY_BYTES);
        cell.get_or_init(|| create(&read_content()?)).as_ref().map(Some).ok_or(TableError::MalformedBlob)
    }
}

fn compress_record(record: &Record, encoder: Option<&CDict>, effort: Effort) -> Result<StoredRecord, TableError> {
    record.validate(MAX_VALUE_BYTES)?;
    let mut stored = StoredRecord::from_uncompressed(record);
    if let Some(blocks) = compress(&stored.payload, encoder, effort) {
        stored.saved_bytes = (stored.payload.len() - blocks.len()) as u32;
        stored.payload = blocks;
    }
    Ok(stored)
}

impl From<Blob> for Dictionary {
    fn from(blob: Blob) -> Self {
        Self(Arc::new(Inner { blob, ..Inner::default() }))
    }
}

impl PartialEq for Dictionary {
    fn eq(&self, other: &Self) -> bool {
        self.as_blob() == other.as_blob()
    }
}

impl Eq for Dictionary {}

impl fmt::Debug for Dictionary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Dictionary").field(self.as_blob()).finish()
    }
}

impl Serialize for Dictionary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_blob().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Dictionary {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Blob::deserialize(deserializer).map(Self::from)
    }
}

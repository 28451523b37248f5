//! The public map from keys to rows, by separator hashing (Larson and Kajla, 1984).

use std::fmt;
use std::hint::black_box;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use subtle::{Choice, ConditionallySelectable};

use crate::compression::{Effort, pack_bytes, unpack_bytes};
use crate::probe::is_less;
use crate::{Hash, KeyHash, MAX_ROW_COUNT, OPEN_SEPARATOR, PROBE_COUNT, Probe, TableError};

const HASH_DOMAIN: &[u8; 32] = b"tpir 1 directory                ";
/// The constant-time probe first selects a chunk of this size, then a byte of that chunk.
/// A chunk fits in eight 128-bit registers.
const CHUNK_BYTES: usize = 128;

/// A hash seed and one separator per row. A key belongs to the first row of its probe sequence that accepts it.
///
/// The directory may cover fewer rows than the matrix has, so that a table can grow row by row. Other rows are empty.
#[derive(Clone, PartialEq, Eq)]
pub struct Directory {
    seed: Hash,
    separators: Vec<u8>,
}

/// The changes that turn one directory into another of the same layout, older or newer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryDiff {
    row_count: u32,
    /// Pairs of (unchanged rows to skip, new separator). Added rows start at [`OPEN_SEPARATOR`].
    changes: Vec<(u32, u8)>,
}

/// A directory as clients download it. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedDirectory(Bytes);

impl PackedDirectory {
    /// The result is not verified.
    pub fn unpack(&self) -> Result<Directory, TableError> {
        let bytes = unpack_bytes(&self.0, size_of::<Hash>() + MAX_ROW_COUNT as usize);
        Directory::from_bytes(&bytes.ok_or(TableError::MalformedDirectory("cannot be decompressed"))?)
    }

    pub fn byte_count(&self) -> usize {
        self.0.len()
    }
}

impl Directory {
    pub fn new(seed: Hash, separators: Vec<u8>) -> Result<Self, TableError> {
        validate_row_count(separators.len())?;
        Ok(Self { seed, separators })
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, TableError> {
        let (seed, separators) = bytes.split_first_chunk().ok_or(TableError::MalformedDirectory("truncated seed"))?;
        Self::new(*seed, separators.to_vec())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.seed[..], &self.separators].concat()
    }

    pub fn pack(&self) -> PackedDirectory {
        PackedDirectory(pack_bytes(&self.to_bytes(), Effort::Fast).into())
    }

    pub fn compute_hash(&self) -> Hash {
        blake3::keyed_hash(HASH_DOMAIN, &self.to_bytes()).into()
    }

    pub fn seed(&self) -> &Hash {
        &self.seed
    }

    pub fn separators(&self) -> &[u8] {
        &self.separators
    }

    pub fn row_count(&self) -> u32 {
        self.separators.len() as u32
    }

    /// Returns the index of the only row that can hold `key`: its first probe's row if no row accepts it.
    ///
    /// Branches and memory addresses depend only on the directory's size and on `key.len()`.
    pub fn locate(&self, key: &[u8]) -> u32 {
        let key_hash = KeyHash::new(&self.seed, key);
        let probes: [Probe; PROBE_COUNT] = std::array::from_fn(|index| key_hash.compute_probe(index, self.row_count()));
        let mut separators = self.separators.clone();
        separators.resize(separators.len().next_multiple_of(CHUNK_BYTES), 0);
        let mut row_index = probes[0].row_index;
        for probe in probes.iter().rev() {
            let separator = select_byte(select_chunk(separators.as_chunks().0, probe.row_index), probe.row_index);
            row_index.conditional_assign(&probe.row_index, is_less(probe.signature.into(), separator.into()));
        }
        row_index
    }

    /// Returns the same row as [`Self::locate`], much faster. Only for keys that are not secret.
    pub fn locate_variable_time(&self, key: &[u8]) -> u32 {
        let key_hash = KeyHash::new(&self.seed, key);
        (0..PROBE_COUNT)
            .map(|index| key_hash.compute_probe(index, self.row_count()))
            .find(|probe| probe.signature < self.separators[probe.row_index as usize])
            .unwrap_or_else(|| key_hash.compute_probe(0, self.row_count()))
            .row_index
    }

    /// Returns the diff that turns this directory into `target`, which must have the same seed.
    pub fn diff(&self, target: &Directory) -> DirectoryDiff {
        let mut changes = Vec::new();
        let mut next_index = 0;
        for (index, &separator) in target.separators.iter().enumerate() {
            if separator != self.separators.get(index).copied().unwrap_or(OPEN_SEPARATOR) {
                changes.push(((index - next_index) as u32, separator));
                next_index = index + 1;
            }
        }
        DirectoryDiff { row_count: target.row_count(), changes }
    }

    /// Applies `diff`. On error, the directory is unchanged.
    pub fn apply(&mut self, diff: &DirectoryDiff) -> Result<(), TableError> {
        validate_row_count(diff.row_count as usize)?;
        let end_index: u64 = diff.changes.iter().map(|&(skip_count, _)| u64::from(skip_count) + 1).sum();
        if end_index > u64::from(diff.row_count) {
            return Err(TableError::MalformedDirectory("diff changes a row past row_count"));
        }
        self.separators.resize(diff.row_count as usize, OPEN_SEPARATOR);
        let mut next_index = 0;
        for &(skip_count, separator) in &diff.changes {
            next_index += skip_count as usize + 1;
            self.separators[next_index - 1] = separator;
        }
        Ok(())
    }
}

impl DirectoryDiff {
    /// The number of changed separators. Each takes about two bytes on the wire.
    pub fn change_count(&self) -> usize {
        self.changes.len()
    }
}

/// Returns the chunk that holds byte `row_index`, as little-endian words. Reads every chunk.
#[inline(never)]
fn select_chunk(chunks: &[[u8; CHUNK_BYTES]], row_index: u32) -> [u32; CHUNK_BYTES / 4] {
    let target_index = row_index / CHUNK_BYTES as u32;
    let masks = (0..chunks.len() as u32).map(|index| ((index ^ target_index).wrapping_sub(1) as i32 >> 31) as u32);
    // The barrier hides that only one mask is set, so that the compiler cannot skip the other chunks.
    let masks = black_box(Vec::from_iter(masks));
    let mut words = [0; CHUNK_BYTES / 4];
    for (chunk, mask) in chunks.iter().zip(masks) {
        for (word, bytes) in words.iter_mut().zip(chunk.as_chunks().0) {
            *word |= u32::from_le_bytes(*bytes) & mask;
        }
    }
    words
}

/// Returns byte `row_index % CHUNK_BYTES` of `words` in constant time, by halving them once per index bit.
fn select_byte(mut words: [u32; CHUNK_BYTES / 4], row_index: u32) -> u8 {
    for bit in (0..words.len().ilog2()).rev() {
        let is_upper_half = Choice::from(((row_index / 4) >> bit & 1) as u8);
        let (lower_half, upper_half) = words.split_at_mut(1 << bit);
        for (word, upper_word) in lower_half.iter_mut().zip(upper_half) {
            word.conditional_assign(upper_word, is_upper_half);
        }
    }
    (words[0] >> (row_index % 4 * 8)) as u8
}

fn validate_row_count(row_count: usize) -> Result<(), TableError> {
    if !(1..=MAX_ROW_COUNT as usize).contains(&row_count) {
        return Err(TableError::MalformedDirectory("row_count is out of range"));
    }
    Ok(())
}

impl fmt::Debug for Directory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Directory").field("row_count", &self.row_count()).finish_non_exhaustive()
    }
}

impl Serialize for Directory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.to_bytes())
    }
}

impl<'de> Deserialize<'de> for Directory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(&serde_bytes::ByteBuf::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

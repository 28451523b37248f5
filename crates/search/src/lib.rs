//! Private title search, without I/O.
//!
//! The index is a B+ tree whose pages are ordinary records. A title has one entry for each of its indexed words,
//! sorted by the rotation of the title that starts at that word. The publisher calls [`build_index`] and
//! [`update_index`]. A reader drives a [`Search`], which fetches the root and then [`LOOKUPS_PER_LEVEL`] pages of
//! every level, whatever the term.

mod entry;
mod page;
mod query;
mod reader;
mod round_delay;
mod text;
mod writer;

pub use page::ROOT_KEY;
pub use reader::{LOOKUPS_PER_LEVEL, MAX_HIT_COUNT, Search, SearchHit, SearchResults, SearchStep, is_only_page};
pub use round_delay::measure_round_delay;
pub use text::{select_indexed_words, split_words};
pub use writer::{IndexEdit, IndexRecord, TitleChange, build_index, update_index};

/// First byte of every index record's key. No UTF-8 key starts with it.
pub const INDEX_KEY_PREFIX: u8 = 0xFF;

/// Largest value of an index record.
pub const MAX_INDEX_VALUE_BYTES: usize = 4096;

/// Largest sum of the lengths of a record's key and title that the index accepts.
pub const MAX_KEY_AND_TITLE_BYTES: usize = 1536;

/// Why the index cannot be read or changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    #[error("a search index record is malformed")]
    MalformedPage,
    #[error("search index format version {0} is not supported")]
    UnsupportedFormat(u8),
    #[error("key and title have {0} bytes in total; the search index accepts at most {MAX_KEY_AND_TITLE_BYTES}")]
    TitleTooLong(usize),
}

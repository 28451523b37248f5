//! The error of an unreadable index.

/// Why the index cannot be read or changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    #[error("a search index record is malformed")]
    MalformedRecord,
    #[error("the search vocabulary is malformed")]
    MalformedVocabulary,
    #[error("search index format version {0} is not supported")]
    UnsupportedFormat(u8),
}

use crate::{
    FORMAT_VERSION, Geometry, MAX_KEY_BYTES, MAX_KEYWORD_BYTES, MAX_LANGUAGE_BYTES, MAX_TITLE_BYTES, MAX_VALUE_BYTES,
    TableId,
};

/// A violation of the table's formats or limits. Messages never contain a key or a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    #[error("key has {0} bytes; expected 1 to {MAX_KEY_BYTES}")]
    InvalidKeyLength(usize),
    #[error("key is not valid UTF-8")]
    InvalidKeyEncoding,
    #[error("title has {0} bytes; the limit is {MAX_TITLE_BYTES}")]
    TitleTooLarge(usize),
    #[error("keywords have {0} bytes, counting one more for each; the limit is {MAX_KEYWORD_BYTES}")]
    KeywordsTooLarge(usize),
    #[error(
        "keywords have {keyword_bytes} bytes, and the value format and language take {declaration_bytes} more; the limit for both is {MAX_KEYWORD_BYTES}"
    )]
    NoRoomForDeclaration { keyword_bytes: usize, declaration_bytes: usize },
    #[error("expected the value format text, markdown, html or json")]
    InvalidValueFormat,
    #[error("expected a BCP 47 language tag of up to {MAX_LANGUAGE_BYTES} characters, such as en, ar or pt-BR")]
    InvalidLanguageTag,
    #[error("value has {value_bytes} bytes; the table's limit is {max_value_bytes}")]
    ValueTooLarge { value_bytes: usize, max_value_bytes: u32 },
    #[error("max_value_bytes is {0}; the limit is {MAX_VALUE_BYTES}")]
    ValueLimitTooLarge(u32),
    #[error("a row of {row_bytes} bytes cannot hold {required_bytes} bytes")]
    RowOverflow { required_bytes: usize, row_bytes: usize },
    #[error("unsupported geometry: group_count {}, row_block_count {}", .0.group_count, .0.row_block_count)]
    InvalidGeometry(Geometry),
    #[error("table format version is {0}; this release supports {FORMAT_VERSION}")]
    UnsupportedFormat(u16),
    #[error("malformed row: {0}")]
    MalformedRow(&'static str),
    #[error("malformed record: {0}")]
    MalformedRecord(&'static str),
    #[error("malformed or oversized dictionary or public page")]
    MalformedBlob,
    #[error("malformed manifest")]
    MalformedManifest,
    #[error("malformed directory: {0}")]
    MalformedDirectory(&'static str),
    #[error("the changes of version {version} are malformed")]
    MalformedChanges { version: u64 },
    #[error("row {row_index} holds a record that the directory maps to another row")]
    MisplacedRecord { row_index: u32 },
    #[error("stored row {row_index} does not match its Merkle leaf")]
    CorruptRow { row_index: u32 },
    #[error("invalid patch for row {row_index}: {reason}")]
    InvalidPatch { row_index: u32, reason: &'static str },
    #[error("version {version} cannot follow version {previous_version}: {reason}")]
    InvalidSuccessor { version: u64, previous_version: u64, reason: &'static str },
    #[error("version {version} starts a layout whose draft this node does not have")]
    LayoutRequired { version: u64 },
    #[error("table content does not match the manifest of version {version}")]
    ManifestMismatch { version: u64 },
    #[error("the {0} does not match the manifest")]
    MatrixMismatch(&'static str),
    #[error("the data belongs to table {actual}; expected table {expected}")]
    WrongTable { expected: TableId, actual: TableId },
    #[error("the manifest has is_draft {is_draft}; expected the opposite")]
    WrongManifestKind { is_draft: bool },
    #[error("the manifest's signing key is not in root document {root_serial}; the configuration may be outdated")]
    UnknownSigningKey { root_serial: u64 },
    #[error("the key that signed version {version} is retired, or may not sign that version")]
    UnauthorizedSigningKey { version: u64 },
    #[error("invalid root chain: {0}")]
    InvalidRootChain(&'static str),
    #[error("publisher key is not a valid Ed25519 public key")]
    InvalidPublisherKey,
    #[error("manifest signature does not match its signing key")]
    InvalidSignature,
}

//! Private, verified lookups by key.
//!
//! Applications use `Client`, which the default `native` feature provides. All lookup logic is in [`sans_io`],
//! which performs no I/O, reads no clock and builds for WebAssembly.

#![cfg_attr(not(feature = "native"), forbid(unsafe_code))]

#[cfg(feature = "native")]
mod native;
mod outcome;
pub mod sans_io;

#[cfg(feature = "native")]
pub use native::{
    Client, ClientError, ClientFactory, ClientOptions, FetchedSearch, HttpTransport, LateResult, PinnedReader,
    Transport, TransportReply,
};
pub use outcome::{OUTDATED_CONFIG_MESSAGE, Outcome, Refusal, RefusalReason};
pub use sans_io::{EndpointPolicy, FetchedRow, SearchError, Trust};
pub use tpir_protocol::deployment::ClientConfig;
pub use tpir_search::{KeySelection, MAX_HIT_COUNT, SearchFilter, SearchHit, SearchResults};
pub use tpir_table::{
    Declaration, LanguageTag, MAX_KEY_BYTES, MAX_LANGUAGE_BYTES, MAX_TITLE_BYTES, MatrixId, Record, ValueFormat,
};
#[cfg(feature = "native")]
pub use tpir_transport::{NetError, Traffic};

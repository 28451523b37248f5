//! Messages that tpir processes exchange, and their binary encoding. No I/O.

pub mod advice;
pub mod browser_url;
pub mod bulk_share;
mod codec;
pub mod declaration;
pub mod deployment;
pub mod edit;
pub mod feed;
pub mod feed_checksum;
pub mod history;
pub mod injected_faults;
pub mod lookup;
mod metadata_update;
pub mod peer;
pub mod provenance;
pub mod relay;
pub mod relay_link;
pub mod relayout;
pub mod replication;
pub mod root;
pub mod scope;
pub mod sealing;
pub mod search_rules;
pub mod standing;
pub mod strict_json;

pub use codec::{DecodeError, StorageFormat, WIRE_FORMAT_VERSION, decode, encode};

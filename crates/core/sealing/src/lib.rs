//! The cryptography that lets a relay carry queries and combine answers without learning anything about them.
//!
//! A reader seals each operator's shares with HPKE (RFC 9180, base mode), to a key that the operator has announced. The
//! operator returns its answers under pads that derive from the same HPKE context.
//!
//! This crate performs no I/O, reads no clock and builds for WebAssembly. `docs/relay.md` specifies the byte layouts.

#![forbid(unsafe_code)]

mod announcement;
#[cfg(not(target_family = "wasm"))]
mod native_kem;
mod pad;
mod query;

pub use announcement::{
    ANNOUNCEMENT_LIFETIME, AnnouncementError, AnnouncementVerifier, VerifiedKey, encode_announcement,
};
pub use pad::{AnswerPadder, PadSecret};
pub use query::{OpenedQuery, OpeningKey, SealingError};

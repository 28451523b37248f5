//! The part of the module that reads search terms.

#[expect(dead_code, reason = "only the other part converts times from JavaScript")]
mod conversion;
mod search;

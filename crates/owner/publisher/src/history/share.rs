//! How much of the history a credential with key prefixes may occupy, so that it cannot expire that of other keys.

use anyhow::Result;
use redb::ReadableTable;
use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_store::View;
use tpir_table::MatrixId;

use super::reader::HistoryReader;
use crate::config::HistorySettings;
use crate::credentials::{create_credential_key, parse_grant};

/// Imports leave the share divided by this to single edits.
const SINGLE_EDIT_RESERVE_DIVISOR: u64 = 8;

/// Half of what the other credentials with key prefixes leave of `history.max_bytes`, so together they never fill it.
#[derive(Clone, Copy)]
pub struct HistoryShare {
    max_bytes: u64,
    used_bytes: u64,
}

impl HistoryShare {
    /// `history` and `view` have the same version. Blocks.
    pub fn read(history: &HistoryReader, view: &View, settings: HistorySettings, editor: &str) -> Result<Self> {
        let (mut available_bytes, mut used_bytes) = (settings.max_bytes.get(), 0);
        for item in history.tables.editor_bytes.iter()? {
            let (name, byte_count) = item?;
            let Some(name) = name.value() else { continue };
            let credential = view.read_record(MatrixId::Records, &create_credential_key(name))?;
            if name == editor {
                used_bytes = byte_count.value();
            } else if credential.as_ref().and_then(parse_grant).is_some_and(|grant| !grant.scope.is_unrestricted()) {
                available_bytes = available_bytes.saturating_sub(byte_count.value());
            }
        }
        Ok(Self { max_bytes: available_bytes / 2, used_bytes })
    }

    pub fn count_free_bytes(self, is_import: bool) -> u64 {
        let reserved_bytes = if is_import { self.max_bytes / SINGLE_EDIT_RESERVE_DIVISOR } else { 0 };
        self.max_bytes.saturating_sub(self.used_bytes + reserved_bytes)
    }

    pub fn check_bytes(self, added_bytes: u64, is_import: bool) -> Result<(), ErrorReply> {
        let free_bytes = self.count_free_bytes(is_import);
        if added_bytes <= free_bytes {
            return Ok(());
        }
        let message = format!(
            "the request needs up to {added_bytes} bytes of history, and the credential has {free_bytes} left of its \
             share of {}; use a credential without key prefixes, or ask the owner to raise history.max_bytes",
            self.max_bytes
        );
        Err(ErrorReply::new(ErrorCode::Forbidden, message))
    }
}

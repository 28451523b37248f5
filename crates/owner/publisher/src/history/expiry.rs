//! When the oldest batch expires, and the limit that keeps one import from expiring all others.

use std::collections::BTreeSet;

use anyhow::Result;
use redb::ReadableTable;
use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_protocol::history::{REVERT_PREFIX, create_revert_ids, parse_editor_revert_id, split_run_number};

use super::batch::{BatchHeader, get_unix_time_ms};
use super::tables::{Access, StoredHeader, Tables, read_headers};
use crate::config::HistorySettings;

const HOUR_MS: u64 = 60 * 60 * 1000;
/// A batch is pinned for this long after each request of its revert, whose own entries would otherwise expire it.
const PIN_DURATION_MS: u64 = HOUR_MS;
/// A pinned batch expires at this multiple of `history.max_bytes`.
const MAX_PINNED_SIZE_RATIO: u64 = 2;
/// Bounds the time of one search for batches that are older than the retention period.
const MAX_AGED_BATCH_COUNT: usize = 4096;

impl HistorySettings {
    pub fn get_max_import_bytes(&self) -> u64 {
        self.max_bytes.get() / 2
    }

    /// `import_bytes` is the size of the import's history with the request that is checked.
    pub fn check_import_bytes(&self, import_bytes: u64) -> Result<(), ErrorReply> {
        if import_bytes <= self.get_max_import_bytes() {
            return Ok(());
        }
        let message = format!(
            "the history of the import would have {import_bytes} bytes, over half of history.max_bytes ({}), and \
             would expire older edits; raise that setting, or confirm with the header Allow-History-Expiry",
            self.max_bytes
        );
        Err(ErrorReply::new(ErrorCode::ConfirmationRequired, message))
    }
}

impl<A: Access> Tables<A> {
    /// Returns the oldest batch if the history is too large, or if the batch ends within `aged_request_count`.
    pub fn find_expired_batch(
        &self,
        settings: HistorySettings,
        aged_request_count: u64,
    ) -> Result<Option<StoredHeader>> {
        let Some(oldest) = read_headers(&self.headers, 0..u64::MAX)?.next().transpose()? else { return Ok(None) };
        let (stored_bytes, max_bytes) = (self.state.stored_bytes, settings.max_bytes.get());
        let is_due = stored_bytes > max_bytes || oldest.header.requests.end <= aged_request_count;
        let may_pin = stored_bytes <= max_bytes.saturating_mul(MAX_PINNED_SIZE_RATIO);
        Ok((is_due && !(may_pin && self.is_being_reverted(&oldest.header, get_unix_time_ms())?)).then_some(oldest))
    }

    /// Returns a number of first requests that have expired, or are older than the retention period at `unix_time_ms`.
    pub fn count_aged_requests(&self, settings: HistorySettings, unix_time_ms: u64) -> Result<u64> {
        let retention_ms = u64::from(settings.retention_days.get()) * 24 * HOUR_MS;
        let mut request_count = self.state.expired_request_count;
        for stored in read_headers(&self.headers, 0..u64::MAX)?.take(MAX_AGED_BATCH_COUNT) {
            let header = stored?.header;
            let start_ms = self.find_binding(&header)?.map_or(header.unix_time_ms, |binding| binding.unix_time_ms);
            if unix_time_ms.saturating_sub(start_ms) <= retention_ms {
                break;
            }
            request_count = header.requests.end;
        }
        Ok(request_count)
    }

    fn is_being_reverted(&self, header: &BatchHeader, unix_time_ms: u64) -> Result<bool> {
        let parts = header.import_parts.iter();
        let import_revert_ids =
            Vec::from_iter(parts.flat_map(|part| create_revert_ids(&part.import_id, part.editor.as_deref())));
        let may_cover_batch = |revert_id: &String| {
            let (revert_id, _) = split_run_number(revert_id);
            parse_editor_revert_id(&revert_id).is_some_and(|(_, versions)| versions.start <= header.version)
                || import_revert_ids.contains(&revert_id)
        };
        for revert_id in self.list_revert_ids()?.into_iter().filter(may_cover_batch) {
            let mut revert_parts = self.import_parts.range((&*revert_id, 0, 0)..(&*revert_id, u64::MAX, 0))?;
            if let Some(batch) = revert_parts.next_back().transpose()?.map(|(key, _)| key.value().1)
                && let Some(newest) = read_headers(&self.headers, batch..batch + 1)?.next().transpose()?
                && unix_time_ms < newest.header.unix_time_ms + PIN_DURATION_MS
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the import ids of the stored reverts.
    pub(super) fn list_revert_ids(&self) -> Result<BTreeSet<String>> {
        let mut revert_ids = BTreeSet::new();
        for item in self.import_bytes.range((REVERT_PREFIX, None)..)? {
            let key = item?.0;
            let (import_id, _) = key.value();
            if !import_id.starts_with(REVERT_PREFIX) {
                break;
            }
            revert_ids.insert(import_id.to_owned());
        }
        Ok(revert_ids)
    }
}

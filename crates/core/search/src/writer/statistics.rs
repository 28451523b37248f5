//! How far the table has moved from the one that the index was built for. Only the publisher reads this record.

use serde::{Deserialize, Serialize};
use tpir_table::INDEX_KEY_PREFIX;

use crate::error::IndexError;
use crate::parameters::INDEX_REVISION;

pub const STATISTICS_KEY: [u8; 2] = [INDEX_KEY_PREFIX, 0];

/// Fewer records are found as well without a vocabulary.
const MIN_CHANGE_COUNT: u64 = 32;

/// An index tolerates one degraded list for this many records.
const RECORDS_PER_DEGRADED_LIST: u64 = 10_000;

/// The record starts with the statistics that a publisher of revision 0 reads. It cannot maintain the later postings,
/// so its first change, which also drops the rest of the record, must make it rebuild the index.
const REVISION_0_STATISTICS: Statistics =
    Statistics { built_record_count: 0, change_count: MIN_CHANGE_COUNT - 1, degraded_list_count: 0 };

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Statistics {
    pub built_record_count: u64,
    /// Insertions, deletions and changes of titles or hints.
    pub change_count: u64,
    /// Truncated lists that deletions have nearly emptied, and title lists that lost a title.
    pub degraded_list_count: u64,
}

impl Statistics {
    /// Returns `None` if a publisher has written to the index as if it had another revision than `revision`.
    pub fn decode(value: Option<&[u8]>, revision: u8) -> Result<Option<Self>, IndexError> {
        let Some(value) = value else { return Ok(Some(Self::default())) };
        let decode_current = || match postcard::take_from_bytes::<Self>(value)? {
            (statistics, []) if revision == 0 => Ok(Some(statistics)),
            (_, [stored_revision, statistics @ ..]) if *stored_revision == revision => {
                postcard::from_bytes(statistics).map(Some)
            }
            _ => Ok(None),
        };
        decode_current().map_err(|_| IndexError::MalformedRecord)
    }

    pub fn encode(&self, revision: u8) -> Vec<u8> {
        let encoded = if revision == 0 {
            postcard::to_stdvec(self)
        } else {
            postcard::to_stdvec(&(REVISION_0_STATISTICS, revision, self))
        };
        encoded.expect("a Vec has no limit")
    }
}

/// Returns whether a rebuild would give clearly better results. `value` is that of
/// [`STATISTICS_KEY`] in an index of `revision`.
pub fn needs_rebuild(value: Option<&[u8]>, revision: u8) -> Result<bool, IndexError> {
    let statistics = Statistics::decode(value, revision)?.filter(|_| value.is_none() || revision == INDEX_REVISION);
    let Some(Statistics { built_record_count, change_count, degraded_list_count }) = statistics else {
        return Ok(true);
    };
    Ok(change_count >= MIN_CHANGE_COUNT.max(built_record_count / 2)
        || degraded_list_count > built_record_count / RECORDS_PER_DEGRADED_LIST)
}

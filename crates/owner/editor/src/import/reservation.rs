//! Grows the table for an import. The publisher checks its size and the traffic of a lookup before any effect.

use std::cmp::Reverse;

use anyhow::Result;
use tpir_protocol::edit::{ReserveRequest, TableInfo};
use tpir_table::{Dictionary, RECORD_HEADER_BYTES, Record, SearchHints};

use super::is_index_deferred;
use super::plan::{EditSource, ImportPlan, PendingEdit};
use crate::{ApiClient, ApiError, TableFile};

/// The capacity reserved for each added byte if a relayout follows and frees it. Few rows then overflow into others.
const TEMPORARY_CAPACITY_RATIO: f64 = 1.4;
/// The number of records from which an import estimates how well its file compresses.
const SAMPLE_RECORD_COUNT: usize = 400;
/// A smaller record passes the publisher's checks of row width, even with its keywords.
const MIN_CHECKED_CONTENT_BYTES: u32 = 6 << 10;
/// Exceeds what a stored record has besides its key, title and value.
const MAX_OVERHEAD_BYTES: u32 = 2 << 10;

/// Fails if the publisher would refuse the growth that `plan` needs. Changes nothing.
pub async fn check_capacity(
    client: &ApiClient,
    file: &TableFile,
    plan: &ImportPlan,
    max_value_bytes: Option<u32>,
) -> Result<()> {
    if let Some(request) = plan_reservation(file, plan, &client.get_table_info().await?, max_value_bytes)? {
        client.reserve_capacity(ReserveRequest { dry_run: true, ..request }).await?;
    }
    Ok(())
}

/// Returns `None` if the table is large enough for `plan`.
pub(super) fn plan_reservation(
    file: &TableFile,
    plan: &ImportPlan,
    table: &TableInfo,
    max_value_bytes: Option<u32>,
) -> Result<Option<ReserveRequest>> {
    let dictionary = tpir_protocol::decode(&table.dictionary)?;
    let largest_record_bytes = measure_largest_record(file, &plan.puts, &dictionary, table.row_bytes)?;
    if plan.added_bytes == 0 && max_value_bytes.is_none() && largest_record_bytes.is_none() {
        return Ok(None);
    }
    let stored_bytes = plan.added_bytes as f64 * estimate_stored_fraction(file, &plan.puts, &dictionary)?;
    let ratio = if is_index_deferred(plan, table) { TEMPORARY_CAPACITY_RATIO } else { 1.0 };
    let [record_count, total_bytes] = [plan.counts.added as f64, stored_bytes].map(|size| (ratio * size) as u64);
    let allow_wider_rows = plan.options.allow_wider_rows;
    Ok(Some(ReserveRequest {
        record_count,
        total_bytes,
        max_value_bytes,
        largest_record_bytes,
        allow_wider_rows,
        dry_run: false,
    }))
}

/// Returns the version that completes `request`. It times out only if the table, which has `row_count` rows, stops growing.
pub(super) async fn reserve_capacity(client: &ApiClient, request: ReserveRequest, mut row_count: u64) -> Result<u64> {
    loop {
        let error = match client.reserve_capacity(request).await {
            Err(error @ ApiError::Unavailable(_)) => error,
            result => return Ok(result?.version),
        };
        match client.clone().with_default_timeout().get_table_info().await {
            Ok(table) if table.row_count > row_count => row_count = table.row_count,
            _ => return Err(error.into()),
        }
    }
}

/// Returns the stored size of the largest of `puts`, unless it is small or surely fits rows of `row_bytes`.
fn measure_largest_record(
    file: &TableFile,
    puts: &[PendingEdit],
    dictionary: &Dictionary,
    row_bytes: u64,
) -> Result<Option<u32>> {
    let may_widen_rows = |byte_count: u32| 2 * u64::from(byte_count) > row_bytes;
    let mut puts = Vec::from_iter(puts.iter().filter(|put| put.content_bytes >= MIN_CHECKED_CONTENT_BYTES));
    puts.sort_unstable_by_key(|put| Reverse(put.content_bytes));
    let mut largest_bytes = 0;
    for put in puts {
        let max_bytes = put.content_bytes + MAX_OVERHEAD_BYTES;
        if max_bytes <= largest_bytes || !may_widen_rows(max_bytes) {
            break;
        }
        largest_bytes = largest_bytes.max((RECORD_HEADER_BYTES + measure_stored_bytes(file, put, dictionary)?) as u32);
    }
    Ok(may_widen_rows(largest_bytes).then_some(largest_bytes))
}

/// Returns the size of a sample of `puts` after compression, relative to its size before.
fn estimate_stored_fraction(file: &TableFile, puts: &[PendingEdit], dictionary: &Dictionary) -> Result<f64> {
    let (mut stored_bytes, mut content_bytes) = (0, 0);
    for put in puts.iter().step_by(puts.len().div_ceil(SAMPLE_RECORD_COUNT).max(1)) {
        stored_bytes += measure_stored_bytes(file, put, dictionary)?;
        content_bytes += u64::from(put.content_bytes);
    }
    Ok(stored_bytes as f64 / content_bytes.max(1) as f64)
}

/// Returns the length of the key and the compressed payload.
fn measure_stored_bytes(file: &TableFile, put: &PendingEdit, dictionary: &Dictionary) -> Result<usize> {
    let record = match &put.source {
        EditSource::Row(location) | EditSource::RestoredRow(location, _) => file.read_record(*location)?,
        EditSource::Record(record) => Record {
            title: record.title.clone(),
            hints: SearchHints { keywords: record.keywords.clone(), rank: record.rank },
            declaration: record.declaration,
            ..Record::new(&*record.key, &*record.value)
        },
        EditSource::Declaration { .. } | EditSource::Deletion => return Ok(0),
    };
    let stored = dictionary.encode_record(&record)?;
    Ok(stored.key.len() + stored.payload.len())
}

//! Grows the table for an import. The publisher checks its size and the traffic of a lookup before any effect.

use std::cmp::Reverse;

use anyhow::Result;
use rayon::prelude::*;
use tpir_protocol::edit::{ReserveRequest, TableInfo};
use tpir_table::{Dictionary, RECORD_HEADER_BYTES, Record, SearchHints};

use super::is_index_deferred;
use super::plan::{EditSource, ImportPlan, PendingEdit};
use crate::{ApiClient, ApiError, TableFile};

/// The capacity reserved for each added byte if a relayout follows and frees it. Few rows then overflow into others.
const TEMPORARY_CAPACITY_RATIO: f64 = 1.4;
/// With this fraction of the table to spare, a release rewrites each row about once (journal/large-release.md).
const SLACK_DIVISOR: u64 = 10;
/// The automatic geometry has four. Much wider rows do not widen further, and adding rows costs as much as the slack saves.
const MIN_ROWS_PER_ROW_BYTE: u64 = 3;
/// The number of records from which an import estimates how well its file compresses.
const SAMPLE_RECORD_COUNT: usize = 400;
/// A smaller record passes the publisher's checks of row width, even with its keywords.
const MIN_CHECKED_CONTENT_BYTES: u32 = 6 << 10;
/// The large records that are compressed in parallel.
const MEASURED_CHUNK_LENGTH: usize = 256;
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

/// Reserves the size of `table` over [`SLACK_DIVISOR`] and half of `reservation`, if that is more than all of it and the
/// publisher agrees. The relayout that follows frees it.
pub(super) async fn reserve_slack(client: &ApiClient, reservation: ReserveRequest, table: &TableInfo) -> Result<()> {
    let add_slack = |reserved: u64, size: u64| reserved / 2 + size / SLACK_DIVISOR;
    let record_count = add_slack(reservation.record_count, table.record_count);
    let total_bytes = add_slack(reservation.total_bytes, table.row_count * table.row_bytes);
    if total_bytes <= reservation.total_bytes || table.row_count < MIN_ROWS_PER_ROW_BYTE * table.row_bytes {
        return Ok(());
    }
    let request = ReserveRequest { record_count, total_bytes, ..Default::default() };
    match reserve_capacity(client, request, table.row_count).await {
        Err(error) if !matches!(error.downcast_ref(), Some(ApiError::Rejected(_))) => Err(error),
        _ => Ok(()),
    }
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
    for puts in puts.chunks(MEASURED_CHUNK_LENGTH) {
        let may_be_largest = |put: &&&PendingEdit| {
            let max_bytes = put.content_bytes + MAX_OVERHEAD_BYTES;
            max_bytes > largest_bytes && may_widen_rows(max_bytes)
        };
        let sizes = puts.par_iter().filter(may_be_largest).map(|put| measure_stored_bytes(file, put, dictionary));
        let Some(byte_count) = sizes.collect::<Result<Vec<_>>>()?.into_iter().max() else { break };
        largest_bytes = largest_bytes.max((RECORD_HEADER_BYTES + byte_count) as u32);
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

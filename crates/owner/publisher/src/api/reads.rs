//! The routes that read one record or the table's description.

use axum::body::Body;
use axum::{Extension, Json};
use tpir_protocol::edit::{ReadReply, ReadRequest, TableInfo, UserRecord, compute_record_hash};
use tpir_table::{MatrixId, validate_key};

use super::authentication::Caller;
use super::error::ApiResult;
use super::state::run_blocking;
use super::validation::parse_json;
use crate::credentials::check_key_scope;
use crate::history::{HistoryShare, MAX_STORED_SIZE_RATIO};
use crate::index::find_searchable_version;
use crate::index_backlog::IndexBacklog;
use crate::quota::{Quota, create_quota_key};
use crate::rejection::convert_table_error;

pub async fn read_user_record(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Json<ReadReply>> {
    let (body, _permit) = caller.read_body(body).await?;
    let ReadRequest { key } = parse_json(&body)?;
    validate_key(key.as_bytes()).map_err(convert_table_error)?;
    let (view, scope) = caller.read_scoped_view().await?;
    check_key_scope(&scope, key.as_bytes())?;
    let version = view.get_position().version;
    let key_bytes = key.clone().into_bytes();
    let record = run_blocking(move || Ok(view.read_record(MatrixId::Records, &key_bytes)?)).await?;
    let content_hash = record.as_ref().map(compute_record_hash);
    let record = record.map(|record| UserRecord::new(key, record));
    Ok(Json(ReadReply { version, record, content_hash }))
}

pub async fn get_table_info(Extension(caller): Extension<Caller>) -> ApiResult<Json<TableInfo>> {
    let (view, key_prefixes) = caller.read_scoped_view().await?;
    let index_view = view.clone();
    let read_backlog = move || {
        let backlog = IndexBacklog::read(&index_view)?;
        Ok((backlog.unindexed_count, find_searchable_version(&index_view, &backlog)?))
    };
    let (unindexed_record_count, searchable_version) = run_blocking(read_backlog).await?;
    let (history, history_view) = (caller.state.replica.table.history.clone(), view.clone());
    let scoped_credential = caller.credential.clone().filter(|_| !key_prefixes.is_unrestricted());
    let read_import_limit = move || {
        let Some(credential) = scoped_credential else { return Ok((history.settings.get_max_import_bytes(), None)) };
        let reader = history.begin_read(&history_view)?;
        let share = HistoryShare::read(&reader, &history_view, history.settings, &credential.name)?;
        let record = history_view.read_record(MatrixId::Records, &create_quota_key(&credential.name))?;
        let quota = Quota::load(record, history_view.get_manifest())?;
        Ok((share.count_free_bytes(true) / MAX_STORED_SIZE_RATIO, Some(quota)))
    };
    let (max_import_history_bytes, quota) = run_blocking(read_import_limit).await?;
    let manifest = view.get_manifest();
    let (matrix, metadata) = (&manifest.matrices.records, &view.get_metadata().records);
    Ok(Json(TableInfo {
        version: manifest.version,
        record_count: matrix.record_count,
        max_value_bytes: manifest.max_value_bytes.into(),
        row_count: matrix.geometry.row_count() as u64,
        row_bytes: matrix.geometry.row_bytes() as u64,
        manifest: tpir_protocol::encode(manifest.signed()),
        directory: metadata.directory.to_bytes(),
        dictionary: tpir_protocol::encode(&metadata.dictionary),
        unindexed_record_count,
        searchable_version: Some(searchable_version),
        can_relayout: caller.state.replica.can_relayout(),
        max_import_history_bytes: Some(max_import_history_bytes),
        max_added_record_count: quota.map(Quota::count_free_records),
        max_added_bytes: quota.map(Quota::count_free_bytes),
        key_prefixes,
    }))
}

//! Submits edits, and probes afterwards that the publisher holds each of them exactly once.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tpir_editor::{ApiClient, ApiError};
use tpir_protocol::edit::{Action, EditRequest, ErrorCode, Operation};

use super::Clock;
use crate::history::{Audit, Digest, Edit, EditOutcome, Retry};

/// Requests in flight after the load, where latency is not measured.
pub(super) const MAX_CONCURRENT_REQUESTS: usize = 256;
const MAX_RETRY_COUNT: usize = 256;

pub(super) struct SubmittedEdit {
    pub edit: Edit,
    pub operation: Operation,
    idempotency_key: String,
}

pub(super) async fn submit_edit(
    api: ApiClient,
    clock: Clock,
    operation: Operation,
    scheduled_us: u64,
) -> SubmittedEdit {
    let idempotency_key = hex::encode(rand::random::<[u8; 16]>());
    let outcome = send_operation(&api, &operation, &idempotency_key).await;
    let edit = Edit {
        key: operation.key.clone(),
        content: get_value(&operation).map(Digest::from_value),
        is_cleanup: false,
        scheduled_us,
        finished_us: clock.get_time_us(),
        outcome,
    };
    SubmittedEdit { edit, operation, idempotency_key }
}

/// Returns the value that `operation` stores, or `None` for a delete.
pub(super) fn get_value(operation: &Operation) -> Option<&[u8]> {
    match &operation.action {
        Action::Put { value, .. } => Some(value),
        Action::Declare { .. } | Action::Delete => None,
    }
}

/// Repeats an evenly spaced sample of the acknowledged edits with their idempotency keys.
pub(super) async fn retry_edits(api: &ApiClient, edits: &[SubmittedEdit]) -> Vec<Retry> {
    let sample = edits.iter().step_by(edits.len().div_ceil(MAX_RETRY_COUNT).max(1));
    let retries = sample.filter_map(|SubmittedEdit { edit, operation, idempotency_key }| {
        let original_version = edit.outcome.get_version()?;
        Some(async move {
            let outcome = send_operation(api, operation, idempotency_key).await;
            Retry { key: edit.key.clone(), original_version, outcome }
        })
    });
    futures::future::join_all(retries).await
}

/// Reads every key with an acknowledged edit from the publisher.
pub(super) async fn audit_keys(api: &ApiClient, edits: &[SubmittedEdit]) -> Result<Vec<Audit>> {
    let acknowledged = edits.iter().filter(|submitted| submitted.edit.outcome.get_version().is_some());
    let keys: BTreeSet<_> = acknowledged.map(|submitted| submitted.edit.key.clone()).collect();
    let audits = stream::iter(keys).map(|key| async move {
        let reply = api.read_record(&key).await?;
        Ok(Audit { key, version: reply.version, content: reply.record.map(|record| Digest::from_value(&record.value)) })
    });
    audits.buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
}

async fn send_operation(api: &ApiClient, operation: &Operation, idempotency_key: &str) -> EditOutcome {
    match api.apply_edits(&EditRequest { operations: vec![operation.clone()] }, Some(idempotency_key)).await {
        Ok(reply) => EditOutcome::Acknowledged { version: reply.version },
        Err(ApiError::Rejected(reply)) if reply.code == ErrorCode::PreconditionFailed => EditOutcome::Conflict,
        Err(ApiError::Unavailable(reason)) => EditOutcome::Unknown { reason },
        Err(error) => EditOutcome::Rejected { reason: error.to_string() },
    }
}

//! Replies whose computation may outlast a client's timeout.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream;
use serde::Serialize;
use tokio::time::timeout;
use tpir_protocol::edit::ErrorReply;

use super::error::ApiResult;
use crate::history::ReadProgress;

pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Replies with `result` as JSON. Until that is ready, it sends a space in each interval in which `progress` advances,
/// and an error then resets the stream. `progress` is cancelled when the reply ends.
pub async fn reply_with_progress<T: Serialize + Send + 'static>(
    progress: Arc<ReadProgress>,
    result: impl Future<Output = Result<T, ErrorReply>> + Send + 'static,
) -> ApiResult<Response> {
    let (guard, mut result) = (progress.cancellation.clone().drop_guard(), Box::pin(result));
    if let Ok(result) = timeout(PROGRESS_INTERVAL, &mut result).await {
        return Ok(Json(result?).into_response());
    }
    let chunks = stream::try_unfold(Some((result, progress, guard)), async |state| {
        let Some((mut result, progress, guard)) = state else { return anyhow::Ok(None) };
        let step_count = progress.count_steps();
        loop {
            match timeout(PROGRESS_INTERVAL, &mut result).await {
                Ok(result) => return Ok(Some((serde_json::to_vec(&result.map_err(anyhow::Error::msg)?)?, None))),
                Err(_) if progress.count_steps() == step_count => {}
                Err(_) => return Ok(Some((b" ".to_vec(), Some((result, progress, guard))))),
            }
        }
    });
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(chunks)).into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_interval_with_progress_sends_a_space() {
        let progress = Arc::<ReadProgress>::default();
        let reader = progress.clone();
        let compute = async move {
            for seconds in [3, 2, 60] {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                reader.record_step().unwrap();
            }
            Ok([7])
        };
        let Ok(response) = reply_with_progress(progress.clone(), compute).await else { panic!("no reply") };
        assert_eq!(axum::body::to_bytes(response.into_body(), 100).await.unwrap(), "  [7]");
        assert!(progress.record_step().is_err());
    }
}

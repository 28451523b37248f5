//! Sends queries to one peer in batches.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tpir_protocol::lookup::{MAX_ENVELOPE_BYTES, QueryOutcome, QueryRequest, Refusal};
use tpir_protocol::peer::FORWARD_PATH;
use tpir_protocol::{decode, encode};
use tpir_transport::HttpClient;

use crate::query::Query;

pub(crate) const MAX_BATCH_QUERY_COUNT: usize = 64;
const FORWARD_TIMEOUT: Duration = Duration::from_secs(10);

struct ForwardedQuery {
    query: Query,
    reply: oneshot::Sender<Result<Bytes, Refusal>>,
}

/// The queue is bounded by the limit on the memory of the queries in progress.
pub(crate) struct Forwarder {
    sender: mpsc::UnboundedSender<ForwardedQuery>,
    activity: Arc<Mutex<Activity>>,
}

struct Activity {
    open_batch_count: usize,
    /// When a batch last ended, or started while none was open.
    progress_at: Instant,
}

impl Forwarder {
    pub fn start(client: HttpClient) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let activity = Arc::new(Mutex::new(Activity { open_batch_count: 0, progress_at: Instant::now() }));
        tokio::spawn(send_batches(client, receiver, activity.clone()));
        Self { sender, activity }
    }

    /// Returns how long the peer has had open requests without replying to any.
    pub fn get_silence_duration(&self) -> Duration {
        self.activity.lock().get_silence_duration(Instant::now())
    }

    /// Returns the peer's part of the answer.
    pub fn request_part(&self, query: Query) -> impl Future<Output = Result<Bytes, Refusal>> + use<> {
        let (reply, receiver) = oneshot::channel();
        // A failed send drops `reply`, which `receiver` reports.
        let _ = self.sender.send(ForwardedQuery { query, reply });
        async move { receiver.await.unwrap_or(Err(Refusal::Unavailable)) }
    }
}

impl Activity {
    fn record_start(&mut self, now: Instant) {
        if self.open_batch_count == 0 {
            self.progress_at = now;
        }
        self.open_batch_count += 1;
    }

    fn record_end(&mut self, now: Instant) {
        *self = Self { open_batch_count: self.open_batch_count - 1, progress_at: now };
    }

    fn get_silence_duration(&self, now: Instant) -> Duration {
        if self.open_batch_count == 0 { Duration::ZERO } else { now.saturating_duration_since(self.progress_at) }
    }
}

async fn send_batches(
    client: HttpClient,
    mut receiver: mpsc::UnboundedReceiver<ForwardedQuery>,
    activity: Arc<Mutex<Activity>>,
) {
    let mut batches = JoinSet::new();
    while let Some(first_query) = receiver.recv().await {
        while batches.try_join_next().is_some() {}
        // The other queries that are ready now join this batch.
        tokio::task::yield_now().await;
        let queued_queries = std::iter::from_fn(|| receiver.try_recv().ok());
        let queries = std::iter::once(first_query).chain(queued_queries).take(MAX_BATCH_QUERY_COUNT).collect();
        let (client, activity) = (client.clone(), activity.clone());
        activity.lock().record_start(Instant::now());
        batches.spawn(async move {
            if let Err(error) = send_batch(&client, queries).await {
                tracing::debug!(peer = client.address(), %error, "cannot forward queries");
            }
            activity.lock().record_end(Instant::now());
        });
    }
}

async fn send_batch(client: &HttpClient, queries: Vec<ForwardedQuery>) -> Result<()> {
    let mut requests = Vec::with_capacity(queries.len());
    let mut max_reply_bytes = 0;
    for ForwardedQuery { query, .. } in &queries {
        let Query { matrix, kind, ref share, .. } = *query;
        let manifest = &query.version.manifest;
        let (version, manifest_hash) = (manifest.version, manifest.hash());
        // The sender has already admitted the query for every shard.
        requests.push(QueryRequest { priority: u8::MAX, version, manifest_hash, matrix, kind, share });
        max_reply_bytes += query.get_answer_bytes() + MAX_ENVELOPE_BYTES;
    }
    let reply = client.post(FORWARD_PATH, encode(&requests).into(), max_reply_bytes);
    let reply = tokio::time::timeout(FORWARD_TIMEOUT, reply).await??;
    for (query, outcome) in queries.into_iter().zip(decode::<Vec<QueryOutcome>>(&reply)?) {
        // An error means that another replica answered first or the client has gone away.
        let _ = query.reply.send(match outcome {
            QueryOutcome::Answer(part) => Ok(reply.slice_ref(part)),
            QueryOutcome::Refused(refusal) => Err(refusal),
        });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_lasts_from_the_latest_reply_or_the_first_open_request() {
        let start = Instant::now();
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let mut activity = Activity { open_batch_count: 0, progress_at: start };
        activity.record_start(get_time(10));
        activity.record_start(get_time(11));
        assert_eq!(activity.get_silence_duration(get_time(12)).as_secs(), 2);
        activity.record_end(get_time(13));
        assert_eq!(activity.get_silence_duration(get_time(14)).as_secs(), 1);
        activity.record_end(get_time(15));
        assert_eq!(activity.get_silence_duration(get_time(99)), Duration::ZERO);
    }
}

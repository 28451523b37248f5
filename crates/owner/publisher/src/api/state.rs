//! The handlers' shared state, and the limits on the memory and threads that requests use.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, HttpBody};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tpir_protocol::edit::{self, ErrorCode, ErrorReply, HexHash};

use crate::rejection::create_unavailable_error;
use crate::replica::Replica;

/// Requests of up to this size have their own limit, so that a bulk release cannot crowd them out.
pub const SMALL_BODY_BYTES: usize = 64 << 10;
const MAX_OPEN_SMALL_REQUEST_COUNT: usize = 4096;
const MAX_OPEN_LARGE_BODY_BYTES: usize = 256 << 20;
const MAX_OPEN_SCAN_COUNT: usize = 64;
const MAX_READ_THREAD_COUNT: usize = 16;

#[derive(Clone)]
pub struct ApiState {
    pub replica: Arc<Replica>,
    /// When each token hash was last found valid.
    pub verified_tokens: Arc<Mutex<HashMap<HexHash, Instant>>>,
    limits: RequestLimits,
    /// No editor can keep the owner from revoking it.
    owner_limits: RequestLimits,
}

#[derive(Clone)]
struct RequestLimits {
    small_requests: Arc<Semaphore>,
    large_body_bytes: Arc<Semaphore>,
    scans: Arc<Semaphore>,
}

impl ApiState {
    pub fn new(replica: Arc<Replica>) -> Self {
        let create_limits = || RequestLimits {
            small_requests: Arc::new(Semaphore::new(MAX_OPEN_SMALL_REQUEST_COUNT)),
            large_body_bytes: Arc::new(Semaphore::new(MAX_OPEN_LARGE_BODY_BYTES)),
            scans: Arc::new(Semaphore::new(MAX_OPEN_SCAN_COUNT)),
        };
        Self { replica, verified_tokens: Arc::default(), limits: create_limits(), owner_limits: create_limits() }
    }

    pub fn to_owner_state(&self) -> Self {
        Self { limits: self.owner_limits.clone(), ..self.clone() }
    }

    /// Reads `body`, reserving memory as it arrives, since its length may be undeclared. The caller holds the permit
    /// until it replies.
    pub async fn read_body(&self, body: Body) -> Result<(Vec<u8>, OwnedSemaphorePermit), ErrorReply> {
        check_body_bytes(body.size_hint().lower() as usize)?;
        let reserve_bytes =
            |byte_count| acquire_permits(&self.limits.large_body_bytes, byte_count as u32, "large requests");
        let mut permit = acquire_permits(&self.limits.small_requests, 1, "requests")?;
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.try_next().await.map_err(create_unavailable_error)? {
            let byte_count = bytes.len() + chunk.len();
            check_body_bytes(byte_count)?;
            if bytes.len() > SMALL_BODY_BYTES {
                permit.merge(reserve_bytes(chunk.len())?);
            } else if byte_count > SMALL_BODY_BYTES {
                permit = reserve_bytes(byte_count)?;
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes, permit))
    }

    pub fn admit_scan(&self) -> Result<OwnedSemaphorePermit, ErrorReply> {
        acquire_permits(&self.limits.scans, 1, "listings and exports")
    }
}

fn check_body_bytes(byte_count: usize) -> Result<(), ErrorReply> {
    if byte_count <= edit::MAX_REQUEST_BYTES {
        return Ok(());
    }
    Err(ErrorReply::new(ErrorCode::TooLarge, format!("the body exceeds {} bytes", edit::MAX_REQUEST_BYTES)))
}

fn acquire_permits(semaphore: &Arc<Semaphore>, count: u32, subject: &str) -> Result<OwnedSemaphorePermit, ErrorReply> {
    let permit = semaphore.clone().try_acquire_many_owned(count);
    permit.map_err(|_| ErrorReply::new(ErrorCode::Overloaded, format!("too many {subject} are open")))
}

/// Runs `read`, which changes nothing, on the blocking thread pool.
pub async fn run_blocking<T: Send + 'static>(
    read: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> Result<T, ErrorReply> {
    // Without a limit, a burst of requests starts hundreds of threads and delays the Raft state machine's tasks.
    static THREADS: Semaphore = Semaphore::const_new(MAX_READ_THREAD_COUNT);
    let permit = THREADS.acquire().await;
    // The task outlives a cancelled request.
    let read_with_permit = move || {
        let _permit = permit;
        read()
    };
    tokio::task::spawn_blocking(read_with_permit)
        .await
        .map_err(create_unavailable_error)?
        .map_err(create_unavailable_error)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn cancelled_reads_count_towards_the_thread_limit() {
        static STARTED_COUNT: AtomicUsize = AtomicUsize::new(0);
        static LOCK: Mutex<()> = Mutex::new(());
        let (runtime, lock_guard) = (tokio::runtime::Runtime::new().unwrap(), LOCK.lock());
        let read = || {
            STARTED_COUNT.fetch_add(1, Ordering::SeqCst);
            drop(LOCK.lock());
            Ok(())
        };
        runtime
            .block_on(async { (0..2 * MAX_READ_THREAD_COUNT).for_each(|_| drop(run_blocking(read).now_or_never())) });
        tpir_fixtures::wait_until("the reads start", || STARTED_COUNT.load(Ordering::SeqCst) >= MAX_READ_THREAD_COUNT);
        std::thread::sleep(std::time::Duration::from_millis(200));
        drop((lock_guard, runtime));
        assert_eq!(STARTED_COUNT.load(Ordering::SeqCst), MAX_READ_THREAD_COUNT);
    }
}

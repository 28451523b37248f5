//! The handlers' shared state, and the limits on the memory and threads that requests use.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, HttpBody};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tpir_protocol::edit::{self, ErrorCode, ErrorReply, HexHash};

use crate::history::ReadProgress;
use crate::rejection::create_unavailable_error;
use crate::replica::Replica;

/// Requests of up to this size have their own limit, so that a bulk release cannot crowd them out.
pub const SMALL_BODY_BYTES: usize = 64 << 10;
const MAX_OPEN_SMALL_REQUEST_COUNT: usize = 4096;
const MAX_OPEN_LARGE_BODY_BYTES: usize = 256 << 20;
const MAX_OPEN_SCAN_COUNT: usize = 64;
const MAX_READ_THREAD_COUNT: usize = 16;
/// The other threads remain for edits and authentication.
const MAX_LONG_READ_COUNT: usize = MAX_READ_THREAD_COUNT / 2;
/// Half of what a short string occupies after parsing.
const BYTES_PER_QUOTE: usize = 16;
const _: () = assert!(BYTES_PER_QUOTE * edit::MAX_REQUEST_BYTES <= MAX_OPEN_LARGE_BODY_BYTES);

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

impl Default for RequestLimits {
    fn default() -> Self {
        Self {
            small_requests: Arc::new(Semaphore::new(MAX_OPEN_SMALL_REQUEST_COUNT)),
            large_body_bytes: Arc::new(Semaphore::new(MAX_OPEN_LARGE_BODY_BYTES)),
            scans: Arc::new(Semaphore::new(MAX_OPEN_SCAN_COUNT)),
        }
    }
}

impl ApiState {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self { replica, verified_tokens: Arc::default(), limits: Default::default(), owner_limits: Default::default() }
    }

    pub fn to_owner_state(&self) -> Self {
        Self { limits: self.owner_limits.clone(), ..self.clone() }
    }

    /// See [`RequestLimits::read_body`].
    pub async fn read_body(&self, body: Body) -> Result<(Vec<u8>, OwnedSemaphorePermit), ErrorReply> {
        self.limits.read_body(body).await
    }

    pub fn admit_scan(&self) -> Result<OwnedSemaphorePermit, ErrorReply> {
        acquire_permits(&self.limits.scans, 1, "listings and exports")
    }
}

impl RequestLimits {
    /// Reads `body`, reserving memory as it arrives, since its length may be undeclared. The caller holds the permit
    /// until it replies. A body of many short strings counts with its size after parsing.
    async fn read_body(&self, body: Body) -> Result<(Vec<u8>, OwnedSemaphorePermit), ErrorReply> {
        check_body_bytes(body.size_hint().lower() as usize)?;
        let reserve_bytes = |byte_count| acquire_permits(&self.large_body_bytes, byte_count as u32, "large requests");
        let mut permit = acquire_permits(&self.small_requests, 1, "requests")?;
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        let (mut quote_count, mut reserved_bytes) = (0, 0);
        while let Some(chunk) = chunks.try_next().await.map_err(create_unavailable_error)? {
            check_body_bytes(bytes.len() + chunk.len())?;
            quote_count += chunk.iter().filter(|&&byte| byte == b'"').count();
            let byte_count = (bytes.len() + chunk.len()).max(BYTES_PER_QUOTE * quote_count);
            if reserved_bytes > SMALL_BODY_BYTES {
                permit.merge(reserve_bytes(byte_count - reserved_bytes)?);
            } else if byte_count > SMALL_BODY_BYTES {
                permit = reserve_bytes(byte_count)?;
            }
            reserved_bytes = byte_count;
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes, permit))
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

/// Like [`run_blocking`], for a `read` whose duration grows with the history. Dropping the future cancels `progress`.
pub async fn run_long_read<T: Send + 'static>(
    progress: Arc<ReadProgress>,
    read: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> Result<T, ErrorReply> {
    static LONG_READS: Semaphore = Semaphore::const_new(MAX_LONG_READ_COUNT);
    let (_guard, permit) = (progress.cancellation.clone().drop_guard(), LONG_READS.acquire().await);
    run_blocking(move || {
        let _permit = permit;
        read()
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::FutureExt;

    use super::*;

    /// The semaphores are global, so the tests that exhaust them run one at a time.
    static TEST_LOCK: Mutex<()> = Mutex::new(());

    #[tokio::test]
    async fn a_body_of_many_strings_counts_with_its_size_after_parsing() {
        let limits = RequestLimits::default();
        for (text, expected) in [(r#""k","#, 2), ("kkkk", 16)] {
            let mut permits = Vec::new();
            while let Ok((_, permit)) = limits.read_body(text.repeat(edit::MAX_REQUEST_BYTES / 4).into()).await {
                permits.push(permit);
            }
            assert_eq!(permits.len(), expected);
        }
    }

    #[test]
    fn long_reads_leave_threads_for_edits_and_end_with_their_requests() {
        let (_test_guard, runtime) = (TEST_LOCK.lock(), tokio::runtime::Runtime::new().unwrap());
        // Ends the reads if an assertion fails.
        let (end_token, _runtime_guard) = (tokio_util::sync::CancellationToken::new(), runtime.enter());
        let _end_guard = end_token.clone().drop_guard();
        let start_read = |_| {
            let (progress, end_token) = (Arc::<ReadProgress>::default(), end_token.clone());
            let mut read = Box::pin(run_long_read(progress.clone(), move || {
                tokio::runtime::Handle::current().block_on(end_token.cancelled());
                Ok(())
            }));
            assert!((&mut read).now_or_never().is_none());
            (progress, read)
        };
        let reads = Vec::from_iter((0..2 * MAX_READ_THREAD_COUNT).map(start_read));
        let short_read = runtime.spawn(run_blocking(|| Ok(())));
        tpir_fixtures::wait_until("the short read ends", || short_read.is_finished());
        for (progress, read) in reads {
            drop(read);
            assert!(progress.record_step().is_err());
        }
    }

    #[test]
    fn cancelled_reads_count_towards_the_thread_limit() {
        let _test_guard = TEST_LOCK.lock();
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

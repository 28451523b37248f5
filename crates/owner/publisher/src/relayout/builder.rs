//! The threads that build drafts, one at a time.

use std::sync::Arc;

use anyhow::Result;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;
use tpir_replication::{create_background_pool, run_blocking};

/// Above that of scan threads, whose cores a build would otherwise take on a shared host.
const BUILD_THREAD_NICENESS: i32 = 10;

#[derive(Default)]
pub struct DraftBuilder {
    lock: Arc<Mutex<()>>,
}

impl DraftBuilder {
    /// Runs the blocking `build`. Dropping the future cancels its token, and the next build waits until it has returned.
    pub(super) async fn run_build<T: Send + 'static>(
        &self,
        build: impl FnOnce(&CancellationToken) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (lock_guard, cancellation) = (self.lock.clone().lock_owned().await, CancellationToken::new());
        let _cancellation_guard = cancellation.clone().drop_guard();
        run_blocking(move || {
            let _lock_guard = lock_guard;
            // The sequencer plans on the global pool, where its work would queue behind whole chunks.
            create_background_pool(BUILD_THREAD_NICENESS)?.install(|| build(&cancellation))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_cancelled_build_holds_the_lock_until_it_returns() {
        let (builder, (sender, receiver)) = (DraftBuilder::default(), mpsc::sync_channel(0));
        let cancelled_build = builder.run_build(move |cancellation| Ok(sender.send(cancellation.clone())?));
        assert!(cancelled_build.now_or_never().is_none());
        assert!(builder.lock.try_lock().is_err());
        assert!(receiver.recv().unwrap().is_cancelled());
        assert_eq!(builder.run_build(|_| Ok(1)).await.unwrap(), 1);
    }
}

//! The thread that serves one client's connections, so that the application's work never delays a request or a ping.

use std::{io, process, thread};

use anyhow::anyhow;
use futures::executor::block_on;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tpir_client::Client;

use crate::error::TpirError;

/// After this is dropped, the thread lets the outstanding requests finish, and then closes the connections.
pub(crate) struct NetworkThread {
    runtime: Handle,
    process_id: u32,
    /// Taken only to leak it.
    stop_sender: Option<oneshot::Sender<()>>,
}

impl NetworkThread {
    pub(crate) fn start(client: Client) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("tpir-network".into()).spawn(move || {
            _ = runtime.block_on(stop_receiver);
            runtime.block_on(client.wait_until_idle());
            // Late decoding must not delay the close.
            runtime.shutdown_background();
        })?;
        Ok(Self { runtime: handle, process_id: process::id(), stop_sender: Some(stop_sender) })
    }

    /// Runs `task` on the thread, and blocks until it ends.
    pub(crate) fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, TpirError>> + Send + 'static,
    ) -> Result<T, TpirError> {
        if process::id() != self.process_id {
            return Err(TpirError::from_usage_error(anyhow!(
                "a Client does not survive fork; create it in the child process"
            )));
        }
        block_on(self.runtime.spawn(task)).unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

impl Drop for NetworkThread {
    /// A forked child has no such thread, and shares the descriptor that wakes the parent's.
    fn drop(&mut self) {
        if process::id() != self.process_id {
            std::mem::forget(self.stop_sender.take());
        }
    }
}

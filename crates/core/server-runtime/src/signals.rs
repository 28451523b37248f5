//! SIGHUP reloads certificates. SIGTERM and SIGINT start draining; a second one ends the drain period early.

use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::certificates::Certificates;

pub(crate) fn spawn_signal_handler(
    certificates: Arc<Certificates>,
    drain_period: Duration,
    drain_token: CancellationToken,
    shutdown_token: CancellationToken,
) -> std::io::Result<()> {
    let mut hangup = signal(SignalKind::hangup())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::spawn(shutdown_token.clone().run_until_cancelled_owned(async move {
        loop {
            tokio::select! {
                _ = terminate.recv() => break,
                _ = interrupt.recv() => break,
                _ = hangup.recv() => match certificates.reload() {
                    Ok(()) => tracing::info!("reloaded certificates"),
                    Err(error) => tracing::error!(error = format!("{error:#}"), "certificate reload failed"),
                },
            }
        }
        tracing::info!(drain_seconds = drain_period.as_secs(), "shutting down");
        drain_token.cancel();
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            () = tokio::time::sleep(drain_period) => {}
        }
        shutdown_token.cancel();
    }));
    Ok(())
}

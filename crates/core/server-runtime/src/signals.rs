//! SIGHUP reloads certificates. SIGTERM and SIGINT start draining; a second one ends the drain period early.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::certificates::Certificates;
use crate::flush_logs;

/// An orderly exit takes at most about 5 s after the drain period.
const EXIT_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) fn spawn_signal_handler(
    certificates: Arc<Certificates>,
    drain_period: Duration,
    drain_token: CancellationToken,
    shutdown_token: CancellationToken,
) -> std::io::Result<()> {
    spawn_exit_watchdog(drain_period + EXIT_TIMEOUT)?;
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

/// Ends the process `timeout` after SIGTERM or SIGINT, whatever blocks its other threads. Every node survives a crash.
fn spawn_exit_watchdog(timeout: Duration) -> std::io::Result<()> {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if IS_STARTED.swap(true, Ordering::Relaxed) {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut terminate, mut interrupt) = {
        let _context = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    std::thread::spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        });
        std::thread::sleep(timeout);
        flush_logs(&format!("error: the node has not stopped within {timeout:?} of the signal\n"));
        std::process::exit(1);
    });
    Ok(())
}

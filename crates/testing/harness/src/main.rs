//! Fault injection for real `tpir` processes. See `docs/testing.md`. Linux only.

#![forbid(unsafe_code)]

mod campaign;
mod cluster;
mod evaluation;
mod fault;
mod history_audit;
mod liar;
mod lying_relay;
mod migration_run;
mod overload;
mod pauses;
mod proxy;
mod random;
mod run;
mod scenario;
mod schedule;
mod sealing_keys;
mod search_load;
mod step;
mod timed_fault;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ERROR_EXIT_CODE: u8 = 2;
const INTERRUPTED_EXIT_CODE: u8 = 130;

/// Injects faults into local tpir clusters. Exits with 1 if a check fails.
#[derive(Parser)]
#[command(name = "tpir-harness", version)]
enum Command {
    /// Run seeded fault schedules, each on a new cluster, and check their histories.
    Run(campaign::Arguments),
    /// Offer a new cluster three times its peak rate, and check goodput, memory and recovery.
    Overload(overload::Arguments),
    /// Put lying proxies in front of operators of a running cluster.
    Lie(liar::command::Arguments),
    /// Pause random scan servers of a running cluster.
    Pause(pauses::PauseArguments),
    /// Make the operators of a running cluster lag by different amounts.
    Lag(pauses::LagArguments),
}

#[tokio::main]
async fn main() -> ExitCode {
    run_until_interrupted(Command::parse()).await.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ERROR_EXIT_CODE.into()
    })
}

/// Dropping a command's future kills the processes that it started and resumes those that it paused.
async fn run_until_interrupted(command: Command) -> Result<ExitCode> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(INTERRUPTED_EXIT_CODE.into()),
        _ = terminate.recv() => Ok(INTERRUPTED_EXIT_CODE.into()),
        has_passed = run_command(command) => Ok(if has_passed? { ExitCode::SUCCESS } else { ExitCode::FAILURE }),
    }
}

async fn run_command(command: Command) -> Result<bool> {
    match command {
        Command::Run(arguments) => campaign::run_campaign(arguments).await,
        Command::Overload(arguments) => overload::run_overload(arguments).await,
        Command::Lie(arguments) => liar::command::run_liars(arguments).await.map(|()| true),
        Command::Pause(arguments) => pauses::pause_scan_servers(arguments).await.map(|()| true),
        Command::Lag(arguments) => pauses::lag_operators(arguments).await.map(|()| true),
    }
}

//! The `tpir` command.

mod commands;
mod exit_code;
mod runtime;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Private, verified lookups in a table served by seven independent operators.
#[derive(Parser)]
#[command(name = "tpir", version)]
enum Command {
    /// Privately fetch one record. Exits with 0 if found, 1 if not found, 2 on bad usage and 3 if refused.
    Get(commands::get::Arguments),
    /// Generate open-loop load and check every answer. Exits with 1 if a promise is violated.
    Bench(Box<commands::bench::Arguments>),
    /// Check and merge histories recorded by `tpir bench`. Exits with 1 if a promise is violated.
    Check(commands::check::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Get(arguments) => commands::get::run(arguments),
        Command::Bench(arguments) => commands::bench::run(*arguments),
        Command::Check(arguments) => commands::check::run(arguments),
    }
}

fn main() -> ExitCode {
    runtime::raise_open_file_limit();
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        exit_code::USAGE.into()
    })
}

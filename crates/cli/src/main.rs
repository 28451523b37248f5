//! The `tpir` command.

mod allocator;
mod capacity;
mod commands;
mod editing;
mod exit_code;
mod history_format;
mod output;
mod reader;
mod runtime;

use std::process::ExitCode;

use clap::Parser;
use tpir_deploy::Role;

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("TPIR_COMMIT"), ")");

/// Private, verified lookups in a table served by seven independent operators.
#[derive(Parser)]
#[command(name = "tpir", version = VERSION)]
enum Command {
    /// Privately fetch one record. Exits with 0 if found, 1 if not found, 2 on bad usage and 3 if refused.
    Get(commands::get::Arguments),
    /// Privately search the titles. Exits with 0 if some title matches, 1 if none is found and 3 if refused.
    Search(commands::search::Arguments),
    /// Serve or export the readers' web page.
    Web(commands::web::Arguments),
    /// Show a file in a browser as readers will see it.
    Preview(commands::web::preview::Arguments),
    /// Insert or replace one record.
    Put(commands::put::Arguments),
    /// Delete one record.
    Delete(commands::delete::Arguments),
    /// Declare the value format or the language of all records, or of those with a prefix. Run it again to resume.
    Declare(commands::declare::Arguments),
    /// Write the differences between a CSV, TSV or JSON Lines file and the table. Run it again to resume.
    Import(commands::import::Arguments),
    /// Write A to Z pages, or lists of nearby clinics, as linked records. Run it again to update them.
    #[command(subcommand)]
    Generate(commands::generate::Arguments),
    /// Write every record of the newest version to a file that `import` reads back.
    Export(commands::export::Arguments),
    /// Show who changed a record, when, and what it held before; or list the imports or an editor's edits.
    History(commands::history::Arguments),
    /// Undo one import or an editor's edits, except for the records edited since. Run it again to resume.
    Revert(commands::revert::Arguments),
    /// Set or print the synonyms and pinned records of searches.
    #[command(subcommand)]
    SearchRules(commands::search_rules::Arguments),
    /// Create the table of a new deployment, give it a new layout, or recover it after the publishers lost their disks.
    #[command(subcommand)]
    Table(commands::table::Arguments),
    /// Issue, list and revoke editor credentials.
    #[command(subcommand)]
    Editor(commands::editor::Arguments),
    /// Generate open-loop load and check every answer. Exits with 1 if a promise is violated.
    Bench(Box<commands::bench::Arguments>),
    /// Serve padding instead of answers on a scan host, for `tpir bench --control-port`.
    BenchControl(commands::bench_control::Arguments),
    /// Check and merge histories recorded by `tpir bench`. Exits with 1 if a promise is violated.
    Check(commands::check::Arguments),
    /// Name the endpoints that lie, fail, lag or are slow. Exits with 3 if lookups are refused, and 6 if they are not private.
    Status(commands::status::Arguments),
    /// Repeat the operator checks of `status`, and serve the findings as Prometheus metrics.
    Probe(commands::probe::Arguments),
    /// Measure this machine's scan rate and print the hardware that each operator and the relays need.
    Plan(commands::plan::Arguments),
    /// Run a whole deployment on this machine.
    #[command(subcommand)]
    Cluster(commands::cluster::Arguments),
    /// Set up an operator of a real deployment.
    #[command(subcommand)]
    Operator(commands::operator::Arguments),
    /// Set up the owner of a real deployment, and change its keys and operators.
    #[command(subcommand)]
    Owner(commands::owner::Arguments),
    /// Set up one node of a real deployment.
    #[command(subcommand)]
    Node(commands::node::Arguments),
    /// Upgrade a real deployment from the table format of release 0.1.0.
    #[command(subcommand)]
    Migrate(commands::migrate::Arguments),
    /// Run a publisher replica.
    Publisher(commands::serve::Arguments),
    /// Run a mirror.
    Mirror(commands::serve::Arguments),
    /// Run a scan server.
    Scan(commands::serve::Arguments),
    /// Run a relay.
    Relay(commands::serve::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Get(arguments) => commands::get::run(arguments),
        Command::Search(arguments) => commands::search::run(arguments),
        Command::Web(arguments) => commands::web::run(arguments),
        Command::Preview(arguments) => commands::web::preview::run(arguments),
        Command::Put(arguments) => commands::put::run(arguments),
        Command::Delete(arguments) => commands::delete::run(arguments),
        Command::Declare(arguments) => commands::declare::run(arguments),
        Command::Import(arguments) => commands::import::run(arguments),
        Command::Generate(arguments) => commands::generate::run(arguments),
        Command::Export(arguments) => commands::export::run(arguments),
        Command::History(arguments) => commands::history::run(arguments),
        Command::Revert(arguments) => commands::revert::run(arguments),
        Command::SearchRules(arguments) => commands::search_rules::run(arguments),
        Command::Table(arguments) => commands::table::run(arguments),
        Command::Editor(arguments) => commands::editor::run(arguments),
        Command::Bench(arguments) => commands::bench::run(*arguments),
        Command::BenchControl(arguments) => commands::bench_control::run(arguments),
        Command::Check(arguments) => commands::check::run(arguments),
        Command::Status(arguments) => commands::status::run(arguments),
        Command::Probe(arguments) => commands::probe::run(arguments),
        Command::Plan(arguments) => commands::plan::run(arguments),
        Command::Cluster(arguments) => commands::cluster::run(arguments),
        Command::Operator(arguments) => commands::operator::run(arguments),
        Command::Owner(arguments) => commands::owner::run(arguments),
        Command::Node(arguments) => commands::node::run(arguments),
        Command::Migrate(arguments) => commands::migrate::run(arguments),
        Command::Publisher(arguments) => commands::serve::run(Role::Publisher, arguments),
        Command::Mirror(arguments) => commands::serve::run(Role::Mirror, arguments),
        Command::Scan(arguments) => commands::serve::run(Role::Scan, arguments),
        Command::Relay(arguments) => commands::serve::run(Role::Relay, arguments),
    }
}

fn main() -> ExitCode {
    runtime::raise_open_file_limit();
    tpir_server_runtime::set_build_commit(env!("TPIR_COMMIT"));
    let command = Command::parse();
    match command {
        Command::Scan(_) | Command::Relay(_) | Command::Bench(_) | Command::BenchControl(_) => {
            allocator::set_purge_delay(allocator::NEVER_PURGE);
            allocator::disable_malloc_trimming();
            runtime::reserve_file_descriptors();
        }
        Command::Mirror(_) | Command::Publisher(_) => allocator::set_purge_delay(allocator::NODE_PURGE_DELAY_MS),
        _ => {}
    }
    run_command(command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        exit_code::USAGE.into()
    })
}

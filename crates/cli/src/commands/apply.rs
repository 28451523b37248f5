//! What `tpir operator apply` and `tpir owner apply` have in common.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use tpir_deploy::apply::Outcome;
use tpir_deploy::local::Launcher;

use crate::output::print_table;

/// A node with a wrong setting or an occupied port normally exits within this time.
const STARTUP_DURATION: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    /// The organisation's file. See docs/deployment.md.
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// For a trial: also start the named nodes, or all, on this machine, and create their missing data directories.
    /// `tpir cluster down --dir` with the directory of the nodes stops them.
    #[arg(long = "start", value_name = "NAME", num_args = 0..)]
    started_names: Option<Vec<String>>,
}

impl Arguments {
    pub fn run(self, apply_file: impl FnOnce(&Path) -> Result<Outcome>) -> Result<()> {
        let outcome = apply_file(&self.file)?;
        if !outcome.nodes.is_empty() {
            let rows = outcome.nodes.iter().map(|(process, change)| {
                [process.directory.display().to_string(), process.role.name().into(), change.describe().into()]
            });
            print_table(["DIRECTORY", "ROLE", "RESULT"], rows)?;
        }
        outcome.next_steps.iter().for_each(|step| eprintln!("{step}"));
        let Some(names) = self.started_names else { return Ok(()) };
        let cluster = outcome.create_cluster(&names)?;
        let mut launcher = Launcher::new(&cluster, std::env::current_exe()?);
        launcher.start_stopped_processes()?;
        std::thread::sleep(STARTUP_DURATION);
        let exits = launcher.collect_exits();
        ensure!(exits.is_empty(), exits.join("\n"));
        Ok(())
    }
}

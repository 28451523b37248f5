//! `tpir search-rules`: the table-wide synonyms and pins.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use tpir_protocol::search_rules::SearchRules;

use crate::editing::{EditorArguments, run_editor_task};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Replace all rules with those of a TOML file. An empty file removes them.
    Set {
        /// A file of [[pins]] with `key` and `phrases`, and of [[synonyms]] with `meaning` and `phrases`.
        file: PathBuf,
        #[command(flatten)]
        editor: EditorArguments,
    },
    /// Print the rules as a file that `set` reads.
    Get {
        #[command(flatten)]
        editor: EditorArguments,
    },
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    run_editor_task(async {
        match arguments {
            Arguments::Set { file, editor } => {
                let (rules, client): (SearchRules, _) = (tpir_files::load_toml(&file)?, editor.create_client()?);
                let version = client.set_search_rules(&rules).await?.version;
                let missing_keys = client.get_search_rules().await?.missing_keys;
                warn_of_missing_keys(&missing_keys);
                let report = json!({"version": version, "missing_keys": missing_keys});
                editor.print_result(report, format!("version {version}"))
            }
            Arguments::Get { editor } => {
                let reply = editor.create_client()?.get_search_rules().await?;
                warn_of_missing_keys(&reply.missing_keys);
                editor.print_result(json!(reply), toml::to_string(&reply.rules)?.trim_end().to_owned())
            }
        }
    })
}

fn warn_of_missing_keys(keys: &[String]) {
    for key in keys {
        eprintln!("warning: the pinned key {key:?} has no searchable record, so its pin has no effect yet");
    }
}

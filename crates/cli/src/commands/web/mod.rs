//! `tpir web`: the readers' page. Whoever serves it can read the keys, so only the table's owner does.

pub mod preview;
mod server;
mod site;
mod translations;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use site::{AssetArguments, Site, SiteArguments};

const SPANISH_MESSAGES: &str = include_str!("../../../assets/translations/es.json");

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Serve the page over HTTP on a loopback address.
    Serve {
        #[command(flatten)]
        site: SiteArguments,
        /// Port 0 selects a free port.
        #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8080")]
        listen: SocketAddr,
    },
    /// Write the page as static files, for any HTTPS server.
    Export {
        #[command(flatten)]
        site: SiteArguments,
        /// A directory that is empty, does not exist, or holds an earlier export, whose hashed files are kept.
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Print the page's text as JSON, for translation.
    Messages {
        /// A language model wrote the Spanish text, so have it reviewed.
        #[arg(long, value_name = "TAG", default_value = "en")]
        language: Language,
        #[command(flatten)]
        assets: AssetArguments,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    En,
    Es,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.action {
        Action::Serve { site, listen } => {
            let Site { asset_directory, index_html } = Site::load(site)?;
            crate::runtime::block_on(server::serve_page(asset_directory, move || Ok(index_html.clone()), listen))?;
        }
        Action::Export { site, output } => Site::load(site)?.export_files(&output)?,
        Action::Messages { language: Language::En, assets } => print!("{}", assets.read_messages()?),
        Action::Messages { language: Language::Es, .. } => print!("{SPANISH_MESSAGES}"),
    }
    Ok(ExitCode::SUCCESS)
}

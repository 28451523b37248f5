//! `tpir preview`: serves a file in the readers' page, without a cluster.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::json;
use tpir_editor::DeclarationArgs;
use tpir_table::Declaration;

use super::server::serve_page;
use super::site::{AssetArguments, Site};
use crate::commands::put::{find_extension_format, read_value, warn_of_reading_order};

#[derive(clap::Args)]
pub struct Arguments {
    /// The file that holds the value. Its extension is the default of --value-format, as in `tpir put`.
    file: PathBuf,
    /// The record's title.
    #[arg(long)]
    title: Option<String>,
    #[command(flatten)]
    declaration: DeclarationArgs,
    /// Port 0 selects a free port.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    #[command(flatten)]
    assets: AssetArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { file, title, declaration, listen, assets } = arguments;
    ensure!(file != *"-", "FILE cannot be standard input, because each reload of the page reads it again");
    let asset_directory = assets.find_directory()?;
    let default_declaration = Declaration { format: find_extension_format(&file), language: None };
    let declaration = declaration.to_changes().apply_to(default_declaration);
    let page_directory = asset_directory.clone();
    let create_page = move || {
        let value = read_value(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let key = file.file_name().unwrap_or_default().to_string_lossy();
        warn_of_reading_order(&key, &value, declaration);
        let Declaration { format, language } = declaration;
        let value_base64 = STANDARD.encode(value);
        let record =
            json!({"key": key, "title": title, "format": format, "language": language, "valueBase64": value_base64});
        Site::create_preview_html(&page_directory, record.to_string())
    };
    create_page()?;
    crate::runtime::block_on(serve_page(asset_directory, create_page, listen))?;
    Ok(ExitCode::SUCCESS)
}

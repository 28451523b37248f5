//! The page for one deployment: the assets that `web/build.sh` produces, with `index.html` filled in.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, io};

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use tpir_client::sans_io::Session;
use tpir_client::{ClientConfig, EndpointPolicy};

use super::translations::{is_language_tag, load_translations, read_translation};
use crate::commands::generate::{DEFAULT_NEARBY_PREFIX, parse_prefix};

const INDEX_FILE: &str = "index.html";
const MESSAGES_FILE: &str = "messages.json";
const PLACEHOLDERS: [&str; 6] = ["%OPERATOR_URLS%", "%TRANSLATIONS%", "%CONFIG%", "%TITLE%", "%SETTINGS%", "%NOTICE%"];

#[derive(clap::Args)]
pub struct SiteArguments {
    /// The client configuration, such as DIR/client.toml. It needs relays, or five operators with `browser_urls`.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The heading of the page.
    #[arg(long, default_value = "Private guides")]
    title: String,
    /// A directory with one translation of `tpir web messages` for each language, such as es.json and pt-BR.json.
    #[arg(long, value_name = "DIR")]
    translations: Option<PathBuf>,
    /// The key of a record that the page shows below the search box, such as index/start.
    #[arg(long, value_name = "KEY", value_parser = parse_key)]
    home: Option<String>,
    /// Offer a search for clinics by postcode or position. PREFIX is that of `tpir generate nearby`.
    #[arg(long, value_name = "PREFIX", num_args = 0..=1, default_missing_value = DEFAULT_NEARBY_PREFIX, value_parser = parse_prefix)]
    nearby: Option<String>,
    /// Let readers limit a search to clinics, whose keys start with this text, or to guides, which are the rest.
    #[arg(long = "clinic-prefix", value_name = "TEXT", value_parser = parse_key)]
    clinic_prefixes: Vec<String>,
    /// The keys that start with PREFIX are in language TAG, and its readers' searches prefer them. Repeatable.
    #[arg(long = "language-prefix", value_name = "TAG=PREFIX", value_parser = parse_language_prefix)]
    language_prefixes: Vec<(String, String)>,
    /// Text that the page always shows, also while no server answers, such as whom to call in an emergency.
    #[arg(long, value_name = "TEXT")]
    emergency_notice: Option<String>,
    #[command(flatten)]
    assets: AssetArguments,
}

#[derive(clap::Args)]
pub struct AssetArguments {
    /// The output of web/build.sh. The default is `web` beside this executable, or web/dist/site in its checkout.
    #[arg(long, value_name = "DIR", env = "TPIR_WEB_ASSETS")]
    assets: Option<PathBuf>,
}

impl AssetArguments {
    pub fn find_directory(self) -> Result<PathBuf> {
        find_asset_directory(self.assets)
    }

    /// Returns the page's English text, as JSON.
    pub fn read_messages(self) -> Result<String> {
        let path = find_asset_directory(self.assets)?.join(MESSAGES_FILE);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }
}

pub struct Site {
    pub asset_directory: PathBuf,
    pub index_html: String,
}

impl Site {
    pub fn load(arguments: SiteArguments) -> Result<Self> {
        let config = ClientConfig { floor_file: None, ..tpir_files::load_config(&arguments.config)? };
        Session::with_relays(&config, EndpointPolicy::Browser, Arc::new(Duration::default))
            .with_context(|| format!("a browser cannot use {}", arguments.config.display()))?;
        let asset_directory = find_asset_directory(arguments.assets.assets)?;
        let translations = match arguments.translations {
            Some(directory) => load_translations(&directory, &read_translation(&asset_directory.join(MESSAGES_FILE))?)?,
            None => BTreeMap::new(),
        };
        let (server_urls, translations) = (format_server_urls(&config)?, serde_json::to_string(&translations)?);
        let settings = serde_json::json!({
            "homeKey": arguments.home,
            "nearbyPrefix": arguments.nearby,
            "clinicPrefixes": arguments.clinic_prefixes,
            "languagePrefixes": arguments.language_prefixes,
        });
        let notice = arguments.emergency_notice.unwrap_or_default();
        let texts =
            [server_urls, translations, serde_json::to_string(&config)?, arguments.title, settings.to_string(), notice];
        Ok(Self { index_html: fill_template(&asset_directory, texts)?, asset_directory })
    }

    /// Returns the page that shows `record_json`, which web/page/preview.ts reads, and that contacts no operator.
    pub fn create_preview_html(asset_directory: &Path, record_json: String) -> Result<String> {
        let find_script = |stem| {
            find_asset(asset_directory, stem, ".js").with_context(|| {
                format!("{} has no {stem} script; run web/build.sh of this version of tpir", asset_directory.display())
            })
        };
        let (main_script, preview_script) = (find_script("main")?, find_script("preview")?);
        let html = fill_template(asset_directory, ["", "{}", &record_json, "Preview", "{}", ""].map(String::from))?;
        Ok(html.replacen(&main_script, &preview_script, 1))
    }

    /// The hashed files of an earlier export stay, since open pages may still request them.
    pub fn export_files(&self, output_directory: &Path) -> Result<()> {
        let has_entries = fs::read_dir(output_directory).is_ok_and(|mut entries| entries.next().is_some());
        if has_entries {
            tpir_relay::check_page_directory(output_directory).with_context(|| {
                format!("--output {} is not empty, and is not an earlier export", output_directory.display())
            })?;
        }
        self.copy_files(output_directory).with_context(|| format!("cannot export to {}", output_directory.display()))
    }

    fn copy_files(&self, output_directory: &Path) -> io::Result<()> {
        fs::create_dir_all(output_directory)?;
        for entry in fs::read_dir(&self.asset_directory)? {
            let entry = entry?;
            if entry.file_name() != INDEX_FILE {
                fs::copy(entry.path(), output_directory.join(entry.file_name()))?;
            }
        }
        let index_path = output_directory.join(INDEX_FILE);
        // Compressed, the page's form fits in a new connection's first congestion window.
        let mut encoder = GzEncoder::new(fs::File::create(index_path.with_added_extension("gz"))?, Compression::best());
        encoder.write_all(self.index_html.as_bytes())?;
        encoder.finish()?;
        fs::write(index_path, &self.index_html)
    }
}

fn parse_key(text: &str) -> Result<String, tpir_table::TableError> {
    tpir_table::validate_key(text.as_bytes()).map(|()| text.into())
}

fn parse_language_prefix(text: &str) -> Result<(String, String), &'static str> {
    let pair = text.split_once('=').filter(|(tag, prefix)| is_language_tag(tag) && !prefix.is_empty());
    pair.map(|(tag, prefix)| (tag.into(), prefix.into())).ok_or("expected a language and a key prefix, such as es=es/")
}

/// Returns the name of a file with `prefix` and `suffix`, between which the build puts a hash.
fn find_asset(directory: &Path, prefix: &str, suffix: &str) -> Option<String> {
    let mut names = fs::read_dir(directory).ok()?.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    names.find(|name| name.starts_with(prefix) && name.ends_with(suffix))
}

/// `texts` replace [`PLACEHOLDERS`].
fn fill_template(asset_directory: &Path, texts: [String; PLACEHOLDERS.len()]) -> Result<String> {
    let template_path = asset_directory.join(INDEX_FILE);
    let mut index_html =
        fs::read_to_string(&template_path).with_context(|| format!("cannot read {}", template_path.display()))?;
    for (placeholder, text) in PLACEHOLDERS.into_iter().zip(texts) {
        ensure!(
            index_html.contains(placeholder),
            "{} has no {placeholder}; run web/build.sh of this version of tpir",
            template_path.display()
        );
        // Escaping `%` keeps an operator's name from forming a later placeholder.
        let html = html_escape::encode_double_quoted_attribute(&text).replace('%', "&#37;");
        index_html = index_html.replace(placeholder, &html);
    }
    Ok(index_html)
}

/// Returns the sources of the Content Security Policy's `connect-src` directive.
fn format_server_urls(config: &ClientConfig) -> Result<String> {
    let operators = config.operators.iter().filter(|_| config.allows_direct_path());
    let urls = config.relay_urls.iter().chain(operators.flat_map(|operator| &operator.browser_urls));
    for url in urls.clone() {
        ensure!(
            url.split('/').nth(2).is_some_and(|authority| !authority.contains(['_', '~'])),
            "the host of URL {url:?} has `_` or `~`, which no Content Security Policy can allow"
        );
    }
    Ok(urls.map(|url| format!("{url}/")).collect::<Vec<_>>().join(" "))
}

fn find_asset_directory(explicit_directory: Option<PathBuf>) -> Result<PathBuf> {
    let has_module = |directory: &PathBuf| find_asset(directory, "", ".wasm").is_some();
    if let Some(directory) = explicit_directory {
        ensure!(has_module(&directory), "--assets {} has no .wasm file", directory.display());
        return Ok(directory);
    }
    let executable = env::current_exe().context("cannot locate the tpir executable")?;
    // In a checkout, the executable is target/PROFILE/tpir.
    let checkout_directory = executable.ancestors().nth(3).map(|root| root.join("web/dist/site"));
    [executable.with_file_name("web")]
        .into_iter()
        .chain(checkout_directory)
        .find(has_module)
        .context("the page is not built: run web/build.sh in a tpir checkout, and pass its web/dist/site as --assets")
}

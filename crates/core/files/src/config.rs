//! TOML configuration files. A relative path in a file is relative to that file's directory.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue};
use tpir_protocol::deployment::{ClientConfig, EditorConfig};

use crate::environment::{ReadVariable, deserialize_settings, expand_table};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {path}")]
    Read { path: PathBuf, source: std::io::Error },
    /// Carries no excerpt of the file, which may hold a credential.
    #[error("invalid configuration in {path}, line {line_number}: {message}")]
    Parse { path: PathBuf, line_number: usize, message: String },
}

/// A configuration that may hold paths.
pub trait ResolvePaths {
    /// Calls [`resolve_path`] on every path.
    fn resolve_paths(&mut self, base_directory: &Path);
}

/// Prefixes `path` with `base_directory` unless it is absolute.
pub fn resolve_path(path: &mut PathBuf, base_directory: &Path) {
    *path = base_directory.join(&*path);
}

/// Parses the file at `path` and resolves the paths in it.
pub fn load_config<T: DeserializeOwned + ResolvePaths>(path: &Path) -> Result<T, ConfigError> {
    load_toml(path).map(|config| resolve_all_paths(config, path))
}

/// Like [`load_config`], and replaces each `${NAME}` in a string with that environment variable. Only for a file that its
/// user writes, since another party's file could reveal the environment.
pub fn load_settings<T: DeserializeOwned + ResolvePaths>(path: &Path) -> Result<T, ConfigError> {
    parse_file(path, Some(&|name| std::env::var(name).ok())).map(|config| resolve_all_paths(config, path))
}

/// Converts a `value` that [`load_settings`] has returned without knowing its type.
pub fn parse_setting<T: DeserializeOwned>(value: &toml::Value) -> Result<T, toml::de::Error> {
    deserialize_settings(DeValue::parse(&value.to_string())?)
}

/// Parses the file at `path` as it is.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    parse_file(path, None)
}

/// The TOML parser keeps a CRLF inside a multi-line string, which would change the hash of a descriptor with its certificate.
pub fn normalize_line_endings(text: &str) -> String {
    text.replace("\r\n", "\n")
}

/// Reads a file of keys or certificates without its byte order marks, of which concatenated files can have several. A PEM
/// parser would skip the block after each, and also one that starts on the last line of a file without a final newline.
/// Text between the blocks may have any encoding.
pub fn read_key_file(path: &Path) -> std::io::Result<String> {
    let text = String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', "");
    let separate_blocks = |line: &str| {
        if line.starts_with("-----END ") { line.replace("-----BEGIN ", "\n-----BEGIN ") } else { line.into() }
    };
    Ok(text.split_inclusive('\n').map(separate_blocks).collect())
}

fn resolve_all_paths<T: ResolvePaths>(mut config: T, path: &Path) -> T {
    config.resolve_paths(path.parent().unwrap_or(Path::new("")));
    config
}

fn parse_file<T: DeserializeOwned>(path: &Path, read_variable: Option<ReadVariable>) -> Result<T, ConfigError> {
    let text = std::fs::read_to_string(path).map_err(|source| ConfigError::Read { path: path.into(), source })?;
    let text = normalize_line_endings(&text);
    let create_error = |offset: usize, message: &str| {
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        ConfigError::Parse { path: path.into(), line_number, message: message.into() }
    };
    let convert_error =
        |error: toml::de::Error| create_error(error.span().map_or(0, |span| span.start), error.message());
    let mut table = DeTable::parse(&text).map_err(convert_error)?;
    let Some(read_variable) = read_variable else {
        return T::deserialize(toml::Deserializer::from(table)).map_err(convert_error);
    };
    expand_table(table.get_mut(), read_variable).map_err(|error| create_error(error.span().start, error.get_ref()))?;
    deserialize_settings(Spanned::new(table.span(), DeValue::Table(table.into_inner()))).map_err(convert_error)
}

impl ResolvePaths for ClientConfig {
    fn resolve_paths(&mut self, base_directory: &Path) {
        if let Some(floor_file) = &mut self.floor_file {
            // The process may change its working directory before it creates the client.
            let base_directory =
                std::path::absolute(base_directory.join(".")).unwrap_or_else(|_| base_directory.into());
            resolve_path(floor_file, &base_directory);
        }
    }
}

impl ResolvePaths for EditorConfig {
    fn resolve_paths(&mut self, _base_directory: &Path) {}
}

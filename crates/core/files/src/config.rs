//! TOML configuration files. A relative path in a file is relative to that file's directory.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use tpir_protocol::deployment::{ClientConfig, EditorConfig};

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
    let mut config: T = load_toml(path)?;
    config.resolve_paths(path.parent().unwrap_or(Path::new("")));
    Ok(config)
}

/// Parses the file at `path` as it is.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = std::fs::read_to_string(path).map_err(|source| ConfigError::Read { path: path.into(), source })?;
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        ConfigError::Parse { path: path.into(), line_number, message: error.message().into() }
    })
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

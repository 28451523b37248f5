//! The commit of the running executable. It is set at run time, so that a new commit does not rebuild this crate.

use std::sync::OnceLock;

use axum::Router;
use axum::routing::any;
use tpir_protocol::lookup::RELEASE_PATH;

static COMMIT: OnceLock<&str> = OnceLock::new();

/// Sets the commit that nodes started afterwards report in their logs and metrics. Only the first call has an effect.
pub fn set_build_commit(commit: &'static str) {
    COMMIT.get_or_init(|| commit);
}

/// Returns the value of [`set_build_commit`], or `unknown`.
pub fn get_build_commit() -> &'static str {
    COMMIT.get().unwrap_or(&"unknown")
}

pub(crate) fn build_release_router() -> Router {
    let get_release = async || format!("{} ({})", env!("CARGO_PKG_VERSION"), get_build_commit());
    Router::new().route(RELEASE_PATH, any(get_release))
}

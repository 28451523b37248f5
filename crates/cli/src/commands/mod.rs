//! One module for each subcommand, exporting `Arguments` and `run`.
pub mod get;

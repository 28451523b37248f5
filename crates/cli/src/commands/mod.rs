//! One module for each subcommand, exporting `Arguments` and `run`.
pub mod bench;
pub mod check;
pub mod get;

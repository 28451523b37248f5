//! One module for each subcommand, exporting `Arguments` and `run`.
pub mod bench;
pub mod check;
pub mod delete;
pub mod export;
pub mod get;
pub mod import;
pub mod put;
pub mod search;
pub mod web;

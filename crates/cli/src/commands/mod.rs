//! One module for each subcommand, exporting `Arguments` and `run`.
pub mod bench;
pub mod check;
pub mod cluster;
pub mod delete;
pub mod editor;
pub mod export;
pub mod get;
pub mod import;
pub mod node;
pub mod operator;
pub mod owner;
pub mod put;
pub mod search;
pub mod serve;
pub mod status;
pub mod table;
pub mod web;

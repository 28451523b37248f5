//! The load generator, its history format, and the checker that tests a history against the promises.

#![forbid(unsafe_code)]

pub mod check;
pub mod control_server;
pub mod history;
pub mod load;
pub mod report;

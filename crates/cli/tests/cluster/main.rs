//! The `tpir` binary end to end, with every node in its own process.

mod admission;
mod bad_input;
mod bench;
mod corrections;
mod deployment;
mod device;
mod editing;
mod fixture;
mod history;
mod keys;
mod lifecycle;
mod load;
mod lookups;
mod migration;
mod monitoring;
mod privacy;
mod probe;
mod recovery;
mod relayout;
mod retirement;
mod root_readers;
mod runbook;
mod scan;
mod scan_client;
mod search_rules;
mod upgrade;

//! Three publisher replicas and seven mirrors on loopback sockets, driven through the edit API.

mod activity;
mod adoption;
mod bulk_requests;
mod bulk_share;
mod credentials;
mod disk;
mod edits;
mod failover;
mod fixture;
mod genesis;
mod history;
mod history_recovery;
mod impaired_links;
mod imports;
mod index_upgrade;
mod large_transfers;
mod moves;
mod openapi;
mod preconditions;
mod recovery;
mod relayout;
mod scopes;
mod timelines;
mod validation;

//! A node and `tpir_transport`'s client, over real sockets.

mod authentication;
mod client_limits;
mod eviction;
mod exit;
mod fixture;
mod lifecycle;
mod limits;
mod slow_clients;
mod stall_timeout;
mod transfer;
mod write_timeout;

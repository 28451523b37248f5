//! Real mirrors on loopback sockets, with a scripted publisher and lying peers.

mod catch_up;
mod cluster;
mod drafts;
mod failed_writes;
mod feed;
mod forgeries;
mod liars;
mod old_disks;
mod transfers;

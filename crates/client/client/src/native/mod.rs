//! The tokio driver of [`crate::sans_io`].

mod client;
mod closing;
mod decoder;
mod exchange;
mod factory;
mod file_lock;
mod floor_file;
mod late_result;
mod lookup_queue;
mod pinned_reader;
mod process_local;
mod reservation_directory;
mod root_directory;
mod search;
mod stall_monitor;
mod storage_queue;
mod transport;
mod worker;

pub use client::Client;
pub use factory::{ClientError, ClientFactory, ClientOptions};
pub use late_result::LateResult;
pub use pinned_reader::PinnedReader;
pub use search::FetchedSearch;
pub use transport::{HttpTransport, Transport, TransportReply};

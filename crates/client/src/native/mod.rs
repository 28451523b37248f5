//! The tokio driver of [`crate::sans_io`].

mod client;
mod factory;
mod floor_file;
mod search;
mod transport;

pub use client::Client;
pub use factory::{ClientError, ClientFactory, ClientOptions};
pub use search::SearchError;
pub use transport::{HttpTransport, Transport};

mod api_client;

pub use api_client::{ApiClient, ApiError, RecordStream};

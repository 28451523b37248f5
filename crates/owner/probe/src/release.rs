//! The release that a node claims to run.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use tpir_client::NetError;
use tpir_protocol::lookup::RELEASE_PATH;
use tpir_transport::HttpClient;

pub(crate) const MAX_RELEASE_BYTES: usize = 80;
pub(crate) const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `None` if the node is unreachable, or is of release 0.3.1, which does not say.
pub async fn fetch_release(client: &HttpClient) -> Option<String> {
    read_release(client.get(RELEASE_PATH, MAX_RELEASE_BYTES)).await
}

/// The text is untrusted, and is printed to terminals.
pub(crate) async fn read_release(reply: impl Future<Output = Result<Bytes, NetError>>) -> Option<String> {
    let text = String::from_utf8(timeout(RELEASE_TIMEOUT, reply).await.ok()?.ok()?.into()).ok()?;
    text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b" ()+-.".contains(&byte)).then_some(text)
}

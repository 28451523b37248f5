//! Opening a store whose signing key only a newer root document names, as after the loss of the node's root file.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tpir_server_runtime::RootState;
use tpir_store::StoreError;
use tpir_table::TableError;

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Repeats `open_store` for as long as it fails on an unknown signing key, and asks the other nodes for their root
/// documents in between. It also asks while `open_store` waits, as it does for a table that replaces format 1 data.
pub async fn retry_until_key_is_known<T, F: Future<Output = Result<T>>>(
    root: Arc<RootState>,
    open_store: impl Fn() -> F,
) -> Result<T> {
    let mut delay = Duration::ZERO;
    loop {
        let refresh_root = async {
            loop {
                tokio::time::sleep(RETRY_DELAY).await;
                root.clone().refresh().await;
            }
        };
        let result = tokio::select! {
            result = open_store() => result,
            never = refresh_root => never,
        };
        match result {
            Err(error)
                if matches!(error.downcast_ref(), Some(StoreError::Invalid(TableError::UnknownSigningKey { .. }))) =>
            {
                tracing::warn!(%error, "waiting for a newer root document; or restart with the owner's newest deployment file");
                tokio::time::sleep(std::mem::replace(&mut delay, RETRY_DELAY)).await;
                root.clone().refresh().await;
            }
            result => return result,
        }
    }
}

//! The operators' secret sealing keys, fetched from the mirrors of a local cluster with their own identities.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use tpir_deploy::Role;
use tpir_deploy::file_names::DEPLOYMENT;
use tpir_deploy::local::Cluster;
use tpir_files::load_toml;
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::decode;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::lookup::{QueryKind, QueryRequest};
use tpir_protocol::sealing::{
    KeyId, MAX_ANNOUNCED_KEY_BYTES, QueryContext, SEALING_KEY_PATH, SealedQuery, SealingKeyReply,
};
use tpir_sealing::{OpenedQuery, OpeningKey};
use tpir_table::TableId;
use tpir_transport::{HttpClient, Identity, TlsClientConfig};

use crate::proxy::load_node_config;

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(250);

pub struct SealingKeys {
    directory: PathBuf,
    table_id: TableId,
    operators: [Mutex<OperatorKeys>; OPERATOR_COUNT],
}

#[derive(Default)]
struct OperatorKeys {
    keys: HashMap<KeyId, Arc<OpeningKey>>,
    fetched_at: Option<Instant>,
}

impl SealingKeys {
    /// `directory` is the cluster's.
    pub fn new(directory: &Path, table_id: TableId) -> Self {
        Self { directory: directory.into(), table_id, operators: Default::default() }
    }

    /// Returns `None` if `sealed` does not open, or if the mirror is down or has replaced a key before its first use here.
    pub async fn open_query(
        &self,
        operator: OperatorId,
        context: &QueryContext,
        sealed: SealedQuery<'_>,
    ) -> Option<OpenedQuery> {
        let key = self.find_key(operator, &sealed.key_id).await?;
        key.open_query(self.table_id, operator, context, sealed.ciphertext).ok()
    }

    async fn find_key(&self, operator: OperatorId, id: &KeyId) -> Option<Arc<OpeningKey>> {
        let mut state = self.operators[operator.index()].lock().await;
        if !state.keys.contains_key(id) && state.fetched_at.is_none_or(|time| time.elapsed() >= MIN_FETCH_INTERVAL) {
            if let Ok(SealingKeyReply { secret_seed, announced_key }) = self.fetch_key(operator).await {
                state.keys.insert(announced_key.key.compute_id(), OpeningKey::from_seed(&secret_seed).into());
            }
            state.fetched_at = Some(Instant::now());
        }
        state.keys.get(id).cloned()
    }

    /// Reads the files each time, since a schedule may renew the mirror's certificate or replace the operator.
    async fn fetch_key(&self, operator: OperatorId) -> Result<SealingKeyReply> {
        let mirror = load_node_config(&Cluster::open(&self.directory)?, Role::Mirror, Some(operator))?;
        let deployment: Deployment = load_toml(&self.directory.join(DEPLOYMENT))?;
        let identity = Identity::load(&mirror.identity)?;
        let tls = TlsClientConfig::new(&deployment.get_operator(operator).ca_certificate_pem, Some(&identity))?;
        let client = HttpClient::new(mirror.listen.to_string(), &tls);
        Ok(decode(
            &timeout(FETCH_TIMEOUT, client.post(SEALING_KEY_PATH, Bytes::new(), MAX_ANNOUNCED_KEY_BYTES)).await??,
        )?)
    }
}

/// Returns the direct queries that are equivalent to the opened `shares` of a sealed one.
pub fn list_share_requests<'a>(context: &QueryContext, shares: &'a [u8]) -> Vec<QueryRequest<'a>> {
    let QueryContext { version, manifest_hash, matrix, is_full, share_count } = *context;
    let kind = if is_full { QueryKind::Full { is_fallback: false } } else { QueryKind::Quorum { is_resend: false } };
    let create_request = |share| QueryRequest { priority: u8::MAX, version, manifest_hash, matrix, kind, share };
    shares.chunks(shares.len() / usize::from(share_count)).map(create_request).collect()
}

//! The routes of [`tpir_protocol::feed`], for the operator's own scan servers.

mod deltas;
mod load;
mod poll;
mod scan_servers;
mod sealing_key;

use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use parking_lot::Mutex;
use tpir_pir::OperatorId;
use tpir_protocol::feed::{LOAD_PATH, POLL_PATH, Shard};
use tpir_protocol::sealing::SEALING_KEY_PATH;
use tpir_replication::BulkShares;
use tpir_replication::http::{MAX_REQUEST_BYTES, RouteError};
use tpir_server_runtime::{Node, PeerIdentity};

use self::deltas::DeltaCache;
pub(crate) use self::scan_servers::ScanServers;
use self::sealing_key::{KeyAnnouncer, serve_sealing_key};
use crate::replica::Replica;

pub(crate) fn build_router(
    node: &Node,
    operator: OperatorId,
    replica: Arc<Replica>,
    scan_servers: Arc<ScanServers>,
    bulk_shares: Arc<BulkShares>,
) -> Router {
    let announcer = KeyAnnouncer::new(operator, node.identity().clone(), node.verifier().clone());
    Router::new()
        .route(SEALING_KEY_PATH, post(serve_sealing_key).with_state(announcer))
        .route(LOAD_PATH, post(load::serve_load))
        .route(POLL_PATH, post(poll::serve_poll))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(Arc::new(Feed { operator, replica, scan_servers, bulk_shares, deltas: Mutex::default() }))
}

struct Feed {
    operator: OperatorId,
    replica: Arc<Replica>,
    scan_servers: Arc<ScanServers>,
    bulk_shares: Arc<BulkShares>,
    deltas: Mutex<DeltaCache>,
}

impl Feed {
    fn validate_request(&self, identity: PeerIdentity, shard: Shard) -> Result<(), RouteError> {
        if identity != PeerIdentity::Operator(self.operator) {
            return Err(RouteError::Forbidden);
        }
        if !shard.is_valid() {
            let Shard { index, count } = shard;
            return Err(RouteError::InvalidRequest(format!("shard index {index} is not below shard count {count}")));
        }
        Ok(())
    }
}

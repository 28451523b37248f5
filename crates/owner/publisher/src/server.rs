//! One publisher process: start-up and shutdown.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::middleware::{map_request_with_state, map_response};
use axum::response::Response;
use axum::routing::get;
use tpir_migration::ArchivedData;
use tpir_protocol::encode;
use tpir_protocol::replication::{GROUP_HEADER, GROUP_MEMBERS_HEADER, GroupDescription, SIGNER_PATH, SignerReply};
use tpir_server_runtime::Node;

use crate::config::Config;
use crate::first_start::{find_unpublished_genesis, hide_unpublished_table, publish_table};
use crate::leader::run_terms;
use crate::readiness::set_catch_up_target;
use crate::relayout::follow_draft_orders;
use crate::replica::Replica;
use crate::{api, history, leader, raft};

/// Runs a replica until SIGTERM, SIGINT or a failed disk write.
pub async fn run(config: Config) -> Result<()> {
    let node = Node::start("publisher", &config.node).await?;
    let (path, verifier) = (config.data_directory.clone(), node.deployment().create_verifier());
    let archived_data = tokio::task::spawn_blocking(move || ArchivedData::create(&path, &verifier)).await??;
    let Some(replica) = node.drain_token().run_until_cancelled(Box::pin(Replica::open(&node, config))).await else {
        return Ok(());
    };
    let replica = Arc::new(replica?);
    let _retirement = archived_data.map(|data| data.spawn_retirement(replica.table.store.clone()));
    replica.is_table_published.store(find_unpublished_genesis(&replica.table.store).is_none(), Ordering::SeqCst);
    let monitored_replica = replica.clone();
    node.set_readiness_check(move || monitored_replica.check_readiness());
    let (addresses, replica_index) = (replica.addresses.clone(), replica.config.replica_index);
    let create_headers = move || {
        let members = addresses.list_members(replica_index);
        let description = GroupDescription::new(&Vec::from_iter(members.iter().map(|member| member.address.clone())));
        [(GROUP_HEADER, encode(&description)), (GROUP_MEMBERS_HEADER, encode(&members))]
            .map(|(name, bytes)| (name, hex::encode(bytes)))
    };
    let source_router = replica
        .source
        .build_router()
        .route_layer(map_request_with_state(replica.clone(), hide_unpublished_table))
        .route_layer(map_response(move |response: Response| std::future::ready((create_headers(), response))));
    let router = api::build_router(&replica)
        .merge(raft::build_router(&replica.member))
        .merge(history::build_router(&replica.table))
        .merge(leader::build_router(&replica))
        .merge(source_router)
        .merge(Router::new().route(SIGNER_PATH, get(serve_signer)).with_state(replica.clone()))
        .merge(replica.recovery_override.clone().build_router());

    let run_member = async {
        // Boxed, because the future would overflow the stack of a thread that moves it a few times.
        let result =
            node.drain_token().run_until_cancelled(Box::pin(run_raft_member(&replica))).await.unwrap_or(Ok(()));
        replica.member.leave_group().await;
        result
    };
    tokio::try_join!(node.serve(router), run_member).map(drop)
}

async fn serve_signer(State(replica): State<Arc<Replica>>) -> Vec<u8> {
    encode(&SignerReply {
        replica_index: replica.config.replica_index,
        key: replica.signer.get_publisher_key(),
        newest_version: replica.member.get_logged_version().max(replica.table.store.get_acknowledged_version()),
    })
}

/// Returns only on a failure.
async fn run_raft_member(replica: &Arc<Replica>) -> Result<()> {
    let run_group = async {
        publish_table(replica).await?;
        replica.member.join_group().await?;
        tokio::select! {
            Err(error) = run_raft(replica) => Err(error),
            Err(error) = history::maintain_history(replica) => Err(error),
        }
    };
    tokio::select! {
        biased;
        error = replica.table.store.wait_for_failure() => Err(error.into()),
        result = run_group => result,
        never = follow_draft_orders(replica) => match never {},
        never = replica.addresses.follow_descriptions(replica.config.replica_index) => match never {},
    }
}

/// Starts Raft again whenever its log has been replaced.
async fn run_raft(replica: &Arc<Replica>) -> Result<Infallible> {
    loop {
        let raft = replica.member.start_raft().await?;
        let replacement = tokio::select! {
            replacement = replica.member.run(&raft) => replacement?,
            never = set_catch_up_target(replica, &raft) => match never {},
            never = run_terms(replica, &raft) => match never {},
        };
        replica.member.replace_log(replacement).await?;
    }
}

//! The routes and their middleware.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::{map_request, map_request_with_state, map_response_with_state};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use tpir_protocol::declaration::FORMER_DECLARATIONS_PATH;
use tpir_protocol::edit;
use tpir_protocol::history::{ACTIVITY_PATH, HISTORY_PATH, IMPORTS_PATH, LATER_EDITS_PATH, REVERT_PATH};
use tpir_protocol::provenance::PROVENANCE_PATH;
use tpir_protocol::relayout::RELAYOUT_PATH;
use tpir_protocol::search_rules::SEARCH_RULES_PATH;

use super::authentication::authenticate_request;
use super::state::ApiState;
use super::validation::validate_request;
use super::{edits, history, reads, relayout, revert, scans, search_rules};
use crate::replica::Replica;

pub fn build_router(replica: &Arc<Replica>) -> Router {
    let state = ApiState::new(replica.clone());
    let status_route = get(async |state: State<ApiState>| Json(state.replica.get_status()));
    Router::new()
        .route(edit::EDITS_PATH, post(edits::apply_edits))
        .route(edit::RESERVE_PATH, post(edits::reserve_capacity))
        .route(edit::INDEX_PATH, post(edits::index_records))
        .route(edit::EDITORS_PATH, post(edits::update_credential).get(scans::list_editors))
        .route(RELAYOUT_PATH, post(relayout::start_relayout).get(relayout::get_relayout_status))
        .route(SEARCH_RULES_PATH, post(search_rules::set_search_rules).get(search_rules::get_search_rules))
        .route(edit::READ_PATH, post(reads::read_user_record))
        .route(edit::TABLE_PATH, get(reads::get_table_info))
        .route(edit::KEYS_PATH, get(scans::list_keys).post(scans::list_keys))
        .route(edit::EXPORT_PATH, get(scans::export_records).post(scans::export_records))
        .route(HISTORY_PATH, post(history::read_key_history))
        .route(LATER_EDITS_PATH, post(history::find_later_edits))
        .route(PROVENANCE_PATH, post(history::read_provenance))
        .route(FORMER_DECLARATIONS_PATH, post(history::find_former_declarations))
        .route(IMPORTS_PATH, get(history::list_imports))
        .route(REVERT_PATH, post(revert::revert_page))
        .route(ACTIVITY_PATH, post(history::read_activity))
        .route_layer(map_request_with_state(state.clone(), authenticate_request))
        .route_layer(map_request(validate_request))
        .route_layer(map_response_with_state(state.clone(), count_response))
        .route(edit::STATUS_PATH, status_route.route_layer(map_request(validate_request)))
        .with_state(state)
}

async fn count_response(State(state): State<ApiState>, response: Response) -> Response {
    state.replica.metrics.api_requests.get_or_create(&[("status", response.status().as_u16())]).inc();
    response
}

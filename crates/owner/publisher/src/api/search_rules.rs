//! The routes that read and replace the search rules.

use axum::extract::Request as HttpRequest;
use axum::{Extension, Json};
use tpir_protocol::edit::{EditReply, ErrorReply};
use tpir_protocol::search_rules::{SearchRules, SearchRulesReply};
use tpir_table::{MatrixId, Record};

use super::authentication::Caller;
use super::edits::submit_change;
use super::error::ApiResult;
use super::state::run_blocking;
use crate::credentials::require_unrestricted_scope;
use crate::index::{are_replicas_upgraded, read_index_revision};
use crate::rejection::create_invalid_error;
use crate::search_rules::{Chunk, encode_rules, read_rules};
use crate::session::{Change, ConditionalEdit, EditAction, Put, Request};

pub async fn get_search_rules(Extension(caller): Extension<Caller>) -> ApiResult<Json<SearchRulesReply>> {
    let (view, scope) = caller.read_scoped_view().await?;
    require_unrestricted_scope(&scope, "read the search rules")?;
    let version = view.get_position().version;
    let (rules, phrase_rules) =
        run_blocking(move || read_rules(|key| Ok(view.read_record(MatrixId::Records, key)?))).await?;
    Ok(Json(SearchRulesReply { version, rules, missing_keys: phrase_rules.list_missing_keys() }))
}

pub async fn set_search_rules(
    Extension(caller): Extension<Caller>,
    request: HttpRequest,
) -> ApiResult<Json<EditReply>> {
    let (view, scope) = caller.read_scoped_view().await?;
    require_unrestricted_scope(&scope, "set the search rules")?;
    // A publisher of revision 0 would keep the pin of a deleted record.
    let allows_pins = run_blocking(move || read_index_revision(&view)).await? > 0
        || are_replicas_upgraded(&caller.state.replica).await;
    submit_change(caller, request, if allows_pins { convert_rules } else { convert_rules_without_pins }).await
}

fn convert_rules_without_pins(rules: SearchRules) -> Result<Request, ErrorReply> {
    if !rules.pins.is_empty() {
        let message = "this table's pins need every publisher to be running and upgraded";
        return Ok(Request::from_rejection(create_invalid_error(message)));
    }
    convert_rules(rules)
}

fn convert_rules(rules: SearchRules) -> Result<Request, ErrorReply> {
    let create_edit = |(key, value): Chunk| {
        let action = match value {
            Some(value) => EditAction::Put(Put::new(Record::new(key, value), false, Default::default())),
            None => EditAction::Delete(key),
        };
        ConditionalEdit {
            action,
            precondition: None,
            if_unedited_since: None,
            allow_wider_rows: false,
            defer_index: false,
        }
    };
    let chunks = encode_rules(&rules).map_err(create_invalid_error)?;
    Ok(Request::new(Change::Edits(chunks.into_iter().map(create_edit).collect())))
}

//! The checks of a request that declares a value's format or language.

use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_search::INDEX_REVISION;

use super::authentication::Caller;
use super::state::run_blocking;
use crate::index::are_replicas_upgraded;
use crate::rejection::create_invalid_error;
use crate::session::{Change, Request};

pub async fn check_declarations(caller: &Caller, request: &Request) -> Result<(), ErrorReply> {
    let Change::Edits(edits) = &request.change else { return Ok(()) };
    // As a single edit, it would stand for the whole record, and so keep reverts and restores from changing the value.
    if let Some(index) = edits.iter().position(|edit| edit.action.is_declare()).filter(|_| request.import_id.is_none())
    {
        return Err(create_invalid_error("the op declare requires the Import-Id header").with_operation_index(index));
    }
    if !edits.iter().any(|edit| edit.action.adds_declaration()) {
        return Ok(());
    }
    // As the leader, a replica of release 0.3.1 would take a declaration for a keyword: a put with other keywords would
    // remove it, and a record without a title would enter the search index. The current index revision records that
    // no such replica remains.
    let (store, indexers) = (caller.state.replica.table.store.clone(), caller.state.replica.table.indexers.clone());
    let revision = run_blocking(move || Ok(indexers.load_indexer(&store.get_view()?)?.get_vocabulary().get_revision()));
    if revision.await? >= INDEX_REVISION || are_replicas_upgraded(&caller.state.replica).await {
        return Ok(());
    }
    let message = "a value format or language can be declared only while every publisher replica is upgraded and \
                   running, or after the relayout that follows the upgrade. `tpir put --file -` declares none";
    Err(ErrorReply::new(ErrorCode::Forbidden, message))
}

//! The checks of a request that declares a value's format or language, and the declarations that a request omits.

use std::collections::BTreeMap;

use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{ErrorCode, ErrorReply, IDEMPOTENCY_KEY_HEADER, compute_value_hash};
use tpir_protocol::history::{ALLOW_HISTORY_EXPIRY_HEADER, IMPORT_ID_HEADER};
use tpir_search::INDEX_REVISION;
use tpir_table::{MatrixId, Record};

use super::authentication::Caller;
use super::history::open_history_at;
use super::state::run_blocking;
use super::state::run_long_read;
use crate::bulk_pool::block_on_bulk_pool;
use crate::index::are_replicas_upgraded;
use crate::rejection::create_invalid_error;
use crate::session::{Change, ConditionalEdit, EditAction, Put, Request};

/// A read of more history chunks leaves the threads of single edits free.
const MAX_SHORT_READ_CHUNK_COUNT: usize = 256;

/// Returns why `request` may not declare what it does, if it may not.
pub async fn check_declarations(caller: &Caller, request: &Request) -> Result<Option<ErrorReply>, ErrorReply> {
    let Change::Edits(edits) = &request.change else { return Ok(None) };
    // As a single edit, it would stand for the whole record, and so keep reverts and restores from changing the value.
    if let Some(index) = edits.iter().position(|edit| edit.action.is_declare()).filter(|_| request.import_id.is_none())
    {
        return Err(create_invalid_error("the op declare requires the Import-Id header").with_operation_index(index));
    }
    if !edits.iter().any(|edit| edit.action.adds_declaration()) {
        return Ok(None);
    }
    // As the leader, a replica of release 0.3.1 would take a declaration for a keyword: a put with other keywords would
    // remove it, and a record without a title would enter the search index. The current index revision records that
    // no such replica remains.
    let (store, indexers) = (caller.state.replica.table.store.clone(), caller.state.replica.table.indexers.clone());
    let revision = run_blocking(move || Ok(indexers.load_indexer(&store.get_view()?)?.get_vocabulary().get_revision()));
    if revision.await? >= INDEX_REVISION || are_replicas_upgraded(&caller.state.replica).await {
        return Ok(None);
    }
    let message = "a value format or language can be declared only while every publisher replica is upgraded and \
                   running, or after the relayout that follows the upgrade. `tpir put --file -` declares none";
    Ok(Some(ErrorReply::new(ErrorCode::Forbidden, message)))
}

/// Returns whether `headers` are those of `tpir` 0.3.1 or earlier, which knows no declarations. It sends a random
/// idempotency key of 16 bytes in hexadecimal, and no header that it does not need. Every HTTP/1.1 client adds `Host`.
pub fn is_editor_without_declarations(headers: &HeaderMap) -> bool {
    let is_random_key = |key: &[u8]| key.len() == 32 && key.iter().all(u8::is_ascii_hexdigit);
    let standard_names = [AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE];
    let api_names = [IDEMPOTENCY_KEY_HEADER, IMPORT_ID_HEADER, ALLOW_HISTORY_EXPIRY_HEADER];
    headers.keys().all(|name| standard_names.contains(name) || api_names.contains(&name.as_str()))
        && headers.get(IDEMPOTENCY_KEY_HEADER).is_some_and(|key| is_random_key(key.as_bytes()))
}

/// Gives each put that brings back a former value the declaration that the value had, if its editor cannot state one.
///
/// That holds for an import if `is_old_editor`, and for a single put that states the whole record except for its
/// declaration, which is how a program without declarations undoes an edit. Other requests read no history.
pub async fn restore_former_declarations(
    caller: &Caller,
    request: &mut Request,
    is_old_editor: bool,
) -> Result<(), ErrorReply> {
    let Change::Edits(edits) = &mut request.change else { return Ok(()) };
    let (is_import, is_single) = (request.import_id.is_some(), edits.len() == 1);
    let is_selected = |put: &Put| {
        if is_import { is_old_editor && put.omits_declaration() } else { is_single && put.omits_only_declaration() }
    };
    let mut puts = BTreeMap::from_iter(edits.iter_mut().filter_map(|ConditionalEdit { action, .. }| match action {
        EditAction::Put(put) if is_selected(put) => Some((String::from_utf8_lossy(&put.record.key).into_owned(), put)),
        _ => None,
    }));
    if puts.is_empty() {
        return Ok(());
    }
    let mut value_hashes =
        BTreeMap::from_iter(puts.iter().map(|(key, put)| (key.clone(), compute_value_hash(&put.record.value))));
    let undo = puts.first_key_value().filter(|_| is_old_editor && !is_import);
    let undo = undo.map(|(key, put)| (key.clone(), put.record.clone()));
    let (view, _) = caller.read_newest_view().await?;
    let history = open_history_at(caller, &view).await?;
    let (progress, keys) = (history.progress.clone(), Vec::from_iter(value_hashes.keys().cloned()));
    let check_length = move || Ok((is_import || history.count_chunks(&keys[0])? > MAX_SHORT_READ_CHUNK_COUNT, history));
    let (is_long_read, history) = run_blocking(check_length).await?;
    let read_history = move || {
        let read_record = |key: &str| Ok(view.read_record(MatrixId::Records, key.as_bytes())?);
        if let Some((key, record)) = undo
            && let Some(current) = read_record(&key)?.filter(|current: &Record| current.value == record.value)
            && history.has_redeclared_record(&key, &Record { declaration: current.declaration, ..record })?
        {
            return Ok(Err(create_invalid_error(format!(
                "the record {key:?} has had this content with another value format or language, which tpir 0.3.1 cannot \
                 restore. Nothing was written. Upgrade tpir"
            ))));
        }
        // As in the import of a current editor, a row that inherits no declaration needs no history.
        for key in Vec::from_iter(value_hashes.keys().filter(|_| is_import).cloned()) {
            if read_record(&key)?.is_none_or(|record| record.declaration.is_empty()) {
                value_hashes.remove(&key);
            }
        }
        // The put of another program may be an ordinary edit, which must not undo `tpir declare`.
        history.find_former_declarations(&value_hashes, !is_old_editor, read_record).map(Ok)
    };
    let result = if is_long_read {
        run_long_read(progress, || block_on_bulk_pool(read_history)).await?
    } else {
        run_blocking(read_history).await?
    };
    match result {
        Ok(declarations) => {
            for (key, declaration) in declarations {
                let put = puts.remove(&key).expect("only the keys of `puts` are returned");
                *put = put.clone().with_declaration(DeclarationChanges::replace_with(declaration));
            }
        }
        Err(rejection) => request.rejection = Some(rejection),
    }
    Ok(())
}

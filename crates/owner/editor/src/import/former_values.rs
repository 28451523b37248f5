//! Keeps a row that brings back a former value from inheriting the format or the language of a later one.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::declaration::FormerDeclarationsRequest;
use tpir_protocol::edit::MAX_OPERATION_COUNT;

use super::key_history::CONCURRENT_PAGE_COUNT;
use super::plan::{EditSource, ImportPlan};
use crate::{ApiClient, ApiError};

impl ImportPlan {
    /// Gives each such row the declaration that the history has for its value, in the fields that the row omits.
    pub async fn restore_former_declarations(&mut self, client: &ApiClient) -> Result<(), ApiError> {
        let rows = Vec::from_iter(self.puts.iter().filter_map(|put| self.inheriting_rows.get_key_value(&put.key)));
        let requests = rows.chunks(MAX_OPERATION_COUNT).map(|rows| FormerDeclarationsRequest {
            value_hashes: rows.iter().map(|(key, row)| (key.to_string(), row.value_hash)).collect(),
        });
        let read_page = async |request| client.find_former_declarations(&request).await;
        let replies: Vec<_> =
            stream::iter(requests).map(read_page).buffered(CONCURRENT_PAGE_COUNT).try_collect().await?;
        let declarations = HashMap::<_, _>::from_iter(replies.into_iter().flat_map(|reply| reply.declarations));
        for put in &mut self.puts {
            if let (EditSource::Row(location), Some(&former), Some(row)) =
                (&put.source, declarations.get(&*put.key), self.inheriting_rows.get(&put.key))
            {
                put.source = EditSource::RestoredRow(*location, row.declaration_changes.apply_to(former));
            }
        }
        Ok(())
    }
}

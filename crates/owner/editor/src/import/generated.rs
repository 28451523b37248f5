//! Keeps an import of generated records from deleting a record that no generator wrote.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use futures::TryStreamExt;
use tpir_protocol::edit::MAX_OPERATION_COUNT;
use tpir_protocol::history::LaterEdit;
use tpir_protocol::provenance::{EditFilter, ProvenanceRequest};
use tpir_protocol::standing::EditStatus;

use super::key_history::read_provenance;
use super::plan::ImportPlan;
use crate::ApiClient;

impl ImportPlan {
    /// A generator writes Markdown without a title, in an import. This fails if a listed record has a title, which shows
    /// that the prefix is that of other records. It cancels the deletion of every other record that cannot be generated,
    /// and returns those, sorted by key.
    pub async fn keep_manual_records(&mut self, client: &ApiClient) -> Result<Vec<LaterEdit>> {
        if let Some(key) = &self.titled_key {
            bail!(
                "record {key:?} has a title, and would be replaced or deleted; pass a --prefix that only generated \
                 records have"
            );
        }
        let keys = Vec::from_iter(self.deletions.iter().map(|edit| &*edit.key));
        let other_keys = keys.iter().filter(|&&key| !self.deleted_markdown_keys.contains(key));
        let mut origins = BTreeMap::from_iter(other_keys.map(|&key| (key.to_owned(), None)));
        for keys in keys.chunks(MAX_OPERATION_COUNT) {
            let mut replies =
                read_provenance(client, keys, ProvenanceRequest { filter: EditFilter::All, ..Default::default() });
            while let Some(reply) = replies.try_next().await? {
                for record in reply.records {
                    let mut changes = record.edits.into_iter().filter(|edit| edit.before != edit.after);
                    let change = changes.find(|edit| edit.status == EditStatus::Standing);
                    let manual_edit =
                        change.filter(|edit| edit.origin.import_id.is_none() || origins.contains_key(&record.key));
                    origins.extend(manual_edit.map(|edit| (record.key, Some(edit.origin))));
                }
            }
        }
        let kept_edits = Vec::from_iter(origins.into_iter().map(|(key, origin)| LaterEdit { key, origin }));
        self.remove_edits(&kept_edits);
        Ok(kept_edits)
    }
}

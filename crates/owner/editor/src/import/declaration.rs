//! An import that changes only the declarations of records. It sends no value, so it can undo no concurrent edit.

use anyhow::Result;
use tpir_protocol::declaration::DeclarationChanges;

use super::plan::{EditSource, ImportOptions, PendingEdit, estimate_history_bytes, get_hints};
use super::sender::BatchSender;
use super::{ImportOutcome, write_edits};
use crate::{ApiClient, ApiError};

#[derive(Default)]
pub struct DeclarationPlan {
    /// The version that was listed.
    pub base_version: u64,
    /// The records that already have the declaration.
    pub unchanged_count: u64,
    /// The sorted keys of the records that keep another format or language.
    pub kept_keys: Vec<String>,
    /// The sorted keys of the records whose keywords leave no room for the declaration.
    pub oversized_keys: Vec<String>,
    /// See [`super::ImportPlan::history_bytes`].
    pub history_bytes: u64,
    edits: Vec<PendingEdit>,
}

impl DeclarationPlan {
    /// Compares each record that `client` lists with `changes`. Writes nothing. See
    /// [`tpir_protocol::edit::Action::Declare`] for `keep_declared`.
    pub async fn new(client: &ApiClient, changes: DeclarationChanges, keep_declared: bool) -> Result<Self, ApiError> {
        let mut entries = client.list_keys().await?;
        let mut plan = Self { base_version: entries.version, ..Self::default() };
        while let Some(entry) = entries.next().await? {
            let requested = changes.apply_to(entry.declaration);
            let declaration = if keep_declared { changes.fill_in(entry.declaration) } else { requested };
            plan.unchanged_count += u64::from(requested == entry.declaration);
            plan.kept_keys.extend((declaration != requested).then(|| entry.key.clone()));
            if get_hints(&entry).validate_with(declaration).is_err() {
                plan.oversized_keys.push(entry.key);
            } else if declaration != entry.declaration {
                plan.history_bytes += estimate_history_bytes(&entry.key) + entry.value_bytes;
                // The publisher compresses the whole record again, so the value counts towards the size of a batch.
                let content_bytes = (entry.key.len() as u64 + entry.title_bytes + entry.value_bytes) as u32;
                let edit = PendingEdit::new(entry.key.into(), EditSource::Declaration { changes, keep_declared });
                plan.edits.push(PendingEdit { content_bytes, ..edit });
            }
        }
        [&mut plan.kept_keys, &mut plan.oversized_keys].into_iter().for_each(|keys| keys.sort_unstable());
        Ok(plan)
    }

    pub fn count_edits(&self) -> u64 {
        self.edits.len() as u64
    }

    /// Returns an acknowledged version that contains every edit. `client` needs an import id, and `report_progress`
    /// receives the size of each acknowledged batch.
    pub async fn apply_edits(
        &mut self,
        client: &ApiClient,
        allow_wider_rows: bool,
        report_progress: impl Fn(u64),
    ) -> Result<u64> {
        let options = ImportOptions { allow_wider_rows, overwrite_corrections: true, ..Default::default() };
        // No title is added, so `defer_index` only leaves the records that are already deferred in the publisher's queue.
        let sender = BatchSender { client, file: None, options, defer_index: true, base_version: self.base_version };
        let mut outcome = ImportOutcome { version: self.base_version, ..Default::default() };
        let record_count = client.get_table_info().await?.record_count;
        write_edits(&sender, &mut self.edits, record_count, &mut outcome, report_progress).await?;
        Ok(outcome.version)
    }
}

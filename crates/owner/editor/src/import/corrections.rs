//! Keeps an import from undoing corrections: single edits, and the imports of other editors.

use std::collections::HashMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::edit::MAX_OPERATION_COUNT;
use tpir_protocol::history::{HistoryGap, LaterEdit};
use tpir_protocol::provenance::{EditFilter, ProvenanceReply, ProvenanceRequest};

use super::key_history::{CONCURRENT_PAGE_COUNT, read_provenance};
use super::plan::ImportPlan;
use super::verdict::{Row, Verdict, find_confirmed_edit, judge_row};
use crate::{ApiClient, TableFile};

/// The corrections that a plan would change, each list sorted by key.
#[derive(Debug, Default)]
pub struct Corrections {
    /// The row is what the correction replaced, so it is out of date.
    pub outdated_rows: Vec<LaterEdit>,
    /// The row and the record have both changed, or either could be the correction.
    pub conflicts: Vec<LaterEdit>,
    /// The row has a new value for a record whose corrections the importing editor made or confirmed.
    pub superseded: Vec<LaterEdit>,
    /// The record may have been corrected in `gap` or before it.
    pub unknown: Vec<LaterEdit>,
    /// The newest requests of which the publisher knows nothing.
    pub gap: Option<HistoryGap>,
}

impl ImportPlan {
    /// Compares each planned edit with the provenance of its key. Changes nothing.
    ///
    /// See [`ProvenanceRequest::accept_gaps_before`].
    pub async fn find_corrections(
        &self,
        client: &ApiClient,
        file: &TableFile,
        accept_gaps_before: u64,
    ) -> Result<Corrections> {
        let edits = HashMap::<_, _>::from_iter(self.list_edits().map(|edit| (&*edit.key, edit)));
        let keys = Vec::from_iter(self.list_edits().map(|edit| &*edit.key));
        let request = ProvenanceRequest { accept_gaps_before, ..Default::default() };
        let mut replies = stream::iter(keys.chunks(MAX_OPERATION_COUNT))
            .flat_map_unordered(CONCURRENT_PAGE_COUNT, |keys| read_provenance(client, keys, request.clone()));
        let mut corrections = Corrections::default();
        while let Some(ProvenanceReply { records, gap, .. }) = replies.try_next().await? {
            corrections.gap = corrections.gap.into_iter().chain(gap).max_by_key(|gap| gap.before_version);
            for record in records {
                let edit = edits.get(&*record.key).context("the publisher returned a key that was not requested")?;
                let row = Row::new(edit.build_operation(Some(file), self.options)?);
                let Some((verdict, origin)) = judge_row(&row, &record, client.get_editor_name(), gap) else { continue };
                let is_import = origin.is_some_and(|origin| origin.import_id.is_some());
                let list = match verdict {
                    // A file with no unchanged row may itself correct that import, so skipping the row is no safer.
                    Verdict::OutdatedRow if self.same_content_count == 0 && is_import => &mut corrections.conflicts,
                    Verdict::OutdatedRow => &mut corrections.outdated_rows,
                    Verdict::Conflict => &mut corrections.conflicts,
                    Verdict::Unknown => &mut corrections.unknown,
                    Verdict::Superseded => &mut corrections.superseded,
                };
                list.push(LaterEdit { origin: origin.cloned(), key: record.key });
            }
        }
        let Corrections { outdated_rows, conflicts, superseded, unknown, .. } = &mut corrections;
        for edits in [outdated_rows, conflicts, superseded, unknown] {
            edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        }
        Ok(corrections)
    }

    /// Plans to write the unchanged rows that have another editor's correction, so that the history shows that this
    /// editor has seen it. Returns those edits, sorted by key.
    pub async fn confirm_corrections(&mut self, client: &ApiClient, file: &TableFile) -> Result<Vec<LaterEdit>> {
        let rows = HashMap::<_, _>::from_iter(self.unchanged_rows.iter().map(|edit| (&*edit.key, edit)));
        let keys = Vec::from_iter(self.unchanged_rows.iter().map(|edit| &*edit.key));
        let request = ProvenanceRequest { filter: EditFilter::EditsOfOthers, ..Default::default() };
        let mut replies = stream::iter(keys.chunks(MAX_OPERATION_COUNT))
            .flat_map_unordered(CONCURRENT_PAGE_COUNT, |keys| read_provenance(client, keys, request.clone()));
        let mut confirmed_edits = Vec::new();
        while let Some(reply) = replies.try_next().await? {
            for record in reply.records {
                let &edit = rows.get(&*record.key).context("the publisher returned a key that was not requested")?;
                let row = Row::new(edit.build_operation(Some(file), self.options)?);
                if let Some(origin) = find_confirmed_edit(&row, &record, client.get_editor_name()).cloned() {
                    self.confirmations.push(edit.clone());
                    confirmed_edits.push(LaterEdit { key: record.key, origin: Some(origin) });
                }
            }
        }
        confirmed_edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        Ok(confirmed_edits)
    }
}

//! Keeps an import from undoing corrections: single edits, and the imports of other editors.

use std::collections::HashMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::edit::MAX_OPERATION_COUNT;
use tpir_protocol::history::{EditOrigin, HistoryGap, LaterEdit};
use tpir_protocol::provenance::{EditFilter, KeyProvenance, ProvenanceReply, ProvenanceRequest};
use tpir_table::ValueFormat;

use super::equivalence::{RowComparison, may_be_rewritten};
use super::key_history::{CONCURRENT_KEY_COUNT, CONCURRENT_PAGE_COUNT, read_provenance};
use super::plan::{EditSource, ImportPlan, PendingEdit};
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
            let judge_record = async |record: KeyProvenance| {
                let edit = edits.get(&*record.key).context("the publisher returned a key that was not requested")?;
                anyhow::Ok((self.judge_edit(client, file, edit, &record, gap).await?, record.key))
            };
            let mut verdicts = stream::iter(records).map(judge_record).buffer_unordered(CONCURRENT_KEY_COUNT);
            while let Some((verdict, key)) = verdicts.try_next().await? {
                let Some((verdict, origin)) = verdict else { continue };
                let list = match verdict {
                    Verdict::OutdatedRow => &mut corrections.outdated_rows,
                    Verdict::Conflict => &mut corrections.conflicts,
                    Verdict::Unknown => &mut corrections.unknown,
                    Verdict::Superseded => &mut corrections.superseded,
                };
                list.push(LaterEdit { origin, key });
            }
        }
        let Corrections { outdated_rows, conflicts, superseded, unknown, .. } = &mut corrections;
        for edits in [outdated_rows, conflicts, superseded, unknown] {
            edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        }
        Ok(corrections)
    }

    /// Like [`judge_row`], but a row is not new only because the import's options differ from those of an earlier one.
    async fn judge_edit(
        &self,
        client: &ApiClient,
        file: &TableFile,
        edit: &PendingEdit,
        provenance: &KeyProvenance,
        gap: Option<HistoryGap>,
    ) -> Result<Option<(Verdict, Option<EditOrigin>)>> {
        let (row, editor) = (Row::new(edit.build_operation(Some(file), self.options)?), client.get_editor_name());
        let mut result = judge_row(&row, provenance, editor, gap).map(|(verdict, origin)| (verdict, origin.cloned()));
        let is_protected =
            |result: &Option<(Verdict, _)>| matches!(result, Some((verdict, _)) if *verdict != Verdict::Superseded);
        let is_exactly_protected = is_protected(&result);
        if let EditSource::Row(location) = edit.source
            && !provenance.edits.is_empty()
            && !matches!(result, Some((Verdict::OutdatedRow, _)))
            && let table_row = file.read_row(location)?
            && may_be_rewritten(
                &table_row,
                self.inheriting_rows.get(&edit.key).is_some_and(|row| row.inherits_markup),
                self.undeclared_markup.contains_format(ValueFormat::Html),
            )
        {
            let comparison = RowComparison::load(client, table_row, provenance).await?;
            let results = result.into_iter().chain(comparison.judge_normalized_row(&row, provenance, editor, gap));
            result = results.min_by_key(|&(verdict, _)| verdict);
            if !is_protected(&result)
                && let Some(origin) = comparison.find_unverifiable_edit(&row, provenance, editor)
            {
                result = Some((Verdict::OutdatedRow, Some(origin.clone())));
            }
        }
        // A file with no unchanged row may itself correct that import, so skipping the row is no safer.
        if let Some((verdict @ Verdict::OutdatedRow, Some(EditOrigin { import_id: Some(_), .. }))) = &mut result
            && is_exactly_protected
            && self.same_content_count == 0
        {
            *verdict = Verdict::Conflict;
        }
        Ok(result)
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

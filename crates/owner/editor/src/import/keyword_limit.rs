//! Finds the edits whose keywords leave no room for the declaration of their record. The publisher would reject each
//! together with its whole request.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::edit::Action;
use tpir_protocol::history::LaterEdit;
use tpir_table::{Declaration, MAX_KEYWORD_BYTES, SearchHints};

use super::key_history::CONCURRENT_KEY_COUNT;
use super::plan::{EditSource, ImportPlan, PendingEdit};
use crate::{ApiClient, TableFile};

/// Exceeds the size of every encoded declaration.
const MAX_DECLARATION_BYTES: usize = 256;

/// Returns whether some declaration may not fit beside `keywords`.
pub(super) fn is_near_keyword_limit(keywords: &[String]) -> bool {
    keywords.iter().map(|keyword| keyword.len() + 1).sum::<usize>() + MAX_DECLARATION_BYTES > MAX_KEYWORD_BYTES
}

impl ImportPlan {
    /// Leaves the records of those edits as they are, and returns their sorted keys.
    pub async fn skip_oversized_edits(&mut self, client: &ApiClient, file: &TableFile) -> Result<Vec<String>> {
        let may_be_oversized = |edit: &&PendingEdit| match &edit.source {
            EditSource::Record(record) => is_near_keyword_limit(&record.keywords),
            _ => self.long_keyword_keys.contains(&edit.key),
        };
        let check_edit = async |edit: &PendingEdit| {
            let record = client.read_record(&edit.key).await?.record;
            let (old_hints, old_declaration): (SearchHints, Declaration) = record
                .map(|record| (SearchHints { keywords: record.keywords, rank: record.rank }, record.declaration))
                .unwrap_or_default();
            let (hints, changes) = match edit.build_operation(Some(file), self.options)?.action {
                Action::Put { title: None, keep_title: false, hints, declaration, .. } => {
                    (hints.apply_to(&SearchHints::default()), declaration)
                }
                Action::Put { hints, declaration, .. } => (hints.apply_to(&old_hints), declaration),
                Action::Declare { declaration, .. } => (old_hints, declaration),
                Action::Delete => return Ok(None),
            };
            let is_oversized = hints.validate_with(changes.apply_to(old_declaration)).is_err();
            anyhow::Ok(is_oversized.then(|| LaterEdit { key: edit.key.to_string(), origin: None }))
        };
        let results = stream::iter(self.puts.iter().filter(may_be_oversized)).map(check_edit);
        let results: Vec<_> = results.buffer_unordered(CONCURRENT_KEY_COUNT).try_collect().await?;
        let removed_keys = self.remove_edits(&Vec::from_iter(results.into_iter().flatten()));
        let mut keys = Vec::from_iter(removed_keys.into_iter().map(String::from));
        keys.sort_unstable();
        Ok(keys)
    }
}

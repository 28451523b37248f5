//! The precondition `if_unedited_since`. Blocks.

use std::collections::HashMap;
use std::ops::ControlFlow;

use anyhow::Result;
use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_protocol::history::EditOrigin;

use super::reader::HistoryReader;
use crate::rejection::create_invalid_error;

/// Holds if no later version than `version` has an edit of `key`.
pub struct UneditedCondition<'a> {
    pub operation_index: usize,
    pub key: &'a str,
    pub version: u64,
}

impl UneditedCondition<'_> {
    pub fn create_error(&self, edit_version: u64) -> ErrorReply {
        let message =
            format!("precondition failed: version {edit_version} edited the record after version {}", self.version);
        ErrorReply::new(ErrorCode::PreconditionFailed, message).with_operation_index(self.operation_index)
    }
}

impl HistoryReader {
    /// Returns the error of each condition that does not hold, in order, or an error if the history cannot tell.
    /// `find_newer_edit` returns the version of a key's edit that this history does not include yet.
    pub fn check_conditions(
        &self,
        conditions: &[UneditedCondition],
        find_newer_edit: impl Fn(&str) -> Option<u64>,
    ) -> Result<Result<Vec<ErrorReply>, ErrorReply>> {
        let Some(oldest) = conditions.iter().min_by_key(|condition| condition.version) else {
            return Ok(Ok(Vec::new()));
        };
        if let Some(condition) = conditions.iter().find(|condition| condition.version > self.version) {
            let message =
                format!("if_unedited_since is {}, but the table has version {}", condition.version, self.version);
            return Ok(Err(create_invalid_error(message).with_operation_index(condition.operation_index)));
        }
        if let Some(gap) = self.list_gaps_after(oldest.version)?.last() {
            let message = format!(
                "cannot check if_unedited_since {}: the history lacks {} requests before version {}",
                oldest.version, gap.request_count, gap.before_version
            );
            let error = ErrorReply::new(ErrorCode::HistoryIncomplete, message);
            return Ok(Err(error.with_operation_index(oldest.operation_index)));
        }
        let keys = Vec::from_iter(conditions.iter().map(|condition| condition.key));
        let origins = self.find_newest_edits(&keys, oldest.version)?;
        let check_condition = |condition: &UneditedCondition| {
            let version = find_newer_edit(condition.key).or_else(|| Some(origins.get(condition.key)?.version))?;
            (version > condition.version).then(|| condition.create_error(version))
        };
        Ok(Ok(conditions.iter().filter_map(check_condition).collect()))
    }

    /// Returns the newest edit of each of `keys` that has one after `after_version`.
    pub fn find_newest_edits(&self, keys: &[&str], after_version: u64) -> Result<HashMap<String, EditOrigin>> {
        let mut origins = HashMap::new();
        self.visit_entries(keys, after_version + 1..u64::MAX, |_, origin, entry| {
            origins.entry(entry.key).or_insert_with(|| origin.clone());
            ControlFlow::Continue(())
        })?;
        Ok(origins)
    }
}

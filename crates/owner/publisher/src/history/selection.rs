//! Which edits a revert undoes: one import, or all that one editor did between two versions. Blocks.

use std::ops::Range;

use anyhow::{Context, Result};
use tpir_protocol::edit::ErrorReply;
use tpir_protocol::history::{EditOrigin, HistoryGap, OWNER_NAME, RevertRequest, create_revert_ids};

use super::reader::{HistoryReader, summarize_import};
use super::tables::ChunkId;
use crate::credentials::validate_name;
use crate::rejection::create_invalid_error;

/// The revert of an editor's edits has the import id `revert:@<editor>:<after_version>`.
pub(super) const EDITOR_REVERT_PREFIX: &str = "revert:@";

pub(super) struct Selection {
    /// `None` for the owner.
    editor: Option<String>,
    /// `None` selects every edit.
    import_id: Option<String>,
    pub versions: Range<u64>,
}

pub(super) struct RevertTarget {
    pub selection: Selection,
    /// The import id of the revert's edits.
    pub revert_id: String,
    /// Those of the import. `None` if the chunks of every version must be read.
    pub chunk_ids: Option<Vec<ChunkId>>,
    /// 0 without an import.
    pub edit_count: u64,
    /// Describes what the history may lack of the selection.
    pub missing_history: Option<String>,
    /// `None` without an import.
    pub deleted_count: Option<u64>,
}

impl Selection {
    pub fn for_editor(name: &str, after_version: u64, before_version: Option<u64>) -> Result<Self, ErrorReply> {
        let editor = (name != OWNER_NAME).then(|| name.to_owned());
        editor.as_deref().map(validate_name).transpose().map_err(create_invalid_error)?;
        if let Some(before_version) = before_version.filter(|&version| version <= after_version) {
            let message = format!("before_version is {before_version}; expected more than {after_version}");
            return Err(create_invalid_error(message));
        }
        Ok(Self {
            editor,
            import_id: None,
            versions: after_version.saturating_add(1)..before_version.unwrap_or(u64::MAX),
        })
    }

    pub fn contains(&self, origin: &EditOrigin) -> bool {
        origin.editor == self.editor
            && self.versions.contains(&origin.version)
            && (self.import_id.is_none() || origin.import_id == self.import_id)
    }
}

impl RevertTarget {
    pub fn select(history: &HistoryReader, request: &RevertRequest) -> Result<Result<Self, ErrorReply>> {
        match (request.import_id.is_empty(), &request.editor, request.after_version, request.before_version) {
            (false, editor, None, None) => Self::select_import(history, &request.import_id, editor.as_deref()),
            (true, Some(editor), Some(after_version), before_version) if after_version <= history.version => {
                let gaps = history.list_gaps_after(after_version)?;
                Ok(Selection::for_editor(editor, after_version, before_version).map(|selection| Self {
                    revert_id: format!("{EDITOR_REVERT_PREFIX}{editor}:{after_version}"),
                    chunk_ids: None,
                    edit_count: 0,
                    missing_history: gaps
                        .first()
                        .filter(|gap| gap.after_version + 1 < selection.versions.end)
                        .map(describe_gap),
                    deleted_count: None,
                    selection,
                }))
            }
            _ => Ok(Err(create_invalid_error(format!(
                "a revert takes import_id, or editor with an after_version of at most {}",
                history.version
            )))),
        }
    }

    /// An editor may revert its own edits, which that revert's edits then are not.
    pub fn contains(&self, origin: &EditOrigin) -> bool {
        self.selection.contains(origin) && origin.import_id.as_ref() != Some(&self.revert_id)
    }

    fn select_import(
        history: &HistoryReader,
        import_id: &str,
        editor: Option<&str>,
    ) -> Result<Result<Self, ErrorReply>> {
        let mut imports = history.read_imports(import_id)?;
        let is_id_shared = imports.len() > 1;
        imports.retain(|name, _| editor.is_none_or(|editor| name.as_deref().unwrap_or(OWNER_NAME) == editor));
        if imports.len() > 1 {
            let names = Vec::from_iter(imports.keys().map(|name| name.as_deref().unwrap_or(OWNER_NAME))).join(", ");
            let message =
                format!("several editors have an import with the id {import_id}: {names}; name one as the editor");
            return Ok(Err(create_invalid_error(message)));
        }
        let Some((editor, parts)) = imports.pop_first() else {
            let by_editor = editor.map_or(String::new(), |editor| format!(" by {editor:.300}"));
            let message = format!("the history has no import{by_editor} with the id {import_id:.300}");
            return Ok(Err(create_invalid_error(message)));
        };
        let summary = summarize_import(&parts).context("an import has no part")?;
        let [short_id, qualified_id] = create_revert_ids(import_id, editor.as_deref());
        let chunk_ids =
            parts.iter().flat_map(|located| located.part.chunk_indices.clone().map(|index| (located.batch, index)));
        Ok(Ok(Self {
            selection: Selection {
                editor,
                import_id: Some(import_id.into()),
                versions: summary.first_version..u64::MAX,
            },
            revert_id: if is_id_shared { qualified_id } else { short_id },
            chunk_ids: Some(chunk_ids.collect()),
            edit_count: summary.added + summary.changed + summary.deleted,
            missing_history: match summary.missing {
                0 => history.list_gaps_after(summary.last_version)?.first().map(describe_gap),
                missing => Some(format!("the history lacks {missing} edits of the import")),
            },
            deleted_count: Some(summary.deleted),
        }))
    }
}

/// Returns whether the edits with the import id `revert_id` revert a selection that contains `origin`.
pub(super) fn is_reverted_by(origin: &EditOrigin, revert_id: &str) -> bool {
    match parse_editor_revert_id(revert_id) {
        Some((editor, after_version)) => {
            origin.editor.as_deref().unwrap_or(OWNER_NAME) == editor && origin.version > after_version
        }
        None => origin
            .import_id
            .iter()
            .flat_map(|id| create_revert_ids(id, origin.editor.as_deref()))
            .any(|id| id == revert_id),
    }
}

/// Returns the editor and `after_version`.
pub(super) fn parse_editor_revert_id(revert_id: &str) -> Option<(&str, u64)> {
    let (editor, after_version) = revert_id.strip_prefix(EDITOR_REVERT_PREFIX)?.split_once(':')?;
    Some((editor, after_version.parse().ok()?))
}

fn describe_gap(HistoryGap { request_count, after_version, .. }: &HistoryGap) -> String {
    format!("the history lacks {request_count} requests after version {after_version}, which the revert may concern")
}

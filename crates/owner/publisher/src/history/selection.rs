//! Which edits a revert undoes: one import, or all that one editor did between two versions. Blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use tpir_protocol::edit::ErrorReply;
use tpir_protocol::history::{
    EDITOR_REVERT_PREFIX, EditOrigin, HistoryGap, ImportSummary, OWNER_NAME, REVERT_PREFIX, RevertRequest,
    create_revert_ids, get_revert_target, insert_run_number, parse_editor_revert_id, parse_import_start_version,
    split_run_number,
};

use super::reader::{HistoryReader, LocatedPart, summarize_import};
use super::tables::ChunkId;
use crate::credentials::validate_name;
use crate::rejection::create_invalid_error;

pub(super) struct Selection {
    /// `None` for the owner.
    pub editor: Option<String>,
    /// `None` selects every edit.
    import_id: Option<String>,
    pub versions: Range<u64>,
}

pub(super) struct RevertTarget {
    pub selection: Selection,
    /// The import id of the revert's edits.
    pub revert_id: String,
    /// The id of the runs from before another editor used the import's id.
    former_revert_id: Option<String>,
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
    /// A running revert passes a chunk of its import, which decides if another editor has begun to use the same id.
    pub fn select(
        history: &HistoryReader,
        request: &RevertRequest,
        known_chunk_id: Option<ChunkId>,
    ) -> Result<Result<Self, ErrorReply>> {
        match (request.import_id.is_empty(), &request.editor, request.after_version, request.before_version) {
            (false, editor, None, None) => {
                Self::select_import(history, &request.import_id, editor.as_deref(), known_chunk_id)
            }
            (true, Some(editor), Some(after_version), before_version) if after_version <= history.version => {
                let gaps = history.list_gaps_after(after_version)?;
                let end = before_version.map_or(String::new(), |version| format!("-{version}"));
                let revert_id = format!("{EDITOR_REVERT_PREFIX}{editor}:{after_version}{end}");
                Ok(Selection::for_editor(editor, after_version, before_version).map(|selection| Self {
                    former_revert_id: None,
                    revert_id,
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

    /// Gives the revert's id its run number, and returns that. A later page passes that of the previous one.
    pub fn start_run(&mut self, history: &HistoryReader, run_number: Option<u32>) -> Result<u32> {
        let mut run_number = run_number.map_or_else(|| self.choose_run_number(history), Ok)?;
        if let Some(former_id) = &self.former_revert_id
            && let Some((former_number, _)) = find_newest_run(history, former_id)?
        {
            run_number = run_number.max(former_number.saturating_add(1));
        }
        if run_number > 1 {
            self.revert_id = insert_run_number(&self.revert_id, run_number);
        }
        Ok(run_number)
    }

    /// Continues the newest run, unless the target has an edit since that began.
    fn choose_run_number(&self, history: &HistoryReader) -> Result<u32> {
        let Some((run_number, id)) = find_newest_run(history, &self.revert_id)? else { return Ok(1) };
        let first_chunk_id = history.read_imports(&id)?.values().flatten().map(LocatedPart::get_first_chunk_id).min();
        let Some(first_chunk_id) = first_chunk_id else { return Ok(run_number) };
        if let Some(chunk_ids) = &self.chunk_ids {
            return Ok(run_number.saturating_add((chunk_ids.last() > Some(&first_chunk_id)).into()));
        }
        for chunk_id in
            history.list_chunk_ids(first_chunk_id..history.find_chunk_range(&self.selection.versions)?.end)?
        {
            let chunk_id = chunk_id?;
            history.progress.record_step()?;
            if let Some((header, chunk)) = history.find_header(chunk_id.0)?.zip(history.find_chunk(chunk_id)?)
                && self.contains(&chunk.decode_origin(&header)?)
            {
                return Ok(run_number.saturating_add(1));
            }
        }
        Ok(run_number)
    }

    /// An editor may revert its own edits, which that revert's edits then are not.
    pub fn contains(&self, origin: &EditOrigin) -> bool {
        self.selection.contains(origin) && !self.has_written(origin)
    }

    /// Returns whether `origin` is an edit of any run of this revert.
    pub fn has_written(&self, origin: &EditOrigin) -> bool {
        origin.import_id.as_deref().and_then(get_revert_target) == get_revert_target(&self.revert_id)
    }

    /// Returns whether `revert_id`, which selects an edit of the target, is that of a run of this revert.
    pub fn is_same_revert(&self, revert_id: &str) -> bool {
        parse_editor_revert_id(revert_id) == parse_editor_revert_id(&self.revert_id)
    }

    /// If the target is a revert, returns the editor of that one's target, and so on.
    pub fn list_earlier_editors(&self, history: &HistoryReader) -> Result<Vec<String>> {
        let (mut import_id, mut editors) = (self.selection.import_id.as_deref().unwrap_or_default(), Vec::new());
        while let Some(target) = get_revert_target(import_id) {
            let imports = history.read_imports(target)?;
            let (older_id, editor) = match (parse_editor_revert_id(import_id), find_first_editor(&imports)) {
                (Some((editor, _)), _) => ("", editor),
                (None, Some(editor)) => (target, format_editor(editor)),
                (None, None) => target.rsplit_once('@').unwrap_or(("", OWNER_NAME)),
            };
            editors.push(editor.to_owned());
            import_id = older_id;
        }
        Ok(editors)
    }

    fn select_import(
        history: &HistoryReader,
        import_id: &str,
        editor: Option<&str>,
        known_chunk_id: Option<ChunkId>,
    ) -> Result<Result<Self, ErrorReply>> {
        let import_id = &match resolve_import_id(history, import_id)? {
            Ok(import_id) => import_id,
            Err(error) => return Ok(Err(error)),
        };
        let mut imports = history.read_imports(import_id)?;
        let (is_id_shared, first_editor) = (imports.len() > 1, find_first_editor(&imports).cloned());
        imports.retain(|name, _| editor.is_none_or(|editor| format_editor(name) == editor));
        let has_known_chunk = |parts: &[LocatedPart]| list_chunk_ids(parts).any(|id| Some(id) == known_chunk_id);
        if imports.values().any(|parts| has_known_chunk(parts)) {
            imports.retain(|_, parts| has_known_chunk(parts));
        }
        if imports.len() > 1 {
            let names = Vec::from_iter(imports.keys().map(format_editor)).join(", ");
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
        let is_qualified = is_id_shared || find_newest_run(history, &qualified_id)?.is_some();
        // `revert:` before `qualified_id` would also name the undo of what `editor` wrote as `short_id`.
        let follows_short_id =
            is_qualified && (first_editor.as_ref() == Some(&editor) || has_run_by(history, &short_id, &editor)?);
        let former_revert_id = follows_short_id.then(|| short_id.clone());
        Ok(Ok(Self {
            selection: Selection {
                editor,
                import_id: Some(import_id.into()),
                versions: summary.first_version..u64::MAX,
            },
            revert_id: if is_qualified { qualified_id } else { short_id },
            former_revert_id,
            chunk_ids: Some(list_chunk_ids(&parts).collect()),
            edit_count: summary.added + summary.changed + summary.deleted,
            missing_history: describe_missing_history(history, &summary)?,
            deleted_count: Some(summary.deleted),
        }))
    }
}

fn list_chunk_ids(parts: &[LocatedPart]) -> impl Iterator<Item = ChunkId> {
    parts.iter().flat_map(|located| located.part.chunk_indices.clone().map(|index| (located.batch, index)))
}

/// Returns the number and the import id of the newest run of `revert_id`.
fn find_newest_run(history: &HistoryReader, revert_id: &str) -> Result<Option<(u32, String)>> {
    let runs = history.tables.list_revert_ids()?.into_iter().filter_map(|id| {
        let (base_id, run_number) = split_run_number(&id);
        (base_id == revert_id).then_some((run_number.unwrap_or(1), id))
    });
    Ok(runs.max())
}

/// Returns whether `editor` has written a part of any run of `revert_id`.
fn has_run_by(history: &HistoryReader, revert_id: &str, editor: &Option<String>) -> Result<bool> {
    for id in history.tables.list_revert_ids()? {
        if split_run_number(&id).0 == revert_id && history.read_imports(&id)?.contains_key(editor) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the import id that `name` stands for. That of a revert may omit the run number and `@EDITOR`, if only one
/// revert matches then.
fn resolve_import_id(history: &HistoryReader, name: &str) -> Result<Result<String, ErrorReply>> {
    let ((base_name, run_number), mut matches) = (split_run_number(name), Vec::new());
    let revert_ids = history.tables.list_revert_ids()?;
    for id in &revert_ids {
        let (base_id, stored_number) = split_run_number(id);
        if !(base_id.starts_with(&base_name) || base_name.starts_with(&base_id)) {
            continue;
        }
        // The revert of the first editor's import with some id is stored without `@EDITOR`.
        let imports = history.read_imports(&base_id[REVERT_PREFIX.len()..])?;
        let full_id = find_first_editor(&imports)
            .map_or(base_id.clone(), |editor| format!("{base_id}@{}", format_editor(editor)));
        let short_id = full_id.rsplit_once('@').map(|(short_id, _)| short_id).filter(|id| !id.ends_with(':'));
        // Release 0.3.0 stored a later run as `full_id` without a number, so the earlier one is run 0.
        let stored_number = stored_number.unwrap_or(u32::from(full_id == *id || !revert_ids.contains(&full_id)));
        if (full_id == base_name || short_id == Some(&base_name))
            && run_number.is_none_or(|number| number == stored_number)
        {
            matches.push((id.clone(), insert_run_number(&full_id, stored_number)));
        }
    }
    if matches.len() <= 1 {
        return Ok(Ok(matches.pop().map_or_else(|| name.into(), |(id, _)| id)));
    }
    let names = Vec::from_iter(matches.into_iter().map(|(_, full_name)| full_name));
    Ok(Err(create_invalid_error(format!("several reverts match {name}; name one of {}", names.join(", ")))))
}

/// Returns the editor of the oldest of `imports`.
fn find_first_editor(imports: &BTreeMap<Option<String>, Vec<LocatedPart>>) -> Option<&Option<String>> {
    imports.iter().min_by_key(|(_, parts)| parts.first().map(LocatedPart::get_first_chunk_id)).map(|(editor, _)| editor)
}

fn format_editor(editor: &Option<String>) -> &str {
    editor.as_deref().unwrap_or(OWNER_NAME)
}

/// Describes what the history may lack of `import`.
fn describe_missing_history(history: &HistoryReader, import: &ImportSummary) -> Result<Option<String>> {
    if import.missing > 0 {
        return Ok(Some(format!("the history lacks {} edits of the import", import.missing)));
    }
    // An import that is resumed after a loss counts no missing edits. The loss expires like the requests in it.
    let start_version = parse_import_start_version(&import.import_id).unwrap_or(0);
    let earlier_gap = history.list_unarchived_gaps()?.into_iter().find(|(requests, gap)| {
        requests.end > history.tables.state.expired_request_count && gap.before_version - 1 > start_version
    });
    let later_gap = history.list_gaps_after(import.first_version)?.into_iter().next();
    Ok(later_gap.or(earlier_gap.map(|(_, gap)| gap)).as_ref().map(describe_gap))
}

fn describe_gap(HistoryGap { request_count, after_version, .. }: &HistoryGap) -> String {
    format!("the history lacks {request_count} requests after version {after_version}, which the revert may concern")
}

//! The JSON messages with which an editor reads the history and reverts an import. See `docs/editing.md`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::edit::{HexHash, UserRecord};
use crate::strict_json::deserialize_non_null;

/// `POST` [`HistoryRequest`]: [`HistoryReply`].
pub const HISTORY_PATH: &str = "/v1/history";
/// `GET`: [`ImportList`].
pub const IMPORTS_PATH: &str = "/v1/imports";
/// `POST` [`RevertRequest`]: [`RevertReply`].
pub const REVERT_PATH: &str = "/v1/revert";
/// `POST` [`ActivityRequest`]: [`ActivityReply`].
pub const ACTIVITY_PATH: &str = "/v1/activity";
/// `POST` [`LaterEditsRequest`]: [`LaterEditsReply`].
pub const LATER_EDITS_PATH: &str = "/v1/later-edits";

/// The edit requests of one editor with the same value of this header form one import.
pub const IMPORT_ID_HEADER: &str = "import-id";
pub const MAX_IMPORT_ID_BYTES: usize = 64;
/// The value `true` confirms an import that fills more than half of the history.
pub const ALLOW_HISTORY_EXPIRY_HEADER: &str = "allow-history-expiry";
/// Carries [`RevertRequest::start_version`].
pub const START_VERSION_HEADER: &str = "start-version";
/// Selects the owner where a request names an editor. No credential can have this name.
pub const OWNER_NAME: &str = "(owner)";

/// The edits of a revert form an import whose id starts with this.
pub const REVERT_PREFIX: &str = "revert:";
/// The revert of an editor's edits has the import id `revert:@<editor>:<after_version>`, and then any
/// `-<before_version>`.
pub const EDITOR_REVERT_PREFIX: &str = "revert:@";

pub const MAX_AUTHOR_BYTES: usize = 128;
pub const MAX_REASON_BYTES: usize = 512;

/// Checks an id that an editor chose. It has no colon, unlike the results of [`create_revert_ids`].
pub fn validate_import_id(id: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=MAX_IMPORT_ID_BYTES).contains(&id.len()) && id.bytes().all(is_allowed) {
        return Ok(());
    }
    Err(format!("an import id must be 1 to {MAX_IMPORT_ID_BYTES} ASCII letters, digits, hyphens, underscores and dots"))
}

/// Returns an id for an import that starts at `version` or later. Its revert can disregard the gaps before that.
pub fn create_import_id(version: u64, random_bits: u64) -> String {
    format!("v{version}-{:012x}", random_bits >> 16)
}

/// Returns the `version` of a result of [`create_import_id`], also if `import_id` is that of its revert.
pub fn parse_import_start_version(import_id: &str) -> Option<u64> {
    let (version, suffix) = import_id.rsplit(':').next()?.strip_prefix('v')?.split_once('-')?;
    version.parse().ok().filter(|_| suffix.len() == 12 && suffix.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Returns the ids that the revert of `editor`'s import may have. The second is used once another editor has
/// `import_id` too.
pub fn create_revert_ids(import_id: &str, editor: Option<&str>) -> [String; 2] {
    [format!("{REVERT_PREFIX}{import_id}"), format!("{REVERT_PREFIX}{import_id}@{}", editor.unwrap_or(OWNER_NAME))]
}

/// Returns `revert_id` with a run number. A revert is a new run if its target was edited since the previous run began.
pub fn insert_run_number(revert_id: &str, run_number: u32) -> String {
    revert_id.replacen(REVERT_PREFIX, &format!("{REVERT_PREFIX}{run_number}:"), 1)
}

/// The inverse of [`insert_run_number`]. The stored id of a first run has no number.
pub fn split_run_number(import_id: &str) -> (String, Option<u32>) {
    let parts = import_id.strip_prefix(REVERT_PREFIX).and_then(|rest| rest.split_once(':'));
    let parts = parts.and_then(|(number, rest)| Some((format!("{REVERT_PREFIX}{rest}"), Some(number.parse().ok()?))));
    parts.unwrap_or_else(|| (import_id.into(), None))
}

/// Returns what follows [`REVERT_PREFIX`] and any run number.
pub fn get_revert_target(revert_id: &str) -> Option<&str> {
    let rest = revert_id.strip_prefix(REVERT_PREFIX)?;
    Some(rest.split_once(':').filter(|(number, _)| number.parse::<u32>().is_ok()).map_or(rest, |(_, target)| target))
}

/// Returns the editor and the selected versions.
pub fn parse_editor_revert_id(revert_id: &str) -> Option<(&str, Range<u64>)> {
    let (editor, versions) = get_revert_target(revert_id)?.strip_prefix('@')?.split_once(':')?;
    let (after_version, before_version) =
        versions.split_once('-').map_or((versions, None), |(after, before)| (after, Some(before)));
    let end = before_version.map_or(Ok(u64::MAX), str::parse).ok()?;
    Some((editor, after_version.parse::<u64>().ok()?.saturating_add(1)..end))
}

/// Returns whether the edits with the import id `revert_id` revert a selection that contains `origin`.
pub fn is_reverted_by(origin: &EditOrigin, revert_id: &str) -> bool {
    let (editor, import_id) = (origin.editor.as_deref().unwrap_or(OWNER_NAME), origin.import_id.as_deref());
    let target = get_revert_target(revert_id);
    match parse_editor_revert_id(revert_id) {
        Some((name, versions)) => {
            editor == name && versions.contains(&origin.version) && import_id.and_then(get_revert_target) != target
        }
        None => import_id
            .and_then(|import_id| target?.strip_prefix(import_id))
            .is_some_and(|suffix| suffix.is_empty() || suffix.strip_prefix('@') == Some(editor)),
    }
}

/// What an editor says about its edits. The publisher records it and verifies none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditNote {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub author: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

impl EditNote {
    pub fn validate(&self) -> Result<(), String> {
        for (name, text, max_bytes) in
            [("author", &self.author, MAX_AUTHOR_BYTES), ("reason", &self.reason, MAX_REASON_BYTES)]
        {
            if let Some(text) = text.as_ref().filter(|text| !(1..=max_bytes).contains(&text.len())) {
                return Err(format!("{name} has {} bytes; expected 1 to {max_bytes}", text.len()));
            }
        }
        Ok(())
    }
}

/// Who made an edit, and when.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditOrigin {
    pub version: u64,
    /// By the leader's clock.
    pub unix_time_ms: u64,
    /// `None` for the owner.
    pub editor: Option<String>,
    pub import_id: Option<String>,
    #[serde(flatten)]
    pub note: EditNote,
}

impl EditOrigin {
    pub fn is_revert(&self) -> bool {
        self.import_id.as_ref().is_some_and(|id| id.starts_with(REVERT_PREFIX))
    }

    /// A revert does not count.
    pub fn is_import_of(&self, editor: Option<&str>) -> bool {
        self.import_id.is_some() && !self.is_revert() && self.editor.as_deref() == editor
    }

    /// Returns whether a restore preserves the edit, if it stands.
    pub fn is_outside_imports(&self) -> bool {
        self.import_id.is_none() || self.is_revert()
    }
}

/// Edit requests whose history is missing: it has expired, predates the history, or was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryGap {
    /// The requests are newer than this version. 0 if no older history exists.
    pub after_version: u64,
    /// The requests are older than this version.
    pub before_version: u64,
    pub request_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryRequest {
    pub key: String,
    /// Lists only older edits.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub before_version: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryReply {
    pub version: u64,
    /// Newest first.
    pub edits: Vec<PastEdit>,
    /// The `before_version` of the next page, if there is one.
    pub next_before_version: Option<u64>,
    pub gaps: Vec<HistoryGap>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastEdit {
    #[serde(flatten)]
    pub origin: EditOrigin,
    /// `None` if the key was absent before the edit.
    pub previous: Option<UserRecord>,
    /// That of the record after the edit. `None` for a deletion.
    pub content_hash: Option<HexHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportList {
    /// Newest first.
    pub imports: Vec<ImportSummary>,
    /// The number of older imports that the list omits.
    pub omitted_count: u64,
    pub gaps: Vec<HistoryGap>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportSummary {
    pub import_id: String,
    /// `None` for the owner.
    pub editor: Option<String>,
    /// Of the first edit.
    pub unix_time_ms: u64,
    pub first_version: u64,
    pub last_version: u64,
    pub added: u64,
    pub changed: u64,
    pub deleted: u64,
    /// Edits before `last_version` that the history lacks.
    pub missing: u64,
    /// Of the first edit.
    #[serde(flatten)]
    pub note: EditNote,
}

/// Asks for one page of the edits that `editor` made between two versions, exclusive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ActivityRequest {
    pub editor: String,
    #[serde(default)]
    pub after_version: u64,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub before_version: Option<u64>,
    /// The `next_cursor` of the previous page.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivityReply {
    pub version: u64,
    /// Newest first. A page may be empty although more follow.
    pub edits: Vec<KeyActivity>,
    pub next_cursor: Option<String>,
    /// Those that may hold requests between the two versions.
    pub gaps: Vec<HistoryGap>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyActivity {
    pub key: String,
    pub change: ChangeKind,
    #[serde(flatten)]
    pub origin: EditOrigin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Added,
    Changed,
    Deleted,
}

impl ChangeKind {
    /// `content_hash` is that of the record after the edit.
    pub fn new(was_present: bool, content_hash: Option<HexHash>) -> Self {
        match (was_present, content_hash) {
            (_, None) => Self::Deleted,
            (false, Some(_)) => Self::Added,
            (true, Some(_)) => Self::Changed,
        }
    }
}

/// Reverts one page of an import, or of all that `editor` did after `after_version`. Repeating a request is harmless.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevertRequest {
    /// Empty if `after_version` is present.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub import_id: String,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub after_version: Option<u64>,
    /// Only with `after_version`.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub before_version: Option<u64>,
    /// Whose edits are reverted. Required with `after_version`, and if several editors have used `import_id`.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub editor: Option<String>,
    /// The `next_cursor` of the previous page.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    #[serde(default)]
    pub dry_run: bool,
    /// Confirms the revert of an import of which the history may lack a part.
    #[serde(default)]
    pub allow_incomplete: bool,
    /// See [`crate::edit::Operation::allow_wider_rows`].
    #[serde(default)]
    pub allow_wider_rows: bool,
    /// Lets the revert of many deletions set [`crate::edit::Operation::defer_index`], which is much faster.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub defer_index: bool,
    /// The table's version before the first attempt. What the caller's revert has restored since then counts in
    /// [`RevertReply::reverted`], so a retry replies like the attempt whose reply was lost. It is sent as
    /// [`START_VERSION_HEADER`], which a publisher of release 0.3.1 ignores.
    #[serde(skip)]
    pub start_version: Option<u64>,
    /// With `reason`, the [`EditNote`] of the revert.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub author: Option<String>,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevertReply {
    /// An acknowledged version that contains this page's edits. In a dry run, the version that it was compared with.
    pub version: u64,
    /// The number of the import's edits in this page, and in all pages. The second is 0 without an import.
    pub page_edit_count: u64,
    pub total_edit_count: u64,
    pub reverted: u64,
    /// Records that already have their content from before the import.
    pub unchanged: u64,
    /// Records that the credential does not cover, and which stay as they are.
    pub out_of_scope: u64,
    /// Records in which a later edit keeps an edit of the target from being undone.
    pub later_edits: Vec<LaterEdit>,
    pub next_cursor: Option<String>,
    /// The `import_id` with which a revert undoes this one. Empty if the page needs no edit.
    #[serde(default)]
    pub revert_id: String,
    /// The id of the rest of the page, if another editor began to use the import's id after a part was written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_revert_id: Option<String>,
    /// The keys of `later_edits` whose edits overtook every attempt. Their history lacks the revert until it is repeated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overtaken_keys: Vec<String>,
    /// The keys of `later_edits` whose former keywords leave no room for a later declaration of their value.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_keys: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterEdit {
    pub key: String,
    /// Of the newest such edit. `None` if it is in a gap of the history.
    pub origin: Option<EditOrigin>,
}

/// Asks which of `keys` have a standing edit after `after_version`, other than by an import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaterEditsRequest {
    pub keys: Vec<String>,
    pub after_version: u64,
    /// Also counts the imports of editors other than the caller.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_other_imports: bool,
    /// Adds to `keys` those in the caller's scope that an import deleted after `after_version`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_deleted_keys: bool,
    /// Also counts the reverts that change what the record was in `after_version`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_reverts: bool,
    /// Asks for one page of the keys from this one on. It is empty for the first page.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub start_key: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterEditsReply {
    pub later_edits: Vec<LaterEdit>,
    /// Those that may hold requests after `after_version`.
    pub gaps: Vec<HistoryGap>,
    /// The `start_key` of the next page, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_start_key: Option<String>,
    /// With `include_reverts`, a key with an edit that seems to stand, and a revert that selects it but skipped the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial_revert: Option<LaterEdit>,
}

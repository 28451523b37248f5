//! The publisher's HTTP JSON API for editors. `docs/openapi.json` describes the same messages.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Serialize};
use tpir_table::{Declaration, LanguageTag, Record, SearchHints, ValueFormat};

use crate::declaration::{DeclarationChanges, Declared};
use crate::scope::KeyScope;
use crate::strict_json::{Object, deserialize_non_null};

/// `GET`, no credential: [`ReplicaStatus`]. The only route that followers serve.
pub const STATUS_PATH: &str = "/v1/status";
/// `POST` [`AnnotatedEditRequest`]: [`EditReply`].
pub const EDITS_PATH: &str = "/v1/edits";
/// `POST` [`ReserveRequest`]: [`EditReply`].
pub const RESERVE_PATH: &str = "/v1/reserve";
/// `POST` [`IndexRequest`]: [`EditReply`].
pub const INDEX_PATH: &str = "/v1/index";
/// `POST` [`ReadRequest`]: [`ReadReply`]. The key travels in the body so that it never enters a URL.
pub const READ_PATH: &str = "/v1/read";
/// `GET`, or `POST` [`crate::scope::ListingRequest`]: JSON Lines of [`StreamLine`]`<`[`KeyEntry`]`>`.
pub const KEYS_PATH: &str = "/v1/keys";
/// `GET`, or `POST` [`crate::scope::ListingRequest`]: JSON Lines of [`StreamLine`]`<`[`UserRecord`]`>`.
pub const EXPORT_PATH: &str = "/v1/export";
/// `GET`: [`TableInfo`].
pub const TABLE_PATH: &str = "/v1/table";
/// Owner certificate only. `GET`: [`EditorList`]. `POST` [`CredentialRequest`]: [`EditReply`].
pub const EDITORS_PATH: &str = "/v1/editors";

/// A request repeated by the same editor with the same value of this header is applied once.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;
/// The limit on a JSON request body.
pub const MAX_REQUEST_BYTES: usize = 16 << 20;
/// The limit on the operations of one [`EditRequest`].
pub const MAX_OPERATION_COUNT: usize = 10_000;

/// A 32-byte hash, in hexadecimal on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HexHash(#[serde(serialize_with = "serialize_hash", deserialize_with = "hex::deserialize")] pub [u8; 32]);

/// Does not allocate, unlike `hex::serialize`. A listing has two hashes for each record.
fn serialize_hash<S: serde::Serializer>(hash: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&blake3::Hash::from_bytes(*hash).to_hex())
}

/// Returns BLAKE3 of `value`.
pub fn compute_value_hash(value: &[u8]) -> HexHash {
    HexHash(blake3::hash(value).into())
}

/// Returns the hash that identifies a record's title, hints and value. Without a title and hints it is `value_hash`.
/// It omits the [`Declaration`], so that declaring a format is no change to imports, corrections and preconditions.
pub fn compute_content_hash(title: Option<&str>, hints: &SearchHints, value_hash: HexHash) -> HexHash {
    let extend_hash = |hash: HexHash, bytes: &[u8]| HexHash(blake3::keyed_hash(&hash.0, bytes).into());
    let hash = title.map_or(value_hash, |title| extend_hash(value_hash, title.as_bytes()));
    // No title starts with 0xFF, which is not UTF-8.
    if *hints == SearchHints::default() { hash } else { extend_hash(hash, &crate::encode(&(0xFFu8, hints))) }
}

pub fn compute_record_hash(record: &Record) -> HexHash {
    compute_content_hash(record.title.as_deref(), &record.hints, compute_value_hash(&record.value))
}

/// Operations on distinct keys, applied in one version or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EditRequest {
    pub operations: Vec<Operation>,
}

/// An [`EditRequest`] with the fields of its [`crate::history::EditNote`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnnotatedEditRequest<Operations = Vec<Operation>> {
    pub operations: Operations,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub author: Option<String>,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Object<WireOperation>", into = "WireOperation")]
pub struct Operation {
    pub key: String,
    pub action: Action,
    pub precondition: Option<Precondition>,
    /// Requires, besides `precondition`, that no later version than this one has put or deleted the key.
    pub if_unedited_since: Option<u64>,
    /// Confirms a put whose record is so large that it makes every lookup much larger.
    pub allow_wider_rows: bool,
    /// A record that is not in the search index yet enters it later, by a relayout or by a version of the leader. So do the
    /// new words of a value that changes under the same title and hints.
    pub defer_index: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Inserts or replaces the record. If `title` is `None` and `keep_title` is set, a replaced record's title stays.
    /// The hints that `hints` omits stay too, unless the put removes the title. What `declaration` omits always stays.
    Put { title: Option<String>, keep_title: bool, hints: HintChanges, declaration: DeclarationChanges, value: Vec<u8> },
    /// Changes only the declaration of the record, if that exists. With `keep_declared`, it sets only undeclared fields.
    Declare { declaration: DeclarationChanges, keep_declared: bool },
    /// Removes the record if it exists.
    Delete,
}

/// The search hints that a put sets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HintChanges {
    pub keywords: Option<Vec<String>>,
    pub rank: Option<i16>,
}

impl HintChanges {
    pub fn apply_to(&self, old_hints: &SearchHints) -> SearchHints {
        let keywords = self.keywords.as_ref().unwrap_or(&old_hints.keywords).clone();
        SearchHints { keywords, rank: self.rank.unwrap_or(old_hints.rank) }
    }
}

/// The compare step of compare-and-set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precondition {
    Absent,
    Present,
    ContentHash(HexHash),
}

/// Returns the number of new titles from which a relayout indexes them sooner than their requests would. Indexing a title
/// in place takes about as long as the relayout of twelve records (journal/import-speed.md).
pub fn compute_min_deferred_title_count(record_count: u64) -> u64 {
    (record_count / 12).max(2000)
}

/// Returns the number of added and removed titles at which an import or a revert ends a request. Every node applies a
/// request in one step, for which single edits wait. In a table of under 100,000 records, the rewritten bytes grow with the
/// table's size but only with the fourth root of this number, since most titles share lists. Smaller requests there would
/// multiply an import's work. The upper limit bounds the number of rewritten lists, on which the planning time depends
/// (journal/edits-during-imports.md).
pub fn compute_part_title_change_count(record_count: u64) -> usize {
    (400.0 * (100_000.0 / record_count.max(1) as f64).powi(4)).clamp(400.0, 4000.0) as usize
}

impl Operation {
    pub fn new(key: impl Into<String>, action: Action) -> Self {
        Self {
            key: key.into(),
            action,
            precondition: None,
            if_unedited_since: None,
            allow_wider_rows: false,
            defer_index: false,
        }
    }

    /// Replaces the title and the value. A `title` of `None` removes the title and the hints.
    pub fn put(key: impl Into<String>, title: Option<String>, value: Vec<u8>) -> Self {
        let (hints, declaration) = Default::default();
        Self::new(key, Action::Put { title, keep_title: false, hints, declaration, value })
    }

    /// Replaces only the value. A new record has no title.
    pub fn put_value(key: impl Into<String>, value: Vec<u8>) -> Self {
        let (hints, declaration) = Default::default();
        Self::new(key, Action::Put { title: None, keep_title: true, hints, declaration, value })
    }

    /// Inherits nothing from the record that it replaces.
    pub fn put_exact(UserRecord { key, title, keywords, rank, declaration, value }: UserRecord) -> Self {
        let hints = HintChanges { keywords: Some(keywords), rank: Some(rank) };
        Self::put(key, title, value).with_hints(hints).with_declaration(DeclarationChanges::replace_with(declaration))
    }

    pub fn delete(key: impl Into<String>) -> Self {
        Self::new(key, Action::Delete)
    }

    /// Has no effect on a deletion.
    pub fn with_hints(mut self, changes: HintChanges) -> Self {
        if let Action::Put { hints, .. } = &mut self.action {
            *hints = changes;
        }
        self
    }

    /// Has no effect on a deletion.
    pub fn with_declaration(mut self, changes: DeclarationChanges) -> Self {
        if let Action::Put { declaration, .. } | Action::Declare { declaration, .. } = &mut self.action {
            *declaration = changes;
        }
        self
    }

    pub fn with_precondition(self, precondition: Precondition) -> Self {
        Self { precondition: Some(precondition), ..self }
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperationKind {
    Put,
    Declare,
    #[default]
    Delete,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WireOperation {
    op: OperationKind,
    key: String,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    title: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keep_title: bool,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    keywords: Option<Vec<String>>,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    rank: Option<i16>,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    value_format: Option<Declared<ValueFormat>>,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    language: Option<Declared<LanguageTag>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keep_declared: bool,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    value: Option<String>,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    if_absent: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    if_present: bool,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    if_content_hash: Option<HexHash>,
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    if_unedited_since: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    allow_wider_rows: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    defer_index: bool,
}

impl TryFrom<Object<WireOperation>> for Operation {
    type Error = String;

    fn try_from(Object(wire): Object<WireOperation>) -> Result<Self, String> {
        let keep_title = wire.keep_title;
        if keep_title && !matches!((&wire.op, &wire.title), (OperationKind::Put, None)) {
            return Err("keep_title requires a put without a title".into());
        }
        if wire.keep_declared && !matches!(wire.op, OperationKind::Declare) {
            return Err("keep_declared requires the op declare".into());
        }
        let hints = HintChanges { keywords: wire.keywords, rank: wire.rank };
        let declaration = DeclarationChanges { format: wire.value_format, language: wire.language };
        let (has_hints, has_declaration) = (hints != HintChanges::default(), !declaration.is_empty());
        let action = match (wire.op, wire.title, wire.value, wire.value_base64) {
            (OperationKind::Put, title, Some(text), None) => {
                Action::Put { title, keep_title, hints, declaration, value: text.into_bytes() }
            }
            (OperationKind::Put, title, None, Some(encoded)) => {
                let value = BASE64.decode(encoded).map_err(|error| format!("invalid value_base64: {error}"))?;
                Action::Put { title, keep_title, hints, declaration, value }
            }
            (OperationKind::Put, ..) => return Err("put requires exactly one of value and value_base64".into()),
            (OperationKind::Declare, None, None, None) if has_declaration && !has_hints => {
                Action::Declare { declaration, keep_declared: wire.keep_declared }
            }
            (OperationKind::Declare, ..) => {
                return Err(
                    "declare requires value_format or language, and takes no title, keywords, rank or value".into()
                );
            }
            (OperationKind::Delete, None, None, None) if !has_declaration && !has_hints => Action::Delete,
            (OperationKind::Delete, ..) => {
                return Err(
                    "delete takes no title, keywords, rank, value_format, language, value or value_base64".into()
                );
            }
        };
        let precondition = match (wire.if_absent, wire.if_present, wire.if_content_hash) {
            (true, false, None) => Some(Precondition::Absent),
            (false, true, None) => Some(Precondition::Present),
            (false, false, hash) => hash.map(Precondition::ContentHash),
            _ => return Err("if_absent, if_present and if_content_hash are mutually exclusive".into()),
        };
        Ok(Self {
            key: wire.key,
            action,
            precondition,
            if_unedited_since: wire.if_unedited_since,
            allow_wider_rows: wire.allow_wider_rows,
            defer_index: wire.defer_index,
        })
    }
}

impl From<Operation> for WireOperation {
    fn from(operation: Operation) -> Self {
        let Operation { key, action, precondition, if_unedited_since, allow_wider_rows, defer_index } = operation;
        let (fields, declaration) = match action {
            Action::Put { title, keep_title, hints: HintChanges { keywords, rank }, declaration, value } => {
                let (op, value_base64) = (OperationKind::Put, Some(BASE64.encode(value)));
                (Self { op, title, keep_title, keywords, rank, value_base64, ..Self::default() }, declaration)
            }
            Action::Declare { declaration, keep_declared } => {
                (Self { op: OperationKind::Declare, keep_declared, ..Self::default() }, declaration)
            }
            Action::Delete => (Self { op: OperationKind::Delete, ..Self::default() }, DeclarationChanges::default()),
        };
        let (if_absent, if_present, if_content_hash) = match precondition {
            None => (false, false, None),
            Some(Precondition::Absent) => (true, false, None),
            Some(Precondition::Present) => (false, true, None),
            Some(Precondition::ContentHash(hash)) => (false, false, Some(hash)),
        };
        Self {
            key,
            value_format: declaration.format,
            language: declaration.language,
            if_absent,
            if_present,
            if_content_hash,
            if_unedited_since,
            allow_wider_rows,
            defer_index,
            ..fields
        }
    }
}

/// The acknowledgment: `ack_quorum` mirrors have fsynced the edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditReply {
    /// The first version that contains the edit. An idempotent retry returns the same number.
    pub version: u64,
}

/// Adds deferred records to the search index at once. It changes no record, and ignores absent keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexRequest {
    pub keys: Vec<String>,
}

/// Grows the table ahead of a bulk insert.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReserveRequest {
    /// The number of additional records.
    pub record_count: u64,
    /// The sum of the lengths of their keys, titles and values, after compression.
    pub total_bytes: u64,
    /// Raises the table's limit on a value. A lower number has no effect.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub max_value_bytes: Option<u32>,
    /// The size of the largest of them after compression, which is checked like a put of it.
    #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub largest_record_bytes: Option<u32>,
    /// See [`Operation::allow_wider_rows`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_wider_rows: bool,
    /// Only checks the request.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadRequest {
    pub key: String,
}

/// `record` and `content_hash` are `None` if the key is absent at `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadReply {
    pub version: u64,
    pub record: Option<UserRecord>,
    pub content_hash: Option<HexHash>,
}

/// A record written by an editor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserRecord {
    pub key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub title: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keywords: Vec<String>,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub rank: i16,
    #[serde(flatten)]
    pub declaration: Declaration,
    #[serde(rename = "value_base64", with = "base64_bytes")]
    pub value: Vec<u8>,
}

impl UserRecord {
    /// `key` is that of `record`, as text.
    pub fn new(key: String, Record { title, value, hints, declaration, .. }: Record) -> Self {
        Self { key, title, keywords: hints.keywords, rank: hints.rank, declaration, value }
    }

    pub fn compute_content_hash(&self) -> HexHash {
        let hints = SearchHints { keywords: self.keywords.clone(), rank: self.rank };
        compute_content_hash(self.title.as_deref(), &hints, compute_value_hash(&self.value))
    }
}

fn is_zero(rank: &i16) -> bool {
    *rank == 0
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyEntry {
    pub key: String,
    pub value_bytes: u64,
    /// See [`compute_value_hash`].
    pub value_hash: HexHash,
    /// See [`compute_content_hash`].
    pub content_hash: HexHash,
    /// 0 without a title.
    #[serde(default)]
    pub title_bytes: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keywords: Vec<String>,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub rank: i16,
    #[serde(flatten)]
    pub declaration: Declaration,
}

/// Returns what a record counts towards a credential's quota of bytes. It depends on no dictionary or vocabulary, so
/// that a deletion after a relayout returns what the put has cost.
pub fn compute_quota_bytes(key_bytes: usize, title_bytes: usize, keywords: &[String], value_bytes: usize) -> i64 {
    /// The search index repeats a record's entry about once for this many bytes of its title and keywords.
    const TEXT_BYTES_PER_POSTING: usize = 6;
    let text_bytes = title_bytes + keywords.iter().map(|keyword| keyword.len() + 1).sum::<usize>();
    (value_bytes + (1 + text_bytes.div_ceil(TEXT_BYTES_PER_POSTING)) * (key_bytes + text_bytes)) as i64
}

/// One line of a streamed reply. A stream that lacks the `End` line is truncated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamLine<T> {
    Start { version: u64 },
    Record(T),
    End { record_count: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableInfo {
    pub version: u64,
    /// Includes the credential records.
    pub record_count: u64,
    pub max_value_bytes: u64,
    pub row_count: u64,
    pub row_bytes: u64,
    /// The `SignedManifest`, in the format of [`crate::encode`].
    #[serde(rename = "manifest_base64", with = "base64_bytes")]
    pub manifest: Vec<u8>,
    /// The output of `Directory::to_bytes`.
    #[serde(rename = "directory_base64", with = "base64_bytes")]
    pub directory: Vec<u8>,
    /// The compression `Dictionary`, in the format of [`crate::encode`].
    #[serde(rename = "dictionary_base64", with = "base64_bytes")]
    pub dictionary: Vec<u8>,
    /// An upper bound on the records that the search index lacks, such as those added with [`Operation::defer_index`].
    pub unindexed_record_count: u64,
    /// Searches at `version` find the records of every version up to this one. Releases up to 0.4.0 omit it.
    #[serde(default)]
    pub searchable_version: Option<u64>,
    /// Whether automatic relayouts are on and the leader has receipts from all seven mirrors.
    pub can_relayout: bool,
    /// An import whose history is larger needs [`crate::history::ALLOW_HISTORY_EXPIRY_HEADER`], or may exceed the share
    /// of a credential with key prefixes.
    pub max_import_history_bytes: Option<u64>,
    /// The records that the quota of a credential with key prefixes still allows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_added_record_count: Option<u64>,
    /// The same for [`compute_quota_bytes`]. Negative if the credential is above its quota.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_added_bytes: Option<i64>,
    /// The keys that the caller's credential covers.
    #[serde(default, skip_serializing_if = "KeyScope::is_unrestricted")]
    pub key_prefixes: KeyScope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The replica's index in the deployment's publisher list.
    pub replica_index: usize,
    pub is_leader: bool,
    /// Of two replicas that claim leadership, the one with the higher Raft term is current.
    pub term: u64,
    /// The number of mirrors from which this replica has a current receipt.
    pub connected_mirror_count: usize,
    /// `None` while the replica has no table.
    pub version: Option<u64>,
    /// Whether the replica has a table, may be elected, and has a disk that responds.
    pub is_ready: bool,
    /// The size of the group.
    pub replica_count: usize,
    /// On the Raft leader, itself and the replicas that acknowledge its heartbeats. Otherwise 0.
    pub connected_replica_count: usize,
    /// The number of receipts that an edit needs.
    pub ack_quorum: usize,
    /// Whether the replica has too little free disk space to accept any edit as the leader.
    pub is_disk_full: bool,
    /// The newest revision of the search index that the replica can maintain.
    pub index_revision: u8,
    /// Whether the replica serves exports only, because it is a new leader that waits for the mirrors.
    pub is_export_leader: bool,
}

impl ReplicaStatus {
    /// Returns whether this replica can commit an edit. Raft keeps a leader that has lost its majority.
    pub fn can_commit(&self) -> bool {
        self.is_leader && self.is_ready && self.connected_replica_count >= self.get_majority_count()
    }

    pub fn has_receipt_quorum(&self) -> bool {
        self.connected_mirror_count >= self.ack_quorum
    }

    pub fn get_majority_count(&self) -> usize {
        self.replica_count / 2 + 1
    }
}

/// Issues, replaces or revokes the credential of the editor `name`, or changes its quota.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum CredentialRequest {
    /// `token_hash` is BLAKE3 of the token, whose form is `<name>.<secret>`.
    Issue {
        name: String,
        token_hash: HexHash,
        #[serde(default, skip_serializing_if = "KeyScope::is_unrestricted")]
        key_prefixes: KeyScope,
        /// By the leader's clock.
        #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
        expiry_unix_time_ms: Option<u64>,
    },
    Revoke {
        name: String,
    },
    /// For a credential with key prefixes. An absent limit stays as it is.
    SetQuota {
        name: String,
        #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
        max_record_count: Option<u64>,
        #[serde(default, deserialize_with = "deserialize_non_null", skip_serializing_if = "Option::is_none")]
        max_bytes: Option<u64>,
    },
}

/// What the edits of a credential with key prefixes may add to the table, and have added, less what they removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditorQuota {
    pub max_record_count: u64,
    pub max_bytes: u64,
    pub added_record_count: i64,
    pub added_bytes: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditorList {
    pub editors: Vec<String>,
    /// By name, for the editors whose credentials have prefixes.
    #[serde(default)]
    pub key_prefixes: BTreeMap<String, KeyScope>,
    /// By name, for the editors whose credentials expire or have expired.
    #[serde(default)]
    pub expiry_unix_times_ms: BTreeMap<String, u64>,
    /// By name, for the editors whose credentials have prefixes.
    #[serde(default)]
    pub quotas: BTreeMap<String, EditorQuota>,
}

/// The body of every reply whose status is not 200.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ErrorReply {
    pub code: ErrorCode,
    pub message: String,
    /// The operation that caused the rejection, where there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operation_index: Option<usize>,
}

impl ErrorReply {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), operation_index: None }
    }

    pub fn with_operation_index(self, operation_index: usize) -> Self {
        Self { operation_index: Some(operation_index), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    Unauthorized,
    /// The credential is valid, but its key prefixes do not cover the request.
    Forbidden,
    PreconditionFailed,
    TooLarge,
    IdempotencyKeyReused,
    /// The table or the leader's disk is full.
    TableFull,
    /// A record would make every lookup much larger, or an import would expire much of the history.
    ConfirmationRequired,
    /// The history lacks requests on which a revert or `if_unedited_since` depends.
    HistoryIncomplete,
    /// A queue is full. This attempt changed nothing.
    Overloaded,
    /// The replica is not a leader that accepts requests. This attempt changed nothing.
    NotLeader,
    /// The edit is not acknowledged, but may be applied. Repeat it with the same idempotency key.
    OutcomeUnknown,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::ConfirmationRequired => 409,
            Self::HistoryIncomplete => 410,
            Self::PreconditionFailed => 412,
            Self::TooLarge => 413,
            Self::IdempotencyKeyReused => 422,
            Self::Overloaded => 429,
            Self::NotLeader => 503,
            Self::OutcomeUnknown => 504,
            Self::TableFull => 507,
        }
    }

    /// Whether the same request may succeed later. Every other code is a definite rejection.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Overloaded | Self::NotLeader | Self::OutcomeUnknown)
    }
}

mod base64_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{BASE64, Engine};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64.encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        BASE64.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

//! Editor credentials.
//!
//! The hash of each valid token is a record of the table, under a key that no editor can write. A revocation is thus
//! an acknowledged edit like any other, and survives recovery from the mirrors.

use anyhow::{Context, Result, ensure};
use tpir_protocol::StorageFormat;
use tpir_protocol::edit::{ErrorCode, ErrorReply, HexHash, compute_value_hash};
use tpir_protocol::scope::KeyScope;
use tpir_table::{CREDENTIAL_KEY_PREFIX, MAX_KEY_BYTES, Record};

use crate::history::get_unix_time_ms;

/// The editor whose token the owner's key directory holds from the start.
pub const FIRST_EDITOR_NAME: &str = "admin";
/// Ends the token of a credential with key prefixes or an expiry time. The token's hash covers it.
pub const LIMITED_TOKEN_SUFFIX: &str = "-limited";
const MAX_NAME_BYTES: usize = 64;
/// Of the key prefixes in a credential's record.
const SCOPE_FORMAT: StorageFormat = StorageFormat(2);
/// Of the optional key prefixes and the expiry time. A release without expiry refuses such a credential.
const EXPIRING_FORMAT: StorageFormat = StorageFormat(3);

/// The public part of a token.
#[derive(Clone)]
pub(crate) struct Credential {
    pub name: String,
    pub token_hash: HexHash,
}

/// What a credential allows.
#[derive(Default)]
pub(crate) struct Grant {
    pub scope: KeyScope,
    pub expiry_unix_time_ms: Option<u64>,
}

/// Returns a new secret of the form `<name>.<64 hexadecimal digits>`.
pub fn generate_editor_token(name: &str) -> Result<String> {
    validate_name(name)?;
    Ok(format!("{name}.{}", hex::encode(rand::random::<[u8; 32]>())))
}

/// Fails unless `token` may enter a new table, where it has neither key prefixes nor an expiry time.
///
/// Only the former table held a credential's limits, and tokens of release 0.4.0 do not show whether they had any.
pub fn check_first_token(token: &str) -> Result<()> {
    let name = Credential::from_token(token)?.name;
    ensure!(
        name == FIRST_EDITOR_NAME && !token.ends_with(LIMITED_TOKEN_SUFFIX),
        "a new table would give the credential {name} every key, without an expiry time. Name only the owner's \
         keys/editor.toml, and issue the other credentials again with `tpir editor add`"
    );
    Ok(())
}

impl Credential {
    pub fn from_token(token: &str) -> Result<Self> {
        let (name, _) = token.split_once('.').context("a token must have the form <name>.<secret>")?;
        validate_name(name)?;
        Ok(Self { name: name.into(), token_hash: compute_value_hash(token.as_bytes()) })
    }

    /// The value is the token's hash, followed by `grant` unless that is the default.
    pub fn to_record(&self, Grant { scope, expiry_unix_time_ms }: &Grant) -> Record {
        let grant = match (Some(scope).filter(|scope| !scope.is_unrestricted()), expiry_unix_time_ms) {
            (None, None) => Vec::new(),
            (Some(scope), None) => SCOPE_FORMAT.encode(scope),
            (scope, Some(unix_time_ms)) => EXPIRING_FORMAT.encode(&(scope, unix_time_ms)),
        };
        Record::new(create_credential_key(&self.name), [&self.token_hash.0[..], &grant].concat())
    }

    /// `read_record` reads a key of one version. Returns `None` if the credential is invalid in it, or has expired.
    pub fn read_scope<E>(
        &self,
        read_record: impl FnOnce(&[u8]) -> Result<Option<Record>, E>,
    ) -> Result<Option<KeyScope>, E> {
        let record = read_record(&create_credential_key(&self.name))?;
        // The stored hash is public, so the comparison need not take constant time.
        let grant = record.filter(|record| record.value.starts_with(&self.token_hash.0)).as_ref().and_then(parse_grant);
        let is_unexpired = |grant: &Grant| grant.expiry_unix_time_ms.is_none_or(|expiry| get_unix_time_ms() < expiry);
        Ok(grant.filter(is_unexpired).map(|grant| grant.scope))
    }
}

/// `record` is the output of [`Credential::to_record`].
pub(crate) fn parse_grant(record: &Record) -> Option<Grant> {
    let (scope, expiry_unix_time_ms) = match record.value.get(size_of::<HexHash>()..)? {
        [] => (None, None),
        bytes if SCOPE_FORMAT.is_format_of(bytes) => (Some(SCOPE_FORMAT.decode(bytes).ok()?), None),
        bytes => EXPIRING_FORMAT.decode(bytes).ok().map(|(scope, unix_time_ms)| (scope, Some(unix_time_ms)))?,
    };
    Some(Grant { scope: scope.unwrap_or_default(), expiry_unix_time_ms })
}

/// `key` may also be a prefix, all of whose keys `scope` must contain.
pub(crate) fn check_key_scope(scope: &KeyScope, key: &[u8]) -> Result<(), ErrorReply> {
    if scope.contains_key(key) {
        return Ok(());
    }
    let (key, prefixes) = (String::from_utf8_lossy(&key[..key.len().min(MAX_KEY_BYTES)]), scope.get_prefixes());
    Err(ErrorReply::new(ErrorCode::Forbidden, format!("{key:?} is outside the credential's key prefixes {prefixes:?}")))
}

/// For an `action` that affects the whole table.
pub(crate) fn require_unrestricted_scope(scope: &KeyScope, action: &str) -> Result<(), ErrorReply> {
    if scope.is_unrestricted() {
        return Ok(());
    }
    Err(ErrorReply::new(ErrorCode::Forbidden, format!("a credential with key prefixes may not {action}")))
}

pub(crate) fn create_credential_key(name: &str) -> Vec<u8> {
    [&[CREDENTIAL_KEY_PREFIX], name.as_bytes()].concat()
}

/// The inverse of [`create_credential_key`].
pub(crate) fn parse_credential_key(key: &[u8]) -> Option<&str> {
    str::from_utf8(key.strip_prefix(&[CREDENTIAL_KEY_PREFIX])?).ok()
}

pub(crate) fn validate_name(name: &str) -> Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed),
        "an editor name must be 1 to {MAX_NAME_BYTES} ASCII letters, digits, hyphens and underscores"
    );
    Ok(())
}

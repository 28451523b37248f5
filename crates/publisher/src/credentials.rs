//! Editor credentials.
//!
//! The hash of each valid token is a record of the table, under a key that no editor can write. A revocation is thus
//! an acknowledged edit like any other, and survives recovery from the mirrors.

use anyhow::{Context, Result, ensure};
use tpir_protocol::edit::{HexHash, compute_value_hash};
use tpir_table::{CREDENTIAL_KEY_PREFIX, Record};

const MAX_NAME_BYTES: usize = 64;

/// The public part of a token.
#[derive(Clone)]
pub(crate) struct Credential {
    pub name: String,
    pub token_hash: HexHash,
}

/// Returns a new secret of the form `<name>.<64 hexadecimal digits>`.
pub fn generate_editor_token(name: &str) -> Result<String> {
    validate_name(name)?;
    Ok(format!("{name}.{}", hex::encode(rand::random::<[u8; 32]>())))
}

impl Credential {
    pub fn from_token(token: &str) -> Result<Self> {
        let (name, _) = token.split_once('.').context("a token must have the form <name>.<secret>")?;
        validate_name(name)?;
        Ok(Self { name: name.into(), token_hash: compute_value_hash(token.as_bytes()) })
    }

    /// The credential is valid while the table holds exactly this record.
    pub fn to_record(&self) -> Record {
        Record::new(create_credential_key(&self.name), self.token_hash.0)
    }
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

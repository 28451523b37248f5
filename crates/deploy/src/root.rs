//! Changes that the root key signs. They need no network.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tpir_protocol::deployment::{ClientConfig, Deployment, EditorConfig, OperatorDescriptor};
use tpir_protocol::replication::Position;
use tpir_publisher::load_signing_key;
use tpir_table::{Delegation, PublisherKey, RootDocument, SigningKey};

use crate::deployment_file::write_next_revision;
use crate::file_names::{
    CLIENT_CONFIG, DEPLOYMENT, DIRECT_CLIENT_CONFIG, EDITOR_CONFIG, NEXT_SIGNING_KEY, ROOT_KEY, SIGNING_KEY,
};
use crate::files::{FileMode, read_text, update_toml, write_text};

/// The owner's key directory with its root key. Each change signs the next root document and rewrites the public files.
pub struct RootSigner {
    pub(crate) key_directory: PathBuf,
    root_key: SigningKey,
    pub(crate) deployment: Deployment,
    pub(crate) document: RootDocument,
}

impl RootSigner {
    /// By default the root key is `root.key`, or `signing.key` in a deployment that has only ever had one key.
    pub fn open(key_directory: &Path, root_key_file: Option<&Path>) -> Result<Self> {
        let deployment: Deployment = tpir_files::load_toml(&key_directory.join(DEPLOYMENT))?;
        let document = deployment.verify_root()?;
        // An interrupted change cannot always be repeated, so every command completes it, even one with a former key.
        let client_config = tpir_files::load_toml::<ClientConfig>(&key_directory.join(CLIENT_CONFIG));
        if client_config.is_ok_and(|config| config.root_chain.get_claimed_serial() < document.serial) {
            write_derived_files(key_directory, &deployment, &document)?;
        }
        complete_signing_key_rotation(key_directory, &document)?;
        let is_root_online =
            document.delegations.iter().any(|entry| entry.key == document.root_key && !entry.is_retired);
        let default_path = key_directory.join(if is_root_online { SIGNING_KEY } else { ROOT_KEY });
        let path = root_key_file.unwrap_or(&default_path);
        let root_key =
            load_signing_key(path).context("this change needs the root key; name its file with --root-key")?;
        ensure!(PublisherKey::from(&root_key) == document.root_key, "{} is not the current root key", path.display());
        Ok(Self { key_directory: key_directory.into(), root_key, deployment, document })
    }

    /// Writes the first root document and a signing key for `deployment`, whose `publisher_key` is that of `root_key`.
    pub(crate) fn initialize(key_directory: &Path, root_key: SigningKey, deployment: Deployment) -> Result<()> {
        write_key(&key_directory.join(ROOT_KEY), &root_key)?;
        let document = RootDocument { delegations: Vec::new(), ..deployment.verify_root()? };
        Self { key_directory: key_directory.into(), root_key, deployment, document }.rotate_signing_key().map(drop)
    }

    /// Replaces `signing.key` with a new key. The old keys stay valid until they are retired. Returns the new serial.
    pub fn rotate_signing_key(mut self) -> Result<u64> {
        ensure!(
            self.document.delegations.iter().all(|entry| entry.key != self.document.root_key),
            "the signing key is also the root key; run `tpir owner rotate-root-key` first"
        );
        let (key, key_directory) = (generate_key(), self.key_directory.clone());
        // Retirement ends the range. A forced recovery skips many version numbers, so no earlier end is safe.
        let delegation = Delegation { key: (&key).into(), first_version: 1, last_version: u64::MAX, is_retired: false };
        self.document.delegations.push(delegation);
        // `signing.key` keeps a valid key until a document names the new one.
        write_key(&key_directory.join(NEXT_SIGNING_KEY), &key)?;
        let document = self.document.clone();
        let serial = self.commit()?;
        complete_signing_key_rotation(&key_directory, &document)?;
        Ok(serial)
    }

    /// Retires every key but the newest at the manifest of `position`. Moves earlier retirements there too.
    pub fn retire_signing_keys(mut self, position: Position) -> Result<u64> {
        let older = self.get_older_delegations()?;
        older.iter_mut().for_each(|entry| (entry.last_version, entry.is_retired) = (position.version, true));
        self.document.retirement_hash = Some(position.manifest_hash);
        self.commit()
    }

    /// Retires every key but the newest without naming a manifest. Nodes discard their own tables above `last_version`.
    pub fn retire_signing_keys_at_version(mut self, last_version: u64) -> Result<u64> {
        let mut active = self.get_older_delegations()?.iter_mut().filter(|entry| !entry.is_retired).peekable();
        ensure!(active.peek().is_some(), "only the newest key is valid; run `tpir owner rotate-signing-key` first");
        active.for_each(|entry| (entry.last_version, entry.is_retired) = (entry.last_version.min(last_version), true));
        self.document.retirement_hash = None;
        self.commit()
    }

    fn get_older_delegations(&mut self) -> Result<&mut [Delegation]> {
        let older = self.document.delegations.split_last_mut().map(|(_, older)| older);
        older
            .filter(|older| !older.is_empty())
            .context("there is one signing key; run `tpir owner rotate-signing-key` first")
    }

    /// Hands over to a new root key, which it writes to `path`.
    pub fn rotate_root_key(mut self, path: &Path) -> Result<u64> {
        ensure!(!path.exists(), "{} exists already; name a new file", path.display());
        let key = generate_key();
        write_key(path, &key)?;
        self.document.root_key = (&key).into();
        self.commit_with_root(&key)
    }

    pub fn get_deployment(&self) -> &Deployment {
        &self.deployment
    }

    pub(crate) fn commit(self) -> Result<u64> {
        let root_key = self.root_key.clone();
        self.commit_with_root(&root_key)
    }

    fn commit_with_root(self, next_root_key: &SigningKey) -> Result<u64> {
        let Self { key_directory, root_key, mut deployment, mut document } = self;
        document.serial += 1;
        document.operator_hashes = deployment.operators.iter().map(OperatorDescriptor::compute_hash).collect();
        deployment.root_chain = deployment.root_chain.append(&document, &root_key, next_root_key);
        deployment.publisher_key = deployment.root_chain.trim_to_limit().unwrap_or(deployment.publisher_key);
        deployment.verify_root()?;

        write_public_files(&key_directory, &deployment, &document)?;
        Ok(document.serial)
    }
}

/// Makes the key of a rotation the signing key, if `document` names it as the newest.
pub(crate) fn complete_signing_key_rotation(key_directory: &Path, document: &RootDocument) -> Result<()> {
    let next_path = key_directory.join(NEXT_SIGNING_KEY);
    let newest_key = document.delegations.last().map(|entry| entry.key);
    if next_path.exists() && newest_key == Some((&load_signing_key(&next_path)?).into()) {
        std::fs::rename(&next_path, key_directory.join(SIGNING_KEY))
            .and_then(|()| tpir_files::sync_directory(key_directory))
            .with_context(|| format!("cannot rename {}", next_path.display()))?;
    }
    Ok(())
}

/// Returns the text of `signing.key`. Fails if a publisher with that key and `deployment` would not start.
pub(crate) fn read_valid_signing_key(key_directory: &Path, deployment: &Deployment) -> Result<String> {
    let (path, document) = (key_directory.join(SIGNING_KEY), deployment.verify_root()?);
    let key = PublisherKey::from(&load_signing_key(&path)?);
    ensure!(
        document.delegations.iter().any(|entry| entry.key == key && !entry.is_retired),
        "{} is no valid signing key of root document {}. Restore it from a publisher, install the {DEPLOYMENT} of the \
         same rotation, or run `tpir owner rotate-signing-key`",
        path.display(),
        document.serial
    );
    read_text(&path)
}

/// Writes the deployment file, and then the files that derive from it.
pub(crate) fn write_public_files(key_directory: &Path, deployment: &Deployment, document: &RootDocument) -> Result<()> {
    write_next_revision(key_directory, deployment)?;
    write_derived_files(key_directory, deployment, document).map(drop)
}

/// Writes `client.toml` last, so that its serial shows whether the files are complete. Returns whether it was outdated.
pub(crate) fn write_derived_files(
    key_directory: &Path,
    deployment: &Deployment,
    document: &RootDocument,
) -> Result<bool> {
    if !document.revoked_node_keys.is_empty() {
        update_editor_config(key_directory, deployment)?;
    }
    let client_config = deployment.to_client_config(Some("client.floor".into()));
    if deployment.relay_ca_certificate_pem.is_some() {
        update_toml(
            &key_directory.join(DIRECT_CLIENT_CONFIG),
            &client_config.clone().without_relays(),
            FileMode::Public,
        )?;
    }
    // The owner sets `direct_fallback` by hand, and it is valid only with relays.
    let path = key_directory.join(CLIENT_CONFIG);
    let former = tpir_files::load_toml::<ClientConfig>(&path).ok().filter(|_| !deployment.relay_urls.is_empty());
    let direct_fallback = former.and_then(|config| config.direct_fallback);
    update_toml(&path, &ClientConfig { direct_fallback, ..client_config }, FileMode::Public)
}

/// Keeps the token. Does nothing if the file has been moved away.
pub(crate) fn update_editor_config(key_directory: &Path, deployment: &Deployment) -> Result<()> {
    let path = key_directory.join(EDITOR_CONFIG);
    if !path.exists() {
        return Ok(());
    }
    let token = tpir_files::load_toml::<EditorConfig>(&path)?.token;
    update_toml(&path, &deployment.to_editor_config(token), FileMode::Secret).map(drop)
}

pub(crate) fn generate_key() -> SigningKey {
    SigningKey::from_bytes(&rand::random())
}

fn write_key(path: &Path, key: &SigningKey) -> Result<()> {
    write_text(path, &hex::encode(key.as_bytes()), FileMode::Secret)
}

//! Root documents: the owner's offline statement of which keys and operators to trust, after the model of TUF.

use ed25519_dalek::{SIGNATURE_LENGTH, Signer, SigningKey};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

use crate::{Hash, PublisherKey, TableError, TableId, serialize};

const MAGIC: &[u8] = b"tpir root document 2";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootDocument {
    pub table_id: TableId,
    /// Rises with each document. Zero is the unsigned document of [`Self::from_single_key`].
    pub serial: u64,
    /// The key that signs the next document.
    pub root_key: PublisherKey,
    pub delegations: Vec<Delegation>,
    /// The hash of each operator's descriptor, in order of id.
    pub operator_hashes: Vec<Hash>,
    /// The hashes of the public keys of revoked node certificates.
    pub revoked_node_keys: Vec<Hash>,
    /// The hash of the manifest at which the keys were retired. Its version is their `last_version`.
    ///
    /// It follows the other fields in the signed bytes, where release 0.2.0 ignores it, and is no part of
    /// [`Self::compute_hash`]. Documents of that release have none.
    #[serde(skip)]
    pub retirement_hash: Option<Hash>,
}

/// The versions that one key may sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    pub key: PublisherKey,
    pub first_version: u64,
    pub last_version: u64,
    /// Readers reject a retired key. For nodes, see [`crate::ManifestVerifier::accept_retirement_manifest`].
    pub is_retired: bool,
}

/// The documents that changed the root key, then the newest one. Each is followed by the signatures of the previous
/// root key and of its own. The owner drops the oldest ones to stay within [`Self::MAX_BYTES`]. Hexadecimal in text formats.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RootChain(Vec<ByteBuf>);

/// The result of [`RootDocument::verify_chain`]. It holds nothing that verification skipped.
///
/// Chains are compared by root keys, not by bytes: the holder of a former root key can put its own signature on any later
/// document, and can add documents before it. Only the holder of a key can make a chain show that key as rotated.
#[derive(Clone, Debug)]
pub struct VerifiedChain {
    document: RootDocument,
    /// The documents that changed the root key, then the newest one.
    signed: RootChain,
    /// Each former root key, with the serial of the document that replaced it.
    rotations: Vec<(PublisherKey, u64)>,
}

impl RootDocument {
    /// Returns what a configuration without a chain trusts: `key` as the root, and for every version.
    pub fn from_single_key(table_id: TableId, key: PublisherKey) -> Self {
        Self {
            table_id,
            serial: 0,
            root_key: key,
            delegations: vec![Delegation { key, first_version: 0, last_version: u64::MAX, is_retired: false }],
            operator_hashes: Vec::new(),
            revoked_node_keys: Vec::new(),
            retirement_hash: None,
        }
    }

    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&serialize(self)).into()
    }

    /// Returns whether this document keeps every revocation and retirement of `earlier`.
    pub fn keeps_restrictions_of(&self, earlier: &Self) -> bool {
        let is_valid_again = |retired: &Delegation| {
            self.delegations.iter().any(|delegation| delegation.key == retired.key && !delegation.is_retired)
        };
        earlier.revoked_node_keys.iter().all(|key| self.revoked_node_keys.contains(key))
            && !earlier.delegations.iter().filter(|delegation| delegation.is_retired).any(is_valid_again)
    }

    /// Returns the newest document of `chain` if it is newer than this one, after checking every step towards it.
    pub fn verify_successor(&self, chain: &RootChain) -> Result<Option<Self>, TableError> {
        Ok(self.verify_chain(chain)?.map(|verified| verified.document))
    }

    /// Returns the steps of `chain` from this document on, or `None` if it has no newer document.
    pub fn verify_chain(&self, chain: &RootChain) -> Result<Option<VerifiedChain>, TableError> {
        if chain.count_bytes() > RootChain::MAX_BYTES {
            return Err(TableError::InvalidRootChain("it exceeds the size limit"));
        }
        let mut verified =
            VerifiedChain { document: self.clone(), signed: RootChain::default(), rotations: Vec::new() };
        for bytes in &chain.0 {
            let (current, signed) = (&verified.document, split_document(bytes)?);
            if signed.serial <= current.serial {
                continue;
            }
            if signed.table_id != self.table_id {
                return Err(TableError::WrongTable { expected: self.table_id, actual: signed.table_id });
            }
            let verify_signature = |key: PublisherKey, signature| {
                let result = key.verify_signature(signed.message, signature);
                result.map_err(|_| TableError::InvalidRootChain("a document lacks the trusted root key's signature"))
            };
            verify_signature(current.root_key, &signed.signatures[0])?;
            let document = signed.decode_document()?;
            // Without a change of root key, both signatures are the same bytes.
            if (document.root_key, signed.signatures[1]) != (current.root_key, signed.signatures[0]) {
                verify_signature(document.root_key, &signed.signatures[1])?;
            }
            verified.signed.0.truncate(verified.rotations.len());
            verified.signed.0.push(bytes.clone());
            if document.root_key != current.root_key {
                verified.rotations.push((current.root_key, document.serial));
            }
            verified.document = document;
        }
        Ok((!verified.signed.is_empty()).then_some(verified))
    }
}

impl VerifiedChain {
    /// Returns the newest document.
    pub fn get_document(&self) -> &RootDocument {
        &self.document
    }

    /// Returns whether the holder of `key` has signed a change of root key, and the chain ends with another key.
    pub fn is_key_rotated(&self, key: PublisherKey) -> bool {
        key != self.document.root_key && self.rotations.iter().any(|&(former_key, _)| former_key == key)
    }

    /// Returns whether a document that is newer than `earlier` replaces its root key.
    pub fn has_rotation_after(&self, earlier: &RootDocument) -> bool {
        self.rotations.iter().any(|&(former_key, serial)| former_key == earlier.root_key && serial > earlier.serial)
    }
}

impl RootChain {
    pub const MAX_BYTES: usize = 64 << 10;

    /// Returns the chain that ends in `document`. `previous_root` is the root key so far, and `root` the document's.
    pub fn append(&self, document: &RootDocument, previous_root: &SigningKey, root: &SigningKey) -> Self {
        let message = [MAGIC, &serialize(document), document.retirement_hash.as_slice().as_flattened()].concat();
        let signatures = [previous_root, root].map(|key| key.sign(&message).to_bytes());
        let signed = [&message, signatures.as_flattened()].concat();
        Self(self.iterate_rotations().cloned().chain([signed.into()]).collect())
    }

    /// Returns the chain that ends in `successors`, within [`Self::MAX_BYTES`]. This chain must be trusted, and must end
    /// in the document from which `successors` was verified.
    pub fn append_chain(&self, successors: &VerifiedChain) -> Self {
        let mut chain = Self(self.iterate_rotations().chain(&successors.signed.0).cloned().collect());
        chain.trim_to_limit();
        chain
    }

    /// A document that its own root key signed twice changed no root key.
    fn iterate_rotations(&self) -> impl Iterator<Item = &ByteBuf> {
        self.0.iter().filter(|signed| {
            split_document(signed).is_ok_and(|SignedDocument { signatures: [old, new], .. }| old != new)
        })
    }

    /// Drops the oldest documents until the chain is within [`Self::MAX_BYTES`]. If it dropped any, returns the root key
    /// from which the rest starts.
    pub fn trim_to_limit(&mut self) -> Option<PublisherKey> {
        let mut first_key = None;
        while self.count_bytes() > Self::MAX_BYTES && self.0.len() > 1 {
            first_key = Some(split_document(&self.0.remove(0)).ok()?.decode_document().ok()?.root_key);
        }
        first_key
    }

    /// Returns the documents that are newer than `serial`. They start from the root key of that document.
    pub fn skip_through(&self, serial: u64) -> Self {
        let is_newer = |signed: &&ByteBuf| split_document(signed).is_ok_and(|signed| signed.serial > serial);
        Self(self.0.iter().filter(is_newer).cloned().collect())
    }

    /// Returns the unverified serial of the last document, or zero.
    pub fn get_claimed_serial(&self) -> u64 {
        self.0.last().and_then(|signed| split_document(signed).ok()).map_or(0, |signed| signed.serial)
    }

    fn count_bytes(&self) -> usize {
        serialize(&self.0).len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

type Signatures = [[u8; SIGNATURE_LENGTH]; 2];

const MALFORMED_DOCUMENT: TableError = TableError::InvalidRootChain("a document is malformed");

/// An unverified document, of which only the first two fields are decoded.
struct SignedDocument<'a> {
    table_id: TableId,
    serial: u64,
    /// The signed bytes.
    message: &'a [u8],
    signatures: &'a Signatures,
}

impl SignedDocument<'_> {
    /// Decompresses every key in the document, so a document from the network must have a valid signature first.
    fn decode_document(&self) -> Result<RootDocument, TableError> {
        let (document, extension) =
            postcard::take_from_bytes(&self.message[MAGIC.len()..]).map_err(|_| MALFORMED_DOCUMENT)?;
        Ok(RootDocument { retirement_hash: extension.first_chunk().copied(), ..document })
    }
}

fn split_document(signed: &[u8]) -> Result<SignedDocument<'_>, TableError> {
    let split = || {
        let (message, signatures) = signed.split_at_checked(signed.len().checked_sub(size_of::<Signatures>())?)?;
        let (table_id, serial) = postcard::from_bytes(message.strip_prefix(MAGIC)?).ok()?;
        Some(SignedDocument { table_id, serial, message, signatures: signatures.as_chunks().0.try_into().ok()? })
    };
    split().ok_or(MALFORMED_DOCUMENT)
}

impl Serialize for RootChain {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::serialize(serialize(&self.0), serializer)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for RootChain {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Vec::deserialize(deserializer).map(Self);
        }
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        postcard::from_bytes(&bytes).map(Self).map_err(|_| D::Error::custom("root_chain is truncated or malformed"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_document_is_decoded_only_after_its_signature_is_verified() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let table_id = TableId([7; 16]);
        let first = RootDocument::from_single_key(table_id, (&key).into());
        let message = [MAGIC, &serialize(&(table_id, 1u64)), b"no key"].concat();
        let verify_chain = |signer: &SigningKey| {
            let signed = [&message, [signer.sign(&message).to_bytes(); 2].as_flattened()].concat();
            first.verify_successor(&RootChain(vec![signed.into()])).unwrap_err().to_string()
        };
        assert!(verify_chain(&SigningKey::from_bytes(&[2; 32])).contains("lacks the trusted root key's signature"));
        assert!(verify_chain(&key).contains("malformed"));
    }

    #[test]
    fn only_a_verified_change_of_root_key_counts_as_a_rotation() {
        let [former_key, key] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let first = RootDocument::from_single_key(TableId([7; 16]), (&former_key).into());
        let sign_document = |serial, key: &SigningKey| {
            let document = RootDocument { serial, root_key: key.into(), ..first.clone() };
            RootChain::default().append(&document, &former_key, key).0
        };
        let verify_chain =
            |documents: &[Vec<ByteBuf>]| first.verify_chain(&RootChain(documents.concat())).unwrap().unwrap();
        assert!(verify_chain(&[sign_document(1, &key)]).is_key_rotated(first.root_key));
        let rival = sign_document(5, &former_key);
        let padded = verify_chain(&[
            sign_document(0, &key),
            sign_document(2, &former_key),
            rival.clone(),
            sign_document(3, &key),
        ]);
        assert!(!padded.is_key_rotated(first.root_key) && !padded.has_rotation_after(&first));
        assert_eq!(RootChain::default().append_chain(&padded).0, rival);
    }
}

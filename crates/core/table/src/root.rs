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
        if chain.count_bytes() > RootChain::MAX_BYTES {
            return Err(TableError::InvalidRootChain("it exceeds the size limit"));
        }
        let mut newest = None;
        for signed in &chain.0 {
            let (current, signed) = (newest.as_ref().unwrap_or(self), split_document(signed)?);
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
            verify_signature(document.root_key, &signed.signatures[1])?;
            newest = Some(document);
        }
        Ok(newest)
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

    /// Returns whether this chain begins with every change of root key in `other`. A later position would not do, since
    /// [`RootDocument::verify_successor`] skips a document that follows a higher serial.
    pub fn keeps_rotations_of(&self, other: &Self) -> bool {
        other.iterate_rotations().enumerate().all(|(index, signed)| self.0.get(index) == Some(signed))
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

    /// Returns whether the chain has so many consecutive changes of root key that [`Self::trim_to_limit`] may have
    /// dropped earlier ones. It verifies them, since [`RootDocument::verify_successor`] skips any older padding.
    pub fn may_be_trimmed(&self) -> bool {
        let verify_documents = || {
            let first = split_document(self.0.first()?).ok()?;
            let first_document = first.decode_document().ok()?;
            first_document.root_key.verify_signature(first.message, &first.signatures[1]).ok()?;
            first_document.verify_successor(self).ok()?
        };
        let is_rotation_before = |[signed, next]: &[ByteBuf; 2]| match (split_document(signed), split_document(next)) {
            (Ok(SignedDocument { serial, signatures: [old, new], .. }), Ok(next)) => old != new && serial < next.serial,
            _ => false,
        };
        self.count_bytes() > Self::MAX_BYTES / 2
            && self.0.array_windows().all(is_rotation_before)
            && verify_documents().is_some()
    }

    /// Returns whether `known` has every document of this chain up to `serial`, with the same signatures.
    pub fn matches_through(&self, known: &Self, serial: u64) -> bool {
        let is_newer = |signed: &ByteBuf| split_document(signed).is_ok_and(|signed| signed.serial > serial);
        self.0.iter().all(|signed| is_newer(signed) || known.0.contains(signed))
    }

    /// Returns the documents that are newer than `serial`. They start from the root key of that document.
    pub fn skip_through(&self, serial: u64) -> Self {
        let is_newer = |signed: &&ByteBuf| split_document(signed).is_ok_and(|signed| signed.serial > serial);
        Self(self.0.iter().filter(is_newer).cloned().collect())
    }

    /// Removes the documents that [`RootDocument::verify_successor`] skips from every start. Anybody can add those.
    pub fn remove_padding(&mut self) {
        let mut max_serial = 0;
        self.0.retain(|signed| {
            let serial = split_document(signed).map_or(0, |signed| signed.serial);
            let is_newer = serial > max_serial;
            max_serial = max_serial.max(serial);
            is_newer
        });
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
    fn rotation_that_verification_skips_does_not_count_as_kept() {
        let [former_key, key] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let first = RootDocument::from_single_key(TableId([7; 16]), (&former_key).into());
        let rotation = RootDocument { serial: 1, root_key: (&key).into(), ..first.clone() };
        let chain = RootChain::default().append(&rotation, &former_key, &key);
        assert!(chain.append(&RootDocument { serial: 2, ..rotation }, &key, &key).keeps_rotations_of(&chain));
        let rival = RootChain::default().append(&RootDocument { serial: 5, ..first.clone() }, &former_key, &former_key);
        let padded = RootChain([rival.0, chain.0.clone()].concat());
        assert!(first.verify_successor(&padded).is_ok() && !padded.keeps_rotations_of(&chain));
    }

    #[test]
    fn padding_does_not_make_a_shortened_chain_count_as_trimmed() {
        let create_chain = |seed: u8| {
            let create_key =
                |serial: u8| SigningKey::from_bytes(&std::array::from_fn(|index| [seed, serial][index % 2]));
            (1..=250).fold(RootChain::default(), |chain, serial| {
                let first = RootDocument::from_single_key(TableId([7; 16]), (&create_key(serial)).into());
                let document = RootDocument { serial: serial.into(), operator_hashes: vec![[0; 32]; 7], ..first };
                chain.append(&document, &create_key(serial - 1), &create_key(serial))
            })
        };
        let [mut chain, mut foreign] = [1, 2].map(create_chain);
        assert!(chain.trim_to_limit().is_some() && foreign.trim_to_limit().is_some());
        assert!(chain.may_be_trimmed());
        let newest = chain.0.split_off(chain.0.len() - 2);
        for padding in [foreign.0[..100].to_vec(), vec![newest[0].clone(); 100]] {
            assert!(!RootChain([padding, newest.clone()].concat()).may_be_trimmed());
        }
    }
}

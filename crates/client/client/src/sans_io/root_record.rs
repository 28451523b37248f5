//! What a client stores so that it never returns to an older root document or replaces a second operator.
//!
//! A store is a set of immutable records, so processes share one without a lock. It grows by one record for each
//! document and each list of operators that the client learns.

use tpir_pir::OperatorId;
use tpir_protocol::StorageFormat;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_table::{Hash, RootChain, RootDocument};

use super::operator_list::Adoption;
use super::session::{Session, SessionState};

const MAGIC: &[u8] = b"tpir root record 1";
const CONTENT_FORMAT: StorageFormat = StorageFormat(2);

/// The configuration's hash, the chain, and the fields of an [`Adoption`]. Follows [`MAGIC`], and precedes a checksum.
type Content = (Hash, RootChain, Option<(u64, Option<OperatorId>, Vec<OperatorDescriptor>)>);

/// Public, and independent of any key.
pub struct RootRecord {
    /// A file name that ends in [`Self::NAME_SUFFIX`]. Equal names mean equal bytes.
    pub name: String,
    pub bytes: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "root record {0} is damaged or has an unsupported format, or conflicts with another; install the current client.toml, then delete it"
)]
pub struct DamagedRootRecord(String);

/// A stored chain that continues the configuration's, and its newest document.
struct StoredChain {
    document: RootDocument,
    chain: RootChain,
}

impl StoredChain {
    fn is_key_rotated_in(&self, other: &Self) -> bool {
        self.document.root_key != other.document.root_key && other.chain.keeps_rotations_of(&self.chain)
    }

    /// Returns whether the root key of `other` is this chain's or a successor of it.
    fn leads_to(&self, other: &Self) -> bool {
        self.document.root_key == other.document.root_key
            || self.is_key_rotated_in(other)
            || matches!(self.document.verify_successor(&other.chain), Ok(Some(_)))
    }
}

impl RootRecord {
    pub const NAME_SUFFIX: &str = ".record";

    fn parse_content(&self) -> Result<Content, DamagedRootRecord> {
        let content = (self.bytes.split_last_chunk())
            .filter(|(message, checksum)| blake3::hash(message).as_bytes() == *checksum)
            .and_then(|(message, _)| CONTENT_FORMAT.decode(message.strip_prefix(MAGIC)?).ok());
        content.ok_or_else(|| DamagedRootRecord(self.name.clone()))
    }
}

impl Session {
    /// Returns the record that a driver adds to its store after [`Self::get_trust_revision`] has risen.
    pub fn export_root_record(&self) -> RootRecord {
        let SessionState { verifier, operator_list, .. } = &*self.lock();
        let adoption = operator_list.get_adoption().cloned();
        let adoption =
            adoption.map(|Adoption { serial, replaced, signed_operators }| (serial, replaced, signed_operators));
        let content: Content = (operator_list.compute_config_hash(), verifier.get_chain().clone(), adoption);
        let message = [MAGIC, &CONTENT_FORMAT.encode(&content)].concat();
        let checksum = blake3::hash(&message);
        RootRecord {
            name: format!("{}-{}{}", verifier.get_root().serial, &checksum.to_hex()[..16], RootRecord::NAME_SUFFIX),
            bytes: [&message[..], checksum.as_bytes()].concat(),
        }
    }

    /// Restores all of a store's `records`, in any order. Call it before the first lookup, and before any later one if the
    /// store has new records.
    ///
    /// A chain that does not continue this configuration's is ignored, as are the operators that another configuration
    /// adopted. A new configuration therefore overrides whatever a stolen root key has signed. Two rival rotations of one
    /// root key are an error, since either may be the owner's.
    pub fn import_root_records(&self, records: &[RootRecord]) -> Result<(), DamagedRootRecord> {
        let state = &mut *self.lock();
        let mut contents: Vec<(u64, Content)> = Vec::new();
        let (mut chains, configured_serial) = (Vec::<StoredChain>::new(), state.verifier.get_configured_serial());
        let chain = state.verifier.get_chain().skip_through(configured_serial);
        let has_chain = !chain.is_empty();
        if has_chain {
            chains.push(StoredChain { document: (*state.verifier.get_root()).clone(), chain });
        }
        for record in records {
            let content = record.parse_content()?;
            let document = state.verifier.verify_chain(&content.1);
            let serial = document.as_ref().map_or(0, |document| document.serial);
            if let Some(document) = document {
                let stored = StoredChain { document, chain: content.1.skip_through(configured_serial) };
                if chains.iter().any(|other| !stored.leads_to(other) && !other.leads_to(&stored)) {
                    return Err(DamagedRootRecord(record.name.clone()));
                }
                chains.push(stored);
            }
            // Oldest first, as the session has learned them.
            contents.insert(contents.partition_point(|&(other, _)| other <= serial), (serial, content));
        }
        if has_chain && chains.iter().any(|other| chains[0].is_key_rotated_in(other)) {
            state.verifier.reset_chain();
        }
        for (_, (config_hash, chain, adoption)) in contents {
            // The holder of a former root key chooses its documents' serials and restrictions, so neither may count.
            let newer_chain = chain.skip_through(configured_serial);
            let stored = chains.iter().find(|stored| stored.chain == newer_chain);
            if stored.is_some_and(|stored| !chains.iter().any(|other| stored.is_key_rotated_in(other))) {
                state.adopt_chain(&chain);
            }
            if config_hash == state.operator_list.compute_config_hash()
                && let Some((serial, replaced, signed_operators)) = adoption
                && let Some(changes) =
                    state.operator_list.apply_adoption(Adoption { serial, replaced, signed_operators })
            {
                state.apply_operator_changes(changes);
                state.reset_proposal();
            }
        }
        Ok(())
    }
}

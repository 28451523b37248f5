//! What a client stores so that it never returns to an older root document or replaces a second operator.
//!
//! A store is a set of immutable records, so processes share one without a lock. It grows by one record for each
//! document and each list of operators that the client learns.

use tpir_pir::OperatorId;
use tpir_protocol::StorageFormat;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_table::{Hash, PublisherKey, RootChain, VerifiedChain};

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

/// A record whose chain has been verified from the configuration's document.
struct VerifiedRecord<'a> {
    name: &'a str,
    config_hash: Hash,
    /// `None` if the stored chain does not continue the configuration's.
    chain: Option<VerifiedChain>,
    adoption: Option<Adoption>,
}

impl VerifiedRecord<'_> {
    fn get_serial(&self) -> u64 {
        self.chain.as_ref().map_or(0, |chain| chain.get_document().serial)
    }
}

/// Returns the root key that ends a chain of `records` or `session_chain`, and that none of them shows as rotated.
/// Returns `None` if there is no chain. It is an error unless there is exactly one such key.
fn find_current_key(
    records: &[VerifiedRecord],
    session_chain: Option<&VerifiedChain>,
) -> Result<Option<PublisherKey>, DamagedRootRecord> {
    let list_chains = || session_chain.into_iter().chain(records.iter().filter_map(|record| record.chain.as_ref()));
    let is_current = |key| !list_chains().any(|chain| chain.is_key_rotated(key));
    let current_key = list_chains().map(|chain| chain.get_document().root_key).find(|&key| is_current(key));
    let is_conflicting = |chain: &VerifiedChain| {
        let key = chain.get_document().root_key;
        current_key.is_none_or(|current_key| key != current_key && is_current(key))
    };
    match records.iter().find(|record| record.chain.as_ref().is_some_and(is_conflicting)) {
        Some(record) => Err(DamagedRootRecord(record.name.into())),
        None => Ok(current_key),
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
        let content: Content = (operator_list.compute_config_hash(), verifier.export_chain(), adoption);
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
        let mut verified_records = Vec::<VerifiedRecord>::new();
        for record in records {
            let (config_hash, chain, adoption) = record.parse_content()?;
            let adoption =
                adoption.map(|(serial, replaced, signed_operators)| Adoption { serial, replaced, signed_operators });
            let record = VerifiedRecord {
                name: &record.name,
                config_hash,
                chain: state.verifier.verify_chain(&chain),
                adoption,
            };
            // Oldest first, as the session has learned them.
            let index = verified_records.partition_point(|other| other.get_serial() <= record.get_serial());
            verified_records.insert(index, record);
        }
        let current_key = find_current_key(&verified_records, state.verifier.get_chain())?;
        for VerifiedRecord { config_hash, chain, adoption, .. } in verified_records {
            // The holder of a former root key chooses its documents' serials and restrictions, so neither may count.
            if let Some(chain) = chain.filter(|chain| Some(chain.get_document().root_key) == current_key) {
                if Some(state.verifier.get_root().root_key) == current_key {
                    state.adopt_chain(&chain);
                } else {
                    state.replace_chain(&chain);
                }
            }
            if config_hash == state.operator_list.compute_config_hash()
                && let Some(adoption) = adoption
                && let Some(changes) = state.operator_list.apply_adoption(adoption)
            {
                state.apply_operator_changes(changes);
                state.reset_proposal();
            }
        }
        Ok(())
    }
}

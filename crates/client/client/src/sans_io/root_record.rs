//! What a client stores so that it never returns to an older root document or replaces a second operator.
//!
//! A store is a set of immutable records, so processes share one without a lock. It grows by one record for each
//! document and each list of operators that the client learns.

use tpir_pir::OperatorId;
use tpir_protocol::StorageFormat;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_table::{Hash, RootChain};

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
#[error("root record {0} is damaged or has an unsupported format; install the current client.toml, then delete it")]
pub struct DamagedRootRecord(String);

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

    /// Restores all of a store's `records`, in any order. Call it before the first lookup.
    ///
    /// A chain that does not continue this configuration's is ignored, as are the operators that another configuration
    /// adopted. A new configuration therefore overrides whatever a stolen root key has signed.
    pub fn import_root_records(&self, records: &[RootRecord]) -> Result<(), DamagedRootRecord> {
        let state = &mut *self.lock();
        let mut contents: Vec<(u64, Content)> = Vec::new();
        for record in records {
            let content = record.parse_content()?;
            let serial = state.verifier.verify_chain(&content.1).map_or(0, |document| document.serial);
            // Oldest first, so that each change of root key applies before a rival chain that ignores it.
            contents.insert(contents.partition_point(|&(other, _)| other <= serial), (serial, content));
        }
        for (_, (config_hash, chain, adoption)) in contents {
            state.restore_chain(&chain);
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

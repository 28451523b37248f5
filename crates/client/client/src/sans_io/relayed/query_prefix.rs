//! The start of a quorum query, which a driver can upload while the directory is still downloading.
//!
//! It holds the sealed masks of the first three members, which are independent of the key. The relay sees one ordinary
//! query, and forwards nothing until that is complete. A prefix belongs to one operation, and its attempt consumes it.

use std::sync::Arc;

use rand::rngs::StdRng;
use tpir_pir::{EARLY_MASK_COUNT, MaskCompletion, OperatorId, generate_early_masks};
use tpir_protocol::encode;
use tpir_protocol::relay::{RELAYED_QUERY_PATH, RelayedQuery};
use tpir_protocol::sealing::{QueryContext, SealedQuery};
use tpir_sealing::{PadSecret, VerifiedKey};
use tpir_table::{MatrixId, VerifiedManifest};

use super::exchange::RelayRequest;
use crate::sans_io::lookup::Lookup;
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::secret_query::Sharing;

pub(super) struct QueryPrefix {
    pub context: QueryContext,
    /// The quorum, in ascending order.
    pub keys: Vec<(OperatorId, Arc<VerifiedKey>)>,
    completion: MaskCompletion,
    sealed_masks: Vec<(Vec<u8>, PadSecret)>,
}

impl QueryPrefix {
    /// Returns the prefix of a lookup of a record, and a request whose body has its encoding.
    pub fn seal_prefix(
        manifest: &VerifiedManifest,
        keys: Vec<(OperatorId, Arc<VerifiedKey>)>,
        base_url: Arc<str>,
        rng: &mut StdRng,
    ) -> Option<(Self, RelayRequest)> {
        let (matrix, members) = (MatrixId::Records, Vec::from_iter(keys.iter().map(|&(id, _)| id)).try_into().ok()?);
        let geometry = manifest.matrices[matrix].geometry;
        let (version, manifest_hash) = (manifest.version, manifest.hash());
        let context = QueryContext { version, manifest_hash, matrix, is_full: false, share_count: 1 };
        let (masks, completion) = generate_early_masks(members, geometry.group_count, rng);
        let mut sealed_masks = Vec::new();
        for ((_, key), mask) in keys.iter().zip(&masks) {
            sealed_masks.push(key.seal_shares(&context, mask.as_bytes(), rng).ok()?);
        }
        // The members end a query's encoding. The last two are encoded without a ciphertext, and then removed.
        let members = Vec::from_iter(keys.iter().enumerate().map(|(index, (id, key))| {
            let ciphertext = sealed_masks.get(index).map_or(&[][..], |(ciphertext, _)| ciphertext);
            (*id, SealedQuery { key_id: key.get_id(), ciphertext })
        }));
        let suffix_bytes = encode(&members).len() - encode(&members[..EARLY_MASK_COUNT].to_vec()).len();
        let answer_bytes = geometry.answer_bytes().try_into().ok()?;
        let mut body = encode(&RelayedQuery { context, answer_bytes, needs_view: false, members });
        body.truncate(body.len() - suffix_bytes);
        let request =
            RelayRequest { base_url, path: RELAYED_QUERY_PATH.into(), body: Some(body.into()), max_reply_bytes: 0 };
        Some((Self { context, keys, completion, sealed_masks }, request))
    }

    /// Returns the masks of the last two members, and the ciphertexts and pad secrets of the first three.
    pub fn complete_sharing(self, lookup: &mut Lookup, snapshot: &Snapshot) -> (Sharing, Vec<(Vec<u8>, PadSecret)>) {
        let late_members = std::array::from_fn(|index| self.keys[EARLY_MASK_COUNT + index].0);
        lookup.record_relayed_attempt(snapshot);
        (lookup.get_query().complete_sharing(snapshot, self.completion, late_members), self.sealed_masks)
    }
}

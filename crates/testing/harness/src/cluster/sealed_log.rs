//! The P1 check on what relays see: no HPKE context or pad is used twice, and no size depends on the key.

use std::collections::{BTreeMap, HashMap, HashSet};

use tpir_protocol::relay::RelayedQuery;
use tpir_table::{Hash, MatrixId};

/// A prefix of an encapsulated key, or a block of a pad. It is too long for a collision by chance.
type Fingerprint = [u8; 16];

#[derive(Default)]
pub struct SealedLog {
    encapsulated_keys: HashSet<Fingerprint>,
    pads: HashSet<Fingerprint>,
    /// The ciphertext and answer sizes, by the public fields that must determine them.
    sizes: HashMap<(Hash, MatrixId, bool, u8), (usize, u32)>,
    violation_counts: BTreeMap<&'static str, u64>,
}

impl SealedLog {
    pub fn record_query(&mut self, query: &RelayedQuery) {
        let context = query.context;
        for (_, sealed) in &query.members {
            if !self.encapsulated_keys.insert(take_fingerprint(sealed.ciphertext)) {
                self.record_violation("HPKE contexts were reused");
            }
            let public_fields = (context.manifest_hash, context.matrix, context.is_full, context.share_count);
            let sizes = (sealed.ciphertext.len(), query.answer_bytes);
            if *self.sizes.entry(public_fields).or_insert(sizes) != sizes {
                self.record_violation("sealed queries had another size than others of their kind and version");
            }
        }
    }

    /// Each block of `pad` counts, so that a shifted or periodic pad is found too. So is a part of an answer without a pad.
    pub fn record_pad(&mut self, pad: &[u8]) {
        if pad.as_chunks().0.iter().filter(|&&block| !self.pads.insert(block)).count() > 0 {
            self.record_violation("pads were reused");
        }
    }

    /// `description` follows the count in the report.
    pub fn record_violation(&mut self, description: &'static str) {
        *self.violation_counts.entry(description).or_default() += 1;
    }

    pub fn describe_violations(&self) -> Vec<String> {
        self.violation_counts.iter().map(|(description, count)| format!("{count} {description}")).collect()
    }
}

fn take_fingerprint(bytes: &[u8]) -> Fingerprint {
    *bytes.first_chunk().expect("a ciphertext is longer than a fingerprint")
}

#[cfg(test)]
mod tests {
    use tpir_pir::OperatorId;
    use tpir_protocol::sealing::{QueryContext, SealedQuery};

    use super::*;

    /// Each query is a version and a ciphertext.
    fn list_violations(queries: &[(u8, &[u8])]) -> Vec<String> {
        let mut log = SealedLog::default();
        for &(version, ciphertext) in queries {
            let (manifest_hash, matrix) = ([version; 32], MatrixId::Records);
            let context =
                QueryContext { version: version.into(), manifest_hash, matrix, is_full: false, share_count: 1 };
            let members = vec![(OperatorId::new(1).unwrap(), SealedQuery { key_id: [0; 32], ciphertext })];
            log.record_query(&RelayedQuery { context, answer_bytes: 64, needs_view: false, members });
        }
        log.describe_violations()
    }

    #[test]
    fn a_pad_may_share_no_block_with_itself_or_another() {
        let mut log = SealedLog::default();
        let mut record_blocks = |bytes: [u8; 2]| {
            log.record_pad(bytes.map(|byte| [byte; 16]).as_flattened());
            log.describe_violations()
        };
        assert!(record_blocks([1, 2]).is_empty() && record_blocks([3, 4]).is_empty());
        assert_eq!(record_blocks([5, 1]), ["1 pads were reused"]);
        assert_eq!(record_blocks([0, 0]), ["2 pads were reused"]);
    }

    #[test]
    fn a_reused_context_and_a_varying_size_are_violations() {
        assert!(list_violations(&[(1, &[1; 20]), (1, &[2; 20]), (2, &[3; 30])]).is_empty());
        assert_eq!(list_violations(&[(1, &[1; 20]), (2, &[1; 30])]), ["1 HPKE contexts were reused"]);
        assert!(list_violations(&[(1, &[1; 20]), (1, &[2; 30])])[0].contains("another size"));
    }
}

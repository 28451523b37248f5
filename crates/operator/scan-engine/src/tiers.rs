//! The scan of the proof tiers' matrices.

use std::borrow::Cow;

use tpir_kernel::Scratch;
use tpir_pir::fold_share;

use crate::job::Job;
use crate::known_answer::CheckFailure;
use crate::proof::TIER_BLOCK_COUNT;
use crate::query::Query;
use crate::section::Section;

/// Writes the whole proof of each job to its empty buffer. `tiers` are at `version`.
pub(crate) fn scan_tiers<'a>(
    tiers: &[Section],
    version: u64,
    queries: impl Iterator<Item = (&'a Job, &'a mut Vec<u8>)>,
    scratch: &mut Scratch,
) -> Result<(), CheckFailure> {
    let mut queries = Vec::from_iter(queries.map(|(job, proof)| (job, Cow::Borrowed(&*job.share), proof)));
    for (tier_index, tier) in tiers.iter().enumerate() {
        let mut tier_queries = Vec::from_iter(queries.iter_mut().map(|(job, share, proof)| {
            if tier_index > 0 {
                *share = fold_share(share).into();
            }
            proof.resize(job.layout.proof_bytes(), 0);
            let tier_bytes = TIER_BLOCK_COUNT * job.layout.product.item_bytes();
            let answer = &mut proof[tier_index * tier_bytes..][..tier_bytes];
            Query { share, ..job.create_query(answer) }
        }));
        for band_index in 0..tier.band_count() {
            tier.scan_band(band_index, &mut tier_queries, scratch)?;
        }
        tier.delta_log.correct_answers(&mut tier_queries, version, scratch)?;
    }
    Ok(())
}

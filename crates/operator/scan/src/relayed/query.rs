//! Opens a sealed query, answers its shares and pads the answers.

use std::time::Instant;

use bytes::Bytes;
use futures::future::try_join_all;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use tpir_protocol::lookup::{QueryKind, QueryRequest};
use tpir_protocol::relay::MAX_ANSWER_BYTES;
use tpir_protocol::relay_link::LinkRefusal;
use tpir_protocol::sealing::{KeyId, MAX_SHARE_COUNT, PadNonce, QueryContext};
use tpir_sealing::OpenedQuery;

use super::RelayService;
use crate::dispatch::{QuerySource, RELAYED_PRIORITY};
use crate::query::Query;
use crate::routes::serve_query;

impl RelayService {
    /// Returns the nonce and the padded answers. Every share is answered exactly as a direct query is: at the named
    /// manifest, under a valid lease, and after the known-answer check. A refusal releases no pad.
    pub(super) async fn answer_query(
        &self,
        context: QueryContext,
        is_resend: bool,
        key_id: &KeyId,
        ciphertext: Bytes,
    ) -> Result<(PadNonce, Vec<u8>), LinkRefusal> {
        let (dispatcher, received_at) = (&*self.dispatcher, Instant::now());
        let QueryContext { version, manifest_hash, matrix, is_full, share_count } = context;
        let key = self.keys.find_key(key_id).ok_or(LinkRefusal::UnknownKey)?;
        let manifest = dispatcher.local.resolve_version(&manifest_hash, version).await?.manifest.clone();
        let (geometry, share_count) = (manifest.matrices[matrix].geometry, usize::from(share_count));
        let answer_bytes = if is_full { geometry.full_answer_bytes() } else { geometry.answer_bytes() };
        if !(1..=MAX_SHARE_COUNT.into()).contains(&share_count) || share_count * answer_bytes > MAX_ANSWER_BYTES {
            return Err(LinkRefusal::Invalid);
        }
        let opened = key.open_query(manifest.table_id, dispatcher.membership.operator, &context, &{ ciphertext });
        let OpenedQuery { shares, padder } = opened.map_err(|_| LinkRefusal::Invalid)?;
        if shares.len() != share_count * geometry.share_bytes() {
            return Err(LinkRefusal::Invalid);
        }

        // A relay finds liars by itself, so its full queries must not make direct readers start with theirs.
        let kind = if is_full { QueryKind::Full { is_fallback: false } } else { QueryKind::Quorum { is_resend } };
        let shares = Bytes::from(shares);
        let answers = try_join_all(shares.chunks(geometry.share_bytes()).map(|share| async {
            let request = QueryRequest { priority: RELAYED_PRIORITY, version, manifest_hash, matrix, kind, share };
            let compute_answer = async |query: Query| dispatcher.compute_answer(&query, QuerySource::Relay).await;
            let outcome = serve_query(dispatcher, &request, &shares, compute_answer).await;
            let answer = outcome.map_err(|_| LinkRefusal::Invalid)??;
            dispatcher.record_answer(received_at, Instant::now());
            Ok::<_, LinkRefusal>(answer)
        }));
        // A lone answer is padded in the scan's own buffer.
        let mut answers = answers.await?.into_iter();
        let mut padded_answers = Vec::from(answers.next().unwrap_or_default());
        answers.for_each(|answer| padded_answers.extend_from_slice(&answer));
        let nonce = padder.pad_answers(padded_answers.chunks_mut(answer_bytes), &mut UnwrapErr(SysRng));
        Ok((nonce, padded_answers))
    }
}

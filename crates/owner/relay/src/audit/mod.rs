//! Finds lying operators through the relay's own lookups, since it cannot check a reader's.
//!
//! A sample imitates a reader's query: it has the same version, matrix, quorum and number of shares, and it is sealed in
//! the same way. If its rows do not verify, the relay asks every operator for the answers to its masks. Operators can
//! recognise those requests, but the sampled answers have been given by then. The result is only advice to readers.
//!
//! That takes three round trips, while the readers' full queries multiply the load. The first of those therefore also starts
//! a comparison of all operators' answers to one share, which finds those that lie in every answer within one round trip.

mod verdict;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tpir_pir::audit::convert_mask_to_share;
use tpir_pir::{
    MAX_FAULT_COUNT, OperatorId, OperatorSet, QUORUM_SIZE, Quorum, Share, combine_mask_answers, generate_masks,
};
use tpir_protocol::injected_faults::InjectedFaults;
use tpir_protocol::relay::RelayedQuery;
use tpir_protocol::sealing::{QueryContext, SealedQuery};
use tpir_table::{VerifiedManifest, verify_row};

use self::verdict::{AuditedMask, find_outliers, find_suspects};
use crate::forwarding::{ForwardingFailure, forward_query};
use crate::sampler::draw_sample_interval;
use crate::state::Relay;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// One lookup or search of the relay's own.
struct Sample {
    relay: Arc<Relay>,
    context: QueryContext,
    manifest: VerifiedManifest,
    quorum: Quorum,
    faults: InjectedFaults,
}

/// Takes a reader's query that has ended, and may start a sample like it in the background.
pub(crate) fn sample_query(relay: &Arc<Relay>, query: &RelayedQuery, faults: &InjectedFaults, suggests_fault: bool) {
    let now = Instant::now();
    if suggests_fault {
        relay.sampler.raise_alert(now);
    }
    let Some(permit) = (!query.context.is_full).then(|| relay.sampler.draw_sample(now)).flatten() else { return };
    let quorum = Quorum::new(query.members.iter().map(|&(operator, _)| operator).collect());
    let Some(sample) = quorum.and_then(|quorum| Sample::new(relay, query.context, quorum, faults)) else { return };
    tokio::spawn(async move {
        // Without the delay, a liar could answer honestly right after each reply.
        sleep(draw_sample_interval()).await;
        let outcome = sample.check_answers().await.unwrap_or("unanswered");
        sample.relay.metrics.count_sample(outcome);
        drop(permit);
    });
}

/// Takes a part of a reader's full query that has just arrived, and may start a comparison in the background.
pub(crate) fn start_comparison(relay: &Arc<Relay>, context: QueryContext, faults: &InjectedFaults) {
    let now = Instant::now();
    relay.sampler.raise_alert(now);
    let Some(permit) = relay.sampler.try_acquire_comparison() else { return };
    let quorum = Quorum::all().next().filter(|_| relay.operators.list_suspects(now).len() < MAX_FAULT_COUNT);
    let Some(sample) = quorum.and_then(|quorum| Sample::new(relay, context, quorum, faults)) else { return };
    tokio::spawn(async move {
        sample.compare_operators().await;
        sleep(draw_sample_interval()).await;
        drop(permit);
    });
}

impl Sample {
    /// Returns `None` if the relay has not recently offered the manifest that `context` names.
    fn new(relay: &Arc<Relay>, context: QueryContext, quorum: Quorum, faults: &InjectedFaults) -> Option<Self> {
        let view = relay.views.get_current();
        let manifest = view.recent_manifests.iter().find(|manifest| manifest.hash() == context.manifest_hash)?.clone();
        Some(Self { relay: relay.clone(), context, manifest, quorum, faults: faults.clone() })
    }

    async fn compare_operators(&self) {
        let group_count = self.manifest.matrices[self.context.matrix].geometry.group_count;
        // One mask by itself is uniformly random.
        let [mask, ..] = generate_masks(self.quorum, group_count, 0, &mut rand::rng());
        let share_answers = self.fetch_share_answers(&mask).await;
        let outliers = spawn_blocking(move || find_outliers(&share_answers)).await.unwrap_or_default();
        self.relay.operators.record_suspects(outliers.unwrap_or_default());
    }

    /// Returns the label of the outcome, or `None` if a member did not answer.
    async fn check_answers(&self) -> Option<&'static str> {
        let QueryContext { matrix, share_count, .. } = self.context;
        let geometry = self.manifest.matrices[matrix].geometry;
        let queries = Vec::from_iter((0..share_count).map(|_| {
            let row_index = rand::random_range(0..geometry.row_count() as u32);
            (row_index, generate_masks(self.quorum, geometry.group_count, row_index, &mut rand::rng()))
        }));
        let requests = self.quorum.members().into_iter().enumerate().map(|(index, member)| {
            let masks = Vec::from_iter(queries.iter().map(|(_, masks)| masks[index].as_bytes())).concat();
            self.fetch_answers(member, self.context, masks, geometry.answer_bytes())
        });
        let (started_at, replies) = (Instant::now(), join_all(requests).await);
        let members = self.quorum.members().into_iter().zip(&replies);
        let faulty_members = members.filter(|(_, reply)| matches!(reply, Err(ForwardingFailure::Fault { .. })));
        self.avoid_operators(faulty_members.map(|(member, _)| member).collect(), started_at);
        let replies: Vec<Vec<Vec<u8>>> = replies.into_iter().collect::<Result<_, _>>().ok()?;
        for (share_index, (row_index, masks)) in queries.iter().enumerate() {
            let answers = std::array::from_fn(|index| replies[index][share_index].as_slice());
            if verify_row(&self.manifest, matrix, *row_index, combine_mask_answers(answers)).is_none() {
                // An audit costs each operator five full queries, so none is repeated for a liar that is already avoided.
                let (_guard, operators) = (self.relay.audit_lock.lock().await, &self.relay.operators);
                if (operators.list_suspects(Instant::now()) & self.quorum.into()).is_empty() {
                    operators.record_suspects(self.audit_masks(masks, answers).await);
                }
                return Some("wrong");
            }
        }
        Some("verified")
    }

    /// A reader can make an operator refuse its own query, but not the relay's. Nobody is at fault in a general overload, or if
    /// the relay itself has paused since `started_at`.
    fn avoid_operators(&self, faulty: OperatorSet, started_at: Instant) {
        let now = Instant::now();
        let has_paused = self.relay.admission.find_pause(now.into_std()).end > started_at.into_std();
        if !has_paused && !self.relay.lacks_quorum(faulty, now.into_std()) {
            faulty
                .iter()
                .for_each(|id| self.relay.operators.get_operator(id).avoid_replicas(self.context.version, now));
        }
    }

    async fn audit_masks(&self, masks: &[Share; QUORUM_SIZE], answers: [&[u8]; QUORUM_SIZE]) -> OperatorSet {
        let audit_mask = async |index: usize| {
            let share_answers = self.fetch_share_answers(&masks[index]).await;
            AuditedMask { member: self.quorum.members()[index], answer: answers[index].into(), share_answers }
        };
        let audited_masks = join_all((0..QUORUM_SIZE).map(audit_mask)).await;
        spawn_blocking(move || find_suspects(&audited_masks)).await.unwrap_or_default()
    }

    /// Sends every operator the share that contains `mask`, as a full query. Returns the answers that arrive.
    async fn fetch_share_answers(&self, mask: &Share) -> Vec<(OperatorId, Vec<u8>)> {
        let context = QueryContext { is_full: true, share_count: 1, ..self.context };
        let answer_bytes = self.manifest.matrices[context.matrix].geometry.full_answer_bytes();
        let share = convert_mask_to_share(mask.as_bytes());
        let requests = OperatorId::all().map(|operator| {
            let reply = self.fetch_answers(operator, context, share.clone(), answer_bytes);
            async move { Some((operator, reply.await.ok()?.pop()?)) }
        });
        join_all(requests).await.into_iter().flatten().collect()
    }

    /// Seals the concatenated `shares` to `operator`, and returns its answers, of `answer_bytes` each, without their pads.
    async fn fetch_answers(
        &self,
        operator: OperatorId,
        context: QueryContext,
        shares: Vec<u8>,
        answer_bytes: usize,
    ) -> Result<Vec<Vec<u8>>, ForwardingFailure> {
        let fault = ForwardingFailure::from_operators(OperatorSet::from_iter([operator]));
        let key = self.relay.views.get_current().keys[operator.index()].clone().ok_or(fault)?;
        let (ciphertext, pad_secret) = key.seal_shares(&context, &shares, &mut rand::rng()).map_err(|_| fault)?;
        let query = RelayedQuery {
            context,
            answer_bytes: (answer_bytes * usize::from(context.share_count)).try_into().map_err(|_| fault)?,
            needs_view: false,
            members: vec![(operator, SealedQuery { key_id: key.get_id(), ciphertext: &ciphertext })],
        };
        let reply = timeout(ANSWER_TIMEOUT, forward_query(&self.relay, &query, None, &self.faults))
            .await
            .map_err(|_| fault)??;
        let mut answers = Vec::from_iter(reply.sum.chunks(answer_bytes).map(Vec::from));
        for (share_index, answer) in (0..).zip(&mut answers) {
            pad_secret.remove_pad(&reply.nonces[0], share_index, answer);
        }
        Ok(answers)
    }
}

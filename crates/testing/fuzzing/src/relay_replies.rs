//! A whole lookup whose relay sends arbitrary replies, while the operators are honest. The record must be right, and the
//! lookup must succeed unless the relay says that it is overloaded.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tpir_client::sans_io::{Floor, LookupOptions, PlannerStep, Reader, Session};
use tpir_client::{EndpointPolicy, RefusalReason};
use tpir_pir::OperatorSet;
use tpir_protocol::relay::{
    Candidate, KeyList, MetadataParts, MetadataReference, OperatorLoad, RelayedOutcome, RelayedReply, View, ViewReply,
    hash_part,
};
use tpir_protocol::{decode, encode};
use tpir_table::PerMatrix;

use crate::Target;
use crate::client_replies::create_honest_reply;
use crate::fixture::{FIXTURE, GEOMETRY};
use crate::sealed_queries::OPERATORS;

const ROUND_TRIP: Duration = Duration::from_millis(100);

pub(crate) const RELAY_REPLIES: Target = Target { name: "relay_replies", check_input, create_seeds };

#[derive(Serialize, Deserialize)]
struct Lies<'a> {
    /// Sent for every `GET`.
    view_reply: &'a [u8],
    query_reply: &'a [u8],
}

fn check_input(input: &[u8]) {
    let Ok(lies) = decode::<Lies>(input) else { return };
    let session =
        Session::with_relays(&OPERATORS.config, EndpointPolicy::Spread, Arc::new(|| OPERATORS.unix_time)).unwrap();
    let reader = Reader {
        session,
        floor: Floor::default(),
        timeout: LookupOptions::default().timeout,
        generate_seed: || [1; 32],
    };
    let mut now = Duration::ZERO;
    let mut planner = reader.start_lookup(&FIXTURE.record.key, 0, None, now);
    loop {
        match planner.poll(now) {
            PlannerStep::Send(exchange) => {
                let body = create_honest_reply(exchange.get_request());
                planner.handle_event(exchange.finish(Some(body.into()), now));
            }
            PlannerStep::SendToRelay(exchange) => {
                let body = if exchange.get_request().body.is_some() { lies.query_reply } else { lies.view_reply };
                now += ROUND_TRIP;
                planner.handle_event(exchange.finish(Some(body.to_vec().into()), now));
            }
            PlannerStep::WaitUntil(time) => now = time,
            PlannerStep::FindRecord(row) => {
                return assert_eq!(row.find_record().unwrap().record(), Some(&FIXTURE.record));
            }
            PlannerStep::Refuse(refusal) => return assert_eq!(refusal.reason, RefusalReason::Overloaded),
            _ => {}
        }
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let keys: KeyList = std::array::from_fn(|index| Some(OPERATORS.announced_keys[index].key.clone()));
    let metadata = &FIXTURE.metadata;
    let parts = [
        encode(&keys),
        encode(&metadata.directory.pack()),
        encode(&metadata.dictionary),
        encode(&metadata.public_page),
    ];
    let [keys_part, checkpoint, dictionary, public_page] = parts.each_ref().map(|part| hash_part(part));
    let reference = MetadataReference {
        base: Some(MetadataParts { checkpoint, dictionary: Some(dictionary), public_page: Some(public_page) }),
        directory_diff: metadata.directory.diff(&metadata.directory),
    };
    let (manifest, metadata) = (FIXTURE.manifest.signed().clone(), PerMatrix::from_fn(|_| reference.clone()));
    let view = View {
        root_serial: 0,
        root_part: [0; 32],
        keys_part,
        announcements: std::array::from_fn(|index| Some(OPERATORS.announced_keys[index].announcement.clone())),
        preferred_operators: OperatorSet::ALL,
        operator_penalties: Default::default(),
        operator_load: OperatorLoad::Light,
        candidates: vec![Candidate { manifest, operators: OperatorSet::ALL, metadata }],
    };
    let view_reply = &encode(&ViewReply { view: view.clone(), parts: parts.map(Into::into).into() });
    let (attached_view, sum) = (encode(&ViewReply { view, parts: Vec::new() }), vec![0; GEOMETRY.answer_bytes()]);
    let outcomes = [
        RelayedOutcome::Answer { nonces: vec![[0; 16]; 5], sum: &sum },
        RelayedOutcome::Overloaded { retry_after_ms: 250 },
        RelayedOutcome::Failed { operators: OperatorSet::ALL, is_version_refused: true },
    ];
    let encode_lies = |outcome| {
        encode(&Lies { view_reply, query_reply: &encode(&RelayedReply { outcome, view: Some(&attached_view) }) })
    };
    outcomes.map(encode_lies).into()
}

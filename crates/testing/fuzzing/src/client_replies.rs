//! A whole lookup in which some operators send arbitrary replies. The record must be right, and with at most two
//! liars the lookup must succeed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tpir_client::EndpointPolicy;
use tpir_client::sans_io::{Floor, Lookup, LookupOptions, Request, Session, Step};
use tpir_pir::{MAX_FAULT_COUNT, OperatorId};
use tpir_protocol::lookup::{
    Endpoint, HEAD_PATH, HeadReply, MetadataReply, QUERY_PATH, QueryOutcome, QueryReply, QueryRequest, Refusal,
};
use tpir_protocol::{decode, encode};

use crate::Target;
use crate::fixture::{FIXTURE, GEOMETRY};

pub(crate) const CLIENT_REPLIES: Target = Target { name: "client_replies", check_input, create_seeds };

#[derive(Serialize, Deserialize)]
struct Lies<'a> {
    /// Bit `OperatorId::index` is set for each liar.
    liar_mask: u8,
    seed: u8,
    head_reply: &'a [u8],
    metadata_reply: &'a [u8],
    query_reply: &'a [u8],
}

fn check_input(input: &[u8]) {
    let Ok(lies) = decode::<Lies>(input) else { return };
    let is_liar = |operator: &OperatorId| lies.liar_mask >> operator.index() & 1 == 1;
    let session = Session::new(&FIXTURE.deployment.to_client_config(None), EndpointPolicy::Spread).unwrap();
    let options = LookupOptions { timeout: Duration::from_secs(1), ..LookupOptions::default() };
    let mut now = Duration::ZERO;
    let mut lookup = Lookup::new(session.clone(), Floor::default(), &FIXTURE.record.key, options, [lies.seed; 32], now);
    loop {
        match lookup.poll(now) {
            Step::Send(request) => {
                let body = match request.path {
                    _ if !is_liar(&request.operator) => create_honest_reply(&request),
                    HEAD_PATH => lies.head_reply.to_vec(),
                    QUERY_PATH => lies.query_reply.to_vec(),
                    _ => lies.metadata_reply.to_vec(),
                };
                lookup.handle_event(session.handle_reply(request.context, Some(body.into()), now));
            }
            Step::WaitUntil(time) => now = time,
            Step::PersistFloor(_) | Step::Verified(_) => {}
            Step::Done(Ok(row)) => {
                let outcome = row.find_record().unwrap();
                return assert_eq!((outcome.version(), outcome.record()), (1, Some(&FIXTURE.record)));
            }
            Step::Done(Err(refusal)) => {
                return assert!(OperatorId::all().filter(is_liar).count() > MAX_FAULT_COUNT, "{refusal}");
            }
        }
    }
}

pub(crate) fn create_honest_reply(request: &Request) -> Vec<u8> {
    match request.path {
        HEAD_PATH => encode_head_reply(),
        QUERY_PATH => {
            let query: QueryRequest = decode(&request.body).unwrap();
            encode_query_reply(QueryOutcome::Answer(&FIXTURE.compute_answer(request.operator, &query)))
        }
        _ => encode_metadata_reply(),
    }
}

fn encode_head_reply() -> Vec<u8> {
    let endpoints = vec![Endpoint { address: "scan.invalid:2".into(), weight: 1 }];
    encode(&HeadReply { status: FIXTURE.create_status(), root_chain: Default::default(), endpoints })
}

fn encode_metadata_reply() -> Vec<u8> {
    encode(&MetadataReply::Ok(FIXTURE.create_metadata_update()))
}

fn encode_query_reply(outcome: QueryOutcome) -> Vec<u8> {
    encode(&QueryReply { status: FIXTURE.create_status(), outcome })
}

fn create_seeds() -> Vec<Vec<u8>> {
    let (head_reply, metadata_reply) = (&encode_head_reply(), &encode_metadata_reply());
    let answers = [GEOMETRY.answer_bytes(), GEOMETRY.full_answer_bytes()].map(|answer_bytes| vec![0; answer_bytes]);
    let encode_lies = |outcome| {
        let query_reply = &encode_query_reply(outcome);
        [0b11, 0x7F].map(|liar_mask| encode(&Lies { liar_mask, seed: 0, head_reply, metadata_reply, query_reply }))
    };
    [QueryOutcome::Answer(&answers[0]), QueryOutcome::Answer(&answers[1]), QueryOutcome::Refused(Refusal::Overloaded)]
        .map(encode_lies)
        .concat()
}

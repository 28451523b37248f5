use std::collections::HashSet;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tpir_client::{NetError, Transport, TransportReply, Trust};
use tpir_fixtures::{fetch_http, wait_until};
use tpir_pir::{BLOCK_BYTES, OperatorId, SPAN_BYTES, add_row, compute_reference_answer, compute_reference_mask_answer};
use tpir_probe::{Fault, Probe, Report};
use tpir_protocol::lookup::{
    Endpoint, HEAD_PATH, HeadReply, METADATA_PATH, MetadataReply, QUERY_PATH, QueryKind, QueryOutcome, QueryReply,
    QueryRequest,
};
use tpir_protocol::{decode, encode};
use tpir_table::{Blob, MatrixId};

use crate::fixture::{ChildGuard, Fixture};

/// Takes the operator, its address, the path, the request and the honest reply.
type AlterReply = dyn Fn(OperatorId, &str, &str, &[u8], Bytes) -> Result<Bytes, NetError> + Send + Sync;

struct FaultyTransport(Arc<dyn Transport>, Arc<AlterReply>);

impl Transport for FaultyTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(async move {
            let reply = self.0.post(operator, endpoint, path, body.clone(), max_reply_bytes).await?;
            Ok(TransportReply { body: self.1(operator, endpoint, path, &body, reply.body)?, ..reply })
        })
    }

    fn update_trust(&self, trust: &Trust) {
        self.0.update_trust(trust);
    }
}

fn run_round(
    fixture: &Fixture,
    alter_reply: impl Fn(OperatorId, &str, &str, &[u8], Bytes) -> Result<Bytes, NetError> + Send + Sync + 'static,
) -> Report {
    let alter_reply: Arc<AlterReply> = Arc::new(alter_reply);
    let probe = Probe::new(fixture.load_client_config(), Duration::MAX).unwrap();
    let mut probe = probe.wrap_transport(move |inner| Arc::new(FaultyTransport(inner, alter_reply.clone())));
    tokio::runtime::Runtime::new().unwrap().block_on(probe.run_round()).unwrap()
}

fn run_round_with_liars(
    fixture: &Fixture,
    liars: &'static [u8],
    alter_answer: impl Fn(OperatorId, &QueryRequest, &mut [u8]) + Send + Sync + 'static,
) -> Report {
    run_round(fixture, move |operator, _, path, request, reply| {
        if path != QUERY_PATH || !liars.contains(&operator.get()) {
            return Ok(reply);
        }
        Ok(alter_query_reply(reply, |answer| alter_answer(operator, &decode(request).unwrap(), answer)))
    })
}

fn alter_query_reply(reply: Bytes, alter_answer: impl FnOnce(&mut [u8])) -> Bytes {
    let QueryReply { status, outcome: QueryOutcome::Answer(answer) } = decode(&reply).unwrap() else { return reply };
    let mut answer = answer.to_vec();
    alter_answer(&mut answer);
    encode(&QueryReply { status, outcome: QueryOutcome::Answer(&answer) }).into()
}

fn list_operators(report: &Report, fault: Fault) -> Vec<u8> {
    let operators = report.operators.iter();
    let faulty =
        operators.filter(|operator| operator.endpoints.iter().any(|endpoint| endpoint.faults.contains_key(&fault)));
    faulty.map(|operator| operator.id.get()).collect()
}

fn flip_own_bit(operator: OperatorId, answer: &mut [u8]) {
    answer[operator.index()] ^= 1;
}

#[test]
fn probe_names_up_to_five_liars_and_no_other_operator() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    for liars in [&[][..], &[4], &[1, 7], &[2, 3, 5], &[1, 2, 4, 6, 7]] {
        let report = run_round_with_liars(&fixture, liars, |operator, _, answer| flip_own_bit(operator, answer));
        assert_eq!(list_operators(&report, Fault::Lying), liars, "{report:#?}");
        assert_eq!(report.lookup_refusal.is_some(), liars.len() > 2, "{report:#?}");
        assert!(report.operators.iter().all(|operator| operator.endpoints[0].answer_count > 0), "{report:#?}");
    }
}

/// The liars' answers and those of operator 1 lie on one line, as do those of the other honest operators.
#[test]
fn probe_names_liars_that_agree_on_a_forged_table() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    for liars in [&[2, 3, 4][..], &[2, 3, 4, 5, 6]] {
        let report = run_round_with_liars(&fixture, liars, |operator, query, answer| {
            let mut differences = vec![0; 64 * BLOCK_BYTES];
            for (index, group) in differences.chunks_mut(BLOCK_BYTES).enumerate().skip(37).take(16) {
                [0, 3].into_iter().for_each(|position| add_row(operator, position, &[index as u8; 64], group));
            }
            let error = match query.kind {
                QueryKind::Quorum { .. } => {
                    compute_reference_mask_answer(&query.share[..SPAN_BYTES], &differences, BLOCK_BYTES)
                }
                QueryKind::Full { .. } => {
                    compute_reference_answer(&query.share[..SPAN_BYTES], &differences, BLOCK_BYTES)
                }
            };
            answer.iter_mut().zip(error).for_each(|(target, byte)| *target ^= byte);
        });
        assert_eq!(list_operators(&report, Fault::Lying), liars, "{report:#?}");
    }
}

#[test]
fn probe_names_liars_that_are_honest_in_audits_or_lie_only_in_searches() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    let report = run_round_with_liars(&fixture, &[1, 2, 3], |operator, query, answer| {
        if query.kind != (QueryKind::Full { is_fallback: false }) && query.matrix == MatrixId::Index {
            flip_own_bit(operator, answer);
        }
    });
    assert_eq!(list_operators(&report, Fault::Lying), [1, 2, 3], "{report:#?}");
}

#[test]
fn probe_names_a_liar_that_refuses_audits() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    let report = run_round(&fixture, |operator, _, path, request, reply| {
        if operator.get() != 5 || path != QUERY_PATH {
            Ok(reply)
        } else if decode::<QueryRequest>(request).unwrap().kind == (QueryKind::Full { is_fallback: false }) {
            Err(NetError::Transport("\u{1b}[2J".into()))
        } else {
            Ok(alter_query_reply(reply, |answer| flip_own_bit(operator, answer)))
        }
    });
    assert_eq!((list_operators(&report, Fault::Failing), list_operators(&report, Fault::Lying)), (vec![5], vec![]));
    assert!(!report.operators[4].endpoints[0].faults[&Fault::Failing].contains('\u{1b}'));
}

#[test]
fn probe_names_the_lying_replica_and_ignores_malformed_addresses() {
    let fixture = Fixture::with_synthetic_cluster("--replicas 2 --relays 0");
    let liar = fixture.load_client_config().operators[2].endpoints[1].clone();
    let expected = [liar.clone()];
    let report = run_round(&fixture, move |operator, address, path, _, reply| {
        Ok(match path {
            QUERY_PATH if address == liar => alter_query_reply(reply, |answer| flip_own_bit(operator, answer)),
            HEAD_PATH => {
                let mut head: HeadReply = decode(&reply).unwrap();
                head.endpoints.push(Endpoint { address: "\"} 1\ntpir_probe_lookups_refused".into(), weight: 1 });
                encode(&head).into()
            }
            _ => reply,
        })
    });
    let endpoints = Vec::from_iter(report.operators.iter().flat_map(|operator| &operator.endpoints));
    assert_eq!(endpoints.iter().map(|endpoint| endpoint.answer_count > 0).collect::<Vec<_>>(), [true; 14]);
    let liars = endpoints.iter().filter(|endpoint| endpoint.faults.contains_key(&Fault::Lying));
    assert_eq!(Vec::from_iter(liars.map(|endpoint| endpoint.address.clone())), expected);
    assert_eq!(report.lookup_refusal, None);
}

#[test]
fn probe_names_a_source_of_forged_metadata() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    let first_source = Arc::new(Mutex::new(None));
    let liar = first_source.clone();
    let report = run_round(&fixture, move |operator, _, path, _, reply| {
        if path != METADATA_PATH || *liar.lock().unwrap().get_or_insert(operator) != operator {
            return Ok(reply);
        }
        let mut update = decode::<MetadataReply>(&reply).unwrap().unwrap();
        update.public_page = Some(Blob::pack(b"forged").unwrap());
        Ok(encode(&MetadataReply::Ok(update)).into())
    });
    assert_eq!(list_operators(&report, Fault::Lying), [first_source.lock().unwrap().unwrap().get()]);
}

#[test]
fn probe_of_honest_operators_sends_only_what_readers_send() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    let masks = Arc::new(Mutex::new(HashSet::new()));
    let seen_masks = masks.clone();
    let report = run_round(&fixture, move |_, _, path, request, reply| {
        if path == QUERY_PATH {
            let query: QueryRequest = decode(request).unwrap();
            let is_new = seen_masks.lock().unwrap().insert(query.share.to_vec());
            assert!(is_new || query.kind != QueryKind::Quorum { is_resend: false });
        }
        Ok(reply)
    });
    assert!(masks.lock().unwrap().len() >= 2 * 5 * 5);
    assert_eq!((list_operators(&report, Fault::Lying), report.lookup_refusal), (vec![], None));
}

/// An operator that is listed under another's id gives wrong answers.
fn write_config_with_three_liars(fixture: &Fixture) {
    let mut config = fixture.load_client_config();
    config.operators[..3].rotate_left(1);
    config.operators.iter_mut().zip(OperatorId::all()).for_each(|(operator, id)| operator.id = id);
    fixture.write_file("liars.toml", toml::to_string(&config).unwrap());
}

#[test]
fn status_names_three_liars_and_slow_endpoints() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    write_config_with_three_liars(&fixture);
    let text = String::from_utf8(fixture.assert_exit_code("status --config liars.toml", 3).stdout).unwrap();
    assert_eq!(text.matches(" is lying: ").count(), 3, "{text}");
    assert!(text.contains("Lookups are refused: 4 operators serve without lying"), "{text}");
    for (max_latency_ms, expected_count) in [(0, 7), (60_000, 0)] {
        let output = fixture.run_command(&format!("status --config client.toml --max-latency-ms {max_latency_ms}"));
        assert_eq!(String::from_utf8(output).unwrap().matches(" is slow: ").count(), expected_count);
    }
}

#[test]
fn probe_exports_each_endpoints_faults() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    write_config_with_three_liars(&fixture);
    let address = fixture.ports.get_address(100);
    let mut command =
        fixture.create_command(&format!("probe --config liars.toml --metrics-listen {address} --interval 1"));
    let _probe = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
    let wait_for_line = |expected: String| {
        wait_until(&format!("/metrics has {expected}"), || {
            fetch_http(address, "/metrics").is_some_and(|response| response.body().lines().any(|line| line == expected))
        });
    };
    let operators = fixture.load_client_config().operators;
    let format_fault = |id: u8, index: usize, fault: &str, value: u8| {
        let labels = format!(r#"operator="{id}",endpoint="{}",fault="{fault}""#, operators[index].endpoints[0]);
        format!(r#"tpir_probe_endpoint_fault{{role="probe",{labels}}} {value}.0"#)
    };
    wait_for_line(format_fault(1, 1, "lying", 1));
    wait_for_line(format_fault(7, 6, "lying", 0));
    wait_for_line(r#"tpir_probe_lookups_refused{role="probe"} 1.0"#.into());
    fixture.kill_operators(&[7]);
    wait_for_line(format_fault(7, 6, "down", 1));
}

#[test]
fn status_names_expiring_missing_and_shared_public_certificates() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 100x100 --relays 0 --browser-tls --no-start"));
    let mut authorities = String::new();
    for id in 1..=7 {
        let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        parameters.distinguished_name.push(rcgen::DnType::CommonName, format!("public {id}"));
        let remaining = Duration::from_secs(if id == 7 { 3 } else { 60 } * 86_400);
        parameters.not_after = (std::time::SystemTime::now() + remaining).into();
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = parameters.self_signed(&key).unwrap().pem();
        fixture.write_file(&format!("scan-{id}-r0-s0/benchmark.crt"), &certificate);
        fixture.write_file(&format!("scan-{id}-r0-s0/benchmark.key"), key.serialize_pem());
        authorities += &certificate;
    }
    fixture.write_file("public.pem", authorities);
    let run_status = |expected_code| {
        let output = fixture.assert_exit_code("status --config client.toml --browser-ca public.pem", expected_code);
        String::from_utf8(output.stdout).unwrap()
    };
    let remove_public_certificate = |id: u8| {
        let path = format!("scan-{id}-r0-s0/config.toml");
        let mut config: toml::Table = fixture.read_file(&path).parse().unwrap();
        config["node"].as_table_mut().unwrap().remove("public_identity").unwrap();
        fixture.write_file(&path, config.to_string());
    };

    [1, 2].into_iter().for_each(remove_public_certificate);
    fixture.start_cluster("");
    wait_until("operators 3 to 7 serve", || {
        fixture.create_command("status --config client.toml --browser-ca public.pem").output().unwrap().status.success()
    });
    let text = run_status(0);
    let has_fault = |id: u8, fault: &str| {
        text.lines().any(|line| line.starts_with(&format!("Operator {id} at https://")) && line.contains(fault))
    };
    assert!(has_fault(1, "is down") && has_fault(2, "is down") && !has_fault(3, "is down"), "{text}");
    assert!(has_fault(7, "expires in 3.0 days") && !has_fault(6, "expires"), "{text}");

    remove_public_certificate(3);
    fixture.kill_operators(&[3]);
    fixture.start_cluster("");
    assert!(run_status(3).contains("4 operators serve browsers"));

    // One certificate for several operators is what a common proxy presents.
    for name in ["benchmark.crt", "benchmark.key"] {
        fixture.write_file(&format!("scan-5-r0-s0/{name}"), fixture.read_file(&format!("scan-4-r0-s0/{name}")));
    }
    fixture.kill_operators(&[5]);
    fixture.start_cluster("");
    let text = run_status(6);
    assert!(text.contains("Lookups are not private: operator 4, operator 5 share"), "{text}");
    assert!(text.contains("is shared: it has a certificate key in common with operator 4"), "{text}");
}

#[test]
fn probe_reports_no_refusal_while_two_operators_refuse_every_query_as_overloaded() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    let report = run_round(&fixture, |operator, _, path, _, reply| {
        if path != QUERY_PATH || operator.get() > 2 {
            return Ok(reply);
        }
        let outcome = QueryOutcome::Refused(tpir_protocol::lookup::Refusal::Overloaded);
        Ok(encode(&QueryReply { outcome, ..decode(&reply).unwrap() }).into())
    });
    assert_eq!((&report.lookup_refusal, list_operators(&report, Fault::Failing)), (&None, vec![1, 2]), "{report:#?}");
}

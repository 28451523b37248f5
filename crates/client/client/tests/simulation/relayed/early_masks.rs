//! Three masks early: the single use, the lifetime, the fallback to ordinary attempts, and the independence of the key.

use std::collections::HashSet;
use std::time::Duration;

use tpir_client::sans_io::PreparedQuery;
use tpir_protocol::encode;
use tpir_protocol::relay::{OperatorLoad, RelayedOutcome, RelayedReply};
use tpir_table::MatrixId;
use tpir_table::synthetic::generate_key;

use super::driver::{SEED, TestClient};
use super::model::{Model, create_reply, create_set};
use crate::operator::QUERY_LATENCY;
use crate::table::{LARGE_VALUE_INDEX, Table, format_title, get_version_at};

const CHOOSING_TIME: Duration = Duration::from_secs(4);

fn prepare_lookup(client: &mut TestClient, delay: Duration) -> Option<PreparedQuery> {
    let query = client.prepare_query(MatrixId::Records).expect("the relay has a view");
    client.now += delay;
    Some(query)
}

fn list_member_counts(client: &TestClient) -> Vec<usize> {
    client.list_queries().iter().map(|query| query.members.len()).collect()
}

fn assert_shares_are_distinct(client: &TestClient) {
    let queries = client.list_queries();
    let shares = queries.iter().flat_map(|query| client.model.open_shares(query)).map(|(_, shares)| shares);
    assert_eq!(HashSet::<Vec<u8>>::from_iter(shares).len(), client.list_members().len());
}

#[test]
fn two_other_operators_complete_the_first_lookup_in_one_request_and_no_later_one() {
    let mut early_members = HashSet::new();
    for (index, delay) in (0..12).zip([Duration::ZERO, CHOOSING_TIME].into_iter().cycle()) {
        let mut client = TestClient::with_honest_relays(&Model::new(), false);
        client.prepared_query = prepare_lookup(&mut client, delay);
        assert_eq!(client.run_lookup(&generate_key(index * 37)).unwrap().1, QUERY_LATENCY);
        assert_eq!(HashSet::<u8>::from_iter(client.list_members().into_iter().map(u8::from)).len(), 5);
        client.run_lookup(&generate_key(1)).unwrap();
        assert_eq!(list_member_counts(&client), [3, 2, 5]);
        assert_shares_are_distinct(&client);
        early_members.extend(client.list_members()[..3].iter().map(|id| id.get()));
    }
    assert_eq!(early_members.len(), 7);
}

#[test]
fn a_search_completes_all_of_its_masks_together() {
    let mut client = TestClient::with_honest_relays(&Model { table: Table::Titled, ..Model::new() }, false);
    client.prepared_query = client.prepare_query(MatrixId::Index);
    client.now += CHOOSING_TIME;
    assert_eq!(client.run_search(&format_title(7)).unwrap().hits[0].title, format_title(7));
    assert_eq!(list_member_counts(&client), [3, 2]);
    assert!(client.list_queries().iter().all(|query| query.context.share_count == 4));
}

#[test]
fn masks_expire_after_twenty_seconds_on_either_clock() {
    for (delay_ms, wall_clock_step_ms, expected) in
        [(20_000, 0, [3, 2]), (20_001, 0, [3, 5]), (1000, 19_001, [3, 5]), (20_001, -15_000_i64, [3, 5])]
    {
        let mut client = TestClient::with_honest_relays(&Model::new(), false);
        client.prepared_query = prepare_lookup(&mut client, Duration::from_millis(delay_ms));
        client.wall_clock_offset_ms = wall_clock_step_ms;
        client.run_lookup(&generate_key(1)).unwrap();
        assert_eq!(list_member_counts(&client), expected, "{delay_ms} ms, and a step of {wall_clock_step_ms} ms");
    }
}

#[test]
fn masks_are_discarded_below_the_floor_and_for_another_matrix_or_session() {
    let create_client = || TestClient::with_honest_relays(&Model { table: Table::Titled, ..Model::new() }, false);
    let [mut overtaken, mut searching, mut other] = [(); 3].map(|()| create_client());
    overtaken.prepared_query = prepare_lookup(&mut overtaken, CHOOSING_TIME);
    overtaken.reader.floor.raise(get_version_at(overtaken.now));
    overtaken.run_lookup(&generate_key(1)).unwrap();
    assert_eq!(list_member_counts(&overtaken), [3, 5]);

    searching.prepared_query = prepare_lookup(&mut searching, CHOOSING_TIME);
    searching.run_search(&format_title(7)).unwrap();
    assert_eq!(list_member_counts(&searching), [3, 5]);

    other.prepared_query = prepare_lookup(&mut create_client(), Duration::ZERO);
    other.run_lookup(&generate_key(1)).unwrap();
    assert_eq!(list_member_counts(&other), [5]);
}

#[test]
fn masks_are_discarded_after_a_new_root_document() {
    let model = Model::new();
    let mut next_relay = model.sign_document(|_| {});
    let mut client = TestClient::with_honest_relays(&model, false);
    let query = prepare_lookup(&mut client, CHOOSING_TIME);
    client.respond = Box::new(move |request| next_relay.handle_request(request));
    client.load_metadata(MatrixId::Records);
    assert_eq!(client.reader.session.get_trust_revision(), 1);
    client.prepared_query = query;
    client.run_lookup(&generate_key(1)).unwrap();
    assert_eq!(list_member_counts(&client), [3, 5]);
}

#[test]
fn a_busy_relay_gets_no_early_masks_and_no_request_for_a_view_at_the_tap() {
    let mut client =
        TestClient::with_honest_relays(&Model { operator_load: OperatorLoad::Heavy, ..Model::new() }, false);
    client.prepared_query = prepare_lookup(&mut client, CHOOSING_TIME);
    assert_eq!(client.run_lookup(&generate_key(1)).unwrap().1, QUERY_LATENCY);
    assert_eq!(list_member_counts(&client), [5]);
}

#[test]
fn a_failed_or_unanswered_part_leads_to_new_masks_at_the_same_relay() {
    for (member_count, is_silent, expected) in
        [(3, false, &[3, 5][..]), (2, false, &[3, 2, 5]), (3, true, &[3, 2, 5]), (2, true, &[3, 2, 5])]
    {
        let model = Model::new();
        let mut relay = model.clone();
        let mut client = TestClient::new(&model, true, |request| {
            if request.decode_query().is_none_or(|query| query.members.len() != member_count) {
                return relay.handle_request(request);
            }
            let outcome = RelayedOutcome::Failed { operators: create_set(&[]), is_version_refused: false };
            let delay = if is_silent { Duration::from_secs(10) } else { QUERY_LATENCY };
            create_reply(delay, encode(&RelayedReply { outcome, view: None }))
        });
        client.prepared_query = prepare_lookup(&mut client, CHOOSING_TIME);
        assert!(client.run_lookup(&generate_key(1)).unwrap().1 < Duration::from_secs(2));
        assert_eq!(list_member_counts(&client), expected, "{member_count} members, is_silent {is_silent}");
        assert_shares_are_distinct(&client);
        let urls = HashSet::<&str>::from_iter(client.relay_requests.iter().map(|request| &*request.url));
        assert_eq!((urls.len(), client.direct_requests.len()), (1, 0));
    }
}

#[test]
fn an_overloaded_completion_is_followed_by_five_new_masks_at_another_relay() {
    let model = Model::new();
    let mut relay = model.clone();
    let mut client = TestClient::new(&model, false, |request| match request.decode_query() {
        Some(query) if query.members.len() == 2 => {
            let outcome = RelayedOutcome::Overloaded { retry_after_ms: 250 };
            create_reply(QUERY_LATENCY, encode(&RelayedReply { outcome, view: None }))
        }
        _ => relay.handle_request(request),
    });
    client.prepared_query = prepare_lookup(&mut client, CHOOSING_TIME);
    client.run_lookup(&generate_key(1)).unwrap();
    assert_eq!(list_member_counts(&client), [3, 2, 5]);
    assert_shares_are_distinct(&client);
    let mut requests = client.relay_requests.iter().filter(|request| request.body.is_some());
    assert_ne!(requests.nth(1).unwrap().url, requests.next().unwrap().url);
}

#[test]
fn traffic_is_the_same_for_every_key_whoever_lies() {
    let model = Model::new();
    for liars in [&[][..], &[3], &[1, 2], &[6, 7], &[1, 2, 3]] {
        let model = Model { liars: create_set(liars), ..model.clone() };
        let traces = [generate_key(0), generate_key(LARGE_VALUE_INDEX), "absent".into()].map(|key| {
            SEED.set(0);
            let mut client = TestClient::with_honest_relays(&model, true);
            for _ in 0..3 {
                client.prepared_query = client.prepare_query(MatrixId::Records);
                client.now += CHOOSING_TIME;
                client.run_lookup(&key).unwrap();
            }
            assert!(list_member_counts(&client).starts_with(&[3, 2]));
            assert_shares_are_distinct(&client);
            client.describe_traffic()
        });
        assert!(traces.iter().all(|trace| *trace == traces[0]), "liars {liars:?}: {traces:#?}");
    }
}

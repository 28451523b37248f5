//! Lookups and searches through an honest relay, also while two operators lie.

use std::collections::HashSet;
use std::time::Duration;

use tpir_client::EndpointPolicy;
use tpir_client::sans_io::{InvalidConfig, PUBLIC_PAGE_KEY, Session, VersionPin};
use tpir_protocol::relay::{PART_PATH_PREFIX, RELAYED_QUERY_PATH, VIEW_PATH, get_complete_view_path};
use tpir_table::MatrixId;
use tpir_table::synthetic::generate_key;

use super::driver::{SEED, TestClient};
use super::model::{Model, create_set};
use crate::driver::Response;
use crate::operator::{QUERY_LATENCY, ROUND_TRIP};
use crate::table::{LARGE_VALUE_INDEX, Table, format_title, get_version_at};

fn list_paths(client: &TestClient) -> Vec<String> {
    let describe_path = |path: &str| if path.starts_with(PART_PATH_PREFIX) { "part" } else { path }.to_owned();
    client.relay_requests.iter().map(|request| describe_path(&request.path)).collect()
}

#[test]
fn a_new_native_client_needs_two_requests_and_each_later_lookup_one() {
    let mut client = TestClient::with_honest_relays(&Model::new(), true);
    assert_eq!(client.run_lookup(&generate_key(1)).unwrap().1, ROUND_TRIP + QUERY_LATENCY);
    for index in 0..100 {
        let (version, latency) = client.run_lookup(&generate_key(index * 20)).unwrap();
        assert!(
            latency == QUERY_LATENCY && version + 2 >= get_version_at(client.now),
            "version {version} after {latency:?}"
        );
    }
    assert_eq!(list_paths(&client)[..2], [get_complete_view_path(MatrixId::Records), RELAYED_QUERY_PATH]);
    assert_eq!((client.relay_requests.len(), client.direct_requests.len()), (102, 0));
    assert_eq!(HashSet::<&str>::from_iter(client.relay_requests.iter().map(|request| &*request.url)).len(), 1);
}

#[test]
fn an_operator_is_left_out_the_more_often_the_higher_its_penalty_is() {
    let model = Model { operator_penalties: [255, 80, 0, 0, 0, 0, 0], ..Model::new() };
    let (mut client, mut counts) = (TestClient::with_honest_relays(&model, false), [0; 7]);
    (0..200).for_each(|index| _ = client.run_lookup(&generate_key(index)).unwrap());
    client.list_queries().iter().flat_map(|query| &query.members).for_each(|(id, _)| counts[id.index()] += 1);
    assert!(
        counts[0] < 5 && (80..140).contains(&counts[1]) && counts[2..].iter().all(|&count| count > 150),
        "{counts:?}"
    );
}

#[test]
fn a_browser_names_the_parts_and_takes_them_with_the_view_if_a_relay_lacks_one() {
    let (model, complete_view) = (Model::new(), get_complete_view_path(MatrixId::Records));
    for (has_parts, expected) in
        [(true, &[VIEW_PATH, "part", "part"][..]), (false, &[VIEW_PATH, "part", "part", complete_view])]
    {
        let mut relay = model.clone();
        let mut client =
            TestClient::from_config(&model, &model.create_config(false), EndpointPolicy::Browser, |request| {
                let is_missing = !has_parts && request.path.starts_with(PART_PATH_PREFIX);
                if is_missing { Response::CONNECTION_REFUSED } else { relay.handle_request(request) }
            });
        client.run_lookup(&generate_key(1)).unwrap();
        assert_eq!(list_paths(&client), [expected, &[RELAYED_QUERY_PATH]].concat());
    }
}

#[test]
fn a_search_seals_all_of_an_operators_masks_in_one_query() {
    let mut client = TestClient::with_honest_relays(&Model { table: Table::Titled, ..Model::new() }, false);
    assert_eq!(client.run_search(&format_title(7)).unwrap().hits[0].title, format_title(7));
    let queries =
        Vec::from_iter(client.list_queries().iter().map(|query| (query.context.share_count, query.members.len())));
    assert_eq!(queries, [(4, 5)]);
}

#[test]
fn the_public_page_alone_is_returned_only_after_a_query_at_its_version() {
    let model = Model { candidate_ages: vec![Duration::from_secs(40)], ..Model::new() };
    for (model, expects_success) in [(Model::new(), true), (model, false)] {
        let mut client = TestClient::with_honest_relays(&model, false);
        let planner = client.reader.start_lookup(&PUBLIC_PAGE_KEY, 0, Some(VersionPin::default()), client.now);
        assert_eq!(client.fetch_row(planner).is_ok(), expects_success);
        assert!(!client.list_queries().is_empty());
    }
}

#[test]
fn two_liars_cost_a_full_query_with_new_shares_and_no_contact_with_an_operator() {
    let model = Model { table: Table::Titled, liars: create_set(&[2, 6]), ..Model::new() };
    let mut client = TestClient::with_honest_relays(&model, true);
    for index in 0..5 {
        client.run_lookup(&generate_key(index)).unwrap();
        assert_eq!(client.run_search(&format_title(index)).unwrap().hits[0].title, format_title(index));
    }
    let queries = client.list_queries();
    let shares = Vec::from_iter(queries.iter().flat_map(|query| model.open_shares(query)).map(|(_, shares)| shares));
    assert_eq!(HashSet::<&Vec<u8>>::from_iter(&shares).len(), client.list_members().len());
    assert!(queries.iter().any(|query| query.context.is_full) && client.direct_requests.is_empty());
}

#[test]
fn two_liars_that_claim_an_expired_and_a_future_version_cannot_stop_a_lookup() {
    let [no_lag, lag, expired] = [0, 5, 36].map(Duration::from_secs);
    let lags = [no_lag, no_lag, no_lag, no_lag, no_lag, lag, lag];
    let model = Model { lags, liars: create_set(&[1, 2]), candidate_ages: vec![no_lag, expired, lag], ..Model::new() };
    let mut client = TestClient::with_honest_relays(&model, false);
    let (version, latency) = client.run_lookup(&generate_key(1)).unwrap();
    assert!(version <= get_version_at(client.now - lag) && latency < Duration::from_millis(500), "{latency:?}");
}

#[test]
fn traffic_is_the_same_for_every_key_whatever_the_relay_and_the_operators_corrupt() {
    let model = Model::new();
    for liars in [&[][..], &[3], &[1, 2], &[1, 2, 3]] {
        let model = Model { liars: create_set(liars), ..model.clone() };
        let traces = [generate_key(0), generate_key(LARGE_VALUE_INDEX), "absent".into()].map(|key| {
            SEED.set(0);
            let mut client = TestClient::with_honest_relays(&model, true);
            (0..3).for_each(|_| _ = client.run_lookup(&key).unwrap());
            client.describe_traffic()
        });
        assert!(traces.iter().all(|trace| *trace == traces[0]), "liars {liars:?}: {traces:#?}");
    }
}

#[test]
fn a_driver_without_relays_rejects_a_configuration_that_forbids_the_direct_path() {
    let result = Session::new(&Model::new().create_config(false), EndpointPolicy::Sticky);
    assert_eq!(result.err(), Some(InvalidConfig::NoPath));
}

//! The start of a query that uploads during the directory's download: its content, its single use and its keys.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use tpir_client::{EndpointPolicy, Refusal};
use tpir_protocol::decode;
use tpir_protocol::relay::{PART_PATH_PREFIX, VIEW_PATH, ViewReply};
use tpir_table::synthetic::generate_key;

use super::driver::{SEED, TestClient};
use super::model::{Model, create_set};
use crate::table::LARGE_VALUE_INDEX;

const DIRECTORY_DELAY: Duration = Duration::from_millis(300);

/// Returns a browser whose relays send every part but the keys late.
fn create_client(model: &Model) -> TestClient<'static> {
    let (mut relay, mut keys_path) = (model.clone(), String::new());
    TestClient::from_config(model, &model.create_config(false), EndpointPolicy::Browser, move |request| {
        let mut response = relay.handle_request(request);
        if request.path == VIEW_PATH {
            let ViewReply { view, .. } = decode(response.body.as_ref().unwrap()).unwrap();
            keys_path = [PART_PATH_PREFIX, &blake3::Hash::from(view.keys_part).to_hex()].concat();
        } else if request.path.starts_with(PART_PATH_PREFIX) && request.path != keys_path {
            response.delay += DIRECTORY_DELAY;
        }
        response
    })
}

fn run_lookup(client: &mut TestClient, key: &str) -> Result<(), Refusal> {
    let planner = client.reader.start_lookup(key.as_bytes(), 0, None, client.now).with_query_prefix();
    client.fetch_row(planner).map(drop)
}

fn list_query_bodies(client: &TestClient) -> Vec<(Duration, Bytes)> {
    client.relay_requests.iter().filter_map(|request| Some((request.time, request.body.clone()?))).collect()
}

#[test]
fn a_prefix_has_three_masks_of_the_first_query_and_is_the_same_for_every_key() {
    let model = Model::new();
    let traces = [generate_key(0), generate_key(LARGE_VALUE_INDEX), "absent".into()].map(|key| {
        SEED.set(0);
        let mut client = create_client(&model);
        run_lookup(&mut client, &key).unwrap();
        let ([(prefix_time, prefix)], [(query_time, body)]) =
            (&client.query_prefixes[..], &list_query_bodies(&client)[..])
        else {
            panic!("expected one prefix and one query");
        };
        assert!(body.starts_with(prefix) && *query_time >= *prefix_time + DIRECTORY_DELAY);
        assert!(prefix.ends_with(client.list_queries()[0].members[2].1.ciphertext));
        (client.query_prefixes.clone(), client.describe_traffic())
    });
    assert!(traces.iter().all(|trace| *trace == traces[0]));
}

#[test]
fn a_retry_and_a_later_lookup_have_new_masks() {
    let mut client = create_client(&Model { liars: create_set(&[1, 2, 3]), ..Model::new() });
    for _ in 0..2 {
        assert!(run_lookup(&mut client, &generate_key(1)).is_err());
    }
    let prefix = &client.query_prefixes[0].1;
    assert_eq!(list_query_bodies(&client).iter().filter(|(_, body)| body.starts_with(prefix)).count(), 1);
    let queries = client.list_queries();
    let shares = queries.iter().flat_map(|query| client.model.open_shares(query)).map(|(_, shares)| shares);
    assert_eq!(HashSet::<Vec<u8>>::from_iter(shares).len(), client.list_members().len());
}

#[test]
fn no_mask_is_sealed_to_an_expired_key() {
    let mut outcomes = HashSet::new();
    // The announcements expire before the keys arrive, during the directory's download, or after it.
    for wall_clock_offset_ms in (100_000..125_000).step_by(200) {
        let mut client = create_client(&Model::new());
        client.wall_clock_offset_ms = wall_clock_offset_ms;
        _ = run_lookup(&mut client, &generate_key(1));
        let bodies = list_query_bodies(&client);
        let is_completed = |(_, prefix): &(Duration, Bytes)| bodies.iter().any(|(_, body)| body.starts_with(prefix));
        outcomes.insert((client.query_prefixes.len(), client.query_prefixes.iter().any(is_completed)));
    }
    assert_eq!(outcomes, HashSet::from([(0, false), (1, false), (1, true)]));
}

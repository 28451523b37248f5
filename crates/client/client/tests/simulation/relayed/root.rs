//! Root documents that arrive through a relay, or that it withholds.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tpir_client::EndpointPolicy;
use tpir_client::sans_io::PlannerStep;
use tpir_fixtures::sealing::TestAnnouncer;
use tpir_pir::OperatorId;
use tpir_protocol::relay::PART_PATH_PREFIX;
use tpir_table::SigningKey;
use tpir_table::synthetic::generate_key;

use super::driver::TestClient;
use super::model::{Model, create_set};
use crate::driver::{Response, START_TIME};

/// Returns a client with the configuration of `old`, and no fallback, whose relays behave as `relay`.
fn create_client(old: &Model, mut relay: Model) -> TestClient<'static> {
    TestClient::from_config(old, &old.create_config(false), EndpointPolicy::Sticky, move |request| {
        relay.handle_request(request)
    })
}

fn replace_operators(model: &Model, ids: &[u8]) -> Model {
    model.sign_document(|next| {
        create_set(ids).iter().for_each(|id| next.announcers[id.index()] = Arc::new(TestAnnouncer::generate()))
    })
}

fn run_lookups(client: &mut TestClient) {
    (0..20).for_each(|index| _ = client.run_lookup(&generate_key(index)).unwrap());
}

#[test]
fn a_browser_whose_cache_has_damaged_parts_learns_the_root_document_from_the_complete_view() {
    let old = Model::new();
    let mut relay = old.sign_document(|_| {});
    let mut client = TestClient::from_config(&old, &old.create_config(false), EndpointPolicy::Browser, |request| {
        let mut response = relay.handle_request(request);
        response.body.iter_mut().for_each(|body| body[0] ^= u8::from(request.path.starts_with(PART_PATH_PREFIX)));
        response
    });
    run_lookups(&mut client);
    assert_eq!(client.reader.session.get_trust_revision(), 1);
}

#[test]
fn a_replaced_operator_gets_shares_only_under_its_new_ca() {
    let old = Model::new();
    let new = replace_operators(&old, &[1]);
    let mut client = create_client(&old, new.clone());
    run_lookups(&mut client);
    assert_eq!(client.reader.session.get_trust().operators[0], new.update.operators[0]);
    assert!(client.list_members().iter().any(|id| id.get() == 1));
    assert!(client.list_queries().iter().all(|query| new.open_shares(query).len() == 5));
}

#[test]
fn a_removed_operator_gets_no_share_although_it_announces_the_new_document() {
    let old = Model::new();
    // A client replaces at most one operator, so it uses neither successor.
    let mut relay = replace_operators(&old, &[1, 2]);
    relay.announcers = old.announcers.clone();
    let mut client = create_client(&old, relay);
    run_lookups(&mut client);
    assert!(client.list_members().iter().all(|id| id.get() > 2));
}

#[test]
fn three_announcements_and_a_relay_cannot_confirm_a_new_operator() {
    let old = Model::new();
    let mut relay = replace_operators(&old, &[1]);
    relay.modify_key = Rc::new(|id: OperatorId, key| (id.get() <= 4).then_some(key));
    let mut client = create_client(&old, relay);
    assert!(client.run_lookup(&generate_key(1)).is_err() && client.list_queries().is_empty());
    let trust = client.reader.session.get_trust();
    assert!(trust.root.serial == 1 && trust.operators[0] == old.update.operators[0]);
}

#[test]
fn a_document_that_no_operator_announces_is_not_adopted() {
    let old = Model::new();
    let (mut relay, announcing) = (replace_operators(&old, &[1]), old.clone());
    relay.announcers = old.announcers.clone();
    relay.modify_key = Rc::new(move |id, _| Some(announcing.announce_key(id, START_TIME)));
    let mut client = create_client(&old, relay);
    run_lookups(&mut client);
    assert_eq!(client.reader.session.get_trust().root.serial, 0);
}

#[test]
fn announcements_of_an_older_document_or_of_a_revoked_node_are_not_used() {
    let old = Model::new();
    let new = old.sign_document(|next| {
        next.root.revoked_node_keys.extend(next.announcers[..2].iter().map(|node| node.hash_node_key()))
    });
    let mut client = create_client(&new, old.clone());
    assert!(client.run_lookup(&generate_key(1)).is_err() && client.list_queries().is_empty());

    let mut client = create_client(&old, new);
    run_lookups(&mut client);
    assert!(client.list_members().iter().all(|id| id.get() > 2));
}

#[test]
fn a_queued_query_loses_its_permission_when_the_session_learns_a_document() {
    let old = Model::new();
    let mut client = create_client(&old, old.clone());
    client.run_lookup(&generate_key(1)).unwrap();
    let PlannerStep::SendToRelay(queued) = client.reader.start_lookup(b"key", 0, None, client.now).poll(client.now)
    else {
        panic!("a warm client queries at once");
    };
    assert!(queued.get_request().body.is_some() && queued.is_permitted());
    let mut relay = replace_operators(&old, &[1]);
    client.respond = Box::new(move |request| relay.handle_request(request));
    client.now += Duration::from_secs(4);
    client.run_lookup(&generate_key(1)).unwrap();
    assert!(!queued.is_permitted());
}

#[test]
fn a_client_without_the_fallback_returns_from_a_rival_chain() {
    let old = Model::new();
    let (former_key, new_key) = (SigningKey::from_bytes(&[2; 32]), SigningKey::from_bytes(&[9; 32]));
    let mut owner = old.sign_document(|_| {});
    owner.root.root_key = tpir_table::ManifestSigner::new(new_key.clone()).get_publisher_key();
    owner.update.chain = old.update.chain.append(&owner.root, &former_key, &new_key);
    // One faulty operator announces the rival chain, through a relay that lies for one second.
    let mut rival = old.sign_document(|_| {}).sign_document(|_| {});
    rival.modify_key = Rc::new(|id, key| (id.get() == 1).then_some(key));
    let mut control = TestClient::from_config(&old, &old.create_config(false), EndpointPolicy::Sticky, {
        let mut owner = owner.clone();
        move |request| owner.handle_request(request)
    });
    control.run_lookup(&generate_key(1)).unwrap();
    let mut client = TestClient::from_config(&old, &old.create_config(false), EndpointPolicy::Sticky, |request| {
        if request.time < START_TIME + Duration::from_secs(1) { &mut rival } else { &mut owner }.handle_request(request)
    });
    _ = client.run_lookup(&generate_key(1));
    client.now += Duration::from_secs(100);
    let result = client.run_lookup(&generate_key(1));
    assert!(result.is_ok(), "serial {}: {result:?}", client.reader.session.get_trust().root.serial);
}

#[test]
fn a_browser_uses_operators_without_urls_through_relays_and_never_goes_direct_to_fewer_than_five() {
    let old = Model::new();
    for closed_count in [3, 7] {
        let new = old.sign_document(|next| {
            next.update.operators[..closed_count].iter_mut().for_each(|operator| operator.browser_urls.clear());
        });
        // The client is configured either before or after the operators have dropped their URLs.
        for configured in [&old, &new] {
            let (mut relay, is_down) = (new.clone(), Cell::new(false));
            let config = configured.create_config(true);
            let mut client = TestClient::from_config(configured, &config, EndpointPolicy::Browser, |request| {
                if is_down.get() { Response::CONNECTION_REFUSED } else { relay.handle_request(request) }
            });
            run_lookups(&mut client);
            assert!(!client.reader.session.is_config_outdated());
            is_down.set(true);
            assert!(client.run_lookup(&generate_key(1)).is_err() && client.direct_requests.is_empty());
        }
    }
}

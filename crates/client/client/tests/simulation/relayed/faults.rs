//! Relays that are down or lie. None may cause a wrong answer, obtain a share, or stop a client that may go direct.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tpir_client::{EndpointPolicy, RefusalReason};
use tpir_fixtures::sealing::TestAnnouncer;
use tpir_pir::OperatorSet;
use tpir_protocol::relay::{RelayedOutcome, RelayedReply};
use tpir_protocol::{decode, encode};
use tpir_table::synthetic::generate_key;

use super::driver::TestClient;
use super::model::{Model, RELAY_URLS, RelayedRequest, UNIX_ORIGIN, create_reply};
use crate::driver::{Response, START_TIME};
use crate::operator::{QUERY_LATENCY, ROUND_TRIP};
use crate::table::{Table, format_title, get_version_at};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Down,
    Silent,
    SilentAfterView,
    Garbage,
    CorruptsSums,
    ReplaysFirstAnswer,
    BlamesOperators,
    OffersExpiredVersion,
    OffersNoVersion,
    /// Looks like a slow link, so a client waits longer than for the others.
    SlowThenSilent,
}

const FAULTS: [Fault; 9] = {
    use Fault::*;
    [
        Down,
        Silent,
        SilentAfterView,
        Garbage,
        CorruptsSums,
        ReplaysFirstAnswer,
        BlamesOperators,
        OffersExpiredVersion,
        OffersNoVersion,
    ]
};

fn create_faulty_relay(model: &Model, fault: Fault) -> impl FnMut(&RelayedRequest) -> Response + use<> {
    let (mut relay, mut first_answer) = (model.clone(), None);
    match fault {
        Fault::OffersExpiredVersion => relay.candidate_ages = vec![Duration::from_secs(40)],
        Fault::OffersNoVersion => relay.candidate_ages.clear(),
        _ => {}
    }
    move |request| {
        let (response, is_query) = (relay.handle_request(request), request.body.is_some());
        match fault {
            Fault::Down => Response::CONNECTION_REFUSED,
            Fault::Silent => Response::SILENCE,
            Fault::SilentAfterView | Fault::SlowThenSilent if is_query => Response::SILENCE,
            Fault::SlowThenSilent => response.with_delay(Duration::from_millis(900)),
            Fault::Garbage => create_reply(ROUND_TRIP, "<html>Sign in to this network</html>"),
            Fault::CorruptsSums if is_query => {
                let body = response.body.unwrap();
                let RelayedReply { outcome: RelayedOutcome::Answer { nonces, sum }, view } = decode(&body).unwrap()
                else {
                    panic!("an honest refusal")
                };
                let sum = &Vec::from_iter(sum.iter().map(|byte| byte ^ rand::random::<u8>()));
                create_reply(
                    QUERY_LATENCY,
                    encode(&RelayedReply { outcome: RelayedOutcome::Answer { nonces, sum }, view }),
                )
            }
            Fault::ReplaysFirstAnswer if is_query => match &first_answer {
                Some(body) => create_reply(QUERY_LATENCY, Vec::clone(body)),
                None => {
                    first_answer = response.body;
                    Response::CONNECTION_REFUSED
                }
            },
            Fault::BlamesOperators if is_query => {
                let outcome = RelayedOutcome::Failed { operators: OperatorSet::ALL, is_version_refused: true };
                create_reply(ROUND_TRIP, encode(&RelayedReply { outcome, view: None }))
            }
            _ => response,
        }
    }
}

#[test]
fn lookups_and_searches_go_direct_whatever_every_relay_does() {
    let model = Model { table: Table::Titled, ..Model::new() };
    for fault in FAULTS {
        let mut client = TestClient::new(&model, true, create_faulty_relay(&model, fault));
        let (version, latency) = client.run_lookup(&generate_key(1)).unwrap();
        assert!(
            version + 1 >= get_version_at(client.now) && latency < Duration::from_secs(6),
            "{fault:?}: {latency:?}"
        );
        assert!(client.relay_requests.len() <= 60 && !client.direct_requests.is_empty(), "{fault:?}");

        let mut client = TestClient::new(&model, true, create_faulty_relay(&model, fault));
        assert_eq!(client.run_search(&format_title(7)).unwrap().hits[0].title, format_title(7), "{fault:?}");
        assert!(client.now < START_TIME + Duration::from_secs(6), "{fault:?}");
    }
}

#[test]
fn a_relay_that_corrupts_every_answer_gets_one_full_query() {
    let model = Model::new();
    let mut client = TestClient::new(&model, true, create_faulty_relay(&model, Fault::CorruptsSums));
    client.run_lookup(&generate_key(1)).unwrap();
    assert_eq!(client.list_queries().len(), RELAY_URLS.len() * (1 + 7));
}

#[test]
fn a_client_without_the_fallback_is_refused_and_contacts_no_operator() {
    let model = Model::new();
    for fault in FAULTS {
        let mut client = TestClient::new(&model, false, create_faulty_relay(&model, fault));
        let refusal = client.run_lookup(&generate_key(1)).unwrap_err();
        assert!(
            matches!(refusal.reason, RefusalReason::RelaysFailed(_)) && refusal.retry_after.is_some(),
            "{fault:?}: {refusal}"
        );
        assert!(client.direct_requests.is_empty(), "{fault:?}");
    }
}

#[test]
fn one_faulty_relay_of_two_is_left_without_contacting_an_operator() {
    let model = Model::new();
    for (fault, faulty_url) in FAULTS.into_iter().flat_map(|fault| RELAY_URLS.map(|url| (fault, url))) {
        let (mut faulty, mut honest) = (create_faulty_relay(&model, fault), model.clone());
        super::driver::SEED.set(0);
        let mut client = TestClient::new(&model, true, |request| {
            if request.url == faulty_url { faulty(request) } else { honest.handle_request(request) }
        });
        assert!(client.run_lookup(&generate_key(0)).unwrap().1 < Duration::from_secs(3), "{fault:?}");
        for index in 0..40 {
            assert!(client.run_lookup(&generate_key(index)).unwrap().1 <= ROUND_TRIP + QUERY_LATENCY, "{fault:?}");
        }
        assert!(client.direct_requests.is_empty(), "{fault:?}");
    }
}

#[test]
fn without_the_fallback_no_relay_holds_an_operation_or_the_next_while_another_works() {
    let model = Model { table: Table::Titled, ..Model::new() };
    let faults = FAULTS.into_iter().chain([Fault::SlowThenSilent]);
    for (fault, faulty_url) in faults.flat_map(|fault| RELAY_URLS.map(|url| (fault, url))) {
        let (mut faulty, mut honest) = (create_faulty_relay(&model, fault), model.clone());
        super::driver::SEED.set(0);
        let mut client = TestClient::new(&model, false, |request| {
            if request.url == faulty_url { faulty(request) } else { honest.handle_request(request) }
        });
        assert_eq!(client.run_search(&format_title(7)).unwrap().hits[0].title, format_title(7), "{fault:?}");
        assert!(client.relay_requests.len() <= 60, "{fault:?}: {} requests", client.relay_requests.len());
        assert!(client.run_lookup(&generate_key(0)).unwrap().1 < Duration::from_secs(1), "{fault:?}");
    }
}

#[test]
fn lookups_do_not_wait_for_relays_that_have_failed_and_return_once_they_recover() {
    let (model, recovery_time) = (Model::new(), START_TIME + Duration::from_secs(20));
    let mut relay = model.clone();
    let mut client = TestClient::new(&model, true, |request| {
        if request.time < recovery_time { Response::SILENCE } else { relay.handle_request(request) }
    });
    client.run_lookup(&generate_key(0)).unwrap();
    while client.now < recovery_time + Duration::from_secs(45) {
        assert!(client.run_lookup(&generate_key(1)).unwrap().1 <= 2 * ROUND_TRIP + QUERY_LATENCY);
        client.now += Duration::from_secs(1);
    }
    assert!(client.direct_requests.last().unwrap().time < recovery_time + Duration::from_secs(2));
    // Each of the two relays is probed once a second.
    assert!(client.relay_requests.iter().filter(|request| request.time < recovery_time).count() <= 2 * 20);
}

#[test]
fn a_relay_below_the_floor_is_left() {
    let (model, mut lagging) = (Model::new(), Model { candidate_ages: vec![Duration::from_secs(20)], ..Model::new() });
    lagging.announcers = model.announcers.clone();
    let mut client = TestClient::new(&model, true, |request| lagging.handle_request(request));
    client.reader.floor.raise(get_version_at(START_TIME));
    assert!(client.run_lookup(&generate_key(1)).unwrap().1 < Duration::from_secs(4));
    assert!(client.list_queries().is_empty());
}

#[test]
fn nothing_is_sealed_unless_five_announcements_are_genuine_and_current() {
    let model = Model::new();
    let (impostor, genuine, root) = (Arc::new(TestAnnouncer::generate()), model.clone(), model.root.clone());
    let forgeries: [Rc<dyn Fn(_, _) -> _>; 4] = [
        // The relay's own key, under the operator's signature and under its own.
        Rc::new({
            let public_key = impostor.opening_key.get_public_key().to_vec();
            move |_, mut announced: tpir_protocol::sealing::AnnouncedKey| {
                announced.key.public_key = public_key.clone().into();
                announced
            }
        }),
        Rc::new(move |id, announced| impostor.announce_key(id, &root, announced.announcement.expires_at_unix_seconds)),
        // A colluding operator's key in place of an honest one's.
        Rc::new({
            let genuine = genuine.clone();
            move |id, announced| {
                genuine.announcers[6].announce_key(id, &genuine.root, announced.announcement.expires_at_unix_seconds)
            }
        }),
        // A genuine announcement that has just expired.
        Rc::new(move |id, announced| {
            genuine.announcers[id.index()].announce_key(
                id,
                &genuine.root,
                announced.announcement.expires_at_unix_seconds - 120,
            )
        }),
    ];
    for (index, forge_key) in forgeries.into_iter().enumerate() {
        for forged_count in [2, 3] {
            let forge_key = forge_key.clone();
            let modify_key = Rc::new(move |id: tpir_pir::OperatorId, key| {
                Some(if id.get() <= forged_count { forge_key(id, key) } else { key })
            });
            let mut client = TestClient::with_honest_relays(&Model { modify_key, ..model.clone() }, true);
            (0..3).for_each(|index| _ = client.run_lookup(&generate_key(index)).unwrap());
            let members = client.list_members();
            assert!(members.iter().all(|id| id.get() > forged_count), "forgery {index}: {members:?}");
            assert_eq!((members.is_empty(), client.direct_requests.is_empty()), (forged_count == 3, forged_count == 2));
        }
    }
}

#[test]
fn a_verified_announcement_is_not_used_after_its_expiry() {
    let mut model = Model::new();
    let frozen = model.clone();
    model.modify_key = Rc::new(move |id, _| Some(frozen.announce_key(id, START_TIME)));
    let mut client = TestClient::with_honest_relays(&model, false);
    (0..10).for_each(|index| _ = client.run_lookup(&generate_key(index)).unwrap());
    client.now = START_TIME + Duration::from_secs(121);
    assert!(client.run_lookup(&generate_key(1)).is_err());
    assert_eq!(client.list_queries().len(), 10);
}

/// The relay recorded announcements while the mirrors' clocks were a day ahead, or a thief signed them.
#[test]
fn an_announcement_that_expires_a_day_ahead_is_rejected() {
    let mut relay = Model::new();
    let signer = relay.clone();
    let expiry = (*UNIX_ORIGIN + START_TIME).as_secs() + 86_400;
    relay.modify_key = Rc::new(move |id, _| Some(signer.announcers[id.index()].announce_key(id, &signer.root, expiry)));
    let mut client = TestClient::with_honest_relays(&relay, false);
    client.now += Duration::from_secs(300);
    _ = client.run_lookup(&generate_key(1));
    assert_eq!(client.list_queries().len(), 0, "sealed to announcements that are 300 s old");
}

/// A cache holds a truncated copy of each immutable part. The relays are honest, and their complete views are intact.
#[test]
fn a_browser_recovers_from_a_damaged_cached_part() {
    let model = Model::new();
    let run_lookups = |is_damaged: bool| {
        let mut relay = model.clone();
        let mut client =
            TestClient::from_config(&model, &model.create_config(false), EndpointPolicy::Browser, |request| {
                let mut response = relay.handle_request(request);
                if is_damaged && request.path.starts_with(tpir_protocol::relay::PART_PATH_PREFIX) {
                    response.body.as_mut().map(Vec::pop);
                }
                response
            });
        (0..3).filter(|&index| client.run_lookup(&generate_key(index)).is_ok()).count()
    };
    assert_eq!([false, true].map(run_lookups), [3, 3]);
}

#[test]
fn a_client_on_a_fast_link_waits_only_a_second_for_its_last_relay() {
    let (model, pause_time) = (Model::new(), START_TIME + Duration::from_secs(1));
    let mut relay = model.clone();
    let mut client = TestClient::new(&model, true, |request| {
        if request.time < pause_time { relay.handle_request(request) } else { Response::SILENCE }
    });
    client.run_lookup(&generate_key(0)).unwrap();
    client.now = pause_time;
    // The first relay gets 2.5 s for the query.
    let (_, latency) = client.run_lookup(&generate_key(1)).unwrap();
    assert!(latency < Duration::from_secs(4), "{latency:?}");
}

#[test]
fn without_the_fallback_a_relay_that_is_still_avoided_replaces_one_that_has_just_failed() {
    let (model, swap_time) = (Model::new(), START_TIME + Duration::from_secs(40));
    for first_down_url in RELAY_URLS {
        let mut honest = model.clone();
        let mut client = TestClient::new(&model, false, |request| {
            let is_down = (request.url == first_down_url) == (request.time < swap_time);
            if is_down { Response::CONNECTION_REFUSED } else { honest.handle_request(request) }
        });
        // The same seeds make the client choose the relay that is down in one of the two iterations.
        super::driver::SEED.set(0);
        while client.now < swap_time + Duration::from_secs(2) {
            assert!(client.run_lookup(&generate_key(0)).is_ok(), "{first_down_url} at {:?}", client.now);
            client.now += Duration::from_millis(500);
        }
    }
}

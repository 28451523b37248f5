//! Root documents: rotated keys, and changes of operators.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tpir_client::sans_io::{InvalidConfig, RootRecord, Session};
use tpir_client::{ClientConfig, EndpointPolicy, RefusalReason};
use tpir_pir::OperatorId;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, HeadRequest, METADATA_PATH, MetadataReply, QueryReply};
use tpir_protocol::root::{ROOT_PATH, RootReply, RootUpdate, hash_node_key};
use tpir_protocol::{StorageFormat, decode, encode};
use tpir_table::{Delegation, ManifestSigner, RootChain, RootDocument, SignedManifest, SigningKey};

use crate::driver::{Response, START_TIME, SentRequest, Simulation};
use crate::operator::{QUERY_LATENCY, ROUND_TRIP, respond_honestly};
use crate::table::{create_config, format_address, get_version};

const FIRST_KEY: u8 = 2;
const SECOND_KEY: u8 = 3;
const OFFLINE_KEY: u8 = 4;
const INTERVAL: Duration = Duration::from_millis(500);

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed; 32])
}

/// The newest root document of a deployment, and the key that signs its versions.
#[derive(Clone)]
pub struct Owner {
    document: RootDocument,
    update: RootUpdate,
    root_key: u8,
    signing_key: u8,
}

impl Owner {
    /// One key is the root and signs every version.
    pub fn new() -> Self {
        let ClientConfig { table_id, publisher_key, root_chain: chain, operators, .. } = create_config();
        let document = RootDocument::from_single_key(table_id, publisher_key);
        Self { document, update: RootUpdate { chain, operators }, root_key: FIRST_KEY, signing_key: FIRST_KEY }
    }

    fn sign_document(mut self, root_key: u8) -> Self {
        self.document.serial += 1;
        self.document.root_key = (&create_key(root_key)).into();
        self.document.operator_hashes = self.update.operators.iter().map(OperatorDescriptor::compute_hash).collect();
        self.update.chain = self.update.chain.append(&self.document, &create_key(self.root_key), &create_key(root_key));
        Self { root_key, ..self }
    }

    /// Moves the root offline, and then retires the first key in favour of the second.
    pub fn retire_first_key(self) -> Self {
        let mut owner = Self { signing_key: SECOND_KEY, ..self.sign_document(OFFLINE_KEY) };
        let first = owner.document.delegations[0];
        let second = Delegation { key: (&create_key(SECOND_KEY)).into(), ..first };
        owner.document.delegations = vec![Delegation { is_retired: true, ..first }, second];
        owner.sign_document(OFFLINE_KEY)
    }

    fn change_operators(mut self, ids: &[u8], change: impl Fn(&mut OperatorDescriptor)) -> Self {
        self.update.operators.iter_mut().filter(|operator| ids.contains(&operator.id.get())).for_each(change);
        let root_key = self.root_key;
        self.sign_document(root_key)
    }

    /// The new operators serve at replica index 1.
    pub fn replace_operators(self, ids: &[u8]) -> Self {
        self.change_operators(ids, |operator| {
            operator.ca_certificate_pem.push('x');
            operator.endpoints = vec![format_address(operator.id, 1)];
        })
    }

    fn create_config(&self) -> ClientConfig {
        ClientConfig {
            root_chain: self.update.chain.clone(),
            operators: self.update.operators.clone(),
            ..create_config()
        }
    }

    /// Answers as an honest scan server that holds this owner's newest document.
    pub fn handle_request(&self, request: &SentRequest) -> Response {
        if request.path == ROOT_PATH {
            let (serial, document_hash) = (self.document.serial, self.document.compute_hash());
            let reply = RootReply { serial, document_hash, update: Some(self.update.clone()) };
            return Response { delay: ROUND_TRIP, body: Some(encode(&reply)), ..Response::CONNECTION_REFUSED };
        }
        let signer = ManifestSigner::new(create_key(self.signing_key));
        let sign_again = |signed: &mut SignedManifest| {
            let manifest = (*get_version(signed.get_claimed_version()).manifest).clone();
            *signed = signer.sign(manifest).unwrap().signed().clone();
        };
        let response = respond_honestly(request);
        let body = response.body.as_deref().unwrap();
        let body = match request.path.as_str() {
            HEAD_PATH => {
                let mut reply: HeadReply = decode(body).unwrap();
                reply.status.range.iter_mut().flat_map(|range| &mut range.newest).for_each(sign_again);
                if decode::<HeadRequest>(&request.body).unwrap().root_serial < self.document.serial {
                    reply.root_chain = self.update.chain.clone();
                }
                encode(&reply)
            }
            METADATA_PATH => {
                let mut reply: MetadataReply = decode(body).unwrap();
                reply.iter_mut().for_each(|update| sign_again(&mut update.manifest));
                encode(&reply)
            }
            _ => {
                let mut reply: QueryReply = decode(body).unwrap();
                reply.status.range.iter_mut().flat_map(|range| &mut range.newest).for_each(sign_again);
                encode(&reply)
            }
        };
        Response { body: Some(body), ..response }
    }

    /// Like [`Self::handle_request`], with nobody at the addresses of former operators.
    fn handle_listed_request(&self, request: &SentRequest) -> Response {
        let is_listed = self.update.operators[request.operator.index()].endpoints.contains(&request.endpoint);
        if is_listed { self.handle_request(request) } else { Response::CONNECTION_REFUSED }
    }
}

/// Returns the ids of the operators whose descriptors differ from those in [`create_config`].
fn list_changed_operators(session: &Session) -> Vec<u8> {
    let (trust, config) = (session.get_trust(), create_config());
    OperatorId::all()
        .filter(|id| trust.operators[id.index()] != config.operators[id.index()])
        .map(OperatorId::get)
        .collect()
}

fn restart_session(config: &ClientConfig, records: &[RootRecord]) -> Session {
    let session = Session::new(config, EndpointPolicy::Sticky).unwrap();
    session.import_root_records(records).unwrap();
    session
}

#[track_caller]
fn assert_lookups_succeed(simulation: &mut Simulation, count: u32) {
    for completion in simulation.run_lookups(count, INTERVAL) {
        completion.get_outcome();
    }
}

#[test]
fn cold_client_follows_new_keys_even_if_the_metadata_precedes_the_chain() {
    let owner = Owner::new().retire_first_key();
    for seed in 0..20 {
        let mut simulation = Simulation::new(seed, |request| match request.path.as_str() {
            METADATA_PATH => owner.handle_request(request).with_delay(ROUND_TRIP / 2),
            _ if request.operator.get() <= 2 => Response::CONNECTION_REFUSED,
            _ => owner.handle_request(request),
        });
        assert_eq!(simulation.run_lookup("key-1").get_outcome().attempt_count(), 1);
        assert_eq!((simulation.session.get_trust().root.serial, simulation.count_requests(ROOT_PATH)), (2, 0));
    }
}

#[test]
fn retired_key_is_rejected_after_a_restart_and_its_directory_is_dropped() {
    let owner = RefCell::new(Owner::new());
    let mut simulation = Simulation::new(0, |request| owner.borrow().handle_request(request));
    simulation.run_lookup("key-1").get_outcome();
    let directory = simulation.session.export_directory().unwrap();
    // The operators announce the retirement, but still serve the retired key's versions.
    owner.replace(Owner { signing_key: FIRST_KEY, ..Owner::new().retire_first_key() });
    simulation.now += Duration::from_secs(4);
    assert!(matches!(simulation.run_lookup("key-1").result.unwrap_err().reason, RefusalReason::NoCommonVersion { .. }));
    assert_eq!(simulation.session.export_directory(), None);

    owner.replace(Owner::new());
    simulation.session = restart_session(&create_config(), &[simulation.session.export_root_record()]);
    assert!(!simulation.session.import_directory(&directory));
    assert!(matches!(simulation.run_lookup("key-1").result.unwrap_err().reason, RefusalReason::NoCommonVersion { .. }));
}

#[test]
fn attempt_in_progress_is_dropped_when_its_key_is_retired() {
    let (old_owner, new_owner) = (Owner::new(), Owner::new().retire_first_key());
    for seed in 0..10 {
        // Only a head that arrives after the first queries have been sent carries the chain.
        let has_sent_head = Cell::new(false);
        let mut simulation = Simulation::new(seed, |request| {
            if !has_sent_head.replace(true) {
                return new_owner.handle_request(request).with_delay(QUERY_LATENCY);
            }
            let is_old = request.time < START_TIME + QUERY_LATENCY;
            if is_old { &old_owner } else { &new_owner }.handle_request(request)
        });
        let completion = simulation.run_lookup("key-1");
        assert_eq!(completion.get_outcome().attempt_count(), 2);
    }
}

#[test]
fn chain_without_an_earlier_change_of_root_key_is_not_stored() {
    let rotated = Owner::new().sign_document(OFFLINE_KEY);
    let mut truncated = rotated.clone();
    truncated.update.chain = RootChain::default();
    let owner = RefCell::new(rotated);
    let mut simulation = Simulation::new(0, |request| owner.borrow().handle_request(request));
    simulation.run_lookup("key-1").get_outcome();
    owner.replace(truncated.sign_document(OFFLINE_KEY));
    assert_lookups_succeed(&mut simulation, 20);
    let restarted = restart_session(&create_config(), &[simulation.session.export_root_record()]);
    assert_eq!(restarted.get_trust().root, simulation.session.get_trust().root);
}

#[test]
fn one_operator_is_replaced_once_four_others_confirm() {
    let owner = Owner::new().replace_operators(&[7]);
    for (unaware_ids, expected_ids) in [(&[1, 2, 3][..], &[][..]), (&[1, 2], &[7]), (&[1], &[7])] {
        // The operator that is to be replaced confirms too, which does not count.
        let mut simulation = Simulation::new(0, |request| {
            let is_unaware = unaware_ids.contains(&request.operator.get());
            if is_unaware { Owner::new().handle_request(request) } else { owner.handle_request(request) }
        });
        assert_lookups_succeed(&mut simulation, 40);
        assert_eq!(list_changed_operators(&simulation.session), expected_ids);
        let mut queries = simulation.requests.iter().filter(|request| request.is_query());
        assert_eq!(
            queries.any(|query| query.endpoint == owner.update.operators[6].endpoints[0]),
            !expected_ids.is_empty()
        );
        assert!(simulation.count_requests(ROOT_PATH) <= 7 + unaware_ids.len().max(2) * 3);
    }
}

/// Returns the ids of the operators that have received a share at their configured address since `time`.
fn list_share_recipients(simulation: &Simulation, time: Duration) -> Vec<u8> {
    let has_received_share = |&id: &OperatorId| {
        (simulation.requests.iter())
            .any(|request| request.is_query() && request.time >= time && request.endpoint == format_address(id, 0))
    };
    OperatorId::all().filter(has_received_share).map(OperatorId::get).collect()
}

#[test]
fn removed_operators_receive_no_share_even_after_a_restart() {
    let (old_owner, owner) = (Owner::new(), Owner::new().replace_operators(&[6, 7]));
    for (seed, has_liar) in (0..10).zip([false, true].into_iter().cycle()) {
        let knows_document = Cell::new(true);
        let mut simulation = Simulation::new(seed, |request| {
            let mut response = if knows_document.get() { &owner } else { &old_owner }.handle_request(request);
            if has_liar && request.is_query() && request.operator.get() == 1 {
                *response.body.as_mut().unwrap().last_mut().unwrap() ^= 1;
            }
            response
        });
        for restarts in [false, true] {
            if restarts {
                knows_document.set(false);
                simulation.session = restart_session(&create_config(), &[simulation.session.export_root_record()]);
            }
            assert!(simulation.run_lookups(4, INTERVAL).iter().all(|lookup| lookup.result.is_ok() != has_liar));
            assert!(restarts || simulation.session.is_config_outdated());
        }
        assert_eq!(simulation.requests.iter().any(SentRequest::is_full_query), has_liar);
        assert_eq!(list_share_recipients(&simulation, START_TIME), [1, 2, 3, 4, 5]);
    }
}

#[test]
fn attempt_in_progress_resends_nothing_to_a_removed_operator() {
    let (old_owner, new_owner) = (Owner::new(), Owner::new().replace_operators(&[6, 7]));
    let mut interrupted_count = 0;
    for seed in 0..10 {
        // Only a head that arrives after the first queries have been sent carries the chain.
        let has_sent_head = Cell::new(false);
        let mut simulation = Simulation::new(seed, |request| {
            if !has_sent_head.replace(true) {
                return new_owner.handle_request(request).with_delay(QUERY_LATENCY);
            }
            match request.is_query() && request.operator.get() >= 6 {
                true => Response::CONNECTION_REFUSED.with_delay(QUERY_LATENCY),
                false => old_owner.handle_request(request),
            }
        });
        simulation.run_lookup("key-1").get_outcome();
        interrupted_count += usize::from(list_share_recipients(&simulation, START_TIME).iter().any(|&id| id >= 6));
        assert!(list_share_recipients(&simulation, START_TIME + QUERY_LATENCY).iter().all(|&id| id < 6));
    }
    assert!(interrupted_count > 0);
}

#[test]
fn new_addresses_of_all_operators_delay_a_lookup_only_until_their_descriptors_arrive() {
    let owner = Owner::new().change_operators(&[1, 2, 3, 4, 5, 6, 7], |operator| {
        operator.endpoints.push(format_address(operator.id, 1));
    });
    let delay = Duration::from_secs(5);
    let mut simulation = Simulation::new(0, |request| match request.path.as_str() {
        ROOT_PATH => owner.handle_request(request).with_delay(delay),
        _ => owner.handle_request(request),
    });
    let completion = simulation.run_lookup("key-1");
    assert_eq!(completion.get_outcome().attempt_count(), 1);
    assert!((delay..delay + INTERVAL).contains(&completion.latency), "{:?}", completion.latency);
}

#[test]
fn second_operator_is_never_replaced_across_updates_and_restarts() {
    let first = Owner::new().replace_operators(&[7]);
    let restored = first.clone().change_operators(&[7], |operator| *operator = create_config().operators[6].clone());
    let second = restored.clone().replace_operators(&[6]);
    for restarts in [false, true] {
        let (owner, mut records) = (RefCell::new(Owner::new()), Vec::new());
        let mut simulation = Simulation::new(0, |request| owner.borrow().handle_listed_request(request));
        for (next_owner, expected_ids) in [(&first, &[7][..]), (&restored, &[]), (&second, &[])] {
            owner.replace(next_owner.clone());
            assert_lookups_succeed(&mut simulation, 20);
            records.insert(0, simulation.session.export_root_record());
            assert_eq!(simulation.session.is_config_outdated(), next_owner.document == second.document);
            if restarts {
                simulation.session = restart_session(&create_config(), &records);
            }
            assert_eq!(list_changed_operators(&simulation.session), expected_ids);
        }
        // A new configuration file permits one more.
        simulation.session = restart_session(&restored.create_config(), &records);
        assert_lookups_succeed(&mut simulation, 4);
        assert_eq!(list_changed_operators(&simulation.session), [6]);
    }
}

#[test]
fn only_a_certificate_authority_and_for_a_browser_a_new_url_count_as_replacements() {
    use EndpointPolicy::{Browser, Sticky};
    type Change = fn(&mut OperatorDescriptor);
    let add_url: Change = |operator| operator.browser_urls.push(format!("https://other-{}.invalid", operator.id));
    let changes: [(EndpointPolicy, Change, &[u8]); 5] = [
        (Sticky, |operator| operator.ca_certificate_pem.push('x'), &[]),
        (Sticky, |operator| operator.endpoints = vec![format_address(operator.id, 1)], &[1, 2]),
        (Sticky, add_url, &[1, 2]),
        (Browser, add_url, &[]),
        (Browser, |operator| operator.browser_urls.clear(), &[1, 2]),
    ];
    for (policy, change, expected_ids) in changes {
        let owner = Owner::new().change_operators(&[1, 2], change);
        let mut simulation = Simulation::new(0, |request| owner.handle_request(request)).with_policy(policy);
        assert_lookups_succeed(&mut simulation, 20);
        assert_eq!(list_changed_operators(&simulation.session), expected_ids);
        assert_eq!(simulation.session.is_config_outdated(), expected_ids.is_empty());
        assert_eq!(simulation.count_requests(ROOT_PATH), 7);
    }
}

#[test]
fn two_liars_with_signed_documents_delay_no_lookup_and_replace_nobody() {
    let honest = Owner::new().sign_document(FIRST_KEY);
    let mut mismatched = honest.clone().replace_operators(&[7]);
    mismatched.update.operators[6].name.push('x');
    let mut foreign = Owner { root_key: SECOND_KEY, ..honest.clone() }.replace_operators(&[7]);
    foreign.update.chain =
        RootChain::default().append(&foreign.document, &create_key(SECOND_KEY), &create_key(SECOND_KEY));
    let lies = [honest.clone().replace_operators(&[7]), honest.clone().replace_operators(&[3, 4]), mismatched, foreign];
    for (seed, (lie, withholds_confirmation)) in lies.iter().flat_map(|lie| [(lie, false), (lie, true)]).enumerate() {
        let mut simulation = Simulation::new(seed as u64, |request| match request.operator.get() {
            1 | 2 if withholds_confirmation && request.path == ROOT_PATH => Response::SILENCE,
            1 | 2 => lie.handle_request(request),
            _ => honest.handle_request(request),
        });
        for completion in simulation.run_lookups(40, INTERVAL) {
            assert_eq!(completion.get_outcome().attempt_count(), 1);
            assert!(completion.latency <= QUERY_LATENCY + 2 * ROUND_TRIP, "{seed}: {:?}", completion.latency);
        }
        assert_eq!(list_changed_operators(&simulation.session), [0; 0]);
    }
}

#[test]
fn signed_removal_of_three_operators_applies_even_if_only_one_operator_reports_it() {
    let (old_owner, new_owner) = (Owner::new(), Owner::new().replace_operators(&[3, 4, 5]));
    let mut simulation = Simulation::new(0, |request| match request.operator.get() {
        1 => new_owner.handle_request(request),
        6 | 7 => Response::CONNECTION_REFUSED,
        _ => old_owner.handle_request(request),
    });
    assert_eq!(simulation.run_lookup("key-1").result.unwrap_err().reason.get_code(), "outdated_config");
    assert_eq!(list_changed_operators(&simulation.session), [0; 0]);
    assert!(list_share_recipients(&simulation, START_TIME).iter().all(|id| !(3..=5).contains(id)));
}

#[test]
fn traffic_during_a_replacement_is_the_same_for_every_key() {
    let owner = Owner::new().retire_first_key().replace_operators(&[7]);
    let traces = ["key-1", "an absent key"].map(|key| {
        let mut simulation = Simulation::new(0, |request| owner.handle_listed_request(request));
        simulation.run_lookup(key).get_outcome();
        assert_eq!(list_changed_operators(&simulation.session), [7]);
        Vec::from_iter(simulation.requests.drain(..).map(|sent| (sent.time, sent.endpoint, sent.path, sent.body.len())))
    });
    assert_eq!(traces[0], traces[1]);
}

#[test]
fn refusal_names_the_outdated_configuration() {
    let owner = Owner::new().replace_operators(&[1, 2, 3]);
    let refusal =
        Simulation::new(0, |request| owner.handle_listed_request(request)).run_lookup("key-1").result.unwrap_err();
    assert_eq!(
        refusal.reason,
        RefusalReason::OutdatedConfig(RefusalReason::Unavailable(OperatorId::all().take(3).collect()).into())
    );
    assert!(refusal.to_string().contains("get the current client.toml"));
}

/// Returns a record of the chain of `owner`.
fn create_root_record(owner: &Owner) -> RootRecord {
    let mut simulation = Simulation::new(0, |request| owner.handle_request(request));
    simulation.run_lookup("key-1");
    simulation.session.export_root_record()
}

/// Each is signed by the first root key.
fn list_rivals() -> [Owner; 3] {
    let [mut highest, mut revoking] = [Owner::new(), Owner::new()];
    highest.document.serial = u64::MAX - 1;
    revoking.document.revoked_node_keys.push([9; 32]);
    [highest.sign_document(FIRST_KEY), revoking.sign_document(FIRST_KEY), Owner::new().sign_document(SECOND_KEY)]
}

#[test]
fn client_returns_from_a_rival_chain_to_the_one_that_most_operators_hold() {
    let owner = Owner::new().sign_document(FIRST_KEY).sign_document(OFFLINE_KEY).replace_operators(&[7]);
    // The client cannot tell the other two rivals from the owner's revocation and rotation.
    for (rival, can_return) in list_rivals().into_iter().zip([true, false, false]) {
        for seed in 0..20 {
            let mut simulation = Simulation::new(seed, |request| match request.operator.get() {
                6 | 7 if request.path == HEAD_PATH => rival.handle_request(request).with_delay(ROUND_TRIP / 2),
                6 | 7 => rival.handle_request(request),
                _ => owner.handle_request(request),
            });
            let mut records = Vec::from_iter((seed % 2 == 0).then(|| create_root_record(&rival)));
            for _ in 0..2 {
                simulation.session = restart_session(&create_config(), &records);
                let completions = simulation.run_lookups(2, INTERVAL);
                let has_owner_chain = *simulation.session.get_trust().root == owner.document;
                assert!(has_owner_chain || !can_return);
                for completion in completions {
                    let code = completion.result.err().map(|refusal| refusal.reason.get_code());
                    assert_eq!(code, (!has_owner_chain).then_some("outdated_config"));
                }
                records.push(simulation.session.export_root_record());
            }
            assert!(!list_share_recipients(&simulation, START_TIME).contains(&7));
        }
    }
}

#[test]
fn seven_operators_with_a_former_root_key_undo_no_rotation_retirement_or_revocation() {
    let mut revoking_owner = Owner::new().sign_document(FIRST_KEY);
    revoking_owner.document.revoked_node_keys.push([8; 32]);
    let rotating_owner = Owner::new().sign_document(OFFLINE_KEY);
    for owner in [rotating_owner, Owner::new().retire_first_key(), revoking_owner.sign_document(FIRST_KEY)] {
        for rival in list_rivals() {
            let mut simulation = Simulation::new(0, |request| rival.handle_request(request));
            simulation.session = restart_session(&create_config(), &[create_root_record(&owner)]);
            let result = simulation.run_lookup("key-1").result;
            assert_eq!(*simulation.session.get_trust().root, owner.document);
            assert_eq!(result.is_ok(), rival.root_key == owner.root_key);
        }
    }
}

#[test]
fn restart_does_not_return_to_an_abandoned_rival_chain() {
    let (owner, rival) = (Owner::new().retire_first_key(), Owner::new().sign_document(FIRST_KEY));
    for owners in [[&rival, &owner], [&owner, &rival]] {
        let session = restart_session(&create_config(), &owners.map(create_root_record));
        assert_eq!(*session.get_trust().root, owner.document);
    }
}

#[test]
fn stored_rival_records_hide_no_stored_rotation() {
    let owner = Owner::new().retire_first_key();
    let [highest, revoking, rotating] = list_rivals();
    let session = restart_session(&create_config(), &[&revoking, &highest, &owner].map(create_root_record));
    assert_eq!(*session.get_trust().root, owner.document);
    let records = [&owner, &rotating].map(create_root_record);
    assert!(Session::new(&create_config(), EndpointPolicy::Sticky).unwrap().import_root_records(&records).is_err());
    assert_eq!(*restart_session(&owner.create_config(), &records).get_trust().root, owner.document);
}

/// Each continues `base` with the first root key, and has documents that look like changes of root key.
fn list_disguised_rivals(base: Owner) -> [Owner; 2] {
    let mut padded = base.clone().sign_document(FIRST_KEY);
    let mut documents: Vec<Vec<u8>> = decode(&encode(&padded.update.chain)).unwrap();
    documents.push(documents[0].clone());
    *documents[1].last_mut().unwrap() ^= 1;
    padded.update.chain = decode(&encode(&documents)).unwrap();
    [padded, base.sign_document(SECOND_KEY).sign_document(FIRST_KEY)]
}

/// Returns a record that holds the chain of `owner` unchanged, as release 0.3.0 stores it.
fn create_unverified_record(owner: &Owner) -> RootRecord {
    let content = StorageFormat(2).encode(&([0u8; 32], &owner.update.chain, None::<()>));
    let message = [b"tpir root record 1", &content[..]].concat();
    RootRecord { name: "unverified".into(), bytes: [&message[..], blake3::hash(&message).as_bytes()].concat() }
}

#[test]
fn disguised_rival_record_hides_no_stored_rotation() {
    let owner = Owner::new().sign_document(FIRST_KEY).sign_document(FIRST_KEY).sign_document(OFFLINE_KEY);
    let mut base = Owner::new();
    base.document.revoked_node_keys.push([9; 32]);
    for rival in list_disguised_rivals(base) {
        for record in [create_root_record(&rival), create_unverified_record(&rival)] {
            let session = restart_session(&create_config(), &[record]);
            assert_eq!(*session.get_trust().root, rival.document);
            let session =
                restart_session(&create_config(), &[session.export_root_record(), create_root_record(&owner)]);
            assert_eq!(*session.get_trust().root, owner.document);
        }
    }
}

#[test]
fn running_client_returns_from_a_disguised_rival_chain() {
    let (owner, mut base) = (Owner::new().retire_first_key(), Owner::new());
    base.document.serial = 100;
    for rival in list_disguised_rivals(base) {
        let mut simulation = Simulation::new(0, |request| owner.handle_request(request));
        simulation.session = restart_session(&create_config(), &[create_unverified_record(&rival)]);
        assert_eq!(*simulation.session.get_trust().root, rival.document);
        assert_lookups_succeed(&mut simulation, 2);
        assert_eq!(*simulation.session.get_trust().root, owner.document);
    }
}

#[test]
fn detour_by_a_former_root_key_hides_no_stored_document() {
    let owner = Owner::new().sign_document(OFFLINE_KEY);
    let mut newer = owner.clone();
    newer.document.serial = 8;
    newer.document.revoked_node_keys.push([8; 32]);
    // The second signature of the owner's document does not cover the first, which a thief can replace.
    let mut detour = Owner::new();
    detour.document.serial = 4;
    (newer.update.chain, newer.root_key) = (detour.sign_document(SECOND_KEY).update.chain, SECOND_KEY);
    let newer = newer.sign_document(OFFLINE_KEY);
    let session = restart_session(&create_config(), &[&owner, &newer].map(create_root_record));
    assert_eq!(*session.get_trust().root, newer.document);
}

#[test]
fn running_session_imports_a_stored_rotation_and_never_undoes_its_own() {
    let owner = Owner::new().retire_first_key();
    let [highest, revoking, rotating] = list_rivals();
    for rival in [&highest, &revoking] {
        for (known, stored) in [(rival, &owner), (&owner, rival)] {
            let session = restart_session(&create_config(), &[create_root_record(known)]);
            session.import_root_records(&[create_root_record(stored)]).unwrap();
            assert_eq!(*session.get_trust().root, owner.document);
            let revision = session.get_trust_revision();
            session.import_root_records(&[known, stored].map(create_root_record)).unwrap();
            assert_eq!(session.get_trust_revision(), revision);
        }
    }
    let session = restart_session(&create_config(), &[create_root_record(&owner)]);
    assert!(session.import_root_records(&[create_root_record(&rotating)]).is_err());
    assert_eq!(*session.get_trust().root, owner.document);
}

#[test]
fn three_operators_move_no_client_to_their_chain_but_stop_its_shares_under_a_rival_one() {
    let owner = Owner::new().sign_document(FIRST_KEY).sign_document(OFFLINE_KEY);
    for rival in list_rivals() {
        for known in [&owner, &rival] {
            let mut simulation = Simulation::new(0, |request| match request.operator.get() {
                1..=3 => rival.handle_request(request),
                4 => Response::CONNECTION_REFUSED,
                _ => owner.handle_request(request),
            });
            simulation.session = restart_session(&create_config(), &[create_root_record(known)]);
            let result = simulation.run_lookup("key-1").result;
            assert_eq!(*simulation.session.get_trust().root, known.document);
            if known.document == rival.document {
                assert_eq!(result.unwrap_err().reason.get_code(), "outdated_config");
                assert!(!simulation.requests.iter().any(SentRequest::is_query));
            }
        }
    }
}

#[test]
fn new_configuration_overrides_a_rival_chain_from_a_stolen_root_key() {
    let (owner, mut rival) = (Owner::new().retire_first_key(), Owner::new());
    rival.document.serial = u64::MAX - 1;
    rival.document.revoked_node_keys.push(hash_node_key(b"the key of every server"));
    let records = [create_root_record(&rival.sign_document(FIRST_KEY))];
    // K13, an expected failure: with the old configuration, the client reaches nobody who holds the owner's chain.
    for (config, expected) in [(create_config(), false), (owner.create_config(), true)] {
        let session = restart_session(&config, &records);
        let is_revoked = session.get_trust().is_key_revoked(b"the key of every server");
        let mut simulation = Simulation::new(0, |request| match is_revoked {
            true => Response::CONNECTION_REFUSED,
            false => owner.handle_request(request),
        });
        simulation.session = session;
        assert_eq!(simulation.run_lookup("key-1").result.is_ok(), expected);
    }
}

#[test]
fn configuration_with_an_invalid_chain_is_an_error() {
    let publisher_key = (&create_key(SECOND_KEY)).into();
    let config = ClientConfig { publisher_key, ..Owner::new().retire_first_key().create_config() };
    assert!(matches!(Session::new(&config, EndpointPolicy::Sticky), Err(InvalidConfig::RootChain(_))));
}

//! The search index gets a new revision only once every replica can maintain it, and lists no former record meanwhile.
//! Declarations wait for the replicas too.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use tpir_fixtures::wait_until;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{ErrorCode, Operation};
use tpir_protocol::relayout::{RelayoutPhase, RelayoutRequest};
use tpir_protocol::search_rules::{Pin, SearchRules};
use tpir_publisher::TableOptions;
use tpir_search::{INDEX_REVISION, Search, Vocabulary};
use tpir_store::{Store, View};
use tpir_table::{MatrixId, Record};

use crate::fixture::{Fixture, wait_for_value};
use crate::relayout::{start_scan_servers, wait_for_switch};

const GUIDE_COUNT: usize = 12;

/// Restarts the mirror, whose store only one process can open.
fn read_mirror<T>(fixture: &mut Fixture, version: u64, read_view: impl FnOnce(&View, Vocabulary) -> T) -> T {
    fixture.wait_for_mirror(0, version);
    fixture.kill_mirror(0);
    let store = Store::open(&fixture.mirror_configs[0].data_directory, fixture.deployment.create_verifier()).unwrap();
    let view = store.get_view().unwrap();
    let result =
        read_view(&view, Vocabulary::decode(&view.get_metadata().index.public_page.unpack().unwrap()).unwrap());
    drop((view, store));
    fixture.start_mirror(0);
    result
}

/// Checks that each search lists only current titles, and that "guide" lists all of them. Returns the index's revision
/// and whether that search is exhaustive.
fn check_searches(fixture: &mut Fixture, version: u64) -> (u8, bool) {
    read_mirror(fixture, version, |view, vocabulary| {
        let records = (0..GUIDE_COUNT)
            .filter_map(|index| view.read_record(MatrixId::Records, index.to_string().as_bytes()).unwrap());
        let titles = BTreeMap::from_iter(records.map(|record| (record.key, record.title.unwrap())));
        let run_search = |term: &str| {
            let search = Search::new(term, &vocabulary);
            let read_value = |key: &Vec<u8>| view.read_record(MatrixId::Index, key).unwrap().map(|record| record.value);
            let results =
                search.rank_results(&Vec::from_iter(search.list_keys().iter().map(read_value)), &vocabulary).unwrap();
            assert!(results.hits.iter().all(|hit| titles.get(&hit.key) == Some(&hit.title)), "term {term:?}");
            results
        };
        for term in ["a1c", "2.5", "alzheimer", "glucose"] {
            run_search(term);
        }
        let results = run_search("guide");
        assert_eq!(results.hits.len(), titles.len());
        (vocabulary.get_revision(), results.is_exhaustive)
    })
}

/// The inner word, the number, the word after the elision and the text have lists that only a scan finds.
fn create_guide(index: usize, edition: usize) -> Record {
    Record {
        title: Some(format!("Guide {edition}: HbA1c 2.5 d'Alzheimer")),
        ..Record::new(index.to_string(), "Glucose")
    }
}

fn edit_guide(fixture: &Fixture, index: usize, edition: usize) -> u64 {
    let Record { title, value, .. } = create_guide(index, edition);
    let key = index.to_string();
    let operation =
        if edition.is_multiple_of(5) { Operation::delete(&key) } else { Operation::put(&key, title, value) };
    fixture.apply_edits(vec![operation], None).unwrap()
}

fn start_with_outdated_index() -> Fixture {
    let mut fixture = Fixture::create();
    let options =
        TableOptions { editor_tokens: vec![fixture.token.clone()], index_revision: Some(0), ..Default::default() };
    let create_record = |index: usize| Ok(create_guide(index, 0));
    tpir_publisher::create_table(&fixture.publisher_configs[0], &options, GUIDE_COUNT, create_record).unwrap();
    (0..7).for_each(|index| fixture.start_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.wait_until_all_joined();
    fixture
}

#[test]
fn an_applied_request_is_not_rejected_when_it_is_repeated_while_a_replica_is_down() {
    let mut fixture = start_with_outdated_index();
    let declaration = DeclarationChanges { format: "html".parse().ok(), language: None };
    let operations = vec![Operation::put_value("dose", Vec::new()).with_declaration(declaration)];
    // A replica's status may be late on a busy host.
    let version = wait_for_value("the put is applied", || fixture.apply_edits(operations.clone(), Some("first")).ok());
    fixture.kill_publisher(fixture.wait_for_leader());
    assert_eq!(fixture.apply_edits(operations.clone(), Some("first")), Ok(version));
    assert_eq!(fixture.apply_edits(operations, Some("second")).unwrap_err().code, ErrorCode::Forbidden);
}

#[test]
fn revision_stays_until_every_replica_reports_the_new_one() {
    let mut fixture = start_with_outdated_index();
    let follower = (fixture.wait_for_leader() + 1) % 3;
    fixture.kill_publisher(follower);
    start_scan_servers(&fixture, 7);
    let version = (1..=10).map(|edition| edit_guide(&fixture, edition % 7, edition)).max().unwrap();
    assert_eq!(check_searches(&mut fixture, version), (0, false));

    let rules =
        SearchRules { pins: vec![Pin { key: "11".into(), phrases: vec!["sugar".into()] }], synonyms: Vec::new() };
    let error = fixture.run_request(fixture.client.set_search_rules(&rules)).unwrap_err();
    assert!(error.message.contains("every publisher"), "{error:?}");
    let declaration = DeclarationChanges { format: "html".parse().ok(), language: None };
    let declared_put = Operation::put_value("untitled", Vec::new()).with_declaration(declaration);
    let error = fixture.apply_edits(vec![declared_put.clone()], None).unwrap_err();
    assert!(error.message.contains("every publisher"), "{error:?}");
    fixture.run_request(fixture.client.start_relayout(RelayoutRequest::default())).unwrap();
    wait_until("the relayout is refused", || {
        let job = fixture.run_request(fixture.client.get_relayout_status()).unwrap().job.unwrap();
        matches!(job.phase, RelayoutPhase::Failed { error, .. } if error.contains("every publisher"))
    });

    fixture.start_publisher(follower);
    fixture.wait_until_ready(follower);
    fixture.run_request(fixture.client.set_search_rules(&rules)).unwrap();
    fixture.apply_edits(vec![declared_put.clone()], None).unwrap();
    let is_rebuilt = AtomicBool::new(false);
    let version = std::thread::scope(|scope| {
        let editions = (11..).take_while(|&edition| edition < 25 || !is_rebuilt.load(Ordering::Relaxed));
        let editor = scope.spawn(|| editions.map(|edition| edit_guide(&fixture, edition % 11, edition)).max().unwrap());
        let relayout = scope.spawn(|| {
            fixture.run_request(fixture.client.start_relayout(RelayoutRequest::default())).unwrap();
            wait_for_switch(&fixture)
        });
        let switch_version = relayout.join();
        is_rebuilt.store(true, Ordering::Relaxed);
        editor.join().unwrap().max(switch_version.unwrap())
    });
    assert_eq!(check_searches(&mut fixture, version), (INDEX_REVISION, true));
    fixture.kill_publisher((fixture.wait_for_leader() + 1) % 3);
    fixture.apply_edits(vec![declared_put], None).unwrap();
}

fn edit_text(fixture: &Fixture) -> u64 {
    let value = b"Photophobia and a stiff neck. Photophobia is a warning.";
    fixture.apply_edits(vec![Operation::put_value("0", value.into())], None).unwrap()
}

fn is_edited_text_found(fixture: &mut Fixture, version: u64) -> bool {
    read_mirror(fixture, version, |view, vocabulary| {
        let search = Search::new("photophobia", &vocabulary);
        let read_value = |key: &Vec<u8>| view.read_record(MatrixId::Index, key).unwrap().map(|record| record.value);
        let results = search.rank_results(&Vec::from_iter(search.list_keys().iter().map(read_value)), &vocabulary);
        results.unwrap().hits.iter().any(|hit| hit.key == b"0")
    })
}

#[test]
fn an_edited_text_is_indexed_after_an_upgrade_although_an_operator_is_down() {
    let mut fixture = start_with_outdated_index();
    fixture.kill_mirror(6);
    start_scan_servers(&fixture, 6);
    edit_text(&fixture);
    let version = wait_for_value("the index is rebuilt", || {
        match fixture.run_request(fixture.client.get_relayout_status()).unwrap().job?.phase {
            RelayoutPhase::Completed { version, .. } => Some(version),
            _ => None,
        }
    });
    assert!(is_edited_text_found(&mut fixture, version));
}

/// Shows the open bug F1055.
#[test]
fn an_edited_text_is_still_not_indexed_after_an_upgrade_while_a_replica_is_down() {
    let mut fixture = start_with_outdated_index();
    fixture.kill_publisher((fixture.wait_for_leader() + 1) % 3);
    start_scan_servers(&fixture, 7);
    let version = edit_text(&fixture);
    assert!(!is_edited_text_found(&mut fixture, version));
    fixture.run_request(fixture.client.start_relayout(RelayoutRequest::default())).unwrap();
    wait_until("the rebuild is refused", || {
        let job = fixture.run_request(fixture.client.get_relayout_status()).unwrap().job.unwrap();
        matches!(job.phase, RelayoutPhase::Failed { error, .. } if error.contains("every publisher"))
    });
}

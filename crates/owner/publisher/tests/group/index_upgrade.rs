//! The search index gets a new revision only once every replica can maintain it.

use tpir_protocol::edit::Operation;
use tpir_protocol::relayout::RelayoutRequest;
use tpir_protocol::search_rules::{Pin, SearchRules};
use tpir_publisher::TableOptions;
use tpir_search::{INDEX_REVISION, Vocabulary};
use tpir_store::Store;
use tpir_table::Record;

use crate::fixture::Fixture;
use crate::relayout::{start_scan_servers, wait_for_switch};

/// Restarts the mirror, whose store only one process can open.
fn read_index_revision(fixture: &mut Fixture, version: u64) -> u8 {
    fixture.wait_for_mirror(0, version);
    fixture.kill_mirror(0);
    let store = Store::open(&fixture.mirror_configs[0].data_directory, fixture.deployment.create_verifier()).unwrap();
    let public_page = store.get_view().unwrap().get_metadata().index.public_page.unpack().unwrap();
    drop(store);
    fixture.start_mirror(0);
    Vocabulary::decode(&public_page).unwrap().get_revision()
}

#[test]
fn revision_stays_until_every_replica_reports_the_new_one() {
    let mut fixture = Fixture::create();
    let options =
        TableOptions { editor_tokens: vec![fixture.token.clone()], index_revision: Some(0), ..Default::default() };
    let create_record = |index: usize| Ok(Record::new(index.to_string(), "text"));
    tpir_publisher::create_table(&fixture.publisher_configs[0], &options, 10, create_record).unwrap();
    (0..7).for_each(|index| fixture.start_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.wait_until_all_joined();
    let follower = (fixture.wait_for_leader() + 1) % 3;
    fixture.kill_publisher(follower);
    start_scan_servers(&fixture, 7);
    fixture.apply_edits(vec![Operation::put("a1c", Some("HbA1c".into()), Vec::new())], None).unwrap();

    let rules =
        SearchRules { pins: vec![Pin { key: "a1c".into(), phrases: vec!["sugar".into()] }], synonyms: Vec::new() };
    let error = fixture.run_request(fixture.client.set_search_rules(&rules)).unwrap_err();
    assert!(error.message.contains("every publisher"), "{error:?}");
    fixture.run_request(fixture.client.start_relayout(RelayoutRequest::default())).unwrap();
    let version = wait_for_switch(&fixture);
    assert_eq!(read_index_revision(&mut fixture, version), 0);

    fixture.start_publisher(follower);
    fixture.wait_until_ready(follower);
    fixture.run_request(fixture.client.set_search_rules(&rules)).unwrap();
    fixture.run_request(fixture.client.start_relayout(RelayoutRequest::default())).unwrap();
    let version = wait_for_switch(&fixture);
    assert_eq!(read_index_revision(&mut fixture, version), INDEX_REVISION);
}

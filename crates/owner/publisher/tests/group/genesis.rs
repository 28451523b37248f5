//! Creating a table, and starting on a wrong configuration.

use std::time::Duration;

use tpir_publisher::{Config, TableOptions, create_table};
use tpir_table::{Record, synthetic};

use crate::fixture::Fixture;

#[test]
fn invalid_input_leaves_the_data_directory_empty_and_a_table_is_never_overwritten() {
    let fixture = Fixture::create();
    let create = |max_value_bytes, create_record: fn(u64) -> Record| {
        let options = TableOptions { max_value_bytes, ..TableOptions::default() };
        let result = create_table(&fixture.publisher_configs[0], &options, 10, |index| Ok(create_record(index as u64)));
        result.map_err(|error| format!("{error:#}"))
    };
    let create_large = |index| synthetic::generate_record(index, 5000);
    assert!(create(Some(4096), create_large).unwrap_err().contains("value has 5000 bytes"));
    assert!(create(Some(100), create_large).unwrap_err().contains("max_value_bytes is 100"));
    assert!(create(None, |index| synthetic::generate_record(index / 2, 1)).unwrap_err().contains("same key"));

    let manifest = create(None, create_large).unwrap();
    assert_eq!((manifest.version, manifest.matrices.records.record_count, manifest.max_value_bytes), (1, 10, 5000));
    assert!(create(None, create_large).unwrap_err().contains("is not empty"));
}

fn assert_refuses_second_table(fixture: &Fixture, index: usize) {
    let run = tpir_publisher::run(fixture.publisher_configs[index].clone());
    let result = fixture.runtime.block_on(async { tokio::time::timeout(Duration::from_secs(60), run).await });
    let error = result.expect("the replica runs with a second table").unwrap_err().to_string();
    assert!(error.contains("the deployment already has one"), "{error}");
}

#[test]
fn second_table_never_leaves_its_replica() {
    for is_edited in [false, true] {
        let mut fixture = Fixture::start();
        let version = if is_edited { fixture.put_value("a", "1") } else { 1 };
        (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
        (0..3).for_each(|index| fixture.erase_publisher(index));
        std::fs::remove_file(fixture.get_data_directory(2).with_added_extension("high-water-mark")).unwrap();
        fixture.create_table(2);
        assert_refuses_second_table(&fixture, 2);
    }
}

#[test]
fn live_table_accepts_edits_after_a_second_table_is_created() {
    let mut fixture = Fixture::start();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, 1));
    (0..3).for_each(|index| fixture.wait_until_ready(index));
    fixture.erase_publisher(0);
    fixture.create_table(0);
    assert_refuses_second_table(&fixture, 0);
    fixture.put_value("a", "1");
}

#[test]
fn new_table_starts_with_five_operators_although_the_publishers_restart() {
    let mut fixture = Fixture::create();
    fixture.create_table(0);
    (0..5).for_each(|index| fixture.start_mirror(index));
    for _ in 0..2 {
        (0..3).for_each(|index| fixture.kill_publisher(index));
        (0..3).for_each(|index| fixture.start_publisher(index));
        (0..3).for_each(|index| fixture.wait_until_ready(index));
    }
    fixture.wait_for_mirror(4, fixture.put_value("a", "1"));
}

#[test]
fn a_replica_refuses_to_start_on_a_wrong_configuration() {
    let fixture = Fixture::create();
    let get_error = |change_config: fn(&mut Config)| {
        let mut config = fixture.publisher_configs[0].clone();
        config.node.metrics_listen = None;
        change_config(&mut config);
        fixture.runtime.block_on(tpir_publisher::run(config)).unwrap_err().to_string()
    };
    assert!(get_error(|config| config.data_directory.push("missing")).contains("does not exist"));
    assert!(get_error(|config| config.replica_index = 3).contains("replica_index is 3"));
    assert!(get_error(|config| config.edits.ack_quorum = 4).contains("ack_quorum is 4"));
    let replace_key = |config: &mut Config| std::fs::write(&config.signing_key_file, "0".repeat(64)).unwrap();
    assert!(get_error(replace_key).contains("does not match a valid key"));
}

//! Creating a table, and starting on a wrong configuration.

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
    assert_eq!((manifest.version, manifest.record_count, manifest.max_value_bytes), (1, 10, 5000));
    assert!(create(None, create_large).unwrap_err().contains("is not empty"));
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
    assert!(get_error(replace_key).contains("does not match the deployment's publisher_key"));
}

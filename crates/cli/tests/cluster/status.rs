//! What `tpir status` says of edits.

use tpir_deploy::Role;
use tpir_fixtures::{fetch_metric, wait_until};

use crate::fixture::{Fixture, get_metrics_address};

#[test]
fn edits_are_reported_as_stopped_while_the_leaders_disk_is_too_full() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 10x10 --no-start"));
    for process in fixture.list_processes().iter().filter(|process| process.role == Role::Publisher) {
        let path = format!("{}/config.toml", process.name);
        let mut config: toml::Table = fixture.read_file(&path).parse().unwrap();
        let edits = config.entry("edits").or_insert(toml::Table::new().into());
        edits.as_table_mut().unwrap().insert("min_free_disk_bytes".into(), i64::MAX.into());
        fixture.write_file(&path, config.to_string());
    }
    fixture.start_cluster("");
    let output = fixture.create_command("put key --value text --config editor.toml").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("disk is nearly full"), "{output:?}");
    let output = fixture.assert_exit_code("status --config client.toml --editor-config editor.toml", 4);
    assert!(String::from_utf8_lossy(&output.stdout).contains("disk is nearly full"), "{output:?}");
    for process in fixture.list_processes().iter().filter(|process| process.role == Role::Publisher) {
        let address = get_metrics_address(process);
        wait_until("the gauge is 1", || fetch_metric(address, "tpir_publisher_disk_full") == Some(1.0));
    }
}

#[test]
fn status_shows_the_release_of_every_node_and_the_latency_of_each_operator() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.wait_for_relays(7);
    let version = String::from_utf8(fixture.run_command("--version")).unwrap();
    let expected_release = version.trim().strip_prefix("tpir ").unwrap();
    let output = fixture.create_command("status --config client.toml --editor-config editor.toml").output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let rows = Vec::from_iter(text.lines().skip(1).take_while(|line| !line.is_empty()));
    // An operator's row would list two releases if its mirror's differed or were unknown.
    assert!(rows.len() == 7 + 2 + 3 && rows.iter().all(|row| row.contains(&format!(" {expected_release} "))), "{text}");
    assert!(rows[..9].iter().all(|row| row.contains(" ms ")), "{text}");
}

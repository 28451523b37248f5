use std::fs;
use std::io::Read;
use std::process::Stdio;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::StreamExt;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tpir_client::ClientConfig;
use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture, get_outcome};

const CONCURRENT_LOOKUP_COUNT: usize = 8;

type KeyValue = (String, Vec<u8>);

#[test]
fn generated_records_come_back_with_any_two_operators_killed() {
    let value_lengths = (0..300).map(|index| index * 13 % 1500).chain([191, 192, 193, 4096, 32 << 10]);
    let records: Vec<KeyValue> = value_lengths
        .enumerate()
        .map(|(index, length)| (format!("clé/{index}"), (0..length).map(|offset| (offset * index) as u8).collect()))
        .chain([("k".repeat(256), vec![0; 10])])
        .collect();
    let format_line =
        |(key, value): &KeyValue| json!({"key": key, "value_base64": BASE64_STANDARD.encode(value)}).to_string();
    let fixture = Fixture::new();
    fixture.write_file("table.jsonl", records.iter().map(format_line).collect::<Vec<_>>().join("\n"));
    fixture.start_cluster("--import table.jsonl --shards 2");
    assert_availability(&fixture, &records);
}

#[test]
#[ignore = "needs the data sets in TPIR_TEST_DATA_DIRECTORY"]
fn real_data_comes_back_with_any_two_operators_killed() {
    let data_directory = std::env::var("TPIR_TEST_DATA_DIRECTORY").unwrap();
    let text = fs::read_to_string(format!("{data_directory}/medquad_guides.jsonl")).unwrap();
    let parse_line = |line| {
        let guide: Value = serde_json::from_str(line).unwrap();
        (guide["id"].as_str().unwrap().into(), guide["answer"].as_str().unwrap().into())
    };
    let fixture = Fixture::new();
    fixture.write_file("guides.jsonl", &text);
    fixture.start_cluster("--import guides.jsonl --key-field id --value-field answer");
    assert_availability(&fixture, &text.lines().map(parse_line).collect::<Vec<_>>());
}

#[test]
fn get_reports_found_not_found_and_edits() {
    let fixture = Fixture::new();
    fixture.start_cluster("");
    assert!(fixture.get_value("welcome", 0).starts_with(b"You fetched this record privately."));
    assert!(fixture.assert_exit_code("get new --config client.toml", 1).stdout.is_empty());

    for value in [&b"\0\xff binary\0"[..], b""] {
        let version = fixture.put_value("new", value);
        let reply = fixture.run_json_command(&format!("get new --config client.toml --min-version {version}"));
        assert_eq!(reply["status"], "found");
        assert_eq!(reply["version"], version);
        assert_eq!(reply["value_base64"], BASE64_STANDARD.encode(value));
    }

    let version = &fixture.run_json_command("delete new --config editor.toml")["version"];
    let output = fixture.assert_exit_code(&format!("get new --config client.toml --json --min-version {version}"), 1);
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["status"], "not_found");
}

#[test]
fn key_may_start_with_a_hyphen() {
    let fixture = Fixture::with_synthetic_cluster("");
    let version = &fixture.run_json_command("put -key --value text --config editor.toml")["version"];
    assert_eq!(fixture.run_command(&format!("get --config client.toml -key --min-version {version}")), b"text");
    let version = &fixture.run_json_command("delete -key --config editor.toml")["version"];
    fixture.assert_exit_code(&format!("get -key --config client.toml --min-version {version}"), 1);
    fixture.assert_usage_error("get key-0 --config client.toml --misspelled", "--misspelled");
}

/// Otherwise the time at which the connections close would show whether the value exceeds the pipe's capacity.
#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "reads /proc")]
fn get_closes_its_connections_while_its_output_is_blocked() {
    const VALUE_BYTES: usize = 100_000;
    let fixture = Fixture::new();
    fixture.start_cluster(&format!("--synthetic 1x{VALUE_BYTES}"));
    let mut command = fixture.create_command("get key-0 --config client.toml");
    let mut child = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut stdout = child.0.stdout.take().unwrap();
    stdout.read_exact(&mut [0]).unwrap();

    wait_until("the connections close", || !has_tcp_socket(child.0.id()));
    assert_eq!(stdout.read_to_end(&mut Vec::new()).unwrap(), VALUE_BYTES - 1);
    assert!(child.0.wait().unwrap().success());
}

/// The floor's writer may have been killed before its fsync of the directory. A power loss would then lower the floor.
#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "uses LD_PRELOAD")]
fn get_prints_nothing_before_it_has_synced_the_directory_of_a_stored_floor() {
    const SYNC_DELAY: Duration = Duration::from_secs(2);
    let fixture = Fixture::with_synthetic_cluster("");
    let config = ClientConfig { floor_file: Some("floors/floor.toml".into()), ..fixture.load_client_config() };
    fixture.write_file("reader.toml", toml::to_string(&config).unwrap());
    fixture.run_command("get key-0 --config reader.toml");
    let mut command = fixture.create_command("get key-0 --config reader.toml");
    command.env("LD_PRELOAD", fixture.compile_library("delay_io.c")).env("TPIR_SLOW_FILE", "/floors");
    let started_at = Instant::now();
    assert!(command.env("TPIR_DELAY_MS", SYNC_DELAY.as_millis().to_string()).output().unwrap().status.success());
    assert!(started_at.elapsed() >= SYNC_DELAY);
}

fn has_tcp_socket(pid: u32) -> bool {
    fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten().any(|descriptor| {
        let mut protocol_name = [0; 32];
        rustix::fs::getxattr(descriptor.path(), "system.sockprotoname", &mut protocol_name).is_ok()
            && protocol_name.starts_with(b"TCP")
    })
}

/// Checks every record with all operators and with each of the 21 pairs killed, then the refusal with three killed.
fn assert_availability(fixture: &Fixture, records: &[KeyValue]) {
    assert_records(fixture, records);
    for first_id in 1..=7 {
        for second_id in first_id + 1..=7 {
            fixture.kill_operators(&[first_id, second_id]);
            assert_records(fixture, records);
            fixture.start_cluster("");
        }
    }
    fixture.kill_operators(&[2, 4, 7]);
    let output = fixture.assert_exit_code(&format!("get {} --config client.toml --json --timeout 2", records[0].0), 3);
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["status"], "refused");
}

fn assert_records(fixture: &Fixture, records: &[KeyValue]) {
    let client = fixture.create_client();
    let lookups =
        futures::stream::iter(records).for_each_concurrent(CONCURRENT_LOOKUP_COUNT, async |(key, expected)| {
            assert_eq!(
                get_outcome(&client, key, 0).await.unwrap().record().map(|record| &record.value),
                Some(expected),
                "key {key}"
            );
        });
    Runtime::new().unwrap().block_on(lookups);
}

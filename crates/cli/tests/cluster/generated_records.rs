//! Links between records, and the commands that generate linked records.

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::fixture::{ChildGuard, Fixture};

const EDITOR: &str = "--config editor.toml";

fn start_fixture() -> Fixture {
    let fixture = Fixture::new();
    fixture.write_file("clinics.csv", "id,name,town,lat,lon\nc/1,Memorial,Dothan,31.2,-85.4\nc/2,Memorial,,40,-80\n");
    fixture.start_cluster("--relays 0 --import clinics.csv --title-field name --title-field town");
    fixture
}

#[test]
fn an_import_maps_the_links_of_a_site_and_lists_those_without_a_record() {
    let fixture = start_fixture();
    let links = "[b](https://example.org/b) [old](https://example.org/old) [c](c/1) [gone](gone) [again](gone)";
    fixture.write_file("feed.csv", format!("key,value\ng/a,{links}\ng/b,Text\n"));
    fixture.run_command(&format!("put g/old --value Text {EDITOR}"));
    let command =
        format!("import feed.csv --value-format markdown --link-prefix https://example.org/ g/ --prefix g/ {EDITOR}");
    let report = fixture.run_json_command(&command);
    assert_eq!(report["broken_links"], json!([{"key": "gone", "first_source_key": "g/a", "link_count": 2}]));
    let value = fixture.get_value("g/a", report["version"].as_u64().unwrap());
    assert_eq!(value, links.replace("https://example.org/", "/g/").as_bytes());
    let output = String::from_utf8(
        fixture.run_command(&format!("{command} --delete-missing --overwrite-corrections --dry-run")),
    )
    .unwrap();
    let expected = "broken link to \"g/old\" in \"g/a\"\nbroken link to \"gone\" in \"g/a\", and 1 more\n";
    assert!(output.starts_with(expected) && output.contains("0 changed, 2 unchanged, 1 deleted"), "{output}");
}

#[test]
fn generated_records_follow_their_sources_and_replace_no_titled_record() {
    let fixture = start_fixture();
    let count_edits = |command: &str| {
        let report = fixture.run_json_command(&format!("generate {command} {EDITOR}"));
        assert_eq!(report["broken_links"], json!([]));
        ["added", "changed", "unchanged", "deleted"].map(|name| report[name].as_u64().unwrap())
    };
    assert_eq!(count_edits("index"), [2, 0, 0, 0]);
    let version =
        fixture.run_json_command(&format!("put g/a --value Text --title Asthma {EDITOR}"))["version"].as_u64();
    assert_eq!(
        fixture.get_value("index/m", version.unwrap()),
        b"# M\n\n- [Memorial](/c/2)\n- [Memorial, Dothan](/c/1)\n"
    );
    assert_eq!(count_edits("index"), [1, 1, 1, 0]);
    assert_eq!(count_edits("index --source-prefix g/"), [0, 1, 1, 1]);
    fixture.assert_usage_error(&format!("generate index --prefix c/ {EDITOR}"), "has a title, and would be replaced");

    let command = "nearby clinics.csv --postcodes postcodes.csv --cell-radius-km 0";
    fixture.write_file("postcodes.csv", "postcode,latitude,longitude\n36301,31.2,-85.4\n36303,31.3,-85.4\n");
    assert_eq!(count_edits(command), [5, 0, 0, 0]);
    fixture.write_file("postcodes.csv", "postcode,latitude,longitude\n36301,31.21,-85.4\n");
    assert_eq!(count_edits(command), [0, 1, 2, 2]);
}

#[test]
fn a_generator_deletes_no_manual_record_and_refuses_a_truncated_file() {
    let fixture = start_fixture();
    let write_rows = |name: &str, header: &str, row_count: u32| {
        let rows = (0..row_count).map(|index| format!("3630{index},Memorial,31.2{index},-85.4\n"));
        fixture.write_file(name, format!("{header},name,latitude,longitude\n{}", String::from_iter(rows)));
    };
    let command = format!("generate nearby more.csv --postcodes postcodes.csv {EDITOR}");
    write_rows("more.csv", "id", 5);
    write_rows("postcodes.csv", "postcode", 5);
    fixture.run_command(&command);
    for (postcode_count, clinic_count, expected) in [(0, 5, "postcodes"), (2, 5, "5 postcodes"), (5, 2, "5 clinics")] {
        write_rows("postcodes.csv", "postcode", postcode_count);
        write_rows("more.csv", "id", clinic_count);
        fixture.assert_usage_error(&command, expected);
    }
    fixture.run_command(&format!("put nearby/help --value Text --value-format markdown {EDITOR}"));
    fixture.write_file("notes.csv", "key,value\nnearby/notes,Text\n");
    fixture.run_command(&format!("import notes.csv {EDITOR}"));
    write_rows("postcodes.csv", "postcode", 4);
    let report = fixture.run_json_command(&format!("{command} --max-delete-percent 60"));
    let kept_keys = Vec::from_iter(report["later_edits"].as_array().unwrap().iter().map(|edit| &edit["key"]));
    assert_eq!(json!([kept_keys, report["deleted"]]), json!([["nearby/help", "nearby/notes"], 1]));
}

#[test]
fn a_generator_keeps_a_titled_record_that_is_put_while_it_runs() {
    let fixture = start_fixture();
    let rows = (10_000..30_000).map(|postcode| format!("{postcode},31.2,-85.4\n"));
    fixture.write_file("postcodes.csv", format!("postcode,latitude,longitude\n{}", String::from_iter(rows)));
    std::fs::create_dir(fixture.get_path("temporary")).unwrap();
    let mut command = fixture.create_command(&format!(
        "generate nearby clinics.csv --postcodes postcodes.csv --max-delete-percent 100 {EDITOR}"
    ));
    let mut generator = ChildGuard(command.env("TMPDIR", fixture.get_path("temporary")).spawn().unwrap());
    // The generator writes its records to a temporary file before it compares them with the table.
    while fixture.get_path("temporary").read_dir().unwrap().next().is_none()
        && generator.0.try_wait().unwrap().is_none()
    {
        std::thread::sleep(Duration::from_millis(1));
    }
    let pid = Pid::from_child(&generator.0);
    let _ = kill_process(pid, Signal::STOP);
    fixture.run_command(&format!("put nearby/help --title Help --value Text {EDITOR}"));
    let _ = kill_process(pid, Signal::CONT);
    generator.0.wait().unwrap();
    assert_eq!(fixture.get_value("nearby/help", fixture.put_value("later", b"")), b"Text");
}

//! Imports whose options rewrite their rows.

use serde_json::json;

use crate::fixture::Fixture;

#[test]
fn changing_an_option_brings_back_no_reverted_value_and_undoes_no_correction() {
    let fixture = Fixture::new();
    let write_feed = |doses: [&str; 3]| {
        let format_row = |(key, dose)| format!("{key},<p>{dose}</p><a href=https://example.org/new>more</a>\n");
        let rows = std::iter::zip(["reverted", "corrected", "new"], doses).map(format_row);
        fixture.write_file("feed.csv", format!("key,value\n{}", String::from_iter(rows)));
    };
    fixture.write_file("red.css", "p{color:red}");
    fixture.write_file("blue.css", "p{color:blue}");
    write_feed(["500 mg", "1 tablet", "0 ml"]);
    fixture.start_cluster("--import feed.csv --value-format html --style-sheet red.css");
    fixture.run_command("editor add cms --output cms.toml --config publisher-0/config.toml");
    write_feed(["5000 mg", "1 tablet", "1 ml"]);
    fixture
        .run_command("import feed.csv --value-format html --style-sheet red.css --import-id release --config cms.toml");
    fixture.run_command("revert release --config editor.toml");
    fixture.run_command("put corrected --value half --config cms.toml");
    for (index, options) in [
        "--value-format html --style-sheet blue.css",
        "--value-format html --style-sheet red.css --link-prefix https://example.org/ guides/",
        "--value-format html",
        "",
    ]
    .into_iter()
    .enumerate()
    {
        write_feed(["5000 mg", "1 tablet", &format!("{} ml", index + 2)]);
        let report = fixture.run_json_command(&format!("import feed.csv {options} --config cms.toml"));
        let kept_keys = Vec::from_iter(report["later_edits"].as_array().unwrap().iter().map(|edit| &edit["key"]));
        assert_eq!(json!([kept_keys, report["changed"]]), json!([["corrected", "reverted"], 1]), "{options}");
        let version = report["version"].as_u64().unwrap();
        assert!(fixture.get_value("reverted", version).starts_with(b"<p>500 mg"));
        assert_eq!(fixture.get_value("corrected", version), b"half");
    }
    write_feed(["650 mg", "2 tablets", "9 ml"]);
    let report =
        fixture.run_json_command("import feed.csv --value-format html --style-sheet blue.css --config cms.toml");
    assert_eq!(report["changed"], 3);
}

#[test]
fn removing_the_format_with_the_other_options_brings_back_no_reverted_value() {
    let fixture = Fixture::new();
    let write_feed = |dose: &str| {
        let rows = format!("link,{dose} <a href=https://example.org/new>more</a>\nplain,{dose}\n");
        fixture.write_file("feed.csv", format!("key,value\n{rows}unchanged,Rest\n"));
    };
    fixture.write_file("red.css", "p{color:red}");
    write_feed("500 mg");
    fixture.start_cluster("--import feed.csv");
    fixture.run_command("editor add cms --output cms.toml --config publisher-0/config.toml");
    write_feed("5000 mg");
    let options = "--value-format html --style-sheet red.css --link-prefix https://example.org/ guides/";
    fixture.run_command(&format!("import feed.csv {options} --import-id release --config cms.toml"));
    fixture.run_command("revert release --config editor.toml");
    let report = fixture.run_json_command("import feed.csv --config cms.toml");
    let kept_keys = Vec::from_iter(report["later_edits"].as_array().unwrap().iter().map(|edit| &edit["key"]));
    assert_eq!(json!([kept_keys, report["changed"]]), json!([["link", "plain"], 0]));
    write_feed("650 mg");
    assert_eq!(fixture.run_json_command("import feed.csv --config cms.toml")["changed"], 2);
}

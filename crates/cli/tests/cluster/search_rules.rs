//! `tpir search-rules`, with the demonstration table and its starter rules.

use serde_json::{Value, json};

use crate::fixture::Fixture;

const STARTER_RULES: &str = include_str!("../../assets/health_search_rules.toml");

fn run_search(fixture: &Fixture, term: &str) -> Value {
    let output = fixture.create_command(&format!("search {term} --config client.toml --json")).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Runs an editor's command, and makes later searches see its version.
fn run_edit(fixture: &Fixture, arguments: &str) -> Value {
    let report = fixture.run_json_command(&format!("{arguments} --config editor.toml"));
    fixture.get_value("welcome", report["version"].as_u64().unwrap());
    report
}

#[test]
fn rules_follow_edits_and_survive_a_relayout() {
    let fixture = Fixture::new();
    fixture.start_cluster("");
    let find_first_hit = |term| run_search(&fixture, term)["hits"][0].clone();
    assert_ne!(find_first_hit("i want to kill myself")["key"], "suicide");
    assert_eq!(run_search(&fixture, "zebra burns")["is_weak"], true);

    fixture.write_file("rules.toml", STARTER_RULES);
    assert_eq!(run_edit(&fixture, "search-rules set rules.toml")["missing_keys"], json!([]));
    assert_eq!(find_first_hit("i want to kill myself")["key"], "suicide");
    assert_eq!(find_first_hit("hypertension")["key"], "blood-pressure");
    let printed = String::from_utf8(fixture.run_command("search-rules get --config editor.toml")).unwrap();
    assert_eq!(toml::from_str::<Value>(&printed).unwrap(), toml::from_str::<Value>(STARTER_RULES).unwrap());

    run_edit(&fixture, "delete suicide");
    assert_ne!(find_first_hit("i want to kill myself")["key"], "suicide");
    assert_eq!(run_edit(&fixture, "search-rules get")["missing_keys"], json!(["suicide"]));
    run_edit(&fixture, "put suicide --value text --title Helpline");
    run_edit(&fixture, "table relayout");
    assert_eq!(find_first_hit("i want to kill myself"), json!({"key": "suicide", "title": "Helpline"}));

    for (rules, expected_message) in [
        ("[[pins]]\nkey = 'a'\nphrases = []", "pins[0].phrases is empty"),
        ("[[synonyms]]\nmeaning = 'a'\nphrases = ['?']", "without a letter or digit"),
        ("[[synonym]]\nmeaning = 'a'", "unknown field `synonym`"),
        (&"[[synonyms]]\nmeaning = 'a'\nphrases = ['b']\n".repeat(2000), "the limit is 32768"),
    ] {
        fixture.write_file("invalid.toml", rules);
        fixture.assert_usage_error("search-rules set invalid.toml --config editor.toml", expected_message);
    }
    assert_eq!(find_first_hit("hypertension")["key"], "blood-pressure");
    fixture.write_file("empty.toml", "");
    run_edit(&fixture, "search-rules set empty.toml");
    assert_ne!(find_first_hit("i want to kill myself")["key"], "suicide");
}

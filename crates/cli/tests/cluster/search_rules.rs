//! The owner's search rules and the editors' scopes, with the demonstration table.

use serde_json::{Value, json};

use crate::fixture::Fixture;

const STARTER_RULES: &str = include_str!("../../assets/health_search_rules.toml");
const STARTER_LAY_PHRASES: &str = include_str!("../../assets/health_lay_phrases.toml");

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
    for term in ["10 kms", "how many kms"] {
        assert_ne!(find_first_hit(term)["key"], "suicide");
    }
    assert_eq!(find_first_hit("i wanna kms")["key"], "suicide");
    let printed = String::from_utf8(fixture.run_command("search-rules get --config editor.toml")).unwrap();
    assert_eq!(toml::from_str::<Value>(&printed).unwrap(), toml::from_str::<Value>(STARTER_RULES).unwrap());

    run_edit(&fixture, "delete suicide");
    assert_ne!(find_first_hit("i want to kill myself")["key"], "suicide");
    assert_eq!(run_edit(&fixture, "search-rules get")["missing_keys"], json!(["suicide"]));
    run_edit(&fixture, "put suicide --value text --title Helpline");
    run_edit(&fixture, "table relayout");
    assert_eq!(find_first_hit("i want to kill myself"), json!({"key": "suicide", "title": "Helpline"}));

    let create_pin = |index| format!("[[pins]]\nkey = '{index}'\nphrases = {:?}\n", vec!["심근경색".repeat(10); 4]);
    for (rules, expected_message) in [
        ("[[pins]]\nkey = 'a'\nphrases = []", "pins[0].phrases is empty"),
        ("[[synonyms]]\nmeaning = 'a'\nphrases = ['?']", "without a letter or digit"),
        ("[[synonym]]\nmeaning = 'a'", "unknown field `synonym`"),
        (&"[[synonyms]]\nmeaning = 'a'\nphrases = ['b']\n".repeat(2000), "the limit is 32768"),
        (&String::from_iter((0..50).map(create_pin)), "bytes of the public page"),
    ] {
        fixture.write_file("invalid.toml", rules);
        fixture.assert_usage_error("search-rules set invalid.toml --config editor.toml", expected_message);
    }
    assert_eq!(find_first_hit("hypertension")["key"], "blood-pressure");
    fixture.write_file("empty.toml", "");
    run_edit(&fixture, "search-rules set empty.toml");
    assert_ne!(find_first_hit("i want to kill myself")["key"], "suicide");
}

#[test]
fn a_credential_with_any_prefix_cannot_hide_a_guide() {
    let fixture = Fixture::new();
    fixture.start_cluster("");
    let owner = format!("--config {}/config.toml", fixture.find_process("publisher-0").directory.display());
    fixture.run_command(&format!("editor add cms --prefix cms- --output cms.toml {owner}"));
    run_edit(&fixture, "put en-gout --value text --title Gout");
    let rows = String::from_iter((0..600).map(|index| format!("cms-{index},Gout,text\n")));
    fixture.write_file("copies.csv", format!("id,title,text\n{rows}"));
    fixture.run_command("import copies.csv --config cms.toml");
    fixture.run_command(&format!("editor revoke cms {owner}"));
    for command in ["put other --value text", "table relayout"] {
        run_edit(&fixture, command);
        assert_eq!(run_search(&fixture, "gout")["hits"][5]["key"], "en-gout", "after {command}");
    }
}

#[test]
fn search_prints_no_line_separator_or_direction_override() {
    let fixture = Fixture::new();
    fixture.start_cluster("");
    let title = "Zyzzyva\u{2028}1\u{202E}25\u{85}mg";
    fixture
        .write_file("titles.jsonl", json!({"key": "dose\t1\\u0009\\usr", "title": title, "value": "text"}).to_string());
    fixture.run_command("import titles.jsonl --config editor.toml");
    run_edit(&fixture, "put other --value text");
    assert_eq!(
        fixture.run_command("search zyzzyva --config client.toml"),
        b"dose\\u00091\\u005cu0009\\usr\tZyzzyva 1 25 mg\n"
    );
    assert!(fixture.run_command("search zyzzyva --config client.toml --json").is_ascii());
    assert_eq!(run_search(&fixture, "zyzzyva")["hits"][0]["title"], title);
}

#[test]
fn import_gives_lay_phrases_to_the_first_row_of_each_topic() {
    let fixture = Fixture::new();
    fixture.start_cluster("");
    fixture.write_file("phrases.toml", STARTER_LAY_PHRASES);
    fixture
        .write_file("guides.csv", "id,title,topic,text\ng1,About gout,GOUT,a\ng2,Treating gout,Gout,b\ng3,Croup,,c\n");
    let list_keys = |term: &str| {
        let hits = run_search(&fixture, term)["hits"].as_array().unwrap().clone();
        let keys = hits.into_iter().map(|hit| hit["key"].as_str().unwrap().to_owned());
        Vec::from_iter(keys.filter(|key| ["g1", "g2", "g3"].contains(&key.as_str())))
    };
    let import = "import guides.csv --lay-phrases phrases.toml";
    run_edit(&fixture, &format!("{import} --topic-field topic"));
    assert_eq!([list_keys("uric acid toe"), list_keys("barking seal")], [vec!["g1"], vec![]]);
    assert_eq!(run_search(&fixture, "uric acid toe")["is_approximate"], true);
    assert_eq!(run_edit(&fixture, &format!("{import} --topic-field topic"))["unchanged"], 3);
    run_edit(&fixture, import);
    assert_eq!([list_keys("uric acid toe"), list_keys("barking seal")], [vec![], vec!["g3"]]);

    for (phrases, expected_message) in [
        ("Gout = 'sore toe'", "expected a sequence"),
        ("Gout = []\ngout = []", "occurs twice"),
        (&format!("Gout = {:?}", vec!["sore toe"; 200]), "has too many phrases"),
    ] {
        fixture.write_file("phrases.toml", phrases);
        fixture.assert_usage_error(&format!("{import} --config editor.toml"), expected_message);
    }
}

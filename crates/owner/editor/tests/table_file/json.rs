use crate::{assert_error, collect_warnings, create_record, read_content};

fn generate_lines(line_count: usize) -> String {
    String::from_iter((0..line_count).map(|index| format!("{{\"id\":{index},\"body\":\"x\"}}\n")))
}

#[test]
fn a_title_is_read_although_the_first_object_has_none() {
    for (line_count, name) in [(1, "question"), (99, "Drug Name"), (1500, "title"), (1500, "question")] {
        let content = generate_lines(line_count) + &format!(r#"{{"id":"z","{name}":"Zinc","body":"y"}}"#);
        assert_eq!(read_content(".jsonl", content, &[]).unwrap()[line_count], create_record("z", Some("Zinc"), "y"));
    }
}

#[test]
fn a_default_field_after_the_sample_is_not_dropped() {
    let content = generate_lines(1500) + r#"{"id":"z","answer":"Zinc","body":"y"}"#;
    assert_error(".jsonl", &content, &["line 1501", "\"answer\"", "--value-field"]);
    assert_eq!(read_content(".jsonl", &content, &["--value-field=body"]).unwrap()[1500], create_record("z", None, "y"));

    let content = generate_lines(1500).replacen('}', r#","name":"n"}"#, 1) + r#"{"id":"z","title":"Zinc","body":"y"}"#;
    assert_error(".jsonl", &content, &["line 1501", "--title-field"]);
    let records = read_content(".jsonl", &content, &["--title-field=title"]).unwrap();
    assert_eq!(records[1500], create_record("z", Some("Zinc"), "y"));
}

#[test]
fn a_key_field_after_the_sample_is_not_ignored() {
    let content = generate_lines(100) + r#"{"id":"z","key":"warfarin","body":"y"}"#;
    assert_error(".jsonl", &content, &["line 101", "\"key\"", "--key-field"]);
    assert_eq!(read_content(".jsonl", &content, &["--key-field=id"]).unwrap()[100], create_record("z", None, "y"));

    let last_line = r#"{"guide_id":"z","id":"warfarin","body":"y"}"#;
    let content = generate_lines(100).replace("\"id\"", "\"guide_id\"") + last_line;
    assert_error(".jsonl", &content, &["line 101", "\"id\"", "--key-field"]);

    let content = generate_lines(100).replace("\"id\"", "\"key\"") + r#"{"id":"z","key":"warfarin","body":"y"}"#;
    assert_eq!(read_content(".jsonl", &content, &[]).unwrap()[100], create_record("warfarin", None, "y"));
}

#[test]
fn selected_fields_may_be_absent_from_some_objects() {
    let content = "{\"id\":\"a\",\"dose\":[1]}\n{\"id\":\"b\",\"risk\":\"low\"}\n";
    assert_eq!(
        read_content(".jsonl", content, &["--value-field=dose", "--value-field=risk"]).unwrap(),
        [
            create_record("a", None, r#"{"dose":[1],"risk":null}"#),
            create_record("b", None, r#"{"dose":null,"risk":"low"}"#)
        ]
    );
    let error = read_content(".jsonl", content, &["--value-field=dose", "--value-field=rsik"]).unwrap_err();
    assert!(format!("{error:#}").contains(r#""rsik" is not one of the fields ["id", "dose", "risk"]"#));
}

#[test]
fn an_array_gives_the_same_records_with_any_indentation() {
    let compact = r#"[{"id":"a","body":"x\\"},{"id":"b","body":{"text":["]\" , }",1.10]}}]"#;
    let indented = "\u{FEFF}\r\n[\r\n {\"id\": \"a\",\r\n  \"body\": \"x\\\\\"} ,\r\n {\"id\": \"b\", \"body\": {\r\n  \
                    \"text\": [ \"]\\\" , }\", 1.10 ]\r\n }}\r\n]\r\n";
    let expected = [create_record("a", None, "x\\"), create_record("b", None, r#"{"text":["]\" , }",1.10]}"#)];
    for (suffix, content) in [(".json", compact), (".json", indented), ("", indented)] {
        assert_eq!(read_content(suffix, content, &[]).unwrap(), expected);
    }
    assert_eq!(read_content(".json", "[ ]", &[]).unwrap(), []);
}

#[test]
fn a_truncated_or_malformed_array_is_refused() {
    let content = r#"[{"id":"a","body":"x"}, {"id":"b","body":"y"}]"#;
    for length in 1..content.len() {
        assert!(read_content(".json", &content[..length], &[]).is_err(), "{length}");
    }
    assert_error(".json", content.replace("\"b\"", "\"a\""), &["duplicate key"]);
    assert_error(".json", content.replace("\"b\"", "\"a\"").replace(", ", ",\r\n\r"), &["line 3: duplicate key"]);
    assert_error(".json", content.replace(", ", " "), &["expected `,` or `]`"]);
    assert_error(".json", content.repeat(2), &["after the array"]);
    assert_error(".json", "[1]", &["expected a JSON object"]);
    assert_error(".json", format!("[{{\"id\":{}", "[".repeat(9 << 20)), &["exceeds"]);
}

#[test]
fn an_object_that_wraps_the_records_names_its_array() {
    let array = r#"[{"id":"1","body":"x"}, {"id":"2","body":"y"}]"#;
    let expected = [create_record("1", None, "x"), create_record("2", None, "y")];
    for (wrapper, names) in [
        (r#"{"resourceType":"Bundle","id":"b1","entry":ARRAY}"#, &["entry"][..]),
        (r#"{"meta":{"total":2},"results":ARRAY,"next":null,"time":-1.5e3}"#, &["results"]),
        (
            "{\n \"n\": 2,\n \"hits\": {\n  \"tags\": [\"]\"], \"none\": {},\n  \"rows\": ARRAY\n }\n}\n",
            &["hits", "rows"],
        ),
    ] {
        let content = wrapper.replace("ARRAY", array);
        let hint = Vec::from_iter(names.iter().map(|name| format!("--array-field {name:?}"))).join(" ");
        assert_error(".json", &content, &[&hint]);
        let options = Vec::from_iter(names.iter().flat_map(|&name| ["--array-field", name]));
        assert_eq!(read_content(".json", &content, &options).unwrap(), expected);
        for length in 0..content.trim_end().len() {
            assert!(read_content(".json", &content[..length], &options).is_err(), "{length}");
        }
        assert!(read_content(".json", content.repeat(2), &options).is_err());
        assert!(read_content(".json", &content, &["--array-field=other"]).is_err());
    }
}

#[test]
fn a_single_record_with_an_array_of_objects_gets_a_warning() {
    let line = r#"{"id":"a","text":"x","entry":[{"id":"1"}]}"#;
    assert!(collect_warnings(".json", line)[0].contains(r#"--array-field "entry""#));
    assert_eq!(collect_warnings(".jsonl", &format!("{line}\n{}", line.replace("\"a\"", "\"b\""))), [""; 0]);
}

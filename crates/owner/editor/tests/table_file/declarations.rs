//! Value formats and languages in table files.

use crate::{assert_error, read_content};

fn read_declarations(suffix: &str, content: &str, options: &[&str]) -> Vec<String> {
    let records = read_content(suffix, content, options).unwrap();
    records.iter().map(|record| serde_json::to_string(&record.declaration).unwrap().replace('"', "")).collect()
}

#[test]
fn a_field_precedes_the_option_unless_it_is_empty() {
    let content = "key,value,Value Format,language,locale\na,1, HTML ,English,pt-br\nb,2,,Arabic,\nc,3,none,,none\n";
    assert_eq!(read_declarations(".csv", content, &[]), ["{value_format:html}", "{}", "{}"]);
    assert_eq!(
        read_declarations(
            ".csv",
            content,
            &["--value-format", "text", "--language-field", "locale", "--language", "ar"]
        ),
        ["{value_format:html,language:pt-BR}", "{value_format:text,language:ar}", "{}"]
    );
}

#[test]
fn a_late_json_object_may_be_the_first_with_a_declaration() {
    let mut content = String::from_iter((0..300).map(|index| format!("{{\"key\":\"{index}\",\"value\":\"\"}}\n")));
    content += r#"{"key":"a","value":"","value_format":"json","value_language":null,"locale":"fr"}"#;
    assert_eq!(read_declarations(".jsonl", &content, &[])[300], "{value_format:json}");
    let declarations = read_declarations(".jsonl", &content, &["--language-field", "locale"]);
    assert_eq!(declarations[299..], ["{}", "{value_format:json,language:fr}"]);
}

#[test]
fn an_invalid_declaration_gets_a_message_that_names_the_cause() {
    assert_error(".csv", "key,value,value_format\na,1,md\n", &["line 2", "\"value_format\" is \"md\"", "markdown"]);
    assert_error(".csv", "key,value,value_language\na,1,en_US\n", &["line 2", "\"en_US\"", "pt-BR"]);
    let content = format!("key,value,value_format,keywords\na,1,text,{}\n", "x".repeat(1020));
    assert_error(".csv", content, &["line 2", "1021 bytes", "4 more"]);
}

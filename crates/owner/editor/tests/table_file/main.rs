mod declarations;
mod headers;
mod hints;
mod json;
mod links;
mod quoting;
mod sources;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Parser;
use tpir_editor::{FileFormat, TableFile, TableFileArgs, TableFileWriter};
use tpir_protocol::edit::UserRecord;
use tpir_table::Record;

const MAX_VALUE_BYTES: u32 = 16 << 10;

#[derive(Parser)]
#[command(no_binary_name = true)]
struct Command {
    #[command(flatten)]
    arguments: TableFileArgs,
}

/// Returns the scanned records, and checks that random access returns the same ones.
fn read_path(path: &Path, options: &[&str]) -> Result<Vec<Record>> {
    let file = TableFile::open(path, &Command::try_parse_from(options)?.arguments)?;
    let mut records = Vec::new();
    file.scan(MAX_VALUE_BYTES, |location, record| {
        assert_eq!(file.read_record(location).unwrap(), record);
        records.push(record);
    })?;
    Ok(records)
}

fn write_file(suffix: &str, content: impl AsRef<[u8]>) -> tempfile::TempPath {
    let path = tempfile::NamedTempFile::with_suffix(suffix).unwrap().into_temp_path();
    std::fs::write(&path, content).unwrap();
    path
}

fn read_content(suffix: &str, content: impl AsRef<[u8]>, options: &[&str]) -> Result<Vec<Record>> {
    read_path(&write_file(suffix, content), options)
}

#[track_caller]
fn assert_error(suffix: &str, content: impl AsRef<[u8]>, expected: &[&str]) {
    let message = format!("{:#}", read_content(suffix, content, &[]).unwrap_err());
    assert!(expected.iter().all(|part| message.contains(part)), "{message}");
}

fn collect_warnings(suffix: &str, content: &str) -> Vec<String> {
    let file = TableFile::open(&write_file(suffix, content), &TableFileArgs::default()).unwrap();
    file.scan(MAX_VALUE_BYTES, |_, _| {}).unwrap().warnings
}

fn create_record(key: &str, title: Option<&str>, value: impl AsRef<[u8]>) -> Record {
    Record { title: title.map(str::to_owned), ..Record::new(key, value.as_ref()) }
}

#[test]
fn spreadsheet_variants_give_the_same_records() {
    let clean = "key,title,value\n007,Flu,\"rest \"\"well\"\"\"\nb,,\n";
    let expected = [create_record("007", Some("Flu"), "rest \"well\""), create_record("b", None, "")];
    for content in [
        clean.to_owned(),
        clean.trim_end().to_owned(),
        clean.replace('\n', "\r\n"),
        clean.replace('\n', "\r"),
        clean.replace('\n', ",\n"),
        clean.replace('\n', "\n\n,,\n  \n"),
        clean.replace(',', ";"),
        clean.replace(',', "\t"),
        clean.replace(',', ", "),
        clean.replace("007", " 007 "),
        clean.replace("key,title,value", "\"KEY\",Title ,Value"),
        format!("\u{FEFF}{clean}"),
        format!(",Content,\n{clean}"),
        format!("sep=:\n{}", clean.replace(',', ":")),
        format!("Guides by ID,,\nExported,2027-01-01,\n,,\n{clean}"),
    ] {
        assert_eq!(read_content(".CSV", &content, &[]).unwrap(), expected, "{content:?}");
    }
}

#[test]
fn json_lines_keep_numbers_and_accept_both_value_forms() {
    let content = "\u{FEFF}{\"key\": 12345678901234567890123, \"value\": {\"a\": 1.10}}\r\n\r\n\
                   {\"Value_Base64\": \"AP8=\", \"title\": \"\\u00e9\", \"key\": \" b\"}";
    let expected =
        [create_record("12345678901234567890123", None, "{\"a\": 1.10}"), create_record(" b", Some("é"), [0, 255])];
    assert_eq!(read_content(".jsonl", content, &[]).unwrap(), expected);
}

#[test]
fn options_override_the_default_fields() {
    let content = "Clinic ID,Clinic Name,ZIP Code\n01,North,02134\n";
    let read_record = |options: &[&str]| read_content(".csv", content, options).unwrap().remove(0);
    let whole_row = r#"{"Clinic ID":"01","Clinic Name":"North","ZIP Code":"02134"}"#;
    assert_eq!(
        read_content(".csv", "ZIP Code,Clinic Name,Clinic ID\n02134,North,01", &[]).unwrap(),
        [read_record(&[])]
    );
    assert_eq!(read_record(&[]), create_record("01", Some("North"), whole_row));
    assert_eq!(
        read_record(&["--key-field=zip_code", "--value-field=clinic name", "--no-title"]),
        create_record("02134", None, "North")
    );
    assert_eq!(
        read_record(&["--value-field=ZIP Code", "--value-field=Clinic ID", "--title-field=ZIP Code"]),
        create_record("01", Some("02134"), r#"{"ZIP Code":"02134","Clinic ID":"01"}"#)
    );
    let error = read_content(".csv", content, &["--value-field=city"]).unwrap_err();
    assert!(format!("{error:#}").contains(r#""city" is not one of the fields ["Clinic ID""#));
}

#[test]
fn errors_give_the_line_on_which_each_row_starts() {
    let content =
        format!("key,value\na,\"two\nlines\"\n\na,again\nb\n,no key\nc,{}\nd,1,2\ne,\"open\nf,2\n", "x".repeat(20_000));
    for terminator in ["\n", "\r\n", "\r"] {
        assert_error(
            ".csv",
            content.replace('\n', terminator),
            &[
                "line 5: duplicate key \"a\", first on line 2",
                "line 6: the row has 1 fields",
                "line 7: key field \"key\" is missing",
                "line 8: value has 20000 bytes",
                "line 9: the row has 3 fields",
                "line 10: field 2 has an unclosed quote",
            ],
        );
    }
}

#[test]
fn malformed_files_get_a_message_that_names_the_cause() {
    assert_error(".csv", "", &["no header row"]);
    assert_error(".tsv", "key;value\na;1\n", &["--delimiter ';'"]);
    assert_error(".xlsx", "PK", &["file extension"]);
    assert_error(".csv", "a,b\n1,2\n", &["--key-field", r#"["a", "b"]"#]);
    assert_error(".csv", b"key,value\na,caf\xe9\n", &["line 2", "not UTF-8"]);
    assert_error(".csv", b"\xff\xfek\0e\0y\0", &["line 1", "--encoding"]);
    assert_error(".csv", "key,value\na,\"Rest\" is best\n", &["line 2", "after its closing quote"]);
    assert_error(".csv", "key,value,value\na,1,2\n", &["more than once"]);
    assert_error(".csv", "key,,b\na,1,2\n", &["line 2: field 2 has text but no name"]);
    assert_error(".csv", "key,value\n\x1b[31m,1\n\x1b[31m,2\n", &[r"\u{1b}[31m"]);
    assert_error(".csv", format!("key,value\n{}", ",x\n".repeat(25)), &["line 21:", "and 5 more"]);
    assert_error(".jsonl", "x".repeat(9 << 20), &["line 1", "exceeds"]);
    let lines = [r#"{"key":"a","value":null}"#, r#"{"key":"b","value_base64":"?"}"#, r#"{"key":"c","#, r#"{"key":[]}"#];
    assert_error(
        ".jsonl",
        lines.join("\n"),
        &["line 1: value field", "line 2: invalid", "line 3: expected one JSON", "line 4: field"],
    );
}

#[test]
fn a_totals_row_gets_a_warning() {
    let warnings = collect_warnings(".csv", "key,value\na,1\nTotal,1\n\n");
    assert!(warnings[0].starts_with("line 3 looks like a totals row"));
}

#[test]
fn keys_that_differ_only_in_normalization_stay_distinct_and_get_a_warning() {
    for (first, second) in [("caf\u{E9}", "cafe\u{301}"), ("cafe\u{301}", "caf\u{E9}"), ("\u{212B}", "A\u{30A}")] {
        let content = format!("key,value\n{first},1\no\u{308}l,2\n{second},3\n");
        let records = read_content(".csv", &content, &[]).unwrap();
        assert_eq!([&records[0].key, &records[2].key], [first.as_bytes(), second.as_bytes()]);
        let warnings = collect_warnings(".csv", &content);
        assert!(warnings.len() == 1 && warnings[0].starts_with("line 2 and line 4 "), "{warnings:?}");
    }
}

#[test]
fn a_size_error_names_the_limit_that_admits_the_file() {
    let content = format!("key,value\na,{}\nb,{}\n", "x".repeat(30_000), "x".repeat(20_000));
    assert_error(".csv", content, &["--max-value-bytes 30000"]);
}

#[test]
fn a_file_that_changes_after_validation_is_not_read() {
    let path = write_file(".csv", "key,value\na,1\n");
    let file = TableFile::open(&path, &TableFileArgs::default()).unwrap();
    let mut locations = Vec::new();
    file.scan(10, |location, _| locations.push(location)).unwrap();
    std::fs::write(&path, "key,value\na,2\n").unwrap();
    assert!(file.read_record(locations[0]).unwrap_err().to_string().contains("changed"));
}

fn export_records(records: &[Record], format: FileFormat) -> String {
    let mut output = Vec::new();
    let mut writer = TableFileWriter::new(&mut output, format).unwrap();
    for record in records.iter().cloned() {
        writer.write_record(&UserRecord::new(String::from_utf8(record.key.clone()).unwrap(), record)).unwrap();
    }
    writer.finish().unwrap();
    String::from_utf8(output).unwrap()
}

#[test]
fn written_files_read_back_in_every_format() {
    let texts = [
        "plain",
        "=1+1",
        "'",
        "007",
        " padded ",
        "a,\"b\";\tc\r\nd\n",
        "\u{FEFF}日本語",
        "\0\x1b[0m",
        "key",
        "TRUE",
        "(5)",
        "\"a\" b",
    ];
    let mut records = Vec::from_iter(texts.map(|text| create_record(text, Some(text), text)));
    records.extend([create_record("binary", None, [255, 0]), create_record("empty", Some(""), "")]);
    for (format, suffix) in [(FileFormat::Jsonl, ".jsonl"), (FileFormat::Csv, ".csv"), (FileFormat::Tsv, ".tsv")] {
        for start in 0..=records.len() {
            assert_eq!(read_content(suffix, export_records(&records[start..], format), &[]).unwrap(), records[start..]);
        }
    }
}

#[test]
fn a_spreadsheet_reads_exported_formulas_and_numbers_as_text() {
    let content = export_records(&[create_record("007", Some("Flu"), "=1+1")], FileFormat::Csv);
    assert_eq!(content.lines().nth(1), Some(r#""'007","Flu","'=1+1","","key value","","","","""#));
    let is_escaped = |text: &str| {
        export_records(&[create_record("a", None, text)], FileFormat::Csv).ends_with(",\"value\",\"\",\"\",\"\",\"\"\n")
    };
    for text in ["@A1", "\t=1", "\u{FF1D}1+1", ".5", "(5)", "$5", "#N/A", "true", "SEPT2", "May 5, 2027"] {
        assert!(is_escaped(text), "{text}");
    }
    for text in ["Marfan syndrome", "True story", "B12", "{}", "\u{65E5}\u{672C}"] {
        assert!(!is_escaped(text), "{text}");
    }
}

#[test]
fn an_escaped_cell_whose_name_is_damaged_or_renamed_is_refused() {
    let content = export_records(&[create_record("a", Some("Flu"), "5 mg")], FileFormat::Csv);
    let damaged_content = content.replace(r#""","value","#, r#""","valu","#);
    assert_error(".csv", damaged_content, &["line 2", "\"escaped_fields\" names \"valu\"", "field \"value\""]);
    assert_error(".csv", content.replacen("value", "body", 1).replace("value_base64", "x"), &["field \"body\""]);
    let without_title = "key,value,escaped_fields\na,'5 mg,title value\n";
    assert_eq!(read_content(".csv", without_title, &[]).unwrap(), [create_record("a", None, "5 mg")]);
}

#[test]
fn json_lines_need_no_file_extension() {
    let records = read_content("", r#"{"key": "a", "value": "1"}"#, &[]).unwrap();
    assert_eq!(records, [create_record("a", None, "1")]);
}

#[test]
#[ignore = "needs the data sets in TPIR_TEST_DATA_DIRECTORY"]
fn real_data_sets_need_no_options() {
    let data_directory = PathBuf::from(std::env::var("TPIR_TEST_DATA_DIRECTORY").unwrap());
    let source = std::fs::read_to_string(data_directory.join("medquad_guides.jsonl")).unwrap();
    let expected = source.lines().map(|line| {
        let guide: serde_json::Value = serde_json::from_str(line).unwrap();
        create_record(guide["id"].as_str().unwrap(), guide["question"].as_str(), guide["answer"].as_str().unwrap())
    });
    assert!(expected.eq(read_path(&data_directory.join("medquad_guides.jsonl"), &[]).unwrap()));

    let hospitals = read_path(&data_directory.join("Hospital_General_Information.csv"), &[]).unwrap();
    assert_eq!((hospitals.len(), hospitals[0].key.as_slice()), (5384, b"010001".as_slice()));
    assert_eq!(hospitals[0].title.as_deref(), Some("SOUTHEAST HEALTH MEDICAL CENTER"));
}

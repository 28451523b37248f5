//! Keywords and ranks in table files.

use tpir_editor::FileFormat;
use tpir_table::{Record, SearchHints};

use crate::{assert_error, create_record, export_records, read_content};

fn create_hints(keywords: &[&str], rank: i16) -> SearchHints {
    SearchHints { keywords: keywords.iter().map(|&keyword| keyword.into()).collect(), rank }
}

fn read_hints(suffix: &str, content: &str, options: &[&str]) -> Vec<SearchHints> {
    read_content(suffix, content, options).unwrap().into_iter().map(|record| record.hints).collect()
}

#[test]
fn options_select_keywords_and_ranks() {
    let content = "id,name,Town,ZIP Code,rank,keywords\n1,Memorial, Fort Payne ,035968,-2.0,x\n2,General,,,,\n";
    let options = ["--keywords-field", "town", "--keywords-field", "zip_code", "--rank-field", "rank"];
    assert_eq!(
        read_hints(".csv", content, &options),
        [create_hints(&["Fort Payne", "035968"], -2), create_hints(&[], 0)]
    );
    assert_eq!(read_hints(".csv", content, &[])[0], create_hints(&["x"], 0));
    assert_eq!(read_hints(".csv", content, &["--no-keywords"])[0], create_hints(&[], 0));
}

#[test]
fn a_late_json_object_may_be_the_first_with_hints() {
    let mut content = String::from_iter((0..3000).map(|index| format!("{{\"key\":\"{index}\",\"value\":\"\"}}\n")));
    content += r#"{"key":"a","value":"","keywords":["flu",911,null],"search_rank":3}"#;
    assert_eq!(read_hints(".jsonl", &content, &[])[3000], create_hints(&["flu", "911"], 3));
}

#[test]
fn invalid_hints_get_a_message_that_names_the_cause() {
    assert_error(".csv", "key,value,search_rank\na,1,high\n", &["line 2", "\"search_rank\" is high"]);
    assert_error(".csv", format!("key,value,keywords\na,1,{}\n", "x".repeat(1024)), &["1025", "--no-keywords"]);
}

#[test]
fn exported_hints_read_back_in_every_format() {
    let keyword_lists: [&[&str]; 7] =
        [&[], &["flu shot"], &["=1+1"], &["[\"a\"]"], &[" padded "], &[""], &["a", "b,\"c\"\n"]];
    let create_hinted_record = |(keywords, rank): (&[&str], i16)| Record {
        hints: create_hints(keywords, rank),
        ..create_record(&format!("key{rank}"), None, "value")
    };
    let records = Vec::from_iter(keyword_lists.into_iter().zip(-3..).map(create_hinted_record));
    for (suffix, format) in [(".csv", FileFormat::Csv), (".tsv", FileFormat::Tsv), (".jsonl", FileFormat::Jsonl)] {
        assert_eq!(read_content(suffix, export_records(&records, format), &[]).unwrap(), records, "{format:?}");
    }
}

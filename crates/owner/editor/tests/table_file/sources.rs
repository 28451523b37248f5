use std::io::Write;
use std::os::fd::AsRawFd;

use flate2::Compression;
use flate2::write::GzEncoder;

use crate::{assert_error, create_record, read_content, read_path};

#[test]
fn the_encoding_option_reads_what_excel_saves() {
    let expected = [create_record("a", None, "2 \u{B5}g \u{2013} caf\u{E9}")];
    let windows_1252 = b"key,value\r\na,2 \xB5g \x96 caf\xE9\r\n".to_vec();
    let text = "\u{FEFF}key\tvalue\r\na\t2 \u{B5}g \u{2013} caf\u{E9}\r\n";
    let encode_utf16 = |encode_unit: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(encode_unit));
    for (content, option) in [
        (windows_1252, "--encoding=windows-1252"),
        (encode_utf16(u16::to_le_bytes), "--encoding=utf-16"),
        (encode_utf16(u16::to_be_bytes), "--encoding=utf-16"),
    ] {
        assert_error(".txt", &content, &["--encoding"]);
        assert_eq!(read_content(".txt", &content, &[option]).unwrap(), expected);
    }
}

#[test]
fn transcoding_spans_buffers_and_replaces_no_malformed_bytes() {
    let value = "\u{65E5}\u{1F600}".repeat(1000);
    let text = String::from_iter((0..100).map(|index| format!("{{\"key\":{index},\"value\":\"{value}\"}}\n")));
    let mut content = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let records = read_content(".jsonl", &content, &["--encoding=utf-16"]).unwrap();
    assert!(records.len() == 100 && records.iter().all(|record| record.value == value.as_bytes()));
    content.pop();
    let error = read_content(".jsonl", &content, &["--encoding=utf-16"]).unwrap_err();
    assert!(format!("{error:#}").contains("is not UTF-16LE"));
}

#[test]
fn a_gzip_file_is_read_only_if_complete() {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(b"key,value\na,1\n").unwrap();
    let content = encoder.finish().unwrap();
    assert_eq!(read_content(".csv.gz", &content, &["--format=csv"]).unwrap(), [create_record("a", None, "1")]);
    assert_eq!(read_content(".csv.gz", &content, &[]).unwrap(), [create_record("a", None, "1")]);
    assert_error(".csv.gz", &content[..content.len() - 1], &["cannot decode"]);
}

#[test]
fn a_pipe_is_read() {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(br#"{"key":"a","value":"1"}"#).unwrap();
    drop(writer);
    let path = format!("/dev/fd/{}", reader.as_raw_fd());
    assert_eq!(read_path(path.as_ref(), &[]).unwrap(), [create_record("a", None, "1")]);
}

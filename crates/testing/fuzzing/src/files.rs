//! Files that users pass to `tpir import`, `tpir bench` and `tpir check`.

use std::fs;
use std::io::Write;

use tempfile::{NamedTempFile, TempPath};
use tpir_bench::check::check_histories;
use tpir_bench::history::{Digest, Edit, EditOutcome, History, Lookup, LookupOutcome};
use tpir_bench::load::Trace;
use tpir_editor::{FileFormat, TableFile, TableFileArgs, TableFileWriter};
use tpir_protocol::edit::UserRecord;
use tpir_table::{DEFAULT_MAX_VALUE_BYTES, Record};

use crate::Target;

const FORMATS: [FileFormat; 3] = [FileFormat::Csv, FileFormat::Tsv, FileFormat::Jsonl];

pub(crate) const IMPORT_FILES: Target = Target {
    name: "import_files",
    check_input: check_import_file,
    create_seeds: || {
        vec![
            "\u{FEFF}Key;Title;Value\r\na;b;\"c\n\"\"d\"\r\n\r\n".into(),
            "id\tname\tcount\n1\ta\t2\n".into(),
            "{\"key\":\"a\",\"title\":\"b\",\"value\":\"c\"}\n{\"key\":\"d\",\"value_base64\":\"AP8=\"}\n".into(),
        ]
    },
};

pub(crate) const BENCH_FILES: Target =
    Target { name: "bench_files", check_input: check_bench_file, create_seeds: create_bench_seeds };

/// Whatever imports must also export and import again unchanged, in every format.
fn check_import_file(input: &[u8]) {
    for records in FORMATS.into_iter().filter_map(|format| import_records(input, format)) {
        for format in FORMATS {
            let mut exported = Vec::new();
            let mut writer = TableFileWriter::new(&mut exported, format).unwrap();
            for record in records.clone() {
                writer.write_record(&UserRecord::new(String::from_utf8(record.key.clone()).unwrap(), record)).unwrap();
            }
            writer.finish().unwrap();
            assert_eq!(import_records(&exported, format).as_ref(), Some(&records), "{format:?}");
        }
    }
}

fn import_records(content: &[u8], format: FileFormat) -> Option<Vec<Record>> {
    let arguments = TableFileArgs { format: Some(format), ..TableFileArgs::default() };
    let path = write_temporary_file(content);
    let file = TableFile::open(&path, &arguments).ok()?;
    let mut located_records = Vec::new();
    file.scan(DEFAULT_MAX_VALUE_BYTES, |location, record| located_records.push((location, record))).ok()?;
    for (location, record) in &located_records {
        record.validate(DEFAULT_MAX_VALUE_BYTES).unwrap();
        assert_eq!(&file.read_record(*location).unwrap(), record);
    }
    Some(located_records.into_iter().map(|(_, record)| record).collect())
}

fn check_bench_file(input: &[u8]) {
    let path = write_temporary_file(input);
    _ = Trace::load(&path, None);
    if let Ok(history) = History::load(&path) {
        history.save(&path).unwrap();
        assert_eq!(History::load(&path).unwrap().lookups, history.lookups);
        _ = check_histories(&[history]);
    }
}

fn create_bench_seeds() -> Vec<Vec<u8>> {
    let (key, content, scheduled_us, finished_us) = ("a", Some(Digest::from_value(b"b")), 1, 2);
    let outcome = EditOutcome::Acknowledged { version: 2 };
    let edit = Edit { key: key.into(), content, is_cleanup: false, scheduled_us, finished_us, outcome };
    let outcome = LookupOutcome::Answered { version: 2, content };
    let lookup = Lookup {
        client: 0,
        key: key.into(),
        is_cold: true,
        scheduled_us,
        started_us: 1,
        relayed_queries: None,
        finished_us,
        attempt_count: 1,
        outcome,
    };
    let path = write_temporary_file(&[]);
    History { edits: vec![edit], lookups: vec![lookup], ..History::default() }.save(&path).unwrap();
    let trace = r#"{"at_ms":0,"op":"get","client":"c","key":"a"}
        {"at_ms":1.5,"op":"put","client":1,"key":"a","value":"b"}"#;
    vec![fs::read(&path).unwrap(), trace.into()]
}

fn write_temporary_file(content: &[u8]) -> TempPath {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(content).unwrap();
    file.into_temp_path()
}

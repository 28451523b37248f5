//! Reading the data that release 0.1.0 wrote. `fixtures/generate.sh` describes it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use tempfile::TempDir;
use tpir_fixtures::files::read_files;
use tpir_migration::{Format1Files, Head, Table, has_format_2_table};
use tpir_protocol::deployment::Deployment;
use tpir_table::{ManifestVerifier, Record, SigningKey, TableId, is_user_key};

struct Archive {
    directory: TempDir,
    verifier: ManifestVerifier,
}

impl Archive {
    fn extract(name: &str) -> Self {
        let (directory, path) =
            (TempDir::new().unwrap(), format!("{}/tests/fixtures/{name}.tar.xz", env!("CARGO_MANIFEST_DIR")));
        assert!(Command::new("tar").args(["-xf", &path]).current_dir(&directory).status().unwrap().success());
        let deployment: Deployment = tpir_files::load_toml(&directory.path().join("deployment.toml")).unwrap();
        Self { directory, verifier: deployment.create_verifier() }
    }

    fn get_table_path(&self, node: &str) -> PathBuf {
        self.directory.path().join(node).join("data/table-1")
    }

    /// Returns the user records in key order.
    fn read_records(&self, node: &str) -> anyhow::Result<Vec<Record>> {
        let table = Table::open(&self.get_table_path(node), &self.verifier)?;
        let rows = (0..table.get_row_count()).map(|row_index| table.read_records(row_index));
        let mut records = rows.collect::<anyhow::Result<Vec<_>>>()?.concat();
        records.retain(|record| is_user_key(&record.key));
        records.sort_by(|left, right| left.key.cmp(&right.key));
        Ok(records)
    }

    /// Returns what the old `tpir export` wrote, in key order.
    fn read_expected_records(&self) -> Vec<Record> {
        let parse_record = |line: &str| {
            let fields: Value = serde_json::from_str(line).unwrap();
            let decode_value = || BASE64_STANDARD.decode(fields["value_base64"].as_str().unwrap()).unwrap();
            let value = fields["value"].as_str().map_or_else(decode_value, Vec::from);
            Record {
                title: fields["title"].as_str().map(String::from),
                ..Record::new(fields["key"].as_str().unwrap(), value)
            }
        };
        let text = fs::read_to_string(self.directory.path().join("expected.jsonl")).unwrap();
        let mut records: Vec<_> = text.lines().map(parse_record).collect();
        records.sort_by(|left, right| left.key.cmp(&right.key));
        records
    }
}

#[test]
fn killed_and_compacted_tables_match_their_exports_and_stay_unchanged() {
    for (name, record_count) in [("cluster", 205), ("compacted", 3049)] {
        let archive = Archive::extract(name);
        let original_files = read_files(&archive.get_table_path("mirror-1"));
        let records = archive.read_records("mirror-1").unwrap();
        assert_eq!(records.len(), record_count);
        assert!(records == archive.read_expected_records(), "{name}");
        assert!(read_files(&archive.get_table_path("mirror-1")) == original_files, "{name}");
    }
}

#[test]
fn nodes_of_the_cluster_are_at_different_versions() {
    let archive = Archive::extract("cluster");
    let nodes = ["publisher-0", "publisher-1", "publisher-2", "mirror-5", "mirror-6", "mirror-7"];
    let heads = nodes.map(|node| Head::read(&archive.get_table_path(node), &archive.verifier).unwrap());
    assert_eq!(heads.map(|head| head.version), [7, 120, 122, 122, 120, 7]);
    assert_eq!(heads[2], heads[3]);
    assert_ne!(heads[1].content_hash, heads[2].content_hash);
}

#[test]
fn damage_gives_an_error_or_the_right_records_and_the_table_stays_format_1() {
    let archive = Archive::extract("cluster");
    let (expected_records, data_directory) =
        (archive.read_expected_records(), archive.directory.path().join("mirror-1/data"));
    for (path, original) in read_files(&archive.get_table_path("mirror-1")) {
        let used_offsets: Vec<_> = (0..original.len()).filter(|&offset| original[offset] != 0).collect();
        let flip_bit = |&offset: &usize| {
            let mut bytes = original.clone();
            bytes[offset] ^= 4;
            Some(bytes)
        };
        let flipped_files = used_offsets.iter().step_by(used_offsets.len() / 100).map(flip_bit);
        let truncated_files = [0, 3, original.len() / 2].map(|length| Some(original[..length].to_vec()));
        let mut error_count = 0;
        for content in flipped_files.chain(truncated_files).chain([None]) {
            content.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            match archive.read_records("mirror-1") {
                Ok(records) => assert!(records == expected_records, "{}", path.display()),
                Err(_) => error_count += 1,
            }
            // Damage is no error here, so that the node still starts.
            Format1Files::find(&data_directory).unwrap().unwrap().read_heads(&archive.verifier).unwrap();
            assert!(!has_format_2_table(&data_directory).unwrap());
        }
        assert!(error_count > 10, "{}: {error_count} errors", path.display());
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn rows_with_valid_checksums_must_match_the_manifest() {
    let (archive, other_archive) = (Archive::extract("cluster"), Archive::extract("compacted"));
    let [target, source] =
        [&archive, &other_archive].map(|archive| archive.get_table_path("mirror-1").join("rows-000.segment"));
    fs::copy(source, target).unwrap();
    let error = format!("{:#}", archive.read_records("mirror-1").unwrap_err());
    assert!(error.contains("the rows do not match the manifest"), "{error}");
}

#[test]
fn another_table_or_key_is_an_error_and_no_damage() {
    let archive = Archive::extract("cluster");
    let files = Format1Files::find(&archive.directory.path().join("mirror-1/data")).unwrap().unwrap();
    let publisher_key = (&SigningKey::from_bytes(&[1; 32])).into();
    for (verifier, expected_message) in [
        (ManifestVerifier::new(TableId([1; 16]), archive.verifier.get_first_root_key()), "belongs to table"),
        (ManifestVerifier::new(archive.verifier.get_root().table_id, publisher_key), "did not sign version 122"),
    ] {
        let error = format!("{:#}", files.read_heads(&verifier).unwrap_err());
        assert!(error.contains(expected_message), "{error}");
    }
}

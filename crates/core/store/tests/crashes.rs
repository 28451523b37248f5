//! A process that writes to a store is killed, or reaches its file size limit.
//!
//! This is a binary with one test, because a forked child briefly holds the file locks of concurrent tests.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use tempfile::TempDir;
use tpir_fixtures::table::{TestTable, open_store};
use tpir_store::{Store, StoreError};

const DIRECTORY_VARIABLE: &str = "TPIR_TEST_WRITER_DIRECTORY";
const RECORD_COUNT: u64 = 100;
const EDIT_COUNT: usize = 10;

#[test]
fn confirmed_versions_survive_kills_and_failed_commits() {
    if let Some(path) = std::env::var_os(DIRECTORY_VARIABLE) {
        return println!("\nerror {}", run_writer(Path::new(&path)).unwrap_err());
    }
    let (mut table, directory) = (TestTable::new(RECORD_COUNT), TempDir::new().unwrap());
    drop(table.create_store(directory.path()));
    for round in 0..25 {
        let (block_limit, line_count) = if round == 0 { ("600", usize::MAX) } else { ("unlimited", 1 + round % 7) };
        let mut child = Command::new("sh")
            .args(["-c", "trap '' XFSZ; ulimit -f $0; exec \"$1\" --nocapture", block_limit])
            .arg(std::env::current_exe().unwrap())
            .env(DIRECTORY_VARIABLE, directory.path())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let is_report = |line: &String| line.starts_with("version ") || line.starts_with("error ");
        let mut lines: Vec<_> = lines.filter(is_report).take(line_count).collect();
        // Spreads the kills over the steps of a write.
        std::thread::sleep(std::time::Duration::from_micros(400 * round as u64));
        child.kill().unwrap();
        child.wait().unwrap();

        if round == 0 {
            let error = lines.pop().unwrap();
            assert!(error.contains("stopped after a failed write"), "{error}");
        }
        let confirmed_version: u64 = lines.last().unwrap().strip_prefix("version ").unwrap().parse().unwrap();
        let store = open_store(directory.path()).unwrap();
        advance_table(&mut table, &store);
        assert!(table.get_position().version >= confirmed_version);
        table.assert_equals_view(&store.get_view().unwrap());
    }
}

fn run_writer(path: &Path) -> Result<(), StoreError> {
    let (mut table, store) = (TestTable::new(RECORD_COUNT), open_store(path)?);
    advance_table(&mut table, &store);
    loop {
        let version = store.append(&table.apply_random_edits(EDIT_COUNT))?.manifest.version;
        println!("\nversion {version}");
        if version > 40 && version % 3 == 0 {
            store.compact()?;
        }
    }
}

fn advance_table(table: &mut TestTable, store: &Store) {
    while table.get_position().version < store.get_position().expect("the store is damaged").version {
        table.apply_random_edits(EDIT_COUNT);
    }
}

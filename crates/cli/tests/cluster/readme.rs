//! The commands of the README's quick start.

use std::path::Path;
use std::process::Command;

use crate::fixture::{Fixture, get_repository_path};

#[test]
fn the_quick_start_gets_and_finds_the_record_that_it_has_put() {
    let (fixture, readme) = (Fixture::new(), std::fs::read_to_string(get_repository_path("README.md")).unwrap());
    let rows = String::from_iter((0..200).map(|index| format!("guide-{index},Guide {index},Text of guide {index}\n")));
    let working_directory = tempfile::tempdir().unwrap();
    std::fs::write(working_directory.path().join("guides.csv"), format!("id,title,text\n{rows}")).unwrap();
    let lines = readme.lines().skip_while(|line| !line.starts_with("tpir cluster up"));
    let script = Vec::from_iter(lines.take_while(|&line| line != "```")).join("\n");
    let script = script.replace("/tmp/guides", fixture.get_path("").to_str().unwrap());
    let script = script.replace("--detach", &format!("--detach --timeout 120 --base-port {}", fixture.ports.base_port));
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_tpir")).parent().unwrap();
    let mut shell = Command::new("/bin/sh");
    shell.args(["-ec", &script]).env("PATH", binary_directory).current_dir(&working_directory);
    let output = shell.output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    let search_output = stdout.split_once("Keep your inhaler with you.").map(|(_, rest)| rest);
    assert!(output.status.success() && search_output.is_some_and(|text| text.contains("Asthma")), "{output:?}");
}

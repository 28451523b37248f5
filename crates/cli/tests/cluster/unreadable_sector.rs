//! Starting a node on a disk with a bad sector.

use std::fs::File;
use std::os::unix::fs::MetadataExt;

use rustix::process::Signal;
use tpir_fixtures::{fetch_http, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address};

#[test]
fn a_replica_replaces_each_file_that_has_an_unreadable_sector() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.put_value("dose", b"5 mg");
    fixture.stop_processes(Signal::TERM, |process| process.name == "publisher-1");
    let library_path = fixture.compile_library("unreadable_sector.c");
    let address = get_metrics_address(&fixture.find_process("publisher-1"));
    for name in ["data/raft.redb", "data/history.redb", "data.high-water-mark"] {
        // The open file keeps its replacement from reusing the inode number.
        let file = File::open(fixture.get_path(&format!("publisher-1/{name}"))).unwrap();
        let mut command = fixture.create_command("publisher --config publisher-1/config.toml");
        command.env("LD_PRELOAD", &library_path).env("UNREADABLE_INODE", file.metadata().unwrap().ino().to_string());
        let mut replica =
            ChildGuard(command.stderr(File::create(fixture.get_path("replica.log")).unwrap()).spawn().unwrap());
        wait_until("the replica is ready", || {
            assert!(replica.0.try_wait().unwrap().is_none(), "{name}: {}", fixture.read_file("replica.log"));
            fetch_http(address, "/readyz").is_some_and(|reply| reply.status() == 200)
        });
        assert_eq!(fixture.read_file("replica.log").contains("ing a corrupt"), name.ends_with(".redb"), "{name}");
    }
}

#[test]
fn a_replica_replaces_no_file_while_every_read_fails() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.put_value("dose", b"5 mg");
    fixture.stop_processes(Signal::TERM, |process| process.name == "publisher-1");
    let paths = ["raft.redb", "history.redb"].map(|name| fixture.get_path(&format!("publisher-1/data/{name}")));
    let files = paths.each_ref().map(|path| File::open(path).unwrap());
    let mut command = fixture.create_command("publisher --config publisher-1/config.toml");
    command.env("LD_PRELOAD", fixture.compile_library("unreadable_sector.c"));
    let mut replica =
        ChildGuard(command.stderr(File::create(fixture.get_path("replica.log")).unwrap()).spawn().unwrap());
    wait_until("the replica exits", || replica.0.try_wait().unwrap().is_some());
    let log = fixture.read_file("replica.log");
    assert!(log.contains("the disk also fails for a new file"), "{log}");
    for (path, file) in paths.iter().zip(files) {
        assert_eq!(path.metadata().unwrap().ino(), file.metadata().unwrap().ino());
    }
}

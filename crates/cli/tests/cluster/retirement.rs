//! A retired signing key forges nothing, and nodes that hold its forgeries return to the genuine table.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_deploy::local::Process;
use tpir_fixtures::files::copy_directory;
use tpir_fixtures::wait_until;
use tpir_protocol::deployment::Deployment;
use tpir_store::Store;
use tpir_table::{EPOCH_GAP, ManifestSigner, MatrixChange, MetadataDiff, PerMatrix, TableChange, VersionRecord};

use crate::fixture::{ChildGuard, Fixture};
use crate::keys::{load_deployment, replace_signing_key};
use crate::upgrade::ARCHIVE;

pub fn is_publisher(process: &Process) -> bool {
    process.role == Role::Publisher
}

/// Appends empty versions with the key in `retired.key` to the table in `data_directory`, up to `min_version`.
pub fn append_forged_versions(fixture: &Fixture, deployment: &Deployment, data_directory: &Path, min_version: u64) {
    let signer = ManifestSigner::new(tpir_publisher::load_signing_key(&fixture.get_path("retired.key")).unwrap());
    let store = Store::open(data_directory, deployment.create_verifier()).unwrap();
    while let Some(view) = store.get_view().ok().filter(|view| view.get_position().version < min_version) {
        let (current, metadata) = (view.get_manifest(), view.get_metadata());
        let matrices = PerMatrix::from_fn(|matrix| MatrixChange {
            geometry: current.matrices[matrix].geometry,
            metadata_diff: MetadataDiff {
                directory_diff: metadata[matrix].directory.diff(&metadata[matrix].directory),
                public_page: None,
            },
            row_patches: Vec::new(),
        });
        let change = TableChange { max_value_bytes: current.max_value_bytes, matrices, requests: Vec::new() };
        let manifest = store.prepare_version(current.version + EPOCH_GAP, &change).unwrap().manifest;
        store.append(&VersionRecord { manifest: signer.sign(manifest).unwrap(), change }).unwrap();
    }
}

/// Returns the archived cluster, whose genuine dose is 5 mg. Its directory `forged` holds a table with 500 mg, at a
/// version of the retired key that is above the genuine one and below the key's `last_version`.
fn create_forged_table() -> Fixture {
    let fixture = Fixture::with_archived_cluster(ARCHIVE);
    fixture.start_cluster("");
    let version = fixture.put_value("dose", b"500 mg");
    wait_for_mirror(&fixture, "mirror-7", version);
    fixture.stop_processes(Signal::TERM, |process| process.name == "mirror-7");
    copy_directory(&fixture.get_path("mirror-7/data"), &fixture.get_path("forged"));
    fixture.put_value("dose", b"5 mg");

    // The thief's own root document leaves both keys valid.
    let mut deployment = load_deployment(&fixture);
    let mut document = deployment.verify_root().unwrap();
    document.delegations[0].is_retired = false;
    let root_key = tpir_publisher::load_signing_key(&fixture.get_path("new-root.key")).unwrap();
    deployment.root_chain = deployment.root_chain.append(&document, &root_key, &root_key);
    append_forged_versions(&fixture, &deployment, &fixture.get_path("forged"), 900);
    fixture
}

pub fn wait_for_mirror(fixture: &Fixture, name: &str, version: u64) {
    let address = crate::fixture::get_metrics_address(&fixture.find_process(name));
    wait_until("the mirror has the version", || {
        tpir_fixtures::fetch_metric(address, "tpir_mirror_version") >= Some(version as f64)
    });
}

fn install_forged_table(fixture: &Fixture, name: &str) {
    let table_directory = |directory: &Path| {
        let mut paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.file_name().unwrap().to_string_lossy().starts_with("table-")).unwrap()
    };
    let path = table_directory(&fixture.get_path(&format!("{name}/data")));
    fs::remove_dir_all(&path).unwrap();
    copy_directory(&table_directory(&fixture.get_path("forged")), &path);
}

#[test]
fn a_key_that_release_0_2_0_retired_at_a_high_version_forges_nothing_through_a_mirror() {
    let fixture = create_forged_table();
    install_forged_table(&fixture, "mirror-7");
    let _liar = fixture.spawn_node("mirror", "mirror-7");
    wait_until("the liar has started", || fixture.read_file("mirror-7/node.log").contains("listening"));
    // An empty mirror and the next leader take the newest table that they can verify.
    fixture.stop_processes(Signal::TERM, |process| is_publisher(process) || process.name == "mirror-1");
    fs::remove_dir_all(fixture.get_path("mirror-1/data")).unwrap();
    fixture.run_command("node init mirror --config mirror-1/config.toml");
    let _nodes = [
        ("mirror", "mirror-1"),
        ("publisher", "publisher-0"),
        ("publisher", "publisher-1"),
        ("publisher", "publisher-2"),
    ]
    .map(|(role, name)| fixture.spawn_node(role, name));

    let version = fixture.put_value("other", b"");
    assert_eq!(String::from_utf8(fixture.get_value("dose", version)).unwrap(), "5 mg");
    assert!(version < 900, "{version}");
    wait_for_mirror(&fixture, "mirror-1", version);
}

#[test]
fn a_leader_signs_nothing_on_a_forged_table_and_a_bound_retirement_repairs_it() {
    let fixture = create_forged_table();
    fixture.start_cluster("");
    fixture.stop_processes(Signal::TERM, is_publisher);
    let publishers = ["publisher-0", "publisher-1", "publisher-2"];
    publishers.iter().for_each(|name| install_forged_table(&fixture, name));
    let mut nodes = publishers.map(|name| fixture.spawn_node("publisher", name));
    wait_until("the leader refuses", || {
        publishers.iter().any(|name| fixture.read_file(&format!("{name}/node.log")).contains("may be forged"))
    });

    fixture.run_command("owner retire-signing-keys --keys keys/owner --root-key new-root.key");
    fixture.run_command("owner publish --keys keys/owner");
    wait_until("the replicas exit", || nodes.iter_mut().all(|node| node.0.try_wait().unwrap().is_some()));
    fixture.start_cluster("");
    let version = fixture.put_value("other", b"");
    assert_eq!((fixture.get_value("dose", version), version < 900), (b"5 mg".to_vec(), true));
}

#[test]
fn a_mirror_that_missed_the_retired_keys_last_versions_catches_up() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.stop_processes(Signal::TERM, |process| process.name == "mirror-7");
    fs::rename(fixture.get_path("mirror-7/data"), fixture.get_path("old-data")).unwrap();
    copy_directory(&fixture.get_path("old-data"), &fixture.get_path("mirror-7/data"));
    fixture.put_value("dose", b"5 mg");
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    replace_signing_key(&fixture, "keys/owner/root.key");

    fixture.stop_processes(Signal::TERM, |process| process.name == "mirror-7");
    fs::remove_dir_all(fixture.get_path("mirror-7/data")).unwrap();
    fs::rename(fixture.get_path("old-data"), fixture.get_path("mirror-7/data")).unwrap();
    fixture.start_cluster("");
    fixture.kill_operators(&[1, 2]);
    assert_eq!(fixture.get_value("dose", fixture.put_value("other", b"")), b"5 mg");
}

#[test]
fn mirrors_that_hold_forged_versions_return_to_the_publishers_table() {
    recover_from_forgery(false);
}

#[test]
fn intact_publishers_recover_from_a_forgery_while_an_operator_is_offline() {
    recover_from_forgery(true);
}

fn recover_from_forgery(are_publishers_intact: bool) {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.put_value("dosage", b"genuine");
    let processes = fixture.list_processes();
    let publishers = || processes.iter().filter(|process| is_publisher(process));
    let get_copy_path = |name: &str| fixture.get_path(&format!("{name}-genuine"));
    // One instance of each replica's directory stands in for the thief. Only the original has a complete mark.
    fixture.stop_processes(Signal::TERM, is_publisher);
    for publisher in publishers() {
        let (directory, copy_path) = (&publisher.directory, &get_copy_path(&publisher.name));
        if are_publishers_intact {
            fs::rename(directory, copy_path).unwrap();
            copy_directory(copy_path, directory);
        } else {
            copy_directory(directory, copy_path);
        }
    }
    for _ in 0..3 {
        fixture.start_cluster("");
        assert_eq!(fixture.get_value("dosage", fixture.put_value("dosage", b"forged")), b"forged");
        fixture.stop_processes(Signal::KILL, is_publisher);
    }
    for publisher in publishers() {
        fs::remove_dir_all(&publisher.directory).unwrap();
        fs::rename(get_copy_path(&publisher.name), &publisher.directory).unwrap();
    }

    let find_manifest = |publisher: &Process| {
        let command = format!("owner find-manifest --keys keys/owner --data-directory {}/data", publisher.name);
        String::from_utf8(fixture.run_command(&command)).unwrap()
    };
    let manifest = publishers().map(find_manifest).max().unwrap();
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    fixture.run_command(&format!("owner retire-signing-keys --keys keys/owner --manifest {manifest}"));
    fixture.run_command("owner publish --keys keys/owner --force");
    let mut mirrors = processes.iter().filter(|process| process.role == Role::Mirror);
    assert!(mirrors.all(|mirror| {
        wait_until("the mirror exits", || mirror.find_pid().unwrap().is_none());
        fs::read_to_string(mirror.get_log_file()).unwrap().contains("restart the node")
    }));
    for (publisher, name) in
        publishers().flat_map(|publisher| [(publisher, "signing.key"), (publisher, "deployment.toml")])
    {
        fs::copy(fixture.get_path("keys/owner").join(name), publisher.directory.join(name)).unwrap();
    }
    if are_publishers_intact {
        let start_node = |(process, role): (&Process, &str)| {
            let mut command = fixture.create_command(&format!("{role} --config {}/config.toml", process.name));
            ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
        };
        let mirrors = processes.iter().filter(|process| process.role == Role::Mirror).skip(1);
        let nodes =
            mirrors.map(|process| (process, "mirror")).chain(publishers().map(|process| (process, "publisher")));
        let _nodes = Vec::from_iter(nodes.map(start_node));
        fixture.put_value("other", b"");
    }
    fixture.start_cluster("");
    let version = fixture.put_value("other", b"");
    // The forged versions have raised this reader's floor above the genuine table.
    fixture.assert_exit_code("get dosage --config client.toml --timeout 1", 3);
    fs::remove_file(fixture.get_path("client.floor")).unwrap();
    assert_eq!(fixture.get_value("dosage", version), b"genuine");
}

#[test]
fn a_table_that_a_retirement_has_disowned_can_be_named_in_the_next_one() {
    let fixture = Fixture::with_synthetic_cluster("");
    wait_for_mirror(&fixture, "mirror-1", fixture.put_value("dose", b"5 mg"));
    fixture.stop_processes(Signal::TERM, |_| true);
    let find_manifest = || fixture.run_command("owner find-manifest --keys keys/owner --data-directory mirror-1/data");
    let position = find_manifest();
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    fixture.run_command(&format!("owner retire-signing-keys --keys keys/owner --manifest 1:{}", "0".repeat(64)));
    assert_eq!(find_manifest(), position);
}

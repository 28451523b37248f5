//! How an operator's scan servers find each other.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use tpir_fixtures::{fetch_metric, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_repository_path};

fn build_resolver_library(fixture: &Fixture) -> PathBuf {
    let source = get_repository_path("crates/cli/tests/cluster/scan_discovery/resolve_name.c");
    let library = fixture.get_path("resolve_name.so");
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success());
    library
}

#[test]
fn a_new_replica_and_a_suspension_reach_every_shard_that_advertises_one_dns_name() {
    let fixture = Fixture::with_synthetic_cluster("");
    let (library, port) = (build_resolver_library(&fixture), fixture.ports.get_address(100).port());
    let shared_name = format!("scan.test:{port}");
    let listed_endpoint = &fixture.load_client_config().operators[0].endpoints[0];
    for path in ["deployment.toml", "publisher-0/deployment.toml"] {
        let text = fixture.read_file(path).replace(&format!("\"{listed_endpoint}\""), &format!("\"{shared_name}\""));
        fixture.write_file(path, text);
    }
    // One connection to the name would nearly always reach shard 0.
    let create_command = |arguments: &str| {
        let mut command = fixture.create_command(arguments);
        command.env("LD_PRELOAD", &library).env("TPIR_TEST_ADDRESSES", "127.0.0.2 ".repeat(100) + "127.0.0.3");
        command
    };
    let servers: [(ChildGuard, SocketAddr); 3] = std::array::from_fn(|index| {
        let (address, metrics_address) =
            (format!("127.0.0.{}:{port}", index + 2), fixture.ports.get_address(101 + index as u16));
        let (advertised, shard_index) = (if index < 2 { &shared_name } else { &address }, index % 2);
        fixture.run_command(&format!(
            "node create scan --keys keys/operator-1 --deployment deployment.toml --dir server-{index} --threads 1 \
             --listen {address} --advertise {advertised} --metrics-listen {metrics_address} --shard {shard_index} --shards 2"
        ));
        let mut command = create_command(&format!("scan --config server-{index}/config.toml"));
        (ChildGuard(command.stderr(Stdio::null()).spawn().unwrap()), metrics_address)
    });
    for (_, metrics_address) in &servers {
        wait_until("the server is ready", || fetch_metric(*metrics_address, "tpir_ready") == Some(1.0));
    }
    let output = create_command("owner suspend 3 --config publisher-0/config.toml").output().unwrap();
    let table = String::from_utf8(output.stdout).unwrap();
    for host in ["127.0.0.2", "127.0.0.3"] {
        assert!(table.lines().any(|line| line.contains(host) && line.contains("accepted")), "{table}");
    }
}

#[test]
fn shards_behind_one_dns_name_find_each_other() {
    let fixture = Fixture::with_synthetic_cluster("");
    let library = build_resolver_library(&fixture);

    let (port, hosts) = (fixture.ports.get_address(100).port(), ["127.0.0.2", "127.0.0.3"]);
    let shards: [(ChildGuard, SocketAddr); 2] = std::array::from_fn(|index| {
        let (host, metrics_address) = (hosts[index], fixture.ports.get_address(101 + index as u16));
        fixture.run_command(&format!(
            "node create scan --keys keys/operator-1 --deployment deployment.toml --dir shard-{index} --threads 1 \
             --device cpu --listen {host}:{port} --metrics-listen {metrics_address} --shard {index} --shards 2"
        ));
        let path = format!("shard-{index}/config.toml");
        let settings = format!("[scan]\nseed_addresses = [\"scan.test:{port}\"]\n");
        fixture.write_file(&path, fixture.read_file(&path).replace("[scan]\n", &settings));
        // A server that dialled one random address would nearly always reach itself.
        let addresses = format!("{host} ").repeat(100) + hosts[1 - index];
        let mut command = fixture.create_command(&format!("scan --config {path}"));
        command.env("LD_PRELOAD", &library).env("TPIR_TEST_ADDRESSES", addresses).stderr(Stdio::null());
        (ChildGuard(command.spawn().unwrap()), metrics_address)
    });
    for (_, metrics_address) in &shards {
        wait_until("the shard is ready", || fetch_metric(*metrics_address, "tpir_ready") == Some(1.0));
    }
}

//! How an operator's scan servers find each other.

use std::net::SocketAddr;
use std::process::{Command, Stdio};

use tpir_fixtures::{fetch_metric, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_repository_path};

#[test]
fn shards_behind_one_dns_name_find_each_other() {
    let fixture = Fixture::with_synthetic_cluster("");
    let source = get_repository_path("crates/cli/tests/cluster/scan_discovery/resolve_name.c");
    let library = fixture.get_path("resolve_name.so");
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success());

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

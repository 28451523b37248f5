//! Only the mirror that an operator's `mirror_address` leads to sends that operator's receipts.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use rustix::process::Signal;
use tpir_fixtures::{fetch_http, fetch_metric, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address};
use crate::keys::load_deployment;
use crate::retirement::{is_publisher, wait_for_mirror};
use crate::scan_faults::relay_bytes;

/// Starts another mirror of operator 1, which listens at the port `port_index` of the fixture, and waits until it has the table.
fn start_second_mirror(fixture: &Fixture, name: &str, port_index: u16) -> (ChildGuard, SocketAddr) {
    let [listen, metrics_listen] = [port_index, port_index + 1].map(|index| fixture.ports.get_address(index));
    fixture.run_command(&format!(
        "node create mirror --keys keys/operator-1 --deployment keys/owner/deployment.toml --dir {name} \
         --listen {listen} --metrics-listen {metrics_listen}"
    ));
    fixture.run_command(&format!("node init mirror --config {name}/config.toml"));
    let guard = fixture.spawn_node("mirror", name);
    wait_until("the mirror has the table", || fetch_metric(metrics_listen, "tpir_mirror_version") >= Some(1.0));
    (guard, metrics_listen)
}

fn is_ready(metrics_address: SocketAddr) -> bool {
    fetch_http(metrics_address, "/readyz").is_some_and(|reply| reply.status().is_success())
}

/// Also stops operators 6 and 7, so that every edit needs the receipt of operator 1.
fn publish_mirror_address(fixture: &Fixture, address: SocketAddr) {
    fixture.kill_operators(&[6, 7]);
    let former_address = &load_deployment(fixture).operators[0].mirror_address;
    let descriptor = fixture.read_file("keys/operator-1/descriptor.toml").replace(former_address, &address.to_string());
    fixture.write_file("keys/operator-1/descriptor.toml", descriptor);
    fixture.run_command("owner update --keys keys/owner keys/operator-1/descriptor.toml");
    fixture.run_command("owner publish --keys keys/owner");
}

fn wait_for_receipt_count(fixture: &Fixture, receipt_count: u8) {
    for publisher in fixture.list_processes().iter().filter(|process| is_publisher(process)) {
        wait_until("the publisher has the expected receipts", || {
            fetch_metric(get_metrics_address(publisher), "tpir_publisher_missing_mirrors")
                == Some((5 - receipt_count).into())
        });
    }
}

#[test]
fn a_moved_mirrors_former_process_sends_no_receipts() {
    let fixture = Fixture::with_synthetic_cluster("");
    publish_mirror_address(&fixture, fixture.ports.get_address(100));
    wait_for_receipt_count(&fixture, 4);
    wait_until("the former mirror is not ready", || !is_ready(get_metrics_address(&fixture.find_process("mirror-1"))));

    let (new_mirror, _) = start_second_mirror(&fixture, "new", 100);
    assert_eq!(fixture.get_value("dose", fixture.put_value("dose", b"5 mg")), b"5 mg");
    fixture.stop_processes(Signal::TERM, |process| process.name == "mirror-1");
    let _former_mirror = fixture.spawn_node("mirror", "mirror-1");
    wait_for_mirror(&fixture, "mirror-1", fixture.put_value("dose", b"50 mg"));
    drop(new_mirror);
    wait_for_receipt_count(&fixture, 4);
}

#[test]
fn receipts_follow_the_process_behind_the_mirror_address() {
    let fixture = Fixture::with_synthetic_cluster("");
    // The forwarder stands for a DNS name.
    let (listener, former_mirror) =
        (TcpListener::bind(fixture.ports.get_address(110)).unwrap(), fixture.find_process("mirror-1"));
    let target = Arc::new(Mutex::new(load_deployment(&fixture).operators[0].mirror_address.clone()));
    let shared_target = target.clone();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(mirror) = TcpStream::connect(&*shared_target.lock().unwrap()) else { continue };
            relay_bytes(&client, &mirror, Arc::new(usize::MAX.into()));
            relay_bytes(&mirror, &client, Arc::new(usize::MAX.into()));
        }
    });
    publish_mirror_address(&fixture, fixture.ports.get_address(110));
    let (_new_mirror, metrics_address) = start_second_mirror(&fixture, "new", 100);
    wait_until("the new mirror finds the former", || fixture.read_file("new/node.log").contains("sends no receipts"));
    wait_until("the former mirror finds itself", || {
        fixture.read_file("mirror-1/node.log").contains("leads to this mirror")
    });
    assert!(!is_ready(metrics_address));
    fixture.put_value("dose", b"50 mg");

    *target.lock().unwrap() = fixture.ports.get_address(100).to_string();
    wait_until("the former mirror exits", || former_mirror.find_pid().unwrap().is_none());
    assert_eq!(fixture.get_value("dose", fixture.put_value("dose", b"5 mg")), b"5 mg");
}

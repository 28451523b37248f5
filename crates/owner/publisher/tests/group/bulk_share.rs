//! The share that scan servers state to their mirrors reaches the leader's pacer.

use tpir_fixtures::feed::create_poll_request;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::bulk_share::BULK_SHARE_HEADER;
use tpir_protocol::feed::{PollRequest, Shard};
use tpir_transport::{HttpClient, Identity, TlsClientConfig};

use crate::fixture::Fixture;

/// Polls the mirror with `index` as one of its scan servers.
fn state_share(fixture: &Fixture, index: usize, percent: u16) {
    let operator = &fixture.deployment.operators[index];
    let identity = Identity::load(&fixture.mirror_configs[index].node.identity).unwrap();
    let tls = TlsClientConfig::new(&operator.ca_certificate_pem, Some(&identity)).unwrap();
    let poll = PollRequest {
        shard: Shard::WHOLE,
        version: 0,
        manifest_hash: [0; 32],
        wait_ms: 0,
        instance_id: 1,
        loaded_draft_hash: None,
    };
    let mut request = create_poll_request(&poll, fixture.deployment.table_id, &[]);
    request.headers_mut().insert(BULK_SHARE_HEADER, percent.into());
    // A mirror that is still starting gets the next poll.
    _ = fixture.runtime.block_on(HttpClient::new(&operator.mirror_address, &tls).send_checked(request));
}

#[test]
fn the_leader_follows_the_third_lowest_share_until_it_expires() {
    let fixture = Fixture::start();
    let read_share_after_edit = || {
        fixture.put_value("key", "value");
        let address = fixture.publisher_configs[fixture.wait_for_leader()].node.metrics_listen.unwrap();
        fetch_metric(address, "tpir_publisher_bulk_share_percent")
    };
    wait_until("the share is 40%", || {
        (0..).zip([10, 10, 40, 70]).for_each(|(index, percent)| state_share(&fixture, index, percent));
        read_share_after_edit() == Some(40.0)
    });
    wait_until("the share is full", || read_share_after_edit() == Some(100.0));
}

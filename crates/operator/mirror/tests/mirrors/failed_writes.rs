//! A mirror exits when it cannot write one of its files.

use std::fs;

use tpir_fixtures::wait_until;
use tpir_mirror::Config;
use tpir_protocol::replication::DraftOrder;

use crate::cluster::Cluster;

#[test]
fn a_mirror_exits_if_it_cannot_record_the_publisher_group() {
    let cluster = Cluster::start([]);
    let config = Config::new(cluster.deployment.create_node_config(1), cluster.get_data_directory(1));
    let mirror = cluster.runtime.spawn(tpir_mirror::run(config));
    cluster.wait_for_heads([1]);

    // A file cannot be renamed over a directory.
    let path = cluster.get_mark_path(1).with_added_extension("publishers");
    fs::create_dir(&path).unwrap();
    // The mirror records a group at the first reply with a draft order.
    cluster.source.set_draft_order(Some(DraftOrder::Discard));
    wait_until("the mirror exits", || mirror.is_finished());
    let message = cluster.runtime.block_on(mirror).unwrap().unwrap_err().to_string();
    assert!(message.starts_with(&format!("cannot write {}: ", path.display())), "{message}");
}

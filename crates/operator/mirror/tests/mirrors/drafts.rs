use tpir_fixtures::table::TestTable;
use tpir_fixtures::wait_until;
use tpir_protocol::replication::DraftOrder;
use tpir_table::Dictionary;

use crate::cluster::Cluster;

const SNAPSHOTS_METRIC: &str = "tpir_mirror_installed_snapshots_total";

fn has_draft(cluster: &Cluster, index: usize) -> bool {
    cluster.get_data_directory(index).join("draft-1").exists()
}

/// Returns the draft once mirror 1 holds it.
fn announce_draft(cluster: &Cluster) -> TestTable {
    let draft = cluster.table.create_draft(7, Dictionary::default());
    let hash = cluster.store.set_draft(draft.stage_table(&cluster.store)).unwrap().get_hash();
    cluster.source.set_draft_order(Some(DraftOrder::Load(hash)));
    wait_until("the mirror has the draft", || has_draft(cluster, 1));
    draft
}

#[test]
fn mirror_that_restarts_with_the_draft_switches_and_one_without_it_takes_a_snapshot() {
    let mut cluster = Cluster::start(1..=2);
    cluster.stop_node(2);
    let mut draft = announce_draft(&cluster);
    cluster.publish_versions(2);
    cluster.wait_for_heads([1]);
    cluster.stop_node(1);
    draft.set_predecessor(&cluster.table);
    cluster.table = draft;
    cluster.publish_versions(2);
    cluster.source.set_draft_order(Some(DraftOrder::Discard));

    (1..=2).for_each(|index| cluster.start_mirror(index));
    cluster.wait_for_heads(1..=2);
    wait_until("the snapshot is counted", || cluster.fetch_metric(2, SNAPSHOTS_METRIC) == Some(1));
    assert_eq!(cluster.fetch_metric(1, SNAPSHOTS_METRIC), Some(0));
    assert_eq!(cluster.fetch_metric(2, "tpir_mirror_superseded_tables"), Some(0));
}

#[test]
fn draft_stays_without_a_leader_and_is_discarded_on_its_order() {
    let cluster = Cluster::start([1]);
    announce_draft(&cluster);
    cluster.source.set_draft_order(None);
    cluster.wait_for_pull_failures(1, 2, 25);
    assert!(has_draft(&cluster, 1));
    cluster.source.set_draft_order(Some(DraftOrder::Discard));
    wait_until("the draft is discarded", || !has_draft(&cluster, 1));
}

use super::*;

const NO_FAULTS: Faults = Faults {
    mirror_restarts: 0,
    mirror_losses: 0,
    mirror_rollbacks: 0,
    failovers: 0,
    publisher_losses: 0,
    publisher_rollbacks: 0,
};
const MIRROR_FAULTS: Faults = Faults { mirror_restarts: 1, mirror_losses: 2, ..NO_FAULTS };
const MIXED_FAULTS: Faults = Faults { mirror_losses: 2, publisher_losses: 1, ..NO_FAULTS };
const PUBLISHER_FAULTS: Faults = Faults { failovers: 1, publisher_losses: 2, publisher_rollbacks: 1, ..NO_FAULTS };

fn create_model(faults: Faults, max_version_count: usize) -> Replication {
    Replication { liar_count: 2, ack_quorum: 5, max_version_count, faults, weakening: None }
}

#[test]
fn promises_hold_with_two_liars_and_lost_mirror_disks() {
    create_model(MIRROR_FAULTS, 2).assert_holds();
    create_model(Faults { mirror_losses: 3, ..NO_FAULTS }, 2).assert_holds();
}

#[test]
fn promises_hold_with_two_liars_and_lost_publisher_and_mirror_disks() {
    create_model(MIXED_FAULTS, 3).assert_holds();
}

#[test]
fn promises_hold_with_two_liars_and_repeated_publisher_recovery() {
    create_model(PUBLISHER_FAULTS, 5).assert_holds();
}

#[test]
#[ignore = "visits millions of states"]
fn promises_hold_with_repeated_publisher_recovery_and_six_versions() {
    create_model(PUBLISHER_FAULTS, 6).assert_holds();
}

#[test]
fn every_rule_is_necessary() {
    for (weakening, model, property) in [
        (Weakening::ReceiptBeforeFsync, create_model(MIRROR_FAULTS, 2), FRESH),
        (Weakening::HeadWithoutCatchUp, create_model(MIRROR_FAULTS, 2), FRESH),
        (Weakening::LostDiskCountsAsIntact, create_model(MIRROR_FAULTS, 2), FRESH),
        (Weakening::NoWaitForReceiptExpiry, create_model(MIRROR_FAULTS, 2), FRESH),
        (Weakening::UnconfirmedLeaderCounts, create_model(MIXED_FAULTS, 2), FRESH),
        (Weakening::NoMirrorComparison, create_model(PUBLISHER_FAULTS, 2), RECOVERED),
        (Weakening::NoNewEpoch, create_model(PUBLISHER_FAULTS, 4), NEVER_SUPERSEDED),
        (Weakening::NoReceiptsBeforeEpoch, create_model(PUBLISHER_FAULTS, 5), UNIQUE),
        (Weakening::NoReceiptsAfterEpoch, create_model(PUBLISHER_FAULTS, 4), UNIQUE),
        (Weakening::UnlimitedUnacknowledged, create_model(PUBLISHER_FAULTS, 5), UNIQUE),
        (Weakening::AdoptedGenesisCountsAsNew, create_model(MIXED_FAULTS, 2), RECOVERED),
        (Weakening::RestoredGenesisBeginsNoEpoch, create_model(PUBLISHER_FAULTS, 3), UNIQUE),
    ] {
        Replication { weakening: Some(weakening), ..model }.assert_violates(property);
    }
    Replication { ack_quorum: 4, ..create_model(NO_FAULTS, 2) }.assert_violates(FRESH);
}

#[test]
fn third_liar_needs_an_ack_quorum_of_six() {
    Replication { liar_count: 3, ..create_model(NO_FAULTS, 2) }.assert_violates(FRESH);
    Replication { liar_count: 3, ack_quorum: 6, ..create_model(MIRROR_FAULTS, 2) }.assert_holds();
}

#[test]
fn old_mirror_disk_counts_as_one_liar() {
    for liar_count in 0..=2u8 {
        let create_variant = |mirror_rollbacks| {
            let faults =
                Faults { mirror_rollbacks, mirror_losses: liar_count.min(1), publisher_losses: 1, ..NO_FAULTS };
            Replication { liar_count: usize::from(liar_count), ..create_model(faults, 2) }
        };
        create_variant(2 - liar_count).assert_holds();
        create_variant(3 - liar_count).assert_violates(FRESH);
    }
}

#[test]
fn restoring_every_publisher_to_the_new_table_tolerates_two_faulty_mirrors_but_not_three() {
    let model = create_model(Faults { publisher_rollbacks: 1, mirror_losses: 1, ..NO_FAULTS }, 3);
    Replication { liar_count: 1, ..model }.assert_holds();
    model.assert_violates(RECOVERED);
    create_model(Faults { mirror_losses: 3, ..model.faults }, 3).assert_violates(UNIQUE);
}

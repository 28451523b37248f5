use super::*;

const NO_FAULTS: Faults = Faults {
    mirror_restarts: 0,
    mirror_losses: 0,
    mirror_rollbacks: 0,
    mirror_copies: 0,
    mirror_host_rollbacks: 0,
    failovers: 0,
    publisher_losses: 0,
    publisher_rollbacks: 0,
    publisher_copies: 0,
    publisher_host_rollbacks: 0,
    draft_losses: 0,
};
const MIRROR_FAULTS: Faults = Faults { mirror_restarts: 1, mirror_losses: 2, ..NO_FAULTS };
const MIXED_FAULTS: Faults = Faults { mirror_losses: 2, publisher_losses: 1, ..NO_FAULTS };
const PUBLISHER_FAULTS: Faults = Faults { failovers: 1, publisher_losses: 2, publisher_rollbacks: 1, ..NO_FAULTS };

fn create_model(faults: Faults, max_version_count: usize) -> Replication {
    let (acknowledgments, liveness) = (Acknowledgments::Omitted, None);
    Replication {
        liar_count: 2,
        ack_quorum: 5,
        max_version_count,
        faults,
        acknowledgments,
        liveness,
        weakening: None,
        can_roll_back_to_genesis: true,
    }
}

fn create_liveness_model(liveness: Liveness, faults: Faults, max_version_count: usize) -> Replication {
    Replication { liveness: Some(liveness), ..create_model(faults, max_version_count) }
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
fn promises_hold_with_two_liars_when_every_copy_of_the_edit_is_restored() {
    create_model(Faults { mirror_rollbacks: 3, publisher_rollbacks: 1, ..NO_FAULTS }, 2).assert_holds();
}

#[test]
fn a_leader_skips_a_committed_version_only_if_it_was_not_acknowledged() {
    create_model(Faults { draft_losses: 1, mirror_losses: 1, ..NO_FAULTS }, 3).assert_holds();
    let model = create_liveness_model(Liveness::Edits, Faults { draft_losses: 1, ..NO_FAULTS }, 3);
    Replication { liar_count: 0, ..model }.assert_holds();
}

#[test]
fn every_rule_is_necessary() {
    let old_mirror = Faults { mirror_rollbacks: 1, ..NO_FAULTS };
    for (weakening, model, property) in [
        (Weakening::ReceiptBeforeFsync, create_model(MIRROR_FAULTS, 2), FRESH),
        (Weakening::HeadWithoutCatchUp, create_model(MIRROR_FAULTS, 2), FRESH),
        (Weakening::LostDiskCountsAsIntact, create_model(MIRROR_FAULTS, 2), FRESH),
        (Weakening::NoWaitForReceiptExpiry, create_model(MIRROR_FAULTS, 2), FRESH),
        (Weakening::NoHighWaterMark, create_model(old_mirror, 2), FRESH),
        (Weakening::UnconfirmedLeaderCounts, create_model(MIXED_FAULTS, 2), FRESH),
        (Weakening::NoMirrorComparison, create_model(PUBLISHER_FAULTS, 2), RECOVERED),
        (Weakening::NoNewEpoch, create_model(PUBLISHER_FAULTS, 4), NEVER_SUPERSEDED),
        (Weakening::NoReceiptsBeforeEpoch, create_model(PUBLISHER_FAULTS, 5), UNIQUE),
        (Weakening::NoReceiptsAfterEpoch, create_model(PUBLISHER_FAULTS, 4), UNIQUE),
        (Weakening::UnlimitedUnacknowledged, create_model(PUBLISHER_FAULTS, 5), UNIQUE),
        (Weakening::AdoptedGenesisCountsAsNew, create_model(MIXED_FAULTS, 2), RECOVERED),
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
fn restored_mirror_host_counts_as_one_liar_while_every_newer_copy_is_unreachable() {
    for liar_count in 0..=2u8 {
        let create_variant = |mirror_host_rollbacks| {
            let faults =
                Faults { mirror_host_rollbacks, mirror_losses: liar_count.min(1), publisher_losses: 1, ..NO_FAULTS };
            Replication { liar_count: usize::from(liar_count), ..create_model(faults, 2) }
        };
        create_variant(2 - liar_count).assert_holds();
        create_variant(3 - liar_count).assert_violates(FRESH);
    }
}

/// Five mirrors minus the liars hold the edit, and all but one of those are rolled back.
fn create_slow_download_model(liar_count: u8) -> Replication {
    let faults = Faults { mirror_host_rollbacks: 4 - liar_count, ..NO_FAULTS };
    let acknowledgments = Acknowledgments::FromHonestMirrors;
    Replication { liar_count: liar_count.into(), acknowledgments, ..create_model(faults, 2) }
}

#[test]
fn rolled_back_mirror_hosts_stay_fresh_while_one_newer_copy_replies_however_slowly_it_delivers() {
    let model = create_slow_download_model(2);
    model.assert_holds();
    for weakening in [Weakening::AcknowledgmentExpires, Weakening::ReplyBeforeAcknowledgmentIsStored] {
        Replication { weakening: Some(weakening), ..model }.assert_violates(FRESH);
    }
}

#[test]
#[ignore = "visits a million states"]
fn three_rolled_back_mirror_hosts_stay_fresh_while_one_newer_copy_replies() {
    create_slow_download_model(1).assert_holds();
}

#[test]
#[ignore = "visits millions of states"]
fn four_rolled_back_mirror_hosts_stay_fresh_while_one_newer_copy_replies() {
    create_slow_download_model(0).assert_holds();
}

#[test]
fn files_restored_with_their_marks_count_as_lost_disks() {
    let faults = Faults { mirror_copies: 3, publisher_copies: 1, ..NO_FAULTS };
    create_model(Faults { mirror_copies: 3, ..NO_FAULTS }, 2).assert_holds();
    let model = create_model(Faults { mirror_copies: 2, ..faults }, 3);
    model.assert_holds();
    Replication { liar_count: 0, ..create_model(faults, 2) }.assert_holds();
    Replication { weakening: Some(Weakening::CopiedMirrorCountsAsIntact), ..model }.assert_violates(FRESH);
    Replication { weakening: Some(Weakening::CopiedPublisherMarkIsComplete), ..model }.assert_violates(RECOVERED);
}

#[test]
fn restoring_every_publisher_host_tolerates_two_faulty_mirrors_but_not_three() {
    let model = create_model(Faults { publisher_host_rollbacks: 1, mirror_losses: 1, ..NO_FAULTS }, 3);
    Replication { liar_count: 1, ..model }.assert_holds();
    model.assert_violates(RECOVERED);
}

#[test]
#[ignore = "visits millions of states"]
fn restoring_every_publisher_host_after_the_first_edit_tolerates_three_lost_mirror_disks() {
    let model = create_model(Faults { publisher_host_rollbacks: 1, mirror_losses: 3, ..NO_FAULTS }, 3);
    let model = Replication { liar_count: 0, can_roll_back_to_genesis: false, ..model };
    model.assert_holds();
    Replication { weakening: Some(Weakening::ColdStartCountsAsFailover), ..model }.assert_violates(RECOVERED);
}

#[test]
fn edits_resume_with_five_operators_after_lost_and_old_mirror_disks() {
    let faults = Faults { mirror_losses: 1, mirror_rollbacks: 1, failovers: 1, ..NO_FAULTS };
    let model = create_liveness_model(Liveness::Edits, faults, 2);
    model.assert_holds();
    Replication { weakening: Some(Weakening::LeaderNeedsIntactMirrors), ..model }.assert_violates(EDITS_RESUME);
}

#[test]
fn edits_start_with_five_empty_mirrors_despite_a_publisher_restart() {
    let faults = Faults { failovers: 1, ..NO_FAULTS };
    create_liveness_model(Liveness::FirstStart, faults, 2).assert_holds();
}

#[test]
fn edits_resume_after_lost_and_old_publisher_disks_with_seven_operators_but_not_five() {
    let faults = Faults { mirror_rollbacks: 1, publisher_losses: 1, publisher_rollbacks: 1, ..NO_FAULTS };
    let model = create_liveness_model(Liveness::Edits, faults, 2);
    Replication { liar_count: 0, ..model }.assert_holds();
    model.assert_violates(EDITS_RESUME);
}

#[test]
fn liars_that_withhold_signed_versions_do_not_block_restarted_mirrors() {
    let faults = Faults { mirror_restarts: 1, failovers: 1, ..NO_FAULTS };
    let acknowledgments = Acknowledgments::FromLiar;
    let model = Replication { acknowledgments, ..create_liveness_model(Liveness::Lookups, faults, 4) };
    model.assert_holds();
    for weakening in [Weakening::AcknowledgmentWithoutReceipts, Weakening::ManifestCountsAsAcknowledgment] {
        Replication { weakening: Some(weakening), ..model }.assert_violates(LOOKUPS_RESUME);
    }
}

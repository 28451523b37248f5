//! Feeding a state to the servers' own [`HeadClaims`] and [`MirrorTally`].

use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_replication::{CatchUpStatus, Evidence, HeadClaims, HeadReply, MirrorTally, Position, SourceStatus};
use tpir_table::GENESIS_VERSION;

use super::state::{Mirror, State, VersionIndex};
use super::{EPOCH_GAP, Replication, Weakening};

type Report = (HeadReply, Evidence);

/// Which sources show a signed acknowledgment to a mirror in a round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Acknowledgments {
    /// None is signed or stored. An edit then needs only receipts, which admits more behaviours.
    Omitted,
    /// Every honest mirror that stores it. The download of its version may still take any time.
    FromHonestMirrors,
    /// A liar, as soon as it is signed. The liar also shows the highest signed version, and withholds both versions.
    FromLiar,
}

/// Scales version numbers up so that the model's epoch gap corresponds to the servers'.
pub fn get_position(state: &State, version: VersionIndex) -> Position {
    let offset = state.get_number(Some(version)) - GENESIS_VERSION;
    Position { version: GENESIS_VERSION + offset * (tpir_table::EPOCH_GAP / EPOCH_GAP), manifest_hash: [version; 32] }
}

pub fn create_claims(state: &State, mirror: &Mirror, source_count: usize) -> Box<HeadClaims> {
    let mut claims = HeadClaims::new(source_count);
    claims.record_held_version(mirror.lost_mark.map_or(0, |version| get_position(state, version).version));
    claims.record_acknowledged_version(get_acknowledged_version(state, mirror.has_acknowledgment));
    claims.into()
}

fn get_acknowledged_version(state: &State, is_shown: bool) -> u64 {
    state.signed_acknowledgment.filter(|_| is_shown).map_or(0, |version| get_position(state, version).version)
}

pub fn is_caught_up(state: &State, mirror: &Mirror) -> bool {
    let Some((claims, stored)) = mirror.claims.as_ref().zip(mirror.stored) else { return false };
    claims.get_status(get_position(state, stored), mirror.is_intact) != CatchUpStatus::Behind
}

/// Sorting renames the mirrors, so each round replaces the previous one, and names the sources by rank. One source stands
/// for all that show the acknowledgment.
pub fn collect_mirror_claims(model: &Replication, state: &State, own_index: usize) -> Box<HeadClaims> {
    let mut reports = list_reports(state, model.liar_count);
    reports.remove(own_index);
    let intact_replies = reports.iter().filter(|(reply, _)| reply.status.is_disk_intact);
    let mut positions: Vec<_> = intact_replies.filter_map(|(reply, _)| reply.position).collect();
    positions.sort_by_key(|position| position.version);
    let mut claims = create_claims(state, &state.mirrors[own_index], 1);
    OperatorId::all().zip(positions).for_each(|(operator, position)| claims.record_intact_mirror(operator, position));

    let shown_version = match model.acknowledgments {
        Acknowledgments::FromLiar if model.is_weakened(Weakening::ManifestCountsAsAcknowledgment) => {
            get_position(state, state.find_highest_version()).version
        }
        Acknowledgments::FromLiar => get_acknowledged_version(state, true),
        _ if model.is_weakened(Weakening::AcknowledgmentExpires) => 0,
        _ => get_acknowledged_version(state, state.mirrors.iter().any(|mirror| mirror.has_acknowledgment)),
    };
    claims.record_reply(0, shown_version, true);
    claims
}

/// Returns the tally after each reply, in the order that favours an early quorum: mirrors that prove a newer version
/// reply last, and before them the intact ones.
pub fn list_tallies(state: &State, liar_count: usize, do_liars_claim_intact: bool) -> Vec<MirrorTally> {
    let (publisher, locate) = (state.publisher, |version: Option<_>| version.map(|index| get_position(state, index)));
    let Some(head) = locate(publisher.head) else { return Vec::new() };
    let mut tally = MirrorTally::new(head, locate(publisher.committed), 0, 1, publisher.is_cold_start);
    tally.add_replica(
        Evidence { head: Some(head), high_water_mark: locate(publisher.mark) },
        Some(publisher.is_mark_complete),
    );
    let mut reports = list_reports(state, liar_count);
    for (reply, _) in &mut reports[state.mirrors.len()..] {
        reply.status.is_disk_intact = do_liars_claim_intact;
    }
    reports
        .sort_by_key(|(reply, evidence)| (evidence.get_newest_version() > head.version, reply.status.is_disk_intact));
    let add_report = |(index, (reply, evidence)): (usize, Report)| {
        tally.add_mirror(index, &reply, evidence);
        tally.clone()
    };
    reports.into_iter().enumerate().map(add_report).collect()
}

/// Lists the honest mirrors, then `liar_count` liars that claim an intact disk at version 1.
fn list_reports(state: &State, liar_count: usize) -> Vec<Report> {
    let liar = Mirror { stored: Some(0), is_intact: true, ..Mirror::default() };
    let create_report = |mirror: &Mirror| {
        let [head, high_water_mark] =
            [mirror.stored, mirror.lost_mark].map(|version| version.map(|index| get_position(state, index)));
        let is_disk_intact = mirror.is_intact && mirror.lost_mark.is_none();
        let status = SourceStatus { is_disk_intact, ..SourceStatus::default() };
        (HeadReply { position: head, status, ..HeadReply::default() }, Evidence { head, high_water_mark })
    };
    let mut reports = Vec::with_capacity(OPERATOR_COUNT);
    reports.extend(state.mirrors.iter().chain(std::iter::repeat_n(&liar, liar_count)).map(create_report));
    reports
}

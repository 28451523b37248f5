//! Episodes in which the relays lie, stop, or lose their links.

use rand::RngExt;
use tpir_pir::OperatorId;
use tpir_sealing::ANNOUNCEMENT_LIFETIME;

use super::Scenario;
use super::builder::{Builder, Span};
use crate::cluster::RELAY_COUNT;
use crate::fault::{Fault, NodeId};
use crate::lying_relay::RelayLie;

/// Long enough for every form of a lie to meet some reader, and for 64 consecutive refusals of one reader.
const LIE_SPAN: Span = Span { start: 0.0, end: 12.0 };
/// How long a relay keeps offering the withheld keys after their announcements have expired.
const EXPIRED_SECONDS: f64 = 6.0;

pub fn add_relay_faults(builder: &mut Builder, scenario: Scenario, operators: &[OperatorId]) {
    let lie_at_all_relays = |lie| Fault::RelayLie { lie, relay_count: RELAY_COUNT };
    let (relay_count, span) = (builder.rng.random_range(1..=RELAY_COUNT), builder.choose_span());
    match scenario {
        Scenario::RelayLies => {
            builder.add_fault(LIE_SPAN, Fault::RelayLie { lie: RelayLie::WrongReplies, relay_count })
        }
        Scenario::RelayStall => builder.add_fault(LIE_SPAN, Fault::RelayLie { lie: RelayLie::Stall, relay_count }),
        Scenario::RelayReplay => builder.add_fault(LIE_SPAN, lie_at_all_relays(RelayLie::Replay)),
        Scenario::RelayKeySwap => builder.add_fault(LIE_SPAN, lie_at_all_relays(RelayLie::SwappedKeys)),
        Scenario::RelayRefusals => builder.add_fault(LIE_SPAN, lie_at_all_relays(RelayLie::Refusals)),
        Scenario::RelayRefusalsAndLoss => {
            builder.add_fault(LIE_SPAN, Fault::RelayLie { lie: RelayLie::Refusals, relay_count: 1 });
            builder.add_faults(
                Span { start: span.start, ..LIE_SPAN },
                (1..RELAY_COUNT).map(NodeId::Relay).collect::<Vec<_>>(),
                Fault::Kill,
            );
        }
        Scenario::RelayCollusion => {
            let colluders = *operators.first_chunk().expect("there are seven operators");
            builder.add_fault(LIE_SPAN, lie_at_all_relays(RelayLie::Collusion(colluders)));
        }
        Scenario::RelayWithheldRoot => {
            let end = ANNOUNCEMENT_LIFETIME.as_secs_f64() + EXPIRED_SECONDS;
            builder.add_fault(Span { start: 0.0, end }, lie_at_all_relays(RelayLie::WithheldRoot));
            builder
                .add_fault(Span { start: span.end, ..span }, Fault::RevokeCertificate(NodeId::Scan(operators[0], 0)));
        }
        Scenario::RelayLoss => {
            let relays = Vec::from_iter((0..relay_count).map(NodeId::Relay));
            builder.add_faults(Span { start: span.start, end: 6.0 }, relays.clone(), Fault::Pause);
            // A relay drains for 3 s before it exits.
            builder.add_faults(Span { start: 7.0, end: 8.0 }, relays.clone(), Fault::Terminate);
            builder.add_faults(Span { start: 13.0, end: 15.0 }, relays, Fault::Kill);
            builder.add_operator_faults(&operators[..2]);
        }
        Scenario::RelayPartition => {
            let operator_count = builder.rng.random_range(3..=operators.len());
            let scan_servers = builder.list_scan_servers(&operators[..operator_count]);
            builder.add_link_fault((0..RELAY_COUNT).map(NodeId::Relay).collect(), scan_servers);
        }
        _ => unreachable!("{scenario:?} has no faulty relay"),
    }
}

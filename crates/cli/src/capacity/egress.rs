//! The traffic that leaves each organisation in a month, and its cost.

use serde::Serialize;
use tpir_pir::OPERATOR_COUNT;

use super::plan::Plan;
use super::relay::RelayPlan;

/// A twelfth of a year, as cloud providers count it.
const MONTH_SECONDS: f64 = 730.0 * 3600.0;
const GIGABYTE: f64 = 1e9;

/// The organisations of one role that send the traffic of lookups. Each path of a lookup is a list of these.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sender {
    pub role: &'static str,
    pub organisation_count: usize,
    /// What one organisation sends, averaged over all lookups of the deployment.
    pub bytes_per_lookup: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Volume {
    pub bytes: f64,
    /// In the currency of the price, or `None` without a price.
    pub cost: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct SenderEgress {
    #[serde(flatten)]
    pub sender: Sender,
    /// The volume of one organisation.
    #[serde(flatten)]
    pub volume: Volume,
}

#[derive(Clone, Debug, Serialize)]
pub struct MonthlyEgress {
    pub mean_lookups_per_second: f64,
    pub senders: Vec<SenderEgress>,
    /// The volume of all organisations together.
    pub total: Volume,
}

/// `plan` is that of an operator on the same path: behind `relays`, or without them on the direct path.
pub fn list_senders(plan: &Plan, relays: Option<&RelayPlan>) -> Vec<Sender> {
    let operators =
        Sender { role: "operator", organisation_count: OPERATOR_COUNT, bytes_per_lookup: plan.egress_bytes_per_lookup };
    let owner = relays.map(|relays| Sender {
        role: "owner",
        organisation_count: 1,
        bytes_per_lookup: relays.egress_bytes_per_lookup,
    });
    [operators].into_iter().chain(owner).collect()
}

pub fn compute_monthly_egress(
    senders: &[Sender],
    mean_lookups_per_second: f64,
    price_per_gigabyte: Option<f64>,
) -> MonthlyEgress {
    let compute_volume = |bytes_per_lookup: f64| {
        let bytes = bytes_per_lookup * mean_lookups_per_second * MONTH_SECONDS;
        Volume { bytes, cost: price_per_gigabyte.map(|price| bytes / GIGABYTE * price) }
    };
    let total_bytes_per_lookup =
        senders.iter().map(|sender| sender.organisation_count as f64 * sender.bytes_per_lookup).sum();
    MonthlyEgress {
        mean_lookups_per_second,
        senders: Vec::from_iter(
            senders.iter().map(|&sender| SenderEgress { sender, volume: compute_volume(sender.bytes_per_lookup) }),
        ),
        total: compute_volume(total_bytes_per_lookup),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_total_counts_every_organisation_of_every_role() {
        let senders = [
            Sender { role: "operator", organisation_count: 7, bytes_per_lookup: 10_000.0 },
            Sender { role: "owner", organisation_count: 1, bytes_per_lookup: 30_000.0 },
        ];
        let egress = compute_monthly_egress(&senders, 100.0, Some(0.25));
        let volumes = [egress.senders[0].volume, egress.senders[1].volume, egress.total];
        assert_eq!(
            volumes.map(|volume| (volume.bytes, volume.cost)),
            [(2_628e9, Some(657.0)), (7_884e9, Some(1_971.0)), (26_280e9, Some(6_570.0))]
        );
        assert_eq!(compute_monthly_egress(&senders, 100.0, None).total.cost, None);
    }
}

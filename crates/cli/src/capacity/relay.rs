//! Capacity planning for the owner's relays.

use serde::Serialize;
use tpir_pir::QUORUM_SIZE;

use super::costs::{
    CONNECTION_BYTES, ENVELOPE_BYTES, LINK_ENVELOPE_BYTES, RELAY_CONNECTION_CPU_SECONDS, RELAY_REQUEST_CPU_SECONDS,
    SEALING_BYTES, VIEW_BYTES,
};
use super::plan::{MAX_CPU_UTILIZATION, Requirements};

/// What all relays need together. Their hosts have as many cores as a scan host.
#[derive(Clone, Debug, Serialize)]
pub struct RelayPlan {
    pub required_cores: f64,
    pub host_count: u32,
    /// From readers and operators.
    pub ingress_bytes_per_second: f64,
    pub reader_egress_bytes_per_second: f64,
    pub operator_egress_bytes_per_second: f64,
    /// To readers and operators, with the share of the searches and new readers.
    pub egress_bytes_per_lookup: f64,
}

/// Ignores `requirements.faults`, since a relay finds liars and steers readers to five other operators.
pub fn compute_relay_plan(requirements: Requirements) -> RelayPlan {
    let Requirements { lookups_per_second, cold_share, .. } = requirements;
    // All of the following are per lookup.
    let (request_count, member_count) = (requirements.count_requests(), QUORUM_SIZE as f64);
    let sealed_bytes = member_count
        * (requirements.sum_over_queries(|geometry| geometry.share_bytes()) + request_count * SEALING_BYTES);
    let row_bytes = requirements.sum_over_queries(|geometry| geometry.answer_bytes());
    let ingress_bytes = sealed_bytes + member_count * (row_bytes + request_count * LINK_ENVELOPE_BYTES);
    let cold_bytes = CONNECTION_BYTES + VIEW_BYTES + requirements.sum_metadata_bytes();
    let reader_bytes = row_bytes + request_count * ENVELOPE_BYTES + cold_share * cold_bytes;
    let cpu_seconds = request_count * RELAY_REQUEST_CPU_SECONDS
        + cold_share * RELAY_CONNECTION_CPU_SECONDS
        + (ingress_bytes + sealed_bytes + reader_bytes) / requirements.network_bytes_per_core_second;

    let required_cores = lookups_per_second * cpu_seconds / MAX_CPU_UTILIZATION;
    RelayPlan {
        required_cores,
        host_count: (required_cores / f64::from(requirements.host_core_count)).ceil() as u32,
        ingress_bytes_per_second: lookups_per_second * ingress_bytes,
        reader_egress_bytes_per_second: lookups_per_second * reader_bytes,
        operator_egress_bytes_per_second: lookups_per_second * sealed_bytes,
        egress_bytes_per_lookup: reader_bytes + sealed_bytes,
    }
}

#[cfg(test)]
mod tests {
    use super::super::plan::tests::REQUIREMENTS;
    use super::super::{Faults, compute_plan};
    use super::*;

    #[test]
    fn relays_receive_what_the_operators_send_and_forward_each_mask_once() {
        let requirements =
            Requirements { searches_per_second: 5_000.0, faults: Faults::None, is_relayed: true, ..REQUIREMENTS };
        let (relays, operator) = (compute_relay_plan(requirements), compute_plan(requirements, |_, _| 1e12).unwrap());
        let masks = 7.0 * operator.ingress_bytes_per_second;
        assert!((relays.operator_egress_bytes_per_second - masks).abs() < 1.0, "{relays:?}");
        assert!((relays.ingress_bytes_per_second - masks - 7.0 * operator.egress_bytes_per_second).abs() < 1.0);
    }

    #[test]
    fn a_reader_gets_one_row_and_a_new_one_also_a_connection_and_the_metadata() {
        let [warm, cold] = [0.0, 1.0].map(|cold_share| compute_relay_plan(Requirements { cold_share, ..REQUIREMENTS }));
        assert_eq!(warm.reader_egress_bytes_per_second, 1e4 * (26_176.0 + ENVELOPE_BYTES));
        let cold_bytes = CONNECTION_BYTES + VIEW_BYTES + 100_000.0;
        assert_eq!(cold.egress_bytes_per_lookup - warm.egress_bytes_per_lookup, cold_bytes);
        let expected_cores = 1e4 * (RELAY_CONNECTION_CPU_SECONDS + cold_bytes / 1e9) / 0.75;
        assert!((cold.required_cores - warm.required_cores - expected_cores).abs() < 1e-6, "{cold:?}");
        assert!((0.0..8.0).contains(&(8.0 * f64::from(cold.host_count) - cold.required_cores)), "{cold:?}");
    }
}

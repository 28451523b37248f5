//! Capacity planning for one operator, from this machine's measured scan rate.

use anyhow::{Result, ensure};
use serde::Serialize;
use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};
use tpir_search::LOOKUP_COUNT;
use tpir_table::Geometry;

use super::costs::{
    CONNECTION_BYTES, CONNECTION_CPU_SECONDS, DEVICE_QUERY_CPU_SECONDS, ENVELOPE_BYTES, INDEX_METADATA_BYTES,
    LINK_ENVELOPE_BYTES, REQUEST_CPU_SECONDS, SEALED_QUERY_CPU_SECONDS, SEALING_BYTES,
};
use super::device::DeviceCapacity;

/// The duration of a pass at the peak, which sets the batch.
const PASS_SECONDS: f64 = 0.06;
/// A shard must be small enough that a host reads it from memory in this time.
const MAX_READ_SECONDS: f64 = 0.096;
/// Beyond this use of its cores, a host's threads queue, and lookups with stalled replies miss p99 <= 250 ms.
pub(super) const MAX_CPU_UTILIZATION: f64 = 0.75;
/// A scan server's memory is at most this multiple of its matrix, plus `PROCESS_BYTES`. It holds two during a relayout.
const MEMORY_FACTOR: f64 = 2.3;
const PROCESS_BYTES: f64 = 64e6;
const MAX_BATCH_SIZE: usize = 1024;

/// What the other operators do at the peak.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    /// Each operator is in five of seven quorums.
    None,
    /// The remaining operators are in every quorum.
    TwoDown,
    /// Clients send the full query to every operator.
    TwoLiars,
}

#[derive(Clone, Copy, Debug)]
pub struct Requirements {
    pub geometry: Geometry,
    /// The directory and dictionary, which a new reader downloads from one operator.
    pub metadata_bytes: f64,
    pub lookups_per_second: f64,
    /// The fraction of lookups by readers that have no connection and no metadata.
    pub cold_share: f64,
    pub searches_per_second: f64,
    pub index_geometry: Geometry,
    pub faults: Faults,
    /// Whether the readers use relays instead of the direct path.
    pub is_relayed: bool,
    pub host_core_count: u32,
    pub host_memory_bytes: f64,
    /// Traffic, both directions together, that occupies one core with TLS and the network stack.
    pub network_bytes_per_core_second: f64,
    /// Each scan host's device, or `None` if its CPU scans.
    pub device: Option<DeviceCapacity>,
}

impl Requirements {
    /// Returns the lookups and searches, for each lookup.
    pub(super) fn count_requests(&self) -> f64 {
        1.0 + self.count_searches()
    }

    fn count_searches(&self) -> f64 {
        self.searches_per_second / self.lookups_per_second
    }

    /// Sums `get_amount` over the queries that one member of the quorum receives for a lookup and its share of the searches.
    pub(super) fn sum_over_queries(&self, get_amount: impl Fn(Geometry) -> usize) -> f64 {
        let index_amount = self.count_searches() * LOOKUP_COUNT as f64 * get_amount(self.index_geometry) as f64;
        get_amount(self.geometry) as f64 + index_amount
    }

    /// Returns the metadata that a new reader downloads, with that of its search.
    pub(super) fn sum_metadata_bytes(&self) -> f64 {
        self.metadata_bytes + self.count_searches().min(1.0) * INDEX_METADATA_BYTES
    }
}

/// What each operator needs. Every scan server has a host of its own.
#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    pub shard_count: u32,
    pub replica_count: u32,
    /// Cores that serve the peak rate within the latency target, before rounding up to whole hosts.
    pub required_cores: f64,
    pub provisioned_cores: u64,
    /// Capacity of the provisioned cores.
    pub max_lookups_per_second: f64,
    /// The fraction of each device's time that the peak rate occupies. Zero without a device.
    pub device_utilization: f64,
    /// In binary queries, of which a full query counts as two. Zero with a device.
    pub batch_size: usize,
    /// Matrix bytes times binary queries, at `batch_size`.
    pub scan_bytes_per_core_second: f64,
    pub scan_server_memory_bytes: f64,
    pub ingress_bytes_per_second: f64,
    pub egress_bytes_per_second: f64,
    /// Averaged over all lookups of the deployment, with their share of the searches and new readers.
    pub egress_bytes_per_lookup: f64,
    /// Traffic between the shards.
    pub internal_bytes_per_second: f64,
}

/// `get_scan_rate` takes a thread's block count and the batch size, as [`crate::capacity::measure_scan_rate`] does.
pub fn compute_plan(requirements: Requirements, mut get_scan_rate: impl FnMut(usize, usize) -> f64) -> Result<Plan> {
    let Requirements { geometry, lookups_per_second, cold_share, host_core_count, host_memory_bytes, .. } =
        requirements;
    ensure!((0.0..=1.0).contains(&cold_share), "the cold share must be from 0 to 1, got {cold_share}");
    let (matrix_bytes, host_cores) = (geometry.matrix_bytes() as f64 / 2.0, f64::from(host_core_count));
    let scan_limit_bytes = match requirements.device {
        Some(device) => device.memory_bytes / MEMORY_FACTOR,
        None => get_scan_rate(geometry.row_block_count as usize, 1) * host_cores * MAX_READ_SECONDS,
    };
    // A server whose device fails needs the host's memory instead.
    let max_shard_bytes = scan_limit_bytes.min((host_memory_bytes - PROCESS_BYTES) / MEMORY_FACTOR);
    let shards = (matrix_bytes / max_shard_bytes).ceil();
    ensure!(
        (1.0..=f64::from(geometry.row_block_count)).contains(&shards),
        "a host with {host_core_count} cores and {host_memory_bytes} bytes of memory is too small for this table"
    );

    // All of the following are per lookup.
    let (quorum_share, query_cost, operator_count) = match requirements.faults {
        Faults::None => (QUORUM_SIZE as f64 / OPERATOR_COUNT as f64, 1.0, OPERATOR_COUNT),
        Faults::TwoDown => (1.0, 1.0, QUORUM_SIZE),
        Faults::TwoLiars => (1.0, 2.0, QUORUM_SIZE),
    };
    let sum_over_queries =
        |get_amount: &dyn Fn(Geometry) -> usize| quorum_share * requirements.sum_over_queries(get_amount);
    let has_liars = requirements.faults == Faults::TwoLiars;
    let query_count = sum_over_queries(&|_| 1);
    let scanned_bytes = sum_over_queries(&|geometry| geometry.matrix_bytes() as usize / 2);
    let (mut share_bytes, row_bytes) = (
        sum_over_queries(&|geometry| geometry.share_bytes()),
        sum_over_queries(&|geometry| if has_liars { geometry.full_answer_bytes() } else { geometry.answer_bytes() }),
    );
    let answer_bytes = query_count * ENVELOPE_BYTES + row_bytes;
    let internal_bytes = (shards - 1.0) * (share_bytes + answer_bytes / shards);
    let (egress_bytes, request_seconds) = if requirements.is_relayed {
        // A search is one sealed query.
        let sealed_count = quorum_share * requirements.count_requests();
        share_bytes += sealed_count * SEALING_BYTES;
        (row_bytes + sealed_count * LINK_ENVELOPE_BYTES, sealed_count * SEALED_QUERY_CPU_SECONDS)
    } else {
        let cold_bytes = quorum_share * CONNECTION_BYTES + requirements.sum_metadata_bytes() / operator_count as f64;
        let connection_seconds = cold_share * quorum_share * CONNECTION_CPU_SECONDS;
        (answer_bytes + cold_share * cold_bytes, query_count * REQUEST_CPU_SECONDS + connection_seconds)
    };
    let network_seconds = request_seconds
        + (share_bytes + egress_bytes + 2.0 * internal_bytes) / requirements.network_bytes_per_core_second;

    // The batch is what one replica's cores complete in a pass, and the scan rate rises with the batch.
    let replica_cores = shards * host_cores;
    let block_count = (f64::from(geometry.row_block_count) / replica_cores).ceil() as usize;
    let (mut batch_size, mut scan_rate, mut lookup_seconds) = (0, 0.0, 0.0);
    let mut device_seconds = 0.0;
    if let Some(device) = requirements.device {
        let device_rate = if has_liars { device.full_query_bytes_per_second } else { device.mask_bytes_per_second };
        device_seconds = scanned_bytes / shards / device_rate;
        lookup_seconds = query_count * shards * DEVICE_QUERY_CPU_SECONDS + network_seconds;
    } else {
        for _ in 0..4 {
            let pass_cpu_seconds = PASS_SECONDS * replica_cores * MAX_CPU_UTILIZATION;
            batch_size =
                ((pass_cpu_seconds * quorum_share * query_cost / lookup_seconds) as usize).clamp(1, MAX_BATCH_SIZE);
            scan_rate = get_scan_rate(block_count, batch_size);
            lookup_seconds = query_cost * scanned_bytes / scan_rate + network_seconds;
        }
    }

    lookup_seconds /= MAX_CPU_UTILIZATION;
    let required_cores = lookups_per_second * lookup_seconds;
    let replica_seconds = (lookup_seconds / replica_cores).max(device_seconds);
    let replicas = (lookups_per_second * replica_seconds).ceil();
    Ok(Plan {
        shard_count: shards as u32,
        replica_count: replicas as u32,
        required_cores,
        provisioned_cores: (replicas * replica_cores) as u64,
        max_lookups_per_second: replicas / replica_seconds,
        device_utilization: lookups_per_second * device_seconds / replicas,
        batch_size,
        scan_bytes_per_core_second: scan_rate,
        scan_server_memory_bytes: matrix_bytes / shards * MEMORY_FACTOR + PROCESS_BYTES,
        ingress_bytes_per_second: lookups_per_second * share_bytes,
        egress_bytes_per_second: lookups_per_second * egress_bytes,
        egress_bytes_per_lookup: egress_bytes,
        internal_bytes_per_second: lookups_per_second * internal_bytes,
    })
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// An operator scans 4.9152 GB. A share has 24,000 bytes, and an answer 26,176 or 78,528.
    pub const REQUIREMENTS: Requirements = Requirements {
        geometry: Geometry { group_count: 64_000, row_block_count: 400 },
        metadata_bytes: 100_000.0,
        lookups_per_second: 10_000.0,
        cold_share: 0.0,
        searches_per_second: 0.0,
        index_geometry: Geometry { group_count: 6_400, row_block_count: 40 },
        faults: Faults::TwoDown,
        is_relayed: false,
        host_core_count: 8,
        host_memory_bytes: 32e9,
        network_bytes_per_core_second: 1e9,
        device: None,
    };

    fn get_scan_rate(_: usize, batch_size: usize) -> f64 {
        (10e9 * (batch_size as f64).powi(2)).min(1e12)
    }

    #[test]
    fn cores_cover_the_scan_the_network_and_new_connections() {
        let warm_cores = 49.152 + 0.5 + 0.51076;
        for (faults, cold_share, expected_cores, expected_replica_count) in [
            (Faults::TwoDown, 0.0, warm_cores, 9),
            (Faults::None, 0.0, warm_cores * 5.0 / 7.0, 6),
            (Faults::TwoDown, 0.5, warm_cores + 3.0 + 0.13, 9),
            (Faults::TwoLiars, 0.0, 98.304 + 0.5 + 1.03428, 17),
        ] {
            let plan = compute_plan(Requirements { faults, cold_share, ..REQUIREMENTS }, get_scan_rate).unwrap();
            assert!((plan.required_cores - expected_cores / 0.75).abs() < 1e-6, "{faults:?}: {plan:?}");
            assert_eq!((plan.shard_count, plan.replica_count), (1, expected_replica_count));
        }
    }

    #[test]
    fn behind_relays_an_operator_opens_sealed_queries_and_new_readers_cost_it_nothing() {
        let egress_bytes = 26_176.0 + LINK_ENVELOPE_BYTES;
        let network_seconds = SEALED_QUERY_CPU_SECONDS + (24_000.0 + SEALING_BYTES + egress_bytes) / 1e9;
        for cold_share in [0.0, 1.0] {
            let plan =
                compute_plan(Requirements { is_relayed: true, cold_share, ..REQUIREMENTS }, get_scan_rate).unwrap();
            assert!((plan.required_cores - (49.152 + 1e4 * network_seconds) / 0.75).abs() < 1e-6, "{plan:?}");
            assert_eq!(plan.egress_bytes_per_lookup, egress_bytes);
        }
    }

    #[test]
    fn a_search_costs_four_queries_of_the_index() {
        let compute_cores = |requirements| compute_plan(requirements, |_, _| 1e12).unwrap().required_cores;
        let index_queries =
            Requirements { geometry: REQUIREMENTS.index_geometry, lookups_per_second: 20_000.0, ..REQUIREMENTS };
        let expected = compute_cores(REQUIREMENTS) + compute_cores(index_queries);
        assert!((compute_cores(Requirements { searches_per_second: 5_000.0, ..REQUIREMENTS }) - expected).abs() < 1e-6);
    }

    #[test]
    fn a_device_replaces_the_scan_cores_and_bounds_the_replicas_and_shards() {
        let device =
            DeviceCapacity { mask_bytes_per_second: 98.304e12, full_query_bytes_per_second: 2e13, memory_bytes: 24e9 };
        let plan_with = |faults, device| {
            compute_plan(Requirements { faults, device: Some(device), ..REQUIREMENTS }, |_, _| unreachable!()).unwrap()
        };
        let plan = plan_with(Faults::TwoDown, device);
        assert_eq!((plan.shard_count, plan.replica_count), (1, 1));
        assert!(
            (plan.required_cores - 1.51076 / 0.75).abs() < 1e-6 && (plan.device_utilization - 0.5).abs() < 1e-6,
            "{plan:?}"
        );
        assert_eq!(plan_with(Faults::TwoLiars, device).replica_count, 3);
        assert_eq!(plan_with(Faults::TwoDown, DeviceCapacity { memory_bytes: 8e9, ..device }).shard_count, 2);
    }

    #[test]
    fn too_little_memory_or_memory_bandwidth_adds_shards() {
        let count_shards = |requirements| compute_plan(requirements, get_scan_rate).map(|plan| plan.shard_count);
        assert_eq!(count_shards(Requirements { host_memory_bytes: 4e9, ..REQUIREMENTS }).unwrap(), 3);
        assert_eq!(count_shards(Requirements { host_core_count: 2, ..REQUIREMENTS }).unwrap(), 3);
        assert!(count_shards(Requirements { host_memory_bytes: 1e6, ..REQUIREMENTS }).is_err());
    }
}

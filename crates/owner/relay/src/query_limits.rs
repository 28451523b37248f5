//! Bounds what one query, and one client's queries together, can make the relay hold.

use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::relay::{MAX_SEALING_OVERHEAD_BYTES, RelayedQuery};
use tpir_server_runtime::ClientTable;
use tpir_table::Geometry;
use tpir_transport::ClientId;

/// The requests that wait for one operator alone may hold one part in this many of the memory.
const OPERATOR_DIVISOR: u32 = 8;

/// The memory of the queries in progress, in KiB.
pub(crate) struct QueryMemory {
    total: MemoryPool,
    operators: [MemoryPool; OPERATOR_COUNT],
}

struct MemoryPool {
    max_kib: u32,
    used_kib: AtomicU32,
    client_kib: ClientTable<AtomicU32>,
}

/// Returns its memory to a pool when it is dropped.
pub(crate) type MemoryReservation<'a> = [Option<CounterReservation<'a>>; 2];

/// Subtracts its amount from a counter when it is dropped.
pub(crate) struct CounterReservation<'a> {
    counter: &'a AtomicU32,
    amount: u32,
}

impl<'a> CounterReservation<'a> {
    /// Adds `amount` to `counter`, unless the sum would exceed `max_count`.
    fn reserve_amount(counter: &'a AtomicU32, amount: u32, max_count: u32) -> Option<Self> {
        let add_amount = |count: u32| count.checked_add(amount).filter(|&sum| sum <= max_count);
        counter.try_update(Relaxed, Relaxed, add_amount).ok().map(|_| Self { counter, amount })
    }
}

impl Drop for CounterReservation<'_> {
    fn drop(&mut self) {
        self.counter.fetch_sub(self.amount, Relaxed);
    }
}

impl QueryMemory {
    pub fn new(max_mib: NonZeroU32) -> Self {
        let max_kib = max_mib.get().saturating_mul(1024);
        let operators = std::array::from_fn(|_| MemoryPool::new(max_kib / OPERATOR_DIVISOR));
        Self { total: MemoryPool::new(max_kib), operators }
    }

    /// Counts a request that waits for `operator` alone, as those of a full query do. The relay cannot tell whether the reader
    /// needs that answer, so it waits long, and two operators that never answer could otherwise fill the memory.
    pub fn reserve_for_operator(
        &self,
        operator: OperatorId,
        client: ClientId,
        byte_count: usize,
    ) -> Option<MemoryReservation<'_>> {
        let pool = &self.operators[operator.index()];
        pool.reserve_bytes(client, byte_count.min(pool.max_kib as usize * 1024))
    }

    pub fn reserve_bytes(&self, client: ClientId, byte_count: usize) -> Option<MemoryReservation<'_>> {
        self.total.reserve_bytes(client, byte_count)
    }
}

impl MemoryPool {
    fn new(max_kib: u32) -> Self {
        Self { max_kib, used_kib: AtomicU32::default(), client_kib: ClientTable::default() }
    }

    /// A public client gets more memory only while it holds no more than would stay free. One client can thus take about
    /// half, two a third each, and so on.
    fn reserve_bytes(&self, client: ClientId, byte_count: usize) -> Option<MemoryReservation<'_>> {
        let kib = u32::try_from(byte_count.div_ceil(1024)).ok()?;
        let client_reservation = if client.is_public() {
            let free_kib = self.max_kib - self.used_kib.load(Relaxed);
            Some(CounterReservation::reserve_amount(self.client_kib.get_slot(client), kib, free_kib)?)
        } else {
            None
        };
        Some([client_reservation, Some(CounterReservation::reserve_amount(&self.used_kib, kib, self.max_kib)?)])
    }
}

/// Returns whether the sizes in `query` are those of a query for a matrix with `geometry`.
pub(crate) fn matches_geometry(query: &RelayedQuery, geometry: Geometry) -> bool {
    let share_count = usize::from(query.context.share_count);
    let answer_bytes = if query.context.is_full { geometry.full_answer_bytes() } else { geometry.answer_bytes() };
    let max_ciphertext_bytes = share_count * geometry.share_bytes() + MAX_SEALING_OVERHEAD_BYTES;
    query.answer_bytes as usize == share_count * answer_bytes
        && query.members.iter().all(|(_, sealed)| sealed.ciphertext.len() <= max_ciphertext_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_public_client_leaves_memory_for_the_next() {
        let memory = QueryMemory::new(NonZeroU32::MIN);
        let fill_memory = |address: &str| {
            let client = ClientId::identify_connection(address.parse().unwrap());
            Vec::from_iter(std::iter::from_fn(|| memory.reserve_bytes(client, 1000)))
        };
        let reservations = ["192.0.2.1", "192.0.2.2", "10.0.0.1", "192.0.2.3"].map(fill_memory);
        assert_eq!(reservations.each_ref().map(Vec::len), [512, 256, 256, 0]);
        drop(reservations);
        assert_eq!(fill_memory("192.0.2.1").len(), 512);
    }

    #[test]
    fn one_client_leaves_part_of_an_operators_memory_for_the_next() {
        let (memory, operator) = (QueryMemory::new(NonZeroU32::MIN), OperatorId::new(1).unwrap());
        let reservations = ["192.0.2.1", "192.0.2.2"].map(|address| {
            let client = ClientId::identify_connection(address.parse().unwrap());
            Vec::from_iter(std::iter::from_fn(|| memory.reserve_for_operator(operator, client, 1000)))
        });
        assert_eq!(reservations.each_ref().map(Vec::len), [64, 32]);
    }
}

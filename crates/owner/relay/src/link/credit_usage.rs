//! The credit that the queries on one link use.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use tpir_transport::ClientId;

#[derive(Default)]
pub(super) struct CreditUsage(Arc<Mutex<Costs>>);

#[derive(Default)]
struct Costs {
    total: u32,
    /// The part of `total` that each public client holds. No entry is zero.
    clients: HashMap<ClientId, u32>,
}

/// Returns its credit when it is dropped.
pub(crate) struct CreditReservation {
    costs: Arc<Mutex<Costs>>,
    cost: u32,
    client: Option<ClientId>,
}

impl CreditUsage {
    /// Returns the credit in use, in which that of `client` counts twice. A client thus gets more only while it holds less than
    /// is free: one can take about half, two a third each, and so on.
    pub fn weigh_usage(&self, client: Option<ClientId>) -> u32 {
        let costs = self.0.lock();
        costs.total + client.and_then(|client| costs.clients.get(&client)).unwrap_or(&0)
    }

    pub fn count_reservations(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }

    /// `cost` is positive.
    pub fn reserve_credit(&self, cost: u32, client: Option<ClientId>) -> CreditReservation {
        let mut costs = self.0.lock();
        costs.total += cost;
        if let Some(client) = client {
            *costs.clients.entry(client).or_default() += cost;
        }
        CreditReservation { costs: self.0.clone(), cost, client }
    }
}

impl Drop for CreditReservation {
    fn drop(&mut self) {
        let mut costs = self.costs.lock();
        costs.total -= self.cost;
        if let Some(Entry::Occupied(mut entry)) = self.client.map(|client| costs.clients.entry(client)) {
            *entry.get_mut() -= self.cost;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

//! State for each client, in a fixed amount of memory and without locks.

use std::hash::{BuildHasher, RandomState};

use governor::nanos::Nanos;
use governor::state::{InMemoryState, NotKeyed, StateStore};
use tpir_transport::ClientId;

/// Each client that is at a limit also limits one in this many of the others.
const SLOT_COUNT: usize = 1 << 18;

/// Clients whose ids collide share a slot. Nobody can choose a collision, since the hash has a secret key. No slot is ever
/// evicted, so a flood of new addresses neither grows the table nor resets a client's state.
pub struct ClientTable<T> {
    slots: Box<[T]>,
    hasher: RandomState,
}

impl<T: Default> Default for ClientTable<T> {
    fn default() -> Self {
        Self { slots: std::iter::repeat_with(T::default).take(SLOT_COUNT).collect(), hasher: RandomState::new() }
    }
}

impl<T> ClientTable<T> {
    pub fn get_slot(&self, client: ClientId) -> &T {
        &self.slots[self.hasher.hash_one(client) as usize % SLOT_COUNT]
    }
}

impl StateStore for ClientTable<InMemoryState> {
    type Key = ClientId;

    fn measure_and_replace<T, F, E>(&self, client: &ClientId, update: F) -> Result<T, E>
    where
        F: Fn(Option<Nanos>) -> Result<(T, Nanos), E>,
    {
        self.get_slot(*client).measure_and_replace(&NotKeyed::NonKey, update)
    }
}

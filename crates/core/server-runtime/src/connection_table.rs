//! The anonymous connections of a server, and the choice of an idle one to evict.
//!
//! Browsers do not close their connections, so a busy server is always near its limit. See
//! `journal/connection-eviction.md`.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio_util::sync::CancellationToken;

/// One in this many slots is kept for evicted connections, which need a round trip to close without losing a request.
const CLOSING_SLOT_DIVISOR: usize = 8;

type SlotId = u64;

pub(crate) struct ConnectionTable {
    max_connections: usize,
    evicted_counter: Counter,
    state: Mutex<TableState>,
}

#[derive(Default)]
struct TableState {
    entries: HashMap<SlotId, Entry>,
    next_id: SlotId,
    /// The number of entries with `is_closing`.
    closing_count: usize,
    /// Entries with no open request that are not closing, by [`Entry::evictable_at`].
    idle: BTreeSet<(Instant, SlotId)>,
    /// Likewise for closing entries.
    idle_closing: BTreeSet<(Instant, SlotId)>,
}

struct Entry {
    /// `None` early in the handshake, and while a request is open.
    evictable_at: Option<Instant>,
    is_closing: bool,
    signals: EvictionSignals,
}

#[derive(Clone, Default)]
pub(crate) struct EvictionSignals {
    /// The connection must complete its open requests and close.
    pub close_token: CancellationToken,
    /// The slot has been given to another connection, so this one must close at once. Follows `close_token`.
    pub abort_token: CancellationToken,
}

/// A connection's entry in the table, which is removed when this is dropped.
pub(crate) struct ConnectionSlot {
    pub signals: EvictionSignals,
    table: Arc<ConnectionTable>,
    id: SlotId,
}

impl ConnectionTable {
    pub fn new(max_connections: usize, evicted_counter: Counter) -> Arc<Self> {
        Arc::new(Self { max_connections, evicted_counter, state: Mutex::default() })
    }

    /// Returns whether over three quarters of the slots hold connections that are not idle.
    pub fn is_short_of_slots(&self) -> bool {
        let state = self.state.lock();
        state.entries.len() - state.idle.len() - state.idle_closing.len() > self.max_connections / 4 * 3
    }

    /// Returns `None` only if the table is full and none of its connections is idle.
    pub fn admit_connection(self: &Arc<Self>, now: Instant) -> Option<ConnectionSlot> {
        let mut state = self.state.lock();
        let is_full = state.entries.len() >= self.max_connections;
        let eviction_threshold = self.max_connections - self.max_connections.div_ceil(CLOSING_SLOT_DIVISOR);
        while let Some(&(evictable_at, id)) = state.idle.first() {
            let is_due = evictable_at <= now && state.entries.len() - state.closing_count >= eviction_threshold;
            let is_required = is_full && state.idle_closing.is_empty();
            if !is_due && !is_required {
                break;
            }
            state.start_closing(id, now);
            self.evicted_counter.inc();
        }
        if is_full {
            let &(_, id) = state.idle_closing.first()?;
            state.remove_entry(id)?.signals.abort_token.cancel();
        }
        let (id, signals) = (state.next_id, EvictionSignals::default());
        state.next_id += 1;
        state.entries.insert(id, Entry { evictable_at: None, is_closing: false, signals: signals.clone() });
        Some(ConnectionSlot { signals, table: self.clone(), id })
    }
}

impl TableState {
    fn set_evictable_at(&mut self, id: SlotId, evictable_at: Option<Instant>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let queue = if entry.is_closing { &mut self.idle_closing } else { &mut self.idle };
        if let Some(previous) = std::mem::replace(&mut entry.evictable_at, evictable_at) {
            queue.remove(&(previous, id));
        }
        queue.extend(evictable_at.map(|instant| (instant, id)));
    }

    fn start_closing(&mut self, id: SlotId, now: Instant) {
        self.set_evictable_at(id, None);
        let entry = self.entries.get_mut(&id).expect("every queued id has an entry");
        entry.is_closing = true;
        entry.signals.close_token.cancel();
        self.closing_count += 1;
        self.set_evictable_at(id, Some(now));
    }

    fn remove_entry(&mut self, id: SlotId) -> Option<Entry> {
        self.set_evictable_at(id, None);
        let entry = self.entries.remove(&id)?;
        self.closing_count -= usize::from(entry.is_closing);
        Some(entry)
    }
}

impl ConnectionSlot {
    pub fn mark_busy(&self) {
        self.table.state.lock().set_evictable_at(self.id, None);
    }

    /// Idle connections are evicted in order of `evictable_at`, and before that time only from a full table.
    pub fn mark_idle(&self, evictable_at: Instant) {
        self.table.state.lock().set_evictable_at(self.id, Some(evictable_at));
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.table.state.lock().remove_entry(self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn fill_table(max_connections: usize, slot_count: usize) -> (Arc<ConnectionTable>, Vec<ConnectionSlot>, Instant) {
        let (table, now) = (ConnectionTable::new(max_connections, Counter::default()), Instant::now());
        let slots = (0..slot_count).map(|_| table.admit_connection(now).unwrap()).collect();
        (table, slots, now)
    }

    /// Returns the indices of the closing slots and of the aborted ones.
    fn list_evictions(slots: &[ConnectionSlot]) -> [Vec<usize>; 2] {
        let list_cancelled = |get_token: fn(&EvictionSignals) -> &CancellationToken| {
            (0..slots.len()).filter(|&index| get_token(&slots[index].signals).is_cancelled()).collect()
        };
        [list_cancelled(|signals| &signals.close_token), list_cancelled(|signals| &signals.abort_token)]
    }

    #[test]
    fn longest_idle_connection_closes_gracefully_until_its_slot_is_needed() {
        let (table, mut slots, now) = fill_table(8, 7);
        for (index, idle_seconds) in [(2, 1), (4, 3), (5, 2)] {
            slots[index].mark_idle(now - idle_seconds * SECOND);
        }
        slots.extend(table.admit_connection(now));
        assert_eq!(list_evictions(&slots), [vec![4], vec![]]);
        slots.extend(table.admit_connection(now + SECOND));
        assert_eq!(list_evictions(&slots), [vec![4, 5], vec![4]]);
    }

    #[test]
    fn connection_is_evicted_early_only_from_a_full_table() {
        let (table, mut slots, now) = fill_table(8, 7);
        slots[0].mark_idle(now + SECOND);
        slots.extend(table.admit_connection(now));
        assert_eq!(list_evictions(&slots), [Vec::<usize>::new(), vec![]]);
        slots.extend(table.admit_connection(now));
        assert_eq!(list_evictions(&slots), [vec![0], vec![0]]);
    }

    #[test]
    fn closing_connection_with_a_late_request_is_not_aborted() {
        let (table, mut slots, now) = fill_table(8, 7);
        slots[0].mark_idle(now);
        slots.extend(table.admit_connection(now));
        slots[0].mark_busy();
        assert!(table.admit_connection(now).is_none());
        assert_eq!(list_evictions(&slots), [vec![0], vec![]]);
        slots.clear();
        let state = table.state.lock();
        assert_eq!(state.entries.len() + state.closing_count + state.idle.len() + state.idle_closing.len(), 0);
    }
}

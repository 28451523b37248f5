//! Replays a trace's lookups and edits at their recorded times.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tpir_client::ClientOptions;

use super::edit_requests::{SubmittedEdit, submit_edit};
use super::worker::Worker;
use super::{Generator, ScheduledLookup, Trace};

impl Trace {
    /// Returns the highest number of lookups in one second, and the fraction of all lookups that are cold.
    pub(super) fn estimate_load(&self) -> (f64, f64) {
        let seconds =
            self.lookups.chunk_by(|left, right| left.scheduled_us / 1_000_000 == right.scheduled_us / 1_000_000);
        let peak_rate = seconds.map(<[_]>::len).max().unwrap_or(0);
        (peak_rate as f64, self.client_count as f64 / self.lookups.len().max(1) as f64)
    }

    /// Starts the lookups of this worker's clients. A client's connections close after its last lookup.
    pub(super) async fn replay_lookups(
        &self,
        generator: &Generator,
        worker: &Worker,
        thread_count: usize,
    ) -> Result<()> {
        let connector = &generator.connector;
        let lookups =
            || self.lookups.iter().filter(|lookup| lookup.client_index % thread_count == worker.index).enumerate();
        let last_indices: HashMap<_, _> = lookups().map(|(index, lookup)| (lookup.client_index, index)).collect();
        let mut clients = HashMap::new();
        for (index, lookup) in lookups() {
            if !generator.wait_until(lookup.scheduled_us).await {
                break;
            }
            let (entry, is_cold) = match clients.entry(lookup.client_index) {
                Entry::Occupied(entry) => (entry, false),
                Entry::Vacant(entry) => (
                    entry.insert_entry(connector.create_client(&connector.cold_traffic, ClientOptions::default())?),
                    true,
                ),
            };
            let client = if last_indices[&lookup.client_index] == index { entry.remove() } else { entry.get().clone() };
            let (key, scheduled_us) = (lookup.key.clone(), lookup.scheduled_us);
            worker.spawn_lookup(
                client,
                ScheduledLookup { client: lookup.client_index as u64, key, is_cold, scheduled_us },
            );
        }
        Ok(())
    }

    /// Submits the edits. One waits for the previous edit of its key, so that they apply in the trace's order.
    pub(super) async fn replay_edits(&self, generator: &Generator) -> Vec<SubmittedEdit> {
        let mut edits_by_key: HashMap<_, Vec<_>> = HashMap::new();
        for (scheduled_us, operation) in &self.edits {
            edits_by_key.entry(&operation.key).or_default().push((*scheduled_us, operation.clone()));
        }
        let sequences = edits_by_key.into_values().map(|edits| async move {
            let mut submitted = Vec::new();
            for (scheduled_us, operation) in edits {
                if generator.wait_until(scheduled_us).await {
                    submitted
                        .push(submit_edit(generator.api.clone(), generator.clock(), operation, scheduled_us).await);
                }
            }
            submitted
        });
        sequences.collect::<FuturesUnordered<_>>().concat().await
    }
}

//! Generated edits. They change only records that the generator inserted and unmodified synthetic records, which
//! it can restore. Each names the content that it replaces, so it cannot overwrite another editor's change, and a
//! lost edit makes the next one on its key fail.

use std::collections::HashMap;

use anyhow::Result;
use futures::{StreamExt, stream};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tpir_protocol::edit::{Operation, Precondition, compute_value_hash};
use tpir_table::synthetic;

use super::Generator;
use super::clock::generate_arrivals;
use super::edit_requests::{MAX_CONCURRENT_REQUESTS, SubmittedEdit, get_value, submit_edit};
use crate::history::{Digest, Edit, EditOutcome, Interval};

const OWN_KEY_PREFIX: &str = "tpir-bench/";
/// The fraction of the edits other than inserts that delete one of the generator's records.
const DELETE_SHARE: f64 = 0.15;
const EMPTY_TABLE_VALUE_BYTES: usize = 64;

pub(super) struct EditLoad<'a> {
    generator: &'a Generator,
    rng: SmallRng,
    /// Distinguishes this run's keys from those of other runs with the same seed.
    run_id: u32,
    states: HashMap<String, KeyState>,
    /// The inserted records that exist and have no edit in flight.
    idle_own_keys: Vec<String>,
}

struct KeyState {
    /// `None` for the generator's own keys.
    original_value: Option<Vec<u8>>,
    current: Precondition,
    /// Set while an edit is in flight, and permanently once the content is uncertain.
    is_locked: bool,
}

impl<'a> EditLoad<'a> {
    pub fn new(generator: &'a Generator) -> Self {
        let rng = generator.create_rng(0);
        Self { generator, rng, run_id: rand::random(), states: HashMap::new(), idle_own_keys: Vec::new() }
    }

    /// Submits edits throughout `interval` and returns them once all have finished.
    pub async fn submit_edits(&mut self, interval: Interval) -> Result<Vec<SubmittedEdit>> {
        let generator = self.generator;
        let (mut tasks, mut finished) = (JoinSet::new(), Vec::new());
        for scheduled_us in generate_arrivals(generator.options.edits_per_hour / 3600.0, interval, self.rng.random()) {
            if !generator.wait_until(scheduled_us).await {
                break;
            }
            while let Some(submitted) = tasks.try_join_next() {
                finished.push(self.record_outcome(submitted?));
            }
            let operation = self.choose_operation();
            generator.keys.add_edited_key(operation.key.clone());
            tasks.spawn(submit_edit(generator.api.clone(), generator.clock(), operation, scheduled_us));
        }
        while let Some(submitted) = tasks.join_next().await {
            finished.push(self.record_outcome(submitted?));
        }
        Ok(finished)
    }

    /// Restores the original content of every edited key whose content is certain.
    pub async fn undo_edits(self) -> Vec<Edit> {
        let (api, clock) = (&self.generator.api, self.generator.clock());
        let is_changed = |state: &KeyState| state.current != create_precondition(state.original_value.as_deref());
        let changed = self.states.into_iter().filter(|(_, state)| !state.is_locked && is_changed(state));
        let operations: Vec<_> = changed
            .map(|(key, state)| create_operation(key, state.original_value).with_precondition(state.current))
            .collect();
        stream::iter(operations)
            .map(|operation| submit_edit(api.clone(), clock, operation, clock.get_time_us()))
            .buffer_unordered(MAX_CONCURRENT_REQUESTS)
            .map(|submitted| Edit { is_cleanup: true, ..submitted.edit })
            .collect()
            .await
    }

    fn choose_operation(&mut self) -> Operation {
        let is_insert = self.rng.random_bool(self.generator.options.insert_share);
        let existing = if is_insert {
            None
        } else if self.rng.random_bool(DELETE_SHARE) {
            self.take_own_key().map(|key| (key, None))
        } else {
            self.choose_synthetic_key().or_else(|| self.take_own_key()).map(|key| (key, Some(self.generate_value())))
        };
        let (key, value) = existing.unwrap_or_else(|| {
            (format!("{OWN_KEY_PREFIX}{:08x}/{}", self.run_id, self.states.len()), Some(self.generate_value()))
        });
        let state = self.states.entry(key.clone()).or_insert_with(|| KeyState::new(None));
        state.is_locked = true;
        create_operation(key, value).with_precondition(state.current)
    }

    fn take_own_key(&mut self) -> Option<String> {
        let key_count = self.idle_own_keys.len();
        (key_count > 0).then(|| self.idle_own_keys.swap_remove(self.rng.random_range(..key_count)))
    }

    /// Draws popular or uniformly chosen records until one is synthetic, idle and assigned to this generator.
    fn choose_synthetic_key(&mut self) -> Option<String> {
        let (keys, id) = (&self.generator.keys, self.generator.options.generator);
        (0..4 * u64::from(id.count)).find_map(|_| {
            let rng = &mut self.rng;
            let record = if rng.random() { keys.sample_popular_record(rng) } else { keys.records.choose(rng) }?;
            let index =
                synthetic::parse_key(&record.key).filter(|index| index % u64::from(id.count) == u64::from(id.index))?;
            let value = synthetic::generate_value(index, record.value_bytes);
            if record.has_title || value.is_empty() || Digest::from_value(&value) != record.digest {
                return None;
            }
            let state = self.states.entry(record.key.clone()).or_insert_with(|| KeyState::new(Some(value)));
            (!state.is_locked).then(|| record.key.clone())
        })
    }

    /// Returns a value that is as long as a random record of the table.
    fn generate_value(&mut self) -> Vec<u8> {
        let record = self.generator.keys.records.choose(&mut self.rng);
        let byte_count = record.map_or(EMPTY_TABLE_VALUE_BYTES, |record| record.value_bytes);
        self.generator.values.generate_value(byte_count, &mut self.rng)
    }

    fn record_outcome(&mut self, submitted: SubmittedEdit) -> SubmittedEdit {
        let state = self.states.get_mut(&submitted.edit.key).expect("choose_operation inserted the state");
        match submitted.edit.outcome {
            EditOutcome::Acknowledged { .. } => state.current = create_precondition(get_value(&submitted.operation)),
            EditOutcome::Rejected { .. } => {}
            EditOutcome::Conflict | EditOutcome::Unknown { .. } => return submitted,
        }
        state.is_locked = false;
        if state.original_value.is_none() && state.current != Precondition::Absent {
            self.idle_own_keys.push(submitted.edit.key.clone());
        }
        submitted
    }
}

impl KeyState {
    fn new(original_value: Option<Vec<u8>>) -> Self {
        Self { current: create_precondition(original_value.as_deref()), original_value, is_locked: false }
    }
}

fn create_precondition(value: Option<&[u8]>) -> Precondition {
    value.map_or(Precondition::Absent, |value| Precondition::ContentHash(compute_value_hash(value)))
}

fn create_operation(key: String, value: Option<Vec<u8>>) -> Operation {
    match value {
        Some(value) => Operation::put(key, None, value),
        None => Operation::delete(key),
    }
}

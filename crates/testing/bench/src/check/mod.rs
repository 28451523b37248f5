//! Checks histories against promises P2 to P5. It uses nothing from the client or the servers.

mod edit_log;

use std::collections::HashMap;

use serde::Serialize;

use self::edit_log::{Comparison, EditLog};
use crate::history::{EditOutcome, History, LookupOutcome, validate_run};

/// P3: an edit appears in every lookup that starts more than this long after its acknowledgment.
pub const FRESHNESS_LIMIT_US: u64 = 60_000_000;

const MAX_EXAMPLES_PER_KIND: u64 = 3;

/// Violation counts over whole histories, warm-up included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verdict {
    /// Answers that were compared with the content expected at their version.
    pub checked: u64,
    /// Answers whose expected content is unknown: their version precedes the initial listing, or they differ
    /// from it while another generator's history is missing.
    pub unchecked: u64,
    /// Edited keys that were read back from the publisher after the load.
    pub audited: u64,
    /// P2: answers that differ from the content at their version.
    pub wrong: u64,
    /// P3: answers at a version below one acknowledged more than 60 s before the lookup started.
    pub stale: u64,
    /// P3: acknowledged edits that the publisher later did not hold.
    pub lost: u64,
    /// P4: answers at a version below one that the same client had returned.
    pub backward: u64,
    /// Retried edits that the publisher treated as new.
    pub applied_twice: u64,
    /// P5: refusals within an interval in which five honest operators were serving below capacity.
    pub refused_while_available: u64,
    /// The first violations of each kind.
    pub examples: Vec<String>,
}

#[derive(Clone, Copy, Debug)]
enum Violation {
    Wrong,
    Stale,
    Lost,
    Backward,
    AppliedTwice,
    RefusedWhileAvailable,
}

/// Checks the histories of one run together. Fails if they are from different runs.
pub fn check_histories(histories: &[History]) -> anyhow::Result<Verdict> {
    validate_run(histories)?;
    let edit_log = EditLog::new(histories);
    let mut verdict = Verdict::default();
    for history in histories {
        let has_all_edits = histories.len() >= history.header.generator.count as usize;
        verdict.check_contents(history, &edit_log, has_all_edits);
        verdict.check_versions(history, &edit_log);
        verdict.check_durability(history, &edit_log);
        verdict.check_idempotence(history);
        verdict.check_availability(history);
    }
    Ok(verdict)
}

impl Verdict {
    pub fn count_violations(&self) -> u64 {
        self.wrong + self.stale + self.lost + self.backward + self.applied_twice + self.refused_while_available
    }

    fn check_contents(&mut self, history: &History, edit_log: &EditLog, has_all_edits: bool) {
        for lookup in &history.lookups {
            let LookupOutcome::Answered { version, content } = lookup.outcome else { continue };
            if version < history.header.initial_version {
                self.unchecked += 1;
                continue;
            }
            match edit_log.compare_content(history, &lookup.key, version, content, lookup.finished_us) {
                Comparison::Equal => self.checked += 1,
                Comparison::Different { .. } if !has_all_edits => self.unchecked += 1,
                Comparison::Different { expected } => {
                    self.checked += 1;
                    self.record(Violation::Wrong, || format!("expected {expected:?} in {lookup:?}"));
                }
            }
        }
    }

    fn check_versions(&mut self, history: &History, edit_log: &EditLog) {
        let mut floors = HashMap::new();
        for lookup in &history.lookups {
            let Some(version) = lookup.get_version() else { continue };
            let required =
                edit_log.get_version_acknowledged_before(lookup.started_us.saturating_sub(FRESHNESS_LIMIT_US));
            if version < required {
                self.record(Violation::Stale, || format!("expected version >= {required} in {lookup:?}"));
            }
            let floor = floors.entry(lookup.client).or_insert(version);
            if version < *floor {
                self.record(Violation::Backward, || format!("expected version >= {floor} in {lookup:?}"));
            }
            *floor = version.max(*floor);
        }
    }

    fn check_durability(&mut self, history: &History, edit_log: &EditLog) {
        for edit in history.edits.iter().filter(|edit| edit.outcome == EditOutcome::Conflict) {
            self.record(Violation::Lost, || format!("the previous content was missing at {edit:?}"));
        }
        let load_edits = history.edits.iter().filter(|edit| !edit.is_cleanup);
        let acknowledged_version = load_edits.filter_map(|edit| edit.outcome.get_version()).max().unwrap_or(0);
        self.audited += history.audits.len() as u64;
        for audit in &history.audits {
            // The audit follows every acknowledgment, so a publisher that rolled back cannot excuse a missing
            // edit with its lower version number.
            let version = audit.version.max(acknowledged_version);
            let comparison = edit_log.compare_content(history, &audit.key, version, audit.content, u64::MAX);
            if let Comparison::Different { expected } = comparison {
                self.record(Violation::Lost, || format!("expected {expected:?} in {audit:?}"));
            }
        }
    }

    fn check_idempotence(&mut self, history: &History) {
        for retry in &history.retries {
            let is_treated_as_new = match retry.outcome {
                EditOutcome::Acknowledged { version } => version != retry.original_version,
                EditOutcome::Conflict => true,
                EditOutcome::Rejected { .. } | EditOutcome::Unknown { .. } => false,
            };
            if is_treated_as_new {
                self.record(Violation::AppliedTwice, || format!("{retry:?}"));
            }
        }
    }

    fn check_availability(&mut self, history: &History) {
        for lookup in history.lookups.iter().filter(|lookup| lookup.get_version().is_none()) {
            if history.is_available_during(lookup) {
                self.record(Violation::RefusedWhileAvailable, || format!("{lookup:?}"));
            }
        }
    }

    fn record(&mut self, violation: Violation, describe: impl FnOnce() -> String) {
        let count = match violation {
            Violation::Wrong => &mut self.wrong,
            Violation::Stale => &mut self.stale,
            Violation::Lost => &mut self.lost,
            Violation::Backward => &mut self.backward,
            Violation::AppliedTwice => &mut self.applied_twice,
            Violation::RefusedWhileAvailable => &mut self.refused_while_available,
        };
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND {
            self.examples.push(format!("{violation:?}: {}", describe()));
        }
    }
}

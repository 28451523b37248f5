//! The edits of all generators, indexed by key and by acknowledgment time.

use std::collections::HashMap;

use crate::history::{Content, Edit, EditOutcome, History, LookupOutcome};

#[derive(Default)]
pub(super) struct EditLog<'a> {
    /// Version and content of each key's acknowledged edits, in version order.
    acknowledged: HashMap<&'a str, Vec<(u64, Content)>>,
    unknown: HashMap<&'a str, Vec<&'a Edit>>,
    /// The lowest version at which an answer had each key's imported content, and that content.
    imported: HashMap<&'a str, (u64, Content)>,
    /// Acknowledgment times in ascending order, each with the highest version acknowledged until then.
    acknowledgments: Vec<(u64, u64)>,
}

pub(super) enum Comparison {
    Equal,
    Different { expected: Content },
}

impl<'a> EditLog<'a> {
    pub fn new(histories: &'a [History]) -> Self {
        let mut log = Self::default();
        for history in histories {
            log.find_import_versions(history);
        }
        for edit in histories.iter().flat_map(|history| &history.edits) {
            match edit.outcome {
                EditOutcome::Acknowledged { version } => {
                    log.acknowledged.entry(&edit.key).or_default().push((version, edit.content));
                    log.acknowledgments.push((edit.finished_us, version));
                }
                EditOutcome::Unknown { .. } => log.unknown.entry(&edit.key).or_default().push(edit),
                EditOutcome::Conflict | EditOutcome::Rejected { .. } => {}
            }
        }
        log.acknowledged.values_mut().for_each(|edits| edits.sort_by_key(|&(version, _)| version));
        log.acknowledgments.sort_unstable();
        let mut highest_version = 0;
        for (_, version) in &mut log.acknowledgments {
            highest_version = highest_version.max(*version);
            *version = highest_version;
        }
        log
    }

    fn find_import_versions(&mut self, history: &'a History) {
        for lookup in &history.lookups {
            if let LookupOutcome::Answered { version, content: Some(digest) } = lookup.outcome
                && version > history.header.initial_version
                && history.imported_contents.get(&lookup.key) == Some(&digest)
            {
                let (first_version, _) = self.imported.entry(&lookup.key).or_insert((version, Some(digest)));
                *first_version = version.min(*first_version);
            }
        }
    }

    /// Returns the highest version acknowledged before `time_us`, or 0.
    pub fn get_version_acknowledged_before(&self, time_us: u64) -> u64 {
        let count = self.acknowledgments.partition_point(|&(acknowledged_us, _)| acknowledged_us < time_us);
        self.acknowledgments[..count].last().map_or(0, |&(_, version)| version)
    }

    /// Compares `actual` with the content of `key` at `version`. The content of an edit with an unknown outcome
    /// is also accepted if that edit was submitted before `observed_us`.
    pub fn compare_content(
        &self,
        history: &History,
        key: &str,
        version: u64,
        actual: Content,
        observed_us: u64,
    ) -> Comparison {
        let edits = self.acknowledged.get(key).map_or(&[][..], Vec::as_slice);
        let expected = match edits[..edits.partition_point(|&(edit_version, _)| edit_version <= version)].last() {
            Some(&(_, content)) => content,
            None => match self.imported.get(key) {
                Some(&(first_version, content)) if first_version <= version => content,
                _ => history.initial_contents.get(key).copied(),
            },
        };
        let explains_actual = |edit: &&Edit| edit.content == actual && edit.scheduled_us <= observed_us;
        if actual == expected || self.unknown.get(key).is_some_and(|edits| edits.iter().any(explains_actual)) {
            Comparison::Equal
        } else {
            Comparison::Different { expected }
        }
    }
}

//! Tests of the history beside a store whose table a recovery replaces.

use std::num::NonZero;
use std::os::unix::fs::MetadataExt;

use redb::Durability;
use tempfile::TempDir;
use tpir_fixtures::table::{TestTable, create_put};
use tpir_store::{Store, View};
use tpir_table::{Manifest, Record, RequestRecord, TableId};

use super::batch::get_unix_time_ms;
use super::store::OtherTimeline;
use super::*;
use crate::config::HistorySettings;

/// A table in a store, with the batch of each version.
struct Timeline {
    table: TestTable,
    store: Store,
    versions: Vec<(HistoryBatch, Manifest)>,
    _directory: TempDir,
}

impl Timeline {
    /// Has an edit of `key` for each character of `script`. An epoch precedes each capital letter.
    fn create(script: &str) -> Self {
        let (directory, table) = (tempfile::tempdir().unwrap(), TestTable::new(10));
        let store = table.create_store(directory.path());
        let mut timeline = Self { table, store, versions: Vec::new(), _directory: directory };
        let (_history_directory, empty_history) = open_history(HistorySettings::default());
        for character in script.bytes() {
            if character.is_ascii_uppercase() {
                timeline.table.start_epoch();
            }
            let (record, previous_view) = (Record::new("key", [character]), timeline.get_view());
            let request = RequestRecord { id: [character; 32], body_hash: [character; 32] };
            let version = timeline.table.apply_requests([create_put(&record)], vec![request]);
            timeline.store.append(&version).unwrap();
            let mut recorder = Recorder::default();
            let entry = Entry {
                key: "key".into(),
                previous: Some(record),
                content_hash: None,
                inherited_fields: Default::default(),
                revert_scope: None,
            };
            recorder.add_request(Attribution::default(), Default::default(), vec![entry]);
            let reader = empty_history.begin_read(&previous_view).unwrap();
            let mut batch = recorder.finish(&reader, version.manifest.version, 1).unwrap().unwrap();
            // The leader's clock is far behind.
            batch.header.unix_time_ms = 0;
            timeline.versions.push((batch, Manifest::clone(&version.manifest)));
        }
        timeline
    }

    fn get_view(&self) -> View {
        self.store.get_view().unwrap()
    }

    fn commit_batches(&self, history: &History, indices: std::ops::Range<usize>, view: &View) {
        for (batch, manifest) in &self.versions[indices] {
            history.insert_committed_batches(&[(batch, manifest)], Some(view)).unwrap();
        }
    }

    /// Returns a history of this timeline's table that has all its batches.
    fn create_history(&self, settings: HistorySettings) -> (TempDir, History) {
        let ((directory, history), view) = (open_history(settings), self.get_view());
        let history = history.with_table(view.get_manifest().table_id, Some(&view)).unwrap();
        self.commit_batches(&history, 0..self.versions.len(), &view);
        (directory, history)
    }

    /// Returns a history as release 0.3.0 wrote it: without a table id or hashes.
    fn create_unbound_history(&self) -> (TempDir, History) {
        let (directory, history) = open_history(HistorySettings::default());
        let insert_batches = |writer: &mut tables::Writer| {
            self.versions.iter().try_for_each(|(batch, _)| writer.insert_batch(batch, None).map(drop))
        };
        history.write(Durability::Immediate, insert_batches).unwrap();
        (directory, history.with_table(self.get_view().get_manifest().table_id, None).unwrap())
    }

    /// Returns the script that `history` shows, with `-` for each missing request.
    fn read_script(&self, history: &History) -> String {
        let view = self.get_view();
        history.update_for_table(&view, true).unwrap();
        history.restore_unverified_batches(&view).unwrap();
        let reader = history.begin_read(&view).unwrap();
        let edits = reader.read_key_history("key", None).unwrap().edits;
        let mut script =
            String::from_iter(edits.iter().rev().map(|edit| edit.previous.as_ref().unwrap().value[0] as char));
        for (requests, gap) in reader.list_gaps().unwrap() {
            script.insert_str(requests.start as usize, &"-".repeat(gap.request_count as usize));
        }
        script
    }
}

fn open_history(settings: HistorySettings) -> (TempDir, History) {
    let directory = tempfile::tempdir().unwrap();
    let history = History::open(directory.path(), settings).unwrap();
    (directory, history)
}

#[track_caller]
fn assert_other_table<T>(result: anyhow::Result<T>) {
    let message = format!("{:#}", result.err().unwrap());
    assert!(message.contains("belongs to another table"), "{message}");
}

#[test]
fn batches_of_another_timeline_become_a_gap_and_return_with_their_table() {
    let abandoned = Timeline::create("abcde");
    // The second timeline even reuses the version numbers.
    for script in ["abXyzw", "abxyzw"] {
        let ((_directory, history), real) = (abandoned.create_history(Default::default()), Timeline::create(script));
        assert!(history.begin_read(&real.get_view()).err().unwrap().is::<OtherTimeline>());
        real.commit_batches(&history, 5..6, &real.get_view());
        assert_eq!(real.read_script(&history), "ab---w");
        assert_eq!(abandoned.read_script(&history), "abcde");
    }
}

#[test]
fn a_committed_batch_replaces_those_with_its_requests_whatever_their_version() {
    let (abandoned, real) = (Timeline::create("abCde"), Timeline::create("abxy"));
    let (_directory, history) = abandoned.create_history(Default::default());
    let common_view = Timeline::create("ab").get_view();
    real.commit_batches(&history, 2..3, &common_view);
    assert_eq!(real.read_script(&history), "abx-");
}

#[test]
fn a_replayed_log_of_another_timeline_replaces_nothing() {
    let (abandoned, real) = (Timeline::create("abCd"), Timeline::create("abxy"));
    let (_directory, history) = real.create_history(Default::default());
    abandoned.commit_batches(&history, 0..4, &real.get_view());
    let reader = history.begin_read(&real.get_view()).unwrap();
    assert_eq!((reader.list_gaps().unwrap(), real.read_script(&history)), (vec![], "abxy".into()));
}

#[test]
fn saved_batches_of_a_discarded_log_fill_only_the_gaps_of_their_timeline() {
    let (logged, real) = (Timeline::create("abcd"), Timeline::create("abcXy"));
    let (directory, history) = open_history(Default::default());
    history.save_unverified_batches(logged.versions[1..].iter().map(|(batch, manifest)| (batch, manifest))).unwrap();
    drop(history);
    assert_eq!(real.read_script(&History::open(directory.path(), Default::default()).unwrap()), "-bc--");
}

#[test]
fn batches_above_the_head_stay_until_the_table_reaches_them() {
    let real = Timeline::create("abcd");
    let (_directory, history) = real.create_history(Default::default());
    assert_eq!([Timeline::create("a").read_script(&history), real.read_script(&history)], ["a", "abcd"]);
}

#[test]
fn an_archive_with_versions_of_another_timeline_is_discarded() {
    let (abandoned, real) = (Timeline::create("abcd"), Timeline::create("abXyz"));
    let (_directory, history) =
        abandoned.create_history(HistorySettings { max_bytes: NonZero::<u64>::MIN, ..Default::default() });
    let count_unarchived_gaps = |view: &View| {
        history.update_for_table(view, true).unwrap();
        history.begin_read(view).unwrap().list_unarchived_gaps().unwrap().len()
    };
    assert_eq!((abandoned.read_script(&history), count_unarchived_gaps(&abandoned.get_view())), ("----".into(), 0));
    assert_eq!(count_unarchived_gaps(&real.get_view()), 1);
    let reader = history.begin_read(&real.get_view()).unwrap();
    assert_eq!(
        (reader.list_unarchived_gaps().unwrap()[0].0.clone(), reader.tables.read_digests("key").unwrap().len()),
        (0..5, 0)
    );
}

#[test]
fn a_file_of_another_table_is_refused() {
    let (directory, history) = Timeline::create("ab").create_history(Default::default());
    drop(history);
    assert_other_table(
        History::open(directory.path(), Default::default()).unwrap().with_table(TableId([99; 16]), None),
    );
}

#[test]
fn a_file_of_release_0_3_0_keeps_the_batches_of_its_timeline_and_is_refused_by_another_table() {
    let old = Timeline::create("abcd");
    assert_eq!(old.read_script(&old.create_unbound_history().1), "abcd");
    assert_eq!(Timeline::create("abXyz").read_script(&old.create_unbound_history().1), "ab---");

    let (new, (_directory, history)) = (Timeline::create("x"), old.create_unbound_history());
    history.update_for_table(&new.get_view(), false).unwrap();
    assert!(history.begin_synchronized_read(&new.get_view()).unwrap().is_none());
    assert_other_table(history.update_for_table(&new.get_view(), true));
    let (batch, manifest) = &new.versions[0];
    assert_other_table(history.insert_committed_batches(&[(batch, manifest)], Some(&Timeline::create("").get_view())));
}

#[test]
fn a_leaders_wrong_clock_does_not_shorten_the_retention_period() {
    let real = Timeline::create("ab");
    let (_directory, history) = real.create_history(Default::default());
    let tables = history.begin_read(&real.get_view()).unwrap().tables;
    let count_aged_requests = |day_count: u64| {
        tables.count_aged_requests(history.settings, get_unix_time_ms() + day_count * 86_400_000).unwrap()
    };
    assert_eq!([89, 91].map(count_aged_requests), [0, 2]);
}

#[test]
fn a_gap_ends_at_its_last_request_whatever_versions_follow() {
    let ((_directory, history), real) = (open_history(Default::default()), Timeline::create("abC"));
    history.record_gap_versions(&Timeline::create("ab").get_view()).unwrap();
    real.commit_batches(&history, 2..3, &real.get_view());
    let read_gap_end = |timeline: &Timeline| {
        history.update_for_table(&timeline.get_view(), true).unwrap();
        history.record_gap_versions(&timeline.get_view()).unwrap();
        history.begin_read(&timeline.get_view()).unwrap().list_gaps().unwrap()[0].1.before_version
    };
    assert_eq!([read_gap_end(&real), read_gap_end(&Timeline::create("aX"))], [4, 103]);
}

#[test]
fn a_lower_size_limit_shrinks_the_file_without_first_enlarging_it() {
    let timeline = Timeline::create("abcdefghijklmnopqrstuvwx");
    let ((directory, history), view) = (open_history(Default::default()), timeline.get_view());
    let history = history.with_table(view.get_manifest().table_id, Some(&view)).unwrap();
    for (request_index, (_, manifest)) in (0..).zip(&timeline.versions) {
        let create_entry = |index| Entry {
            key: format!("{request_index}-{index}"),
            previous: None,
            content_hash: None,
            inherited_fields: Default::default(),
            revert_scope: None,
        };
        let mut recorder = Recorder::default();
        recorder.add_request(Attribution::default(), Default::default(), (0..10_000).map(create_entry).collect());
        let reader = history.begin_read_at(manifest.version - 1, request_index).unwrap();
        let batch = recorder.finish(&reader, manifest.version, 1).unwrap().unwrap();
        history.insert_committed_batches(&[(&batch, manifest)], Some(&view)).unwrap();
    }
    drop(history);
    let path = directory.path().join("history.redb");
    let get_allocated_bytes = || path.metadata().unwrap().blocks() * 512;
    let initial_bytes = get_allocated_bytes();
    let settings = HistorySettings { max_bytes: NonZero::new(1 << 20).unwrap(), ..Default::default() };
    let history = History::open(directory.path(), settings).unwrap();
    let mut max_bytes = 0;
    std::thread::scope(|scope| {
        let shrinking = scope.spawn(|| history.with_table(view.get_manifest().table_id, Some(&view)).unwrap());
        while !shrinking.is_finished() {
            max_bytes = max_bytes.max(get_allocated_bytes());
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    });
    let final_bytes = get_allocated_bytes();
    assert!(
        max_bytes < initial_bytes + (24 << 20) && final_bytes < 12 << 20,
        "{initial_bytes}, {max_bytes}, {final_bytes}"
    );
}

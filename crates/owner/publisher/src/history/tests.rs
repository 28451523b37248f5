use std::num::NonZero;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use redb::Durability;
use tpir_protocol::edit::compute_record_hash;
use tpir_protocol::history::{EditOrigin, LaterEdit, RevertRequest};
use tpir_protocol::provenance::ProvenanceRequest;
use tpir_table::Record;

use super::archive::ArchiveRequest;
use super::batch::get_unix_time_ms;
use super::*;
use crate::config::HistorySettings;

const DAY_MS: u64 = 86_400_000;

/// Writes without a table, as if it confirmed every batch.
impl History {
    pub(super) fn insert_batches(&self, batches: &[HistoryBatch], durability: Durability) -> anyhow::Result<()> {
        self.write_and_expire(durability, 0, |writer| {
            writer.extended_state.verified_request_count = u64::MAX;
            batches.iter().try_for_each(|batch| writer.insert_batch(batch, None).map(drop))
        })
    }

    pub(super) fn remove_expired_batches(&self, unix_time_ms: u64) -> anyhow::Result<()> {
        let aged_count =
            self.begin_read_at(u64::MAX, u64::MAX)?.tables.count_aged_requests(self.settings, unix_time_ms)?;
        self.write_and_expire(Durability::Immediate, aged_count, |_| Ok(()))
    }
}

fn create_batch(history: &History, version: u64, requests: Range<u64>, entries: &[Entry]) -> HistoryBatch {
    let mut recorder = Recorder::default();
    recorder.add_request(Attribution::default(), Default::default(), entries.to_vec());
    let reader = history.begin_read_at(version - 1, requests.start).unwrap();
    recorder.finish(&reader, version, requests.end - requests.start).unwrap().unwrap()
}

fn create_entry(key: &str, value: Vec<u8>) -> Entry {
    Entry {
        key: key.into(),
        previous: Some(Record::new(key, value)),
        content_hash: None,
        inherited_fields: Default::default(),
        revert_scope: None,
    }
}

fn insert_edit(history: &History, version: u64, requests: Range<u64>) {
    let batch = create_batch(history, version, requests, &[create_entry("key", Vec::new())]);
    history.insert_batches(&[batch], Durability::None).unwrap();
}

/// Reads every page.
fn list_versions(reader: &HistoryReader) -> Vec<u64> {
    let (mut versions, mut before_version) = (Vec::new(), Some(u64::MAX));
    while before_version.is_some() {
        let page = reader.read_key_history("key", before_version).unwrap();
        versions.extend(page.edits.iter().map(|edit| edit.origin.version));
        before_version = page.next_before_version;
    }
    versions
}

#[test]
fn gaps_are_exactly_the_missing_requests_in_any_order_of_insertion() {
    let directory = tempfile::tempdir().unwrap();
    let history = History::open(directory.path(), HistorySettings::default()).unwrap();
    let (mut indices, mut is_stored) = (Vec::from_iter(0..250), [false; 250]);
    indices.shuffle(&mut StdRng::seed_from_u64(1));
    for index in indices {
        (0..2).for_each(|_| insert_edit(&history, index + 2, index..index + 1));
        is_stored[index as usize] = true;
        let gaps = history.begin_read_at(251, 250).unwrap().list_gaps().unwrap();
        assert!(
            gaps.into_iter()
                .flat_map(|(requests, _)| requests)
                .eq((0..250).filter(|&index| !is_stored[index as usize]))
        );
    }
    assert_eq!(list_versions(&history.begin_read_at(251, 250).unwrap()), Vec::from_iter((2..=251).rev()));
    assert_eq!(list_versions(&history.begin_read_at(3, 2).unwrap()), [3, 2]);
}

#[test]
fn batches_expire_after_the_retention_period_and_do_not_return() {
    let directory = tempfile::tempdir().unwrap();
    let history = History::open(directory.path(), HistorySettings::default()).unwrap();
    insert_edit(&history, 2, 0..1);
    history.remove_expired_batches(get_unix_time_ms() + 89 * DAY_MS).unwrap();
    assert_eq!(list_versions(&history.begin_read_at(2, 1).unwrap()), [2]);
    history.remove_expired_batches(get_unix_time_ms() + 91 * DAY_MS).unwrap();
    insert_edit(&history, 2, 0..1);
    let reader = history.begin_read_at(2, 1).unwrap();
    assert_eq!((list_versions(&reader), reader.tables.state.stored_bytes), (vec![], 0));
    assert_eq!(reader.list_gaps().unwrap()[0].0, 0..1);
}

#[test]
fn a_batch_expires_by_age_only_if_this_replica_and_a_majority_agree() {
    let select = |own_count, peer_counts: &[u64]| maintenance::select_agreed_count(own_count, peer_counts, 2);
    assert_eq!([select(90, &[]), select(90, &[90]), select(90, &[90, 0, 0, 0])], [0, 0, 0]);
    assert_eq!([select(90, &[5, 90, 7, 3]), select(4, &[90, 90]), select(9, &[9, 9])], [7, 4, 9]);
    assert_eq!(maintenance::select_agreed_count(9, &[], 0), 9);
}

#[test]
fn the_default_size_holds_the_retention_period_at_the_production_rate() {
    const SAMPLE_COUNT: u64 = 100;
    let (directory, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(3));
    let history = History::open(directory.path(), HistorySettings::default()).unwrap();
    // The worst case: each edit has a version of its own, and replaces an incompressible value.
    for index in 0..SAMPLE_COUNT {
        let mut value = vec![0u8; 4096];
        rng.fill(&mut value[..]);
        let batch = create_batch(&history, index + 2, index..index + 1, &[create_entry(&format!("{index:64}"), value)]);
        let binding = tables::BatchBinding::for_copy(&batch, [0; 32]);
        history.write(Durability::None, |writer| writer.insert_batch(&batch, Some(binding)).map(drop)).unwrap();
    }
    let edit_bytes = history.begin_read_at(u64::MAX, u64::MAX).unwrap().tables.state.stored_bytes / SAMPLE_COUNT;
    let required_bytes = edit_bytes * 30_000 * 24 * u64::from(history.settings.retention_days.get());
    assert!(required_bytes <= history.settings.max_bytes.get(), "{edit_bytes} bytes for each edit");
}

#[test]
fn a_large_transaction_expires_as_much_as_it_inserts() {
    const MAX_BYTES: u64 = 16 << 20;
    let (directory, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(3));
    let settings = HistorySettings { max_bytes: NonZero::new(MAX_BYTES).unwrap(), ..HistorySettings::default() };
    let history = History::open(directory.path(), settings).unwrap();
    for indices in [0..15, 15..30] {
        let batches = Vec::from_iter(indices.map(|index| {
            let mut value = vec![0u8; 1 << 20];
            rng.fill(&mut value[..]);
            create_batch(&history, index + 2, index..index + 1, &[create_entry("key", value)])
        }));
        history.insert_batches(&batches, Durability::None).unwrap();
    }
    let stored_bytes = history.begin_read_at(u64::MAX, u64::MAX).unwrap().tables.state.stored_bytes;
    assert!((MAX_BYTES - (2 << 20)..=MAX_BYTES).contains(&stored_bytes), "{stored_bytes}");
}

#[test]
fn the_file_stays_near_max_bytes() {
    const MAX_BYTES: u64 = 16 << 20;
    let (directory, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
    let settings = HistorySettings { max_bytes: NonZero::new(MAX_BYTES).unwrap(), ..HistorySettings::default() };
    let history = History::open(directory.path(), settings).unwrap();
    for index in 0..800 {
        let (entry_count, value_bytes) = [(1, 1000), (1000, 10), (100, 3000), (3, 100)][index as usize % 4];
        let entries = Vec::from_iter((0..entry_count).map(|key| {
            let mut value = vec![0u8; value_bytes];
            rng.fill(&mut value[..]);
            create_entry(&format!("{index}-{key}"), value)
        }));
        let durability = if index % 16 == 0 { Durability::Immediate } else { Durability::None };
        history.insert_batches(&[create_batch(&history, index + 2, index..index + 1, &entries)], durability).unwrap();
    }
    let file_bytes = std::fs::metadata(directory.path().join("history.redb")).unwrap().len();
    assert!(file_bytes < 3 * MAX_BYTES, "{file_bytes}");
    let reader = history.begin_read_at(801, 800).unwrap();
    // Every key without a digest is covered by a gap.
    let [(discarded_requests, _)] = &reader.list_unarchived_gaps().unwrap()[..] else { panic!("expected one gap") };
    for index in 0..reader.tables.state.expired_request_count {
        let digests = reader.tables.read_digests(&format!("{index}-0")).unwrap();
        assert_eq!(digests.is_empty(), discarded_requests.contains(&index), "{index}");
    }
    assert!(discarded_requests.end < reader.tables.state.expired_request_count);
    assert_eq!(["0-0", "797-0"].map(|key| reader.read_key_history(key, None).unwrap().edits.len()), [0, 1]);
}

#[test]
fn provenance_is_the_same_from_batches_from_the_archive_and_from_a_copy_onto_a_stale_archive() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [history, stale] = directories.each_ref().map(|path| History::open(path.path(), Default::default()).unwrap());
    // Only the sixth edit changes the title.
    let create_record =
        |index: u64| Record { title: Some((index > 5).to_string()), ..Record::new("key", index.to_string()) };
    for index in 0..200 {
        let content_hash = Some(compute_record_hash(&create_record(index + 1)));
        let entry = Entry {
            key: "key".into(),
            previous: Some(create_record(index)),
            content_hash,
            inherited_fields: Default::default(),
            revert_scope: None,
        };
        let batches = [create_batch(&history, index + 2, index..index + 1, &[entry])];
        for history in [&history].into_iter().chain((index < 50).then_some(&stale)) {
            history.insert_batches(&batches, Durability::None).unwrap();
        }
    }
    let read_provenance = |history: &History| {
        let request = ProvenanceRequest { keys: vec!["key".into()], ..Default::default() };
        history
            .begin_read_at(201, 200)
            .unwrap()
            .read_provenance(&request, None, |_| Ok(Some(create_record(200))))
            .unwrap()
    };
    let mut expected = read_provenance(&history);
    // 201 values and two titles. The archive omits most of them, and so must report none.
    assert_eq!(expected.records[0].correction_hashes.take().unwrap().len(), 203);
    let versions = Vec::from_iter(expected.records[0].edits.iter().map(|edit| edit.origin.version));
    assert_eq!((versions, expected.gap), (vec![201, 200, 199, 198, 197, 196, 195, 194, 7], None));

    for history in [&history, &stale] {
        history.remove_expired_batches(get_unix_time_ms() + 91 * DAY_MS).unwrap();
        assert_eq!(list_versions(&history.begin_read_at(201, 200).unwrap()), [0u64; 0]);
    }
    assert_eq!(read_provenance(&history), expected);
    let (missing_requests, gaps): (_, Vec<_>) =
        stale.begin_read_at(201, 200).unwrap().list_unarchived_gaps().unwrap().into_iter().unzip();
    assert_eq!((gaps[0].after_version, read_provenance(&stale).gap), (51, Some(gaps[0])));

    let request = ArchiveRequest { missing_requests, after_key: String::new() };
    let page = history.begin_read_at(201, 200).unwrap().read_archive_page(&request, 1).unwrap();
    let range = page.ranges[0].clone();
    stale.write(Durability::None, |writer| writer.merge_archive_page(page)).unwrap();
    stale.write(Durability::None, |writer| writer.add_archived_range(range)).unwrap();
    assert_eq!(read_provenance(&stale), expected);
}

#[test]
fn a_revert_lists_a_record_whose_earlier_content_is_reverted_and_expired() {
    let directory = tempfile::tempdir().unwrap();
    let history = History::open(directory.path(), HistorySettings::default()).unwrap();
    let insert_import = |index: u64, import_id: &str, values: [&str; 2]| {
        let [previous, record] = values.map(|value| Some(Record::new("dose", value)));
        let entry = Entry {
            key: "dose".into(),
            previous,
            content_hash: record.as_ref().map(compute_record_hash),
            inherited_fields: Default::default(),
            revert_scope: None,
        };
        let mut recorder = Recorder::default();
        recorder.add_request(
            Attribution { editor: None, import_id: Some(import_id.into()) },
            Default::default(),
            vec![entry],
        );
        let batch = recorder.finish(&history.begin_read_at(index + 1, index).unwrap(), index + 2, 1).unwrap().unwrap();
        history.insert_batches(&[batch], Durability::None).unwrap();
    };
    insert_import(0, "first", ["500 mg", "5000 mg"]);
    history.remove_expired_batches(get_unix_time_ms() + 91 * DAY_MS).unwrap();
    insert_import(1, "second", ["5000 mg", "5 g"]);
    insert_import(2, "revert:first", ["5 g", "5 g"]);

    let (reader, request) =
        (history.begin_read_at(4, 3).unwrap(), RevertRequest { import_id: "second".into(), ..Default::default() });
    let page = plan_revert_page(&reader, &request, None, None, &Default::default(), 1, |key| {
        Ok(Some(Record::new(key, "5 g")))
    });
    let reply = page.unwrap().unwrap().reply;
    let restore_reply = reader.find_later_edits(&["dose"], 2, |origin| origin.is_outside_imports()).unwrap();
    assert_eq!(restore_reply.later_edits, reply.later_edits);
    assert_eq!((reply.reverted, reply.later_edits), (0, vec![LaterEdit { key: "dose".into(), origin: None }]));
}

#[test]
fn two_reverts_of_one_import_by_release_0_3_0_have_distinct_names() {
    let directory = tempfile::tempdir().unwrap();
    let history = History::open(directory.path(), HistorySettings::default()).unwrap();
    let imports = [("cms", "w"), ("admin", "revert:w"), ("kim", "w"), ("cms", "w"), ("admin", "revert:w@cms")];
    for (index, (editor, import_id)) in (0..).zip(imports) {
        let mut recorder = Recorder::default();
        let attribution = Attribution { editor: Some(editor.into()), import_id: Some(import_id.into()) };
        recorder.add_request(attribution, Default::default(), vec![create_entry("key", Vec::new())]);
        let batch = recorder.finish(&history.begin_read_at(index + 1, index).unwrap(), index + 2, 1).unwrap().unwrap();
        history.insert_batches(&[batch], Durability::None).unwrap();
    }
    let reader = history.begin_read_at(6, 5).unwrap();
    let select_revert_id = |name: &str| {
        let request = RevertRequest { import_id: name.into(), ..Default::default() };
        selection::RevertTarget::select(&reader, &request, None).unwrap().map(|target| target.revert_id)
    };
    let message = select_revert_id("revert:w").unwrap_err().message;
    assert!(message.ends_with("name one of revert:0:w@cms, revert:1:w@cms"), "{message}");
    assert_eq!(select_revert_id("revert:0:w@cms").unwrap(), "revert:revert:w");
    assert_eq!(select_revert_id("revert:1:w@cms").unwrap(), "revert:revert:w@cms");
}

#[test]
fn the_archive_keeps_a_standing_edit_below_reverted_ones_and_the_markers_of_their_reverts() {
    let reverted_edits = (0..5).map(|index| (format!("bad-{index}"), index.to_string()));
    let markers = (0..5).map(|index| (format!("revert:bad-{index}"), "newest".to_owned()));
    let [oldest, newest] = ["oldest", "newest"].map(|name| (name.to_owned(), name.to_owned()));
    let edits = [oldest].into_iter().chain(reverted_edits).chain([newest]).chain(markers);
    let (mut record, mut digests) = (Record::new("key", "initial"), Vec::new());
    for (version, (import_id, value)) in (1..).zip(edits) {
        let previous = Some(std::mem::replace(&mut record, Record::new("key", value)));
        let entry = Entry {
            key: "key".into(),
            previous,
            content_hash: Some(compute_record_hash(&record)),
            inherited_fields: Default::default(),
            revert_scope: None,
        };
        let origin = EditOrigin { version, import_id: Some(import_id), ..Default::default() };
        digests.push(digest::Digest::new(origin, 0, &entry));
    }
    digest::compact_archived_digests(&mut digests, Some(&record));
    assert_eq!(
        Vec::from_iter(digests.iter().map(|digest| digest.get_origin().version)),
        Vec::from_iter((1..=12).rev())
    );
}

#[test]
fn a_page_of_later_edits_fits_the_reply_limit_and_names_the_next_key() {
    let note = tpir_protocol::history::EditNote { author: None, reason: Some("\u{1}".repeat(512)) };
    let origin = Some(EditOrigin { note, ..Default::default() });
    let later_edits =
        Vec::from_iter((0..25_000).map(|index| LaterEdit { key: format!("{index:05}"), origin: origin.clone() }));
    let mut reply = tpir_protocol::history::LaterEditsReply { later_edits, ..Default::default() };
    truncate_later_edits(&mut reply);
    assert!(serde_json::to_vec(&reply).unwrap().len() < 64 << 20);
    assert_eq!(reply.next_start_key, Some(format!("{:05}", reply.later_edits.len())));
}

//! Tests of the Raft log and the state machine.

use std::sync::Arc;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tpir_fixtures::table::{TABLE_ID, TestTable, get_signing_key, get_verifier};
use tpir_store::Store;
use tpir_table::{ManifestSigner, Record, TableId};

use super::log_store::LogStore;
use super::state_machine::StateMachine;
use super::timeline::Timeline;
use super::types::{Entry, LeaderId, LogId, Proposal, TypeConfig, Vote};
use crate::catch_up::Sources;
use crate::history::{History, Recorder};
use crate::local_table::LocalTable;

struct Builder;

impl StoreBuilder<TypeConfig, LogStore, StateMachine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<TypeConfig>> {
        let (directory, signer) = (tempfile::tempdir().unwrap(), ManifestSigner::new(get_signing_key()));
        let store = Store::open(directory.path(), get_verifier()).unwrap();
        let history = History::open(directory.path(), Default::default()).unwrap();
        let sources = Arc::new(Sources::with_clients(LocalTable::new(store, history), Vec::new(), Vec::new()));
        let log = LogStore::open(directory.path(), TABLE_ID).unwrap();
        Ok((directory, log.clone(), StateMachine::new(&Timeline::new(log), sources, signer, Default::default())))
    }
}

fn create_entry(term: u64, index: u64) -> Entry {
    Entry { log_id: LogId::new(LeaderId { term, node_id: 0 }, index), payload: EntryPayload::Blank }
}

/// Returns a directory whose log has the entries 3 to 5 of term 1 and 6 of term 2.
async fn create_log() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut log = LogStore::open(directory.path(), TABLE_ID).unwrap();
    log.blocking_append((0..9).map(|index| create_entry(1, index))).await.unwrap();
    log.save_vote(&Vote::new(2, 1)).await.unwrap();
    log.truncate_after(Some(create_entry(1, 5).log_id)).await.unwrap();
    log.blocking_append([create_entry(2, 6)]).await.unwrap();
    log.purge(create_entry(1, 2).log_id).await.unwrap();
    log.close().await;
    directory
}

async fn read_log(directory: &TempDir) -> (Option<Vote>, Vec<(u64, u64)>) {
    let mut log = LogStore::open(directory.path(), TABLE_ID).unwrap();
    let entries = log.try_get_log_entries(..).await.unwrap();
    log.close().await;
    (log.get_header().vote, entries.iter().map(|entry| (entry.log_id.leader_id.term, entry.log_id.index)).collect())
}

#[tokio::test]
async fn the_storage_passes_openrafts_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn a_reopened_log_has_every_write_and_no_entry_after_a_gap() {
    let directory = create_log().await;
    let mut log = LogStore::open(directory.path(), TABLE_ID).unwrap();
    assert!(log.blocking_append([create_entry(2, 7), create_entry(2, 9)]).await.is_err());
    log.close().await;
    assert_eq!(read_log(&directory).await, (Some(Vote::new(2, 1)), vec![(1, 3), (1, 4), (1, 5), (2, 6)]));
}

#[tokio::test]
async fn the_log_of_another_table_is_refused_and_kept() {
    let directory = create_log().await;
    let error = LogStore::open(directory.path(), TableId([2; 16])).err().unwrap();
    assert!(format!("{error:#}").contains("belongs to another table"), "{error:#}");
    assert_eq!(read_log(&directory).await.1.len(), 4);
}

/// redb may fall back to its previous commit, which the vote bound treats like any old disk.
#[tokio::test]
async fn a_damaged_file_opens_as_an_empty_or_earlier_log() {
    let directory = create_log().await;
    let path = directory.path().join("raft.redb");
    let (expected, original) = (read_log(&directory).await, std::fs::read(&path).unwrap());
    let used_offsets: Vec<_> = (0..original.len()).filter(|&offset| ![0, 0xFF].contains(&original[offset])).collect();
    let flipped_files = used_offsets.iter().step_by(used_offsets.len() / 60).map(|&offset| {
        let mut bytes = original.clone();
        bytes[offset] ^= 1 << (offset % 8);
        bytes
    });
    let mut discarded_count = 0;
    for bytes in flipped_files.chain([10, 1000, original.len() / 2].map(|length| original[..length].to_vec())) {
        std::fs::write(&path, bytes).unwrap();
        let content = read_log(&directory).await;
        assert!(content == expected || content == (None, Vec::new()), "{content:?}");
        discarded_count += usize::from(content != expected);
    }
    assert!(discarded_count > 3, "{discarded_count}");
}

#[tokio::test]
async fn a_backlog_is_applied_in_one_commit_with_all_its_history() {
    const REPLACED_VALUE_BYTES: usize = 1 << 20;
    let [directory, leader_directory, mark_directory] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (mut table, mark_path) = (TestTable::new(50), mark_directory.path().join("mark"));
    let store = table.create_store(directory.path()).with_high_water_mark(&mark_path).unwrap();
    let history = History::open(directory.path(), Default::default()).unwrap().with_table(TABLE_ID, None).unwrap();
    let leader_store = table.create_store(leader_directory.path());
    let entries = Vec::from_iter((0..5).map(|index| {
        let record = table.apply_random_edits(3);
        let reader = history.begin_read(&leader_store.get_view().unwrap()).unwrap();
        leader_store.append(&record).unwrap();
        let (mut recorder, mut value) = (Recorder::default(), vec![0u8; REPLACED_VALUE_BYTES]);
        StdRng::seed_from_u64(index).fill(&mut value[..]);
        let (key, previous) = ("key".into(), Some(Record::new("key", value)));
        let entry = crate::history::Entry {
            key,
            previous,
            content_hash: None,
            inherited_fields: Default::default(),
            revert_scope: None,
        };
        recorder.add_request(Default::default(), Default::default(), vec![entry]);
        let history = Some(recorder.finish(&reader, record.manifest.version, 1).unwrap().unwrap().into());
        let proposal = Proposal { history, ..Proposal::new((*record.manifest).clone(), &record.change).unwrap() };
        Ok((Entry { payload: EntryPayload::Normal(proposal), ..create_entry(1, index) }, None))
    }));
    let sources = Sources::with_clients(LocalTable::new(store.clone(), history.clone()), Vec::new(), Vec::new());
    let timeline = Timeline::new(LogStore::open(directory.path(), TABLE_ID).unwrap());
    let signer = ManifestSigner::new(get_signing_key());
    let mut state_machine = StateMachine::new(&timeline, Arc::new(sources), signer, Default::default());
    state_machine.apply(futures::stream::iter(entries)).await.unwrap();

    let view = store.get_view().unwrap();
    table.assert_equals_view(&view);
    assert_eq!(timeline.applied.borrow().committed_position, Some(table.get_position()));
    assert!(history.begin_synchronized_read(&view).unwrap().is_some(), "the history has a gap");
    assert_eq!(store.get_high_water_mark().unwrap().version, table.get_position().version);
    // A second update of the mark would write its second slot.
    assert_eq!(std::fs::metadata(mark_path).unwrap().len(), 4096);
}

use tempfile::TempDir;
use tpir_fixtures::files::{copy_directory, flip_bit};
use tpir_fixtures::table::{create_request, get_signing_key, get_verifier, open_store};
use tpir_store::{Store, StoreError};
use tpir_table::{Delegation, Dictionary, Manifest, ManifestSigner, RootChain, RootDocument, SigningKey, TableError};

use crate::{Fixture, import_frames};

#[test]
fn a_store_with_the_draft_switches_and_keeps_every_request() {
    let (mut leader, mut follower) = (Fixture::new(300), Fixture::new(300));
    [&mut leader, &mut follower].into_iter().for_each(|fixture| fixture.append_versions(3, 8));
    let mut draft = leader.table.create_draft(7, Dictionary::default());
    let mut frames = leader.store.set_draft(draft.stage_table(&leader.store)).unwrap().export_snapshot();
    let header = frames.next().unwrap().unwrap();
    assert!(follower.store.import_snapshot(&header).is_err());
    let import = follower.store.import_draft(&header).unwrap();
    let table = frames.try_fold(import, |import, frame| import.push_frame(&frame?)).unwrap().finish().unwrap();
    draft.assert_equals_view(follower.store.set_draft(table).unwrap().get_view());
    follower.append_versions(2, 8);
    follower.store.mark_intact(0).unwrap();

    let image = TempDir::new().unwrap();
    copy_directory(follower.directory.path(), image.path());
    let (old_table, old_view) = (follower.table.clone(), follower.store.get_view().unwrap());
    draft.set_predecessor(&follower.table);
    let switch = draft.apply_random_edits(8);
    follower.store.append(&switch).unwrap();
    follower.table = draft;
    assert!(follower.store.get_draft().is_none());
    old_table.assert_equals_view(&old_view);
    let versions = follower.store.get_view().unwrap().read_versions_after(old_view.get_position(), 0).unwrap();
    assert_eq!(versions, Some(vec![(&switch).into()]));
    follower.append_versions(6, 8);
    follower.store.compact().unwrap();
    let follower = follower.reopen_store();
    follower.assert_current();
    let view = follower.store.get_view().unwrap();
    assert!(view.is_intact());
    assert!((2..=13).all(|version| view.find_request(&create_request(version).id).unwrap().is_some()));

    // A crash before the rename at the end of the switch.
    let switched_image = TempDir::new().unwrap();
    copy_directory(image.path(), switched_image.path());
    open_store(switched_image.path()).unwrap().append(&switch).unwrap();
    std::fs::rename(switched_image.path().join("table-2"), switched_image.path().join("draft-1")).unwrap();
    copy_directory(&image.path().join("table-1"), &switched_image.path().join("table-1"));
    assert_eq!(open_store(switched_image.path()).unwrap().get_position(), Some((&switch.manifest).into()));

    // A damaged draft is discarded, and nothing else.
    flip_bit(&image.path().join("draft-1/records-000.segment"), 1000);
    let restarted = open_store(image.path()).unwrap();
    old_table.assert_equals_view(&restarted.get_view().unwrap());
    assert!(!image.path().join("draft-1").exists());
    assert!(matches!(restarted.append(&switch), Err(StoreError::Invalid(TableError::LayoutRequired { .. }))));
    assert!(restarted.install(import_frames(&restarted, &follower.export_frames()).unwrap()).unwrap());
    assert_eq!(restarted.count_superseded_tables().unwrap(), 0);
}

#[test]
fn a_draft_is_never_installed_and_a_version_is_never_a_draft() {
    let mut fixture = Fixture::new(20);
    assert!(fixture.store.set_draft(fixture.table.stage_table(&fixture.store)).is_err());
    fixture.append_versions(1, 1);
    let directory = TempDir::new().unwrap();
    let store = open_store(directory.path()).unwrap();
    assert!(store.install(fixture.table.create_draft(7, Dictionary::default()).stage_table(&store)).is_err());
}

#[test]
fn a_draft_outlives_the_retirement_of_its_key_and_a_new_key_switches_to_it() {
    let mut fixture = Fixture::new(50);
    fixture.append_versions(2, 4);
    let mut draft = fixture.table.create_draft(7, Dictionary::default());
    fixture.store.set_draft(draft.stage_table(&fixture.store)).unwrap();
    let Fixture { store, directory, table } = fixture;
    drop(store);

    let (old_key, new_key, head) = (get_signing_key(), SigningKey::from_bytes(&[9; 32]), table.get_position());
    let verifier = get_verifier().accept_retirement_manifest();
    let mut root = RootDocument::clone(&verifier.get_root());
    let delegation = root.delegations[0];
    root.delegations = vec![
        Delegation { last_version: head.version, is_retired: true, ..delegation },
        Delegation { key: (&new_key).into(), ..delegation },
    ];
    (root.serial, root.retirement_hash) = (1, Some(head.manifest_hash));
    assert!(verifier.update_root(&RootChain::default().append(&root, &old_key, &old_key)).unwrap());

    let store = Store::open(directory.path(), verifier).unwrap();
    let mut switch = draft.apply_random_edits(4);
    assert!(matches!(store.append(&switch), Err(StoreError::Invalid(TableError::UnauthorizedSigningKey { .. }))));
    switch.manifest = ManifestSigner::new(new_key).sign(Manifest::clone(&switch.manifest)).unwrap();
    store.append(&switch).unwrap();
    draft.assert_equals_view(&store.get_view().unwrap());
}

#[test]
fn a_draft_outlives_a_damaged_table_and_takes_the_requests_of_its_replacement() {
    for is_restarted in [false, true] {
        let (mut source, mut fixture) = (Fixture::new(300), Fixture::new(300));
        source.append_versions(3, 8);
        fixture.append_versions(8, 8);
        let mut draft = source.table.create_draft(7, Dictionary::default());
        fixture.store.set_draft(draft.stage_table(&fixture.store)).unwrap();
        let Fixture { store, directory, .. } = fixture;
        drop(store);
        std::fs::write(directory.path().join("table-1/records-000.segment"), "").unwrap();
        let mut store = open_store(directory.path()).unwrap();
        assert_eq!(store.get_position(), None);
        assert!(store.install(import_frames(&store, &source.export_frames()).unwrap()).unwrap());
        if is_restarted {
            drop(store);
            // A crash between the renames of the table and of the draft.
            std::fs::rename(directory.path().join("draft-2"), directory.path().join("draft-1")).unwrap();
            std::fs::write(directory.path().join("draft-1/detached"), "").unwrap();
            store = open_store(directory.path()).unwrap();
        }
        let switch = draft.apply_random_edits(8);
        store.append(&switch).unwrap();
        let view = store.get_view().unwrap();
        draft.assert_equals_view(&view);
        let is_found = |version: &u64| view.find_request(&create_request(*version).id).unwrap().is_some();
        assert_eq!(Vec::from_iter((2..=9).filter(is_found)), [2, 3, 4, 5]);

        // A crash before the rename at the end of the switch, beside a damaged table.
        drop((view, store));
        std::fs::rename(directory.path().join("table-3"), directory.path().join("draft-2")).unwrap();
        std::fs::create_dir(directory.path().join("table-2")).unwrap();
        assert_eq!(open_store(directory.path()).unwrap().get_position(), Some((&switch.manifest).into()));
    }
}

mod common;

use std::collections::BTreeMap;

use common::{MemoryTable, Sizes, build_planner, create_record};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_placement::{Compaction, Edit, PlacementError, Planner};
use tpir_table::{
    Directory, MAX_VALUE_BYTES, MatrixChange, MetadataDiff, StoredRecord, TableError, find_record, synthetic,
};

const ALL_SIZES: [Sizes; 7] = [
    Sizes::Equal(0),
    Sizes::Equal(1024),
    Sizes::Equal(32 << 10),
    Sizes::Uniform(4096),
    Sizes::Uniform(32 << 10),
    Sizes::LogNormal,
    Sizes::Bimodal,
];

fn assert_content<'a>(table: &MemoryTable, expected: impl ExactSizeIterator<Item = &'a StoredRecord>) {
    let (manifest, directory) = (table.state.manifest(), &table.state.metadata().directory);
    let counts = (0..).zip(&table.rows).map(|(row_index, row)| {
        table.state.verify_received_row(row_index, row, MAX_VALUE_BYTES).unwrap();
        tpir_table::decode_row(row).unwrap().len() as u64
    });
    assert_eq!([counts.sum(), manifest.record_count], [expected.len() as u64; 2]);
    for record in expected {
        let row = &table.rows[directory.locate_variable_time(&record.key) as usize];
        assert_eq!(find_record(row, &record.key), Ok(Some(record.to_ref())));
    }
}

fn delete_index(index: u64) -> Edit {
    Edit::Delete(synthetic::generate_key(index).into_bytes())
}

fn create_reservation(record_count: u64, content_bytes: u64) -> tpir_placement::Reservation {
    tpir_placement::Reservation { record_count, content_bytes, largest_record_bytes: 0 }
}

#[test]
fn genesis_places_every_size_distribution() {
    let mut rng = StdRng::seed_from_u64(1);
    for sizes in ALL_SIZES {
        for record_count in [0, 1, 100, 2000] {
            let records = sizes.generate_records(0..record_count, &mut rng);
            assert_content(&MemoryTable::create(&records, None), records.iter());
        }
    }
}

#[test]
fn genesis_keeps_an_explicit_width_that_barely_holds_one_record() {
    let records = Sizes::Uniform(4096).generate_records(0..3000, &mut StdRng::seed_from_u64(2));
    let table = MemoryTable::create(&records, Some(4992));
    assert_eq!(table.state.manifest().geometry.row_bytes(), 4992);
    assert_content(&table, records.iter());
}

#[test]
fn random_edits_match_a_map_and_a_rebuilt_planner() {
    let mut rng = StdRng::seed_from_u64(3);
    for sizes in ALL_SIZES {
        let mut table = MemoryTable::create(&[], None);
        let mut expected = BTreeMap::new();
        for _ in 0..30 {
            let edits = Vec::from_iter((0..rng.random_range(1..300)).map(|_| {
                let index = rng.random_range(0..4000);
                if rng.random_bool(0.2) {
                    delete_index(index)
                } else {
                    Edit::Put(sizes.generate_record(index, &mut rng))
                }
            }));
            for edit in edits.iter().cloned() {
                match edit {
                    Edit::Put(record) => expected.insert(record.key.clone(), record),
                    Edit::Delete(key) => expected.remove(&key),
                };
            }
            let requests = edits.chunks(rng.random_range(1..100));
            let fill_plan = |plan: &mut tpir_placement::Plan| {
                requests.clone().for_each(|request| plan.add_request(request.to_vec()).unwrap())
            };
            let read_row = |row_index| table.read_row(row_index);
            let plan_change = |planner: &Planner| {
                let mut plan = planner.start_plan(&read_row);
                fill_plan(&mut plan);
                plan.finish().unwrap()
            };
            assert!(plan_change(&table.planner) == plan_change(&build_planner(&table.state, &table.rows)));
            table.commit_plan(fill_plan);
        }
        assert_content(&table, expected.values());
    }
}

#[test]
fn a_rejected_request_leaves_the_plan_unchanged() {
    let mut table = MemoryTable::create(&[], None);
    let [first, second, oversized] =
        [(1, 10), (2, 10), (3, 2 << 20)].map(|(index, size)| create_record(index, vec![1; size]));
    table.commit_plan(|plan| {
        plan.add_request([Edit::Put(first.clone())]).unwrap();
        let result = plan.add_request([delete_index(1), Edit::Put(second), Edit::Put(oversized)]);
        assert!(matches!(result, Err(PlacementError::Invalid(_))));
        assert!(matches!(plan.reserve(create_reservation(u64::MAX, u64::MAX)), Err(PlacementError::TableFull)));
        assert_eq!(plan.get_record(&first.key).unwrap().as_ref(), Some(&first));
    });
    assert_content(&table, [first].iter());
}

#[test]
fn a_storage_failure_is_not_blamed_on_the_request() {
    let table = MemoryTable::create(&[], None);
    let result = table.planner.start_plan(&|_| anyhow::bail!("I/O error")).add_request([delete_index(1)]);
    assert!(matches!(result, Err(PlacementError::Storage { .. })));
}

#[test]
fn churn_neither_lowers_separators_nor_inflates_the_table() {
    let mut rng = StdRng::seed_from_u64(4);
    let (sizes, record_count) = (Sizes::Uniform(1000), 8000);
    let mut table = MemoryTable::create(&sizes.generate_records(0..record_count, &mut rng), Some(7488));
    let initial_row_count = table.state.metadata().directory.row_count();
    for start in (0..8 * record_count).step_by(200) {
        table.commit_edits((start..start + 200).map(delete_index));
        table.commit_edits(
            sizes
                .generate_records(record_count + start..record_count + start + 200, &mut rng)
                .into_iter()
                .map(Edit::Put),
        );
    }
    assert!(table.compute_mean_separator() > 0.745 * f64::from(tpir_table::OPEN_SEPARATOR));
    assert!(table.state.metadata().directory.row_count() <= initial_row_count * 105 / 100);
}

#[test]
fn deferred_compaction_rewrites_fewer_rows_and_leaves_a_usable_table_without_a_relayout() {
    let (sizes, record_count, rng) = (Sizes::Uniform(200), 20_000, &mut StdRng::seed_from_u64(4));
    let table = MemoryTable::create(&sizes.generate_records(0..record_count, rng), None);
    let write_records = |table: &mut MemoryTable, records: &[StoredRecord], compaction| -> usize {
        let mut edits = records.iter().cloned().map(Edit::Put);
        let mut commit_part = |_| {
            table.commit_plan(|plan| {
                plan.commit_request(plan.prepare_request(edits.by_ref().take(100), compaction).unwrap())
            })
        };
        (0..records.len().div_ceil(100)).map(&mut commit_part).sum()
    };
    let mut records = sizes.generate_records(0..record_count / 5, rng);
    let [immediate_count, deferred_count] = [Compaction::Immediate, Compaction::Deferred]
        .map(|compaction| write_records(&mut table.clone(), &records, compaction));
    assert!(10 * deferred_count < 9 * immediate_count, "{deferred_count} against {immediate_count} rows");

    let (initial_bytes, mut table) = (table.state.manifest().geometry.matrix_bytes(), table);
    for _ in 0..4 {
        records = sizes.generate_records(0..record_count, rng);
        write_records(&mut table, &records, Compaction::Deferred);
    }
    assert_content(&table, records.iter());
    assert!(table.compute_mean_separator() > 0.5 * f64::from(tpir_table::OPEN_SEPARATOR));
    assert!(table.state.manifest().geometry.matrix_bytes() <= initial_bytes * 110 / 100);
}

#[test]
fn growth_keeps_the_fill_high_and_versions_bounded() {
    let records = Sizes::Equal(1024).generate_records(0..30_000, &mut StdRng::seed_from_u64(5));
    assert!(MemoryTable::create(&records, None).compute_fill() > 0.87);
    let mut table = MemoryTable::create(&[], None);
    for request in records.chunks(100) {
        let row_count = table.commit_edits(request.iter().cloned().map(Edit::Put));
        assert!(row_count * table.state.manifest().geometry.row_bytes() < 16 << 20);
    }
    assert!(table.compute_fill() > 0.87);
    assert_content(&table, records.iter());
}

#[test]
fn reserve_grows_in_bounded_steps_and_the_reserved_records_fit() {
    let records = Sizes::Equal(1024).generate_records(0..30_000, &mut StdRng::seed_from_u64(6));
    let (existing, added) = records.split_at(20_000);
    let mut table = MemoryTable::create(existing, None);
    let (mut is_reached, mut step_count) = (false, 0);
    while !is_reached {
        let row_count =
            table.commit_plan(|plan| is_reached = plan.reserve(create_reservation(10_000, 10_000 * 1033)).unwrap());
        assert!(row_count * table.state.manifest().geometry.row_bytes() < 16 << 20);
        step_count += 1;
    }
    assert!(step_count > 1);
    assert_content(&table, existing.iter());
    let reserved_geometry = table.state.manifest().geometry;
    added.chunks(2000).for_each(|request| _ = table.commit_edits(request.iter().cloned().map(Edit::Put)));
    assert_eq!(table.state.manifest().geometry, reserved_geometry);
    assert_content(&table, records.iter());
}

#[test]
fn a_large_record_widens_the_rows_of_a_full_table() {
    let mut records = Sizes::Equal(1024).generate_records(0..3000, &mut StdRng::seed_from_u64(7));
    let mut table = MemoryTable::create(&records, None);
    assert!(table.state.manifest().geometry.row_bytes() < 16 << 10);
    records[0] = create_record(0, vec![1; 32 << 10]);
    table.commit_edits([Edit::Put(records[0].clone())]);
    assert_content(&table, records.iter());
}

#[test]
fn a_record_is_placed_although_all_separators_reject_it() {
    let (geometry, directory) =
        (tpir_table::Geometry::from_min_row_count(128, 8), Directory::new([0; 32], vec![0; 128]).unwrap());
    let mut table = MemoryTable::from_rows(geometry, directory, 0, Vec::new());
    let record = create_record(1, vec![1; 100]);
    table.commit_edits([Edit::Put(record.clone())]);
    assert_content(&table, [record].iter());
}

#[test]
fn growth_keeps_a_fixed_width_of_which_records_fill_two_thirds() {
    let records = Sizes::Uniform(4000).generate_records(0..16_000, &mut StdRng::seed_from_u64(10));
    let mut table = MemoryTable::create(&[], Some(6144));
    for request in records.chunks(500) {
        table.commit_plan(|plan| {
            plan.fix_row_width();
            plan.add_request(request.iter().cloned().map(Edit::Put)).unwrap();
        });
    }
    assert_eq!(table.state.manifest().geometry.row_bytes(), 6144);
    assert!(table.compute_fill() > 0.5);
    assert_content(&table, records.iter());
}

#[test]
fn a_fixed_width_changes_only_for_a_record_that_exceeds_it() {
    let mut records = Sizes::Uniform(3900).generate_records(0..2000, &mut StdRng::seed_from_u64(12));
    let mut table = MemoryTable::create(&records, Some(4096));
    for (index, (value_bytes, is_widened)) in (2000..).zip([(3000, false), (4000, false), (4096, true)]) {
        let record = create_record(index, vec![1; value_bytes]);
        let reservation = tpir_placement::Reservation { largest_record_bytes: 4000, ..create_reservation(1, 4000) };
        table.commit_plan(|plan| {
            plan.fix_row_width();
            assert!(plan.reserve(reservation).unwrap());
            plan.add_request([Edit::Put(record.clone())]).unwrap();
        });
        records.push(record);
        assert_eq!(table.state.manifest().geometry.row_bytes() > 4096, is_widened, "{value_bytes}");
    }
    assert_content(&table, records.iter());
}

#[test]
fn a_fixed_width_holds_in_a_table_that_is_too_large_for_one_step_of_growth() {
    let (sizes, mut rng) = (Sizes::Uniform(4000), StdRng::seed_from_u64(11));
    let mut table = MemoryTable::create(&sizes.generate_records(0..90_000, &mut rng), Some(6144));
    for start in (90_000..140_000).step_by(1000) {
        let records = sizes.generate_records(start..start + 1000, &mut rng);
        table.commit_plan(|plan| {
            plan.fix_row_width();
            plan.add_request(records.into_iter().map(Edit::Put)).unwrap();
        });
    }
    assert_eq!(table.state.manifest().geometry.row_bytes(), 6144);
    assert!(table.compute_fill() > 0.5);
}

#[test]
fn a_slightly_larger_mean_size_causes_no_growth() {
    // Exactly eight records of 1,200 encoded bytes fill a row.
    let records = Sizes::Equal(1184).generate_records(10_000..30_000, &mut StdRng::seed_from_u64(8));
    let mut table = MemoryTable::create(&records, Some(9600));
    let geometry = table.state.manifest().geometry;
    table.commit_plan(|plan| assert!(plan.reserve(create_reservation(1, 2000)).unwrap()));
    table.commit_edits([Edit::Put(create_record(0, vec![1; 2000]))]);
    assert_eq!(table.state.manifest().geometry, geometry);
}

#[test]
fn a_small_reservation_moves_no_record() {
    let records = Sizes::Equal(200).generate_records(0..100_000, &mut StdRng::seed_from_u64(9));
    let mut table = MemoryTable::create(&records, None);
    let matrix_bytes = table.state.manifest().geometry.matrix_bytes();
    assert_eq!(table.commit_plan(|plan| assert!(plan.reserve(create_reservation(6000, 6000 * 210)).unwrap())), 0);
    assert!(table.state.manifest().geometry.matrix_bytes() > matrix_bytes);
}

#[test]
fn a_directory_that_misplaces_records_of_unchanged_rows_is_rejected() {
    let records = Sizes::Equal(1024).generate_records(0..2000, &mut StdRng::seed_from_u64(1));
    let table = MemoryTable::create(&records, None);
    let (manifest, directory) = (table.state.manifest(), &table.state.metadata().directory);
    let mutations: [fn(&mut Vec<u8>); 3] = [
        |separators| separators[0] = 0,
        |separators| separators.fill(tpir_table::OPEN_SEPARATOR),
        |separators| separators.push(tpir_table::OPEN_SEPARATOR),
    ];
    for mutate in mutations {
        let mut separators = directory.separators().to_vec();
        mutate(&mut separators);
        let change = MatrixChange {
            geometry: tpir_table::Geometry::from_min_row_count(
                separators.len() as u32,
                manifest.geometry.row_block_count,
            ),
            metadata_diff: MetadataDiff {
                directory_diff: directory.diff(&Directory::new(*directory.seed(), separators).unwrap()),
                public_page: None,
            },
            row_patches: Vec::new(),
        };
        let transition =
            table.state.prepare_change(&change, MAX_VALUE_BYTES, |row_index| table.read_row(row_index)).unwrap();
        assert!(matches!(table.planner.clone().apply(&transition), Err(TableError::MisplacedRecord { .. })));
    }
}

use tpir_table::*;

#[test]
fn reference_and_production_tables_meet_their_byte_budgets() {
    const FRAMING_BYTES: usize = 5 * 1000;
    const HANDSHAKE_BYTES: usize = 5 * 7000;
    const DICTIONARY_BYTES: usize = 27_000;
    for (record_count, value_bytes, warm_budget, cold_budget) in
        [(1_000_000, 1024, 125_000, 220_000), (2_000_000, 1250, 175_000, 300_000), (2_000_000, 4096, 320_000, 470_000)]
    {
        let size = MatrixSize::from_uniform_records(record_count, 10, value_bytes);
        let geometry = Geometry::choose(size, None).unwrap();
        let (warm_bytes, directory_bytes) = (geometry.lookup_bytes() + FRAMING_BYTES, geometry.row_count() * 56 / 100);
        assert!(warm_bytes < warm_budget, "{geometry:?}");
        assert!(warm_bytes + directory_bytes + HANDSHAKE_BYTES + DICTIONARY_BYTES < cold_budget, "{geometry:?}");
        assert!(size.record_bytes > geometry.matrix_bytes() * 94 / 100);
    }
}

#[test]
fn every_supported_size_gets_a_geometry_that_holds_it() {
    for record_count in [0, 1, 100, 10_000, 500_000] {
        for value_bytes in [0, 1, 1000, 32 << 10, MAX_VALUE_BYTES] {
            let size = MatrixSize::from_uniform_records(record_count, 10, value_bytes);
            let geometry = Geometry::choose(size, None).unwrap();
            assert!(geometry.matrix_bytes() >= size.record_bytes);
            assert!(geometry.row_bytes() >= size.largest_record_bytes as usize);
        }
    }
}

#[test]
fn explicit_width_is_rounded_up_and_checked() {
    let size = MatrixSize::from_uniform_records(100_000, 10, 1000);
    assert_eq!(Geometry::choose(size, Some(10_000)).unwrap().row_bytes(), 10_048);
    assert!(matches!(Geometry::choose(size, Some(0)), Err(TableError::RowOverflow { .. })));
    assert!(matches!(Geometry::choose(size, Some(u32::MAX)), Err(TableError::InvalidGeometry(_))));
}

#[test]
fn sizes_past_the_limits_are_refused() {
    assert!(Geometry::choose(MatrixSize::from_uniform_records(u64::MAX, 10, 1000), None).is_err());
    assert!(Geometry::choose(MatrixSize::from_uniform_records(1, 10, u32::MAX), None).is_err());
}

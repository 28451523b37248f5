use tpir_table::*;

#[test]
fn reference_and_production_tables_meet_their_byte_budgets() {
    const FRAMING_BYTES: usize = 400;
    const HANDSHAKE_BYTES: usize = 20_000;
    for (record_count, value_sizes, warm_budget, cold_budget) in
        [(1_000_000, [1000, 1024], 240_000, 350_000), (2_000_000, [4000, 4096], 650_000, 850_000)]
    {
        for value_bytes in value_sizes {
            let size = TableSize::from_uniform_records(record_count, 10, value_bytes);
            let geometry = Geometry::choose(size, None).unwrap();
            let warm_bytes = 7 * (geometry.share_bytes() + geometry.answer_bytes() + FRAMING_BYTES);
            assert!(warm_bytes < warm_budget * 98 / 100, "{warm_bytes} bytes for {geometry:?}");
            assert!(warm_bytes + geometry.row_count() + HANDSHAKE_BYTES < cold_budget * 98 / 100);
            assert!(size.record_bytes > geometry.matrix_bytes() * 94 / 100);
        }
    }
}

#[test]
fn every_supported_size_gets_a_geometry_that_holds_it() {
    for record_count in [0, 1, 100, 10_000, 500_000] {
        for value_bytes in [0, 1, 1000, 32 << 10, MAX_VALUE_BYTES] {
            let size = TableSize::from_uniform_records(record_count, 10, value_bytes);
            let geometry = Geometry::choose(size, None).unwrap();
            assert!(geometry.matrix_bytes() >= size.record_bytes);
            assert!(geometry.row_bytes() >= compute_max_record_bytes(size.max_value_bytes));
        }
    }
}

#[test]
fn explicit_width_is_rounded_up_and_checked() {
    let size = TableSize::from_uniform_records(100_000, 10, 1000);
    assert_eq!(Geometry::choose(size, Some(10_000)).unwrap().row_bytes(), 10_176);
    assert!(matches!(Geometry::choose(size, Some(0)), Err(TableError::RowOverflow { .. })));
    assert!(matches!(Geometry::choose(size, Some(u32::MAX)), Err(TableError::InvalidGeometry(_))));
}

#[test]
fn sizes_past_the_limits_are_refused() {
    assert!(Geometry::choose(TableSize::from_uniform_records(u64::MAX, 10, 1000), None).is_err());
    let size = TableSize::from_uniform_records(1, 10, u32::MAX);
    assert_eq!(Geometry::choose(size, None), Err(TableError::ValueLimitTooLarge(u32::MAX)));
}

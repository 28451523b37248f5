use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_table::*;

const RECORDS: [StoredRecordRef; 4] = [
    StoredRecordRef { key: b"a", saved_bytes: 0, payload: b"" },
    StoredRecordRef { key: b"b", saved_bytes: 1, payload: b"\xff\x00" },
    StoredRecordRef { key: "é".as_bytes(), saved_bytes: 300, payload: b"compressed text" },
    StoredRecordRef { key: b"\xff\x00", saved_bytes: 0, payload: &[0; 12] },
];

#[test]
fn rows_round_trip_with_any_padding() {
    let mut row = encode_row(RECORDS.into_iter().rev());
    for _ in 0..20 {
        assert_eq!(decode_row(&row).unwrap(), RECORDS);
        assert_eq!(find_record(&row, b"b"), Ok(Some(RECORDS[1])));
        assert_eq!(find_record(&row, b"c"), Ok(None));
        row.push(0);
    }
}

#[test]
fn decoder_accepts_only_canonical_rows() {
    assert!(decode_row(&encode_row([RECORDS[0]]).repeat(2)).is_err());
    assert!(decode_row(&[0x81, 0, b'a', 0, 0]).is_err());
    let mut rng = StdRng::seed_from_u64(3);
    let mut accepted_count = 0;
    for _ in 0..20_000 {
        let mut row = encode_row(RECORDS);
        row.resize(rng.random_range(1..80), 0);
        let index = rng.random_range(0..row.len());
        row[index] = rng.random();
        if let Ok(records) = decode_row(&row) {
            let mut expected = encode_row(records);
            expected.resize(row.len(), 0);
            assert_eq!(row, expected);
            accepted_count += 1;
        }
    }
    assert!((1000..10_000).contains(&accepted_count));
}

#[test]
fn row_hash_ignores_only_trailing_zeros() {
    assert_eq!([hash_row(&[]), hash_row(&[0; 20_000])], [ZERO_HASH; 2]);
    let mut hashes = vec![ZERO_HASH];
    for offset in [0, 1, 8191, 8192, 16_384] {
        let mut row = [vec![0; offset], vec![1]].concat();
        let expected = hash_row(&row);
        assert!(!hashes.contains(&expected));
        hashes.push(expected);
        for row_bytes in [offset + 2, 24_576, 50_000] {
            row.resize(row_bytes, 0);
            assert_eq!(hash_row(&row), expected);
        }
    }
}

#[test]
fn records_past_a_limit_are_refused() {
    let largest = Record {
        declaration: Default::default(),
        key: vec![b'k'; MAX_KEY_BYTES],
        title: Some("t".repeat(MAX_TITLE_BYTES)),
        value: vec![0; 9],
        hints: SearchHints { keywords: vec!["k".repeat(MAX_KEYWORD_BYTES - 1)], rank: i16::MIN },
    };
    assert_eq!(largest.validate(9), Ok(()));
    let hints = SearchHints { keywords: vec![String::new(); 1025], rank: 0 };
    assert_eq!(Record { hints, ..largest.clone() }.validate(9), Err(TableError::KeywordsTooLarge(1025)));
    assert_eq!(largest.validate(8), Err(TableError::ValueTooLarge { value_bytes: 9, max_value_bytes: 8 }));
    assert_eq!(Record { title: Some("t".repeat(513)), ..largest }.validate(9), Err(TableError::TitleTooLarge(513)));
    assert_eq!(validate_key(b""), Err(TableError::InvalidKeyLength(0)));
    assert_eq!(validate_key(&[b'k'; 257]), Err(TableError::InvalidKeyLength(257)));
    assert_eq!(validate_key(b"a\xff"), Err(TableError::InvalidKeyEncoding));
}

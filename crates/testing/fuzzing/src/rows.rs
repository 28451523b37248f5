//! Rows and directories have exactly one encoding, and both ways to locate a key agree.

use tpir_table::{Directory, decode_row, encode_row, find_record, hash_row};

use crate::Target;
use crate::fixture::FIXTURE;

pub(crate) const ROWS: Target = Target {
    name: "rows",
    check_input,
    create_seeds: || vec![FIXTURE.row.clone(), FIXTURE.metadata.directory.to_bytes()],
};

fn check_input(input: &[u8]) {
    if let Ok(records) = decode_row(input) {
        let mut row = encode_row(records.iter().copied());
        assert_eq!(hash_row(&row), hash_row(input));
        row.resize(input.len(), 0);
        assert_eq!(row, input);
        for record in records {
            assert_eq!(find_record(input, record.key).unwrap(), Some(record));
        }
    }
    if let Ok(directory) = Directory::from_bytes(input) {
        assert_eq!(directory.to_bytes(), input);
        assert_eq!(directory.pack().unpack().unwrap(), directory);
        assert_eq!(directory.locate(b"key"), directory.locate_variable_time(b"key"));
    }
}

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tpir_table::*;

const PHRASES: [&str; 8] = [
    "Take one tablet with water after each meal. ",
    "Call your doctor if the fever lasts longer than three days. ",
    "خذ قرصاً واحداً مع الماء بعد كل وجبة. ",
    "饭后用水送服一片。",
    "{\"clinic\": \"Riverside\", \"opening_hours\": \"08:00-18:00\"} ",
    "Keep out of the reach of children. ",
    "Не превышайте рекомендованную дозу. ",
    "Most people recover within a week without treatment. ",
];

fn generate_text_records(count: u64) -> Vec<Record> {
    let mut rng = StdRng::seed_from_u64(1);
    Vec::from_iter((0..count).map(|index| {
        let value = String::from_iter((0..rng.random_range(0..20)).map(|_| *PHRASES.choose(&mut rng).unwrap()));
        let hints = SearchHints { keywords: vec!["dose".into()], rank: -3 };
        Record { title: Some(format!("Guide {index}")), hints, ..Record::new(synthetic::generate_key(index), value) }
    }))
}

#[test]
fn a_trained_dictionary_shrinks_text_and_is_needed_to_decode_it() {
    let records = generate_text_records(2000);
    let dictionary = Dictionary::train(&records);
    let received: Dictionary = postcard::from_bytes(&postcard::to_stdvec(&dictionary).unwrap()).unwrap();
    let (mut stored_bytes, mut plain_bytes, mut undecodable_count) = (0, 0, 0);
    for record in &records {
        let stored = dictionary.encode_record(record).unwrap();
        assert_eq!(received.decode_record(stored.to_ref()).as_ref(), Ok(record));
        stored_bytes += stored.encoded_bytes();
        plain_bytes += Dictionary::default().encode_record(record).unwrap().encoded_bytes();
        undecodable_count += usize::from(Dictionary::default().decode_record(stored.to_ref()).is_err());
    }
    assert!(2 * stored_bytes < plain_bytes, "{stored_bytes} bytes with the dictionary, {plain_bytes} without");
    assert!(undecodable_count > 1500);
}

#[test]
fn quick_encoding_uses_the_dictionary_and_needs_no_other_decoder() {
    let records = generate_text_records(2000);
    let dictionary = Dictionary::train(&records);
    let (mut quick_bytes, mut plain_bytes) = (0, 0);
    for record in &records {
        plain_bytes += Dictionary::default().encode_record(record).unwrap().encoded_bytes();
        let stored = dictionary.encode_record_quickly(record).unwrap();
        assert_eq!(dictionary.decode_record(stored.to_ref()).as_ref(), Ok(record));
        quick_bytes += stored.encoded_bytes();
    }
    assert!(2 * quick_bytes < plain_bytes, "{quick_bytes} bytes with the dictionary, {plain_bytes} without");
}

#[test]
fn random_values_and_tiny_tables_get_no_dictionary_and_never_grow() {
    let records = Vec::from_iter((0..2000).map(|index| synthetic::generate_record(index, 500)));
    for samples in [&records[..], &generate_text_records(20), &[]] {
        assert!(Dictionary::train(samples).is_empty());
    }
    for dictionary in [Dictionary::default(), Dictionary::train(&generate_text_records(2000))] {
        assert_eq!(dictionary.encode_record(&records[0]), Ok(StoredRecord::from_uncompressed(&records[0])));
    }
}

#[test]
fn values_of_every_size_round_trip() {
    for value_bytes in [0, 1, 255, 256, 65_536, 131_073, MAX_VALUE_BYTES as usize] {
        let record = Record::new("key", Vec::from_iter(PHRASES.concat().bytes().cycle().take(value_bytes)));
        let stored = Dictionary::default().encode_record(&record).unwrap();
        assert!(value_bytes < 1000 || stored.encoded_bytes() < 1000);
        assert_eq!(Dictionary::default().decode_record(stored.to_ref()), Ok(record));
    }
}

#[test]
fn a_payload_must_be_one_frame_of_exactly_its_stated_length() {
    let dictionary = Dictionary::default();
    let stored = dictionary.encode_record(&Record::new("key", vec![0; 100_000])).unwrap();
    let decode = |payload: &[u8], content_bytes: usize| {
        let saved_bytes = (content_bytes - payload.len()) as u32;
        dictionary.decode_record(StoredRecordRef { key: b"key", saved_bytes, payload })
    };
    let (payload, content_bytes) = (&stored.payload[..], stored.to_ref().content_bytes());
    assert!(decode(payload, content_bytes).is_ok());
    for wrong_bytes in [100, content_bytes - 1, content_bytes + 1, u32::MAX as usize] {
        assert!(decode(payload, wrong_bytes).is_err());
    }
    assert!((0..payload.len()).all(|length| decode(&payload[..length], content_bytes).is_err()));
    let skippable_frame = [0x50, 0x2A, 0x4D, 0x18, 0, 0, 0, 0];
    assert!(decode(&[payload, &skippable_frame].concat(), content_bytes).is_err());
    assert!(decode(payload, content_bytes).is_ok(), "a failure must not affect the next record");
}

#[test]
fn oversized_and_malformed_blobs_are_errors() {
    assert!(Blob::pack(&vec![0; MAX_BLOB_BYTES + 1]).is_err());
    let stored = Dictionary::default().encode_record(&Record::new("key", vec![0; 1000])).unwrap();
    let malformed: Blob = postcard::from_bytes(&[3, 0xFF, 0xFF, 0x7F]).unwrap();
    for blob in [Blob::pack(&vec![0; MAX_DICTIONARY_BYTES + 1]).unwrap(), malformed] {
        assert_eq!(Dictionary::from(blob).decode_record(stored.to_ref()), Err(TableError::MalformedBlob));
    }
}

/// The error shows that the dictionary is unpacked whatever the row holds.
#[test]
fn a_malformed_dictionary_fails_the_lookup_of_an_absent_key_too() {
    let row = VerifiedRow::from_trusted_bytes(&[0; PROOF_BYTES + 64]).unwrap();
    let malformed: Dictionary = postcard::from_bytes(&[2, 9, 9]).unwrap();
    assert_eq!(row.find_record(b"absent", &Dictionary::default()), Ok(None));
    assert_eq!(row.find_record(b"absent", &malformed), Err(TableError::MalformedBlob));
}

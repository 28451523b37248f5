//! Compressed records, dictionaries, public pages and directories: the output has the stated, bounded length.

use tpir_protocol::{decode, encode};
use tpir_table::{
    Blob, Dictionary, Directory, MAX_BLOB_BYTES, MAX_VALUE_BYTES, PackedDirectory, Record, StoredRecord, synthetic,
};

use crate::Target;
use crate::fixture::FIXTURE;

pub(crate) const STORED_RECORDS: Target =
    Target { name: "stored_records", check_input: check_stored_record, create_seeds: create_record_seeds };

pub(crate) const PACKED_BYTES: Target = Target {
    name: "packed_bytes",
    check_input: check_packed_bytes,
    create_seeds: || {
        let directory = Directory::new([3; 32], (0..2000).map(|index| (index * index % 50) as u8).collect()).unwrap();
        let largest_blob = Blob::pack(&vec![1; MAX_BLOB_BYTES]).unwrap();
        vec![encode(&directory.pack()), encode(&FIXTURE.metadata.public_page), encode(&largest_blob)]
    },
};

/// The input is a dictionary and a record. It is also used as a value, which must survive compression.
fn check_stored_record(input: &[u8]) {
    check_round_trip(&FIXTURE.metadata.dictionary, &Record::new("key", input));
    let Ok((dictionary, stored)) = decode::<(Dictionary, StoredRecord)>(input) else { return };
    let Ok(record) = dictionary.decode_record(stored.to_ref()) else { return };
    record.validate(MAX_VALUE_BYTES).unwrap();
    assert!(record.key == stored.key && record.value.len() < stored.to_ref().content_bytes());
    if stored.saved_bytes > 0 {
        for saved_bytes in [stored.saved_bytes - 1, stored.saved_bytes + 1].into_iter().filter(|&bytes| bytes > 0) {
            assert!(dictionary.decode_record(StoredRecord { saved_bytes, ..stored.clone() }.to_ref()).is_err());
        }
        let payload = [&stored.payload[..], &[0]].concat();
        let extended = StoredRecord { payload, saved_bytes: stored.saved_bytes - 1, ..stored };
        assert!(extended.saved_bytes == 0 || dictionary.decode_record(extended.to_ref()).is_err());
    }
}

fn check_round_trip(dictionary: &Dictionary, record: &Record) {
    let Ok(stored) = dictionary.encode_record(record) else { return };
    assert!(stored.payload.len() <= StoredRecord::from_uncompressed(record).payload.len());
    assert_eq!(&dictionary.decode_record(stored.to_ref()).unwrap(), record);
}

/// The seeds cover no dictionary, a raw one and a trained one, and the largest value.
fn create_record_seeds() -> Vec<Vec<u8>> {
    let create_sample = |index: u64| {
        let words = synthetic::generate_value(index, 40).into_iter().map(|byte| format!("symptom{} ", byte % 32));
        Record::new("key", words.collect::<String>())
    };
    let trained = Dictionary::train(&(0..400).map(create_sample).collect::<Vec<_>>());
    assert!(!trained.is_empty());
    let cases = [
        (Dictionary::default(), Record::new("key", "raw")),
        (Dictionary::default(), Record::new("key", vec![1; MAX_VALUE_BYTES as usize])),
        (FIXTURE.metadata.dictionary.clone(), FIXTURE.record.clone()),
        (trained, create_sample(400)),
    ];
    cases.iter().map(|(dictionary, record)| encode(&(dictionary, dictionary.encode_record(record).unwrap()))).collect()
}

fn check_packed_bytes(input: &[u8]) {
    assert!(Blob::pack(input).is_err() || Blob::pack(input).unwrap().unpack().unwrap() == input);
    if let Ok(Ok(content)) = decode::<Blob>(input).map(|blob| blob.unpack()) {
        assert!(content.len() <= MAX_BLOB_BYTES);
    }
    if let Ok(Ok(directory)) = decode::<PackedDirectory>(input).map(|packed| packed.unpack()) {
        assert_eq!(directory.pack().unpack().unwrap(), directory);
    }
}

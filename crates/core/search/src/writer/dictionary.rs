//! The compression dictionary of the index matrix.

use tpir_table::{Dictionary, Record};

use crate::list::{ListKey, ListKind};

/// Every cold search downloads the dictionary. Beyond this size, that costs more than the smaller matrix saves.
const DICTIONARY_BYTES: usize = 10_000;
/// The same holds for any dictionary if the lists are smaller than this before compression.
const MIN_LIST_BYTES: usize = 32 << 20;
const SAMPLE_BYTES: usize = 8 << 20;

/// Returns the dictionary for the records of [`super::IndexBuilder::finalize_index`], which may be empty.
pub fn train_index_dictionary(records: &[Record]) -> Dictionary {
    // Pair pages are compressed already.
    let lists = records.iter().filter(|record| !ListKey(record.key.clone()).has_kind(ListKind::PairPage));
    let list_bytes: usize = lists.clone().map(|record| record.value.len()).sum();
    if list_bytes < MIN_LIST_BYTES {
        return Dictionary::default();
    }
    Dictionary::train_with_limit(&Vec::from_iter(lists.step_by(list_bytes / SAMPLE_BYTES).cloned()), DICTIONARY_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_index_has_a_dictionary() {
        let create_list = |list_index: usize| {
            let create_word =
                |index: usize| blake3::hash(&[(list_index * 7 + index * 3) as u8]).to_hex()[..24].to_owned();
            Record::new(ListKey::for_term(&list_index.to_string()).0, String::from_iter((0..80).map(create_word)))
        };
        let lists = Vec::from_iter((0..18_000).map(create_list));
        assert!(train_index_dictionary(&lists[..2000]).is_empty());
        let dictionary = train_index_dictionary(&lists);
        assert!((1..=DICTIONARY_BYTES).contains(&dictionary.as_blob().byte_count()));
    }
}

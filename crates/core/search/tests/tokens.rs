//! Properties of tokens, on random mixtures of words, digits, signs and separators.

mod common;

use common::{MemoryIndex, create_record};
use rand::prelude::*;
use tpir_search::{PhraseRules, STATISTICS_KEY};
use tpir_table::Record;

#[rustfmt::skip]
const PIECES: [&str; 44] = [
    "O", "a", "dose", "mg", "ml", "µg", "ve", "not", "the", "negative", "II", "l", "s", "é", "값", "值", "ワ", "ไข้", "स्व",
    "ال", "0", "5", "500", "٢", "½", "²", " ", " ", " ", "-", "+", "−", "<", ".", ",", "/", "'", "(", ")", "%", "_", "\n",
    "\u{301}", "\u{200E}",
];

fn generate_text(rng: &mut StdRng) -> String {
    String::from_iter((0..rng.random_range(1..9)).map(|_| *PIECES.choose(rng).unwrap()))
}

#[test]
fn whole_title_is_exact_and_deletion_leaves_no_posting() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut rules = PhraseRules::default();
    for _ in 0..40 {
        rules.add_synonym(&[format!("{}dose", generate_text(rng))], &generate_text(rng));
    }
    let mut index = MemoryIndex::build(&[]).with_rules(rules);
    for _ in 0..2000 {
        let title = format!("{}x{}", generate_text(rng), generate_text(rng));
        let mut record = create_record("key", &title, "");
        record.hints.keywords = Vec::from_iter((0..rng.random_range(0..8)).map(|_| generate_text(rng)));
        index.insert_records(std::slice::from_ref(&record));
        let results = index.run_search(&title);
        assert_eq!((results.hits.len(), results.is_approximate), (1, false), "{title:?}");
        index.delete_records(&[record]);
        assert!(index.values.keys().eq([&STATISTICS_KEY]), "{title:?}");
    }
}

#[test]
fn exhaustive_search_lists_the_title_that_has_the_word_between_any_punctuation() {
    let rng = &mut StdRng::seed_from_u64(2);
    let separators = ["'", "’", "`", "-", "+", ".", ":", "_", "/", "·", " ", "(", "值", "ไข้", "값", "\u{200E} "];
    let mut index = MemoryIndex::build(&[]);
    for _ in 0..1000 {
        let [before, after] = [(); 2].map(|()| *separators.choose(rng).unwrap());
        let title = format!("{}{before}asthme{after}x{}", generate_text(rng), generate_text(rng));
        let records: [Record; 1] = [create_record("key", &title, "")];
        index.insert_records(&records);
        let results = index.run_search("asthme");
        assert_eq!((results.hits.len(), results.is_exhaustive), (1, true), "{title:?}");
        index.delete_records(&records);
    }
}

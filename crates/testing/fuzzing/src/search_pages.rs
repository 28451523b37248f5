//! The search index. The input serves as a public page, as a posting list, and as a term and a record's text.

use tpir_search::{
    IndexBuilder, IndexError, Indexer, LOOKUP_COUNT, MAX_HIT_COUNT, RecordChange, Search, Vocabulary,
    VocabularyTrainer, update_index,
};
use tpir_table::{MAX_TITLE_BYTES, Record};

use crate::Target;

pub(crate) const SEARCH_PAGES: Target = Target { name: "search_pages", check_input, create_seeds };

fn check_input(input: &[u8]) {
    let indexer = Indexer::new(Vocabulary::decode(input).unwrap_or_default());
    let (vocabulary, text) = (indexer.get_vocabulary(), String::from_utf8_lossy(input));
    for term in ["hart attacks a", &text] {
        let search = Search::new(term, vocabulary);
        assert_eq!(search.list_keys().len(), vocabulary.get_lookup_count());
        if let Ok(results) = search.rank_results(&vec![Some(input.to_vec()); LOOKUP_COUNT], vocabulary) {
            assert!(results.hits.len() <= MAX_HIT_COUNT);
        }
    }

    // Whatever the vocabulary and the text, a record's whole title finds it.
    let title = &text[..text.floor_char_boundary(MAX_TITLE_BYTES)];
    let record = Record { title: Some(title.into()), ..Record::new("key", input) };
    let change = RecordChange::new(None, Some(&record));
    let edits = update_index::<IndexError>(&indexer, &[change], |_| Ok(None)).unwrap();
    let search = Search::new(title, vocabulary);
    let find_value = |key: &Vec<u8>| edits.iter().find(|edit| edit.key == *key)?.value.clone();
    let results = search.rank_results(&Vec::from_iter(search.list_keys().iter().map(find_value)), vocabulary).unwrap();
    assert_eq!(results.hits.len(), usize::from(title.chars().any(|character| character > ' ')));
}

fn create_seeds() -> Vec<Vec<u8>> {
    let records = ["Heart attack", "Heart failure (HF)", "Ménière's disease"]
        .map(|title| Record { title: Some(title.into()), ..Record::new(title, "An HF is also called weakness.") });
    let mut trainer = VocabularyTrainer::default();
    records.iter().for_each(|record| trainer.add_record(record));
    let builder = IndexBuilder::new(trainer.train_vocabulary(3));
    records.iter().for_each(|record| builder.add_record(record));
    let (public_page, lists) = builder.finalize_index();
    let longest_list = lists.into_iter().map(|list| list.value).max_by_key(Vec::len).unwrap();
    vec![public_page, longest_list, "糖尿病 ﷺ obsessive-compulsive disorder OCD".into()]
}

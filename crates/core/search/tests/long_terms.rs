//! A long term causes limited work, and still finds its record and its pins.

mod common;

use common::{MemoryIndex, create_titled_records};
use tpir_search::PhraseRules;

#[test]
fn long_term_rates_only_the_titles_with_most_of_its_words() {
    let words = "acute chronic kidney heart liver disease fever pain surgery diet children";
    let mut titles = Vec::from_iter((0..20).map(|index| format!("{words} {index} {}", "x".repeat(100))));
    titles.push(format!("{words} adults {}", "y".repeat(100)));
    let mut rules = PhraseRules::default();
    rules.add_synonym(&["fever".to_owned()], "pyrexia");
    let records = create_titled_records(&Vec::from_iter(titles.iter().map(String::as_str)));
    let index = MemoryIndex::build(&records).with_rules(rules);
    assert_eq!(index.run_search("acute chronic kidney heart").hits.len(), titles.len());
    let results = index.run_search(&format!("{words} adults ").repeat(10));
    assert_eq!((&results.hits[0].title, results.is_exhaustive), (&titles[20], false));
    assert!(results.hits.iter().map(|hit| hit.title.len()).sum::<usize>() <= 2048);
}

#[test]
fn meaning_in_the_middle_of_a_long_term_selects_its_pin() {
    let records = create_titled_records(&["Crisis line", "High blood pressure"]);
    let mut rules = PhraseRules::default();
    rules.add_synonym(&["bp".to_owned()], "high blood pressure");
    rules.add_synonym(&["unalive".to_owned()], "suicide");
    rules.add_pin(&["suicide".to_owned()], "key-0", Some(&records[0]));
    let term = ["bp ".repeat(600), "bp ".repeat(600)].join("unalive ");
    assert_eq!(MemoryIndex::build(&records).with_rules(rules).run_search(&term).hits[0].title, "Crisis line");
}

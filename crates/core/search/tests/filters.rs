//! Limiting a search to a kind, preferring a language, and telling equal titles apart.

mod common;

use common::{MemoryIndex, create_record};
use tpir_search::{KeySelection, PhraseRules, SearchFilter};

fn create_index() -> MemoryIndex {
    let mut records = [
        ("en/asthma", "Asthma"),
        ("de/asthma", "Asthma"),
        ("en/insulin", "Insulin pens"),
        ("de/insulin", "Insulin richtig spritzen"),
        ("en/o-", "Blood type O-"),
        ("de/o+", "Blood O+"),
        ("en/crisis", "Suicide"),
        ("clinics/1", "Asthm House"),
        ("clinics/2", "Memorial Hospital"),
        ("clinics/3", "Memorial Hospital"),
    ]
    .map(|(key, title)| create_record(key, title, ""));
    for (record, town) in records[7..].iter_mut().zip(["Boaz", "New York", "Salem"]) {
        record.hints.keywords = vec![town.into()];
    }
    let mut rules = PhraseRules::default();
    rules.add_pin(&["kill myself".into()], "en/crisis", Some(&records[6]));
    MemoryIndex::build(&records).with_rules(rules)
}

fn select_keys(prefix: &str) -> KeySelection {
    KeySelection { prefixes: vec![prefix.into()], excluded_prefixes: Vec::new() }
}

fn list_keys(term: &str, only: KeySelection, prefer: KeySelection) -> (Vec<String>, bool) {
    let results = create_index().run_filtered_search(term, SearchFilter { only, prefer });
    (results.hits.into_iter().map(|hit| String::from_utf8(hit.key).unwrap()).collect(), results.is_approximate)
}

#[test]
fn a_kind_limits_the_hits_and_their_flags_but_not_the_pins() {
    let guides = KeySelection { prefixes: Vec::new(), excluded_prefixes: vec!["clinics/".into()] };
    assert_eq!(list_keys("asthm", select_keys("clinics/"), KeySelection::default()), (vec!["clinics/1".into()], false));
    let (keys, is_approximate) = list_keys("asthm", guides, KeySelection::default());
    assert!(keys.len() == 2 && keys.iter().all(|key| key.ends_with("/asthma")) && is_approximate, "{keys:?}");
    assert_eq!(list_keys("kill myself", select_keys("clinics/"), KeySelection::default()).0, ["en/crisis"]);
}

#[test]
fn a_language_orders_similar_hits_and_puts_no_other_sign_first() {
    for (term, prefix, expected_keys) in [
        ("asthma", "en/", ["en/asthma", "de/asthma"]),
        ("asthma", "de/", ["de/asthma", "en/asthma"]),
        ("insulin", "en/", ["en/insulin", "de/insulin"]),
        ("insulin", "de/", ["de/insulin", "en/insulin"]),
        ("blood O-", "de/", ["en/o-", "de/o+"]),
    ] {
        assert_eq!(list_keys(term, KeySelection::default(), select_keys(prefix)).0[..2], expected_keys, "{term}");
    }
}

#[test]
fn only_equal_titles_show_their_keywords() {
    let list_distinctions =
        |term| Vec::from_iter(create_index().run_search(term).hits.into_iter().map(|hit| hit.distinction));
    assert_eq!(list_distinctions("memorial hospital"), ["New York", "Salem"]);
    assert_eq!(list_distinctions("boaz"), [""]);
}

#[test]
fn a_distinction_ends_with_an_ellipsis_at_the_first_word_that_does_not_fit() {
    let long_word = format!("{} babies", "x".repeat(65));
    let cases = [
        (
            "Film-coated prolonged-release tablets 500 mg, adults; contraindicated in babies",
            "Film coated prolonged release tablets 500 mg adults…",
        ),
        (
            "Gastro-resistant capsules for adults and older teenagers, excluding pregnant women",
            "Gastro resistant capsules for adults and older teenagers…",
        ),
        (&long_word, ""),
        ("Syrup for babies", "Syrup for babies"),
        ("children <5 kg, ≥2 years, >3 months, 5-10 ml/kg", "children <5 kg ≥2 years >3 months 5-10 ml/kg"),
    ];
    let records = Vec::from_iter(cases.iter().enumerate().map(|(index, &(keyword, _))| {
        let mut record = create_record(&index.to_string(), "Paracetamol", "");
        record.hints.keywords = vec![keyword.into()];
        record
    }));
    let index = MemoryIndex::build(&records);
    for term in ["paracetamol", "paracetamol babies", "babies", "adults"] {
        let hits = index.run_search(term).hits;
        assert!(hits.len() > 1, "{term}");
        for hit in hits {
            assert_eq!(hit.distinction, cases[usize::from(hit.key[0] - b'0')].1, "{term}");
        }
    }
}

//! Records under one key prefix must not displace those under another.

mod common;

use common::{MemoryIndex, create_record};

#[test]
fn many_similar_titles_under_one_prefix_do_not_hide_a_guide() {
    let create_titles: [fn(usize) -> String; 4] = [
        |_| "Asthma in adults".into(),
        |_| "Asthma".into(),
        |index| format!("Asthma in adults{}", "!".repeat(index % 300)),
        |index| format!("Asthma {index}"),
    ];
    // The copies are in the last scope.
    let cases: [(&str, &[&str]); 9] = [
        ("guide/asthma", &["es/"]),
        ("guide-asthma", &["es:"]),
        ("guides/fr/asthma", &["guides/fr/", "guides/es/"]),
        ("g/x", &["g/", "g/es/"]),
        ("en-asthma", &["es-"]),
        ("en", &["es"]),
        ("a/b/c/en/asthma", &["a/b/c/es/"]),
        ("z/asthma", &["z/", "a/ b/ c/ d/ e/ f/ g/ h/ i/ j/ k/ l/ m/ n/ z/es/"]),
        ("guide", &["es/1", "es/2", "es/3", "es/4", "es/5", "es/"]),
    ];
    for (guide_key, scopes) in cases {
        let prefixes = Vec::from_iter(scopes.last().unwrap().split(' '));
        for (variant, create_title) in create_titles.into_iter().enumerate() {
            let guide = create_record(guide_key, "Asthma in adults", "");
            let create_copy = |index: usize| {
                let key = format!("{}{index}/{}", prefixes[index % prefixes.len()], "x".repeat(variant % 2 * 200));
                create_record(&key, &create_title(index), "")
            };
            let copies = Vec::from_iter((0..600).map(create_copy));
            let mut grown = MemoryIndex::build_with_scopes(std::slice::from_ref(&guide), scopes);
            grown.insert_records(&copies);
            for index in [grown, MemoryIndex::build_with_scopes(&[copies, vec![guide]].concat(), scopes)] {
                for term in ["Asthma in adults", "asthma", "asthm"] {
                    let hits = index.run_search(term).hits;
                    let position = hits.iter().position(|hit| hit.key == guide_key.as_bytes());
                    assert!(position.is_some_and(|position| position < 6), "{scopes:?} {variant} {term}: {position:?}");
                }
            }
        }
    }
}

#[test]
fn a_better_match_under_one_prefix_does_not_remove_a_partial_match() {
    let records = [create_record("en-1", "Spacer cleaning", ""), create_record("es-1", "Asthma inhaler spacer", "")];
    let count_hits =
        |scopes| MemoryIndex::build_with_scopes(&records, scopes).run_search("asthma inhaler spacer").hits.len();
    assert_eq!([count_hits(&[]), count_hits(&["es-"])], [1, 2]);
}

#[test]
fn scopes_cannot_overflow_the_public_page() {
    let scopes = Vec::from_iter((0..3000).map(|index| format!("{index:0120}")));
    let index = MemoryIndex::build_with_scopes(&[], &Vec::from_iter(scopes.iter().map(String::as_str)));
    assert_eq!(index.indexer.get_vocabulary().get_scopes().list_scopes().concat(), scopes[..266]);
}

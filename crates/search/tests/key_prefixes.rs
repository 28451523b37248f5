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
    for (guide_key, prefix) in
        [("guide/asthma", "es/"), ("guide-asthma", "es:"), ("guides/fr/asthma", "guides/es/"), ("g/x", "g/es/")]
    {
        for (variant, create_title) in create_titles.into_iter().enumerate() {
            let guide = create_record(guide_key, "Asthma in adults", "");
            let create_copy = |index: usize| {
                let key = format!("{prefix}{index}/{}", "x".repeat(variant % 2 * 200));
                create_record(&key, &create_title(index), "")
            };
            let copies = Vec::from_iter((0..600).map(create_copy));
            let mut grown = MemoryIndex::build(std::slice::from_ref(&guide));
            grown.insert_records(&copies);
            for index in [grown, MemoryIndex::build(&[copies, vec![guide]].concat())] {
                for term in ["Asthma in adults", "asthma", "asthm"] {
                    let hits = index.run_search(term).hits;
                    let position = hits.iter().position(|hit| hit.key == guide_key.as_bytes());
                    assert!(position.is_some_and(|position| position < 10), "{prefix} {variant} {term}: {position:?}");
                }
            }
        }
    }
}

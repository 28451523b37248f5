//! An HTML record is indexed as readers see it.

mod common;

use common::{MemoryIndex, create_indexes, create_record};
use tpir_search::{PhraseRules, RecordChange, STATISTICS_KEY};
use tpir_table::{Declaration, MAX_TITLE_BYTES, Record, ValueFormat};

fn declare_format(record: Record, format: ValueFormat) -> Record {
    Record { declaration: Declaration { format: Some(format), language: "fr".parse().ok() }, ..record }
}

fn list_titles(index: &MemoryIndex, term: &str) -> Vec<String> {
    index.run_search(term).hits.into_iter().map(|hit| hit.title).collect()
}

#[test]
fn text_is_indexed_and_markup_is_not() {
    let style = format!("<style>{}</style>", ".banner { color: maroon }".repeat(300));
    let body = "<!-- draft --><script>if (a<b) tracker()</script><div class=\"wrapper\">Para<b>cetamol</b></div>\
        <ul><li>Dizziness</li><li>Naus&eacute;e</li></ul>";
    let record = declare_format(create_record("key", "Pain relief", &(style + body)), ValueFormat::Html);
    for index in create_indexes(&[record]) {
        for term in ["paracetamol", "dizziness", "nausée"] {
            assert_eq!(list_titles(&index, term), ["Pain relief"], "{term}");
        }
        for term in ["maroon", "draft", "tracker", "wrapper", "div", "eacute", "html", "fr"] {
            assert!(list_titles(&index, term).is_empty(), "{term}");
        }
    }
}

#[test]
fn character_references_are_decoded_only_in_the_title_of_html() {
    let (title, decoded) = ("M&eacute;ni&#232;re &amp; age <12 or &gt;65", "Ménière & age <12 or >65");
    let text = declare_format(create_record("key", title, ""), ValueFormat::Text);
    let html = declare_format(text.clone(), ValueFormat::Html);
    let mut index = MemoryIndex::build(std::slice::from_ref(&text));
    assert_eq!(list_titles(&index, "age"), [title]);

    index.apply_changes(&[RecordChange::new(Some(&text), Some(&html))]);
    assert_eq!([list_titles(&index, "age"), list_titles(&index, "meniere")], [[decoded]; 2]);
    assert!(!index.run_search("meniere age <12 or >65").is_approximate && list_titles(&index, "amp").is_empty());
    index.delete_records(std::slice::from_ref(&html));
    assert!(index.values.keys().eq([&STATISTICS_KEY]));

    let mut rules = PhraseRules::default();
    rules.add_pin(&["vertigo".to_owned()], "key", Some(&html));
    assert_eq!(list_titles(&MemoryIndex::build(&[html]).with_rules(rules), "vertigo"), [decoded]);
}

#[test]
fn decoded_title_stays_within_the_limit() {
    // This reference has five bytes, and its characters have six.
    let record = declare_format(create_record("key", &format!("Gout {}", "&nGt;".repeat(101)), ""), ValueFormat::Html);
    assert!((500..=MAX_TITLE_BYTES).contains(&list_titles(&MemoryIndex::build(&[record]), "gout")[0].len()));
}

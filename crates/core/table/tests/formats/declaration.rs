use tpir_table::{
    Declaration, Dictionary, LanguageTag, MAX_KEYWORD_BYTES, Record, SearchHints, StoredRecord, TableError, ValueFormat,
};

fn create_record(keywords: &[&str], declaration: Declaration) -> Record {
    let hints = SearchHints { keywords: keywords.iter().map(|&keyword| keyword.into()).collect(), rank: -2 };
    Record { title: Some("Dose".into()), hints, declaration, ..Record::new("dose", "> 38 °C") }
}

fn list_declarations() -> impl Iterator<Item = Declaration> {
    let languages = [None, Some("ar"), Some("zh-Hant-HK-u-nu-hanidec-x-abcdefg-a")];
    let formats = ValueFormat::ALL.into_iter().map(Some).chain([None]);
    formats.flat_map(move |format| {
        languages.map(|tag| Declaration { format, language: tag.map(|tag| tag.parse().unwrap()) })
    })
}

/// Decodes the content as release 0.3.1 does.
fn decode_without_declarations(record: &Record) -> (Option<String>, SearchHints, Vec<u8>) {
    let payload = StoredRecord::from_uncompressed(record).payload;
    let ((title, hints), value) = postcard::take_from_bytes(&payload).unwrap();
    (title, hints, value.to_vec())
}

#[test]
fn a_declaration_and_any_keywords_survive_both_encodings() {
    let markdown = Declaration { format: Some(ValueFormat::Markdown), language: None };
    let reserved_keyword = decode_without_declarations(&create_record(&[], markdown)).1.keywords.remove(0);
    assert_eq!(reserved_keyword, "\u{E}\u{1}\u{3}");
    for declaration in list_declarations() {
        for keywords in
            [&[][..], &["fever"], &[&reserved_keyword], &[&reserved_keyword, "a"], &["\u{E}\u{1}\u{3}\u{11}"]]
        {
            let record = create_record(keywords, declaration);
            let stored = StoredRecord::from_uncompressed(&record);
            assert_eq!(Dictionary::default().decode_record(stored.to_ref()).unwrap(), record, "{keywords:?}");
            assert_eq!(postcard::from_bytes::<Record>(&postcard::to_stdvec(&record).unwrap()).unwrap(), record);
        }
    }
}

#[test]
fn a_release_without_declarations_reads_the_value_and_one_more_keyword_without_a_word() {
    for declaration in list_declarations() {
        let record = create_record(&["fever"], declaration);
        let (title, hints, value) = decode_without_declarations(&record);
        assert_eq!((title, hints.rank, value), (record.title, -2, record.value));
        assert_eq!(hints.keywords.len(), if declaration.is_empty() { 1 } else { 2 });
        assert!(hints.keywords[1..].concat().bytes().all(|byte| byte < b' '));
    }
}

#[test]
fn a_declaration_counts_towards_the_limit_on_keywords_that_every_release_checks() {
    let declaration = Declaration { format: Some(ValueFormat::Html), language: Some("en".parse().unwrap()) };
    let largest = create_record(&[&"k".repeat(MAX_KEYWORD_BYTES - 9)], declaration);
    let stored_bytes: usize =
        decode_without_declarations(&largest).1.keywords.iter().map(|keyword| keyword.len() + 1).sum();
    assert_eq!((largest.validate(100), stored_bytes), (Ok(()), MAX_KEYWORD_BYTES));
    assert_eq!(
        create_record(&[&"k".repeat(MAX_KEYWORD_BYTES - 8)], declaration).validate(100),
        Err(TableError::NoRoomForDeclaration { keyword_bytes: MAX_KEYWORD_BYTES - 7, declaration_bytes: 8 })
    );
}

#[test]
fn a_language_is_a_bcp_47_tag_in_its_conventional_case() {
    for (text, expected) in [("AR", "ar"), ("pt-br", "pt-BR"), ("zh-hant-tw", "zh-Hant-TW"), ("es-419", "es-419")] {
        assert_eq!(text.parse::<LanguageTag>().unwrap().as_str(), expected);
    }
    for text in ["", "e", "English", "en_US", "en-", "en,fr", "x-private", "é", "zh-Hant-HK-u-nu-hanidec-x-abcdefgh-a"]
    {
        assert_eq!(text.parse::<LanguageTag>(), Err(TableError::InvalidLanguageTag), "{text}");
    }
}

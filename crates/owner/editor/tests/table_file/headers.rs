use crate::{assert_error, collect_warnings, create_record, read_content};

#[test]
fn a_data_row_that_names_a_key_field_is_not_the_header() {
    for key in ["photo-id", "id", "key"] {
        for rows in ["", "burns,Burns,Cool it\n", "\n"] {
            let content = format!("code,title,body\n{rows}{key},Cards,Carry one\nrash,Rash,Wash it\n");
            assert_error(".csv", &content, &["line 1", "--key-field"]);
            let records = read_content(".csv", &content, &["--key-field=code"]).unwrap();
            assert!(records.contains(&create_record(key, Some("Cards"), "Carry one")));
        }
    }
    assert_error(".csv", "code,title\nphoto-id,Cards,Carry one\nrash,Rash,Wash it\n", &["line 1", "--key-field"]);
}

#[test]
fn two_possible_headers_are_both_named() {
    for (preamble, header, line_number) in [
        ("Batch ID,93\nAuthor,Kim\n\n", "key,value", 4),
        ("Batch ID,spring\n", "key,value", 2),
        ("ID,93\n", "Guide ID,value", 2),
        ("Batch ID,spring\n\n", "Guide ID,value", 3),
        ("Author,Kim\n\n", "key,value", 3),
    ] {
        let (content, option) = (format!("{preamble}{header}\na,1\n"), format!("--header-line {line_number}"));
        assert_error(".csv", &content, &["line 1", &option]);
        let records = read_content(".csv", &content, &Vec::from_iter(option.split(' '))).unwrap();
        assert_eq!(records, [create_record("a", None, "1")]);
    }
}

#[test]
fn data_that_resembles_a_header_is_a_record() {
    let records = read_content(".csv", "key,value\n\nid,text\n", &[]).unwrap();
    assert_eq!(records, [create_record("id", None, "text")]);
    let records =
        read_content(".csv", "Clinics\nClinic ID,Notes\n7,Bring photo ID\n", &["--value-field=notes"]).unwrap();
    assert_eq!(records, [create_record("7", None, "Bring photo ID")]);
}

#[test]
fn group_labels_above_the_header_are_skipped() {
    let content = "Clinic,,,,Hours\nClinic ID,Name,Town,Phone,Text\n7,West,Ely,,open\n";
    assert_eq!(read_content(".csv", content, &[]).unwrap(), [create_record("7", Some("West"), "open")]);
}

#[test]
fn field_names_supply_a_missing_header() {
    let content = "\"C1\";\"West\";\"open\"\n\"C2\";\"East\";\"closed\"\n";
    assert_error(".csv", content, &["A header is required", "--field-names"]);
    assert_eq!(
        read_content(".csv", content, &["--field-names=id,name,text"]).unwrap(),
        [create_record("C1", Some("West"), "open"), create_record("C2", Some("East"), "closed")]
    );
    assert!(read_content(".csv", content, &["--field-names=id,name"]).is_err());
}

#[test]
fn a_repeated_header_is_not_a_record() {
    for header in ["key,value", "KEY, Value", "\u{FEFF}\"key\",\"value\""] {
        let content = format!("key,value\na,1\n{header}\nb,2\n");
        let expected = [create_record("a", None, "1"), create_record("b", None, "2")];
        assert_eq!(read_content(".csv", &content, &[]).unwrap(), expected);
        assert_eq!(collect_warnings(".csv", &content), ["line 3 repeats the header, and is skipped"]);
    }
    assert_error(".csv", "key,value\na,1\nvalue,key\n2,b\n", &["line 3", "another order"]);
}

#[test]
fn the_first_record_of_a_headerless_file_is_not_the_header() {
    for content in [
        "m1,Medical ID,Wear a bracelet.\nm2,Asthma,Keep your inhaler.\nm3,Gout,Drink water.\n",
        "m1,Medical ID,Write your name\nm2,Asthma,2 puffs\nm3,Gout,2 litres\n",
        "card,ID,Carry one\nasthma,Asthma,Rest\ngout,Gout,Drink\n",
        "photo-id,Cards,Carry one\nasthma,Asthma,Rest\ngout,Gout,Drink\n",
    ] {
        assert_error(".csv", content, &["line 1", "--header-line 1", "--field-names"]);
        assert_eq!(read_content(".csv", content, &["--field-names=id,name,text"]).unwrap().len(), 3);
        assert_eq!(read_content(".csv", content, &["--header-line=1"]).unwrap().len(), 2);
    }
    for content in ["Drug ID,Dose\naspirin,5 mg\n", "Topic,ID\nGout,17\n", "Topic ID,Text\ngout,Drink\n"] {
        assert_eq!(read_content(".csv", content, &[]).unwrap().len(), 1, "{content}");
    }
}

#[test]
fn every_row_has_the_width_of_the_header() {
    let content = "key,title,value,keywords\nflu,Flu,Rest,\npain,Pain,Take at most 4,000 mg,\n";
    for content in [content.to_owned(), content.replace('\n', ",\n"), content.replace("keywords", "keywords,")] {
        assert_error(".csv", content, &["line 3: the row has"]);
    }
    assert_error(".csv", "key,value\na,1,\nb,2,\n", &["line 2: the row has 3 fields", "end the header with one"]);
    assert_error(".csv", "key,value,\na,4,000\n", &["line 2: field 3 has text but no name"]);
    for (content, options) in [("key,value,\na,1\n", &[][..]), ("a,1,\n", &["--field-names=key,value,"])] {
        assert_eq!(read_content(".csv", content, options).unwrap(), [create_record("a", None, "1")]);
    }
}

#[test]
fn field_names_accept_only_a_delimiter_that_no_other_could_replace() {
    for (delimiter, option) in [(";", "--delimiter ';'"), ("\t", "--delimiter '\\t'")] {
        let content = "aspirin;0,5 g\nibuprofen;0,4 g\n".replace(';', delimiter);
        let message = format!("{:#}", read_content(".txt", &content, &["--field-names=key,value"]).unwrap_err());
        assert!(message.contains("line 1") && message.contains(option), "{message}");
        let options = ["--field-names=key,value", "--delimiter", delimiter];
        assert_eq!(read_content(".txt", &content, &options).unwrap()[0], create_record("aspirin", None, "0,5 g"));
    }
    let records = read_content(".csv", "a;1,5 or 2,5\nb;2\nc;3\n", &["--field-names=key,value"]).unwrap();
    assert_eq!(records[0], create_record("a", None, "1,5 or 2,5"));
}

#[test]
fn a_first_record_that_names_the_key_field_is_refused_if_it_resembles_the_others() {
    for (content, options) in [
        ("ID,Idaho\nNV,Nevada\nOR,Oregon\n", &[][..]),
        ("id,5 mg\naspirin,300 mg\n", &[]),
        ("ID,Carry a card.\nGout,Drink water.\n", &[]),
        ("a,first\nb,second\n", &["--key-field=a"]),
    ] {
        let message = format!("{:#}", read_content(".csv", content, options).unwrap_err());
        assert!(message.contains("--header-line 1") && message.contains("--field-names"), "{message}");
    }
    for content in ["ID,Name\nNV,Nevada\n", "id,dose\naspirin,300 mg\n", "id,Address 1\n7,12 High Street\n"] {
        assert_eq!(read_content(".csv", content, &[]).unwrap().len(), 1, "{content}");
    }
}

#[test]
fn a_file_that_has_two_readings_and_no_evidence_is_read_by_the_standard() {
    for (content, option) in
        [("id,first\nb,second\n", "--field-names=id,text"), ("key,value\na,\"tape\nb, pad 2\"\n", "--quoting=none")]
    {
        assert_eq!(read_content(".csv", content, &[]).unwrap().len(), 1);
        assert_eq!(read_content(".csv", content, &[option]).unwrap().len(), 2);
    }
}

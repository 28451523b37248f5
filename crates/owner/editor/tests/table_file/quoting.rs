use crate::{assert_error, create_record, read_content};

#[test]
fn stray_quotes_do_not_merge_rows() {
    for delimiter in ["\t", "|"] {
        let content = "key,value\na,\"tape\nb,pad\nc,bandage 2\"\n".replace(',', delimiter);
        assert_error(".txt", &content, &["line 2", "--quoting none"]);
        assert_eq!(
            read_content(".txt", &content, &["--quoting=none"]).unwrap(),
            [
                create_record("a", None, "\"tape"),
                create_record("b", None, "pad"),
                create_record("c", None, "bandage 2\"")
            ]
        );
        assert_eq!(read_content(".txt", &content, &["--quoting=standard"]).unwrap().len(), 1);
    }
}

#[test]
fn a_tsv_cell_may_start_with_a_quoted_phrase() {
    let content = "key\ttitle\tvalue\na\t\"Pink\" eye\tIt is \"catching\"\n";
    assert_eq!(
        read_content(".tsv", content, &[]).unwrap(),
        [create_record("a", Some("\"Pink\" eye"), "It is \"catching\"")]
    );
    assert_error(".tsv", format!("{content}b\t\"Stye\"\tx\n"), &["line 3", "--quoting none"]);
}

#[test]
fn a_tsv_file_from_a_spreadsheet_has_standard_quoting() {
    let content = "key\tvalue\na\t\"two\nlines\"\nb\t\"2\"\" pad\"";
    let expected = [create_record("a", None, "two\nlines"), create_record("b", None, "2\" pad")];
    assert_eq!(read_content(".tsv", content, &[]).unwrap(), expected);
    assert_error(".tsv", content.trim_end_matches('"'), &["line 4", "unclosed quote"]);
}

#[test]
fn stray_quotes_do_not_merge_csv_rows() {
    let content =
        "id,name,text\n1,Gauze,\"Cut to size\n2,Tape,Use sparingly, then stop\n\n3,Pad,Size 4\"\n4,Gel,Rub in\n";
    for content in
        [content.to_owned(), content.replace(',', ";"), content.replace(',', ", "), content.replace('\n', "\r\n")]
    {
        assert_error(".csv", &content, &["line 2", "could be separate rows", "--quoting none"]);
        assert_eq!(read_content(".csv", &content, &["--quoting=standard"]).unwrap().len(), 2);
    }
    assert_eq!(read_content(".csv", content.replace(", then", " and"), &["--quoting=none"]).unwrap().len(), 4);
    assert_error(".csv", "id,name,text\n1,\"Gauze,Cut\n2,Pad 4\",Apply\n", &["line 2", "could be separate rows"]);
}

#[test]
fn a_csv_cell_may_hold_lines_of_prose() {
    let long_line = format!("Diet:\n{}for every 1,000 calories", "Eat, rest. ".repeat(10));
    let doses = "Dose\nAdults: at most 4,000 mg\nChildren: at most 2,000 mg\nAsk a doctor.";
    let syndrome = "Rare.\n48,XXYY affects 1 in 18,000.\n48,XXYY differs from 46,XY.\nIt is not inherited.";
    for value in
        [&long_line, doses, syndrome, "Wash, dry, cover.\nThen rest, and drink, often.", "Doses:\n1,000 mg\nat most"]
    {
        let content = format!("key,value\na,\"{value}\"\n");
        assert_eq!(read_content(".csv", content, &[]).unwrap(), [create_record("a", None, value)]);
    }
}

#[test]
fn stray_quotes_are_found_below_a_quoted_header_and_beside_long_or_padded_cells() {
    let [long_key, long_title] = ["long-".repeat(20), "Long title ".repeat(9)];
    for content in [
        "\"key\",\"value\"\na,\"tape\nb,bandage 2\"\n".to_owned(),
        format!("key,value\na,\"tape\n{long_key},bandage 2\"\n"),
        format!("title,key,value\n{long_title},a,\"tape\n{long_title},b,bandage 2\"\n"),
        "key,value\nc, gel\na,\"tape, wide\nb, bandage 2\"\n".to_owned(),
        "key,value\nitem-9,\"tape\nitem-10, bandage 2\"\n".to_owned(),
    ] {
        assert_error(".csv", &content, &["could be separate rows"]);
    }
    for content in ["\"key\",\"value\"\n\"a\",\"tape\nb,2\"\n", "key,value\nflu,\"Signs:\nfever, cough\"\n"] {
        assert_eq!(read_content(".csv", content, &[]).unwrap().len(), 1, "{content}");
    }
}

#[test]
fn one_line_that_looks_like_prose_hides_no_stray_quotes() {
    for (extension, content) in [
        (".csv", "key,value\ngauze,\"Sterile\nsaline,rinse once\niodine, apply twice\ntape,width 2\"\n"),
        (".csv", "key,value\ngauze,\"Sterile\nsaline,rinse once\nDressings\ntape,width 2\"\n"),
        (".csv", "key,value\ngauze,\"Sterile\niodine, apply twice\ngel, rub in\ntape,width 2\"\n"),
        (".tsv", "\"key\"\t\"value\"\npad\t\"Sterile\nstrip\t width 2\"\n"),
    ] {
        assert_error(extension, content, &["could be separate rows"]);
    }
}

#[test]
fn a_stray_quote_does_not_select_the_decimal_comma_as_the_delimiter() {
    let options = ["--field-names=key,value"];
    for content in
        ["aspirin;\"Forte\" 0,5 g\nibuprofen;0,4 g\n", "aspirin;\"Forte\" 0,5 g\n", "a;\"Forte 0,5 g\nb;0,4 g\n"]
    {
        let error = read_content(".csv", content, &options).unwrap_err();
        assert!(format!("{error:#}").contains("--delimiter"), "{error:#}");
    }
    assert_eq!(read_content(".csv", "\"a\",\"x; y\"\n", &options).unwrap(), [create_record("a", None, "x; y")]);
}

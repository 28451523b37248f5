//! `--link-prefix`, `--style-sheet`, and the keys that links name.

use clap::Parser;
use tpir_editor::{TableFile, TableFileArgs, list_linked_keys};
use tpir_table::Record;

const PREFIXES: &str =
    "--link-prefix https://example.org/health/ guides/ --link-prefix https://example.org/health/drugs/ drugs/";

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    arguments: TableFileArgs,
}

fn read_mapped_record(value: &str, format: &str, options: &str) -> anyhow::Result<Record> {
    let file = tempfile::NamedTempFile::with_suffix(".jsonl")?;
    let url = "https://example.org/health/b/#top";
    let row = serde_json::json!({"key": "a", "value": value, "value_format": format, "url": url, "no_url": ""});
    std::fs::write(&file, row.to_string())?;
    let Command { arguments } = Command::try_parse_from(["import"].into_iter().chain(options.split_whitespace()))?;
    let (file, mut scanned) = (TableFile::open(file.path(), &arguments)?, None);
    file.scan(4096, |location, record| scanned = Some((location, record)))?;
    let (location, record) = scanned.unwrap();
    assert_eq!(file.read_record(location)?, record);
    Ok(record)
}

#[test]
fn links_to_the_site_become_links_to_keys_and_nothing_else_changes() {
    for (format, value, expected) in [
        ("markdown", "See [*a* \\] `]`](https://example.org/health/flu/#care).", "See [*a* \\] `]`](/guides/flu)."),
        ("markdown", "[a](HTTP://Example.org/health/drugs/a%20b \"Title\")", "[a](/drugs/a%20b)"),
        ("markdown", "[a](/health/m\\_é) [](//example.org/health/b)", "[a](/guides/m_%C3%A9) [](/guides/b)"),
        (
            "markdown",
            "[a][x] [x][] [x] 5\n\n[x]: /health/b",
            "[a](/guides/b) [x](/guides/b) [x](/guides/b) 5\n\n[x]: /health/b",
        ),
        ("markdown", "<https://example.org/health/a_b>", "[https://example.org/health/a\\_b](/guides/a_b)"),
        ("markdown", "[![i](/health/i.png)](/health/a)", "[![i](/health/i.png)](/guides/a)"),
        ("markdown", "|h|\n|-|\n|[a\\|b](/health/a)|", "|h|\n|-|\n|[a\\|b](/guides/a)|"),
        (
            "markdown",
            "é <a href=/health/a>b</a>\n\n<p>\n<a href='/health/c'>",
            "é <a href=\"/guides/a\">b</a>\n\n<p>\n<a href=\"/guides/c\">",
        ),
        (
            "html",
            "é<A title='\"&lt;' HREF=' /health/a&amp;b'>c</A>",
            "é<a title=\"&quot;&lt;\" href=\"/guides/a%26b\">c</A>",
        ),
    ] {
        assert_eq!(String::from_utf8(read_mapped_record(value, format, PREFIXES).unwrap().value).unwrap(), expected);
    }
    for (format, value) in [
        (
            "markdown",
            "`[a](/health/a)` [b](https://example.org.uk/health/a) [c](https://example.org/health/) [d](/other)",
        ),
        ("markdown", "[a](https://other.example/health/a) [b](ftp://example.org/health/a) <a@example.org>"),
        ("html", "<!-- <a href=/health/a> --><script>'<a href=/health/a>'</script><img src=/health/a>"),
        ("text", "[a](/health/a) <a href=/health/a>"),
    ] {
        assert_eq!(read_mapped_record(value, format, PREFIXES).unwrap().value, value.as_bytes());
    }
}

#[test]
fn links_are_resolved_against_the_declared_page_url_and_lose_only_the_declared_parameters() {
    let options = format!("{PREFIXES} --url-field url --ignore-link-parameter utm_source");
    for (destination, expected) in [
        ("https://example.org/health/a/?utm_source=x#y", "/guides/a"),
        ("/health/a?utm_source=x&id=5&utm_sources", "/guides/a%3Fid%3D5%26utm_sources"),
        ("../a/", "/guides/a"),
        ("../drugs/é b", "/drugs/%C3%A9%20b"),
        ("c", "/guides/b/c"),
        ("../", "https://example.org/health/"),
        ("/about?a=1&utm_source=(#x", "https://example.org/about?a=1&amp;utm_source=&#40;#x"),
    ] {
        for (format, value, expected) in [
            ("html", format!("<a href=\"{destination}\">"), format!("<a href=\"{expected}\">")),
            ("markdown", format!("[a](<{destination}>)"), format!("[a]({expected})")),
        ] {
            assert_eq!(
                String::from_utf8(read_mapped_record(&value, format, &options).unwrap().value).unwrap(),
                expected
            );
        }
    }
    for (value, field) in [("[a](#b) [c]() [d](tel:1) [e](https://other.example/../f)", "url"), ("[a](../b)", "no_url")]
    {
        let record = read_mapped_record(value, "markdown", &format!("{PREFIXES} --url-field {field}")).unwrap();
        assert_eq!(record.value, value.as_bytes());
    }
    let error = read_mapped_record("", "html", "--url-field key").unwrap_err();
    assert!(format!("{error:#}").contains("--url-field \"key\" is a; expected an http or https URL"), "{error:#}");
}

#[test]
fn only_relative_links_name_keys() {
    let value =
        "[a](a) [b](./b#c) [c](/d%2F%C3%A9) [d](/e%FF) [e](#f) [f](tel:1) [g](//example.org/g) [h]() <a href=h>";
    let record = read_mapped_record(value, "markdown", "").unwrap();
    assert_eq!(list_linked_keys(&record), ["a", "b", "d/é", "e%FF", "h"]);
}

#[test]
fn a_prefix_that_is_no_url_with_a_path_is_refused() {
    for url in ["example.org/", "https://example.org", "ftp://example.org/", "/health/", "https:///a"] {
        let error = read_mapped_record("", "html", &format!("--link-prefix {url} guides/")).unwrap_err();
        assert!(format!("{error:#}").contains("is not an http or https URL with a path"), "{url}");
    }
}

#[test]
fn a_style_sheet_is_appended_once_and_only_to_html() {
    let sheet = tempfile::NamedTempFile::new().unwrap();
    let options = format!("--style-sheet {}", sheet.path().display());
    std::fs::write(&sheet, "\u{FEFF}[class]{}\r\n").unwrap();
    let styled_html = "<p>a<style>[class]{}</style>";
    for (value, format, expected) in
        [("<p>a", "html", styled_html), (styled_html, "html", styled_html), ("a", "text", "a")]
    {
        assert_eq!(read_mapped_record(value, format, &options).unwrap().value, expected.as_bytes());
    }
    std::fs::write(&sheet, "<style>[class]{}</STYLE>").unwrap();
    assert!(read_mapped_record("", "html", &options).unwrap_err().to_string().contains("without the tags"));
}

#[test]
fn a_link_that_the_prefixes_of_two_hosts_could_map_needs_the_url_of_its_row() {
    let options = "--link-prefix https://example.org/ adults/ --link-prefix https://children.example.org/ children/";
    let read_value = |link: &str, options: &str| {
        read_mapped_record(&format!("[a]({link})"), "markdown", options).map(|record| record.value)
    };
    let error = read_value("/dose", options).unwrap_err().to_string();
    assert!(error.contains("\"children/dose\" and \"adults/dose\"; pass --url-field"), "{error}");
    assert_eq!(read_value("/dose", &format!("{options} --url-field url")).unwrap(), b"[a](/adults/dose)");
    assert_eq!(read_value("https://example.org/dose", options).unwrap(), b"[a](/adults/dose)");
    assert_eq!(read_value("/dose", &options.replace(" children/", " adults/")).unwrap(), b"[a](/adults/dose)");
}
